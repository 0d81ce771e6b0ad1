"""Stalls of a machine's scheduler and disk, from their measurement to the verdict."""

import contextlib
import os
import re
import signal
import sqlite3
import subprocess
import sys
import time

import psutil
import pytest
from msgspec import json

from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.coordinator.warnings import describe_stalls
from stamphunt.faults.actions.loop_disk import LoopDisk
from stamphunt.faults.timeline import Timeline
from stamphunt.model.output_files import METADATA_FILE
from stamphunt.model.stalls import StallCounter, extend_deadline
from tests.support.faults import create_fault_spec, start_fault_harness
from tests.support.memory_store import MemoryStore
from tests.support.namespaces import require_root
from tests.support.nodes import wait_until
from tests.support.runs import Run

# The wiped server has 200 MiB to copy, so it is still healing when the stall begins.
WIPE_SETTINGS = {
    "duration": "3s",
    "target": {"server_count": 3},
    "contract": {"heal_window": "10s"},
    "workload": {"file_count": 4, "file_size": "50MiB", "prefill_fraction": 1},
    "faults": [{"action": "wipe_disk", "at": "1s", "duration": "5s", "nodes": [0]}],
}
STALL_SECONDS = 12

PROBE_SCRIPT = """
from stamphunt.agent.stall_monitor import StallMonitor
probe = StallMonitor(heal_window=10)
probe.watch_scheduler()
print(flush=True)
input()
print(sum(stall.seconds for stall in probe.list_stalls()))
"""


@contextlib.contextmanager
def freeze_file_system(directory):
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


@contextlib.contextmanager
def stop_processes(processes):
    def send_signal(number):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


def wait_for_restart(run):
    run.wait_for_status(
        lambda status: any(e["planned"] and e["confirmed"] for e in status["faults"])
    )
    run.find_process("server-0")
    time.sleep(0.2)


def get_longest_stall(run, verdict):
    assert "stall" not in [event["action"] for event in verdict["faults"]]
    total = float(re.search(r"was stalled for ([\d.]+) s", " ".join(verdict["warnings"]))[1])
    assert total > STALL_SECONDS - 1
    with contextlib.closing(sqlite3.connect(run.directory / METADATA_FILE)) as database:
        [(value,)] = database.execute("SELECT value FROM entries WHERE key GLOB '*/stalls/*'")
    return max(span.seconds for span in json.decode(value, type=StallCounter).spans)


def test_probe_reports_the_time_for_which_its_process_was_stopped():
    start = time.monotonic()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PROBE_SCRIPT], **pipes) as process:
        process.stdout.readline()
        time.sleep(0.5)
        with stop_processes([process]):
            time.sleep(2)
        seconds = float(process.communicate(b"\n")[0])
    assert 1.5 < seconds < time.monotonic() - start


def test_stall_soon_after_another_extends_a_window_that_begins_between_them():
    monitor, counter, origin = StallMonitor(heal_window=1), StallCounter(), time.monotonic() - 4
    monitor._add_stall(origin, origin + 1.5)
    monitor._add_stall(origin + 2.4, origin + 3.4)
    for stall in (stalls := monitor.list_stalls()):
        begin = stalls[0].age_seconds - stall.age_seconds
        counter.add_stall(begin, begin + stall.seconds)
    assert extend_deadline([counter], start=2.3, duration=1) == pytest.approx(4.3)


def test_unconfirmed_stalls_beyond_the_limit_are_merged_and_not_dropped():
    monitor, origin = StallMonitor(heal_window=1), time.monotonic() - 5000
    monitor._counted_until = origin
    for index in range(2000):
        monitor._add_stall(origin + 2 * index, origin + 2 * index + 1)
    first, *others = monitor.list_stalls()
    assert first.age_seconds >= 5000
    assert first.seconds == pytest.approx(2 * (2000 - len(others)) - 1)
    assert len(others) < 1024


def test_short_stall_is_named_only_with_indirect_errors():
    assert describe_stalls(0.042, 0) == describe_stalls(0.0, 443) == []
    assert "was stalled for 0.042 s" in describe_stalls(0.042, 443)[0]


async def test_stall_is_no_fault_and_counts_once_across_a_restart(tmp_path):
    async with start_fault_harness(create_fault_spec(), tmp_path) as harness:
        timeline, metadata = harness.timeline, harness.coordinator.metadata
        await wait_until(lambda: timeline.get_time() > 0.5)
        for seconds in (0.1, 0.4, 0.4):
            timeline.record_stalls(0, {"a-0": (0.5, seconds)})
        assert timeline.get_events() == []
        assert timeline.health.get_stall_seconds() == pytest.approx(0.4)
        await wait_until(lambda: metadata.get_prefix("timeline/stalls"))
        await harness.stop_coordinator()
        await harness.start_coordinator()
        age_seconds = timeline.get_time() - timeline.health.stalls[0].spans[0].begin
        harness.timeline.record_stalls(0, {"a-0": (age_seconds, 0.4)})
        assert harness.timeline.health.stalls == timeline.health.stalls


@pytest.mark.parametrize(("stall_seconds", "expected_seconds"), [(1.0, 1.0), (20.0, 3.0)])
async def test_unsaved_stall_counts_after_a_restart(tmp_path, stall_seconds, expected_seconds):
    async with start_fault_harness(create_fault_spec(), tmp_path) as harness:
        timeline = Timeline(harness.coordinator)
        timeline._metadata, timeline._get_loop_time = MemoryStore(), lambda: 0.0
        await timeline._metadata.put("timeline/clock", b"100.0")
        await timeline.load()
        timeline.record_stalls(0, {"a-0": (stall_seconds, stall_seconds)})
        assert timeline.health.get_stall_seconds() == expected_seconds


@pytest.mark.slow
def test_frozen_disk_during_a_heal_does_not_fail_the_store(tmp_path):
    require_root("mkfs.ext4", "fsfreeze")
    disk = LoopDisk(directory := tmp_path / "disk", 4 << 30)
    disk.mount()
    try:
        with Run(directory) as run:
            run.start_scenario(WIPE_SETTINGS | {"verdict": {"max_stall_fraction": 0.9}})
            wait_for_restart(run)
            with freeze_file_system(directory):
                time.sleep(STALL_SECONDS)
            seconds = get_longest_stall(run, run.wait_for_verdict("pass"))
    finally:
        disk.unmount()
    assert seconds > STALL_SECONDS - 1


@pytest.mark.slow
def test_stopped_machine_causes_no_finding(tmp_path):
    with Run(tmp_path) as run:
        run.start_scenario(WIPE_SETTINGS)
        wait_for_restart(run)
        with stop_processes([run.process, *run.list_processes()]):
            time.sleep(STALL_SECONDS)
        verdict = run.wait_for_verdict("pass")
    assert get_longest_stall(run, verdict) > STALL_SECONDS - 1


def test_probe_reports_a_process_that_waits_for_a_cpu():
    command = [
        "taskset",
        "-c",
        str(max(os.sched_getaffinity(0))),
        "sh",
        "-c",
        "while :; do :; done",
    ]
    probe = StallMonitor(heal_window=10)
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
        stack.callback(probe.close)
        probe.watch_run_queue(lambda: [process.pid])
        time.sleep(3)
        assert sum(stall.seconds for stall in probe.list_stalls()) > 1.5
