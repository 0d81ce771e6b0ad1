"""Race probes, and writes that race with a heal, from the relays' plans to the store's calls."""

import asyncio
from collections import Counter, defaultdict

from stamphunt.model.content import split_stamp
from stamphunt.model.layout import split_address
from tests.support.workload import assert_history_is_complete, run_load


def count_call_sequences(harness):
    """Describe the calls on each block as (writing clients, writes, reading clients, hosts)."""
    calls_by_address = defaultdict(list)
    for call in harness.store.calls:
        calls_by_address[call.addresses[0]].append(call)
    sequences = Counter()
    for calls in calls_by_address.values():
        writers = [split_stamp(call.operation)[0] for call in calls if call.is_write]
        readers = {split_stamp(call.operation)[0] for call in calls if not call.is_write}
        host_count = len(set(map(harness.spec.get_writer_host, {*writers, *readers})))
        if writers and readers:
            sequences[len(set(writers)), len(writers), len(readers - set(writers)), host_count] += 1
    return sequences


async def test_probes_race_within_a_client_between_clients_and_between_hosts(tmp_path):
    # In so large a space, two uniform requests meet only if they belong to one probe.
    workload = {"file_size": 1 << 44, "zipf_exponent": 0, "aimed_read_fraction": 0.0}
    expected = {(1, 2, 0, 1), (1, 1, 1, 1), (1, 1, 1, 2), (2, 2, 0, 2)}
    async with run_load(tmp_path, client_count=4, **workload) as harness:
        await harness.wait_until(
            lambda: min(map(count_call_sequences(harness).__getitem__, expected)) >= 5
        )
        await harness.drain()
    assert_history_is_complete(harness)


async def test_peer_reads_until_it_sees_the_write_of_a_probe(tmp_path):
    def delay_writes(call):
        asyncio.get_running_loop().call_later(0.005 * call.is_write, call.finish)

    def count_repeated_reads():
        counts = Counter(call.addresses[0] for call in harness.store.calls if not call.is_write)
        return sum(2 < count < 8 for count in counts.values())

    workload = {"file_size": 1 << 44, "zipf_exponent": 0, "aimed_read_fraction": 0.0}
    async with run_load(tmp_path, **workload) as harness:
        harness.store.handle_call = delay_writes
        await harness.wait_until(lambda: count_repeated_reads() >= 5)


async def test_heal_gets_writes_to_some_fault_time_blocks_and_most_stay_unwritten(tmp_path):
    def count_writes(start):
        calls = (call for call in harness.store.calls[start:] if call.is_write)
        return Counter(a for call in calls if split_address(a := call.addresses[0])[0] % 2)

    workload = {"file_size": 1 << 44, "zipf_exponent": 0, "probe_fraction": 0.0}
    async with run_load(tmp_path, **workload) as harness:
        event = harness.timeline.begin_fault(4, heal_window=600.0)
        await harness.wait_for_calls(2000)
        harness.timeline.end_fault(event)
        fault_writes, heal_start = count_writes(0), len(harness.store.calls)
        await harness.wait_for_calls(3000)
        await harness.drain()
    assert_history_is_complete(harness)
    heal_writes = count_writes(heal_start)
    rewritten = fault_writes.keys() & heal_writes.keys()
    assert 0.03 < len(rewritten) / len(fault_writes) < 0.15
    assert {heal_writes[address] for address in rewritten} == {1}
