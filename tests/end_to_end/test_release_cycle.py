"""`finish`, `run --continue-from` and `clean`."""

import json
import shutil
import signal
import subprocess

from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import COMMAND, Run, run_command
from tests.support.unobserved import format_test_scenario

KILL = {"at": "0.5s", "action": "kill", "nodes": [0], "duration": "1s"}
REFERENCE = {"duration": "3s", "contract": {"heal_window": "6s"}, "faults": [KILL]}


def create_run(directory, name, command_prefix=()):
    (directory / name).mkdir()
    return Run(directory / name, command_prefix)


def create_posix_settings(store, duration):
    return {
        "duration": duration,
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "64KiB",
            "block_writes_per_second": 200,
            "operation_timeout": "30s",
        },
    }


def start_posix_run(run, store, duration, *arguments):
    path = run.directory.with_suffix(".toml")
    path.write_text(format_test_scenario(create_posix_settings(store, duration)))
    return run.start(path, *arguments)


def assert_refusal(result, text):
    assert result.returncode == 2 and text in result.stderr, result.stdout + result.stderr


def test_running_run_is_finished_and_continued_after_a_restart_of_the_store(tmp_path):
    hourly = {"every": "1h", "action": "kill", "nodes": [1]}
    settings = REFERENCE | {"duration": "72h", "faults": [KILL, hourly]}
    with create_run(tmp_path, "first").start_scenario(settings) as first:
        first.wait_for_load_seconds(8)
        result = run_command("finish", first.directory, "--json")
        verdict = first.wait_for_verdict("pass")
    assert (result.returncode, json.loads(result.stdout)) == (0, verdict)
    assert any("of the planned 72 h" in reason for reason in verdict["reasons"])

    with create_run(tmp_path, "second") as second:
        second.start_scenario(REFERENCE, "--continue-from", first.directory)
        continued = second.wait_for_verdict("pass")
    assert continued["run_id"] == verdict["run_id"] and continued["counts"]["faults_healed"] == 1
    counts = [item["counts"]["block_writes_acknowledged"] for item in (continued, verdict)]
    assert 0 < counts[0] < counts[1]
    assert run_command("clean", second.directory).returncode == 0
    assert not (second.directory / "nodes").exists()
    checked = json.loads(run_command("check", second.directory, "--json").stdout)
    assert checked["verdict"] == "pass" and checked["operation_count"] > sum(counts)


def test_damage_between_two_runs_is_found_before_it_is_overwritten(tmp_path):
    (store := tmp_path / "store").mkdir()
    (store / "other-data").touch()
    with start_posix_run(create_run(tmp_path, "first"), store, "1h") as first:
        first.wait_for_load_seconds(2)
        first.process.send_signal(signal.SIGINT)
        first.wait_for_verdict("inconclusive")
    assert f"finish {first.directory}" in first.log_path.read_text()
    assert_refusal(run_command("verify", first.directory), "stamphunt finish")
    result = run_command("finish", first.directory)
    assert result.returncode == 0, result.stdout + result.stderr

    (path,) = store.glob("*/f1")
    intact = path.read_bytes()
    damaged = intact[:5000] + bytes([intact[5000] ^ 1]) + intact[5001:]
    path.write_bytes(damaged)
    arguments = store, "2s", "--continue-from", first.directory
    with start_posix_run(create_run(tmp_path, "damaged"), *arguments) as run:
        run.wait_for_verdict("fail")
    assert {(item["kind"], item["block"]) for item in run.read_findings()} == {("corrupt_block", 1)}
    assert path.read_bytes() == damaged
    assert run_command("check", run.directory).returncode != 0

    path.write_bytes(intact)
    assert run_command("status", first.directory).returncode == 1
    with start_posix_run(create_run(tmp_path, "refused"), *arguments) as refused:
        assert refused.process.wait() == 2
    shutil.rmtree(*first.directory.glob("verify-*"))
    with start_posix_run(create_run(tmp_path, "second"), *arguments) as second:
        second.wait_for_verdict("pass")
    assert path.read_bytes() != intact
    assert_refusal(run_command("verify", first.directory), f"continued in {second.directory}")
    assert run_command("clean", first.directory).returncode == 0
    assert run_command("verify", second.directory).returncode == 0
    options = "--continue-from", second.directory, "--output-directory", tmp_path / "other"
    assert_refusal(run_command("run", *options), "cannot change target.adapter")

    assert run_command("clean", second.directory).returncode == 0
    assert [item.name for item in store.iterdir()] == ["other-data"]
    assert_refusal(run_command("verify", second.directory), "stamphunt clean")
    assert run_command("explain", second.directory, "f1", "1").returncode == 0


@requires_etcd
def test_cluster_run_is_continued_and_cleaned(tmp_path):
    with Machines(tmp_path) as machines:
        with create_run(tmp_path, "first", machines.hub_prefix) as first:
            first.start_scenario(REFERENCE, "--cluster", machines.cluster_file)
            first.wait_for_verdict("pass")
        with create_run(tmp_path, "second", machines.hub_prefix) as second:
            second.start_scenario(REFERENCE, "--continue-from", first.directory)
            verdict = second.wait_for_verdict("pass")
        (event,) = [item for item in verdict["faults"] if item["planned"]]
        assert event["end_seconds"] - event["begin_seconds"] >= 1
        assert len(list(tmp_path.glob("data/*/*/history/shard-*"))) == 3
        assert len(list(tmp_path.glob("data/*/*/nodes"))) == 5
        subprocess.run([*machines.hub_prefix, *COMMAND, "clean", second.directory], check=True)
        assert list(tmp_path.glob("data/*/*/nodes")) == []
    assert run_command("check", second.directory).returncode == 0
