"""Stalls of a machine's scheduler and disk, from their measurement to the verdict."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from stamphunt.agent.stall_probe import StallProbe
from stamphunt.faults.actions.loop_disk import LoopDisk
from tests.support.faults import create_fault_spec, start_fault_harness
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
from stamphunt.agent.stall_probe import StallProbe
probe = StallProbe(heal_window=10)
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


def get_longest_stall(verdict):
    stalls = [event for event in verdict["faults"] if event["action"] == "stall"]
    return max((event["end_seconds"] - event["begin_seconds"], event["detail"]) for event in stalls)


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


async def test_stall_grows_in_the_timeline_and_counts_once_across_a_restart(tmp_path):
    async with start_fault_harness(create_fault_spec(), tmp_path) as harness:
        timeline, metadata = harness.timeline, harness.coordinator.metadata
        await wait_until(lambda: timeline.get_time() > 0.5)
        for seconds in (0.1, 0.4, 0.4):
            timeline.record_stall(0, "a-0", 0.5, seconds, "disk")
        [event] = timeline.get_events()
        assert timeline.health.get_stall_seconds() == pytest.approx(0.4)
        await wait_until(lambda: metadata.get_prefix("timeline/events"))
        await harness.stop_coordinator()
        await harness.start_coordinator()
        age_seconds = timeline.get_time() - event.begin_seconds
        harness.timeline.record_stall(0, "a-0", age_seconds, 0.4, "disk")
        assert harness.timeline.get_events() == [event]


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
            seconds, _ = get_longest_stall(run.wait_for_verdict("pass"))
    finally:
        disk.unmount()
    assert seconds > STALL_SECONDS - 1


def test_stopped_machine_beyond_the_limit_is_inconclusive_without_a_finding(tmp_path):
    with Run(tmp_path) as run:
        run.start_scenario(WIPE_SETTINGS | {"verdict": {"max_stall_fraction": 0.05}})
        wait_for_restart(run)
        with stop_processes([run.process, *run.list_processes()]):
            time.sleep(STALL_SECONDS)
        verdict = run.wait_for_verdict("inconclusive")
    assert verdict["finding_count"] == 0
    assert any("stall" in reason for reason in verdict["reasons"])
    assert get_longest_stall(verdict)[0] > STALL_SECONDS - 1


def test_probe_reports_a_process_that_waits_for_a_cpu():
    command = [
        "taskset",
        "-c",
        str(max(os.sched_getaffinity(0))),
        "sh",
        "-c",
        "while :; do :; done",
    ]
    probe = StallProbe(heal_window=10)
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
        stack.callback(probe.close)
        probe.watch_run_queue(lambda: [process.pid])
        time.sleep(3)
        assert sum(stall.seconds for stall in probe.list_stalls()) > 1.5
