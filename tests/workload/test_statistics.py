"""What the relays count for the verdict: errors outside faults, and writes during them."""

import asyncio
from collections import Counter

import numpy as np
import pytest
from msgspec import structs

from stamphunt.model.content import split_stamp
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.transport.network import Network
from stamphunt.workload.messages import FaultState, UnlocatedOutcomes
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool.layout import EVENT_DTYPE
from stamphunt.workload.statistics import RelayStatistics
from tests.support.workload import (
    PLACEMENT,
    Call,
    assert_history_is_complete,
    run_load,
)


async def test_errors_count_only_outside_faults(tmp_path):
    def fail_odd_files_and_file_2(call):
        call.reply() if split_address(call.addresses[0])[0] else call.finish()

    def prepare(harness):
        harness.store.handle_call = fail_odd_files_and_file_2
        harness.timeline.begin_fault(4)
        harness.timeline.begin_fault(1, role="client")

    async with run_load(tmp_path, prepare=prepare) as harness:
        await harness.wait_for_calls(500)
        await harness.drain()
    expected = Counter()
    for call in harness.store.calls:
        if harness.spec.get_writer_host(split_stamp(call.operation)[0]) == 0:
            expected[split_address(call.addresses[0])[0], call.is_write] += len(call.addresses)
    counts = [expected[key] for key in [(0, True), (2, True), (0, False), (2, False)]]
    assert all(counts)
    assert list(structs.astuple(harness.controller.outcomes_outside_faults)) == counts
    failed = sum((item.counts for item in harness.controller.new_failures), OutcomeCounts())
    assert [failed.writes_failed, failed.reads_failed] == counts[1::2]


def test_fault_excuses_all_events_of_a_call_that_spans_two_replica_sets():
    placement = Placement([[0], [1], [2]], 8, 3, np.arange(3))
    events = np.zeros(6, EVENT_DTYPE)
    events["kind"], events["count"] = RecordKind.READ_FAILED, 1
    events["address"], events["operation"] = [7, 8, 15, 16, 9, 7], [1, 1, 2, 2, 3, 4]
    for server, expected in (0, {(1, 2): 2, (1,): 1}), (2, {(0, 1): 2, (1,): 1, (0,): 1}):
        statistics = RelayStatistics(0, 0.0)
        statistics.set_faults(FaultState(excused_servers=[server]), ServerTable(placement, 1), 0.0)
        statistics.add_events(events, 1.0)
        counts = statistics.take_counts(0.0, False)
        failures = counts.failures_outside_faults
        assert {item.servers: item.counts.reads_failed for item in failures} == expected
        assert counts.outcomes_outside_faults.reads_failed == sum(expected.values())


@pytest.mark.parametrize("excused_hosts", [[], [0]])
def test_outcomes_without_locations_are_reported_with_a_failed_call(excused_hosts):
    events = np.zeros(4, EVENT_DTYPE)
    events["kind"] = [
        RecordKind.WRITE_UNKNOWN,
        *[RecordKind.READ_FAILED] * 2,
        RecordKind.READ_RESULT,
    ]
    events["address"], events["operation"], events["count"] = [1, 6, 8, 20], [1, 2, 2, 3], 2
    faults = FaultState(excuses_all_servers=True, lacks_locations=True, excused_hosts=excused_hosts)
    statistics = RelayStatistics(0, 0.0)
    statistics.set_faults(faults, ServerTable(PLACEMENT, 3), 0.0)
    statistics.add_events(events, 1.0)
    counts = OutcomeCounts(writes_failed=2, reads_failed=4, reads_served=2)
    expected = None if excused_hosts else UnlocatedOutcomes(counts, [(6, 2), (8, 2)])
    assert statistics.take_counts(0.0, False).unlocated == expected


async def test_errors_during_a_fault_that_a_relay_did_not_hear_of_do_not_count(
    tmp_path, monkeypatch
):
    async def call_unless_cut_off(network, name, *arguments):
        if name == COORDINATOR and not is_connected.is_set():
            cut_off_networks.add(network)
            await is_connected.wait()
        return await call(network, name, *arguments)

    call, is_connected, cut_off_networks = Network.call, asyncio.Event(), set()
    async with run_load(tmp_path, operation_timeout=5.0) as harness:
        await harness.wait_for_calls(100)
        monkeypatch.setattr(Network, "call", call_unless_cut_off)
        await harness.wait_until(lambda: len(cut_off_networks) == 2)
        event = harness.timeline.begin_fault(0, role="metadata")
        harness.store.handle_call = Call.reply
        await asyncio.sleep(1.5)
        harness.store.handle_call = Call.finish
        harness.timeline.end_fault(event)
        controller, before = harness.controller, harness.controller.outcomes_outside_faults
        is_connected.set()
        await harness.wait_until(lambda: controller.outcomes_outside_faults != before)
        await harness.drain()
    assert harness.journal.get_blocks(RecordKind.WRITE_UNKNOWN)
    assert controller.outcomes_outside_faults.writes_failed == 0


async def test_relays_follow_a_changed_placement(tmp_path):
    async with run_load(tmp_path) as harness:
        event = harness.timeline.begin_fault(9)  # a server that has no data yet
        await harness.wait_for_calls(200)
        assert harness.controller.get_fault_block_writes(event.id) == 0
        harness.placement.table = structs.replace(PLACEMENT, replica_sets=[[0, 1, 2], [3, 4, 9]])
        await harness.wait_until(lambda: harness.controller.get_fault_block_writes(event.id))
        await harness.drain()
    assert_history_is_complete(harness)
