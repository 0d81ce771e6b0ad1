"""Whole runs under `regular`: what is reported about unknown, stale and refused content."""

import json
import subprocess
from pathlib import Path

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.support.namespaces import enter_namespaces
from tests.support.plugins import install_adapters
from tests.support.runs import Run
from tests.support.unobserved import format_test_scenario


def write_scenario(directory, settings):
    store = str(directory / "store")
    defaults = {
        "duration": "8s",
        "target": {"adapter": "posix", "mounts": [store], "replica_directories": [store]},
        "contract": {"heal_window": "2s"},
        "workload": {"client_count": 2, "host_count": 1, "operation_timeout": "30s"},
    }
    path = directory / "scenario.toml"
    path.write_text(format_test_scenario(merge_settings(defaults, settings)))
    return path


def find_defects(directory, target, contract, **workload):
    """Return the findings of a run on `tests.support.defective_directory`."""
    (directory / "store").mkdir()
    (directory / "second").symlink_to("store")
    adapter = "tests.support.defective_directory:DefectiveTarget"
    mounts = [str(directory / name) for name in ("store", "second")]
    settings = {
        "target": {"adapter": "defective", "mounts": mounts, **target},
        "contract": contract,
        "workload": {
            "file_count": 1,
            "file_size": "256KiB",
            "prefill_fraction": 0,
            "write_blocks": [1, 1],
            "read_blocks": [1, 3],
            "zipf_exponent": 0,
            "block_writes_per_second": 12,
            "read_fraction": 0.98,
            **workload,
        },
    }
    environment = install_adapters(directory, defective=adapter)
    with Run(directory, environment=environment).start(write_scenario(directory, settings)) as run:
        assert run.process.wait() in (0, 1, 3), run.log_path.read_text()
        return run.read_findings(), json.loads((run.directory / "verdict.json").read_text())


def test_timed_out_write_must_not_stay_torn(tmp_path):
    target, contract = {"defect": "torn", "defect_seconds": 2}, {"late_write_window": "5s"}
    findings, _ = find_defects(tmp_path, target, contract)
    assert {item["kind"] for item in findings if item["source"] == "read"} == {"torn_block"}


@pytest.mark.parametrize(
    ("seconds", "kinds"), [(1.5, set()), (1e9, {"reverted_write", "late_write"})]
)
def test_timed_out_write_may_appear_and_disappear_only_until_it_has_healed(
    tmp_path, seconds, kinds
):
    target = {"defect": "unstable", "defect_seconds": seconds}
    findings, verdict = find_defects(tmp_path, target, {"late_write_window": "100ms"})
    assert verdict["coverage"]["unknown_writes_applied"] > 0
    assert {item["kind"] for item in findings} == kinds


def test_stale_reads_blame_no_stored_bytes_and_name_their_requests(tmp_path):
    load = {"block_writes_per_second": 1000, "read_fraction": 0.5, "zipf_exponent": 1.1}
    load["file_size"] = "2MiB"  # only a block that is not overwritten at once proves the location
    findings, _ = find_defects(tmp_path, {"defect": "stale"}, {}, client_count=8, **load)
    assert {item["kind"] for item in findings} == {"stale_read"}
    assert {item["fault_location"] for item in findings} == {"read_path", "unknown"}
    # If a stale read has ordered two writes, the audit names that read and the replica.
    audited = [item["summary"] for item in findings if item["source"] == "audit"]
    assert all("Either that read was stale, or the copy on" in text for text in audited)
    findings = [item for item in findings if item["source"] != "audit"]
    assert {Path(item["request"]["mount"]).name for item in findings} == {"store", "second"}
    for item in findings:
        request = item["request"]
        assert request["host"] == "client host 0"
        assert 0 <= item["block"] * 4096 - request["offset"] < request["length"]
    assert {item["request"]["length"] for item in findings} >= {4096, 3 * 4096}


@pytest.mark.parametrize("is_atomic", [True, False])
@pytest.mark.parametrize(
    "command", ["mkfs.xfs -q", "mkfs.ext4 -q -b 4096 -m 0"], ids=["xfs", "ext4"]
)
def test_full_file_system_applies_a_part_of_a_direct_write(request, tmp_path, command, is_atomic):
    if not enter_namespaces(request, command.split()[0]):
        return
    script = f"truncate -s 320M image; {command} image; mkdir store; mount -o loop image store"
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    (hooks := tmp_path / "hooks.toml").write_text(
        f'[servers.0]\nfill_file_system = "{tmp_path}/store"'
    )
    settings = {
        "contract": {} if is_atomic else {"atomic_refusal": False},
        "workload": {
            "file_count": 4,
            "file_size": "16MiB",
            "prefill_fraction": 0,
            "block_writes_per_second": 800,
        },
        "faults": [{"action": "fill_disk", "at": "3s", "nodes": [0], "duration": "4s"}],
    }
    with Run(tmp_path).start(write_scenario(tmp_path, settings), "--host-config", hooks) as run:
        verdict = run.wait_for_verdict("fail" if is_atomic else "pass")
    assert verdict["counts"]["block_writes_refused" if is_atomic else "block_writes_unknown"] > 0
    for finding in run.read_findings():
        assert finding["kind"] == "refused_write_applied"
        assert "a part of that multi-block request" in finding["summary"]
