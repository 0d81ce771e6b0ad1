"""The relay process: the link between one host's clients and the journal and the coordinator.

It holds no state that matters after a crash: clients keep their records until it confirms them,
and it confirms a submission only after the journal has confirmed it and all earlier ones.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import numpy as np

from stamphunt.journal.client import JournalClient
from stamphunt.model.arrays import RecordArray
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import RECORD_DTYPE, RECORD_SIZE, RecordKind
from stamphunt.model.run import COORDINATOR
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import RpcError
from stamphunt.workload.messages import (
    CONFIRM,
    HEARTBEAT_INTERVAL_SECONDS,
    OFFER_HINTS,
    REGISTER,
    SUBMIT,
    SYNC,
    UPDATE,
    Confirmation,
    ControlUpdate,
    Hint,
    Lease,
    LoadControl,
    RelayControl,
    RelayStatus,
    Submission,
)
from stamphunt.workload.planner.hints import HintQueue
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.relay_kernels import group_by_shard
from stamphunt.workload.spot_check.checker import SpotChecker
from stamphunt.workload.statistics import RelayStatistics

_MAX_GROUP_BYTES = 1 << 20
_SYNC_TIMEOUT_SECONDS = 3.0
_RETRY_DELAY_SECONDS = 0.1
_PEER_CHECK_INTERVAL_SECONDS = 0.5
_CONNECT_SECONDS = 10.0

AppendRecords = Callable[[int, RecordArray], "asyncio.Future[int]"]


async def run_relay(context: NodeContext) -> None:
    journal = JournalClient(context)
    try:
        await Relay(context, journal.append).run(journal.find_leaders())
    finally:
        journal.close()


@dataclass(slots=True)
class _ClientState:
    connection: Connection
    valid_at: float = -math.inf  # of the last lease that it was sent
    drain_token: int = 0  # set once the submission that carried it is durable


@dataclass(slots=True)
class _Group:
    """Submissions that were appended together."""

    submissions: list[tuple[_ClientState, Submission]]
    pending_shard_count: int = 0


class Relay:
    def __init__(self, context: NodeContext, append_records: AppendRecords) -> None:
        """`append_records` has the guarantees of `JournalClient.append`."""
        scenario = context.spec.scenario
        workload = scenario.workload
        self._context = context
        self._append_records = append_records
        self._loop = asyncio.get_running_loop()
        self._batch_delay = scenario.checker.batch_delay
        self._expected_count = len(range(context.index, workload.client_count, workload.host_count))
        self._clients: dict[int, _ClientState] = {}  # by client index
        self._clients_by_connection: dict[Connection, _ClientState] = {}
        self._received: list[tuple[_ClientState, Submission]] = []
        self._received_bytes = 0
        self._is_flush_scheduled = False
        self._groups: deque[_Group] = deque()
        self._shard_ends = np.zeros(context.spec.layout.shard_count, np.int64)
        self._statistics = RelayStatistics()
        self._hints = HintQueue(compute_mix(workload))
        self.spot_checker = SpotChecker(context, self._hints)
        self._next_relay: Connection | None = None
        self._control = RelayControl(version=0, load=LoadControl(), active_faults={})
        self._placement: Placement | None = None
        self._has_placement = asyncio.Event()
        self._is_connecting = True
        self._lease = Lease(-math.inf, math.inf)
        self._failure: asyncio.Future[None] = self._loop.create_future()

        context.network.register(REGISTER, self._register_client)
        context.network.register(SUBMIT, self._receive_submission)
        context.network.register(OFFER_HINTS, lambda hints, _: self._hints.add_recent_writes(hints))
        self._register_metrics()

    async def run(self, *journal_connects: Awaitable[None]) -> None:
        """The load waits for `journal_connects`, for a limited time."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._open_connections(journal_connects))
            tasks.create_task(self._synchronize_control())
            if self._context.spec.scenario.workload.host_count > 1:
                tasks.create_task(self._connect_next_relay())
            try:
                await self._failure
            finally:
                self.spot_checker.close()

    def _register_metrics(self) -> None:
        metrics, blocks = self._context.metrics, self._statistics.kind_blocks
        for name, kind in (
            ("block_writes_acknowledged", RecordKind.WRITE_ACKNOWLEDGED),
            ("block_writes_unknown", RecordKind.WRITE_UNKNOWN),
            ("block_writes_refused", RecordKind.WRITE_REFUSED),
            ("block_reads", RecordKind.READ_RESULT),
        ):
            description = f"Blocks in {kind.name} records of this host"
            metrics.add_counter(f"relay_{name}", description, partial(blocks.item, kind.value))
        checker = self.spot_checker
        metrics.add_counter("relay_spot_checks", "Spot checks", lambda: checker.check_count)
        metrics.add_gauge(
            "relay_quarantined_blocks", "Blocks that writes avoid", lambda: len(checker.quarantined)
        )
        metrics.add_gauge("relay_clients", "Connected clients", lambda: len(self._clients))
        metrics.add_gauge(
            "relay_pending_groups", "Batches that wait for the journal", lambda: len(self._groups)
        )

    def _register_client(self, client_index: int, connection: Connection) -> None:
        client = _ClientState(connection)
        self._clients[client_index] = self._clients_by_connection[connection] = client
        connection.add_close_callback(partial(self._remove_client, client_index, client))
        if self._placement is not None:
            self._update_client(client, self._control.load, self._placement)

    def _remove_client(self, client_index: int, client: _ClientState) -> None:
        del self._clients_by_connection[client.connection]
        if self._clients.get(client_index) is client:
            del self._clients[client_index]

    def _receive_submission(self, submission: Submission, connection: Connection) -> None:
        self._received.append((self._clients_by_connection[connection], submission))
        self._received_bytes += len(submission.records)
        if submission.upcoming_writes:
            self.spot_checker.add_upcoming_writes(submission.upcoming_writes)
        if self._received_bytes > _MAX_GROUP_BYTES:
            self._flush_submissions()
        elif not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            if self._batch_delay:
                self._loop.call_later(self._batch_delay, self._flush_submissions)
            else:
                self._loop.call_soon(self._flush_submissions)

    def _flush_submissions(self) -> None:
        self._is_flush_scheduled = False
        if not self._received or self._failure.done():
            return
        group = _Group(self._received)
        self._received, self._received_bytes = [], 0
        try:
            self._append_group(group)
        except Exception as error:  # a later confirmation would cover the missing records
            self._failure.set_exception(error)
            return
        self._groups.append(group)
        if not group.pending_shard_count:
            self._confirm_groups()

    def _append_group(self, group: _Group) -> None:
        data = bytearray().join([submission.records for _, submission in group.submissions])
        if not data:
            return
        records = np.frombuffer(data, RECORD_DTYPE)
        grouped = np.empty(len(data) // RECORD_SIZE, RECORD_DTYPE)
        group_by_shard(records, self._context.spec.layout.region_blocks, grouped, self._shard_ends)
        handle_append = partial(self._handle_append, group)
        start = 0
        for shard, end in enumerate(self._shard_ends.tolist()):
            if end > start:
                group.pending_shard_count += 1
                self._append_records(shard, grouped[start:end]).add_done_callback(handle_append)
                start = end
        self._statistics.add_records(records)
        self.spot_checker.observe_records(records)
        if hints := self._hints.observe_records(records, time.monotonic()):
            self._offer_hints(hints)

    def _handle_append(self, group: _Group, append: "asyncio.Future[int]") -> None:
        if append.cancelled():
            return
        if error := append.exception():
            if not self._failure.done():
                self._failure.set_exception(error)
            return
        group.pending_shard_count -= 1
        if not group.pending_shard_count:
            self._confirm_groups()

    def _confirm_groups(self) -> None:
        now = time.monotonic()
        while self._groups and not self._groups[0].pending_shard_count:
            for client, submission in self._groups.popleft().submissions:
                if submission.needs_confirmation:
                    hint_count = submission.hint_count
                    hints = self._hints.take_hints(hint_count, now) if hint_count else []
                    confirmation = Confirmation(submission.number, self._lease, hints, hint_count)
                    client.connection.notify(CONFIRM, confirmation)
                    client.valid_at = self._lease.valid_at
                if submission.drain_token:
                    client.drain_token = submission.drain_token
                self._statistics.add_durable_submission(submission, now)

    def _offer_hints(self, hints: list[Hint]) -> None:
        if self._next_relay is None or self._next_relay.is_closed:
            self._hints.add_recent_writes(hints)
        else:
            self._next_relay.notify(OFFER_HINTS, hints)

    async def _open_connections(self, journal_connects: tuple[Awaitable[None], ...]) -> None:
        """Connect before the load, because a TLS handshake stalls both sides for milliseconds."""
        journal = asyncio.gather(*journal_connects)
        try:
            await self._has_placement.wait()
            peers = map(self._context.network.get_connection, self.spot_checker.list_peers())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CONNECT_SECONDS):
                    await asyncio.gather(journal, *peers, return_exceptions=True)
        finally:
            journal.cancel()
        self._is_connecting = False

    async def _connect_next_relay(self) -> None:
        host_count = self._context.spec.scenario.workload.host_count
        name = ProcessKind.RELAY.get_name((self._context.index + 1) % host_count)
        while True:
            try:
                self._next_relay = await self._context.network.get_connection(name)
            except RpcError:
                self._next_relay = None
            await asyncio.sleep(_PEER_CHECK_INTERVAL_SECONDS)

    async def _synchronize_control(self) -> None:
        while True:
            # The reply is computed after this moment, however long it is delayed.
            sent_at = time.monotonic()
            try:
                control = await self._context.network.call(
                    COORDINATOR, SYNC, self._create_status(sent_at), _SYNC_TIMEOUT_SECONDS
                )
            except RpcError:
                self._lease = Lease(self._lease.valid_at, math.inf)
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            now, connected_since = time.monotonic(), self._lease.connected_since
            if connected_since > now or now - self._lease.valid_at > _SYNC_TIMEOUT_SECONDS:
                connected_since = now
            self._lease = Lease(sent_at, connected_since)
            if control is not None:
                self._apply_control(control)
            if self._control.load.is_loading:
                for client in self._clients_by_connection.values():
                    if sent_at - client.valid_at > HEARTBEAT_INTERVAL_SECONDS:
                        self._update_client(client)

    def _create_status(self, now: float) -> RelayStatus:
        token = self._control.load.drain_token
        is_drained = (
            token
            and len(self._clients) == self._expected_count
            and all(client.drain_token == token for client in self._clients.values())
        )
        oldest_at = self._groups[0].submissions[0][1].created_at if self._groups else now
        return RelayStatus(
            host_index=self._context.index,
            control_version=self._control.version,
            client_count=len(self._clients),
            is_connecting=self._is_connecting,
            drain_token=token if is_drained else 0,
            counts=self._statistics.take_counts(now - oldest_at),
        )

    def _apply_control(self, control: RelayControl) -> None:
        previous, self._control = self._control, control
        self._placement = control.placement or self._placement
        assert self._placement is not None
        self._statistics.set_active_faults(self._placement, control.active_faults)
        faulty_sets = itertools.chain.from_iterable(control.active_faults.values())
        self._hints.set_faulty_sets(self._placement, faulty_sets)
        self.spot_checker.apply_control(control, self._placement)
        self._has_placement.set()
        if control.placement is not None or control.load != previous.load:
            for client in self._clients_by_connection.values():
                self._update_client(client, control.load, control.placement)

    def _update_client(
        self,
        client: _ClientState,
        control: LoadControl | None = None,
        placement: Placement | None = None,
    ) -> None:
        client.valid_at = self._lease.valid_at
        client.connection.notify(UPDATE, ControlUpdate(self._lease, control, placement))
