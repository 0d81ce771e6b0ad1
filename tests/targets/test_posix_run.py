"""A whole run through the posix adapter."""

import json

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.support.runs import run_command
from tests.support.unobserved import REAL_TIME_SETTINGS

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("has_replicas", [True, False])
def test_plain_directory_passes_only_with_replica_access(tmp_path, has_replicas):
    (store := tmp_path / "störe 1").mkdir()
    (tmp_path / "scenario.toml").write_text(
        format_scenario(REAL_TIME_SETTINGS)
        + f'duration = "2s"\n[target]\nadapter = "posix"\nmounts = ["{store}"]\n'
        + (f'replica_directories = ["{store}"]\n' if has_replicas else "")
        + '[contract]\nheal_window = "1s"\n'
        + '[workload]\nclient_count = 2\nfile_count = 2\nfile_size = "1MiB"\n'
        + 'block_writes_per_second = 100\noperation_timeout = "30s"\n'
    )
    result = run_command("run", tmp_path / "scenario.toml", "--output-directory", tmp_path / "run")
    assert result.returncode == (0 if has_replicas else 3), result.stdout + result.stderr
    verdict = json.loads((tmp_path / "run/verdict.json").read_text())
    assert verdict["counts"]["block_reads_judged"] > 0 and verdict["finding_count"] == 0
    assert has_replicas or "not compared" in " ".join(verdict["reasons"])
