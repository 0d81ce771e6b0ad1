"""A continuation's contract does not apply to the steps and the replies of an earlier run."""

import json

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import ADAPTERS, make_fault
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.runs import SETTINGS
from tests.support.plugins import install_adapters
from tests.support.runs import Run
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow


class LosesUnsyncedAppend(ReplicatedFileStore):
    """The crash of all three servers zeroes one unsynced append, and the next sync succeeds."""

    def __init__(self, hook_directory):
        super().__init__()
        self.hook_directory = hook_directory

    def write_handle(self, handle, offset, data):
        is_crashed = len(list(self.hook_directory.glob("down-*"))) == 3
        if is_crashed and len(data) > 64 and not (self.hook_directory / "lost").exists():
            (self.hook_directory / "lost").touch()
            data = bytes(len(data))
        super().write_handle(handle, offset, data)


def run_scenario(directory, environment, settings, *arguments):
    """Return the number of findings. A refused run has none."""
    directory.mkdir()
    (path := directory / "scenario.toml").write_text(format_test_scenario(settings))
    with Run(directory, environment=environment).start(path, *arguments) as run:
        if run.process.wait() == 2 and "sync_reports_loss" in run.log_path.read_text():
            return 0
    return json.loads((run.directory / "verdict.json").read_text())["finding_count"]


@pytest.mark.parametrize("reports_loss", [False, True])
def test_loss_that_the_earlier_contract_permitted_does_not_fail_a_continuation(
    tmp_path, reports_loss
):
    environment = install_adapters(tmp_path, **ADAPTERS)
    kill = f"cd {tmp_path}; touch down-$STAMPHUNT_INDEX; until [ -e lost ]; do sleep 0.05; done"
    (hooks := tmp_path / "hooks.toml").write_text(f"[hooks]\nkill = '{kill}'\nrestart = 'true'\n")
    with LosesUnsyncedAppend(tmp_path) as store:
        overrides = {
            "duration": "5s",
            "target": {"adapter": store.adapter, "host": "127.0.0.1", "port": store.port},
            "contract": {"metadata_cache_window": 0, "sync_reports_loss": False},
            "workload": {
                "file_count": 2,
                "block_writes_per_second": 50,
                "operation_timeout": "20s",
                "files": {"operations": ["append"], "steps_per_second": 100},
            },
        }
        settings = merge_settings(SETTINGS, overrides)
        first = settings | {"faults": [make_fault(0.5, "kill", "server", [0, 1, 2])]}
        count = run_scenario(tmp_path / "first", environment, first, "--host-config", hooks)
        if count or not (tmp_path / "lost").exists():
            pytest.fail(f"the first run must lose an append legally, but has {count} finding(s)")
        changes = {"duration": "1s", "contract": {"sync_reports_loss": reports_loss}}
        second, earlier = merge_settings(settings, changes), tmp_path / "first/run"
        count = run_scenario(tmp_path / "second", environment, second, "--continue-from", earlier)
    assert count == 0
