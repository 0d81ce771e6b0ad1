"""The coordinator's entry point to the audit."""

from collections.abc import Awaitable, Callable

from msgspec import Struct

from stamphunt.audit.replica_sets import Topology
from stamphunt.audit.worker.comparison import Comparator
from stamphunt.audit.worker.final import FinalAudit
from stamphunt.audit.worker.investigator import Investigator
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.reporter import Reporter
from stamphunt.audit.worker.rounds import Rounds
from stamphunt.findings.collector import FindingCollector
from stamphunt.judge.client import HistoryClient
from stamphunt.model.heal_times import HealTimes
from stamphunt.model.placement import Placement
from stamphunt.model.timeline import FaultEvent, FaultView
from stamphunt.runtime.context import NodeContext


class AuditProgress(Struct, kw_only=True):
    is_complete: bool = False  # the final audit has compared everything that it can reach
    is_waiting_for_heal_window: bool = False  # the final audit has begun, but reads nothing yet
    fraction: float = 0.0  # of that wait, and afterwards of the blocks
    seconds_left: float | None = None  # likewise
    scan_seconds: float = 0.0
    pending_reasons: list[str] = []  # with any, the verdict cannot be `pass`
    # From the start of the final audit, these two add up to all blocks of all replicas, holes
    # included. Before, the first counts the written blocks that rounds have compared.
    replica_blocks_verified: int = 0
    replica_blocks_holes: int = 0
    replica_blocks_pending: int = 0
    heal_times: HealTimes = HealTimes()
    warnings: list[str] = []  # for the user; they do not affect the verdict
    waiting_for: str = ""  # what the final audit waits for now; empty while it advances
    blocks_read_back: int = 0
    audited_bytes_by_server: dict[str, int] = {}  # really read, by rounds and the final audit
    round_count: int = 0
    traffic_bytes: int = 0  # to compare replicas; the read-back is not counted


class Auditor:
    def __init__(
        self,
        context: NodeContext,
        history: HistoryClient,
        collector: FindingCollector,
        investigator: Investigator,
        faults: FaultView,
        get_placement: Callable[[], Awaitable[Placement]],
    ) -> None:
        self._spec = spec = context.spec
        self._faults = faults
        self._comparator = Comparator(
            context=context,
            judges=Judges(spec.layout, history, faults),
            topology=Topology(spec, faults, get_placement),
            reporter=Reporter(spec, collector, investigator, faults),
            faults=faults,
        )
        self._rounds = Rounds(self._comparator)
        self._final: FinalAudit | None = None
        traffic = self._comparator.statistics.traffic
        context.metrics.add_counter(
            "audit_traffic_bytes", "Bytes exchanged to compare replicas", lambda: traffic.byte_count
        )
        context.metrics.add_gauge(
            "audit_backlog_blocks",
            "Written blocks that wait for a round",
            self._rounds.count_queued_blocks,
        )

    async def run_rounds(self) -> None:
        """Audit incrementally until cancelled."""
        await self._rounds.run()

    async def run_final(self, is_settled: bool = False) -> None:
        """Call after the last write. Returns when all is compared, or at the deadline.

        With `is_settled`, the caller knows that a heal window has passed since the last write or
        fence was journaled, and the audit waits only for the heal windows of faults.
        """
        self._final = FinalAudit(self._comparator)
        await self._final.run(is_settled)

    def get_unaudited_faults(self) -> list[FaultEvent]:
        """Return the server faults whose writes a round has yet to audit."""
        return (
            [] if self._final and self._final.is_complete else self._rounds.get_unaudited_faults()
        )

    def get_progress(self) -> AuditProgress:
        statistics, layout = self._comparator.statistics, self._spec.layout
        progress = AuditProgress(
            replica_blocks_verified=statistics.verified_blocks,
            audited_bytes_by_server={
                name: statistics.audited_bytes[name] for name in self._spec.server_names
            },
            round_count=statistics.round_count,
            traffic_bytes=statistics.traffic.byte_count,
        )
        if self._final is None or not self._final.sweeps:
            copies = self._spec.contract.replica_count if self._spec.server_names else 0
            progress.replica_blocks_pending = layout.file_count * layout.file_blocks * copies
        if self._final is not None:
            self._add_final_progress(progress, self._final)
        return progress

    def _add_final_progress(self, progress: AuditProgress, final: FinalAudit) -> None:
        progress.is_complete = final.is_complete
        progress.pending_reasons = final.get_pending_reasons()
        progress.replica_blocks_verified = total = done = 0
        for sweep in final.sweeps:
            pending = sweep.count_pending_blocks()
            copies = 0 if sweep.is_read_back else len(sweep.replica_set.servers)
            progress.replica_blocks_verified += (sweep.total_blocks - pending) * copies
            progress.replica_blocks_pending += pending * copies
            progress.blocks_read_back += sweep.read_back_count
            total += sweep.total_blocks
            done += sweep.total_blocks - pending
        now = self._faults.get_time() if final.end_seconds is None else final.end_seconds
        if final.scan_begin_seconds is not None:
            progress.scan_seconds = now - final.scan_begin_seconds
            progress.fraction = done / total
            progress.seconds_left = progress.scan_seconds * (total - done) / done if done else None
        elif final.end_seconds is None:
            progress.is_waiting_for_heal_window = True
            progress.seconds_left = max(0.0, final.first_due_seconds - now)
            waited = now - final.begin_seconds
            progress.fraction = waited / (waited + progress.seconds_left) if waited else 0.0
