"""A scripted file's unknown step lands after the final audit, but within its deadline."""

import errno
from functools import partial
from operator import methodcaller

import pytest

from tests.support.simulation.whole_run.cases import Case, TimedFault
from tests.support.simulation.whole_run.machine import SimulatedMachine
from tests.support.simulation.whole_run.pool import run_cases
from tests.support.simulation.whole_run.store import SimulatedStore
from tests.support.verdicts import create_fault

pytestmark = pytest.mark.slow

DEADLINE_SECONDS = 20.0
LANDING_DELAY = 19.0


class SlowCallCase(Case):
    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["workload"]["operation_timeout"] = DEADLINE_SECONDS
        return scenario


def delay_first_data_step(is_killed, is_corrupt, delay=LANDING_DELAY):
    """The step fails or loses its writer, and the store applies it after `delay` seconds."""
    inject_error, initialize = SimulatedStore._inject_error, SimulatedMachine.__init__
    machines, delayed_calls = [], []

    def record_machine(machine, *arguments, **options):
        initialize(machine, *arguments, **options)
        machines.append(machine)

    def apply_step(store, group, operation):
        operation()
        store.defect.damage_count += 1
        change = methodcaller("write_bytes", 0, b"corrupt" * 100)
        for server in group.copies if is_corrupt else ():
            for path in group.expected.list_files():
                group.change_copy(server, methodcaller("change_file", path, change))

    def inject_delay(store, call, groups, states, operation):
        if call.needs_space and groups[0].pages is None and not delayed_calls:
            delayed_calls.append(call)
            call.has_failed = True
            store.call_later(delay, apply_step, store, groups[0], operation)
            if is_killed:
                machines[-1].kill_process(f"files-{call.host}")
            raise OSError(errno.ETIMEDOUT, "the step is still queued")
        inject_error(store, call, groups, states, operation)

    SimulatedStore._inject_error, SimulatedMachine.__init__ = inject_delay, record_machine


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "failed"])
@pytest.mark.parametrize(("is_corrupt", "expected"), [(True, "fail"), (False, "pass")])
def test_verdict_covers_a_step_that_lands_after_the_audit(is_killed, is_corrupt, expected):
    case = SlowCallCase(0) if is_killed else Case(0)
    contract = {} if is_killed else {"late_write_window": DEADLINE_SECONDS}
    crash = TimedFault("final_audit", 5.0, "crash_coordinator")
    cases = [
        case._replace(contract=contract),
        case._replace(contract=contract | {"compare_replicas": False}),
        case._replace(contract=contract, timed_faults=(crash,)),
    ]
    for result in run_cases(cases, partial(delay_first_data_step, is_killed, is_corrupt), 3):
        assert (result.report.outcome, result.damage_count) == (expected, 1), result.report


@pytest.mark.parametrize(("is_corrupt", "expected"), [(True, "fail"), (False, "pass")])
def test_later_fault_restarts_the_window_of_an_unknown_step(is_corrupt, expected):
    fault_end = 17.0
    case = Case(
        0,
        load_seconds=fault_end + 1,
        contract={"late_write_window": DEADLINE_SECONDS},
        planned_faults=(create_fault("server", "slow_disk", [0], 2.0, fault_end - 2.0),),
    )
    variant = partial(delay_first_data_step, False, is_corrupt, fault_end + LANDING_DELAY - 1)
    [result] = run_cases([case], variant)
    assert (result.report.outcome, result.damage_count) == (expected, 1), result.report
