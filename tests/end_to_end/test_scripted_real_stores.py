"""Scripted files on GlusterFS, MooseFS and CephFS. A replay of the calls confirms each finding."""

import json
import subprocess
import sys

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.support.namespaces import REPOSITORY
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    confirm_run,
    enter_store,
    read_example,
)
from tests.support.runs import Run, run_command
from tests.support.unobserved import format_test_scenario

MAX_FINDINGS_PER_STEP = 0.01
BASIC_OPERATIONS = ["append", "write", "truncate", "rename", "replace", "unlink", "directory"]


def read_complete_findings(run):
    """The run may be writing the last line."""
    lines = (run.directory / "findings.jsonl").read_text().split("\n")[:-1]
    return [json.loads(line) for line in lines]


def run_until(tmp_path, store_name, predicate, **overrides):
    """End the load when `predicate(findings)` holds, but not within 15 s."""
    settings = merge_settings(
        read_example(store_name), {"duration": "10min", "workload": {"files": {}}} | overrides
    )
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    with Run(tmp_path).start(path) as run:
        run.wait_for_load_seconds(15)
        run.wait_for_status(lambda _: predicate(read_complete_findings(run)))
        run_command("finish", run.directory)
        verdict = confirm_run(run)
    assert "only read back" not in " ".join(verdict["reasons"])
    return verdict, run.read_findings()


def waive_client_findings(*kinds):
    """Races in a mount's caches cause these. A finding on a stored copy still fails the run."""
    return [
        {"kind": kind, "source": source, "reason": "see docs/store-defects.md"}
        for kind in ("stale_read", "lost_write", "wrong_size", *kinds)
        for source in ("read", "read_back")
    ]


def assert_findings_are_rare(verdict, findings):
    """A race is rare. A wrong rule or adapter would give a finding on most scripts."""
    # The oracle confirms a client's finding by its reply alone, not the replicas that it blames.
    replicas = [copy for item in findings if item["source"] != "audit" for copy in item["replicas"]]
    assert {copy["state"] for copy in replicas}.isdisjoint({"wrong", "missing"})
    assert len({item["file"] for item in findings}) < (
        MAX_FINDINGS_PER_STEP * verdict["counts"]["file_steps_acknowledged"]
    )


@pytest.mark.parametrize("store_name", ["gluster", "moosefs"])
def test_healthy_store_passes(request, tmp_path, store_name):
    if not enter_store(request, store_name):
        return
    waivers = waive_client_findings("unexpected_file", "missing_file")
    waivers = waivers if store_name == "moosefs" else []
    verdict, findings = run_until(tmp_path, store_name, lambda _: True, waivers=waivers)
    assert_findings_are_rare(verdict, findings)
    assert len(verdict["coverage"]["file_operations"]) >= 7


def test_basic_operations_on_moosefs_show_only_its_confirmed_defects(request, tmp_path):
    if not enter_store(request, "moosefs"):
        return
    overrides = {
        "waivers": waive_client_findings(),
        "workload": {"files": {"operations": BASIC_OPERATIONS}},
    }
    verdict, findings = run_until(tmp_path, "moosefs", lambda _: True, **overrides)
    assert_findings_are_rare(verdict, findings)
    assert verdict["coverage"]["file_operations"] == BASIC_OPERATIONS


def test_verdict_on_cephfs_agrees_with_an_independent_reader(request, tmp_path):
    """ceph-fuse 16 returns appended bytes at a wrong offset. Its stored copies are correct."""
    if not enter_store(request, "cephfs"):
        return
    mounts = STORE_DIRECTORY / "A", STORE_DIRECTORY / "B"
    command = [sys.executable, REPOSITORY / "examples/append_and_read.py", *mounts]
    has_defect = (
        "has the bytes of" in subprocess.run(command, capture_output=True, text=True).stdout
    )
    waivers = waive_client_findings("corrupt_block", "misdirected_block") if has_defect else []
    verdict, findings = run_until(
        tmp_path, "cephfs", lambda findings: findings or not has_defect, waivers=waivers
    )
    assert_findings_are_rare(verdict, findings)


def has_excess_size(findings):
    sizes = [(item["found_size"], item["script"]["expected_size"]) for item in findings]
    return any(found and expected and found > expected for found, expected in sizes)


@pytest.mark.parametrize("is_sharded", [True, False])
def test_gluster_corrupts_sizes_only_with_shards(request, tmp_path, is_sharded):
    """The defect of `sharded_size.py`: write-behind, and a listing through the writer's mount.

    The sharded volume gets no other data step than appends, because those meet other defects.
    stat-prefetch stays off, because it adds the defect of `stale_size.py`, which needs no shards.
    """
    if not enter_store(request, "gluster", SERVER_COUNT=3, **(SHARDED if is_sharded else {})):
        return
    (mount := STORE_DIRECTORY / "C").mkdir()
    subprocess.run(["gluster", "volume", "reset", "v", "performance.write-behind"], check=True)
    options = ["--volfile-server", "192.0.2.1", "--volfile-id", "v"]
    subprocess.run(["glusterfs", *options, mount], check=True)
    files = {"operations": ["append", "unlink"]} if is_sharded else {}
    verdict, findings = run_until(
        tmp_path,
        "gluster",
        lambda findings: has_excess_size(findings) or not is_sharded,
        target={"mounts": [str(mount)]},
        workload={"files": files},
    )
    assert "not audited" not in " ".join(verdict["reasons"])
    assert has_excess_size(findings) == is_sharded
