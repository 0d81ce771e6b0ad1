"""The fault generator must neither start a Ceph OSD that is down and out, nor need its hooks."""

import re
import subprocess

import pytest

from benchmarks.support.scenarios import merge_settings
from stamphunt.targets.store_queries import run_program
from tests.independent.real_stores.test_gluster_absent_files import SETTINGS
from tests.support.real_stores import STORE_DIRECTORY, call_store, enter_store
from tests.support.runs import run_command
from tests.support.unobserved import format_test_scenario


@pytest.mark.slow
@pytest.mark.parametrize("has_hooks", [False, True])
def test_osd_that_is_down_and_out_needs_no_hooks(request, tmp_path, has_hooks):
    if not enter_store(request, "cephfs", SERVER_COUNT=4):
        return
    call_store("hook_kill", 1)
    for state in "down", "out":
        run_program("ceph", "osd", state, "1")
    hooks = STORE_DIRECTORY / "hooks.toml"
    tables = re.split(r"^(?=\[)", hooks.read_text(), flags=re.M)
    retired_header = re.compile(r"\[servers\.\W?(osd\.)?1\b")
    if not has_hooks:
        hooks.write_text("".join(table for table in tables if not retired_header.match(table)))
    target = {"adapter": "cephfs", "osd_template": f"{STORE_DIRECTORY}/disk{{id}}"}
    overrides = {"target": target, "fault_generator": {"actions": ["pause"]}}
    path = tmp_path / "scenario.toml"
    path.write_text(format_test_scenario(merge_settings(SETTINGS, overrides)))
    arguments = "--host-config", hooks, "--output-directory", tmp_path / "run"
    result = run_command("run", path, *arguments)
    assert result.returncode != 2, result.stderr
    with pytest.raises(subprocess.CalledProcessError):
        call_store("is_server_running", 1)
    call_store("is_server_running", 0)
