"""One brick of a sharded GlusterFS volume lacks a shard attribute, or has a wrong one."""

import os
import subprocess
from pathlib import Path

import pytest

from benchmarks.support.scenarios import read_json_lines
from tests.independent.real_stores.test_gluster_absent_files import BRICKS, run_scenario
from tests.independent.real_stores.test_gluster_scripted_size import run_scripts, verify_copies
from tests.support.real_stores import SHARDED, confirm_command, enter_store
from tests.support.runs import run_command

pytestmark = pytest.mark.slow

SHARD_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.block-size"
FILE_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.file-size"


@pytest.mark.parametrize(
    ("file_name", "attribute", "size"),
    [
        ("f0", FILE_SIZE_ATTRIBUTE, None),
        ("f0", SHARD_SIZE_ATTRIBUTE, 8 << 20),
        ("probe", FILE_SIZE_ATTRIBUTE, 16),
    ],
)
def test_wrong_shard_attribute_on_one_brick_fails(request, tmp_path, file_name, attribute, size):
    """A `size` of None removes `attribute`."""
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    result = run_scenario(tmp_path, {})
    confirm_command(result, tmp_path / "run")
    subprocess.run(["gluster", "volume", "heal", "v", "disable"], check=True)
    (path,) = Path(BRICKS[2]).glob(f"stamphunt-*/{file_name}")
    if size is None:
        os.removexattr(path, attribute)
    else:
        os.setxattr(path, attribute, size.to_bytes(8, "big") + os.getxattr(path, attribute)[8:])
    result = run_command("verify", tmp_path / "run")
    assert result.returncode == 1, result.stdout + result.stderr
    # A finding of the read-back would depend on which brick serves the mount.
    findings = read_json_lines(tmp_path / "run/verify/findings.jsonl")
    assert "audit" in {finding["source"] for finding in findings}


@pytest.mark.parametrize("pattern", ["f0", "probe", "s*-*/*"])
def test_only_the_brick_with_the_wrong_attribute_is_reported(request, tmp_path, pattern):
    """The first brick is also the first that is asked for the shard size."""
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    run_scripts(tmp_path)
    subprocess.run(["gluster", "volume", "heal", "v", "disable"], check=True)
    paths = filter(os.path.isfile, Path(BRICKS[0]).glob(f"stamphunt-*/{pattern}"))
    path = max(paths, key=os.path.getsize)
    os.setxattr(path, SHARD_SIZE_ATTRIBUTE, (8 << 20).to_bytes(8, "big"))
    (finding,) = verify_copies(tmp_path)
    assert (finding["kind"], Path(BRICKS[0], finding["file"])) == ("replica_mismatch", path)
    wrong = [item["server"] for item in finding["replicas"] if item["state"] != "correct"]
    assert wrong == [f"192.0.2.1:{BRICKS[0]}"]
    assert "the shard size 8,388,608" in finding["summary"]
