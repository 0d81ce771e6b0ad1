"""Decides whether a campaign has anything new or worse than its baseline. No I/O.

The unit of evidence is a seed's first run, because the findings of one run depend on each other.
`docs/internals/gate.md` has the rules.
"""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cached_property
from statistics import median_high
from typing import NamedTuple

from msgspec import structs

from stamphunt.model.campaign import SIGNATURE_STATUSES, SignatureResult, SignatureStatus
from stamphunt.model.signature import Signature, SignatureFamily
from stamphunt.model.verdict import Outcome
from stamphunt.release.metrics import (
    FINDING_COUNT,
    TRIAL_COUNT,
    CampaignMetrics,
    Metric,
    TrialKey,
    list_finding_metrics,
)
from stamphunt.release.significance import (
    compute_e_value,
    compute_max_e_value,
    compute_superiority,
    is_materially_higher,
)
from stamphunt.release.trials import RunTrials

_SIGNIFICANT_E_VALUE = 50.0  # of all families together: a level of 2%
_DOUBTFUL_E_VALUE = 10.0  # of all families together: the gate does not pass
_UNSETTLED_E_VALUE = 3.0  # of one family: the campaign adds runs
_DOUBTFUL_SUPERIORITY = 0.85  # the gate does not pass, even if the runs are too few for a test
_TOTALS_WEIGHT = 2 / 3  # of a family's e-value. Its metrics with a condition share the rest
_MIN_COMPARED_FRACTION = 0.5
# Ranks do not show how far one run is beyond all others. The gate does not pass with such a run.
_OUTLIER_RATIO = 10.0  # to the baseline's highest rate
_MIN_OUTLIER_COUNT = 100


class Decision(NamedTuple):
    status: SignatureStatus
    reason: str
    is_confirmed: bool = True


class RateComparison:
    """The evidence that `first` has more findings than `second`."""

    def __init__(self, first: CampaignMetrics, second: CampaignMetrics) -> None:
        self._first, self._second = first, second
        # The weighted e-values of each family's metrics. Their sum is the family's e-value.
        self.e_values = {family: dict(self._weigh_metrics(family)) for family in first.families}
        # Tarone's correction: a family in too few runs to become significant is no test.
        self.test_count = max(1, sum(self._list_testable()))

    def list_rates(
        self, family: SignatureFamily, metric: Metric
    ) -> tuple[list[float], list[float]]:
        return self._first.list_rates(family, metric), self._second.list_rates(family, metric)

    def _list_testable(self) -> Iterator[bool]:
        for family in {*self._first.families, *self._second.families}:
            rates = self.list_rates(family, FINDING_COUNT)
            yield compute_max_e_value(*rates) >= _SIGNIFICANT_E_VALUE

    def _weigh_metrics(self, family: SignatureFamily) -> Iterator[tuple[Metric, float]]:
        metrics = self._first.list_metrics(family) | self._second.list_metrics(family)
        for metric in sorted(metrics):
            if is_materially_higher(*(rates := self.list_rates(family, metric))):
                weight = _TOTALS_WEIGHT / 2
                if metric.condition:
                    weight = (1 - _TOTALS_WEIGHT) / (len(metrics) - 2)
                yield metric, weight * compute_e_value(*rates)


class Gate:
    def __init__(self, candidate: Sequence[RunTrials], baseline: Sequence[RunTrials]) -> None:
        self.candidate, self.baseline = CampaignMetrics(candidate), CampaignMetrics(baseline)
        self._judged = CampaignMetrics([run for run in candidate if not run.shortfall])
        self._increase = RateComparison(self.candidate, self.baseline)
        self._families = {item: self._decide_family(item) for item in self.candidate.families}

    @cached_property
    def decisions(self) -> dict[Signature, Decision]:
        present = {item: self._decide_present(item) for item in self.candidate.signatures}
        decrease = RateComparison(self.baseline, self._judged)
        complete = {
            TrialKey(run.scenario.seed, trial.name)
            for run in self._judged.runs
            for trial in run.trials
            if trial.is_complete
        }
        absent = (item for item in self.baseline.signatures if item not in present)
        return present | {item: self._decide_absent(item, decrease, complete) for item in absent}

    @property
    def needs_more_seeds(self) -> bool:
        return any(
            not decision.is_confirmed
            or sum(self._increase.e_values[family].values()) >= _UNSETTLED_E_VALUE
            for family, decision in self._families.items()
        )

    def decide_outcome(
        self, seeds: Collection[int], control_runs: Sequence[RunTrials] = ()
    ) -> tuple[Outcome, list[str]]:
        """`seeds` are those of the baseline that the candidate was to replay.

        `control_runs` have another load, so only their kinds of findings are compared.
        """
        changes = [item for item in self._families.values() if item.status != "known"]
        failures = [f"{item.status}: {item.reason}" for item in changes if item.is_confirmed]
        doubts = [f"possibly {i.status}: {i.reason}" for i in changes if not i.is_confirmed]
        doubts += self._describe_new_families(control_runs)
        notes = []
        if doubts and not failures:
            notes.append(
                "chance can explain that, so add seeds to the baseline, which has "
                f"{len(self.baseline.first_runs):,}, or to this campaign"
            )
        for text, is_in_baseline in self._list_gaps():
            if is_in_baseline:
                notes.append(f"as in the baseline, {text}")
            else:
                doubts.append(text)
        count, min_count = self._count_compared_trials(seeds)
        compared = f"{count:,} of the baseline's sequences and loads"
        if count < min_count:
            doubts.append(f"only {compared} were compared, and a pass needs {min_count:,}")
        if failures or doubts:
            return "fail" if failures else "inconclusive", [*failures, *doubts, *notes]
        sizes = (
            f"{len(self.candidate.first_runs):,} seed(s) against {len(self.baseline.first_runs):,}"
        )
        return "pass", [f"nothing is new or worse in {sizes}; {compared} were compared", *notes]

    def list_unjudged_seeds(self, seeds: Collection[int]) -> list[int]:
        """Return the seeds whose shortfalls prevent a pass. `seeds` is as in `decide_outcome`."""
        count, min_count = self._count_compared_trials(seeds)
        return [
            seed
            for seed, run in self._find_unjudged_runs().items()
            if not self._is_shortfall_known(run) or (seed in seeds and count < min_count)
        ]

    def _describe_new_families(self, control_runs: Sequence[RunTrials]) -> list[str]:
        metrics = CampaignMetrics(control_runs)
        families = {item.family for item in metrics.signatures if not metrics.is_waived(item)}
        return sorted(
            f"possibly new: a control run has {family.describe_family()}, which the baseline lacks"
            for family in families
            if family not in self.baseline.families
        )

    def _list_gaps(self) -> Iterator[tuple[str, bool]]:
        """Yield what the candidate's runs could not show, and whether the baseline has that gap."""
        for seed, run in self._find_unjudged_runs().items():
            text = "; ".join([run.shortfall, *run.further_shortfalls])
            yield f"seed {seed} proves too little: {text}", self._is_shortfall_known(run)
        for run in self.candidate.runs:
            if run.has_broken_store:
                text = f"seed {run.scenario.seed} left the store unable to heal"
                yield text, any(item.has_broken_store for item in self.baseline.runs)
        if text := describe_unhealed_store(self.candidate.runs):
            yield text, bool(describe_unhealed_store(self.baseline.runs))
        for kind in sorted(self.candidate.truncated_kinds):
            text = f"a run has more {kind} than are kept in detail, so only their count is compared"
            yield text, kind in self.baseline.truncated_kinds

    def _count_compared_trials(self, seeds: Collection[int]) -> tuple[int, int]:
        """Return how many of the baseline's trials were replayed and judged, and the minimum."""
        runs = [run for seed, run in self.baseline.first_runs.items() if seed in seeds]
        judged_count = len(_list_trials(run for run in runs if not run.shortfall))
        count = len(_list_trials(runs) & _list_trials(self._judged.runs))
        return count, max(1, math.ceil(_MIN_COMPARED_FRACTION * judged_count))

    def _find_unjudged_runs(self) -> dict[int, RunTrials]:
        """Return the best run of each seed of which every run has a shortfall."""
        runs = sorted(self.candidate.runs, key=lambda run: -run.shortfall_severity)
        best = {run.scenario.seed: run for run in runs}
        return {seed: run for seed, run in best.items() if run.shortfall}

    def _is_shortfall_known(self, run: RunTrials) -> bool:
        """Return whether the baseline has such a shortfall, and not much less often."""
        # Any limit can be missed by chance, but missing evidence needs the same cause.
        known_causes = {cause for item in self.baseline.runs for cause in item.shortfall_causes}
        has_precedent = run.is_audited or run.shortfall_causes <= known_causes
        return has_precedent and self._known_severities[run.shortfall_severity]

    @cached_property
    def _known_severities(self) -> dict[int, bool]:
        results = {}
        for severity in {run.shortfall_severity for run in self.candidate.runs}:
            flags = [
                [run.shortfall_severity >= severity for run in campaign.first_runs.values()]
                for campaign in (self.candidate, self.baseline)
            ]
            is_worse = is_materially_higher(*flags) and compute_e_value(*flags) >= _DOUBTFUL_E_VALUE
            is_in_baseline = any(run.shortfall_severity >= severity for run in self.baseline.runs)
            results[severity] = is_in_baseline and not is_worse
        return results

    def _decide_family(self, family: SignatureFamily) -> Decision:
        signatures = [item for item in self.candidate.signatures if item.family == family]
        is_waived = bool(signatures) and all(map(self.candidate.is_waived, signatures))
        if is_waived and family not in self.baseline.families:
            return Decision("known", f"{family.describe_family()} is waived")
        is_new = any(map(self._is_unprecedented, signatures))
        is_new |= not signatures and family not in self.baseline.families
        status: SignatureStatus = "new" if is_new else "worse"
        e_values = self._increase.e_values[family]
        e_value = sum(e_values.values()) / self._increase.test_count
        if e_value >= _DOUBTFUL_E_VALUE:
            reason = self._describe_counts(family, max(e_values, key=e_values.__getitem__))
            return Decision(status, reason, e_value >= _SIGNIFICANT_E_VALUE)
        if is_new and family in self.baseline.families:
            *_, staleness = list_finding_metrics(next(filter(self._is_unprecedented, signatures)))
            return Decision(status, self._describe_counts(family, staleness), False)
        reason = self._describe_counts(family, FINDING_COUNT)
        if is_new or any(
            compute_superiority(*self._increase.list_rates(family, item)) >= _DOUBTFUL_SUPERIORITY
            for item in e_values.keys() & {FINDING_COUNT, TRIAL_COUNT}
        ):
            return Decision(status, reason, False)
        if outlier := self._describe_outlier(family):
            return Decision(status, outlier, False)
        return Decision("known", reason)

    def _describe_outlier(self, family: SignatureFamily) -> str:
        peak, known = self.candidate.peaks.get(family), self.baseline.peaks.get(family)
        if not (peak and known) or peak.finding_count < _MIN_OUTLIER_COUNT:
            return ""
        if peak.rate <= _OUTLIER_RATIO * known.rate:
            return ""
        return (
            f"{family.describe_family()} has {peak.finding_count:,} findings in seed {peak.seed}, "
            f"against {known.finding_count:,} in the baseline's worst run"
        )

    def _is_unprecedented(self, signature: Signature) -> bool:
        """Return whether the baseline lacks its family, or has it only 100 times less stale."""
        if self.candidate.is_waived(signature):
            return False
        if signature.family not in self.baseline.families:
            return True
        known = self.baseline.list_signatures(signature.kind)
        exponents = [i.staleness_exponent for i in known if i.staleness_exponent is not None]
        # Data that was still stale after the load can have any staleness during it.
        if not exponents or any(item.source != "read" for item in known):
            return False
        exponent = signature.staleness_exponent
        return exponent is not None and exponent > max(exponents) + 1

    def _decide_present(self, signature: Signature) -> Decision:
        decision = self._families[signature.family]
        if decision.status == "known" or self._is_unprecedented(signature):
            return decision
        e_values = self._increase.e_values[signature.family]
        strongest = max(e_values, key=e_values.__getitem__, default=None)
        if strongest in (TRIAL_COUNT, *list_finding_metrics(signature)):
            return decision._replace(status="worse")
        if self._describe_outlier(signature.family):
            seed = self.candidate.peaks[signature.family].seed
            if any(hit.seed == seed for hit in self.candidate.hits[signature]):
                return decision._replace(status="worse")
        return Decision("known", "the change is in other signatures of its kind")

    def _decide_absent(
        self, signature: Signature, decrease: RateComparison, complete: Collection[TrialKey]
    ) -> Decision:
        keys, similar = set(self.baseline.hits[signature]), self.candidate.list_signatures
        if any(keys.intersection(self.candidate.hits[item]) for item in similar(signature.kind)):
            return Decision("known", f"its sequences still cause {signature.kind}")
        remaining = {
            metric
            for item in similar(signature.kind)
            for metric in (TRIAL_COUNT, *list_finding_metrics(item))
        }
        vanished = {TRIAL_COUNT, *list_finding_metrics(signature)} - remaining
        e_value = sum(decrease.e_values[signature.family].get(item, 0) for item in vanished)
        count = len(keys.intersection(complete))
        reason = f"absent, and {count:,} of its {len(keys):,} sequence(s) ran completely"
        is_exercised = count >= _MIN_COMPARED_FRACTION * len(keys)
        is_exercised &= signature.kind not in self.candidate.truncated_kinds
        if is_exercised and e_value >= _SIGNIFICANT_E_VALUE * decrease.test_count:
            return Decision("fixed", reason)
        return Decision("not_exercised", f"{reason}, too few to show a fix")

    def _describe_counts(self, family: SignatureFamily, metric: Metric) -> str:
        texts = []
        for campaign in self.candidate, self.baseline:
            counts = campaign.list_counts(family, metric)
            hits = list(filter(None, counts))
            median = f" (median {metric.unit}: {median_high(hits):,})" if hits else ""
            texts.append(f"{len(hits):,} of {len(counts):,} seeds{median}")
        subject = f"{family.describe_family()} {metric.condition}".strip()
        return f"{subject} in {texts[0]}, against {texts[1]} in the baseline"


def describe_unhealed_store(runs: Sequence[RunTrials]) -> str:
    """A store that the first fault has broken looks like one that never heals."""
    if len(runs) < 2 or not all(run.has_only_missed_heals for run in runs):
        return ""
    return (
        f"the store healed no fault in any run, so seed {runs[0].scenario.seed} may have broken it "
        "for the later ones"
    )


def list_signature_results(gate: Gate) -> list[SignatureResult]:
    """Return the most severe first. Without a baseline, no signature has a status."""
    candidate, results = gate.candidate, []
    for signature, decision in gate.decisions.items():
        hits = candidate.hits[signature]
        result = SignatureResult(
            **structs.asdict(signature),
            finding_count=candidate.finding_counts[signature],
            waived_count=candidate.waived_counts[signature],
            trial_count=len(hits),
            baseline_trial_count=len(gate.baseline.hits[signature]),
            seeds=tuple(sorted({hit.seed for hit in hits})),
        )
        results.append(
            structs.replace(result, **decision._asdict()) if gate.baseline.runs else result
        )
    return sorted(
        results,
        key=lambda item: (SIGNATURE_STATUSES.index(item.status or "new"), -item.trial_count),
    )


def _list_trials(runs: Iterable[RunTrials]) -> set[TrialKey]:
    return {TrialKey(run.scenario.seed, trial.name) for run in runs for trial in run.trials}
