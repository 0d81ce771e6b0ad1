"""`stamphunt update`, and listed faults that fall due in an outage, in whole simulated runs."""

import asyncio
import contextvars
import json
import tomllib
from functools import partial

import pytest

from benchmarks.support.scenarios import merge_settings, read_json_lines
from stamphunt.agent.protocol import UPDATE_SCENARIO, UpdateRequest
from stamphunt.deployment.queries import call_until_answered
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.runtime.disk import Disk
from stamphunt.targets.registry import load_adapter
from tests.support.simulation.loop import Process
from tests.support.simulation.whole_run.cases import Case, StoreDefect, TimedFault
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.properties import assert_passed
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

WRONG_REPLY = StoreDefect("blocks", "flip", "reply", "read", "load", delay=0.5, count=3)
WAIVER = {"kind": "corrupt_block", "source": "read", "reason": "known"}


def send_update(phase, delay, settings, next_defect=None):
    """Make each run get the request of `stamphunt update`, `delay` after the begin of `phase`."""
    begin_phase = SimulatedRun._begin_phase

    async def call_coordinator(run):
        await asyncio.sleep(delay)
        table = merge_settings(run._case.build_scenario(), settings)
        scenario = convert_scenario(table, lambda name: load_adapter(name).options_type)
        context = run._machine._run.create_context("query-0", Disk(run._directory), None)
        await call_until_answered(UPDATE_SCENARIO, UpdateRequest("test", scenario), context)
        if next_defect:
            run._store.defect._defect = next_defect
            run._store.defect.enable_defect()

    def begin_and_update(run, name):
        if name == phase and name not in run._phases:
            context = contextvars.Context().run(Process, run._loop, "query-0").context.copy()
            run._update_task = run._loop.create_task(call_coordinator(run), context=context)
        begin_phase(run, name)

    SimulatedRun._begin_phase = begin_and_update


def simulate_run(directory, case, *update):
    """Return the result, and the output directory."""
    patch = partial(send_update, *update) if update else None
    (result,) = run_cases([case], patch, output_directory=directory)
    return result, next(directory.glob("case-*/run"))


def read_verdict(directory):
    return json.loads((directory / "verdict.json").read_text())


def list_planned_faults(verdict):
    """Return the action and the load seconds of each planned fault that took effect."""
    begin_seconds = verdict["phase_begin_seconds"]["load"]
    return [
        (event["action"], event["applied_seconds"] - begin_seconds)
        for event in verdict["faults"]
        if event["planned"] and event["confirmed"] and not event["is_late"]
    ]


@pytest.mark.parametrize(
    ("phase", "delay", "crashes"),
    [
        ("load", 2.5, ()),
        ("load", 2.5, (TimedFault("load", 3.5, "crash_machine"),)),
        ("heal_window", 0.5, ()),
        ("final_audit", 0.0, ()),
    ],
)
def test_added_waiver_makes_a_failing_run_pass(tmp_path, phase, delay, crashes):
    follow_ups = "check", "verify"
    case = Case(1, defect=WRONG_REPLY, load_seconds=5, timed_faults=crashes, follow_ups=follow_ups)
    result, directory = simulate_run(tmp_path, case, phase, delay, {"waivers": [WAIVER]})
    assert_passed(result)
    assert {item.outcome for item in result.follow_ups.values()} == {result.report.outcome}
    verdict = read_verdict(directory)
    assert verdict["waived_finding_count"] == verdict["finding_count"] > 0
    (update,) = verdict["scenario_updates"]
    first_finding = read_json_lines(directory / "findings.jsonl")[0]
    assert first_finding["seconds"] < update["seconds"]
    assert first_finding["waiver"] == "known"
    for report in result.report, result.follow_ups["check"]:
        assert any("added waiver" in reason for reason in report.reasons)
    for name in "report.html", "junit.xml":
        assert "added waiver" in (directory / name).read_text()


def test_second_defect_still_fails_the_run(tmp_path):
    case = Case(1, defect=WRONG_REPLY, load_seconds=5)
    update = "load", 2.5, {"waivers": [WAIVER]}, WRONG_REPLY._replace(damage="zero", count=10)
    result, directory = simulate_run(tmp_path, case, *update)
    verdict = read_verdict(directory)
    assert 0 < verdict["waived_finding_count"] < verdict["finding_count"]
    assert (result.report.outcome, result.follow_ups["check"].outcome) == ("fail", "fail")


def test_removed_waiver_no_longer_covers_earlier_findings(tmp_path):
    case = Case(1, defect=WRONG_REPLY, load_seconds=5, waivers=(WAIVER,))
    result, directory = simulate_run(tmp_path, case, "load", 2.5, {"waivers": []})
    assert read_verdict(directory)["scenario_updates"]
    assert (result.report.outcome, result.follow_ups["check"].outcome) == ("fail", "fail")


@pytest.mark.parametrize("crashes", [(), (TimedFault("load", 6, "crash_machine"),)])
def test_new_rate_duration_and_faults_take_effect(tmp_path, crashes):
    kill = create_fault("server", "kill", [0], 1, 0.5, every=2)
    pause = create_fault("server", "pause", [1], 1, 0.3, every=4)
    case = Case(1, load_seconds=6, planned_faults=(kill,), timed_faults=crashes, has_files=False)
    settings = {"duration": 14, "workload": {"block_writes_per_second": 600}, "faults": [pause]}
    result, directory = simulate_run(tmp_path, case, "load", 4, settings)
    assert_passed(result)
    assert result.fault_log_errors == []
    verdict = read_verdict(directory)
    faults = [(action, round(seconds)) for action, seconds in list_planned_faults(verdict)]
    assert faults == [("kill", 1), ("kill", 3), ("pause", 5), ("pause", 9), ("pause", 13)]
    assert not [text for text in verdict["warnings"] if "coordinator-0" in text]
    begins = verdict["phase_begin_seconds"]
    assert begins["drain"] - begins["load"] == pytest.approx(14, abs=0.5)
    samples = read_json_lines(directory / "samples.jsonl")
    rates = [
        s["block_writes_per_second"] for s in samples if 9 < s["seconds"] - begins["load"] < 14
    ]
    assert sum(rates) / len(rates) == pytest.approx(600, rel=0.2)
    assert tomllib.loads((directory / "replay.toml").read_text())["duration"] == 14


def test_generator_can_be_added(tmp_path):
    settings = {"fault_generator": {"actions": ["kill"]}}
    result, directory = simulate_run(tmp_path, Case(1, load_seconds=6), "load", 1, settings)
    assert result.report.outcome == "pass", result.report.reasons
    assert {action for action, _ in list_planned_faults(read_verdict(directory))} == {"kill"}


@pytest.mark.parametrize(
    "outage",
    [
        TimedFault("load", 1.5, "pause", "coordinator-0", seconds=8),
        TimedFault("load", 1.5, "metadata_outage", seconds=8),
    ],
    ids=["coordinator", "metadata"],
)
def test_listed_faults_follow_an_outage_that_lasts_beyond_the_load(tmp_path, outage):
    faults = (
        create_fault("server", "kill", [0], 3, 0.5, every=2),
        create_fault("server", "pause", [1], 4, 0.5),
    )
    case = Case(1, load_seconds=6, planned_faults=faults, timed_faults=(outage,), has_files=False)
    result, directory = simulate_run(tmp_path, case)
    assert result.report.outcome == "pass", result.report.reasons
    actions, times = zip(*list_planned_faults(read_verdict(directory)), strict=True)
    assert actions == ("kill", "pause", "kill")
    assert times[0] > 9
    assert [time - times[0] for time in times] == pytest.approx([0, 1, 2], abs=0.3)
