"""Whole runs with a large `workload.file_count` or `workload.file_size`."""

import subprocess

from tests.support.namespaces import enter_namespaces
from tests.support.runs import Run

SHORT_RUN = {"duration": "2s", "contract": {"heal_window": "4s"}}


def test_servers_hold_more_files_than_their_descriptor_limit(tmp_path):
    workload = {"file_count": 2500, "file_size": "8KiB", "prefill_fraction": 1}
    workload |= {"write_blocks": [1, 2], "read_blocks": [1, 2], "block_writes_per_second": 100}
    with Run(tmp_path, ["prlimit", "--nofile=1024"]) as run:
        verdict = run.start_scenario(SHORT_RUN | {"workload": workload}).wait_for_verdict("pass")
    assert [event for event in verdict["faults"] if event["action"] == "crash"] == []


def test_file_size_above_the_limit_of_the_servers_file_system_is_named(request, tmp_path):
    if not enter_namespaces(request, "mkfs.ext4"):
        return
    script = "mkfs.ext4 -q image 2G; mkdir disk; mount -o loop image disk"
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    workload = {"file_count": 1, "file_size": 4 << 50, "prefill_fraction": 0}
    with Run(tmp_path / "disk").start_scenario({"workload": workload}) as run:
        assert run.process.wait(120) == 2
    assert "File too large" in run.log_path.read_text()


def test_holes_do_not_count_as_verified(tmp_path):
    workload = {"file_size": "64GiB", "prefill_fraction": 0}
    with Run(tmp_path).start_scenario(SHORT_RUN | {"workload": workload}) as run:
        counts = run.wait_for_verdict("pass")["counts"]
    assert 0 < counts["replica_blocks_verified"] < 1_000_000
    assert counts["replica_blocks_holes"] > 400_000_000  # 3 replicas of 8 files
