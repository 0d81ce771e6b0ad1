import time

import pytest

from stamphunt.audit.observer.budget import WorkBudget


def list_fractions(monkeypatch, budget, run_pass):
    fractions = []
    for step in range(500):
        monkeypatch.setattr(time, "monotonic", lambda now=100 + step / 4: now)
        fractions.append(budget.update_fraction())
        run_pass(fractions[-1])
    return fractions


@pytest.mark.parametrize(("lag_seconds", "is_full"), [(0.9, True), (1.1, False)])
def test_sample_shrinks_long_before_the_judge_lag_pauses_the_load(lag_seconds, is_full):
    assert (WorkBudget(lambda: lag_seconds, max_judge_lag=5).update_fraction() == 1) == is_full


@pytest.mark.parametrize(("pass_seconds", "expected"), [(0.01, 1), (0.125, 0.3), (1, 0.0375)])
def test_expensive_samples_get_a_fixed_share_of_the_time(monkeypatch, pass_seconds, expected):
    budget = WorkBudget(lambda: 0, max_judge_lag=5)
    fractions = list_fractions(monkeypatch, budget, lambda f: budget.add_work(f * pass_seconds))
    assert sum(fractions[100:]) / 400 == pytest.approx(expected, rel=0.1)


def test_sample_follows_the_speed_of_the_scanners(monkeypatch):
    budget = WorkBudget(lambda: 0, max_judge_lag=5)
    fractions = list_fractions(
        monkeypatch, budget, lambda f: f > 0.1 and budget.record_slow_reply()
    )
    assert min(fractions[10:]) >= 0.05 and max(fractions[10:]) <= 0.12
