"""The coordinator's entry point to the audit."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from msgspec import Struct

from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.evidence.reporter import Reporter
from stamphunt.audit.heal_follower import HealFollower
from stamphunt.audit.observer.protocol import has_observers
from stamphunt.audit.recovery import Backlog, RecoveryTracker
from stamphunt.audit.scheduler.client_reads import ClientReadTimes
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scheduler.final import FinalAudit
from stamphunt.audit.scheduler.progress import BlockCounts
from stamphunt.audit.scheduler.verified_copies import VerifiedCopies
from stamphunt.audit.scheduler.worker_pool import WorkerPool
from stamphunt.audit.scope import Ranges
from stamphunt.audit.scrub import Scrubber
from stamphunt.audit.table_digest import track_table_changes
from stamphunt.audit.verifier import Verifier
from stamphunt.audit.worker.judges import Judges
from stamphunt.findings.collector import FindingCollector
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.heal.reports import HealTotals
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.obligations import AccountName
from stamphunt.model.timeline import FaultView
from stamphunt.model.units import format_size
from stamphunt.model.verification import VerificationPlan, plan_verification
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RpcError

_MAX_NAMED_SERVERS = 5
_GENERATION_INTERVAL_SECONDS = 0.5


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
    # the first counts the written blocks that the observers have found right.
    replica_blocks_verified: int = 0  # read and compared
    replica_blocks_holes: int = 0  # compared without a read, because nothing is stored there
    replica_blocks_pending: int = 0
    blocks_read_back: int = 0
    heal_times: HealTimes = HealTimes()
    audited_bytes_by_server: dict[str, int] = {}  # really read, during the load and after it
    load_byte_count: int = 0  # those of them that were read before the end of the load
    is_incremental: bool = False  # reads during the load count
    oldest_verification_seconds: float = 0.0  # the age of the oldest read that counts
    round_count: int = 0  # generations during the load
    checked_write_count: int = 0  # block writes that an observer found on all replicas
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
        self._investigator = investigator
        self._heals = HealFollower(environment, history)
        self._comparator = Comparator(environment, self._heals)
        self._copies = VerifiedCopies(environment)
        self._plan = plan_verification(spec)
        self._load_byte_count: int | None = 0  # None during the load
        self.verification_plan: VerificationPlan | None = None  # set by `plan_verification`
        self._recoveries = RecoveryTracker(faults, spec.contract.heal_window)
        self._has_observers = has_observers(spec) and not context.is_verify
        self._generations: deque[Generation] = deque()  # of the last heal window
        self._generation_count = 0
        self.list_held_blocks = self._heals.list_held_blocks
        self.get_script_backlog: Callable[[], Backlog] = lambda: Backlog(math.inf)
        self.heal_totals = HealTotals(spec.layout.shard_count, spec.continuation_index)
        self._final: FinalAudit | None = None
        self._probe_audit: FinalAudit | None = None
        self._repetition: FinalAudit | None = None
        self._audited_fault_times: tuple[float, float] | None = None
        traffic = environment.workers.statistics.traffic
        context.metrics.add_counter(
            "audit_traffic_bytes", "Bytes exchanged to compare replicas", lambda: traffic.byte_count
        )
        context.metrics.add_gauge(
            "audit_backlog_blocks",
            "Blocks whose copies have not matched yet",
            self._heals.count_open_blocks,
        )

    async def follow_heals(self, is_loading: bool = True) -> None:
        """Report the heal rule's violations, and release healed servers, until cancelled."""
        locator = self._environment.locator
        coroutines: list[Coroutine[Any, Any, None]] = [
            self._release_servers(),
            locator.cache.follow(),
            self._copies.checkpoints.run(),
            track_table_changes(self._environment.context, locator, self._is_durable),
        ]
        if self._has_observers:
            scrubber = Scrubber(self._environment, self._recoveries, self._heals)
            coroutines += [self._heals.run(), scrubber.run(is_loading)]
            coroutines.append(self._take_generations(is_loading))
        await gather_results(coroutines)

    async def plan_verification(self) -> VerificationPlan | None:
        """Return None unless the audit is incremental. Call it after the preflight check."""
        if self._plan:
            await self._copies.load()
        self.verification_plan = self._plan if self._copies.is_trusted else None
        return self.verification_plan

    async def verify_files(self, get_load_seconds: Callable[[], float]) -> None:
        """Carry out `verification_plan`, if there is one. Cancel it at the end of the load."""
        environment, self._load_byte_count = self._environment, None
        try:
            if plan := self.verification_plan:
                services = self._copies, self._comparator, self._heals
                await Verifier(environment, *services, plan, get_load_seconds).run()
            await asyncio.Event().wait()
        finally:
            self._load_byte_count = sum(environment.workers.statistics.read_bytes.values())

    async def flush_violations(self) -> None:
        if self._has_observers:
            await self._heals.flush_violations()

    async def run_final(self, is_settled: bool = False) -> None:
        """Call after the last write. Returns when all is compared, or at the deadline.

        With `is_settled`, the caller knows that a heal window has passed since the last write or
        write fence was journaled, and the audit waits only for the heal windows of faults.
        """
        self._final = self._create_final_audit(self._is_durable)
        await self._run_with_watches(self._final.run(is_settled))
        self._audited_fault_times = self.get_fault_times()

    async def restore_final_audit(self, checkpoint_name: str = "") -> bool:
        """Adopt an audit that an earlier coordinator has completed since the store's last fault.

        Return False if its checkpoints are incomplete.
        """
        audit = self._create_final_audit(True, checkpoint_name=checkpoint_name)
        fault_times = self.get_fault_times()
        if is_restored := await audit.restore_result():
            self._final, self._repetition, self._audited_fault_times = audit, None, fault_times
        return is_restored

    async def audit_probed_ranges(self, ranges: Ranges) -> None:
        """Call after the closing probes. Only a mismatch waits for their heal window."""
        self._probe_audit = self._create_final_audit(False, ranges)
        await self._run_with_watches(self._probe_audit.run(is_settled=False))

    async def repeat_final_audit(self, checkpoint_name: str = "") -> None:
        """Call after the last access to the store, and again after each later fault.

        With `checkpoint_name`, it continues an earlier coordinator's repetition of that name.
        """
        previous = self._repetition or self._final
        self._audited_fault_times = self.get_fault_times()
        self._repetition = self._create_final_audit(
            bool(checkpoint_name), None, previous, checkpoint_name
        )
        await self._run_with_watches(self._repetition.run(is_settled=False))

    async def restart_final_audit(
        self, wait_until_settled: Coroutine[Any, Any, None], checkpoint_name: str = ""
    ) -> None:
        """Audit all blocks from the start, one heal window after `wait_until_settled` returns.

        `repeat_final_audit` must follow, as after `run_final`.
        """
        await self._run_with_watches(wait_until_settled)
        self._final = self._create_final_audit(bool(checkpoint_name), None, None, checkpoint_name)
        self._repetition = None
        await self._run_with_watches(self._final.run(is_settled=False))

    def has_unaudited_fault(self) -> bool:
        """Return whether a fault of the store calls for `repeat_final_audit`."""
        return self._audited_fault_times not in (None, self.get_fault_times())

    def get_progress(self) -> AuditProgress:
        statistics = self._environment.workers.statistics
        names = self._environment.locator.registry.get_names()
        met_count = self.heal_totals.compute_accounts(False)[AccountName.SAMPLED_WRITES].met
        progress = AuditProgress(
            warnings=self._describe_missing_holes(),
            replica_blocks_verified=met_count * self._spec.contract.replica_count,
            replica_blocks_pending=self._count_compared_blocks()
            * self._spec.contract.replica_count,
            heal_times=self.heal_totals.heal_histogram.get_heal_times(),
            checked_write_count=met_count,
            audited_bytes_by_server={
                name: statistics.read_bytes.get(index, 0) for index, name in enumerate(names)
            },
            round_count=self._generation_count,
            traffic_bytes=statistics.traffic.byte_count,
        )
        byte_count = sum(progress.audited_bytes_by_server.values())
        is_loading = self._load_byte_count is None
        progress.load_byte_count = byte_count if is_loading else self._load_byte_count or 0
        self._add_basis(progress)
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
        if (
            self._heals.has_dropped_violations
            and not self._environment.reporter.has_unwaived_findings()
        ):
            progress.pending_reasons.append("the heal rule has dropped unreported violations")
        if (audit := self._repetition) and audit.end_seconds is not None and not audit.is_complete:
            self._set_replica_counts(progress, audit.count_blocks())
        # Blocks are also pending if they were compared, but that is not confirmed or is repeated.
        audits = filter(None, (self._final, self._probe_audit, self._repetition))
        blocked_count = sum(item.count_blocked_copies() for item in audits)
        progress.replica_blocks_pending = max(progress.replica_blocks_pending, blocked_count)
        return progress

    def get_fault_times(self) -> tuple[float, float]:
        health = self._faults.health
        return health.get_last_fault_begin(None), health.get_last_fault_end(None)

    def _create_final_audit(
        self,
        is_durable: bool,
        ranges: Ranges | None = None,
        previous: FinalAudit | None = None,
        checkpoint_name: str = "",
    ) -> FinalAudit:
        services = self._comparator, self._heals, self._copies
        return FinalAudit(
            self._environment, *services, is_durable, ranges, previous, checkpoint_name
        )

    async def _run_with_watches(self, coroutine: Coroutine[Any, Any, None]) -> None:
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self.follow_heals(is_loading=False))
            await coroutine
            task.cancel()

    async def _release_servers(self) -> NoReturn:
        environment, recoveries = self._environment, self._recoveries
        while True:
            recoveries.record_faults(len(environment.locator.registry.get_names()))
            if self._has_observers:
                recoveries.apply_backlogs([*self._heals.list_backlogs(), self.get_script_backlog()])
            else:
                recoveries.trust_heal_deadlines(get_placement_cache(environment.context).index)
            await asyncio.sleep(self._heals.poll_interval / 4)

    async def _take_generations(self, is_loading: bool) -> NoReturn:
        """The investigator needs one that is a heal window old."""
        environment, generations = self._environment, self._generations
        while True:
            with contextlib.suppress(RpcError):
                generations.append(await environment.take_generation())
                self._generation_count += is_loading
            now = self._faults.get_time()
            while (
                generations and environment.compute_window_end(None, generations[0].seconds) <= now
            ):
                self._investigator.set_settled_positions(generations.popleft().positions)
            await asyncio.sleep(_GENERATION_INTERVAL_SECONDS)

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

    def _add_basis(self, progress: AuditProgress) -> None:
        first_seconds = self._copies.get_first_load_time()
        progress.is_incremental = first_seconds < math.inf
        if self._final:
            first_seconds = min(first_seconds, self._final.first_read_seconds)
        progress.oldest_verification_seconds = max(self._faults.get_time() - first_seconds, 0.0)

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
