"""On one machine, a fault of the coordinator hides no server's outage, so it excuses no reply."""

import time

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until

COORDINATOR_KILL = {"role": "coordinator", "action": "kill", "at": "7s", "duration": "1s"}


class ListsNothingForTwoSeconds(ReplicatedFileStore):
    """Shared directories appear empty from 7.5 to 9.5 s after the load's first script has begun."""

    load_start_time = None

    def make_directory(self, path):
        if path.rpartition("/")[2].startswith("s") and path.count("/") == 1:
            self.load_start_time = self.load_start_time or time.monotonic()
        super().make_directory(path)

    def list_directory(self, path):
        names = super().list_directory(path)
        is_due = self.load_start_time and 7.5 < time.monotonic() - self.load_start_time < 9.5
        if names and is_due and path.count("/") == 1:
            self.mark_script(path)
            return []
        return names


@pytest.mark.slow
@pytest.mark.parametrize(
    "faults",
    [
        pytest.param([], id="control"),
        pytest.param(
            [COORDINATOR_KILL],
            id="coordinator_kill",
        ),
    ],
)
def test_empty_listings_without_a_server_fault_are_findings(tmp_path, faults):
    with ListsNothingForTwoSeconds() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = SETTINGS | {"duration": "12s", "target": target, "faults": faults}
        run.start_settings(merge_settings(settings, store.settings))
        wait_until(lambda: run.process.poll() is not None, timeout_seconds=240)
        assert store.affected_blocks
        run.wait_for_verdict("fail")
