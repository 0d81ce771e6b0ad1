"""After a failed append, the copies of an extent must agree up to the file's actual size."""

import asyncio
import itertools
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec import structs

from stamphunt.audit.files.inspection import ScriptInspector
from stamphunt.deployment.plan import plan_run
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FileAnswer, ScriptEntry, ScriptOutcome
from stamphunt.judge.files.final_state import is_within_file
from stamphunt.judge.files.identity import ScriptId, make_operation_mask
from stamphunt.judge.files.observations import NO_FAULTS
from stamphunt.judge.files.protocol import LOCATE_FILES, QUERY_COPIES
from stamphunt.judge.files.script import StepKind
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.model.scripted_files import FileLocation
from stamphunt.targets.registry import load_adapter
from tests.support.simulation.whole_run.cases import Case, StoreBehavior
from tests.support.simulation.whole_run.file_variants import (
    corrupt_one_large_hole,
    corrupt_one_unsynced_copy,
)
from tests.support.simulation.whole_run.pool import run_cases

SPEC = plan_run(convert_scenario({}, lambda name: load_adapter(name).options_type), None)
SPEC = structs.replace(SPEC, layout=structs.replace(SPEC.layout, run_id=7))
CONTENT = next(
    content
    for number in itertools.count()
    for script_id in [ScriptId(1, number, make_operation_mask({"append"}))]
    for content in [ScriptContent(SPEC.layout.run_id, script_id)]
    if content.script.get_step(2).kind is StepKind.APPEND
    if content.script.get_step(2).length > 5000
)
DATA = CONTENT.generate_step_bytes(2)
TORN, FOREIGN = DATA[:1000], DATA[:1000] + b"?" * 100


def inspect_failed_append(copies, is_moving=False, has_plain_extents=False):
    """`copies` has each server's bytes, or None for a media error."""
    versions = itertools.count(1, is_moving)

    def read_copy(data, query):
        if data is None:
            return FileAnswer(error="EIO")
        return CONTENT.encode_read(
            query.offset, data[query.offset :][: query.length].ljust(query.length, b"\0")
        )

    async def call_process(_name, method, request, _timeout):
        if method is LOCATE_FILES:
            location = FileLocation((0, 1, 2), "chunk", 4 << 20, next(versions))
            return [(CONTENT.script.get_step(2).name, location)]
        assert method is QUERY_COPIES  # a client's call could repair the copies
        return [read_copy(copies[request.server_index], item.query) for item in request.queries]

    context = SimpleNamespace(spec=SPEC, network=Mock(call=call_process), metadata=None)
    inspector = ScriptInspector(context)
    inspector._has_plain_extents = has_plain_extents
    inspector.registry = Mock(load_indexes=AsyncMock(), get_scanner_index=lambda server: server)
    entry = ScriptEntry(CONTENT.script_id, 0, 0, ScriptOutcome.FAILED, 1)
    return asyncio.run(inspector.inspect_copies(entry, NO_FAULTS))


def list_kinds_within(inspection, size):
    return {
        server: item.violation.kind
        for (_, server), items in inspection.copies.items()
        for item in items
        if is_within_file(item, size)
    }


@pytest.mark.parametrize(
    ("data", "size", "expected"),
    [
        (FOREIGN, len(DATA), {2: "bytes"}),
        (TORN, len(DATA), {2: "diverged"}),
        (None, len(DATA), {2: "error"}),
        (FOREIGN, 1000, {}),
        (TORN, 1000, {}),
        (None, 1000, {}),
    ],
    ids=lambda value: "data" if isinstance(value, bytes) else str(value),
)
def test_tail_is_wrong_only_within_the_file(data, size, expected):
    inspection = inspect_failed_append([DATA, DATA, data])
    assert (list_kinds_within(inspection, size), inspection.errors) == (expected, [])


def test_equal_tails_need_no_stat():
    assert inspect_failed_append([TORN] * 3).is_clean()


@pytest.mark.parametrize("is_moving", [False, True])
def test_zeros_are_a_match_only_if_the_extent_did_not_move(is_moving):
    assert inspect_failed_append([b""] * 3, is_moving).is_clean() != is_moving


def test_bytes_beyond_the_file_hide_no_difference_within_it():
    inspection = inspect_failed_append([FOREIGN, FOREIGN, bytes(1000) + FOREIGN[1000:]])
    assert list_kinds_within(inspection, 1000) == {2: "diverged"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("does_stat_fail", "outcome", "reason"),
    [(False, "fail", "1 corrupt_block in 1 file(s) on server"), (True, "pending", "the stat of")],
)
def test_tail_is_confirmed_before_a_stat_repairs_it(does_stat_fail, outcome, reason):
    case = Case(0, StoreBehavior(placement="chunks", repairs="file"))
    (result,) = run_cases([case], partial(corrupt_one_unsynced_copy, does_stat_fail))
    assert (result.report.outcome, result.report.finding_count) == (outcome, outcome == "fail")
    assert reason in result.report.reasons[0]


@pytest.mark.slow
def test_zeroed_tail_is_confirmed_before_a_stat_repairs_it():
    """Zeros are legal there, so only the comparison with the other copies finds them."""
    case = Case(0, StoreBehavior(placement="chunks", repairs="file"))
    (result,) = run_cases([case], partial(corrupt_one_unsynced_copy, False, is_zeroed=True))
    assert "1 replica_mismatch in 1 file(s) on server" in result.report.reasons[0]


@pytest.mark.slow
def test_data_within_a_large_hole_of_one_copy_is_a_finding():
    case = Case(0, StoreBehavior(has_all_operations=True), load_seconds=30.0)
    (result,) = run_cases([case], corrupt_one_large_hole)
    assert "1 corrupt_block in 1 file(s) on server" in result.report.reasons[0]


@pytest.mark.parametrize(
    ("long_count", "has_plain_extents", "expected"), [(1, True, [0]), (3, True, []), (1, False, [])]
)
def test_copies_must_be_equal_past_the_largest_legal_size(long_count, has_plain_extents, expected):
    copies = [DATA + b"?"] * long_count + [DATA] * (3 - long_count)
    inspection = inspect_failed_append(copies, has_plain_extents=has_plain_extents)
    assert [server for (_, server), items in inspection.copies.items() if items] == expected
