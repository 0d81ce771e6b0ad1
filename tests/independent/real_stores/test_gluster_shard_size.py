"""One brick of a sharded GlusterFS volume stores a wrong file size."""

import os

import pytest

from benchmarks.support.scenarios import read_json_lines
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    call_store,
    confirm_command,
    enter_store,
)
from tests.support.runs import run_command

SIZE_ATTRIBUTE = "trusted.glusterfs.shard.file-size"
SCENARIO = """
duration = "2s"
target = { adapter = "gluster", mounts = ["/run/store/A"] }
contract.heal_window = "2s"
[workload]
client_count = 2
file_count = 1
file_size = "8MiB"
block_writes_per_second = 50
operation_timeout = "20s"
"""


@pytest.mark.slow
def test_wrong_file_size_on_any_brick_fails(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    scenario, directory = tmp_path / "scenario.toml", tmp_path / "run"
    scenario.write_text(SCENARIO)
    result = run_command("run", scenario, "--output-directory", directory)
    confirm_command(result, directory)
    for index in range(3):  # only one of them serves the mount's reads
        (path,) = STORE_DIRECTORY.glob(f"disk{index}/brick/stamphunt-*/f0")
        value = os.getxattr(path, SIZE_ATTRIBUTE)
        os.setxattr(path, SIZE_ATTRIBUTE, (1000 + index).to_bytes(8, "big") + value[8:])
        result = run_command("verify", directory)
        # The output has one example of each kind, which may be a finding of the read-back.
        audit_findings = [
            (item["kind"], item["found_size"], [copy["server"] for copy in item["replicas"]])
            for item in read_json_lines(directory / "verify/findings.jsonl")
            if item["source"] == "audit"
        ]
        expected = [("wrong_size", 1000 + index, [call_store("get_server_name", index)])]
        assert (result.returncode, audit_findings) == (1, expected), result.stdout
        os.setxattr(path, SIZE_ATTRIBUTE, value)
