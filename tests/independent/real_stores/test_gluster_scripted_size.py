"""One brick of a sharded GlusterFS volume stores a wrong size for a scripted file."""

import json
import os

import pytest

from tests.support.real_stores import SHARDED, STORE_DIRECTORY, confirm_command, enter_store
from tests.support.runs import run_command

SIZE_ATTRIBUTE = "trusted.glusterfs.shard.file-size"
SCENARIO = """
duration = "4s"
target = { adapter = "gluster", mounts = ["/run/store/A"] }
contract.heal_window = "2s"
[workload]
client_count = 2
file_count = 1
file_size = "8MiB"
block_writes_per_second = 50
operation_timeout = "20s"
files.operations = ["append"]
"""


def restore_size_attributes():
    """Undo the defect of `examples/gluster/sharded_read.py`, which gives a true `wrong_size`.

    `st_size` on a brick is the size of a file that got only appends and has one shard.
    """
    for path in filter(os.path.isfile, STORE_DIRECTORY.glob("disk?/brick/stamphunt-*/s*-*/*")):
        size, value = path.stat().st_size, os.getxattr(path, SIZE_ATTRIBUTE)
        os.setxattr(path, SIZE_ATTRIBUTE, size.to_bytes(8, "big") + value[8:])


def run_scripts(directory):
    """The run may fail: with shards, a read during an append can corrupt the file's size."""
    scenario = directory / "scenario.toml"
    scenario.write_text(SCENARIO)
    result = run_command("run", scenario, "--output-directory", directory / "run")
    confirm_command(result, directory / "run")
    restore_size_attributes()


def verify_copies(directory):
    """Return the findings of a `verify` that were found on a replica."""
    result = run_command("verify", directory / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    findings_text = (directory / "run/verify/findings.jsonl").read_text()
    print(findings_text)  # pytest shows it if the test fails
    findings = map(json.loads, findings_text.splitlines())
    return [finding for finding in findings if finding["source"] == "audit"]


@pytest.mark.slow
def test_wrong_size_of_a_scripted_file_on_any_brick_fails(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    run_scripts(tmp_path)
    paths = filter(os.path.isfile, STORE_DIRECTORY.glob("disk0/brick/stamphunt-*/s*-*/*"))
    name = max(paths, key=os.path.getsize).relative_to(STORE_DIRECTORY / "disk0")
    for index in range(3):  # only one of them serves the mount's reads
        path, size = STORE_DIRECTORY / f"disk{index}" / name, (1 << 40) + index
        value = os.getxattr(path, SIZE_ATTRIBUTE)
        os.setxattr(path, SIZE_ATTRIBUTE, size.to_bytes(8, "big") + value[8:])
        (finding,) = verify_copies(tmp_path)
        assert (finding["kind"], finding["found_size"]) == ("wrong_size", size)
        wrong = [item["server"] for item in finding["replicas"] if item["state"] != "correct"]
        assert wrong == [f"192.0.2.1:{STORE_DIRECTORY}/disk{index}/brick"]
        os.setxattr(path, SIZE_ATTRIBUTE, value)
