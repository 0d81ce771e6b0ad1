"""A read's bytes are evidence, even if its client dies in the size check that follows it."""

import time

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until

# The reads are so rare that each has a size check.
WORKLOAD = {
    "operation_timeout": "10s",
    "read_fraction": 0.05,
    "aimed_read_fraction": 0,
    "block_writes_per_second": 40,
    "probe_fraction": 0,
}


class CorruptsReadBeforeSlowSizeCheck(ReplicatedStore):
    """One read has an inverted byte. Every `get_size` then waits for `is_released`."""

    is_holding = is_released = False
    session_id = None

    def read(self, path, offset, length):
        data = self.load_bytes(path, offset, length)
        is_load_read = data and self.current_call.session_id < FIRST_BULK_SESSION
        if self.session_id is not None or not is_load_read:
            return data
        self.session_id = self.current_call.session_id
        return data[:100] + bytes([data[100] ^ 255]) + data[101:]

    def get_size(self, path):
        while self.session_id is not None and not self.is_released:
            self.is_holding = True
            self.sleep(0.01)
        return super().get_size(path)


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_corrupt_read_before_a_slow_size_check_fails_the_run(tmp_path, is_killed):
    with CorruptsReadBeforeSlowSizeCheck() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = {"duration": "10s", "target": target, "workload": WORKLOAD}
        run.start_settings(merge_settings(SETTINGS, settings))
        wait_until(lambda: store.is_holding, timeout_seconds=60)
        time.sleep(2)
        for process in run.select_processes("client") if is_killed else ():
            process.kill()
        store.is_released = True
        run.wait_for_verdict("fail")
