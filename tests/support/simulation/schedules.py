"""Random fault schedules that the journal must survive without any loss."""

import asyncio

from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import SimulatedLoop
from tests.support.simulation.network import METADATA

FAULT_SECONDS = 4.0


def run_schedule(seed, node_count=None):
    """Run and check one schedule, and return its cluster."""
    try:
        return SimulatedLoop().run_until_complete(_run_schedule(seed, node_count))
    except BaseException as error:
        error.add_note(
            f"replay with tests.support.simulation.schedules.run_schedule{seed, node_count}"
        )
        raise


async def _run_schedule(seed, node_count):
    cluster = SimulatedCluster(seed, node_count or [3, 3, 3, 4, 5][seed % 5])
    cluster.start_load()
    await asyncio.sleep(cluster.random.uniform(0, 0.6))
    await FaultSchedule(cluster).run()
    await cluster.stop_load()
    await cluster.verify_logs()
    return cluster


class FaultSchedule:
    """Faults overlap freely. Only one node, the victim, ever loses what its disk had synced."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._random = cluster.random
        self._indexes = range(len(cluster.disks))
        self._victim = self._random.choice(self._indexes)
        self._snapshots = [{}]

    async def run(self):
        cluster, random = self._cluster, self._random
        cluster.fabric.loss_probability = random.choice([0, 0, 0.002, 0.01])
        cluster.fabric.stall_probability = random.choice([0, 0, 0.01, 0.05])
        for disk in cluster.disks:
            disk.latency = random.choice([0.001, 0.01, 0.05])
        faults = [
            self._kill_node,
            self._crash_in_sync,
            self._cut_all_power,
            self._pause_node,
            self._cut_links,
            self._cut_links,
            self._stop_metadata,
            self._fill_disk,
            self._stall_disk,
            self._replace_disk,
            self._replace_disk,
        ]
        tasks = []
        deadline = cluster.loop.time() + FAULT_SECONDS
        while cluster.loop.time() < deadline:
            self._snapshots.append(cluster.disks[self._victim].take_snapshot())
            tasks.append(asyncio.create_task(random.choice(faults)()))
            # Short gaps put the next fault inside the recovery from this one.
            await asyncio.sleep(random.uniform(0, random.choice([0.02, 0.6, 2])))
        await asyncio.gather(*tasks)
        cluster.fabric.loss_probability = cluster.fabric.stall_probability = 0
        for disk in cluster.disks:
            disk.latency = 0.001

    def _choose_node(self):
        leader = self._cluster.find_leader(0)
        is_aimed = leader is not None and self._random.random() < 0.5
        return leader if is_aimed else self._random.choice(self._indexes)

    async def _wait_for_end(self):
        await asyncio.sleep(self._random.uniform(0, self._random.choice([0.1, 1, 3])))

    async def _kill_node(self):
        index = self._choose_node()
        self._cluster.kill_node(index, lose_power=self._random.random() < 0.5)
        await self._wait_for_end()
        self._cluster.start_node(index)

    async def _crash_in_sync(self):
        index, lose_power = self._choose_node(), self._random.random() < 0.5
        disk = self._cluster.disks[index]
        disk.on_crash_point = lambda: self._cluster.kill_node(index, lose_power)
        await self._wait_for_end()
        disk.on_crash_point = None
        self._cluster.start_node(index)

    async def _cut_all_power(self):
        for index in self._indexes:
            self._cluster.kill_node(index, lose_power=True)
        for index in self._random.sample(self._indexes, len(self._indexes)):
            await asyncio.sleep(self._random.expovariate(5))
            self._cluster.start_node(index)

    async def _pause_node(self):
        process = self._cluster.get_process(self._choose_node())
        process.is_paused = True
        await self._wait_for_end()
        process.resume()

    async def _cut_links(self):
        random, name = self._random, f"journal-{self._choose_node()}"
        peers = [f"journal-{index}" for index in self._indexes]
        others = random.choice([peers, peers, [random.choice(peers)]])
        others += random.choice([[], self._cluster.client_names]) + random.choice([[], [METADATA]])
        outgoing = {(name, other) for other in others}
        incoming = {(other, name) for other in others}
        await self._block_links(random.choice([outgoing, incoming, outgoing | incoming]))

    async def _stop_metadata(self):
        await self._block_links({(f"journal-{index}", METADATA) for index in self._indexes})

    async def _block_links(self, links):
        self._cluster.fabric.blocked_links |= links
        await self._wait_for_end()
        self._cluster.fabric.blocked_links -= links

    async def _fill_disk(self):
        disk = self._cluster.disks[self._choose_node()]
        disk.is_full = True
        await self._wait_for_end()
        disk.is_full = False

    async def _stall_disk(self):
        disk = self._cluster.disks[self._choose_node()]
        disk.latency = 2.0
        await self._wait_for_end()
        disk.latency = 0.001

    async def _replace_disk(self):
        disk = self._cluster.disks[self._victim]
        self._cluster.kill_node(self._victim, lose_power=self._random.random() < 0.5)
        match self._random.choice(["empty", "old", "old", "damaged"]):
            case "empty":
                disk.restore_snapshot({})
            case "old":
                disk.restore_snapshot(self._random.choice(self._snapshots[-3:]))
            case "damaged":
                disk.damage_files()
        await self._wait_for_end()
        self._cluster.start_node(self._victim)
