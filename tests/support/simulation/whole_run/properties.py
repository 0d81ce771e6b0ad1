"""The properties that every simulated run must have. See `docs/internals/coordinator.md`."""

import re
from typing import NamedTuple

from stamphunt.judge.heal.reports import HEAL_ACCOUNTS
from tests.support.simulation.whole_run.cases import GLOBAL_ACTIONS, SERVER_NAMES, SPARE_SERVER
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.unobserved import (
    CHECKER_OUTAGE,
    LOST_CLIENT,
    PLACEMENT_CHANGE,
    STALL,
    exceeds_only_unobserved_limit,
    list_unobserved_reasons,
)

_FINAL_TIMEOUT_SECONDS = 20  # the default of audit.final_timeout
_MIN_FAULTED_WRITE_COUNT = 5  # the relays learn of a fault a moment after it has begun
# The kinds of finding that cannot describe a symptom.
_UNRELATED_KINDS = {
    "garbage": {"stale_read", "missing_file", "wrong_size", "late_heal"},
    "old_data": {"missing_file", "wrong_size", "late_heal"},
    "bytes": {"missing_file", "wrong_size", "late_heal"},
    "size": {"corrupt_block", "torn_block", "late_heal"},
    "name": {"corrupt_block", "torn_block", "late_heal"},
    "unreadable": {"stale_read", "torn_block", "wrong_size", "late_heal"},
    "copy_count": {"stale_read", "corrupt_block", "torn_block", "wrong_size", "late_heal"},
}
_UNREAD_COPIES_PATTERN = "are pending|not audited|cannot be read|no progress|gave up waiting"


class PropertyViolation(NamedTuple):
    result: object
    text: str


def check_cases(cases, **options):
    """Return the results of `cases`, and their violations. `options` are those of `run_cases`."""
    results = run_cases(cases, **options)
    violations = [PropertyViolation(item, find_violation(item)) for item in results]
    passes = [
        item.result
        for item in violations
        if not item.text and item.result.exposures and item.result.report.outcome == "pass"
        if not item.result.report.finding_count
        if remove_additions(item.result.case) != item.result.case
    ]
    twins = run_cases([remove_additions(item.case) for item in passes], **options) if passes else []
    for result, twin in zip(passes, twins, strict=True):
        violations.append(PropertyViolation(twin, find_violation(twin)))
        violations.append(PropertyViolation(result, _check_additions(result, twin)))
    return results, [item for item in violations if item.text]


def remove_additions(case):
    """Return `case` without its waivers, and its faults of the checker and the spare server."""
    faults = [item for item in case.planned_faults if item["role"] == "server"]
    faults = [item for item in faults if item["nodes"] != [SPARE_SERVER]]
    return case._replace(planned_faults=tuple(faults), timed_faults=(), site_faults=(), waivers=())


def find_violation(result):
    """Return the first violation of the properties 1, 2 and 4 to 6, or an empty text."""
    if result.report.outcome == "error":
        return "the run has no verdict"
    if any("internal error" in reason for reason in result.stop_reasons):
        return "a command ended with an internal error"
    if result.fault_log_errors:
        return f"5: the log misstates a fault: {result.fault_log_errors[0]}"
    checks = _check_correct_store, _check_breaches, _check_follow_ups, _check_heal_rule
    return next(filter(None, (check(result) for check in checks)), "")


def _check_heal_rule(result):
    accounts = select_heal_accounts(result.report)
    if result.heals.errors:
        return f"6: {result.heals.errors[0]}"
    if any(item["violated"] for item in accounts.values()) and not result.damage_count:
        return "6: a correct store violated an obligation"
    if (check := result.follow_ups.get("check")) and select_heal_accounts(check) != accounts:
        return "6: check has other accounts than the run"
    reasons, explained_reasons = list_unobserved_reasons(accounts), list_explained_reasons(result)
    if unexplained := sorted(reasons - explained_reasons):
        return (
            f"6: an obligation is unobserved ({unexplained[0]}), and no fault or move explains it"
        )
    if missed := [item for item in result.heals.breaches if item.address not in result.reported]:
        if not _has_checker_fault(result.case):
            return f"6: {missed[0]} got no finding without a fault of the checker"
        if not (reasons or result.report.finding_count):
            return f"6: {missed[0]} is neither a finding nor unobserved"
    return ""


def _has_checker_fault(case):
    has_planned_fault = any(fault["role"] != "server" for fault in case.planned_faults)
    return has_planned_fault or any(item.action != "stall" for item in case.list_unplanned_faults())


def list_explained_reasons(result):
    """Return the reasons for which the faults and moves of a run may leave a heal unobserved."""
    case, reasons = result.case, set()
    if _has_checker_fault(case):
        reasons |= CHECKER_OUTAGE | LOST_CLIENT | PLACEMENT_CHANGE | STALL
    if any(item.action == "stall" for item in case.list_unplanned_faults()):
        reasons |= STALL
    if result.heals.has_moved:
        reasons |= PLACEMENT_CHANGE
    return reasons


def is_passed_or_unobserved(result):
    """Return whether the verdict is that of a correct store, under the faults of this run."""
    verdict, reasons = result.report.to_verdict(), list_explained_reasons(result)
    return result.report.outcome == "pass" or exceeds_only_unobserved_limit(verdict, reasons)


def assert_passed(result):
    """Require `pass`, unless the faults or moves of the run have left too much unobserved."""
    assert is_passed_or_unobserved(result), result.report
    if check := result.follow_ups.get("check"):
        assert check.outcome == result.report.outcome, check


def select_heal_accounts(report):
    return {name: item for name, item in report.obligations.items() if name in HEAL_ACCOUNTS}


def _check_correct_store(result):
    if result.damage_count and not result.is_read_only:
        return "1: undamaged data got a finding" if result.false_findings else ""
    if any(item.finding_count for item in (result.report, *result.follow_ups.values())):
        return "1: a correct store got a finding"
    if not (is_passed_or_unobserved(result) or result.is_read_only or _exceeds_limit(result)):
        return "1: a correct store did not pass"
    return ""


def _exceeds_limit(result, reason=None):
    """Return whether the faults exceed the limit that `reason` (default: the first) names."""
    case = result.case
    outage_seconds = sum(fault.seconds for _, fault in result.injections if _blocks_audit(fault))
    # It may miss the time of a fault, or lose its count of the writes during one.
    has_lost_coordinator = any(fault["role"] == "coordinator" for fault in case.planned_faults)
    has_lost_coordinator |= any(_stops_coordinator(fault) for _, fault in result.injections)
    conditions = {
        "min_fault_fraction": has_lost_coordinator,
        _UNREAD_COPIES_PATTERN: outage_seconds >= _FINAL_TIMEOUT_SECONDS,
        "min_load_fraction": case.list_lost_hosts() and outage_seconds > case.load_seconds / 2,
        "a client host lost its last outcomes|client_host_lost": case.list_lost_hosts(),
        "the faults had no effect": has_lost_coordinator
        or result.faulted_write_count < _MIN_FAULTED_WRITE_COUNT,
    }
    reason = reason or result.report.reasons[0]
    return any(is_met and re.search(pattern, reason) for pattern, is_met in conditions.items())


def _stops_coordinator(fault):
    name = fault.site.process_kind if hasattr(fault, "site") else fault.process
    if fault.action in GLOBAL_ACTIONS:
        return fault.action in ("crash_coordinator", "crash_machine", "metadata_outage")
    return name.startswith(("coordinator", "metadata", "agent"))  # an agent is its parent


def _blocks_audit(fault):
    return fault.action in ("pause", "hang") or fault.action.endswith("_outage")


def _check_breaches(result):
    report, breaches = result.report, result.breaches
    if result.is_read_only and report.outcome == "pass":
        return "2: a store that accepts no write passed"
    if not breaches or report.outcome in ("fail", "refused"):
        return ""
    is_only_stored = all(item.source == "stored" for item in breaches)
    if is_only_stored and _has_unreadable_copies(result):
        return ""
    subject = f"{result.case.defect.subject}, {breaches[0].source}"
    if not report.finding_count:
        return f"2: a breach ({subject}) got no finding, and the verdict {report.outcome}"
    if report.outcome == "pass" and not all(_may_be_waived(result, item) for item in breaches):
        return f"3: a waiver that does not match hid a breach ({subject})"
    return ""


def _has_unreadable_copies(result):
    """A second exceeded limit turns `pending` into `inconclusive`, which keeps both reasons."""
    report = result.report
    is_pending = report.outcome == "pending" or (
        report.outcome == "inconclusive"
        and any(
            re.search(_UNREAD_COPIES_PATTERN, reason) and _exceeds_limit(result, reason)
            for reason in report.reasons
        )
    )
    return is_pending and _exceeds_limit(result)


def _may_be_waived(result, breach):
    return any(_may_match(result, waiver, breach) for waiver in result.case.waivers)


def _may_match(result, waiver, breach):
    if waiver["kind"] in _UNRELATED_KINDS[breach.symptom]:
        return False
    if waiver["kind"] == "stale_read" and breach.source == "stored":
        return False
    is_read_path = result.case.defect.scope == "reply"
    if is_read_path and not {"audit", "stored_bytes"}.isdisjoint(waiver.values()):
        return False
    is_for_reads = "max_staleness" in waiver or {"read", "read_path"} & set(waiver.values())
    if breach.source == "stored" and is_for_reads:
        return False
    # Any server may be the one that was to get a missing copy.
    servers = range(len(SERVER_NAMES)) if breach.symptom == "copy_count" else breach.servers
    return "action" not in waiver or any(
        fault.action == waiver["action"] and breach.write_time < fault.healed_time
        for fault in result.fault_periods
        if fault.node in [("server", item) for item in servers]
    )


def _check_additions(result, twin):
    """`result` passed with stored damage. `twin` is the same case without the additions."""
    is_same_damage = twin.exposures and twin.exposures <= result.exposures
    if twin.report.outcome == "fail" and is_same_damage:
        return "3: an unrelated fault or waiver turned fail into pass"
    return ""


def _check_follow_ups(result):
    # New reads and moves of waived damage may give findings that the waiver does not cover.
    has_waived_damage = any(item.source == "stored" for item in result.breaches)
    # A lost client host returns after the run, with the replies that it has saved.
    has_new_evidence = has_waived_damage or result.has_lost_breach
    for name, report in result.follow_ups.items():
        is_excused = name != "check" and has_new_evidence and report.finding_count
        if name == "continue" and report.outcome == "refused":  # as documented
            is_excused = result.follow_ups.get("verify", result.report).outcome == "fail"
        if report.outcome != result.report.outcome and not is_excused:
            return f"4: {name} says {report.outcome} after {result.report.outcome}"
    return ""
