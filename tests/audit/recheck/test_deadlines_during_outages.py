"""A copy falls due and heals while the judges or the placement queries are unavailable."""

from functools import partial

import pytest

from stamphunt.audit.locator import Locator
from stamphunt.audit.recheck.idle_reader import IdleReader
from stamphunt.audit.recheck.protocol import IdleRead
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.placement import UNKNOWN_EXTENT
from tests.audit.recheck.test_unread_deadlines import PrefilledCase, assert_failed
from tests.coordinator.test_simulated_known_limits import mark_open_defect, run_damaging_case
from tests.independent.heal.test_returning_copies import (
    delay_confirmations,
    replace_moves,
    return_copy_with_same_version,
    run_with_moves,
)
from tests.independent.heal.test_temporary_replica_states import limit_damage_duration
from tests.support.simulation.whole_run.adapter import SimulatedChunkTarget, SimulatedTarget
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    StoreBehavior,
    StoreDefect,
    TimedFault,
)
from tests.support.simulation.whole_run.store import SimulatedStore

pytestmark = pytest.mark.slow

LATE_WINDOWS, TIMELY_WINDOWS = 2.5, 0.9
PLACEMENT_OUTAGE = TimedFault("damage", 0.6, "placement_outage", seconds=6.0)


def apply_variants(*variants):
    for variant in variants:
        variant()


def run_with_stale_copy(faults, damage_windows, *variants, **behavior):
    """After 2.1 s of the load, one copy misses a write for `damage_windows` heal windows."""
    case = PrefilledCase(
        0,
        behavior=StoreBehavior(**behavior),
        defect=StoreDefect("blocks", "roll_back", "one", "write", "load", 2.1),
        load_seconds=10.0,
        has_files=False,
        timed_faults=tuple(faults),
    )
    limit_damage = partial(limit_damage_duration, 0, damage_windows * HEAL_WINDOW, False)
    return run_damaging_case(case, partial(apply_variants, limit_damage, *variants))


def answer_unknown_extent():
    """During a placement outage, the adapter returns UNKNOWN_EXTENT instead of raising OSError."""
    locate_extents = SimulatedChunkTarget.locate_extents

    async def locate_or_return_unknown(target, extents):
        try:
            return await locate_extents(target, extents)
        except OSError:
            return [UNKNOWN_EXTENT] * len(extents)

    SimulatedChunkTarget.locate_extents = locate_or_return_unknown


def add_harmless_idle_read():
    """The first pass of a placement outage returns an idle read that proves nothing."""
    stop_reading, added_reads = IdleReader.stop_reading, []

    def stop_and_add_read(reader, request):
        reads = stop_reading(reader, request)
        if added_reads or not SimulatedTarget.store.placement_outage_end:
            return reads
        location = reader._placement.index.get_location(0)
        added_reads.append(IdleRead(0, location, (PREFILL_STAMP,) * 3, {}, request.seconds))
        return reads + added_reads

    IdleReader.stop_reading = stop_and_add_read


def require_placement_queries():
    """During a placement outage, each comparison needs a query, as if one block were in a hole."""
    get_locations = Locator.get_locations

    async def query_during_outage(locator, extent_group):
        store = SimulatedTarget.store
        if store.loop.time() < store.placement_outage_end:
            return await locator.query_locations(extent_group)
        return await get_locations(locator, extent_group)

    Locator.get_locations = query_during_outage


def increment_versions():
    """A placement outage gives each extent a new version, and moves no copy."""

    def increment_version(store, group):
        group.version += 1

    replace_moves(increment_version)


def return_copy_and_keep_its_file():
    """A copy moves away and back. Meanwhile its old file remains, and gets no writes."""

    def move_group(store, group):
        server, other_server = min(group.copies), min(set(DATA_SERVERS) - group.copies.keys())

        def return_copy():
            store._set_copy(group, server, group.expected)
            store._set_copy(group, other_server, None)
            del orphans[group]

        orphans[group] = server
        store._set_copy(group, other_server, group.expected)
        store.call_later(3 * HEAL_WINDOW, return_copy)

    def apply_change(store, call, group, change):
        server = orphans.get(group)
        tree = group.copies.pop(server, None)
        apply_to_all_copies(store, call, group, change)
        if tree is not None:
            group.copies[server] = tree

    orphans, apply_to_all_copies = {}, SimulatedStore.apply_change
    SimulatedStore.apply_change = apply_change
    replace_moves(move_group)


@pytest.mark.parametrize("has_cached_reads", [True, False])
@pytest.mark.parametrize("anchor", ["damage", "load"])
def test_deadline_is_enforced_while_the_adapter_answers_unknown_extent(anchor, has_cached_reads):
    faults = [PLACEMENT_OUTAGE._replace(anchor=anchor)]
    run_case = partial(
        run_with_stale_copy, faults, placement="chunks", has_cached_reads=has_cached_reads
    )
    assert_failed(run_case(LATE_WINDOWS, answer_unknown_extent))
    assert run_case(TIMELY_WINDOWS, answer_unknown_extent).outcome == "pass"


@pytest.mark.parametrize(
    "moves",
    [partial(replace_moves, return_copy_with_same_version), delay_confirmations],
    ids=["query_during_outage", "query_after_outage"],
)
def test_copy_that_returns_while_the_adapter_answers_unknown_extent_is_no_finding(moves):
    variant = partial(apply_variants, moves, answer_unknown_extent)
    report = run_with_moves(variant, StoreBehavior("chunks"), 4.0)
    assert report.outcome == "pass", report


@pytest.mark.parametrize("pause_times", [[], [("load", 2.0)], [("damage", 0.6)]], ids=str)
def test_deadline_is_enforced_if_a_placement_outage_outlasts_the_load(pause_times):
    pauses = [TimedFault(*time, "pause", "judge-0", seconds=4.0) for time in pause_times]
    faults = [PLACEMENT_OUTAGE._replace(seconds=25.0), *pauses]
    assert_failed(run_with_stale_copy(faults, LATE_WINDOWS))
    assert run_with_stale_copy(faults, TIMELY_WINDOWS).outcome == "pass"


def test_passes_continue_while_an_idle_read_waits_for_a_placement_query():
    faults = [TimedFault("load", 1.6, "placement_outage", seconds=7.0)]
    assert_failed(run_with_stale_copy(faults, LATE_WINDOWS, add_harmless_idle_read))
    assert run_with_stale_copy(faults, TIMELY_WINDOWS, add_harmless_idle_read).outcome == "pass"


@pytest.mark.parametrize(
    "variants",
    [(), (require_placement_queries,), (require_placement_queries, answer_unknown_extent)],
    ids=["cached", "error", "unknown"],
)
def test_deadline_is_enforced_if_a_placement_outage_precedes_the_write(variants):
    """Only the coordinator knows the block's location, and only from before the outage."""
    faults = [PLACEMENT_OUTAGE._replace(anchor="load")]
    assert_failed(run_with_stale_copy(faults, LATE_WINDOWS, *variants, placement="chunks"))
    report = run_with_stale_copy(faults, TIMELY_WINDOWS, *variants, placement="chunks")
    assert report.outcome == "pass", report


@mark_open_defect("a move away and back explains the stale copy")
@pytest.mark.parametrize("has_versions", [False, True], ids=["no_version", "new_version"])
def test_deadline_is_enforced_if_no_version_spans_a_placement_outage(has_versions):
    report = run_with_stale_copy(
        [PLACEMENT_OUTAGE],
        LATE_WINDOWS,
        increment_versions,
        placement="chunks",
        has_versions=has_versions,
    )
    assert report.outcome == "fail", report


@pytest.mark.parametrize("has_versions", [False, True], ids=["no_version", "new_version"])
def test_stale_file_of_a_moved_copy_is_no_finding_after_a_placement_outage(has_versions):
    behavior = StoreBehavior("chunks", has_versions)
    report = run_with_moves(return_copy_and_keep_its_file, behavior, 4.0)
    assert report.outcome == "pass", report


@pytest.mark.parametrize("action", ["pause", "judge_outage"])
def test_deadline_of_a_write_is_enforced_while_no_judge_has_its_shard(action):
    faults = [TimedFault("load", 2.0, action, "judge-0")]
    assert_failed(run_with_stale_copy(faults, 2.0))
    assert run_with_stale_copy(faults, TIMELY_WINDOWS).outcome == "pass"
