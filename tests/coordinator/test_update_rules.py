"""What `stamphunt update` accepts, and the scenario that follows from its records."""

import re
import tomllib

import pytest

from benchmarks.support.scenarios import merge_settings
from stamphunt.coordinator.update_rules import RunProgress, plan_update
from stamphunt.deployment.plan import plan_run
from stamphunt.faults.replay import format_replay
from stamphunt.findings.verdict import count_planned_writes
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import count_due_faults
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.model.scenario_update import ScenarioUpdate, apply_updates
from stamphunt.targets.registry import load_adapter

KILL = {"action": "kill", "every": 10, "duration": 1}
WAIVER = {"kind": "stale_read", "reason": "known"}
FIRST = {
    "duration": 100,
    "disk_faults": "emulated",
    "workload": {"block_writes_per_second": 100},
    "faults": [KILL],
}


def convert_table(table):
    return convert_scenario(table, lambda name: load_adapter(name).options_type)


class UpdatedRun:
    def __init__(self, **settings):
        self._table = merge_settings(FIRST, settings)
        self._spec = plan_run(convert_table(self._table), None)
        self.updates = []

    def update(
        self, load_seconds, settings, begun_counts=None, has_load_ended=False, **progress_values
    ):
        table = merge_settings(self._table, settings)
        record = ScenarioUpdate(
            id=f"u{len(self.updates)}",
            seconds=load_seconds,
            unix_seconds=0,
            load_seconds=load_seconds,
            changes=[],
        )
        progress = RunProgress(load_seconds, has_load_ended, begun_counts or {}, **progress_values)
        update = plan_update(self._spec, self.updates, convert_table(table), progress, record)
        self._table = table
        self.updates += [update] if update else []
        return update

    @property
    def scenario(self):
        scenario = apply_updates(self._spec, self.updates).scenario
        replayed = convert_table(tomllib.loads(format_replay(scenario, [])))
        assert (replayed.faults, replayed.workload) == (scenario.faults, scenario.workload)
        return scenario


@pytest.mark.parametrize(
    ("settings", "key"),
    [
        ({"contract": {"heal_window": 60}}, "contract.heal_window"),
        ({"contract": {"consistency": "regular"}}, "contract.consistency"),
        ({"verdict": {"min_fault_fraction": 0}}, "verdict.min_fault_fraction"),
        ({"seed": 2}, "seed"),
        ({"target": {"server_count": 7}}, "target.server_count"),
        ({"workload": {"client_count": 8}}, "workload.client_count"),
        ({"workload": {"files": {}}}, "workload.files."),
        ({"workload": {"phases": [{"at": 150}]}, "duration": 200}, "workload.phases"),
        ({"workload": {"block_writes_per_second": 0}}, "workload.block_writes_per_second"),
        ({"workload": {"block_writes_per_second": 1001}}, "workload.block_writes_per_second"),
        ({"faults": [KILL | {"heal_window": 60}]}, "faults[0].heal_window"),
        ({"faults": [KILL, {"at": 20}]}, "faults[1].at"),
        ({"faults": [KILL, {"at": 30, "nodes": [99]}]}, "faults[1].nodes"),
        ({"faults": [KILL, {"at": 1, "phase": "prefill"}]}, "faults[1].phase"),
        ({"faults": [KILL | {"action": "power_loss"}]}, "faults[0].action"),
        ({"faults": [KILL | {"action": "partition"}]}, "faults[0].action"),
        ({"faults": [KILL | {"action": "corrupt_disk"}]}, "faults[0].action"),
        ({"faults": [KILL | {"action": "wipe_disk", "role": "checker"}]}, "faults[0].action"),
        ({"fault_generator": {"actions": ["kill", "power_loss"]}}, "fault_generator.actions"),
        (
            {"fault_generator": {"actions": ["kill"], "wipe_heal_window": 60}},
            "fault_generator.wipe_heal_window",
        ),
    ],
)
def test_refused_change_names_its_key(settings, key):
    with pytest.raises(ConfigurationError, match=re.escape(key)):
        UpdatedRun().update(25, settings)


@pytest.mark.parametrize("action", ["power_loss", "partition", "corrupt_disk"])
def test_fault_is_accepted_if_the_run_began_with_one_of_its_kind(action):
    fault = {"action": action, "at": 1, "heal_window": 60}
    run = UpdatedRun(faults=[fault])
    assert len(run.update(25, {"faults": [fault, fault | {"at": 30}]}).added_faults) == 1


def test_same_scenario_gives_no_record_also_after_an_update():
    run = UpdatedRun()
    assert run.update(5, {}) is None
    settings = {"duration": 200, "workload": {"block_writes_per_second": 50}, "waivers": [WAIVER]}
    assert len(run.update(6, settings | {"faults": [KILL | {"every": 7}]}).changes) == 5
    assert run.update(7, {}) is None


def test_only_waivers_change_after_the_load():
    run = UpdatedRun()
    with pytest.raises(ConfigurationError, match="duration cannot change after the load"):
        run.update(100, {"duration": 200}, has_load_ended=True)
    update = run.update(100, {"waivers": [WAIVER]}, has_load_ended=True)
    assert update.changes == ['added waiver {kind = "stale_read", reason = "known"}']
    assert run.update(100, {"waivers": []}, has_load_ended=True).changes[0].startswith("removed")
    assert run.scenario.waivers == []


def test_planned_writes_follow_each_rate_and_phase_for_its_own_time():
    run = UpdatedRun(workload={"phases": [{"at": 50, "rate_multiplier": 2, "files": [0, 0]}]})
    run.update(20, {"workload": {"block_writes_per_second": 300}})
    run.update(60, {"workload": {"block_writes_per_second": 10}})
    workload = run.scenario.workload
    expected = 20 * 100 + 30 * 300 + 10 * 600 + 40 * 20
    assert count_planned_writes(workload, 100) == pytest.approx(expected)
    assert workload.phases[-1].files == (0, 0)


def test_changed_table_counts_with_its_old_period_before_the_update_and_its_new_one_after():
    run = UpdatedRun()
    run.update(25, {"faults": [KILL | {"every": 20}]}, {0: 2})
    run.update(65, {"faults": [KILL | {"every": 30}]}, {0: 2, 1: 2})
    faults = run.scenario.faults
    assert [(fault.at, fault.max_count) for fault in faults] == [(None, 2), (40, 2), (90, None)]
    assert count_due_faults(faults, {"load": 100}) == 5


def test_table_follows_the_changed_table_that_times_it():
    first, second = {"id": "first", "at": 50}, {"after_end_of": "first"}
    run = UpdatedRun(faults=[first, second])
    run.update(25, {"faults": [first | {"at": 60}, second]})
    assert [(item.id, item.after_end_of, item.max_count) for item in run.scenario.faults] == [
        ("first-u0", "", 0),
        ("", "first-u0", 0),
        ("first", "", None),
        ("", "first", None),
    ]


def test_duration_that_has_passed_ends_the_load_at_once_and_drops_what_was_to_come():
    run = UpdatedRun(workload={"phases": [{"at": 50}]}, faults=[KILL, {"at": 90}])
    run.update(25, {"duration": 20, "workload": {"phases": []}, "faults": [KILL]}, {0: 2})
    assert (run.scenario.duration, run.scenario.workload.phases) == (25, [])
    assert count_due_faults(run.scenario.faults, {"load": 25}) == 2


def test_oversized_update_is_refused():
    with pytest.raises(ConfigurationError, match="over the limit"):
        UpdatedRun().update(25, {"faults": [{"at": 30 + index / 100} for index in range(1000)]})


def test_duration_is_fixed_once_a_file_is_read_only():
    run = UpdatedRun()
    assert run.update(50, {"workload": {"block_writes_per_second": 7}}, has_read_only_files=True)
    with pytest.raises(ConfigurationError, match="duration cannot change once"):
        run.update(50, {"duration": 200}, has_read_only_files=True)
