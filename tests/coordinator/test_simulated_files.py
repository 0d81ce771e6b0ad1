"""Whole runs on virtual time, each with one behavior or defect that concerns scripted files."""

import itertools
import json
import math
from functools import partial
from operator import attrgetter

import pytest

from benchmarks.support.scenarios import read_json_lines
from stamphunt.audit.files import auditor
from tests.support.simulation.whole_run import file_variants
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    OPERATION_TIMEOUT,
    SPARE_SERVER,
    Case,
    StoreBehavior,
    StoreDefect,
    TimedFault,
)
from tests.support.simulation.whole_run.pool import run_breaching_cases
from tests.support.simulation.whole_run.sessions import SimulatedFileSession
from tests.support.unobserved import PLACEMENT_CHANGE, assert_passed_unless_unobserved
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

LONG_WINDOW = 9.0
MOVING = StoreBehavior(placement="extents", moves=True)
WEAK_SYNC = {"sync_reports_loss": False}
SHORT_KILL = create_fault("server", "kill", [0], 0.2, 0.3)
LOST_HOST = create_fault("client", "kill", [2], 2.0, "forever")


@pytest.fixture
def simulate_runs(tmp_path):
    def run_and_read(cases, variant=None):
        """Return each run's verdict, and its findings about scripted files."""
        cases = [case._replace(seed=index) for index, case in enumerate(cases)]
        outputs = []
        for result in run_breaching_cases(cases, variant, 3, output_directory=tmp_path):
            get_results = attrgetter("outcome", "finding_count", "obligations")
            assert get_results(result.follow_ups["check"]) == get_results(result.report), (
                result.report
            )
            assert bool(result.damage_count) == bool(result.case.defect)
            (directory,) = tmp_path.glob(f"case-{result.case.seed}-*/run")
            findings = read_json_lines(directory / "findings.jsonl")
            verdict = json.loads((directory / "verdict.json").read_text())
            outputs.append((verdict, [item for item in findings if item["script"]]))
        return outputs

    return run_and_read


def assert_outcomes(outputs, expected):
    reasons = [verdict["reasons"][0] for verdict, _ in outputs]
    assert [verdict["verdict"] for verdict, _ in outputs] == [expected] * len(outputs), reasons


def test_unrelated_fault_exempts_no_sync(simulate_runs):
    defect = StoreDefect("files", "zero_all", "all", "sync", "load", delay=4.5, count=4)
    faults = [
        create_fault("server", "command", [1], 2.0, 8.0, name="rebalance"),
        create_fault("server", "partition", [SPARE_SERVER], 0.1, 10.0),
        create_fault("server", "partition", [1], 2.0, 8.0),
        LOST_HOST,
    ]
    case = Case(0, defect=defect, load_seconds=6.0, host_count=3, contract=WEAK_SYNC)
    assert_outcomes(
        simulate_runs(case._replace(planned_faults=(SHORT_KILL, f)) for f in faults), "fail"
    )


def has_reused_name(finding):
    """Return whether the script creates the finding's name, or a parent of it, a second time."""
    name = finding["file"].split("/", 2)[2]
    steps = [step["action"].split() for step in finding["script"]["steps"]]
    return any(
        f"{name}/".startswith(f"{words[-1]}/") and words[-1] in earlier_words
        for earlier_words, words in itertools.combinations(steps, 2)
        if words[0] in ("create", "make_directory", "rename", "rename_open")
    )


def test_deleted_file_that_returns_after_a_replicas_outage_is_a_finding(simulate_runs):
    defect = StoreDefect("files", "resurrect", "all", "heal", "load", count=20)
    fault = create_fault("server", "partition", [1], 0.0, 10.5)
    [(_, findings)] = simulate_runs(
        [Case(0, defect=defect, load_seconds=10.0, contract=WEAK_SYNC, planned_faults=(fault,))]
    )
    others = [item for item in findings if item["kind"] != "unexpected_file"]
    assert len(others) < len(findings)
    # Under a name that the script reuses, the deleted file shows as the new file's wrong content.
    assert [item["summary"] for item in others if not has_reused_name(item)] == []


def test_only_a_crash_of_all_holders_exempts_a_sync_and_is_counted(simulate_runs):
    def create_case(servers, contract):
        kills = [create_fault("server", "kill", list(servers), at, 0.2) for at in (2.0, 4.5, 7.0)]
        faults = create_fault("server", "slow_disk", [0], 0.2, 1.0), *kills
        return Case(0, load_seconds=8.0, contract=contract, planned_faults=faults)

    cases = [
        (DATA_SERVERS, WEAK_SYNC),
        (DATA_SERVERS, {"sync_reports_loss": True}),
        ([0, 1], WEAK_SYNC),
    ]
    (verdict, findings), *others = simulate_runs(
        [create_case(*item) for item in cases], file_variants.lose_unsynced_data_in_a_kill
    )
    account = verdict["accounting"]["file_syncs"]
    assert findings == [] and list(account["unchecked"]) == ["crash_before_sync"]
    parts = account["checked"], account["overwritten"], account["unchecked"]["crash_before_sync"]
    assert all(parts) and sum(parts) == account["total"]
    assert_outcomes(others, "fail")


def test_lost_client_host_does_not_excuse_the_errors_of_the_others(simulate_runs):
    case = Case(0, load_seconds=8.0, host_count=3, planned_faults=(LOST_HOST | {"at": 0.1},))
    [(verdict, _)] = simulate_runs([case], file_variants.fail_every_third_sync)
    assert verdict["verdict"] == "inconclusive"
    counts = verdict["counts"]
    (reason,) = [
        text for text in verdict["reasons"] if "file steps failed or timed out outside" in text
    ]
    assert reason.startswith(f"{counts['file_steps_failed'] - counts['file_errors_excused']} of ")


@pytest.mark.parametrize(("is_own_read", "late_seconds"), [(True, 0.3), (True, 6), (False, 6)])
def test_late_reply_is_judged(simulate_runs, is_own_read, late_seconds):
    delay_seconds = OPERATION_TIMEOUT + late_seconds
    variant = partial(file_variants.corrupt_one_late_read, is_own_read, delay_seconds)
    [(_, findings)] = simulate_runs([Case(0, load_seconds=9.0)], variant)
    assert [(item["kind"], item["source"]) for item in findings] == [("corrupt_block", "read")]


def test_reply_survives_a_kill_during_a_journal_outage(simulate_runs):
    defect = StoreDefect("files", "flip", "reply", "read", "load", delay=1.0)
    faults = [TimedFault("damage", 0.5, "hang", f"files-{host}", 0.0) for host in range(2)]
    faults.append(TimedFault("damage", 0.0, "journal_outage", seconds=2.0))
    [(_, findings)] = simulate_runs([Case(0, defect=defect, timed_faults=tuple(faults))])
    assert [(item["kind"], item["source"]) for item in findings] == [("corrupt_block", "read")]


@pytest.mark.parametrize(
    "case",
    [
        Case(0, MOVING._replace(scan_moves=30)),
        Case(0, MOVING._replace(move_seconds=LONG_WINDOW / 3), load_seconds=8.0),
        Case(
            0,
            StoreBehavior(lag_seconds=0.9 * LONG_WINDOW, has_late_writes=True),
            planned_faults=(create_fault("server", "partition", [1], 2.0, 4.0),),
            load_seconds=6.0,
        ),
        Case(
            0,
            MOVING._replace(move_seconds=LONG_WINDOW / 3),
            timed_faults=(TimedFault("heal_window", LONG_WINDOW - 1, "stall", seconds=8.0),),
        ),
    ],
    ids=["moves_with_versions", "lacks_a_copy", "late_step_on_lazy_replicas", "stall"],
)
def test_copy_that_is_right_within_a_heal_window_is_no_finding(simulate_runs, case):
    variant = partial(file_variants.set_late_write_window, LONG_WINDOW)
    case = case._replace(contract={"heal_window": LONG_WINDOW})
    [(verdict, _)] = simulate_runs([case], variant)
    assert_passed_unless_unobserved(verdict, PLACEMENT_CHANGE if case.behavior.moves else set())


def test_copy_that_moves_during_every_read_is_named_as_the_cause_of_pending(simulate_runs):
    [(verdict, _)] = simulate_runs([Case(0, MOVING._replace(scan_moves=math.inf))])
    assert (verdict["verdict"], verdict["finding_count"]) == ("pending", 0)
    causes = {text.partition(".* was not audited: ")[2] for text in verdict["reasons"]}
    assert causes - {""} == {"its copies kept moving while they were read"}


def test_file_that_stays_unreadable_is_a_finding(simulate_runs):
    defect = StoreDefect("files", "unreadable", "all", "idle", "heal_window", count=3)
    cases = [
        Case(0, defect=defect, contract={"compare_replicas": False}),
        Case(0, defect=defect._replace(scope="one")),
    ]
    outputs = simulate_runs(cases, file_variants.allow_damage_after_the_drain)
    for (verdict, findings), source in zip(outputs, ["read_back", "audit"], strict=True):
        assert verdict["verdict"] == "fail"
        assert ("unreadable_block", source) in {(item["kind"], item["source"]) for item in findings}


@pytest.mark.parametrize(("lookup_count", "kinds"), [(None, ["unexpected_file"]), (2, [])])
def test_both_names_of_a_failed_rename_are_a_finding_if_they_persist(
    simulate_runs, lookup_count, kinds
):
    variant = partial(file_variants.keep_both_names_of_one_failed_rename, lookup_count)
    [(verdict, findings)] = simulate_runs([Case(0, load_seconds=12.0)], variant)
    assert [item["kind"] for item in findings] == kinds
    assert verdict["verdict"] == ("fail" if kinds else "pass")


def test_copies_are_compared_before_a_listing_repairs_them(simulate_runs):
    behavior = StoreBehavior(repairs="file", has_cached_reads=False)
    defect = StoreDefect("files", "flip", "one", "idle", "heal_window")
    outage = TimedFault("heal_window", 0.5, "reader_outage", seconds=2.0)
    cases = [Case(0, behavior, defect, 8.0, timed_faults=faults) for faults in [(), (), (outage,)]]
    assert_outcomes(simulate_runs(cases, file_variants.allow_damage_after_the_drain), "fail")


def test_copy_of_a_later_extent_is_audited(simulate_runs):
    behavior = StoreBehavior(placement="chunks", has_all_operations=True)
    defect = StoreDefect("files", "zero", "one", "sync", "load", count=20)
    variant = partial(file_variants.damage_only_beyond, 4 << 20)
    [(_, findings)] = simulate_runs([Case(0, behavior, defect, 30.0)], variant)
    audited = [item for item in findings if item["source"] == "audit"]
    assert audited and all(item["script"]["offset"] >= 4 << 20 for item in audited)


def test_late_heal_is_found_during_the_load(simulate_runs):
    fault = create_fault("server", "partition", [1], 1.0, 4.0)
    case = Case(0, StoreBehavior(heal_seconds=6 * HEAL_WINDOW), None, 15.0, planned_faults=(fault,))
    [(_, findings)] = simulate_runs([case])
    assert {item["kind"] for item in findings} == {"late_heal"}
    for item in findings:
        assert HEAL_WINDOW < item["heal_seconds"] < 8.5 and item["seconds"] < case.load_seconds
        assert [copy["server"] for copy in item["replicas"] if copy["state"] != "correct"] == [
            "server-1"
        ]
        assert [event["action"] for event in item["faults"]] == ["partition"]
        assert item["script_begin_seconds"] < item["faults"][0]["end_seconds"]


def test_listing_is_judged_for_every_script_of_the_directory(simulate_runs):
    case = Case(0, load_seconds=12.0)
    [(_, findings)] = simulate_runs([case], file_variants.omit_one_name_from_one_listing)
    assert [(item["kind"], item["source"]) for item in findings] == [("missing_file", "read")]


def test_defects_during_the_read_back_are_findings(simulate_runs):
    """Its reads damage a copy, or its wrong answer is followed by a crash of all processes."""
    defect = StoreDefect("files", "flip", "one", "read", "heal_window")
    reply_defect = defect._replace(scope="reply")
    crash = TimedFault("damage", 0.015, "crash_machine")
    cases = [Case(0, defect=defect), Case(0, defect=reply_defect, timed_faults=(crash,))]
    assert_outcomes(simulate_runs(cases), "fail")


def test_spare_server_excuses_no_error_of_a_script_without_extents(simulate_runs):
    defect = StoreDefect("files", "wrong_errno", "all", "call", "load")
    fault = create_fault("server", "kill", [SPARE_SERVER], 0.0, 6.0)
    case = Case(0, StoreBehavior(placement="chunks"), defect, 6.0, planned_faults=(fault,))
    [(_, findings)] = simulate_runs([case])
    assert [item["kind"] for item in findings] == ["unexpected_file"]


def test_waiver_does_not_cover_a_later_script_of_an_earlier_directory(simulate_runs):
    defect = StoreDefect("files", "flip", "reply", "read", "load", delay=4.0, count=20)
    fault = create_fault("server", "command", list(DATA_SERVERS), 0.2, 0.3, name="rebalance")
    waiver = {"kind": "corrupt_block", "reason": "known", "action": "command"}
    case = Case(0, defect=defect, load_seconds=6.0, planned_faults=(fault,), waivers=(waiver,))
    [(verdict, findings)] = simulate_runs([case])
    paths = [item["file"] for item in findings if item["kind"] == "corrupt_block"]
    numbers = [int(path.split("/")[2].partition(".")[0]) for path in paths]
    # Scripts 0 to 7 share a directory. Script 4 begins after the fault's heal window.
    assert any(4 <= number < 8 for number in numbers)
    assert verdict["waived_finding_count"] <= sum(number < 4 for number in numbers)


@pytest.mark.parametrize(
    ("has_cached_reads", "action"), [(True, "partition"), (False, "power_loss")]
)
def test_late_heal_is_found_during_a_fault_of_another_server(
    simulate_runs, has_cached_reads, action
):
    """With `power_loss`, an adapter without `read_cached` gets direct reads after a delay."""
    faults = (
        create_fault("server", "partition", [1], 1.0, 4.0),
        create_fault("server", action, [SPARE_SERVER], 0.5, 14.0),
    )
    behavior = StoreBehavior(heal_seconds=6 * HEAL_WINDOW, has_cached_reads=has_cached_reads)
    [(_, findings)] = simulate_runs([Case(0, behavior, None, 15.0, planned_faults=faults)])
    assert {item["kind"] for item in findings} == {"late_heal"}


def add_hidden_name_and_shrink_samples():
    list_directory = SimulatedFileSession.list_directory

    async def list_with_hidden_name(*arguments):
        return [*await list_directory(*arguments), ".hidden"]

    SimulatedFileSession.list_directory = list_with_hidden_name
    auditor._SAMPLE_SCRIPTS = 1


def test_skipped_evidence_of_every_process_is_counted_in_the_verdict(simulate_runs):
    case = Case(0, StoreBehavior(has_all_operations=True), load_seconds=15.0)
    [(verdict, _)] = simulate_runs([case], add_hidden_name_and_shrink_samples)
    assert verdict["verdict"] == "pass"
    reasons = {"foreign_name", "large_hole", "outside_sample"}
    assert set(verdict["exemptions"]) == reasons
    sampled_count = (
        verdict["counts"]["file_scripts_audited"] - verdict["exemptions"]["outside_sample"]
    )
    assert sampled_count == verdict["scenario"]["checker"]["shard_count"]
