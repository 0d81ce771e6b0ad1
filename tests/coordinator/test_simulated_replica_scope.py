"""What a whole run decides or states about copies that it cannot compare in time, or at all."""

import asyncio
from functools import partial
from operator import methodcaller

import pytest

from stamphunt.audit.scrub import Scrubber
from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.ground_truth import GroundTruth
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.trees import PAGE_SIZE, ZERO_PAGE
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


def delay_scrub(seconds):
    compare_batch = Scrubber._compare_batch

    async def compare_later(*arguments):
        await asyncio.sleep(seconds)
        return await compare_batch(*arguments)

    Scrubber._compare_batch = compare_later


@pytest.mark.parametrize(("delay", "is_sampled"), [(0.0, False), (3.0, True)])
def test_pass_states_that_a_wiped_server_was_only_sampled_by_its_deadline(delay, is_sampled):
    wipe = create_fault("server", "wipe_disk", [1], 1.0, 0.5)
    case = Case(0, load_seconds=10.0, has_files=False, planned_faults=(wipe,))
    (result,) = run_cases([case], partial(delay_scrub, delay))
    for report in result.report, result.follow_ups["check"]:
        notes = [text for text in report.reasons[:3] if "only a sample of a server's" in text]
        assert (report.outcome, [text[:6] for text in notes]) == ("pass", ["1 time"] * is_sampled)


def zero_copy_after_the_load(absent_server):
    """Zero the written blocks of one copy, in an extent that `absent_server` does not hold."""
    begin_audit = GroundTruth.begin_audit

    def damage_and_begin(truth, groups):
        group = next(item for item in groups if item.pages and absent_server not in item.copies)
        zeros = ZERO_PAGE * len(group.pages)
        change = methodcaller("write_bytes", group.pages[0] * PAGE_SIZE, zeros)
        group.change_copy(min(group.copies), methodcaller("change_file", group.name, change))
        begin_audit(truth, groups)

    GroundTruth.begin_audit = damage_and_begin


@pytest.mark.parametrize(("is_damaged", "expected"), [(False, "pending"), (True, "fail")])
def test_coordinator_that_starts_during_a_permanent_fault_reports_other_servers(
    is_damaged, expected
):
    case = Case(
        0,
        load_seconds=6.0,
        has_files=False,
        planned_faults=(create_fault("server", "kill", [1], 2.0, "forever"),),
        timed_faults=(TimedFault("load", 4.0, "crash_coordinator"),),
        follow_ups=(),
    )
    (result,) = run_cases([case], partial(zero_copy_after_the_load, 1) if is_damaged else None)
    assert (result.report.outcome, len(result.injections)) == (expected, 1), result.report
