"""Specific failures on virtual time, where waits are exact."""

import asyncio
import functools

import pytest

from stamphunt.journal.protocol import GET_STATUS
from stamphunt.transport.connection import REQUEST_COUNTS
from tests.support.journal import LogChecker
from tests.support.simulation.cluster import SETTINGS, SimulatedCluster
from tests.support.simulation.loop import SimulatedLoop
from tests.support.simulation.network import METADATA


def simulate(test):
    @functools.wraps(test)
    def run_test(**arguments):
        SimulatedLoop().run_until_complete(test(**arguments))

    return run_test


async def start_cluster(seed=0, node_count=3):
    cluster = SimulatedCluster(seed, node_count, shard_count=node_count)
    await asyncio.sleep(2)
    cluster.start_load(mean_gap=0.03)
    await asyncio.sleep(2 + cluster.random.random())
    return cluster


async def finish_run(cluster):
    await cluster.stop_load()
    return await cluster.verify_logs()


def list_leaders(cluster):
    return [cluster.find_leader(shard) for shard in range(len(cluster.disks))]


def list_members(cluster):
    return {member for node in cluster.nodes.values() for member in node._list_led_members()}


def list_epochs(cluster):
    return [shard.epoch for shard in cluster.nodes[0].shards]


def restart_with_disk(cluster, index, snapshot):
    cluster.kill_node(index)
    cluster.disks[index].restore_snapshot(snapshot)
    cluster.start_node(index)


@pytest.mark.parametrize("node_count", [3, 12])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["kill", "power", "pause", "cut", "cut_out", "cut_in"])
@simulate
async def test_failover_takes_under_a_second_and_leadership_returns(fault, seed, node_count):
    cluster = await start_cluster(seed, node_count)
    others = [f"journal-{index}" for index in range(node_count)] + cluster.client_names
    if fault in ("kill", "power"):
        cluster.kill_node(0, lose_power=fault == "power")
    cluster.get_process(0).is_paused = fault == "pause"
    if fault in ("cut", "cut_out"):
        cluster.fabric.blocked_links |= {("journal-0", name) for name in others}
    if fault in ("cut", "cut_in"):
        cluster.fabric.blocked_links |= {(name, "journal-0") for name in others}
    await asyncio.sleep(3)
    assert cluster.find_leader(0) not in (0, None)
    cluster.fabric.blocked_links.clear()
    cluster.get_process(0).resume()
    cluster.start_node(0)
    await asyncio.sleep(4)
    assert list_leaders(cluster) == list(range(node_count))
    assert await finish_run(cluster) == 0
    assert cluster.longest_wait < 1


@simulate
async def test_the_first_leaders_are_the_preferred_nodes():
    for seed in range(8):
        cluster = SimulatedCluster(seed, node_count=12, shard_count=12)
        await asyncio.sleep(1.5)
        assert list_epochs(cluster) == [1] * 12
        for index in range(12):
            cluster.kill_node(index)


@simulate
async def test_appends_continue_during_a_metadata_outage():
    cluster = await start_cluster()
    cluster.fabric.blocked_links |= {(f"journal-{index}", METADATA) for index in range(3)}
    await asyncio.sleep(20)
    assert await finish_run(cluster) == 0
    assert cluster.longest_wait < 0.1


@simulate
async def test_a_reader_leaves_a_deposed_leader_that_it_still_reaches():
    cluster = await start_cluster()
    positions = cluster.start_reader("judge-1", shard=0)
    await asyncio.sleep(1)
    cluster.fabric.blocked_links |= {("journal-0", f"journal-{index}") for index in (1, 2)}
    await asyncio.sleep(2)
    await cluster.stop_load()
    await asyncio.sleep(1)
    assert positions[-1] == len(cluster.checker.logs[0])


@simulate
async def test_one_broken_link_causes_no_repeated_elections():
    cluster = await start_cluster()
    cluster.fabric.blocked_links |= {("journal-0", "journal-1"), ("journal-1", "journal-0")}
    await asyncio.sleep(5)
    epochs = list_epochs(cluster)
    await asyncio.sleep(10)
    assert list_epochs(cluster) == epochs
    assert await finish_run(cluster) == 0


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("delay", "disk_latency"), [(1.0, 0.001), (0.001, 2.0), (0.5, 1.0)])
@simulate
async def test_lasting_slowness_causes_no_livelock(delay, disk_latency, seed):
    cluster = SimulatedCluster(seed)
    cluster.fabric.base_delay = delay
    for disk in cluster.disks:
        disk.latency = disk_latency
    cluster.start_load(mean_gap=2)
    await asyncio.sleep(90)
    assert await finish_run(cluster) == 0


@pytest.mark.parametrize("node_count", [3, 6])
@pytest.mark.parametrize("commit_seconds", [0.5, 5])
@simulate
async def test_a_slow_disk_is_excluded_until_it_has_recovered(commit_seconds, node_count):
    cluster = await start_cluster(node_count=node_count)
    cluster.disks[0].latency = commit_seconds
    member_seconds = 0
    for _ in range(40):
        await asyncio.sleep(1)
        member_seconds += 0 in list_members(cluster)
    assert cluster.longest_wait < 1.5
    assert member_seconds < 10
    cluster.disks[0].latency = 0.001
    await cluster.stop_load()
    await asyncio.sleep(SETTINGS.latency_window_seconds + 10)
    assert list_leaders(cluster) == list(range(node_count))
    assert await cluster.verify_logs() == 0


@pytest.mark.parametrize("fault", ["kill", "fill_disk"])
@simulate
async def test_a_slow_disk_is_used_when_only_one_other_is_writable(fault):
    cluster = SimulatedCluster(0)
    cluster.disks[0].latency = 1.0
    cluster.start_load(mean_gap=1)
    await asyncio.sleep(20)
    assert list_members(cluster) == {1, 2}
    if fault == "kill":
        cluster.kill_node(1)
    cluster.disks[1].is_full = True
    await asyncio.sleep(30)
    assert await finish_run(cluster) == 0
    assert list_members(cluster) == {0, 2}


@simulate
async def test_stalls_of_all_disks_exclude_no_node():
    cluster = await start_cluster(node_count=6)
    for latency in [1.0, 0.001] * 3:
        for disk in cluster.disks:
            disk.latency = latency
        await asyncio.sleep(6)
    assert list_leaders(cluster) == list(range(6))
    assert await finish_run(cluster) == 0


@simulate
async def test_a_full_disk_does_not_stop_appends():
    cluster = await start_cluster()
    cluster.disks[0].is_full = True
    await asyncio.sleep(10)
    assert cluster.find_leader(0) == 1
    assert await finish_run(cluster) == 0
    assert cluster.longest_wait < 1


@simulate
async def test_power_loss_with_one_node_that_never_returns_loses_nothing():
    cluster = await start_cluster()
    for index in range(3):
        cluster.kill_node(index, lose_power=True)
    cluster.start_node(1)
    cluster.start_node(2)
    assert await finish_run(cluster) == 0


@simulate
async def test_recovery_waits_when_only_a_restarted_member_answers():
    cluster = await start_cluster()
    cluster.kill_node(2)
    await asyncio.sleep(2)
    snapshot = cluster.disks[0].take_snapshot()
    await asyncio.sleep(0.3)
    cluster.kill_node(1)
    restart_with_disk(cluster, 0, snapshot)
    cluster.start_node(2)
    await asyncio.sleep(30)
    assert list_leaders(cluster) == [None] * 3
    cluster.start_node(1)
    assert await finish_run(cluster) == 0


@pytest.mark.parametrize("lost_index", [0, 1])
@simulate
async def test_two_member_segment_survives_one_lost_disk_and_a_restart(lost_index):
    cluster = await start_cluster()
    cluster.kill_node(2)
    await asyncio.sleep(2)
    cluster.kill_node(lost_index)
    cluster.kill_node(1 - lost_index, lose_power=True)
    cluster.start_node(1 - lost_index)
    cluster.start_node(2)
    await asyncio.sleep(5)
    assert None not in list_leaders(cluster)
    assert await finish_run(cluster) == 0


@simulate
async def test_old_disk_of_a_two_member_segment_is_detected_without_a_client():
    """The disk is younger than the watermark, and no client remembers a later position."""
    cluster = await start_cluster()
    cluster.kill_node(2)
    await asyncio.sleep(2)
    snapshot = cluster.disks[0].take_snapshot()
    entries = cluster.metadata_entries
    watermarks = {key: entry for key, entry in entries.items() if key.endswith("watermark")}
    await asyncio.sleep(0.5)
    await cluster.stop_load()
    cluster.kill_node(1)
    restart_with_disk(cluster, 0, snapshot)
    entries.update(watermarks)
    cluster.start_node(2)
    await asyncio.sleep(30)
    assert watermarks and list_leaders(cluster) == [None] * 3


@pytest.mark.parametrize("age_seconds", [None, 0.4, 3])
@simulate
async def test_destroying_all_copies_of_an_open_segment_leaves_a_gap(age_seconds):
    """The disks are emptied, or all replaced by copies that are `age_seconds` old."""
    cluster = await start_cluster()
    cluster.is_loss_expected = True
    snapshots = [disk.take_snapshot() if age_seconds else {} for disk in cluster.disks]
    await asyncio.sleep(age_seconds or 0)
    for index, snapshot in enumerate(snapshots):
        restart_with_disk(cluster, index, snapshot)
    await asyncio.sleep(2)
    assert await finish_run(cluster) >= 3


@pytest.mark.parametrize("is_rollback", [False, True])
@simulate
async def test_rollback_of_all_disks_to_after_the_watermark_looks_like_a_crash(is_rollback):
    """Only the watermark and live clients remember positions beyond the disks."""
    cluster = await start_cluster()
    snapshots, entries = [disk.take_snapshot() for disk in cluster.disks], cluster.metadata_entries
    watermarks = {key: entry for key, entry in entries.items() if key.endswith("watermark")}
    if is_rollback:
        await asyncio.sleep(0.4)
    await cluster.stop_load()
    if not is_rollback:
        snapshots = [disk.take_snapshot() for disk in cluster.disks]
    for name in cluster.client_names:
        cluster._networks[name].process.is_alive = False
    for index, snapshot in enumerate(snapshots):
        restart_with_disk(cluster, index, snapshot)
    entries.update(watermarks)
    await asyncio.sleep(5)
    confirmed_logs = cluster.checker.logs
    cluster.checker = LogChecker(len(confirmed_logs))
    assert await cluster.verify_logs() == 0
    assert (cluster.checker.logs != confirmed_logs) == is_rollback


@simulate
async def test_members_that_never_return_leave_a_gap_after_the_loss_timeout():
    cluster = await start_cluster(node_count=6)
    await cluster.stop_load()
    cluster.is_loss_expected = True
    for index in range(3):
        cluster.kill_node(index)
    await asyncio.sleep(SETTINGS.loss_seconds - 5)
    assert cluster.find_leader(0) is None
    assert await cluster.verify_logs() > 0


@simulate
async def test_copies_are_restored_after_each_permanent_loss():
    cluster = await start_cluster(node_count=6)
    await cluster.stop_load()
    for index in range(4):
        cluster.kill_node(index)
        await asyncio.sleep(8)
    assert await cluster.verify_logs() == 0


@simulate
async def test_surplus_copies_are_removed_when_a_holder_returns():
    cluster = await start_cluster(node_count=4)
    await cluster.stop_load()
    cluster.kill_node(0)
    await asyncio.sleep(8)
    catalog = cluster.nodes[3].shards[0].catalog
    name = f"0-{catalog.sealed_segments[0].epoch}"
    assert name in cluster.disks[3].list_directory("segments")
    cluster.start_node(0)
    await asyncio.sleep(8)
    holders = [name in disk.list_directory("segments") for disk in cluster.disks]
    assert holders == [True, True, True, False]
    assert await cluster.verify_logs() == 0


@simulate
async def test_memory_and_metadata_do_not_grow_with_the_log():
    cluster = await start_cluster()
    keys = list(cluster.metadata_entries)
    await asyncio.sleep(30)
    assert sorted(cluster.metadata_entries) == sorted(keys)
    assert sum(map(len, cluster.checker.logs)) > 5000
    for node in cluster.nodes.values():
        held_count = sum(tail.end - tail.start for tail in node.replica._tails)
        assert held_count < 10 * SETTINGS.chunk_records


@pytest.mark.parametrize("node_count", [12, 24])
@simulate
async def test_heartbeats_per_node_do_not_grow_with_the_node_count(node_count):
    cluster = await start_cluster(node_count=node_count)
    epochs, previous_count = list_epochs(cluster), REQUEST_COUNTS[GET_STATUS.name]
    await asyncio.sleep(2)
    assert 40 < (REQUEST_COUNTS[GET_STATUS.name] - previous_count) / 2 / node_count < 62
    assert list_epochs(cluster) == epochs


@pytest.mark.parametrize("other_index", [3, 6, 9])
@simulate
async def test_a_broken_link_between_distant_nodes_causes_no_election(other_index):
    cluster = await start_cluster(node_count=12)
    epochs = list_epochs(cluster)
    names = "journal-0", f"journal-{other_index}"
    cluster.fabric.blocked_links |= {names, names[::-1]}
    await asyncio.sleep(6)
    assert list_epochs(cluster) == epochs


@pytest.mark.parametrize("paused_indexes", [(0, 1, 2), (2, 1, 0), (1, 2, 3), (1, 2, 4)])
@simulate
async def test_successive_failovers_among_many_nodes_each_take_under_a_second(paused_indexes):
    cluster = await start_cluster(node_count=16)
    for index in paused_indexes:
        cluster.get_process(index).is_paused = True
        await asyncio.sleep(2)
    await cluster.stop_load()
    assert cluster.longest_wait < 1
