"""The coordinator's entry point to the audit."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec import Struct

from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.recheck.driver import RecheckDriver
from stamphunt.audit.recheck.subjects import RecheckSubjects
from stamphunt.audit.scheduler.client_reads import ClientReadTimes
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scheduler.final import FinalAudit
from stamphunt.audit.scheduler.progress import BlockCounts
from stamphunt.audit.scheduler.redundancy import RedundancyWatch
from stamphunt.audit.scheduler.worker_pool import WorkerPool
from stamphunt.audit.scope import Ranges
from stamphunt.audit.worker.judges import Judges
from stamphunt.findings.collector import FindingCollector
from stamphunt.judge.client import HistoryClient
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.timeline import FaultView
from stamphunt.model.units import format_size
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.registry import load_adapter

_MAX_NAMED_SERVERS = 5


class AuditProgress(Struct, kw_only=True):
    is_complete: bool = False  # the final audit has compared everything that it can reach
    is_waiting_for_heal_window: bool = False  # the final audit has begun, but reads nothing yet
    waiting_for: str = ""  # what the final audit waits for now; empty while it advances
    fraction: float = 0.0  # of the first heal window, and afterwards of the blocks
    seconds_left: float | None = None  # likewise
    scan_seconds: float = 0.0
    pending_reasons: list[str] = []  # with any, the verdict cannot be `pass`
    warnings: list[str] = []  # for the user; they do not affect the verdict
    # From the start of the final audit, these three add up to all blocks of all replicas. Before,
    # the first counts the written blocks that the recheck queues have found right.
    replica_blocks_verified: int = 0  # read and compared
    replica_blocks_holes: int = 0  # compared without a read, because nothing is stored there
    replica_blocks_pending: int = 0
    blocks_read_back: int = 0
    heal_times: HealTimes = HealTimes()
    audited_bytes_by_server: dict[str, int] = {}  # really read, during the load and after it
    round_count: int = 0  # generations during the load
    checked_write_count: int = 0  # acknowledged block writes that a recheck found on all replicas
    traffic_bytes: int = 0  # to compare replicas; the read-back is not counted


class Auditor:
    def __init__(
        self,
        context: NodeContext,
        history: HistoryClient,
        collector: FindingCollector,
        investigator: Investigator,
        faults: FaultView,
        is_durable: bool = True,
    ) -> None:
        """With `is_durable`, the final audit continues that of an earlier coordinator."""
        self._spec = spec = context.spec
        self._faults = faults
        self._is_durable = is_durable
        # Whether the metadata store, the journal or the judges do not answer.
        self.is_checker_unavailable: Callable[[], bool] = lambda: False
        # Run seconds at which the calls of killed clients have timed out.
        self.killed_call_deadline = -math.inf
        adapter = load_adapter(spec.scenario.target.adapter)
        self._environment = environment = AuditEnvironment(
            context=context,
            faults=faults,
            judges=Judges(spec.layout, history),
            locator=investigator.locator,
            workers=WorkerPool(context),
            reporter=Reporter(spec, collector, investigator, faults),
            client_reads=ClientReadTimes(faults, spec.layout.file_count),
            is_checker_unavailable=lambda: self.is_checker_unavailable(),
            get_killed_call_deadline=lambda: self.killed_call_deadline,
            route_count=adapter.get_distinct_client_count(spec.scenario),
        )
        self._redundancy = RedundancyWatch(environment)
        self._recheck = RecheckDriver(environment, investigator, is_durable)
        self.add_subjects(self._redundancy)
        self.list_held_blocks = self._recheck.list_held_blocks
        self.record_end_of_calls = self._recheck.record_end_of_calls
        self._final: FinalAudit | None = None
        self._probe_audit: FinalAudit | None = None
        self._repetition: FinalAudit | None = None
        self._audited_fault_times: tuple[float, float] | None = None
        traffic = environment.workers.statistics.traffic
        context.metrics.add_counter(
            "audit_traffic_bytes", "Bytes exchanged to compare replicas", lambda: traffic.byte_count
        )
        context.metrics.add_counter(
            "audit_skipped_rechecks",
            "Blocks that the recheck queues left to the final audit because of a limit",
            lambda: self._recheck.skipped_count,
        )
        context.metrics.add_gauge(
            "audit_backlog_blocks",
            "Blocks in the recheck queues",
            self._recheck.count_queued_blocks,
        )

    def add_subjects(self, subjects: RecheckSubjects) -> None:
        """Verify a server after a fault only once `subjects` have matched on it too."""
        self._recheck.subjects.append(subjects)

    async def run_rechecks(self) -> None:
        """Verify the load's writes until cancelled."""
        await gather_results([self._recheck.run(is_loading=True), self._redundancy.run()])

    async def run_final(self, is_settled: bool = False) -> None:
        """Call after the last write. Returns when all is compared, or at the deadline.

        With `is_settled`, the caller knows that a heal window has passed since the last write or
        write fence was journaled, and the audit waits only for the heal windows of faults.
        """
        self._final = self._create_final_audit(self._is_durable)
        await self._run_with_watches(self._final.run(is_settled))
        self._audited_fault_times = self._get_fault_times()

    async def audit_probed_ranges(self, ranges: Ranges) -> None:
        """Call after the closing probes. Only a mismatch waits for their heal window."""
        self._probe_audit = self._create_final_audit(False, ranges)
        await self._run_with_watches(self._probe_audit.run(is_settled=False))

    async def repeat_final_audit(self) -> None:
        """Call after the last access to the store, and again after each later fault."""
        await self._recheck.confirmations.finish_calls()
        await self._recheck.unreported.judge_copies()
        previous = self._repetition or self._final
        self._audited_fault_times = self._get_fault_times()
        self._repetition = self._create_final_audit(False, previous=previous)
        await self._run_with_watches(self._repetition.run(is_settled=False))

    async def restart_final_audit(self, wait_until_settled: Coroutine[Any, Any, None]) -> None:
        """Audit all blocks from the start, one heal window after `wait_until_settled` returns.

        `repeat_final_audit` must follow, as after `run_final`.
        """
        await self._run_with_watches(wait_until_settled)
        self._final, self._repetition = self._create_final_audit(False), None
        await self._run_with_watches(self._final.run(is_settled=False))

    def has_unaudited_fault(self) -> bool:
        """Return whether a fault of the store calls for `repeat_final_audit`."""
        return self._audited_fault_times not in (None, self._get_fault_times())

    def get_progress(self) -> AuditProgress:
        statistics = self._environment.workers.statistics
        names = self._environment.locator.registry.get_names()
        progress = AuditProgress(
            warnings=self._describe_missing_holes(),
            replica_blocks_verified=self._recheck.matched_copy_count,
            replica_blocks_pending=self._count_compared_blocks()
            * self._spec.contract.replica_count,
            heal_times=self._recheck.totals.heal_histogram.get_heal_times(),
            checked_write_count=self._recheck.totals.checked_write_count,
            audited_bytes_by_server={
                name: statistics.read_bytes.get(index, 0) for index, name in enumerate(names)
            },
            round_count=self._recheck.generation_count,
            traffic_bytes=statistics.traffic.byte_count,
        )
        if self._final is not None:
            self._add_final_progress(progress, self._final)
        for audit, prefix in (
            (self._probe_audit, "after the closing probes"),
            (self._repetition, "in the last comparison"),
        ):
            if audit is not None:
                reasons = audit.get_pending_reasons(audit.count_blocks())
                progress.pending_reasons += [f"{prefix}, {text}" for text in reasons]
                progress.is_complete &= audit.is_complete
                progress.waiting_for = audit.describe_wait()
        if (audit := self._repetition) and audit.end_seconds is not None and not audit.is_complete:
            self._set_replica_counts(progress, audit.count_blocks())
        # Blocks are also pending if they were compared, but that is not confirmed or is repeated.
        audits = filter(None, (self._final, self._probe_audit, self._repetition))
        blocked_count = sum(item.count_blocked_copies() for item in audits)
        progress.replica_blocks_pending = max(progress.replica_blocks_pending, blocked_count)
        return progress

    def _get_fault_times(self) -> tuple[float, float]:
        health = self._faults.health
        return health.get_last_fault_begin(None), health.get_last_fault_end(None)

    def _create_final_audit(
        self, is_durable: bool, ranges: Ranges | None = None, previous: FinalAudit | None = None
    ) -> FinalAudit:
        services = self._recheck.comparator, self._recheck.late_heals, self._redundancy
        return FinalAudit(self._environment, *services, is_durable, ranges, previous)

    async def _run_with_watches(self, coroutine: Coroutine[Any, Any, None]) -> None:
        async with asyncio.TaskGroup() as group:
            watches = self._recheck.run(is_loading=False), self._redundancy.run()
            tasks = [group.create_task(watch) for watch in watches]
            await coroutine
            for task in tasks:
                task.cancel()

    def _count_compared_blocks(self) -> int:
        """Return the number of blocks whose replicas the final audit has to compare."""
        spec = self._spec
        compares_replicas = spec.contract.compare_replicas and spec.server_names
        return spec.layout.file_count * spec.layout.file_blocks if compares_replicas else 0

    def _describe_missing_holes(self) -> list[str]:
        if not (servers := sorted(self._environment.workers.statistics.sources_without_holes)):
            return []
        layout, registry = self._spec.layout, self._environment.locator.registry
        names = ", ".join(map(registry.get_name, servers[:_MAX_NAMED_SERVERS]))
        if len(servers) > _MAX_NAMED_SERVERS:
            names += f" and {len(servers) - _MAX_NAMED_SERVERS} more"
        return [
            f"the file system of {names} reports never-written ranges as data and not as holes, "
            "so the audit reads the files there at their nominal size: up to "
            f"{format_size(layout.file_count * layout.file_size)} per copy"
        ]

    def _set_replica_counts(self, progress: AuditProgress, counts: BlockCounts) -> None:
        pending_count = self._count_compared_blocks() - counts.compared
        progress.replica_blocks_verified = counts.replicas_read
        progress.replica_blocks_holes = counts.replicas_skipped
        progress.replica_blocks_pending = pending_count * self._spec.contract.replica_count

    def _add_final_progress(self, progress: AuditProgress, final: FinalAudit) -> None:
        counts, resumed, layout = final.count_blocks(), final.resumed_counts, self._spec.layout
        progress.is_complete = final.is_complete
        progress.waiting_for = final.describe_wait()
        progress.pending_reasons = final.get_pending_reasons(counts)
        self._set_replica_counts(progress, counts)
        progress.blocks_read_back = counts.read_back
        now = self._faults.get_time() if final.end_seconds is None else final.end_seconds
        if final.scan_begin_seconds is not None:
            total = self._count_compared_blocks() + layout.file_count * layout.file_blocks
            done = counts.compared + counts.passed_by_read_back
            progress.scan_seconds = now - final.scan_begin_seconds
            progress.fraction = done / total
            if (new_count := done - resumed.compared - resumed.passed_by_read_back) > 0:
                progress.seconds_left = progress.scan_seconds * (total - done) / new_count
        elif final.end_seconds is None:
            progress.is_waiting_for_heal_window = True
            progress.seconds_left = max(0.0, final.get_first_due_time() - now)
            waited = now - final.begin_seconds
            progress.fraction = waited / (waited + progress.seconds_left) if waited else 0.0
