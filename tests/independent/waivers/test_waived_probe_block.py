"""Waived damage that is still stored stays waived in a continuation, also in the file `probe`."""

import pytest

from benchmarks.support.scenarios import format_scenario
from tests.support.runs import run_command

pytestmark = pytest.mark.slow

BLOCK_SIZE = 4096


@pytest.mark.parametrize("block", [200, 1])
def test_waived_probe_block_stays_waived(tmp_path, block):
    """The preflight check reads block 1 before it writes there, and never accesses block 200."""
    (store := tmp_path / "store").mkdir()
    marker_path, hooks_path = tmp_path / "damaged", tmp_path / "hooks.toml"
    offset = block * BLOCK_SIZE + 900
    command = f"printf XXXX | dd of=$(echo {store}/*/probe) bs=1 seek={offset} conv=notrunc"
    hooks_path.write_text(
        f'[hooks]\nkill = "true"\nrestart = "! mkdir {marker_path} || {command}"\n'
    )
    settings = {
        "duration": "3s",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "1MiB",
            "block_writes_per_second": 50,
            "operation_timeout": "30s",
        },
        "faults": [{"at": "0.5s", "action": "kill", "nodes": [0], "duration": "2s"}],
        "waivers": [{"kind": "corrupt_block", "action": "kill", "reason": "known"}],
    }
    (path := tmp_path / "scenario.toml").write_text(format_scenario(settings))
    arguments = "run", path, "--host-config", hooks_path, "--output-directory"
    result = run_command(*arguments, tmp_path / "first")
    assert (result.returncode, "waived: 1" in result.stdout) == (0, True), result.stdout
    for earlier, name in ("first", "second"), ("second", "third"):
        result = run_command(*arguments, tmp_path / name, "--continue-from", tmp_path / earlier)
        assert result.returncode == 0, result.stdout
