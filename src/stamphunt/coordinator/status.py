"""Assembles the verdict so far from what the coordinator's parts know."""

import platform
import time
from collections.abc import Sequence
from importlib.metadata import version

from stamphunt.audit.auditor import AuditProgress
from stamphunt.coordinator.accounting import count_judged_blocks
from stamphunt.coordinator.load_recorder import LoadStatistics
from stamphunt.coordinator.state import CoordinatorState
from stamphunt.judge.client import ShardStatus
from stamphunt.model.histogram import create_histogram, get_percentile_ms
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario_file import describe_scenario
from stamphunt.model.verdict import Counts, Coverage, Timings, Verdict


def create_verdict(spec: RunSpec) -> Verdict:
    """Return the verdict of a run that has not started yet."""
    packages = ("stamphunt", "numba", "numpy")
    return Verdict(
        verdict="pending",
        reasons=["the nodes are starting"],
        waivers=spec.scenario.waivers,
        heal_window_seconds=spec.contract.heal_window,
        label=spec.label,
        run_id=f"{spec.layout.run_id:016x}",
        seed=spec.scenario.seed,
        versions={
            "python": platform.python_version(),
            **{name: version(name) for name in packages},
        },
        scenario=describe_scenario(spec.scenario),
    )


def _sum_counts(shards: Sequence[ShardStatus], name: str) -> int:
    return sum(getattr(shard.counts, name) for shard in shards)


def compute_counts(
    shards: Sequence[ShardStatus], audit: AuditProgress | None, healed_fault_count: int
) -> Counts:
    counts = Counts(
        block_writes_acknowledged=_sum_counts(shards, "writes_acknowledged"),
        block_writes_unknown=_sum_counts(shards, "writes_unknown"),
        block_writes_refused=_sum_counts(shards, "writes_refused"),
        block_reads_judged=_sum_counts(shards, "reads_judged"),
        block_reads_failed=_sum_counts(shards, "reads_failed"),
        block_reads_abandoned=_sum_counts(shards, "reads_abandoned"),
        block_reads_mixed=_sum_counts(shards, "reads_mixed"),
        blocks_prefilled=max((shard.counts.blocks_prefilled for shard in shards), default=0),
        operations_without_outcome=sum(s.ordering.operations_without_outcome for s in shards),
        faults_healed=healed_fault_count,
    )
    if audit is not None:
        counts.blocks_read_back = audit.blocks_read_back
        counts.replica_blocks_verified = audit.replica_blocks_verified
        counts.replica_blocks_holes = audit.replica_blocks_holes
        counts.replica_blocks_pending = audit.replica_blocks_pending
        counts.replica_bytes_read = sum(audit.audited_bytes_by_server.values())
        counts.replica_bytes_read_after_load = counts.replica_bytes_read - audit.load_byte_count
    return counts


def compute_coverage(
    shards: Sequence[ShardStatus], audit: AuditProgress | None, effective_fault_count: int
) -> Coverage:
    judged = count_judged_blocks(shards, audit.checked_write_count if audit else 0)
    acknowledged, unchecked = judged.writes_acknowledged, judged.writes_overwritten
    coverage = Coverage(
        checked_write_fraction=round(1 - unchecked / acknowledged, 6) if acknowledged else 0.0,
        unknown_writes_applied=_sum_counts(shards, "unknown_writes_applied"),
        unknown_writes_not_applied=_sum_counts(shards, "unknown_writes_not_applied"),
        faults_with_effect=effective_fault_count,
    )
    if audit is not None:
        coverage.audited_bytes_by_server = audit.audited_bytes_by_server
        coverage.audit_round_count = audit.round_count
        coverage.audit_traffic_bytes = audit.traffic_bytes
    return coverage


def compute_timings(
    state: CoordinatorState,
    statistics: LoadStatistics,
    shards: Sequence[ShardStatus],
    audit: AuditProgress | None,
    now: float,
) -> Timings:
    lag_histogram = sum((shard.lag_histogram for shard in shards), create_histogram())
    blind_histograms = (shard.ordering.blind_interval_histogram for shard in shards)
    blind_histogram = sum(blind_histograms, create_histogram())
    # The run clock stands still while the coordinator is down, but the user waits for that too.
    wait_seconds = state.get_seconds_between("drain", "done", now)
    if state.load_end_unix_time is not None:
        wait_seconds = max(wait_seconds, round(time.time() - state.load_end_unix_time, 3))
    elif "heal_window" in state.phase_begin_seconds:  # `verify` has no load
        wait_seconds = state.get_seconds_between("starting", "done", now)
    return Timings(
        startup_seconds=state.get_seconds_between("starting", "prefill", now),
        prefill_seconds=state.get_seconds_between("prefill", "load", now),
        load_seconds=state.get_seconds_between("load", "drain", now),
        final_audit_seconds=round(audit.scan_seconds, 3) if audit else 0.0,
        time_to_verdict_seconds=wait_seconds,
        journal_wait_p50_ms=get_percentile_ms(statistics.journal_wait_histogram, 50),
        journal_wait_p99_ms=get_percentile_ms(statistics.journal_wait_histogram, 99),
        journal_wait_max_ms=round(statistics.journal_wait_max_seconds * 1000, 3),
        judge_lag_p99_ms=get_percentile_ms(lag_histogram, 99),
        blind_interval_p50_ms=get_percentile_ms(blind_histogram, 50),
        blind_interval_p99_ms=get_percentile_ms(blind_histogram, 99),
    )
