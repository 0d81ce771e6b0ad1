"""What the coordinator's checks of scripted files share."""

import asyncio
import math
from collections.abc import Collection, Sequence
from functools import cached_property
from itertools import chain

from msgspec import structs

from stamphunt.audit.files.inspection import ScriptInspection, ScriptInspector
from stamphunt.audit.files.reporter import FileReporter
from stamphunt.findings.classification import MAX_FAULTS
from stamphunt.findings.collector import FindingCollector
from stamphunt.judge.files.entries import FaultSpans, ScriptEntry, TimeSpan
from stamphunt.judge.files.fault_scope import compute_fault_spans, list_replica_sets
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.log import encode_frame
from stamphunt.judge.files.observations import NO_FAULTS, UNKNOWN_FAULTS
from stamphunt.judge.files.script import DATA_STEPS
from stamphunt.model.arrays import RecordArray
from stamphunt.model.stalls import StallCounter
from stamphunt.model.timeline import FaultEvent, FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.shared_call import SharedCall
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.registry import load_adapter

_CONCURRENT_INSPECTIONS = 32


class FileAuditEnvironment:
    def __init__(
        self,
        context: NodeContext,
        collector: FindingCollector,
        faults: FaultView,
        unnoticed_seconds: float,
    ) -> None:
        """An unplanned fault may have begun `unnoticed_seconds` before it was recorded."""
        self.context = context
        self.spec = context.spec
        self.faults = faults
        self.refresh_faults = SharedCall(faults.refresh)
        self.inspector = ScriptInspector(context)
        self.reporter = FileReporter(context.spec, collector, faults, self.inspector)
        # Such a store may move any extent to any server at any time.
        self.moves_extents = issubclass(
            load_adapter(self.spec.scenario.target.adapter), ExtentTarget
        )
        self.collector = collector
        self.gaps: list[str] = []
        self.ledger = collector.ledger
        self.slots = asyncio.Semaphore(_CONCURRENT_INSPECTIONS)
        self.journaled_spans: dict[int, FaultSpans] = {}  # by the continuation index of a load
        self._data_servers: set[int] = set()  # that have held an extent of the shared files
        self._unnoticed_seconds = unnoticed_seconds
        self._revision = 0  # of the timeline, for the next three
        self._max_heal_window = 0.0
        self._spans_since = math.inf
        self._spans = NO_FAULTS

    def get_recent_spans(self, since_seconds: float) -> FaultSpans:
        """Return the spans of this load's faults. They are complete from `since_seconds` on."""
        health = self.faults.health
        if health.revision != self._revision or since_seconds < self._spans_since:
            windows = (event.heal_window_seconds for event in health.list_changes(self._revision))
            self._max_heal_window = max([self._max_heal_window, *windows])
            margin = self._max_heal_window + 2 * self._unnoticed_seconds
            events = health.get_recent_events(since_seconds - margin)
            self._spans = self._compute_spans(events, since_seconds - margin)
            self._revision, self._spans_since = health.revision, since_seconds
        return self._spans

    @cached_property
    def load_frame(self) -> asyncio.Task[RecordArray]:
        """The encoded `compute_load_spans`, which all shards journal after the drain."""

        async def encode_spans() -> RecordArray:
            await self.refresh_faults()
            return encode_frame(await self.compute_load_spans())

        return asyncio.create_task(encode_spans())

    async def compute_load_spans(self) -> FaultSpans:
        """Return the spans of the whole load. Reading its archived events can take minutes.

        `check` does not know a file's servers, so the stalls of all machines extend the outages.
        """
        events, union = self.faults.get_events(), StallCounter()
        for stall in sorted(s for item in self.faults.health.stalls.values() for s in item.spans):
            union.add_stall(stall.begin, stall.end)
        return await asyncio.to_thread(self._compute_spans, events, -math.inf, [union])

    def is_heal_extended(self, span: TimeSpan, servers: Collection[int] | None) -> bool:
        """Return whether stalls extend a heal window into `span`. Recent spans leave that out."""
        health = self.faults.health
        if not health.stalls:
            return False
        commands = (e for e in health.get_last_events(None, MAX_FAULTS) if e.action == "command")
        return any(
            health.compute_deadline(servers, event.end_seconds, event.heal_window_seconds)
            >= span.begin
            for event in (*health.get_last_events(servers, MAX_FAULTS), *commands)
            if event.end_seconds is not None and not event.skipped
            if event.heal_deadline_seconds < span.begin
        )

    def _compute_spans(
        self,
        events: Sequence[FaultEvent],
        since_seconds: float,
        stalls: Sequence[StallCounter] = (),
    ) -> FaultSpans:
        seconds = self._unnoticed_seconds
        if since_seconds >= self.faults.health.archived_deadline:
            return compute_fault_spans(self.spec, lambda: events, seconds, stalls)
        try:
            archived = self.faults.iterate_archived_events
            return compute_fault_spans(
                self.spec, lambda: chain(archived(), events), seconds, stalls
            )
        except OSError as error:
            self.gaps = [f"scripted files were judged without the faults of their time: {error}"]
            return structs.replace(UNKNOWN_FAULTS, continuation_index=self.spec.continuation_index)

    def get_spans(self, entry: ScriptEntry) -> FaultSpans:
        """If an earlier load's spans are lost, any of its unsynced steps may have been lost."""
        if spans := self.journaled_spans.get(entry.continuation_index):
            return spans
        if entry.continuation_index != self.spec.continuation_index:
            return UNKNOWN_FAULTS
        begins = [entry.begin_seconds, *(item.span.begin for item in entry.observations)]
        return self.get_recent_spans(
            min(begins) - 2 * self.spec.scenario.workload.operation_timeout
        )

    async def inspect_copies(self, entry: ScriptEntry, is_cached: bool = False) -> ScriptInspection:
        async with self.slots:
            return await self.inspector.inspect_copies(entry, self.get_spans(entry), is_cached)

    async def collect_evidence(self, entry: ScriptEntry) -> ScriptInspection:
        """Read the copies after a client's illegal answer."""
        return await self.inspect_copies(entry)

    def may_move_copies(self) -> bool:
        """Return whether a copy may replace one of another server, and so depend on its faults."""
        return self.moves_extents or get_placement_cache(self.context).moves_data

    async def has_changed_table(self) -> bool:
        """Query the placement table, if there is one. Raises PlacementUnavailableError."""
        if self.moves_extents:
            return False
        await get_placement_cache(self.context).refresh()
        return self.may_move_copies()

    def list_healing_servers(self) -> set[int]:
        """Return the servers that are in a fault or its heal window."""
        health, now = self.faults.health, self.faults.get_time()
        if health.get_heal_deadline(None) <= now:
            return set()
        servers = range(len(self.inspector.registry.get_names()))
        return {server for server in servers if health.get_heal_deadline([server]) > now}

    def record_data_servers(self) -> None:
        if self.moves_extents:
            self._data_servers.update(get_placement_cache(self.context).index.get_servers())

    def list_data_servers(self) -> set[int]:
        """Return the servers that concern every call, wherever its files are."""
        self.record_data_servers()
        return self._data_servers

    def get_directory_sets(self) -> Collection[tuple[int, ...]]:
        """Return the replica sets, beside a script's own, over which a directory may be spread."""
        return get_placement_cache(self.context).index.set_counts if self.moves_extents else ()

    def list_servers(self, inspection: ScriptInspection) -> set[int] | None:
        """Return the servers that may have held the files a moment ago, or None if any may."""
        sets = list_replica_sets(inspection.locations.values(), self.spec.contract.replica_count)
        if not sets or (self.moves_extents and not self._data_servers):
            return None
        return self._data_servers.union(*sets)

    def list_call_servers(
        self, entry: ScriptEntry, inspection: ScriptInspection
    ) -> set[int] | None:
        """Like `list_servers`, for a call during the load. Only a data step creates an extent."""
        self.record_data_servers()
        counts = [entry.completed_count + 1, *(item.issued_count for item in entry.observations)]
        steps = generate_script(self.spec.layout.run_id, entry.script_id).steps[: max(counts)]
        servers = self.list_servers(inspection)
        if servers or any(step.kind in DATA_STEPS for step in steps):
            return servers
        return self._data_servers or None

    def describe_pending(self, entry: ScriptEntry, cause: str) -> str:
        path = entry.script_id.get_path(self.spec.layout, f"{entry.script_id.number}.*")
        return f"{path} was not audited: {cause}"
