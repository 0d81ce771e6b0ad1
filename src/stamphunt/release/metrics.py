"""Reduces a campaign to the numbers that the gate compares: one value per metric and seed."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from stamphunt.model.findings import FindingKind
from stamphunt.model.signature import Signature, SignatureFamily
from stamphunt.release.trials import RunTrials

_MIN_STALENESS_EXPONENT = -1


class Metric(NamedTuple):
    """What is counted of one family's findings in a run."""

    unit: str  # "findings", or "trials" with a finding
    condition: str = ""  # empty for all findings


FINDING_COUNT, TRIAL_COUNT = Metric("findings"), Metric("trials")


class TrialKey(NamedTuple):
    """One sequence under one load."""

    seed: int
    name: str


class Peak(NamedTuple):
    """The run with the most findings of a family per second of planned load."""

    rate: float
    finding_count: int
    seed: int


class CampaignMetrics:
    def __init__(self, runs: Sequence[RunTrials]) -> None:
        self.runs = runs
        # The independent sample. A further run of a seed depends on the result of the first.
        self.first_runs: dict[int, RunTrials] = {}
        self.hits: defaultdict[Signature, list[TrialKey]] = defaultdict(list)
        self.finding_counts: Counter[Signature] = Counter()
        self.waived_counts: Counter[Signature] = Counter()
        self.truncated_kinds = {kind for run in runs for kind in run.truncated_kinds}
        self._counts: defaultdict[SignatureFamily, defaultdict[Metric, Counter[int]]]
        self._counts = defaultdict(lambda: defaultdict(Counter))  # by seed
        self.peaks: dict[SignatureFamily, Peak] = {}  # of all runs, also further ones of a seed
        counted: set[tuple[int, int]] = set()
        for run in runs:
            self.first_runs.setdefault(run.scenario.seed, run)
            counts = _count_findings(run)
            for (family, metric), count in counts.items():
                if metric == FINDING_COUNT:
                    peak = Peak(_compute_rate(count, run), count, run.scenario.seed)
                    self.peaks[family] = max(peak, self.peaks.get(family, peak))
            if (key := (run.baseline_index, run.scenario.seed)) not in counted:
                counted.add(key)
                # What any baseline has is accepted, so a seed of several has its highest count.
                for (family, metric), count in counts.items():
                    self._counts[family][metric] |= Counter({run.scenario.seed: count})
            for trial in run.trials:
                for item in trial.findings:
                    self.hits[item.signature].append(TrialKey(run.scenario.seed, trial.name))
                    self.finding_counts[item.signature] += item.count
                    self.waived_counts[item.signature] += item.waived_count
        self.signatures = list(self.hits)
        self.families = sorted({*self._counts, *(item.family for item in self.signatures)})

    def is_waived(self, signature: Signature) -> bool:
        return self.waived_counts[signature] == self.finding_counts[signature]

    def list_signatures(self, kind: FindingKind) -> list[Signature]:
        return [item for item in self.signatures if item.kind == kind]

    def list_metrics(self, family: SignatureFamily) -> set[Metric]:
        return {FINDING_COUNT, TRIAL_COUNT, *self._counts[family]}

    def list_counts(self, family: SignatureFamily, metric: Metric) -> list[int]:
        counts = self._counts[family].get(metric, Counter())
        return [counts[seed] for seed in self.first_runs]

    def list_rates(self, family: SignatureFamily, metric: Metric) -> list[float]:
        """Return the counts per second of planned load."""
        pairs = zip(self.list_counts(family, metric), self.first_runs.values(), strict=True)
        return [_compute_rate(count, run) for count, run in pairs]


def _compute_rate(count: int, run: RunTrials) -> float:
    return count / max(run.scenario.duration, 1.0)


def _count_findings(run: RunTrials) -> Counter[tuple[SignatureFamily, Metric]]:
    """The findings without detail are apportioned like the detailed ones of their kind."""
    counts: Counter[tuple[SignatureFamily, Metric]] = Counter()
    detailed_counts: Counter[FindingKind] = Counter()
    for trial in run.trials:
        for family in {item.signature.family for item in trial.findings}:
            counts[family, TRIAL_COUNT] += 1
        for item in trial.findings:
            detailed_counts[item.signature.kind] += item.count
    for item in (item for trial in run.trials for item in trial.findings):
        kind = item.signature.kind
        count = item.count * run.finding_counts.get(kind, 0) // detailed_counts[kind]
        for metric in list_finding_metrics(item.signature):
            counts[item.signature.family, metric] += max(count, item.count)
    for kind in run.finding_counts.keys() - detailed_counts.keys():
        counts[SignatureFamily(kind), FINDING_COUNT] = run.finding_counts[kind]
    return counts


def list_finding_metrics(signature: Signature) -> list[Metric]:
    """Return the metrics that count the findings with `signature`."""
    return [FINDING_COUNT, *(Metric("findings", text) for text in _list_conditions(signature))]


def _list_conditions(signature: Signature) -> Iterator[str]:
    yield f"by {signature.source}"
    if signature.fault_location != "unknown":
        yield f"in {signature.fault_location}"
    yield from (f"after {action}" for action in signature.fault_actions or ["no fault"])
    for count in range(2, signature.wrong_replica_count + 1):
        yield f"on {count} or more replicas"
    if signature.staleness_exponent is not None:
        for exponent in range(_MIN_STALENESS_EXPONENT, signature.staleness_exponent + 1):
            yield f"stale for over {10.0 ** (exponent - 1):g} s"
