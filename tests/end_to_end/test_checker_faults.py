"""Faults of the checker's own nodes, under load and together with server faults."""

import shutil
import signal

import pytest

from tests.support.namespaces import require_root
from tests.support.runs import Run, is_alive, list_effective_faults, wait_until
from tests.support.verdicts import (
    SERVER_FAULTS,
    assert_right_verdict,
    create_fault,
    start_run,
    with_and_without_bug,
)


def create_leader_faults(action, **settings):
    """Each history node leads a shard. The second fault hits while the first is being recovered."""
    return [
        create_fault("checker", action, [0], "2s", **settings),
        create_fault("checker", action, [1], "2.15s", "1s", **settings),
        create_fault("checker", action, [2], "6s", "1.5s", **settings),
    ]


def create_case(name, faults, is_real=False, **settings):
    needs_root = is_real or any(fault["action"] == "partition" for fault in faults)
    settings |= {"faults": SERVER_FAULTS + faults} | ({"disk_faults": "real"} if is_real else {})
    return pytest.param(settings, needs_root, id=name)


CASES = [
    create_case("leader-killed", create_leader_faults("kill")),
    create_case("leader-paused", create_leader_faults("pause")),
    create_case("leader-cut-off", create_leader_faults("partition")),
    create_case(
        "leader-cut-off-one-way",
        [
            *create_leader_faults("partition", direction="inbound")[:2],
            create_fault("checker", "partition", [2], "6s", direction="outbound"),
        ],
    ),
    create_case(
        "history-disk-wiped-then-node-lost",
        [
            create_fault("checker", "wipe_disk", [1], "2s", "1s"),
            create_fault("checker", "kill", [0], "7s", "forever"),
        ],
    ),
    create_case("history-disk-full", [create_fault("checker", "fill_disk", [1], "1s", "6s")], True),
    create_case("power-loss-emulated", [create_fault("checker", "power_loss", [0, 1, 2], "3s")]),
    create_case("power-loss-real", [create_fault("checker", "power_loss", [0, 1, 2], "3s")], True),
    create_case(
        "relay-client-and-host-die",
        [
            create_fault("client", "kill", [0], "1.5s", "0.5s", process="relay"),
            create_fault("client", "kill", [1], "3s", "0.5s", process="client"),
            create_fault("client", "power_loss", [0], "4.5s", "1s"),
            create_fault("client", "kill", [1], "7s", "forever"),
            # The earlier server faults are too close to a host's loss to count as tested.
            create_fault("server", "kill", [1], "13s"),
        ],
        duration="15s",
    ),
    create_case(
        "coordinator-dies-in-each-phase",
        [
            create_fault("coordinator", "kill", [0], "0s", "0.5s", phase="prefill"),
            create_fault("coordinator", "kill", [0], "2s", "1s"),
            create_fault("coordinator", "kill", [0], "0s", "0.5s", phase="final_audit"),
        ],
    ),
]


@with_and_without_bug
@pytest.mark.parametrize(("settings", "needs_root"), CASES)
def test_verdict_is_right_despite_checker_faults(settings, needs_root, has_bug, tmp_path):
    if needs_root:
        require_root()
    with start_run(Run(tmp_path), settings, has_bug) as run:
        verdict = assert_right_verdict(run, has_bug)
    applied = [event for event in verdict["faults"] if event["planned"] and event["confirmed"]]
    assert len(applied) == sum(len(fault["nodes"]) for fault in settings["faults"])


@with_and_without_bug
def test_run_resumes_after_everything_was_killed(has_bug, tmp_path):
    with start_run(Run(tmp_path), {"faults": SERVER_FAULTS}, has_bug) as run:
        run.wait_for_status(list_effective_faults)
        wait_until(lambda: list(run.directory.rglob("*filler*")))
        run.kill()
        run.start("--resume").wait_for_phase("heal_window")
        run.kill()
        assert_right_verdict(run.start("--resume"), has_bug)
    assert list(run.directory.rglob("*filler*")) == []


def list_files(directory):
    return [path for path in directory.rglob("*") if path.is_file() and path.stat().st_size]


def restore_old_disk(directory, old_copy):
    shutil.rmtree(directory)
    shutil.copytree(old_copy, directory)


def damage_files(directory, _):
    """Flip a bit in every 4 KiB of data of each file, and tear off the end of every other file."""
    for index, path in enumerate(list_files(directory)):
        data = bytearray(path.read_bytes())
        used_length = len(data.rstrip(b"\0"))
        for offset in range(used_length // 3, used_length, 4096):
            data[offset] ^= 0x10
        path.write_bytes(data[: used_length - 7] if index % 2 else data)


@with_and_without_bug
@pytest.mark.parametrize("change_disk", [restore_old_disk, damage_files])
def test_history_node_returns_with_a_bad_disk(change_disk, has_bug, tmp_path):
    faults = [
        create_fault("checker", "kill", [1], "2s", "2s"),
        create_fault("checker", "kill", [1], "6s", "3s"),
        create_fault("checker", "kill", [0], "12s", "1s"),
    ]
    settings = {"duration": "14s", "faults": SERVER_FAULTS + faults}
    with start_run(Run(tmp_path), settings, has_bug) as run:
        directory = run.directory / "nodes" / "checker-1"
        for action in (shutil.copytree, change_disk):
            processes = [run.find_process(name) for name in ("journal-1", "judge-1")]
            wait_until(lambda processes=processes: not any(map(is_alive, processes)))
            agent = run.process
            agent.send_signal(signal.SIGSTOP)  # so that the node stays down during the change
            action(directory, tmp_path / "old-disk")
            agent.send_signal(signal.SIGCONT)
        assert_right_verdict(run, has_bug)


def test_lost_history_is_inconclusive_and_causes_no_finding(tmp_path):
    with Run(tmp_path).start_scenario({"faults": SERVER_FAULTS}) as run:
        run.wait_for_load_seconds(4)
        run.kill()
        for directory in run.directory.glob("nodes/checker-*"):
            shutil.rmtree(directory)
        verdict = run.start("--resume").wait_for_verdict("inconclusive")
    assert verdict["finding_count"] == 0
    assert any("history was lost" in reason for reason in verdict["reasons"])
    assert verdict["phase"] == "done", verdict["reasons"]


def test_unplanned_server_crash_enters_the_timeline(tmp_path):
    with Run(tmp_path).start_scenario({}) as run:
        run.wait_for_load_seconds(1)
        run.find_process("server-3").kill()
        verdict = run.wait_for_verdict("pass")
    crashes = [event for event in verdict["faults"] if event["action"] == "crash"]
    assert [(event["node"], event["planned"]) for event in crashes] == [("server-3", False)]


def test_load_that_paused_for_judge_lag_causes_a_warning(tmp_path):
    fault = create_fault("checker", "pause", [0, 1, 2], "2s", "3s", process="judge")
    settings = {"checker": {"max_judge_lag": "1s"}, "faults": [fault]}
    with Run(tmp_path).start_scenario(settings) as run:
        verdict = run.wait_for_verdict("pass")
    assert any("the load was paused for" in warning for warning in verdict["warnings"])
