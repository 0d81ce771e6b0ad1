"""A real journal, judges, scanners and auditor around replica directories that a test controls."""

import asyncio
import dataclasses
import errno
import itertools
import math
import os
import time
from collections import Counter
from contextlib import asynccontextmanager
from unittest import mock

import numpy as np
from msgspec import structs

from stamphunt.audit import hung_reads
from stamphunt.audit.auditor import Auditor
from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.expected.service import serve_expected_trees
from stamphunt.audit.observer.service import ObserverService
from stamphunt.audit.scanner.readback import serve_readback
from stamphunt.audit.scanner.replica import serve_scanner
from stamphunt.audit.warmup import load_kernels
from stamphunt.audit.worker.service import AuditWorker
from stamphunt.clock.reference import run_reference_clock
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.content_changes import ContentChangeFilter
from stamphunt.findings.fault_index import FaultIndex
from stamphunt.journal.client import JournalClient
from stamphunt.journal.node import run_journal
from stamphunt.judge import warmup
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.service import JudgeService
from stamphunt.model.content import FIRST_CLIENT_WRITER, PREFILL_STAMP, make_stamp
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.layout import make_address, split_address
from stamphunt.model.placement import Placement
from stamphunt.model.records import RECORD_DTYPE, RecordKind, make_control_record
from stamphunt.model.scenario import (
    AuditSettings,
    CheckerSettings,
    Contract,
    Scenario,
    WorkloadSettings,
)
from stamphunt.model.timeline import FaultEvent
from stamphunt.runtime.metrics import Metrics
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.kernels import fill_range
from stamphunt.targets.control import serve_target_control
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import BlockStatus
from stamphunt.targets.tokens import serve_tokens
from tests.support.nodes import create_context, create_spec, start_metadata_store

REGION_BLOCKS = 64
_PREFILL_STEP_BLOCKS = 4096


class ManualTimeline:
    """A fault view whose clock a test can advance. Crashes appear only after `refresh`."""

    def __init__(self, heal_window):
        self._heal_window = heal_window
        self._origin = time.monotonic()
        self.health = ReplicaSetHealth(heal_window, {})
        self.events = []
        self.unreported_servers = []
        self.on_refresh = lambda: None

    def get_time(self):
        return time.monotonic() - self._origin

    get_saved_time = get_time

    def advance(self, seconds):
        self._origin -= seconds

    def get_events(self):
        return self.events

    async def refresh(self, servers=None):
        self.on_refresh()
        for server in list(self.unreported_servers):
            if servers is None or server in servers:
                self.unreported_servers.remove(server)
                self.begin_fault(server)

    def begin_fault(self, index, role="server", action="kill"):
        self._add_event(action=action, role=role, index=index, begin_seconds=self.get_time())

    def add_stall(self, begin_seconds, end_seconds):
        times = {"begin_seconds": begin_seconds, "end_seconds": end_seconds}
        self._add_event(action="stall", role="machine", index=0, **times)

    def end_faults(self):
        for index, event in enumerate(self.events):
            if event.end_seconds is None:
                self.events[index] = structs.replace(event, end_seconds=self.get_time())
                self.health.apply_event(self.events[index])

    def _add_event(self, **fields):
        node, event_id = f"{fields['role']}-{fields['index']}", str(len(self.events))
        event = FaultEvent(id=event_id, node=node, heal_window_seconds=self._heal_window, **fields)
        self.events.append(event)
        self.health.apply_event(event)


class _ReplicaFile:
    def __init__(self, store, server, file_index, file):
        self._store, self._server, self._file_index, self._file = store, server, file_index, file
        self.get_size, self.get_identity, self.close = file.get_size, file.get_identity, file.close
        self.get_change_token = file.get_change_token

    def find_data(self, offset):
        if self._server in self._store.servers_without_holes:
            return (offset, self.get_size()) if offset < self.get_size() else None
        return self._file.find_data(offset)

    def read_into(self, offset, buffer):
        size = self._store.layout.block_size
        start = make_address(self._file_index, offset // size)
        for server, address in self._store.unreadable_blocks:
            if server == self._server and start <= address < start + len(buffer) // size:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        self._store.before_replica_read(self._server)
        return self._file.read_into(offset, buffer)


class _ReplicaReader:
    def __init__(self, store, server):
        self._store, self._server = store, server
        self._reader = DirectoryReplicaReader(store.directory / f"replica-{server}")

    def open_file(self, path):
        file_index = int(path.rpartition("/f")[2])
        return _ReplicaFile(self._store, self._server, file_index, self._reader.open_file(path))

    def read_cached(self, path, offset, length):
        self._store.before_cached_read(self._server)
        return self._reader.read_cached(path, offset, length)


class _Session:
    """Serves each request from the last replica of its first block."""

    max_outstanding_requests = 32

    def __init__(self, store, host):
        self._store, self._host = store, host

    def submit(self, batch, on_complete):
        store, size = self._store, self._store.layout.block_size
        for index, address in enumerate(batch.addresses.tolist()):
            start, end = batch.offsets[index : index + 2].tolist()
            file_index = split_address(address)[0]
            if file_index == store.layout.file_count:
                batch.statuses[start:end] = store.serves_probes
                data = batch.buffer[start * size : end * size]
                if batch.is_write[index]:
                    store.probe_blocks[address] = data ^ store.corrupts_probes
                else:
                    data[:] = store.probe_blocks.get(address, 0)
                continue
            if observation := store.file_observations.get((self._host, file_index)):
                batch.file_observations[index] = observation
                if observation.size <= store.layout.file_size:
                    continue
                if not batch.checks_file_sizes:
                    del batch.file_observations[index]
            if not batch.checks_file_sizes:
                store.read_back_counts[self._host] += end - start
            if self._host not in store.failing_hosts and (
                data := store.serve_read(address, end - start)
            ):
                batch.buffer[start * size : end * size] = np.frombuffer(data, np.uint8)
                batch.statuses[start:end] = BlockStatus.OK
        indexes = np.arange(len(batch.addresses))
        if store.error_seconds and not batch.statuses.all():
            asyncio.get_running_loop().call_later(store.error_seconds, on_complete, indexes)
        else:
            on_complete(indexes)

    def close(self):
        pass


class DirectoryStore:
    """The part of an adapter that the audit uses."""

    def __init__(self, directory, layout, placement):
        self.directory, self.layout = directory, layout
        self.placement = self.visible_placement = placement
        self.unreadable_blocks = []  # (server, address)
        self.before_replica_read = self.before_cached_read = lambda server: None
        self.read_back_counts = Counter()
        self.servers_without_holes = []
        self.file_observations = {}  # by (client index, file index)
        self.failing_hosts = []
        self.error_seconds = 0.0  # how long a failing read takes
        self.serves_probes = True
        self.corrupts_probes = False
        self.probe_blocks = {}  # by address
        self.serves_new_files = False
        self.answers_placement = True
        for server in set(itertools.chain(*placement.replica_sets)):
            for file_index in range(layout.file_count):
                path = self.get_path(server, file_index)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch()
                os.truncate(path, layout.file_size)

    def get_path(self, server, file_index):
        return self.directory / f"replica-{server}" / self.layout.get_path(file_index)

    def open_replica(self, server):
        return _ReplicaReader(self, server)

    async def open_session(self, client_index, session_id):
        return _Session(self, client_index)

    async def get_placement(self):
        if not self.answers_placement:
            raise OSError("the metadata server does not answer")
        return self.visible_placement

    async def probe_new_file(self, client_index):
        return self.serves_new_files

    fence_session = check_client = None

    def serve_read(self, address, count):
        return self.read_bytes(self.placement.get_servers(address)[-1], address, count)

    def read_bytes(self, server, address, count=1):
        file_index, block = split_address(address)
        with self.get_path(server, file_index).open("rb") as stream:
            size = self.layout.block_size
            return os.pread(stream.fileno(), count * size, block * size)

    def write_bytes(self, server, address, data, offset=0):
        file_index, block = split_address(address)
        with self.get_path(server, file_index).open("r+b") as stream:
            os.pwrite(stream.fileno(), data, block * self.layout.block_size + offset)

    def invert_byte(self, server, address, offset=0):
        """Contents are random, so a constant byte would change nothing in one test of 256."""
        byte = self.read_bytes(server, address)[offset]
        self.write_bytes(server, address, bytes([byte ^ 0xFF]), offset)

    def apply_write(self, address, stamp, count=1, servers=None):
        """The range must be within one placement unit."""
        buffer = np.empty(count * self.layout.block_size, np.uint8)
        fill_range(buffer, self.layout.block_size, self.layout.run_id, address, stamp)
        for server in self.placement.get_servers(address) if servers is None else servers:
            self.write_bytes(server, address, buffer.data)


class AuditCluster:
    def __init__(self, directory, spec, placement, store_type):
        self.directory, self.spec, self.layout = directory, spec, spec.layout
        self.store = store_type(directory, spec.layout, placement)
        self.faults = ManualTimeline(spec.contract.heal_window)
        self._processes = {}
        self.observers = {}  # by judge process
        self._sequences = itertools.count(1)
        self._numbers = Counter()
        self._metadata = start_metadata_store(spec, directory)
        for name in spec.endpoints:
            if name.partition("-")[0] in ("journal", "judge", "clock", "scanner", "bulk"):
                self.start_process(name)
        self.context = self.store.context = create_context(spec, "coordinator-0", directory)
        self.journal = JournalClient(self.context)
        self.history = HistoryClient(self.context, self.journal)
        self._tasks = []
        self.start_coordinator()

    def start_coordinator(self, is_durable=True):
        """Replace all state that a coordinator keeps in memory."""
        for task in self._tasks:
            task.cancel()
        context, history = dataclasses.replace(self.context, metrics=Metrics()), self.history
        self.investigator = investigator = Investigator(context, history, self.faults)
        changes = ContentChangeFilter(context, history, self.faults, investigator.get_servers)
        self.collector = FindingCollector(
            context,
            history,
            self.journal,
            investigator.investigate,
            content_changes=changes,
            fault_index=FaultIndex(self.spec, self.faults),
        )
        self.ledger = self.collector.ledger
        self.auditor = Auditor(
            context, history, self.collector, investigator, self.faults, is_durable
        )
        self.start_task(self.collector.run())

    def start_process(self, name):
        context = create_context(self.spec, name, self.directory)
        role = name.partition("-")[0]

        async def run_process():
            asyncio.get_running_loop().call_soon(context.network.listen, name)
            if role == "journal":
                await run_journal(context)
            elif role == "clock":
                await run_reference_clock(context)
            elif role == "judge":
                service = JudgeService(context)
                serve_expected_trees(context, service)
                AuditWorker(context)
                self.observers[name] = ObserverService(context, service)
                await gather_results([service.run(), self.observers[name].run()])
            elif role == "scanner":
                serve_scanner(context, self.store)
                serve_tokens(context, self.store)
            else:
                serve_readback(context, self.store)
                serve_target_control(context, self.store)

        self._processes[name] = context, asyncio.create_task(run_process())

    def stop_process(self, name):
        context, task = self._processes.pop(name)
        task.cancel()
        context.network.close()

    def start_task(self, coroutine):
        self._tasks.append(asyncio.create_task(coroutine))
        return self._tasks[-1]

    async def close(self):
        for task in self._tasks:
            task.cancel()
        results = await asyncio.gather(*self._tasks, return_exceptions=True)
        self.journal.close()
        self.context.network.close()
        for name in list(self._processes):
            self.stop_process(name)
        self._metadata.close()
        for result in results:
            if isinstance(result, Exception):
                raise result

    async def prefill(self):
        layout, unit_blocks = self.layout, self.store.placement.unit_blocks
        step = min(unit_blocks, _PREFILL_STEP_BLOCKS)
        for file_index in range(layout.file_count if layout.prefill_blocks else 0):
            start = make_address(file_index, 0)
            end = start + layout.prefill_blocks
            for address in range(start, end, step):
                self.store.apply_write(address, PREFILL_STAMP, min(step, end - address))
            for kind in RecordKind.PREFILL_INTENT, RecordKind.PREFILL_ACKNOWLEDGED:
                await self.history.append_control(make_control_record(kind, start, end))

    def create_stamp(self):
        return make_stamp(FIRST_CLIENT_WRITER, next(self._sequences))

    def append_record(self, kind, address, operation, count=1, content=0):
        shard = self.layout.get_shard(address)
        self._numbers[shard] += 1
        record = address, content, operation, self._numbers[shard], count, kind, 0
        return self.journal.append(shard, np.array([record], RECORD_DTYPE))

    async def write(self, address, count=1, servers=None, outcome=RecordKind.WRITE_ACKNOWLEDGED):
        """Journal a write, and apply it on `servers`, by default on all of its replicas."""
        stamp = self.create_stamp()
        await self.append_record(RecordKind.WRITE_INTENT, address, stamp, count)
        self.store.apply_write(address, stamp, count, servers)
        if outcome:
            await self.append_record(outcome, address, stamp, count)
        return stamp

    async def record_read(self, address, content):
        """Journal a read, and return once its findings are in the ledger."""
        operation = self.create_stamp()
        await self.append_record(RecordKind.READ_BEGIN, address, operation)
        await self.append_record(RecordKind.READ_RESULT, address, operation, 1, content)
        await self.collector.wait_until_caught_up(await self.history.wait_for_judges())

    async def run_final(self):
        await self.auditor.run_final()
        return self.auditor.get_progress()

    async def run_until_done(self, task):
        """Advance the clock by one heal window after another until `task` has ended."""
        # On this clock, any read that takes a second of real time would count as hung.
        with mock.patch.object(hung_reads, "HUNG_READ_SECONDS", math.inf):
            while not (await asyncio.wait([task], timeout=0.3))[0]:
                self.faults.advance(self.spec.contract.heal_window)
        return task.result()

    def count_comparisons(self):
        """Return how many comparisons the coordinator has started, by worker."""
        return self.auditor._environment.workers._started_counts

    def list_findings(self):
        """Return (kind, address, wrong servers) of each detailed finding, by address."""
        return [
            (
                finding.kind,
                finding.address,
                [int(item.server[7:]) for item in finding.replicas if item.state != "correct"],
            )
            for finding in sorted(self.ledger.findings, key=lambda item: item.address)
        ]


@asynccontextmanager
async def start_cluster(
    directory,
    *,
    replica_sets=((0, 1, 2),),
    unit_blocks=None,
    block_size=4096,
    file_count=2,
    file_blocks=512,
    prefill_fraction=0.5,
    heal_window=0.1,
    compare_replicas=True,
    consistency="regular",
    store_type=DirectoryStore,
    workload=None,
    **audit_settings,
):
    load_kernels()
    warmup.load_kernels()
    server_count = 1 + max(itertools.chain(*replica_sets))
    scenario = Scenario(
        block_size=block_size,
        checker=CheckerSettings(region_size=REGION_BLOCKS * block_size),
        audit=AuditSettings(**{"interval": 0.1, "final_timeout": 120.0, **audit_settings}),
        workload=WorkloadSettings(
            file_count=file_count,
            file_size=file_blocks * block_size,
            prefill_fraction=prefill_fraction,
            **{"block_writes_per_second": 0, **(workload or {})},
        ),
    )
    counts = {"journal": 3, "judge": 3, "scanner": server_count, "bulk": 2, "coordinator": 1}
    counts["clock"] = counts["judge"]
    spec = create_spec(
        [f"{role}-{index}" for role, count in counts.items() for index in range(count)],
        scenario,
        Contract(
            consistency=consistency,
            heal_window=heal_window,
            late_write_window=heal_window,
            compare_replicas=compare_replicas,
        ),
        server_count,
    )
    unit_blocks = unit_blocks or file_blocks
    placement = Placement(
        [list(servers) for servers in replica_sets],
        unit_blocks,
        -(-file_blocks // unit_blocks),
        np.arange(len(replica_sets)),
    )
    cluster = AuditCluster(directory, spec, placement, store_type)
    try:
        await cluster.prefill()
        yield cluster
    finally:
        await cluster.close()
