"""A copy of a correct store moves away and back during an outage, in a run on virtual time."""

import asyncio
from functools import partial

import pytest

from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.model.placement import UNKNOWN_EXTENT
from tests.independent.heal.twins import SparseLoadCase, apply_variants
from tests.support.simulation.whole_run.adapter import SimulatedChunkTarget
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    StoreBehavior,
    TimedFault,
)
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.simulation.whole_run.trees import NameTree
from tests.support.unobserved import PLACEMENT_CHANGE, assert_passed_unless_unobserved

MOVE_SECONDS = 3.0


def assert_moves_cause_no_finding(variant, behavior, outage_seconds=0.0, faults=()):
    """`variant` replaces `move_groups`, which a placement outage of any length calls once."""
    outage = TimedFault("load", MOVE_SECONDS, "placement_outage", seconds=outage_seconds)
    case = SparseLoadCase(
        0, behavior, load_seconds=10.0, has_files=False, timed_faults=(*faults, outage)
    )
    (result,) = run_cases([case], variant)
    assert_passed_unless_unobserved(result.report.to_verdict(), PLACEMENT_CHANGE)


def replace_moves(move_group):
    def move_groups(store, *_):
        for group in store.groups.values():
            move_group(store, group)

    SimulatedStore.move_groups = move_groups
    SimulatedStore.serve_tree = lambda _, group: group.expected


def return_empty_copy(store, group):
    """The copy returns with a new version, and has its data within a heal window after that."""
    server, other_server = min(group.copies), min(set(DATA_SERVERS) - group.copies.keys())

    def return_copy():
        store._set_copy(group, other_server, None)
        store._set_copy(group, server, NameTree())
        store.call_later(0.9 * HEAL_WINDOW, fill_copy)

    def fill_copy():
        group.backlogs.pop(server, None)
        group.copies[server] = group.expected

    store._set_copy(group, other_server, group.expected)
    store._set_copy(group, server, None)
    store.call_later(0.6 * HEAL_WINDOW, return_copy)


def return_copy_with_same_version(store, group):
    """Both moves are atomic. As on MooseFS, they do not change the version."""

    def move_copy(source, destination):
        group.copies[destination] = group.copies.pop(source)

    server, other_server = min(group.copies), min(set(DATA_SERVERS) - group.copies.keys())
    group.past_servers.add(other_server)
    move_copy(server, other_server)
    store.call_later(3 * HEAL_WINDOW, move_copy, other_server, server)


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


def answer_unknown_extent():
    """During a placement outage, the adapter returns UNKNOWN_EXTENT instead of raising OSError."""
    locate_extents = SimulatedChunkTarget.locate_extents

    async def locate_or_return_unknown(target, extents):
        try:
            return await locate_extents(target, extents)
        except OSError:
            return [UNKNOWN_EXTENT] * len(extents)

    SimulatedChunkTarget.locate_extents = locate_or_return_unknown


def delay_confirmations():
    """As after a slow comparison, the first query after the read follows the outage."""
    replace_moves(return_copy_with_same_version)
    report_replicas = Comparator._report_replicas

    async def report_later(comparator, extent_map, found, is_wrong, *arguments):
        await asyncio.sleep(4.0 * bool(is_wrong.any()))
        return await report_replicas(comparator, extent_map, found, is_wrong, *arguments)

    Comparator._report_replicas = report_later


@pytest.mark.parametrize("is_paused", [False, True])
def test_copy_that_returns_during_a_pause_of_the_coordinator_has_a_heal_window(is_paused):
    pause = TimedFault("load", MOVE_SECONDS - 0.05, "pause", "coordinator-0", seconds=3.0)
    behavior = StoreBehavior("chunks", lag_seconds=0.8 * HEAL_WINDOW)
    variant = partial(replace_moves, return_empty_copy)
    assert_moves_cause_no_finding(variant, behavior, faults=[pause] * is_paused)


@pytest.mark.parametrize("outage_seconds", [0.0, 4.0])
def test_copy_that_returns_during_a_placement_outage_is_no_finding(outage_seconds):
    variant = partial(replace_moves, return_copy_with_same_version)
    assert_moves_cause_no_finding(variant, StoreBehavior("chunks"), outage_seconds)


def test_comparison_that_outlasts_a_placement_outage_allows_for_a_returning_copy():
    assert_moves_cause_no_finding(delay_confirmations, StoreBehavior("chunks"), 4.0)


@pytest.mark.parametrize(
    "moves",
    [partial(replace_moves, return_copy_with_same_version), delay_confirmations],
    ids=["query_during_outage", "query_after_outage"],
)
def test_copy_that_returns_while_the_adapter_answers_unknown_extent_is_no_finding(moves):
    variant = partial(apply_variants, moves, answer_unknown_extent)
    assert_moves_cause_no_finding(variant, StoreBehavior("chunks"), 4.0)


@pytest.mark.parametrize("has_versions", [False, True], ids=["no_version", "new_version"])
def test_stale_file_of_a_moved_copy_is_no_finding_after_a_placement_outage(has_versions):
    behavior = StoreBehavior("chunks", has_versions)
    assert_moves_cause_no_finding(return_copy_and_keep_its_file, behavior, 4.0)


def test_copy_that_returns_between_two_queries_has_a_heal_window():
    behavior = StoreBehavior("chunks", lag_seconds=0.8 * HEAL_WINDOW)
    variant = partial(replace_moves, return_empty_copy)
    assert_moves_cause_no_finding(variant, behavior, outage_seconds=0.65 * HEAL_WINDOW)
