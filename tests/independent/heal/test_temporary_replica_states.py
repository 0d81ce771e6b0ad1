"""One write leaves its block incomplete on the replicas for a time, in a run on virtual time."""

import errno
from functools import partial

import pytest

from tests.coordinator.test_simulated_known_limits import run_damaging_case
from tests.support.simulation.whole_run.cases import (
    HEAL_WINDOW,
    Case,
    StoreBehavior,
    StoreDefect,
    TimedFault,
)
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.sessions import SimulatedSession
from tests.support.simulation.whole_run.store import SimulatedStore

pytestmark = pytest.mark.slow

PAUSE_DELAY = 2.0
LATE_WRITE_WINDOW = 15.0


class SparseLoadCase(Case):
    """Writes are so rare that none overwrites the incomplete block."""

    def build_scenario(self):
        scenario = super().build_scenario()
        scenario["checker"]["shard_count"] = 1
        scenario["workload"] |= {
            "file_size": "4MiB",
            "block_writes_per_second": 20,
            "write_blocks": [1, 1],
            "zipf_exponent": 0,
        }
        return scenario


def limit_damage_duration(host_index, duration, delays_reply, fails_write=False):
    """The defect hits a write of `host_index`, and ends after `duration`. No client reads it."""
    write_block, handle_event = SimulatedSession._write_block, DefectInjector.handle_event
    calls = []

    def record_call(session, call, *arguments):
        calls.append(call)
        write_block(session, call, *arguments)

    def repair_copies(group):
        for server in group.copies:
            group.change_copy(server, lambda _: group.expected)

    def handle_selected_event(injector, trigger, group, *arguments, **options):
        if trigger != "write" or calls[-1].host != host_index or injector.damage_count:
            return
        handle_event(injector, trigger, group, *arguments, **options)
        if injector.damage_count:
            calls[-1].reply_delay = duration * delays_reply
            injector._store.call_later(duration, repair_copies, group)
            if fails_write:
                raise OSError(errno.EIO, "the write has failed")

    SimulatedSession._write_block = record_call
    DefectInjector.handle_event = handle_selected_event
    SimulatedStore.serve_tree = lambda _, group: group.expected


def run_with_late_heal(
    paused_processes, host_index, pause_duration=12.0, delays_reply=False, damage="roll_back"
):
    """Just after the pause begins, one copy gets a write four heal windows after the others."""
    case = SparseLoadCase(
        0,
        defect=StoreDefect("blocks", damage, "one", "write", "load", PAUSE_DELAY + 0.1),
        load_seconds=18.0,
        has_files=False,
        timed_faults=tuple(
            TimedFault("load", PAUSE_DELAY, "pause", name, pause_duration)
            for name in paused_processes
        ),
    )
    variant = partial(limit_damage_duration, host_index, 4 * HEAL_WINDOW, delays_reply)
    return run_damaging_case(case, variant)


@pytest.mark.parametrize(
    "paused_processes",
    [
        ("relay-0",),
        ("judge-0",),
        ("relay-0", "judge-0"),
    ],
    ids="+".join,
)
def test_late_heal_fails_while_a_client_host_and_a_judge_are_paused(paused_processes):
    report = run_with_late_heal(paused_processes, host_index=1)
    assert report.outcome == "fail", report


@pytest.mark.parametrize("host_index", [1, 0])
def test_late_heal_of_a_write_of_a_silent_host_fails(host_index):
    report = run_with_late_heal(["relay-0"], host_index)
    assert report.outcome == "fail", report


@pytest.mark.parametrize("pause_duration", [6.0, 100.0], ids=["not_dropped", "lost"])
@pytest.mark.parametrize(("delays_reply", "expected"), [(False, "fail"), (True, "pass")])
def test_heal_window_of_a_silent_hosts_write_begins_at_its_reply(
    pause_duration, delays_reply, expected
):
    report = run_with_late_heal(["relay-0"], 0, pause_duration, delays_reply)
    assert report.outcome == expected, report


def run_with_half_applied_write(damage_duration, delays_reply, damage=("tear", "all"), **fields):
    """Without `delays_reply`, the write fails at once, so that its outcome stays unknown."""
    case = SparseLoadCase(
        0,
        behavior=StoreBehavior(confirms_fences=False),
        defect=StoreDefect("blocks", *damage, "write", "load", 2.0),
        has_files=False,
        contract={"consistency": "regular", "late_write_window": LATE_WRITE_WINDOW},
        **fields,
    )
    variant = partial(limit_damage_duration, 0, damage_duration, delays_reply, not delays_reply)
    return run_damaging_case(case, variant)


@pytest.mark.parametrize("write_duration", [1.5, 12.0])
def test_half_applied_write_within_late_write_window_causes_no_finding(write_duration):
    report = run_with_half_applied_write(write_duration, delays_reply=True)
    assert report.outcome == "pass", report


@pytest.mark.parametrize(
    ("load_seconds", "damage"), [(3.0, ("tear", "all")), (25.0, ("roll_back", "one"))]
)
@pytest.mark.parametrize(("excess_seconds", "expected"), [(-1.0, "pass"), (5.0, "fail")])
def test_failed_write_must_be_complete_a_heal_window_after_late_write_window(
    load_seconds, damage, excess_seconds, expected
):
    duration = LATE_WRITE_WINDOW + excess_seconds
    report = run_with_half_applied_write(duration, False, damage, load_seconds=load_seconds)
    assert report.outcome == expected, report


@pytest.mark.parametrize("paused_processes", [[], ["relay-0"]])
def test_late_heal_of_a_torn_write_of_a_silent_host_fails(paused_processes):
    report = run_with_late_heal(paused_processes, host_index=0, damage="tear")
    assert report.outcome == "fail", report
