"""`bulk-N` is killed during a closing probe's write, which completes within `operation_timeout`."""

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.checker_crashes.test_killed_client_calls import SlowWriteStore
from tests.independent.recorded.test_recorded_order import kill_processes
from tests.independent.stores.base import ReplicatedStore
from tests.support.runs import wait_until


class BlockedProbeWriteStore(SlowWriteStore):
    """The first write of a closing probe blocks until the store is closed."""

    def write(self, path, offset, data):
        if self.is_read_back_begun and not self.write_started.is_set():
            self.write_started.set()
            while not self._is_closed:
                self.sleep(0.05)
        return ReplicatedStore.write(self, path, offset, data)


@pytest.mark.slow
def test_verdict_waits_for_the_write_of_a_killed_closing_probe(tmp_path):
    store = BlockedProbeWriteStore()
    with start_run(tmp_path, store, duration="2s", workload={"operation_timeout": "40s"}) as run:
        wait_until(store.write_started.is_set, 120)
        kill_processes(run.select_processes("bulk-"))
        begin_seconds = run.wait_for_verdict("pass")["phase_begin_seconds"]
    assert begin_seconds["done"] - begin_seconds["final_audit"] >= 40
