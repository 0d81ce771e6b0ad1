"""The gate's decisions on constructed trials."""

import itertools
import random
from collections import Counter
from statistics import fmean

import pytest

from stamphunt.faults.generator.sequence import FaultSequence
from stamphunt.model.campaign import CampaignSettings
from stamphunt.model.fault_settings import FaultGeneratorSettings, FaultSettings
from stamphunt.model.findings import FindingKind
from stamphunt.model.scenario import Scenario
from stamphunt.model.signature import Signature
from stamphunt.release.gate import Gate
from stamphunt.release.planning import list_extra_runs, list_replays
from stamphunt.release.significance import compute_e_value
from stamphunt.release.trials import NO_FAULT, RunTrials, SignatureCount, Trial

NAMES = [f"s{number}" for number in range(12)]
TEMPLATE = FaultSequence((FaultSettings(id="1", action="kill", nodes=[0]),), 3)


def create_signature(kind="lost_write", actions=("kill",), **fields):
    return Signature(kind=FindingKind(kind), source="read", fault_actions=actions, **fields)


LOSS = create_signature()


def create_run(seed, names=NAMES, hits=(), signature=LOSS, count=1, waived_count=0, **fields):
    """`hits` are the indexes of the trials with `count` findings of `signature`."""
    trials = [
        Trial(name, True, [SignatureCount(signature, count, waived_count)] * (index in hits))
        for index, name in enumerate(names)
    ]
    return RunTrials(
        scenario=Scenario(seed=seed, fault_generator=FaultGeneratorSettings()),
        templates={name: TEMPLATE for name in names if name != NO_FAULT},
        trials=trials,
        finding_counts={signature.kind: count * len(hits)} if hits else {},
        **fields,
    )


def create_runs(run_count=8, **options):
    return [create_run(seed, **options) for seed in range(1, run_count + 1)]


def decide_gate(candidate, baseline, signature=LOSS):
    gate = Gate(candidate, baseline)
    outcome, _ = gate.decide_outcome({run.scenario.seed for run in baseline})
    return outcome, gate.decisions[signature].status if signature in gate.decisions else None


def get_next_run_name(candidate, baseline):
    plans = list_extra_runs(Gate(candidate, baseline), CampaignSettings(seed_ranges=[(1, 8)]))
    return next((plan.name for plan in plans), None)


@pytest.mark.parametrize("values", [range(8), [0, 0, 0, 0, 1, 1, 5, 5000], [3] * 8])
def test_e_value_has_a_mean_of_1_over_all_assignments_of_the_runs(values):
    e_values = [
        compute_e_value(
            [values[i] for i in chosen], [values[i] for i in range(8) if i not in chosen]
        )
        for chosen in itertools.combinations(range(8), 3)
    ]
    assert fmean(e_values) == pytest.approx(1)
    assert e_values[-1] == pytest.approx(max(e_values))


def test_replay_has_the_sequences_of_the_first_run_of_a_selected_seed():
    gate = Gate([], [*create_runs(), create_run(2, ["other"])])
    [plan] = list_replays(gate, CampaignSettings(seed_ranges=[(2, 2), (9, 9)]))
    assert (plan.name, list(plan.templates)) == ("seed-2", NAMES)


def test_new_kind_never_passes_and_fails_once_the_baseline_cannot_have_missed_it():
    torn = create_signature("torn_block")
    baseline = create_runs(hits=[0])
    candidate = [*baseline, create_run(20, hits=[3], signature=torn)]
    assert decide_gate(candidate, baseline, torn) == ("inconclusive", "new")
    assert get_next_run_name(candidate, baseline) == "seed-9"
    assert get_next_run_name(baseline, baseline) is None
    candidate += [create_run(seed, hits=[0]) for seed in range(21, 60)]
    assert decide_gate(candidate, baseline, torn) == ("inconclusive", "new")
    frequent = create_runs(hits=[3], signature=torn)
    assert decide_gate(frequent, baseline, torn) == ("fail", "new")
    assert decide_gate(frequent, baseline[:1], torn) == ("inconclusive", "new")


@pytest.mark.parametrize("names", [NAMES, [NO_FAULT] * 12])
@pytest.mark.parametrize("waived_count", [0, 1])
def test_more_frequent_defect_is_worse_even_if_waived(names, waived_count):
    baseline = create_runs(names=names, hits=[0], waived_count=waived_count)
    for hits, expected in (range(10), ("fail", "worse")), ([5], ("pass", "known")):
        candidate = create_runs(names=names, hits=hits, waived_count=waived_count)
        assert decide_gate(candidate, baseline) == expected


def test_further_runs_of_a_seed_are_no_evidence_of_a_higher_rate():
    baseline = create_runs(hits=[0])
    assert decide_gate(baseline + create_runs(hits=range(12)), baseline) == ("pass", "known")


def test_one_event_with_many_findings_neither_fails_nor_passes():
    baseline = create_runs(hits=[0])
    candidate = [*baseline[:7], create_run(8, hits=[1], count=5000)]
    assert decide_gate(candidate, baseline) == ("inconclusive", "worse")
    assert decide_gate(baseline, candidate) == ("pass", "known")


def test_defect_of_every_trial_is_worse_by_its_count():
    baseline, candidate = (create_runs(hits=range(12), count=count) for count in (2, 20))
    assert decide_gate(candidate, baseline) == ("fail", "worse")


def test_worse_runs_that_are_too_few_for_a_test_neither_pass_nor_fail():
    baseline, candidate = create_runs(2, hits=[0]), create_runs(2, hits=range(12))
    assert decide_gate(candidate, baseline) == ("inconclusive", "worse")


def test_known_kind_is_worse_after_faults_that_were_harmless_in_the_baseline():
    baseline = create_runs(hits=[0], signature=create_signature(actions=("fill_disk",)))
    assert decide_gate(create_runs(hits=[3]), baseline) == ("fail", "worse")
    assert decide_gate([*baseline, create_run(9, hits=[3])], baseline) == ("pass", "known")


def test_kind_that_the_baseline_has_only_for_blocks_is_new_for_scripted_files():
    baseline, scripted = create_runs(hits=[0]), create_signature(is_scripted=True)
    candidate = [*baseline, create_run(9, hits=[3], signature=scripted)]
    assert decide_gate(candidate, baseline, scripted) == ("inconclusive", "new")


def test_much_staler_read_is_new():
    brief, long = (create_signature("stale_read", (), staleness_exponent=n) for n in (-2, 1))
    baseline, candidate = (create_runs(hits=[0], signature=item) for item in (brief, long))
    assert decide_gate(candidate, baseline, long) == ("fail", "new")
    assert decide_gate([candidate[0], *baseline[1:]], baseline, long) == ("inconclusive", "new")


def test_fix_needs_enough_complete_trials_of_the_failing_sequences():
    baseline = create_runs(hits=[0])
    assert decide_gate(create_runs(), baseline) == ("pass", "fixed")
    assert decide_gate(create_runs(), [baseline[0], *create_runs()[1:]])[1] == "not_exercised"
    incomplete = create_runs()
    for run in incomplete:
        run.trials[0].is_complete = False
    for candidate in (
        create_runs(1),
        incomplete,
        create_runs(names=NAMES[1:]),
        create_runs(16)[8:],
        create_runs(shortfall="the final audit has not finished"),
    ):
        assert decide_gate(candidate, baseline)[1] == "not_exercised"
    variant = create_run(1, hits=[0], signature=create_signature(wrong_replica_count=3))
    assert decide_gate([*create_runs(), variant], baseline) == ("pass", "known")


def test_findings_without_detail_are_compared_and_prevent_a_fix():
    baseline, candidate = create_runs(hits=[0]), create_runs(hits=[0])
    undetailed = create_runs()
    for run in *candidate, undetailed[0]:
        run.finding_counts, run.truncated_kinds = {LOSS.kind: 5000}, [LOSS.kind]
    assert decide_gate(candidate, baseline) == ("fail", "worse")
    assert decide_gate(undetailed, baseline) == ("inconclusive", "not_exercised")
    assert decide_gate(undetailed, create_runs())[0] == "inconclusive"


@pytest.mark.parametrize(
    "gap", [{"shortfall": "the store served no read"}, {"truncated_kinds": [LOSS.kind]}]
)
def test_run_that_could_not_be_judged_is_never_silent(gap):
    baseline = create_runs(4, hits=[0])
    candidate = [*baseline[:3], create_run(4, hits=[0], **gap)]
    assert decide_gate(candidate, baseline)[0] == "inconclusive"
    outcome, reasons = Gate(candidate, candidate).decide_outcome({1, 2, 3, 4})
    assert outcome == "pass" and reasons[1].startswith("as in the baseline")


def test_seed_with_a_shortfall_is_retried_until_it_is_judged():
    baseline = create_runs()
    candidate = [create_run(1, shortfall="the store served no read"), *baseline[1:]]
    assert get_next_run_name(candidate, baseline) == "seed-1-retry-1"
    candidate.append(create_run(1))
    assert get_next_run_name(candidate, baseline) is None
    assert decide_gate(candidate, baseline) == ("pass", None)


@pytest.mark.parametrize(("unaudited_count", "expected"), [(1, "pass"), (8, "inconclusive")])
def test_rare_shortfall_of_the_baseline_excuses_no_frequent_one(unaudited_count, expected):
    runs = create_runs(20)
    unaudited = create_runs(20, shortfall="the final audit has not finished", is_audited=False)
    candidate = unaudited[:unaudited_count] + runs[unaudited_count:]
    assert decide_gate(candidate, unaudited[:1] + runs[1:])[0] == expected


def test_slow_baseline_does_not_excuse_an_unfinished_audit():
    *runs, _ = create_runs(4)
    slow = create_run(4, shortfall="below verdict.min_load_fraction")
    unaudited = create_run(4, shortfall="the final audit has not finished", is_audited=False)
    assert decide_gate([*runs, unaudited], [*runs, slow])[0] == "inconclusive"


@pytest.mark.parametrize(
    ("cause", "expected"),
    [
        ("b has not come back from pause", "pass"),
        ("a cannot be read: Input/output error", "inconclusive"),
        ("the placement query failed for some of their extents", "inconclusive"),
    ],
)
def test_pending_blocks_need_the_same_cause_in_the_baseline(cause, expected):
    *runs, _ = create_runs(4)
    candidate, baseline = (
        [*runs, create_run(4, shortfall=f"9 replica blocks are pending: {text}", is_audited=False)]
        for text in (cause, "a has not come back from kill")
    )
    assert decide_gate(candidate, baseline)[0] == expected


def test_gate_that_replayed_little_does_not_pass():
    assert decide_gate(create_runs()[:1], create_runs()) == ("inconclusive", None)
    unjudged = create_runs(shortfall="the store served no read")
    assert decide_gate(unjudged, unjudged) == ("inconclusive", None)


def simulate_gate(generator, seed_count, factor, spread):
    """Each seed and each run multiplies the rate by a lognormal factor with the sigma `spread`.

    The gate looks after each run, and adds up to 12 seeds.
    """
    rates = [0.1 * generator.lognormvariate(0, spread) for _ in range(seed_count + 12)]

    def simulate_run(seed, factor):
        chance = 1 - 0.5 ** (rates[seed] * factor * generator.lognormvariate(0, spread))
        return create_run(seed, hits=[i for i in range(12) if generator.random() < chance])

    baseline, candidate = [simulate_run(seed, 1) for seed in range(seed_count)], []
    for seed in range(len(rates)):
        candidate.append(simulate_run(seed, factor))
        gate = Gate(candidate, baseline)
        is_settled = len(candidate) >= seed_count and not gate.needs_more_seeds
        if is_settled or gate.decide_outcome(())[0] == "fail":
            break
    return decide_gate(candidate, baseline)


@pytest.mark.parametrize("seed_count", [1, 2, 4, 8])
@pytest.mark.parametrize("spread", [0.3, 2.0])
def test_unchanged_store_is_rarely_worse_or_fixed_at_any_baseline_size(seed_count, spread):
    generator = random.Random(1)
    counts = Counter(x for _ in range(200) for x in simulate_gate(generator, seed_count, 1, spread))
    assert counts["fail"] <= 4 and counts["fixed"] <= 1, counts


def test_unchanged_store_passes_and_tenfold_rate_fails():
    generator = random.Random(1)
    unchanged = Counter(simulate_gate(generator, 6, 1, 0.3) for _ in range(200))
    assert sum(n for (outcome, _), n in unchanged.items() if outcome == "pass") >= 190, unchanged
    frequent = Counter(simulate_gate(generator, 6, 10, 0.3)[0] for _ in range(50))
    assert frequent["fail"] >= 48, frequent


def test_waiver_accepts_a_defect_that_the_baseline_lacks():
    assert decide_gate(create_runs(hits=[0], waived_count=1), create_runs()) == ("pass", "known")
    partly_waived = create_runs(hits=[0], count=2, waived_count=1)
    assert decide_gate(partly_waived, create_runs()) == ("fail", "new")


def test_second_baseline_accepts_a_defect_in_either_order():
    clean, found = create_runs(), create_runs(hits=[0], baseline_index=1)
    for baseline in clean + found, found + clean:
        assert decide_gate(create_runs(hits=[0]), baseline) == ("pass", "known")
        assert decide_gate(create_runs(hits=range(12)), baseline) == ("fail", "worse")


@pytest.mark.parametrize(
    ("count", "is_retry", "expected"),
    [
        (2945, False, ("inconclusive", "worse")),
        (2945, True, ("inconclusive", "worse")),
        (190, False, ("pass", "known")),
    ],
)
def test_one_run_far_beyond_the_baselines_worst_is_not_known(count, is_retry, expected):
    baseline = create_runs(hits=[0], count=20)
    candidate = [*baseline, create_run(1 if is_retry else 9, hits=[0], count=count)]
    assert decide_gate(candidate, baseline) == expected


def test_seed_that_breaks_the_store_passes_only_if_one_of_the_baseline_did():
    healthy = create_runs(hits=[0])
    broken = [*healthy, create_run(9, hits=[0], has_broken_store=True)]
    assert decide_gate(broken, healthy)[0] == "inconclusive"
    assert decide_gate(broken, broken)[0] == "pass"


@pytest.mark.parametrize(
    ("kind", "waived_count", "expected"),
    [("lost_write", 0, "pass"), ("corrupt_block", 1, "pass"), ("corrupt_block", 0, "inconclusive")],
)
def test_control_run_rules_out_pass_only_with_a_new_kind(kind, waived_count, expected):
    runs = create_runs(hits=[0])
    control = create_run(1, hits=[0], signature=create_signature(kind), waived_count=waived_count)
    assert Gate(runs, runs).decide_outcome(range(1, 9), [control])[0] == expected


@pytest.mark.parametrize(("is_in_baseline", "expected"), [(False, "inconclusive"), (True, "pass")])
def test_store_that_healed_no_fault_may_be_broken_by_the_first(is_in_baseline, expected):
    baseline = create_runs(hits=[0], has_only_missed_heals=is_in_baseline)
    assert decide_gate(create_runs(hits=[0], has_only_missed_heals=True), baseline)[0] == expected
