"""Clients, relays and a controller on one event loop, with real sockets between them.

The journal and the store are scripted, so that a test decides when each of them answers.
"""

import asyncio
import contextlib
import time
from collections import defaultdict

import numpy as np
from msgspec import structs

from stamphunt.model.content import FIRST_CLIENT_WRITER, make_stamp
from stamphunt.model.placement import Placement
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.model.scenario import KIB, CheckerSettings, Contract, Scenario, WorkloadSettings
from stamphunt.model.timeline import FaultEvent
from stamphunt.targets.protocol import BlockStatus
from stamphunt.targets.spot_reader import SpotReader
from stamphunt.workload import warmup
from stamphunt.workload.client import run_client
from stamphunt.workload.controller import LoadController
from stamphunt.workload.relay import Relay
from tests.support.nodes import create_context, create_spec, wait_until

FENCING_CONTRACT = Contract(
    consistency="linearizable", heal_window=1.0, late_write_window=1.0, confirms_fences=True
)
# Even files are on replica set 0, odd files on replica set 1.
PLACEMENT = Placement([[0, 1, 2], [3, 4, 5]], 1 << 40, 1, np.array([0, 1]))


def create_scenario(**workload):
    defaults = {
        "client_count": 2,
        "file_count": 4,
        "file_size": 256 * KIB,
        "prefill_fraction": 0.0,
        "operation_timeout": 60.0,
    }
    return Scenario(
        block_size=512,
        checker=CheckerSettings(region_size=8 * KIB),
        workload=WorkloadSettings(**defaults | workload),
    )


class ScriptedTimeline:
    def __init__(self):
        self.events = []
        self.unaudited_ids = set()

    def get_time(self):
        return time.monotonic()

    def get_events(self):
        return self.events

    async def refresh(self):
        pass

    def get_unaudited_faults(self):
        return [event for event in self.events if event.id in self.unaudited_ids]

    def begin_fault(self, index, action="kill", role="server"):
        event = FaultEvent(
            id=f"fault-{len(self.events)}",
            action=action,
            role=role,
            index=index,
            node=f"{role}-{index}",
            begin_seconds=self.get_time(),
            heal_window_seconds=1.0,
        )
        self.events.append(event)
        self.unaudited_ids.add(event.id)
        return event

    def end_fault(self, event):
        self.events[self.events.index(event)] = structs.replace(event, end_seconds=self.get_time())


class ScriptedJournal:
    """Commits appends in order per shard, except on `stalled_shards`."""

    def __init__(self):
        self.logs = defaultdict(list)
        self.begun_blocks = set()  # (operation, address) of committed begin records
        self.stalled_shards = set()
        self.pending = []

    def append(self, shard, records):
        future = asyncio.get_running_loop().create_future()
        self.pending.append((shard, records.copy(), future))
        asyncio.get_running_loop().call_later(0.001, self.commit_pending)
        return future

    def commit_pending(self):
        pending, self.pending = self.pending, []
        for shard, records, future in pending:
            if shard in self.stalled_shards:
                self.pending.append((shard, records, future))
                continue
            self.logs[shard].append(records)
            for address, _, operation, _, count, kind, _ in records.tolist():
                if kind in (RecordKind.WRITE_INTENT, RecordKind.READ_BEGIN):
                    self.begun_blocks.update((operation, address + i) for i in range(count))
            future.set_result(0)

    def count_stalled_records(self):
        return sum(len(items) for shard, items, _ in self.pending if shard in self.stalled_shards)

    def get_log(self, shard):
        return np.concatenate([np.zeros(0, RECORD_DTYPE), *self.logs[shard]])

    def get_records(self, kind):
        records = np.concatenate([self.get_log(shard) for shard in {0, *self.logs}])
        return records[records["kind"] == kind]

    def get_blocks(self, kind):
        """Return the (operation, address) pairs that records of `kind` cover."""
        return {
            (operation, address + index)
            for address, _, operation, _, count, _, _ in self.get_records(kind).tolist()
            for index in range(count)
        }


class Call:
    """One request at the scripted store."""

    def __init__(self, store, session_id, batch, index, on_complete):
        self._store, self._index, self._on_complete = store, index, on_complete
        start, end = batch.offsets[index : index + 2]
        self.statuses = batch.statuses[start:end]
        self.data = batch.buffer.reshape(len(batch.statuses), -1)[start:end]
        self.is_write = bool(batch.is_write[index])
        self.addresses = range(batch.addresses[index], batch.addresses[index] + end - start)
        self.operation = make_stamp(session_id, int(batch.sequences[index]))

    def get_blocks(self):
        return {(self.operation, address) for address in self.addresses}

    def execute(self):
        for address, block in zip(self.addresses, self.data, strict=True):
            if self.is_write:
                self._store.blocks[address] = block.copy()
            else:
                block[:] = self._store.blocks.get(address, 0)
        self.statuses[:] = BlockStatus.OK

    def reply(self):
        self._on_complete(np.array([self._index]))

    def finish(self):
        self.execute()
        self.reply()


class ScriptedStore:
    """A target whose `handle_call` a test can replace."""

    def __init__(self):
        self.blocks = {}
        self.calls = []
        self.handle_call = Call.finish
        self.check_call = lambda call: None
        self.accepts_fences = True
        self.fence_calls = []
        self.max_outstanding_requests = 64

    async def open_session(self, client_index, session_id):
        return _ScriptedSession(self, session_id)


class _ScriptedSession:
    def __init__(self, store, session_id):
        self._store, self._session_id = store, session_id
        self.max_outstanding_requests = store.max_outstanding_requests

    def submit(self, batch, on_complete):
        for index in range(len(batch.addresses)):
            call = Call(self._store, self._session_id, batch, index, on_complete)
            self._store.check_call(call)
            self._store.calls.append(call)
            self._store.handle_call(call)

    async def fence_write(self, address, block_count, sequence):
        self._store.fence_calls.append(make_stamp(self._session_id, sequence))
        return self._store.accepts_fences

    def close(self):
        pass


class LoadHarness:
    def __init__(self, directory, scenario, contract):
        relays = [f"relay-{index}" for index in range(scenario.workload.host_count)]
        self.scanners = [f"scanner-{index}" for index in range(6)]  # not started by default
        self.spec = create_spec([COORDINATOR, *relays, *self.scanners], scenario, contract, 6)
        self.open_replica = None  # the scanners' adapter method
        self.journal = ScriptedJournal()
        self.store = ScriptedStore()
        self.store.check_call = self._check_begin_is_durable
        self.timeline = ScriptedTimeline()
        self._directory = directory
        self.relays = {}
        self._processes = {}

    def _check_begin_is_durable(self, call):
        assert call.get_blocks() <= self.journal.begun_blocks

    def start_process(self, name):
        context = create_context(self.spec, name, self._directory)
        if name == COORDINATOR:
            timeline = self.timeline
            self.controller = LoadController(
                context, PLACEMENT, timeline, timeline.get_unaudited_faults
            )
            coroutine = self.controller.run()
        elif name in self.scanners:
            SpotReader(context, self)
            coroutine = asyncio.Event().wait()
        elif name.startswith("relay"):
            self.relays[name] = Relay(context, self.journal.append)
            coroutine = self.relays[name].run()
        else:
            coroutine = run_client(context, self.store, FIRST_CLIENT_WRITER + context.index)
        if name in self.spec.endpoints:
            context.network.listen(name)
        self._processes[name] = context, asyncio.create_task(coroutine)

    async def stop_process(self, name):
        context, task = self._processes.pop(name)
        context.network.close()
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        await asyncio.sleep(0.01)

    async def stop_all(self):
        for name in reversed(list(self._processes)):
            await self.stop_process(name)

    async def wait_until(self, predicate):
        """Like `wait_until`, but raises the exception of a process that failed."""

        def check():
            for _, task in self._processes.values():
                if task.done():
                    task.result()
            return predicate()

        return await wait_until(check)

    async def wait_for_calls(self, call_count):
        expected = len(self.store.calls) + call_count
        await self.wait_until(lambda: len(self.store.calls) >= expected)


@contextlib.asynccontextmanager
async def run_load(directory, contract=FENCING_CONTRACT, prepare=None, **workload):
    """Start the load. `prepare(harness)` runs before any process starts."""
    warmup.load_kernels()
    harness = LoadHarness(directory, create_scenario(**workload), contract)
    if prepare:
        prepare(harness)
    settings = harness.spec.scenario.workload
    try:
        harness.start_process(COORDINATOR)
        for index in range(settings.host_count):
            harness.start_process(f"relay-{index}")
        for index in range(settings.client_count):
            harness.start_process(f"client-{index}")
        await asyncio.wait_for(harness.controller.wait_for_clients(), 60)
        harness.controller.set_load(0.0, is_paused=False)
        yield harness
    finally:
        await harness.stop_all()
