"""One brick has data past the end of a scripted file, as after a truncation that it missed."""

import os

import pytest

from benchmarks.support.scenarios import read_json_lines
from tests.independent.real_stores.test_gluster_scripted_size import run_scripts
from tests.support.real_stores import SHARDED, STORE_DIRECTORY, enter_store
from tests.support.runs import run_command


@pytest.mark.slow
def test_data_past_the_end_of_a_scripted_shard_is_a_finding(request, tmp_path):
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    run_scripts(tmp_path)
    brick = STORE_DIRECTORY / "disk0/brick"
    path = max(filter(os.path.isfile, brick.glob("stamphunt-*/s*-*/*")), key=os.path.getsize)
    with path.open("r+b") as stream:
        stream.seek(1 << 18, os.SEEK_END)  # past the range that a client reads back
        stream.write(b"\xa5" * 4096)
    result = run_command("verify", tmp_path / "run")
    findings = read_json_lines(tmp_path / "run/verify/findings.jsonl")
    audited_paths = {item["file"] for item in findings if item["source"] == "audit"}
    assert str(path.relative_to(brick)) in audited_paths, result.stdout
