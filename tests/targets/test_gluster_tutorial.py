"""The steps of `docs/real-stores.md`, each on a real replica-3 GlusterFS volume with two mounts."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.support.scenarios import read_json_lines
from tests.support.namespaces import REPOSITORY, require_root
from tests.support.runs import find_process
from tests.support.store_oracle.oracle import start_oracle

pytestmark = pytest.mark.slow

BLOCK_SIZE = 4096
WRONG_STATES = ("wrong", "minority")  # the killed brick alone may have got an unknown write


class Step:
    """The script's exit code says whether stamphunt gave the verdict that the tutorial shows."""

    def __init__(self, parent_directory, name):
        require_root("glusterd", "mkfs.xfs", "setfattr")
        self.directory = parent_directory / name
        self.statuses = []
        command = [REPOSITORY / "examples/gluster/tutorial.sh", parent_directory, name]
        disk_root = parent_directory / "disks"
        with start_oracle(parent_directory / "calls", disk_root, self.directory) as oracle:
            exit_code = self._run_script(command, disk_root)
            output = self.directory.with_suffix(".log").read_text()
            assert (self.directory / "run/verdict.json").exists(), output
            self.verdict = oracle.confirm_verdict(self.directory / "run")
        self.findings = read_json_lines(self.directory / "run/findings.jsonl")
        self.audit_findings = [item for item in self.findings if item["source"] == "audit"]
        assert exit_code == (name == "healthy" and self.verdict["verdict"] == "fail"), output

    def _run_script(self, command, disk_root):
        """Link `disk_root` to the step's directory inside the script's mount namespace."""
        environment = {**os.environ, "STAMPHUNT": str(Path(sys.executable).with_name("stamphunt"))}
        with self.directory.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        disk_root.symlink_to(
            f"/proc/{find_process(process.pid, 'unshare').pid}/root{self.directory}"
        )
        while True:
            try:
                return process.wait(0.5)
            except subprocess.TimeoutExpired:
                if (path := self.directory / "run/status.json").exists():
                    self.statuses.append(json.loads(path.read_text()))

    def get_brick(self, index):
        return f"192.0.2.1:{self.directory}/disk{index}/brick"

    def find_differing_blocks(self, first_brick, second_brick):
        blocks = set()
        for path in (self.directory / f"replica{first_brick}").glob("f*"):
            first = path.read_bytes()
            second = (self.directory / f"replica{second_brick}" / path.name).read_bytes()
            blocks |= {
                (path.name, offset // BLOCK_SIZE)
                for offset in range(0, len(first), BLOCK_SIZE)
                if first[offset : offset + BLOCK_SIZE] != second[offset : offset + BLOCK_SIZE]
            }
        return blocks


def get_blocks(findings):
    return {(Path(finding["file"]).name, finding["block"]) for finding in findings}


def get_wrong_servers(finding, states=WRONG_STATES):
    return [replica["server"] for replica in finding["replicas"] if replica["state"] in states]


def test_healthy_volume_passes_under_brick_kills(tmp_path):
    step = Step(tmp_path, "healthy")
    assert [event["confirmed"] for event in step.verdict["faults"]] == [True, True]
    assert step.verdict["counts"]["faults_healed"] > 0
    counts = step.verdict["counts"]
    assert counts["replica_blocks_verified"] + counts["replica_blocks_holes"] == 3 * 4 * 2048
    assert counts["replica_blocks_verified"] > 3 * 4 * 1024  # more than the prefill


def test_lost_heal_is_pending_and_then_reported_on_exactly_the_stale_blocks(tmp_path):
    step = Step(tmp_path, "lost-heal")
    [event] = step.verdict["faults"]
    deadline = event["end_seconds"] + event["heal_window_seconds"]
    in_window = [
        item for item in step.statuses if event["end_seconds"] < item["seconds"] < deadline
    ]
    read_count = len(step.findings) - len(step.audit_findings)
    assert in_window and max(item["finding_count"] for item in in_window) <= read_count
    assert {item["verdict"] for item in in_window if not item["finding_count"]} <= {"pending"}
    assert not step.find_differing_blocks(1, 2)
    assert get_blocks(step.audit_findings) == step.find_differing_blocks(0, 1) != set()
    for finding in step.audit_findings:
        assert finding["kind"] == "replica_mismatch"
        assert get_wrong_servers(finding) == [step.get_brick(0)]


def test_stale_brick_is_found_although_gluster_has_nothing_to_heal(tmp_path):
    step = Step(tmp_path, "erased-markers")
    assert (step.directory / "heal-info.txt").read_text().count("Number of entries: 0") == 3
    assert get_blocks(step.audit_findings) == step.find_differing_blocks(0, 1) != set()
    assert {tuple(get_wrong_servers(item)) for item in step.audit_findings} == {
        (step.get_brick(0),)
    }


def test_write_refused_by_two_full_bricks_is_applied(tmp_path):
    step = Step(tmp_path, "full-bricks")
    findings = [item for item in step.findings if item["kind"] == "refused_write_applied"]
    assert {item["kind"] for item in step.audit_findings} <= {"refused_write_applied"}
    assert 0 < len(findings) <= step.verdict["counts"]["block_writes_refused"]


def test_verify_names_a_changed_byte(tmp_path):
    step = Step(tmp_path, "changed-byte")
    assert step.verdict["verdict"] == "pass"
    [finding] = read_json_lines(step.directory / "run/verify/findings.jsonl")
    assert get_blocks([finding]) == {("f2", 7)}
    assert (finding["kind"], finding["first_wrong_byte"]) == ("corrupt_block", 100)
    assert get_wrong_servers(finding, ["wrong"]) == [step.get_brick(1)]
