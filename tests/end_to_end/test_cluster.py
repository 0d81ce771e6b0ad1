"""Runs on several machines, started by the launcher, with etcd and TLS."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import Run, find_process
from tests.support.verdicts import (
    SERVER_FAULTS,
    assert_right_verdict,
    create_fault,
    start_run,
    with_and_without_bug,
)

pytestmark = requires_etcd

FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def start_on_machines(machines, directory, settings, has_bug):
    run = Run(directory, machines.hub_prefix)
    return start_run(run, settings, has_bug, "--cluster", machines.cluster_file)


def test_any_machine_answers_during_and_after_a_run(tmp_path):
    faults = [*SERVER_FAULTS, create_fault("checker", "partition", [1], "8s")]
    settings = {"duration": "12s", "faults": faults}
    with Machines(tmp_path) as machines:
        with start_on_machines(machines, tmp_path, settings, False) as run:
            run.wait_for_load_seconds(3)
            assert machines.query_json(3, "status")["verdict"] == "pending"
            assert machines.query_json(4, "explain", "f0", "0")["block"] == 0
            verdict = assert_right_verdict(run, False)
        assert machines.query_json(0, "status")["verdict"] == verdict["verdict"]
        assert machines.query_json(4, "explain", "f0", "1")["block"] == 1
        machines.launcher.send_signal(signal.SIGINT)
        machines.launcher.wait()
        assert [machines.list_pids(index) for index in range(5)] == [[]] * 5


@with_and_without_bug
def test_etcd_loses_its_leader_and_then_its_quorum(has_bug, tmp_path):
    settings = {"duration": "20s", "faults": SERVER_FAULTS}
    with (
        Machines(tmp_path) as machines,
        start_on_machines(machines, tmp_path, settings, has_bug) as run,
    ):
        run.wait_for_load_seconds(0.8)
        leader = machines.etcd.find_leader()
        machines.etcd.kill([leader])
        run.wait_for_load_seconds(6)
        machines.etcd.kill([(leader + 1) % 3])
        run.wait_for_load_seconds(12)
        machines.etcd.start([leader, (leader + 1) % 3])
        assert_right_verdict(run, has_bug)


@with_and_without_bug
def test_machines_die_and_are_launched_again(has_bug, tmp_path):
    settings = {"duration": "20s", "faults": SERVER_FAULTS}
    with (
        Machines(tmp_path) as machines,
        start_on_machines(machines, tmp_path, settings, has_bug) as run,
    ):
        for seconds, machine_index in ((2, 4), (8, 1)):
            run.wait_for_load_seconds(seconds)
            for pid in machines.list_pids(machine_index):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        verdict = assert_right_verdict(run, has_bug)
    unplanned = {event["node"] for event in verdict["faults"] if not event["planned"]}
    assert unplanned >= {"client-1", "checker-1", "server-1", "server-4"}


@pytest.mark.skipif(FAKETIME_LIBRARY is None, reason="libfaketime is not installed")
@with_and_without_bug
def test_wall_clocks_step_by_an_hour(has_bug, tmp_path):
    # With libfaketime's monotonic fix, timed waits return at once, so waiting threads spin.
    launcher = (
        f"env LD_PRELOAD={FAKETIME_LIBRARY} FAKETIME_DONT_FAKE_MONOTONIC=1 "
        "FAKETIME_FORCE_MONOTONIC_FIX=0 "
        f"FAKETIME_CACHE_DURATION=1 NO_FAKE_STAT=1 FAKETIME_TIMESTAMP_FILE={tmp_path}/{{host}}.time"
    )
    machines = Machines(tmp_path, launcher)

    def step_clocks(offsets):
        for name, offset in zip(machines.names, offsets, strict=True):
            (tmp_path / f"{name}.new").write_text(f"{offset:+d}\n")
            (tmp_path / f"{name}.new").replace(tmp_path / f"{name}.time")

    step_clocks([0] * 5)
    settings = {"duration": "12s", "faults": SERVER_FAULTS}
    with machines, start_on_machines(machines, tmp_path, settings, has_bug) as run:
        run.wait_for_load_seconds(2)
        step_clocks([3600, -3600, 0, 3600, -3600])
        environment = find_process(machines.launcher.pid, "journal-0").environ()
        faked_time = int(subprocess.check_output(["date", "+%s"], env=environment))
        assert faked_time > time.time() + 3000
        run.wait_for_load_seconds(6)
        step_clocks([-3600, 3600, 0, -3600, 3600])
        run.wait_for_phase("heal_window")
        step_clocks([3600, 3600, -3600, 0, 0])
        assert_right_verdict(run, has_bug)


@pytest.mark.slow
def test_client_machine_that_dies_after_the_load_does_not_prevent_a_pass(tmp_path):
    with (
        Machines(tmp_path) as machines,
        start_on_machines(machines, tmp_path, {"duration": "2s"}, False) as run,
    ):
        run.wait_for_phase("heal_window")
        machines.set_link_state(4, "down")
        assert_right_verdict(run, False)
    assert json.loads((run.directory / "evidence.json").read_text())["probes"]["route_count"] == 1
