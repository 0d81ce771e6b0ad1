"""The verdict of a correct store, if the checker may have been unable to observe some deadlines."""

from benchmarks.support.scenarios import format_scenario, merge_settings
from stamphunt.judge.heal.reports import HEAL_ACCOUNTS

# The reasons for `unobserved` that each disruption explains. A location that is first queried late
# counts as `moved`.
CHECKER_OUTAGE = frozenset({"not_read", "overwritten", "unconfirmed", "moved"})
PLACEMENT_CHANGE = CHECKER_OUTAGE | {"unknown_location", "fault_on_other_server", "not_due"}
LOST_CLIENT = CHECKER_OUTAGE | {"unfenced_write"}
STALL = frozenset({"stalled"})
# Of the machine that runs a test in real time. Calls time out, and so does the wait for last reads.
OVERLOAD = PLACEMENT_CHANGE | LOST_CLIENT | STALL

REAL_TIME_SETTINGS = {"verdict": {"max_unobserved_fraction": 1, "needs_heal_per_action": False}}


def format_test_scenario(settings):
    """Return TOML for a run in real time, in which a freeze of a process can outlast any window.

    Without limits on unobserved heals, no exit code depends on the machine's load.
    `Run.wait_for_verdict` checks their reasons instead.
    """
    return format_scenario(merge_settings(REAL_TIME_SETTINGS, settings))


def list_unobserved_reasons(obligations):
    accounts = (item for name, item in obligations.items() if name in HEAL_ACCOUNTS)
    return {reason for account in accounts for reason in account["unobserved"]}


def exceeds_only_unobserved_limit(verdict, explained_reasons):
    """`verdict` is the content of verdict.json, which lists these shortfalls after all others."""
    shortfalls = [
        text
        for text in verdict["reasons"]
        if "exceeds verdict.max_unobserved_fraction" in text or text.startswith("no heal after")
    ]
    reasons = list_unobserved_reasons(verdict["obligations"])
    return (
        verdict["verdict"] == "inconclusive"
        and verdict["reasons"][0] in shortfalls
        and not any("scripted replies" in text for text in shortfalls)
        and set() < reasons <= explained_reasons
    )


def assert_passed_unless_unobserved(verdict, explained_reasons):
    """Never call it for a defective store, because it accepts `pass`."""
    context = verdict["reasons"], verdict["obligations"]
    is_unobserved = exceeds_only_unobserved_limit(verdict, explained_reasons)
    assert verdict["verdict"] == "pass" or is_unobserved, context
    assert list_unobserved_reasons(verdict["obligations"]) <= explained_reasons, context
    assert verdict["finding_count"] == verdict.get("waived_finding_count", 0), context
