import time

import pytest

from stamphunt.audit.observer.budget import WorkBudget


@pytest.mark.parametrize(("lag_seconds", "is_allowed"), [(0.9, True), (1.1, False)])
def test_no_pass_starts_long_before_the_judge_lag_pauses_the_load(lag_seconds, is_allowed):
    assert WorkBudget(lambda: lag_seconds, max_judge_lag=5).allows_pass() == is_allowed


@pytest.mark.parametrize(("pass_seconds", "expected"), [(0.01, 500), (0.1, 150)])
def test_expensive_passes_get_a_fixed_share_of_the_time(monkeypatch, pass_seconds, expected):
    budget, pass_count = WorkBudget(lambda: 0, max_judge_lag=5), 0
    for step in range(500):
        monkeypatch.setattr(time, "monotonic", lambda now=100 + step / 5: now)
        if budget.allows_pass():
            budget.add_work(pass_seconds)
            pass_count += 1
    assert pass_count == pytest.approx(expected, abs=6)
