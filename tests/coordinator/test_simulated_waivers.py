"""Whole runs on virtual time, in which a wrong read is judged only after a journal outage."""

import pytest

from tests.support.simulation.whole_run.cases import DATA_SERVERS, Case, StoreDefect, TimedFault
from tests.support.simulation.whole_run.pool import run_breaching_cases
from tests.support.simulation.whole_run.properties import assert_passed
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("subject", ["blocks", "files"])
def test_waiver_covers_no_read_from_before_its_fault(subject):
    case = Case(
        0,
        defect=StoreDefect(subject, "flip", "reply", "read", "load", delay=1.0),
        load_seconds=16.0,
        timed_faults=(TimedFault("damage", 0.0, "journal_outage", seconds=8.0),),
        waivers=({"kind": "corrupt_block", "action": "command", "reason": "known"},),
    )
    faults = [
        create_fault("server", "command", list(DATA_SERVERS), at, 4.0, name="rebalance")
        for at in (0.2, 6.0)
    ]
    during, before = run_breaching_cases(
        [case._replace(planned_faults=(fault,)) for fault in faults], process_count=2
    )
    assert during.report.finding_count, during.report
    assert_passed(during)
    assert before.report.outcome == before.follow_ups["check"].outcome == "fail"
