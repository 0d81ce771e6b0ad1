"""The verdict so far, as Prometheus metrics."""

from collections.abc import Iterator, Mapping
from itertools import product
from typing import get_args

from prometheus_client.core import GaugeMetricFamily, Metric

from stamphunt.model.findings import FindingKind
from stamphunt.model.verdict import Outcome, RunPhase, Verdict


def collect_status_metrics(status: Verdict) -> Iterator[Metric]:
    """`status` must have all of its finding groups."""
    yield _create_gauge(
        "phase",
        "1 for the current phase",
        ["phase"],
        {(phase,): phase == status.phase for phase in get_args(RunPhase)},
    )
    yield _create_gauge(
        "verdict",
        "1 for the verdict so far",
        ["verdict"],
        {(outcome,): outcome == status.verdict for outcome in get_args(Outcome)},
    )
    findings: dict[tuple[str, ...], int] = dict.fromkeys(product(FindingKind, ("false", "true")), 0)
    for group in status.finding_groups:
        findings[group.kind, str(group.waiver is not None).lower()] += group.count
    yield _create_gauge("findings_by_kind", "Findings", ["kind", "waived"], findings)
    accounts = status.obligations.items()
    yield _create_gauge(
        "obligations",
        "Closed obligations",
        ["account", "result"],
        {
            (name, result): count
            for name, account in accounts
            for result, count in (
                ("met", account.met),
                ("violated", account.violated),
                ("superseded", account.superseded),
                ("unobserved", account.unobserved_count),
            )
        },
    )
    yield _create_gauge(
        "unobserved_ratio",
        "The share that verdict.max_unobserved_fraction limits",
        ["account"],
        {(name,): account.unobserved_fraction for name, account in accounts},
    )
    yield GaugeMetricFamily("stamphunt_run_seconds", "Run time of this status", status.seconds)
    if (sample := status.sample) is None:
        return
    yield _create_gauge(
        "blocks_per_second",
        "The load in the last second",
        ["operation"],
        {
            ("offered_write",): sample.offered_block_writes_per_second,
            ("acknowledged_write",): sample.block_writes_per_second,
            ("unknown_write",): sample.unknown_block_writes_per_second,
            ("refused_write",): sample.refused_block_writes_per_second,
            ("read",): sample.block_reads_per_second,
        },
    )
    yield _create_gauge(
        "latency_seconds",
        "Latencies in the last second",
        ["operation", "percentile"],
        {
            ("write", "50"): sample.write_latency_p50_ms / 1000,
            ("write", "99"): sample.write_latency_p99_ms / 1000,
            ("journal_wait", "99"): sample.journal_wait_p99_ms / 1000,
        },
    )


def _create_gauge(
    name: str, description: str, labels: list[str], values: Mapping[tuple[str, ...], float]
) -> Metric:
    family = GaugeMetricFamily(f"stamphunt_{name}", description, labels=labels)
    for label_values, value in values.items():
        family.add_metric(list(map(str, label_values)), float(value))
    return family
