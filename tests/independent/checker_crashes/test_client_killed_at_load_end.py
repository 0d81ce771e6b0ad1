"""A killed client's write is still within `operation_timeout` when the final audit begins."""

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.checker_crashes.test_killed_client_calls import SlowWriteStore
from tests.independent.recorded.test_recorded_order import kill_processes
from tests.support.runs import wait_until

WRITE_SECONDS = 25


class SlowReplicationStore(SlowWriteStore):
    """The first write reaches the third copy at once, and the others after WRITE_SECONDS."""

    def write(self, path, offset, data):
        if self._slow_location:
            return super().write(path, offset, data)
        self._slow_location = path, offset
        self.store_bytes(path, offset, data, slice(2, 3))
        self.write_started.set()
        self.sleep(WRITE_SECONDS)
        server = self.placement[path, 0][2]
        return self.store_bytes(path, offset, self.load_bytes(path, offset, len(data), server))


@pytest.mark.slow
def test_final_audit_waits_for_the_write_of_a_killed_client(tmp_path):
    store = SlowReplicationStore()
    settings = {"contract": {"heal_window": "2s"}, "workload": {"operation_timeout": "30s"}}
    with start_run(tmp_path, store, duration="6s", **settings) as run:
        assert store.write_started.wait(120)
        kill_processes(run.select_processes("client-"))
        run.wait_for_verdict("pass")


@pytest.mark.slow
def test_status_names_the_wait_for_the_write_of_a_killed_client(tmp_path):
    store = SlowWriteStore()
    with start_run(tmp_path, store, duration="4s", workload={"operation_timeout": "5m"}) as run:
        assert store.write_started.wait(120)
        kill_processes(run.select_processes("client-"))
        run.wait_for_phase("final_audit")
        wait_until(lambda: "late_write_window" in run.read_status().get("waiting_for", ""))
