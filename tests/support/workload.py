"""Clients, relays and a controller on one event loop, with real sockets between them.

The journal and the store are scripted, so that a test decides when each of them answers.
"""

import asyncio
import contextlib
import shutil
import time
from collections import Counter, defaultdict

import numpy as np
from msgspec import structs

from stamphunt.clock.machine import read_raw_time
from stamphunt.clock.reference import run_reference_clock
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering import warmup as ordering_warmup
from stamphunt.judge.ordering.entries import decode_entries
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.model.content import make_stamp
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.placement import Placement
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.model.scenario import KIB, CheckerSettings, Contract, Scenario, WorkloadSettings
from stamphunt.model.timeline import FaultEvent
from stamphunt.targets.placement_cache import PlacementCache, TableSource
from stamphunt.targets.protocol import BlockStatus
from stamphunt.workload import warmup
from stamphunt.workload.client import run_client
from stamphunt.workload.controller import LoadController
from stamphunt.workload.relay import Relay
from stamphunt.workload.spool.revision import SHARED_MEMORY_DIRECTORY
from tests.support.nodes import create_context, create_spec, start_metadata_store, wait_until

CLOCK_PROCESS = "clock-0"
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
    def __init__(self, spec):
        self.events = []
        self.health = ReplicaSetHealth.from_spec(spec)
        self.skipped_seconds = 0.0

    def get_time(self):
        return time.monotonic() + self.skipped_seconds

    def get_events(self):
        return self.events

    async def refresh(self, servers=None):
        pass

    def begin_fault(self, index, action="kill", role="server", heal_window=1.0, planned=True):
        event = FaultEvent(
            id=f"fault-{len(self.events)}",
            action=action,
            role=role,
            index=index,
            node=f"{role}-{index}",
            begin_seconds=self.get_time(),
            heal_window_seconds=heal_window,
            planned=planned,
        )
        self.events.append(event)
        self.health.apply_event(event)
        return event

    def end_fault(self, event):
        ended = structs.replace(event, end_seconds=self.get_time())
        self.events[self.events.index(event)] = ended
        self.health.apply_event(ended)


def list_blocks(entries):
    """Return the (operation, address) pairs that `entries` cover."""
    rows = entries[["operation", "address", "count"]].tolist()
    return {(operation, first + i) for operation, first, count in rows for i in range(count)}


class ScriptedJournal:
    """Commits appends in order per shard, except on `stalled_shards`."""

    def __init__(self):
        self.logs = defaultdict(list)
        self.intended_blocks = set()  # (operation, address) of committed intents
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
            self.intended_blocks |= list_blocks(records[records["kind"] == RecordKind.WRITE_INTENT])
            future.set_result(0)

    def count_stalled_records(self):
        return sum(len(items) for shard, items, _ in self.pending if shard in self.stalled_shards)

    def get_log(self, shard):
        return np.frombuffer(bytearray().join(r.tobytes() for r in self.logs[shard]), RECORD_DTYPE)

    def get_records(self, kind):
        """Return the records of all shards, with their times."""
        entries = np.concatenate([decode_entries(self.get_log(s), 0) for s in {0, *self.logs}])
        return entries[entries["kind"] == kind]

    def get_blocks(self, kind):
        return list_blocks(self.get_records(kind))


class Call:
    """One request at the scripted store."""

    def __init__(self, store, session_id, batch, index, on_complete):
        self._store, self._index, self._on_complete = store, index, on_complete
        self._observations = batch.file_observations
        start, end = batch.offsets[index : index + 2]
        self.statuses = batch.statuses[start:end]
        self.data = batch.buffer.reshape(len(batch.statuses), -1)[start:end]
        self.is_write = bool(batch.is_write[index])
        self.addresses = range(batch.addresses[index], batch.addresses[index] + end - start)
        self.issued_at = read_raw_time()
        self.replied_at = None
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

    def add_observation(self, observation):
        self._observations[self._index] = observation

    def reply(self):
        self.replied_at = read_raw_time()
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
        # After a slow reply from CLOCK_PROCESS, a relay tries the other clocks.
        clocks = [f"clock-{index}" for index in range(scenario.checker.node_count)]
        self.spec = create_spec([COORDINATOR, *clocks, *relays], scenario, contract, 6)
        self.held = np.zeros(0, np.int64)
        self.journal = ScriptedJournal()
        self.store = ScriptedStore()
        self.store.check_call = self._check_intent_is_durable
        self.timeline = ScriptedTimeline(self.spec)
        self.placement = TableSource(PLACEMENT)
        self.cache = PlacementCache(self.spec, self.placement)
        self._start_counts = Counter()
        self.directory = directory
        self.relays = {}
        self._processes = {}

    def _check_intent_is_durable(self, call):
        assert not call.is_write or call.get_blocks() <= self.journal.intended_blocks

    async def drain(self):
        self.controller.begin_drain()
        await self.wait_until(lambda: not self.controller.get_undrained_hosts())

    def start_process(self, name):
        context = create_context(self.spec, name, self.directory)
        if name == COORDINATOR:
            self.controller = LoadController(context, self.cache, self.timeline, lambda: self.held)
            coroutine = self.controller.run()
        elif name == CLOCK_PROCESS:
            coroutine = run_reference_clock(context)
        elif name.startswith("relay"):
            self.relays[name] = Relay(context, self.journal.append)
            coroutine = self.relays[name].run()
        else:
            writer = self.spec.make_client_writer(context.index, self._start_counts[name])
            self._start_counts[name] += 1
            coroutine = run_client(context, self.store, writer)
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


def get_call_blocks(calls, is_write):
    return {block for call in calls if call.is_write == is_write for block in call.get_blocks()}


def judge_log(spec, log):
    """Return the violations of one shard's log, its judge and its ordering stage."""
    stage = OrderingStage(spec.layout)
    ordered, judge = stage.order_records(log), Judge(spec.layout, spec.contract.consistency, None)
    assert RecordKind.NUMBER_GAP not in ordered.records["kind"]
    return judge.apply(ordered.records, ordered.positions), judge, stage


def assert_history_is_complete(harness):
    """Each intent was issued or cancelled, each call has its outcome, and none is a violation."""
    layout, get_blocks = harness.spec.layout, harness.journal.get_blocks
    writes = get_call_blocks(harness.store.calls, is_write=True)
    assert get_blocks(RecordKind.WRITE_INTENT) - get_blocks(RecordKind.WRITE_NOT_ISSUED) == writes
    assert get_blocks(RecordKind.WRITE_ACKNOWLEDGED) == writes
    assert get_blocks(RecordKind.READ_RESULT) == get_call_blocks(harness.store.calls, False)
    judged_count = 0
    for shard in range(layout.shard_count):
        log = harness.journal.get_log(shard)
        addresses = {address for _, address in list_blocks(decode_entries(log, 0))}
        assert all(layout.get_shard(address) == shard for address in addresses)
        violations, judge, stage = judge_log(harness.spec, log)
        assert (violations, list(stage.get_open_writers())) == ([], [])
        judged_count += judge.counts.writes_acknowledged
    assert judged_count == len(writes)


@contextlib.asynccontextmanager
async def run_load(directory, contract=FENCING_CONTRACT, prepare=None, **workload):
    """Start the load. `prepare(harness)` runs before any process starts."""
    warmup.load_kernels()
    harness = LoadHarness(directory, create_scenario(**workload), contract)
    ordering_warmup.load_kernels(harness.spec.layout)
    if prepare:
        prepare(harness)
    settings = harness.spec.scenario.workload
    metadata_network = start_metadata_store(harness.spec, directory)
    try:
        await harness.cache.refresh()
        harness.start_process(CLOCK_PROCESS)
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
        metadata_network.close()
        for path in SHARED_MEMORY_DIRECTORY.glob(f"{harness.spec.layout.directory}-*"):
            shutil.rmtree(path)
