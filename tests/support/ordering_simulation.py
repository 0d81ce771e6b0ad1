"""Real reference clocks and encoders on the simulated loop, around a register store.

Every machine has its own clock with an offset, drift, steps and freezes. History nodes and hosts
are killed, paused, cut off and rebooted. The result is one shard's log, and the calls' true times.
"""

import asyncio
import itertools
import math
import random
from dataclasses import dataclass
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from stamphunt.clock import machine as machine_clock
from stamphunt.clock.machine import ClockSimulation, MachineClock
from stamphunt.clock.reference import ReferenceClock
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.ordering import encoder
from stamphunt.judge.ordering.host_watch import HOST_TIMEOUT_SECONDS
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.content import make_stamp
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind, make_control_record
from stamphunt.model.scenario import Scenario
from tests.support.ordering_logs import LAYOUT, RecordBuffer
from tests.support.simulation.loop import Process, SimulatedLoop
from tests.support.simulation.network import METADATA, Fabric, SimulatedMetadata, SimulatedNetwork

HOST_COUNT = 3
NODE_COUNT = 3
BLOCK_COUNT = 160
BURST_INTERVAL_SECONDS = 0.05  # all hosts race on one block at each multiple of it
TIMEOUT_SECONDS = 0.5
MAX_UNCONFIRMED_SECONDS = 3.0


def read_true_time():
    return round(asyncio.get_running_loop().time() * 1e9)


@dataclass
class Call:
    operation: int
    address: int
    count: int
    is_write: bool
    issued_at: int
    completed_at: float = math.inf
    has_timed_out: bool = False


@dataclass
class Scan:
    """The store's contents at some time between two generations."""

    start_generation: int
    end_generation: int
    contents: list[int]


class _Metadata(SimulatedMetadata):
    async def get(self, key):
        return (await self.get_prefix(key)).get(key)


class _AsymmetricNetwork(SimulatedNetwork):
    """Delays only its requests or only their replies, which no exchange can tell apart."""

    def __init__(self, fabric, process):
        super().__init__(fabric, process)
        self._delays = fabric.random.choice([(0, 0), (0.004, 0), (0, 0.004)])

    async def call(self, *arguments):
        await asyncio.sleep(self._delays[0])
        response = await super().call(*arguments)
        await asyncio.sleep(self._delays[1])
        return response


class _JournalStream:
    """One client's appends. They are committed in order, and after a failover a second time."""

    def __init__(self, simulation, name):
        self._simulation, self._name = simulation, name
        self._queue = []
        self._has_appends = asyncio.Event()
        simulation.start_task(simulation.store_process, self._commit_appends())

    def append(self, _, records):
        self._queue.append((records, asyncio.get_running_loop().create_future()))
        self._has_appends.set()
        return self._queue[-1][1]

    async def read(self, *_):
        raise NotImplementedError("HistoryClient keeps this method, but no simulated host calls it")

    async def _commit_appends(self):
        simulation, generator = self._simulation, self._simulation.random
        while await self._has_appends.wait():
            await asyncio.sleep(generator.expovariate(300))
            if simulation.fabric.is_blocked(self._name, "journal"):
                await asyncio.sleep(0.2)
                continue
            simulation.appends += [records for records, _ in self._queue]
            if generator.random() < 0.03:
                await asyncio.sleep(generator.uniform(0, 1.5))
                continue
            for _, future in self._queue:
                future.cancelled() or future.set_result(0)
            self._queue.clear()
            self._has_appends.clear()


class _Host:
    """One boot of a client host: its spool, one client, and a relay that may be restarted."""

    def __init__(self, simulation, index):
        self._simulation, self._random = simulation, simulation.random
        self.name = f"relay-{index}"
        self.writer = next(simulation.writers)
        self.client_process = Process(simulation.loop, f"client-{index}")
        self._spool = RecordBuffer()
        self._confirmed_count = 0
        self._confirmed_at = -math.inf
        self._sequences = itertools.count(1)
        self._intents = {}  # confirmed ones, by burst
        self._planned_burst = 0
        self._running = {}
        self.start_relay()
        self.client = simulation.start_task(self.client_process, self._issue_bursts())

    def start_relay(self):
        context = self._simulation.create_context(self.name)
        directory = self._simulation.directory / self.name
        directory.mkdir(exist_ok=True)
        batch_encoder = encoder.BatchEncoder(context, directory)
        process = context.network.process
        self._simulation.start_task(process, batch_encoder.run())
        self.relay = self._simulation.start_task(process, self._ship_records(batch_encoder))

    async def _ship_records(self, batch_encoder):
        simulation = self._simulation
        journal, is_last = _JournalStream(simulation, self.name), False
        while not is_last:
            is_last = self.client.done() and not self._running
            scanned_at, end = read_true_time(), len(self._spool.rows)
            extra, intents = RecordBuffer(), self._plan_writes()
            for call in self._running.values():
                kind = RecordKind.WRITE_STARTED if call.is_write else RecordKind.READ_BEGIN
                times = call.issued_at, 0
                extra.add_record(kind, call.address, call.operation, times, count=call.count)
            for stamp, address, count in itertools.chain(*intents.values()):
                extra.add_record(RecordKind.WRITE_INTENT, address, stamp, count=count)
            rows = self._spool.rows[self._confirmed_count :] + extra.rows
            records = np.array(rows, TIMED_RECORD_DTYPE)
            appends = await batch_encoder.encode_records(records, scanned_at, is_last)

            def confirm_append(_, end=end, intents=intents):
                self._confirmed_count, self._confirmed_at = end, simulation.loop.time()
                self._intents |= intents

            append = journal.append(0, appends[0])
            append.add_done_callback(confirm_append)
            await asyncio.sleep(0.25)
        await append

    def _plan_writes(self):
        now = int(self._simulation.loop.time() / BURST_INTERVAL_SECONDS)
        bursts = range(max(now, self._planned_burst), min(now + 60, self._simulation.burst_count))
        self._planned_burst = bursts.stop
        return {
            burst: [self._draw_request(burst) for _ in range(self._random.choice([0, 1, 2]))]
            for burst in bursts
        }

    def _draw_request(self, burst):
        count = self._random.choice([1, 1, 3])
        address = random.Random(burst).randrange(2, BLOCK_COUNT - 2) - self._random.randrange(count)
        return make_stamp(self.writer, next(self._sequences)), address, count

    async def _issue_bursts(self):
        loop = self._simulation.loop
        while (
            burst := int(loop.time() / BURST_INTERVAL_SECONDS) + 1
        ) < self._simulation.burst_count:
            delay = burst * BURST_INTERVAL_SECONDS - loop.time()
            await asyncio.sleep(delay + self._random.expovariate(500))
            for expired in [key for key in self._intents if key < burst]:
                for stamp, address, count in self._intents.pop(expired):
                    self._spool.add_record(RecordKind.WRITE_NOT_ISSUED, address, stamp, count=count)
            if loop.time() - self._confirmed_at > MAX_UNCONFIRMED_SECONDS:
                continue
            requests = [(*request, True) for request in self._intents.pop(burst, [])]
            requests += [(*self._draw_request(burst), False) for _ in range(2)]
            for request in requests:
                call = Call(*request, read_true_time())
                task = asyncio.create_task(self._call_store(call))
                self._running[call.operation] = self._simulation.calls[call.operation] = call
                if not (await asyncio.wait([task], timeout=TIMEOUT_SECONDS))[0]:
                    call.has_timed_out = True
                    kind = RecordKind.WRITE_UNKNOWN if call.is_write else RecordKind.READ_ABANDONED
                    self._add_outcome(kind, call, call.address, count=call.count)

    async def _call_store(self, call):
        await asyncio.sleep(self._draw_latency())
        contents = self._simulation.access_store(call)
        await asyncio.sleep(self._draw_latency())
        call.completed_at = read_true_time()
        del self._running[call.operation]
        if call.is_write:
            self._add_outcome(RecordKind.WRITE_ACKNOWLEDGED, call, call.address, count=call.count)
        for address, content in contents.items():
            kind = RecordKind.READ_LATE if call.has_timed_out else RecordKind.READ_RESULT
            self._add_outcome(kind, call, address, content=content)

    def _draw_latency(self):
        if self._random.random() < 0.001:
            return self._random.choice([0.3, 0.8, 40.0])
        return 0.000_01 + self._random.expovariate(20_000)

    def _add_outcome(self, kind, call, address, **fields):
        times = call.issued_at, read_true_time()
        self._spool.add_record(kind, address, call.operation, times, **fields)


class OrderingSimulation:
    """With `stale_seconds`, reads return a block's previous content that long after a write."""

    def __init__(self, seed, directory, seconds=40, has_faults=True, stale_seconds=0.0):
        self.random = random.Random(seed)
        self.directory = directory
        self.loop = SimulatedLoop()
        self.fabric = Fabric(self.random)
        self.store_process = Process(self.loop, METADATA)
        self.burst_count = int(seconds / BURST_INTERVAL_SECONDS)
        self.writers = itertools.count(2)
        self.appends, self.calls, self.scans = [], {}, []
        self._stale_seconds = stale_seconds
        self._versions = [[(-math.inf, 0)] for _ in range(BLOCK_COUNT)]
        self._metadata_entries, self._contexts, self._clocks = {}, {}, {}
        with (
            patch.object(machine_clock, "read_raw_time", read_true_time),
            patch.object(encoder, "create_machine_clock", lambda item, _: self._clocks[item.name]),
        ):
            self.loop.run_until_complete(self._run(seconds, has_faults))
        self.log = concatenate_rows(self.appends)

    def access_store(self, call):
        now, contents = self.loop.time(), {}
        for address in range(call.address, call.address + call.count):
            versions = self._versions[address]
            if call.is_write:
                versions.append((now, call.operation))
            else:
                contents[address] = versions[-1 - (now < versions[-1][0] + self._stale_seconds)][1]
        return contents

    def create_context(self, name):
        self._contexts[name] = SimpleNamespace(
            spec=SimpleNamespace(layout=LAYOUT, scenario=Scenario()),
            name=name,
            index=int(name.rpartition("-")[2]),
            network=_AsymmetricNetwork(self.fabric, Process(self.loop, name)),
            metadata=_Metadata(self.fabric, self._metadata_entries, name, self.store_process),
        )
        return self._contexts[name]

    def start_task(self, process, coroutine):
        task = self.loop.create_task(coroutine, context=process.context.copy())
        task.add_done_callback(
            lambda _: task.cancelled() or task.result(), context=self.store_process.context.copy()
        )
        return task

    async def _run(self, seconds, has_faults):
        for index in range(NODE_COUNT):
            self._boot_machine(f"clock-{index}")
            self._start_node(f"clock-{index}")
        for index in range(HOST_COUNT):
            self._boot_machine(f"relay-{index}")
        self._hosts = [_Host(self, index) for index in range(HOST_COUNT)]
        context = self.create_context("coordinator-0")
        history = HistoryClient(context, _JournalStream(self, context.name))
        activities = [self._inject_faults, self._inject_faults, self._disturb_clocks] * has_faults
        await asyncio.gather(
            self._scan_store(history, seconds), *(activity(seconds) for activity in activities)
        )
        for host in self._hosts:
            await host.relay
        await asyncio.sleep(HOST_TIMEOUT_SECONDS)
        for index in range(HOST_COUNT):  # an append of a dead relay may have rejoined its host
            self.appends.append(make_control_record(RecordKind.HOST_DROPPED, content=index))
        await self._scan_store(history, self.loop.time() + 1)

    async def _scan_store(self, history, end_seconds):
        while self.loop.time() < end_seconds:
            [start] = await history.take_generation()
            # Scan during a burst, so that writes race with the end generation.
            await asyncio.sleep(0.2 - self.loop.time() % BURST_INTERVAL_SECONDS + 0.002)
            contents = [versions[-1][1] for versions in self._versions]
            [end] = await history.take_generation()
            self.scans.append(Scan(start, end, contents))

    def _boot_machine(self, name):
        simulation = ClockSimulation(
            offset=self.random.randrange(10**15), drift_ppm=self.random.uniform(-99, 99)
        )
        self._clocks[name] = MachineClock(1 + self.random.getrandbits(62), False, simulation)

    def _start_node(self, name):
        context = self.create_context(name)
        self.start_task(context.network.process, ReferenceClock(context, self._clocks[name]).run())
        context.network.listen(name)

    def _draw_duration(self, shortest, longest):
        return math.exp(self.random.uniform(math.log(shortest), math.log(longest)))

    async def _disturb_clocks(self, end_seconds):
        """Two disturbances that cancel each other between two exchanges are outside the model."""
        while self.loop.time() < end_seconds:
            simulation = self.random.choice(list(self._clocks.values())).simulation
            seconds = self._draw_duration(0.0002, 2.0)
            disturbances = self.random.choice([simulation.steps, simulation.freezes])
            disturbances.append((read_true_time() + 1, round(seconds * 1e9)))
            await asyncio.sleep(seconds + self.random.uniform(2.1, 3))

    async def _inject_faults(self, end_seconds):
        while self.loop.time() < end_seconds:
            await asyncio.sleep(self.random.uniform(0.5, 5))
            name = self.random.choice(list(self._clocks))
            process = self._contexts[name].network.process
            if process.is_alive and not process.is_paused:
                action = self.random.choice(["kill", "reboot", "pause", "partition", "drop"])
                await self._inject_fault(name, action, self._draw_duration(0.1, 8.0))

    async def _inject_fault(self, name, action, seconds):
        context, links = self._contexts[name], set()
        host = self._hosts[context.index] if name.startswith("relay") else None
        processes = [context.network.process]
        if host and action != "kill":
            processes.append(host.client_process)
        for process in processes:
            process.is_alive, process.is_paused = (
                action not in ("kill", "reboot"),
                action == "pause",
            )
        if action in ("kill", "reboot"):
            context.network.shut_down(notify_peers=action == "kill")
        elif action == "partition":
            peers = [*self._contexts, METADATA, "journal"]
            peers = [peer for peer in peers if self.random.random() < 0.7]
            links = {link for peer in peers for link in ((name, peer), (peer, name))}
        self.fabric.blocked_links |= links
        await asyncio.sleep(seconds / 2)
        if host and self.random.random() < 0.7:
            self.appends.append(make_control_record(RecordKind.HOST_DROPPED, content=context.index))
        await asyncio.sleep(seconds / 2)
        self.fabric.blocked_links -= links
        if action == "pause":
            for process in processes:
                process.resume()
        if action == "reboot":
            self._boot_machine(name)
        if action in ("kill", "reboot") and not host:
            self._start_node(name)
        elif action == "kill":
            host.start_relay()
        elif action == "reboot":
            self._hosts[context.index] = _Host(self, context.index)
