"""Spot checks, from a relay through the scanners and the coordinator to every client's planner."""

import contextlib
from collections import Counter
from dataclasses import dataclass

import pytest

from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind
from stamphunt.workload import spot_checks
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
    """Yield the rig, its most often written address, and the overrides of one of its replicas."""
    async with run_load(directory, block_writes_per_second=500, **workload) as rig:
        replicas = [ScriptedReplica(rig.store.blocks, {}) for _ in rig.scanners]
        rig.open_replica = replicas.__getitem__
        for name in rig.scanners:
            rig.start_process(name)
        await rig.wait_for_calls(300)
        intents = rig.journal.get_blocks(RecordKind.WRITE_INTENT)
        ((address, _),) = Counter(address for _, address in intents).most_common(1)
        yield rig, address, replicas[PLACEMENT.get_servers(address)[2]].overrides


def count_writes(rig, address):
    return sum(call.is_write and address in call.addresses for call in rig.store.calls)


def is_quarantined(rig, address):
    return any(address in relay.spot_checker.quarantined for relay in rig.relays.values())


async def wait_for_more_writes(rig, address, write_count):
    expected = count_writes(rig, address) + write_count
    await rig.wait_until(lambda: count_writes(rig, address) >= expected)


@pytest.mark.parametrize("wrong_bytes", [bytes(BLOCK_SIZE), b"x" * BLOCK_SIZE], ids=["old", "bad"])
async def test_no_host_writes_a_block_until_its_replicas_agree(tmp_path, wrong_bytes):
    async with run_checked_load(tmp_path) as (rig, address, overrides):
        overrides[address] = wrong_bytes
        await rig.wait_until(lambda: is_quarantined(rig, address))
        await rig.wait_for_calls(300)  # the writes that were already planned
        write_count = count_writes(rig, address)
        await rig.wait_for_calls(500)
        assert count_writes(rig, address) == write_count
        overrides.clear()
        await wait_for_more_writes(rig, address, 3)


async def test_only_the_owner_of_a_replica_set_checks_it(tmp_path, monkeypatch):
    monkeypatch.setattr(spot_checks, "_MAX_DIRECT_SERVERS", 0)
    async with run_checked_load(tmp_path) as (rig, address, overrides):
        owner = rig.relays[f"relay-{PLACEMENT.replica_sets.index(PLACEMENT.get_servers(address))}"]
        overrides[address] = b"x" * BLOCK_SIZE
        await rig.wait_until(lambda: is_quarantined(rig, address))
        for relay in rig.relays.values():
            assert (address in relay.spot_checker.quarantined) == (relay is owner)


@pytest.mark.parametrize("host_count", [1, 2, 17, 200, 256])
def test_two_hops_reach_any_owner_through_few_peers(host_count):
    hosts = range(host_count)
    for host in hosts:
        hops = [spot_checks.get_next_hop(host, owner, host_count) for owner in hosts]
        assert len(set(hops) - {host}) <= 30
        assert [spot_checks.get_next_hop(hops[i], i, host_count) for i in hosts] == list(hosts)


async def test_server_with_a_fault_may_miss_writes(tmp_path):
    async with run_checked_load(tmp_path, steering_fraction=0.0) as (rig, address, overrides):
        event = rig.timeline.begin_fault(PLACEMENT.get_servers(address)[2])
        await rig.wait_until(lambda: rig.controller.get_fault_block_writes(event.id) > 200)
        overrides[address] = bytes(BLOCK_SIZE)
        await wait_for_more_writes(rig, address, 20)
        assert not is_quarantined(rig, address)
        rig.timeline.end_fault(event)
        await rig.wait_until(lambda: is_quarantined(rig, address))


async def test_rate_of_zero_disables_the_checks(tmp_path):
    async with run_checked_load(tmp_path, spot_checks_per_second=0) as (rig, address, overrides):
        overrides[address] = b"x" * BLOCK_SIZE
        await wait_for_more_writes(rig, address, 20)
        assert [relay.spot_checker.check_count for relay in rig.relays.values()] == [0, 0]
