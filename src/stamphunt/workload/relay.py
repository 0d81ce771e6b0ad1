"""The relay process: plans a host's requests, and journals their intents and outcomes.

It holds no state that matters after a crash. The spools keep each outcome and each cancellation
until the journal has confirmed it, and a client sees a request only after its intents are durable.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable
from functools import partial

from stamphunt.clock.machine import read_raw_time
from stamphunt.journal.client import JournalClient
from stamphunt.judge.ordering.encoder import BatchEncoder
from stamphunt.model.output_files import get_spool_directory
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.records import RecordKind
from stamphunt.model.scan_interval import compute_scan_interval
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.terms import call_coordinator
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import RpcError
from stamphunt.workload.control_link import ControlLink
from stamphunt.workload.dispatcher import Dispatcher
from stamphunt.workload.journal_sender import AppendRecords, JournalSender
from stamphunt.workload.messages import (
    ABANDON_SPOOL,
    GET_FENCE_DELAYS,
    LIST_SPOOLS,
    OFFER,
    REGISTER,
    SHIP,
    WAKE,
    Hint,
    HostStatus,
    PeerRequest,
    RelayControl,
)
from stamphunt.workload.pacing import PERMIT_SECONDS
from stamphunt.workload.requests import SECOND
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool.host import HostSpools, JournalBatch
from stamphunt.workload.statistics import RelayStatistics

_MIN_INTERVAL_SECONDS = 0.02
# Beyond this, a replacement would wait for the journal while the request that it replaces is due.
_SLOW_JOURNAL_SECONDS = 0.2
_PEER_CHECK_INTERVAL_SECONDS = 0.5
_CONNECT_SECONDS = 10.0
_FENCE_QUERY_TIMEOUT_SECONDS = 10.0


async def run_relay(context: NodeContext) -> None:
    journal = JournalClient(context)
    try:
        await Relay(context, journal.append).run(journal.find_leaders())
    finally:
        journal.close()


class Relay:
    def __init__(self, context: NodeContext, append_records: AppendRecords) -> None:
        """`append_records` has the guarantees of `JournalClient.append`."""
        spec, network = context.spec, context.network
        directory = get_spool_directory(context.machine_directory, context.index)
        directory.mkdir(parents=True, exist_ok=True)
        self._context = context
        self._scan_interval = compute_scan_interval(spec.scenario)
        self._encoder = BatchEncoder(context, directory)
        self._journal_sender = JournalSender(
            self._encoder, append_records, self._handle_confirmation
        )
        self._spools = HostSpools(spec, directory, self._handle_damage)
        start_id = 0 if self._encoder.is_new_spool else secrets.randbits(32)
        self._dispatcher = Dispatcher(
            spec, context.index, start_id, self._spools, self._scan_interval
        )
        self._statistics = RelayStatistics(context.index, read_raw_time() / SECOND)
        if not self._encoder.is_new_spool:
            self._statistics.assume_offered_rates(spec.scenario.workload)
        self._link = ControlLink(context, self._create_status, self._apply_control)
        self._table: ServerTable | None = None
        self._clients: dict[int, Connection] = {}  # by writer
        self._next_relay: Connection | None = None
        self._is_connecting = True
        self._is_scan_requested = asyncio.Event()
        self._is_active = True  # the judges may be waiting for this host's next scan
        self._confirmed_scan_at = 0
        if not self._spools.open_existing_spools(context.index, not self._encoder.is_new_spool):
            self._encoder.reset_spool()  # an intent that is still open can get no outcome

        network.register(REGISTER, self._register_client)
        network.register(SHIP, lambda *_: self._is_scan_requested.set())
        network.register(OFFER, lambda offer, _: self._accept_offer(*offer))
        network.register(LIST_SPOOLS, lambda *_: list(self._spools.by_writer))
        network.register(
            GET_FENCE_DELAYS,
            lambda request, _: call_coordinator(
                context, GET_FENCE_DELAYS, request, _FENCE_QUERY_TIMEOUT_SECONDS
            ),
        )
        self._register_metrics()

    async def run(self, *journal_connects: Awaitable[None]) -> None:
        """The load waits for `journal_connects`, for a limited time."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._open_connections(journal_connects))
                tasks.create_task(self._link.run())
                tasks.create_task(self._encoder.run())
                tasks.create_task(self._journal_sender.run())
                if self._context.spec.scenario.workload.host_count > 1:
                    tasks.create_task(self._connect_next_relay())
                await self._scan_forever()
        finally:
            self._spools.close()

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
        metrics.add_gauge(
            "relay_quarantined_blocks",
            "Held blocks, which writes avoid",
            lambda: len(self._link.held.addresses),
        )
        metrics.add_gauge("relay_clients", "Connected clients", lambda: len(self._clients))
        metrics.add_gauge(
            "relay_unconfirmed_outcomes",
            "Outcomes in the spools that wait for the journal",
            self._spools.count_unconfirmed_events,
        )

    def _register_client(self, writer: int, connection: Connection) -> None:
        self._clients[writer] = connection
        connection.add_close_callback(partial(self._remove_client, writer, connection))
        self._spools.open_spool(writer)

    def _remove_client(self, writer: int, connection: Connection) -> None:
        if self._clients.get(writer) is connection:
            del self._clients[writer]
            self._is_scan_requested.set()

    def _handle_damage(self, writer: int) -> None:
        self._encoder.reset_spool()
        self._is_active = True
        if connection := self._clients.get(writer):
            connection.notify(ABANDON_SPOOL, None)

    async def _scan_forever(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._is_scan_requested.clear()
            scanned_at = loop.time()
            self._scan_spools()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(scanned_at + self._scan_interval):
                    await self._is_scan_requested.wait()
                await asyncio.sleep(max(scanned_at + _MIN_INTERVAL_SECONDS - loop.time(), 0))

    def _scan_spools(self) -> None:
        spools, dispatcher, load = self._spools, self._dispatcher, self._link.control.load
        wait_seconds = self._journal_sender.get_wait_seconds()
        if wait_seconds > PERMIT_SECONDS:
            return  # the clients have stopped, and the spools keep the rest
        dead_count = sum(map(spools.close_if_dead, spools.by_writer.keys() - self._clients.keys()))
        now = read_raw_time()
        scan, upcoming = dispatcher.scan_plans(now)
        events = spools.collect_events()
        self._statistics.add_client_time(
            len(spools.by_writer),
            spools.count_blocked_clients(),
            load.rate_multiplier,
            now / SECOND,
        )
        self._statistics.add_events(events, now / SECOND)
        if load.rate_multiplier:
            hints = dispatcher.hints.observe_events(events, now / SECOND)
            dispatcher.repeat_mixed_reads(events, now)
            if wait_seconds < _SLOW_JOURNAL_SECONDS:
                dispatcher.revise_requests(upcoming, now)
            else:
                dispatcher.cancel_forbidden_requests(upcoming)
            self._send_offer(hints, dispatcher.take_outgoing_requests())
            dispatcher.extend_plans(now)
        journal_batch = spools.take_records(scan)
        was_active, self._is_active = self._is_active, load.is_loading or spools.has_open_requests()
        if was_active or self._is_active or dead_count or len(journal_batch.records):
            self._journal_sender.add_journal_batch(journal_batch, is_last=not self._is_active)

    def _send_intents(self) -> None:
        if self._is_active and (journal_batch := self._spools.take_intents()).progress:
            self._journal_sender.add_journal_batch(journal_batch)

    def _handle_confirmation(self, journal_batch: JournalBatch, wait_seconds: float) -> None:
        if journal_batch.scan:
            self._confirmed_scan_at = journal_batch.scan.scanned_at
        permitted_until = min(
            self._confirmed_scan_at + int(PERMIT_SECONDS * SECOND), self._link.valid_until
        )
        for writer in self._spools.confirm_journal_batch(
            journal_batch, permitted_until, read_raw_time()
        ):
            if connection := self._clients.get(writer):
                connection.notify(WAKE, None)
        if len(journal_batch.records):
            self._statistics.add_journal_wait(wait_seconds)

    def _send_offer(self, hints: list[Hint], requests: list[PeerRequest]) -> None:
        if self._next_relay is None or self._next_relay.is_closed:
            self._accept_offer(hints, requests)
        elif hints or requests:
            self._next_relay.notify(OFFER, (hints, requests))

    def _accept_offer(self, hints: list[Hint], requests: list[PeerRequest]) -> None:
        now = read_raw_time()
        self._dispatcher.hints.add_recent_writes(hints)
        for request in requests:
            self._dispatcher.add_peer_request(request, now)
        if any(
            item.delay_seconds < self._scan_interval + _SLOW_JOURNAL_SECONDS for item in requests
        ):
            self._send_intents()

    async def _open_connections(self, journal_connects: tuple[Awaitable[None], ...]) -> None:
        """Connect before the load, because a TLS handshake stalls both sides for milliseconds."""
        journal = asyncio.gather(*journal_connects, self._encoder.wait_until_synchronized())
        try:
            await self._link.wait_for_control()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_CONNECT_SECONDS):
                    await asyncio.gather(journal, return_exceptions=True)
        finally:
            journal.cancel()
        self._is_connecting = False

    async def _connect_next_relay(self) -> None:
        host_count = self._context.spec.scenario.workload.host_count
        name = ProcessKind.RELAY.get_name((self._context.index + 1) % host_count)
        while True:
            with contextlib.suppress(RpcError):
                self._next_relay = await self._context.network.get_connection(name)
                is_closed = asyncio.Event()
                self._next_relay.add_close_callback(is_closed.set)
                await is_closed.wait()
            await asyncio.sleep(_PEER_CHECK_INTERVAL_SECONDS)

    def _create_status(self) -> HostStatus:
        token = self._link.control.load.drain_token
        return HostStatus(
            # Read first: a late reply that ends an overdue call is then an unconfirmed event.
            overdue_calls=self._spools.collect_overdue_calls(),
            client_count=len(self._clients),
            is_connecting=self._is_connecting,
            drain_token=token,
            undrained_cause=self._describe_undrained() if token else "",
            counts=self._statistics.take_counts(
                self._journal_sender.get_wait_seconds(), self._spools.is_cpu_bound()
            ),
        )

    def _describe_undrained(self) -> str:
        if event_count := self._spools.count_unconfirmed_events():
            return f"{event_count} outcome(s) are not journaled"
        if call_count := sum(spool.running_count for spool in self._spools.by_writer.values()):
            return f"{call_count} call(s) are still open"
        if self._is_active or self._journal_sender.get_wait_seconds():
            return "the cancellation of its planned writes is not journaled"
        return ""

    def _apply_control(self, previous: RelayControl, origin: float) -> None:
        control, placement, table = (
            self._link.control,
            self._link.placement.get_table(),
            self._table,
        )
        if table is None or table.placement is not placement:
            table = ServerTable(placement, self._context.spec.contract.replica_count)
        has_moved, self._table = table is not self._table, table
        if has_moved or control.faults != previous.faults:
            self._statistics.set_faults(control.faults, table, origin)
        if control.load != previous.load:
            self._dispatcher.set_load(control.load, origin)
            self._is_scan_requested.set()
        is_journal_slow = self._journal_sender.get_wait_seconds() > _SLOW_JOURNAL_SECONDS
        held = self._link.held.addresses
        self._dispatcher.set_steering(control.steering, held, table, is_journal_slow)
        self._send_intents()
