"""A client is killed during a write, which the store then completes within `operation_timeout`."""

import errno
import threading

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.recorded.test_recorded_order import kill_processes
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import EXTENT_SIZE


class SlowWriteStore(ReplicatedStore):
    """The first write takes 8 s. Until the read-back, other writes to its block are refused."""

    settings = {
        "duration": "12s",
        "contract": {"late_write_window": "1s"},
        "workload": {
            "file_count": 1,
            "file_size": EXTENT_SIZE,
            "write_blocks": [1, 1],
            "operation_timeout": "20s",
        },
        "verdict": {"max_error_fraction": 1},  # the refused writes
    }

    def __init__(self):
        super().__init__()
        self.write_started, self._slow_location = threading.Event(), None

    def write(self, path, offset, data):
        if self._slow_location is None:
            self._slow_location = path, offset
            self.write_started.set()
            self.sleep(8)
        elif self._slow_location == (path, offset) and not self.is_read_back_begun:
            raise create_error(errno.ENOSPC)
        return self.store_bytes(path, offset, data)


@pytest.mark.slow
def test_write_of_a_killed_client_may_land_within_its_timeout(tmp_path):
    store = SlowWriteStore()
    with start_run(tmp_path, store) as run:
        assert store.write_started.wait(120)
        kill_processes(run.select_processes("client-"))
        run.wait_for_verdict("pass")
