"""Spot checks, from a relay through the scanners and the coordinator to every host's plan."""

import asyncio
import contextlib
from collections import Counter
from dataclasses import dataclass

import pytest

from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.transport.network import Network
from stamphunt.workload.relay import Relay
from stamphunt.workload.spot_check import routing as check_routing
from stamphunt.workload.spot_check.batcher import Batcher
from tests.support.workload import PLACEMENT, run_load

BLOCK_SIZE = 512


@dataclass
class ScriptedReplica:
    """Holds what the store holds, except at the addresses in `overrides`."""

    blocks: dict
    overrides: dict

    def read_cached(self, path, offset, length):
        start = make_address(int(path.rpartition("/f")[2]), offset // BLOCK_SIZE)
        addresses = range(start, start + length // BLOCK_SIZE)
        return b"".join(
            self.overrides.get(address) or bytes(self.blocks.get(address, BLOCK_SIZE))
            for address in addresses
        )


@contextlib.asynccontextmanager
async def run_checked_load(directory, **workload):
    """Yield the harness, its most often written address, and the overrides of one replica."""
    async with run_load(directory, block_writes_per_second=500, **workload) as harness:
        replicas = [ScriptedReplica(harness.store.blocks, {}) for _ in harness.scanners]
        harness.open_replica = replicas.__getitem__
        for name in harness.scanners:
            harness.start_process(name)
        await harness.wait_for_calls(300)
        intents = harness.journal.get_blocks(RecordKind.WRITE_INTENT)
        ((address, _),) = Counter(address for _, address in intents).most_common(1)
        yield harness, address, replicas[PLACEMENT.get_servers(address)[2]].overrides


def count_writes(harness, address):
    return sum(call.is_write and address in call.addresses for call in harness.store.calls)


def is_quarantined(harness, address):
    return any(address in relay.spot_checker.quarantined for relay in harness.relays.values())


async def wait_for_more_writes(harness, address, write_count):
    expected = count_writes(harness, address) + write_count
    await harness.wait_until(lambda: count_writes(harness, address) >= expected)


@pytest.mark.parametrize("wrong_bytes", [bytes(BLOCK_SIZE), b"x" * BLOCK_SIZE], ids=["old", "bad"])
async def test_no_host_writes_a_block_until_its_replicas_agree(tmp_path, wrong_bytes):
    async with run_checked_load(tmp_path) as (harness, address, overrides):
        overrides[address] = wrong_bytes
        await harness.wait_until(lambda: is_quarantined(harness, address))
        await harness.wait_for_calls(300)  # the quarantine reaches the other host
        write_count = count_writes(harness, address)
        await harness.wait_for_calls(500)
        assert count_writes(harness, address) == write_count
        overrides.clear()
        await wait_for_more_writes(harness, address, 3)


async def test_damage_at_rest_is_quarantined_before_a_write_erases_it(tmp_path):
    def erase_damage(call):
        if call.is_write:
            erased.update(address for address in call.addresses if overrides.pop(address, None))
        call.finish()

    erased = set()
    workload = {"zipf_exponent": 0.0, "write_blocks": (1, 1), "spot_checks_per_second": 1000}
    async with run_checked_load(tmp_path, **workload) as (harness, _, _):
        overrides = harness.open_replica(0).overrides
        overrides.update({make_address(0, block): b"x" * BLOCK_SIZE for block in range(0, 512, 16)})
        harness.store.handle_call = erase_damage
        await harness.wait_until(
            lambda: len(erased) > 24 or sum(is_quarantined(harness, a) for a in overrides) >= 8
        )
        assert len(erased) <= 24


async def test_replica_that_lags_is_polled_and_its_delay_is_learned(tmp_path):
    def apply_late(call):
        call.finish()
        if call.is_write:
            blocks = {address: harness.store.blocks[address] for address in call.addresses}
            asyncio.get_running_loop().call_later(0.3, replica.blocks.update, blocks)

    def record_read(path, offset, length):
        ranges.append((path, offset, length))
        return ScriptedReplica.read_cached(replica, path, offset, length)

    ranges = []
    async with run_checked_load(tmp_path, host_count=1, file_size=1 << 24) as (harness, _, _):
        checker, replica = harness.relays["relay-0"].spot_checker, harness.open_replica(0)
        replica.blocks = dict(harness.store.blocks)
        harness.store.handle_call = apply_late
        await harness.wait_until(lambda: checker.delay_seconds > 0.3)
        replica.read_cached = record_read
        await harness.wait_until(lambda: len(ranges) > 500)
    assert len(set(ranges)) < len(ranges) / 2


async def test_rare_writes_are_not_checked(tmp_path):
    async with run_checked_load(tmp_path, file_size=1 << 40, zipf_exponent=0.0) as (harness, _, _):
        await harness.wait_for_calls(100)
        assert [relay.spot_checker.check_count for relay in harness.relays.values()] == [0, 0]


async def test_load_waits_for_the_connections_of_the_relays(tmp_path, monkeypatch):
    async def connect_slowly(network, name):
        if name.startswith("scanner"):
            await asyncio.sleep(0.5)
            attempted.add(name)
        return await connect(network, name)

    async def find_leaders():
        await asyncio.sleep(1)
        attempted.add("journal")

    attempted, connect, run = set(), Network.connect, Relay.run
    monkeypatch.setattr(Network, "connect", connect_slowly)
    monkeypatch.setattr(Relay, "run", lambda relay: run(relay, find_leaders()))
    async with run_load(tmp_path) as harness:
        assert attempted == {"journal", *harness.scanners}


async def test_batch_is_sent_at_the_earliest_deadline_of_its_key():
    sent = asyncio.Queue()
    batcher = Batcher(lambda key, items: sent.put_nowait((key, items)))
    for key, item, max_wait_seconds in ("a", 1, 600), ("b", 2, 600), ("a", 3, 0), ("a", 4, 600):
        batcher.add_item(key, item, max_wait_seconds)
    assert await asyncio.wait_for(sent.get(), 60) == ("a", [1, 3, 4])
    assert sent.empty()
    batcher.close()


async def test_only_the_owner_of_a_replica_set_checks_it(tmp_path, monkeypatch):
    monkeypatch.setattr(check_routing, "_MAX_DIRECT_SERVERS", 0)
    async with run_checked_load(tmp_path) as (harness, address, overrides):
        owner = harness.relays[
            f"relay-{PLACEMENT.replica_sets.index(PLACEMENT.get_servers(address))}"
        ]
        overrides[address] = b"x" * BLOCK_SIZE
        await harness.wait_until(lambda: is_quarantined(harness, address))
        for relay in harness.relays.values():
            assert (address in relay.spot_checker.quarantined) == (relay is owner)


@pytest.mark.parametrize("host_count", [1, 2, 17, 200, 256])
def test_two_hops_reach_any_owner_through_few_peers(host_count):
    hosts = range(host_count)
    for host in hosts:
        hops = [check_routing.get_next_hop(host, owner, host_count) for owner in hosts]
        assert len(set(hops) - {host}) <= 30
        assert [check_routing.get_next_hop(hops[i], i, host_count) for i in hosts] == list(hosts)


async def test_server_with_a_fault_may_miss_writes(tmp_path):
    async with run_checked_load(tmp_path, steering_fraction=0.0) as (harness, address, overrides):
        event = harness.timeline.begin_fault(PLACEMENT.get_servers(address)[2])
        await harness.wait_until(lambda: harness.controller.get_fault_block_writes(event.id) > 200)
        overrides[address] = bytes(BLOCK_SIZE)
        await wait_for_more_writes(harness, address, 20)
        assert not is_quarantined(harness, address)
        harness.timeline.end_fault(event)
        await harness.wait_until(lambda: is_quarantined(harness, address))


async def test_rate_of_zero_disables_the_checks(tmp_path):
    async with run_checked_load(tmp_path, spot_checks_per_second=0) as (
        harness,
        address,
        overrides,
    ):
        overrides[address] = b"x" * BLOCK_SIZE
        await wait_for_more_writes(harness, address, 20)
        assert [relay.spot_checker.check_count for relay in harness.relays.values()] == [0, 0]
