"""A process is killed during a write, which the store completes within `operation_timeout`."""

import errno
import threading

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.harness import RecordedRun
from tests.independent.recorded.test_recorded_order import kill_processes
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import EXTENT_SIZE
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until


# A client is killed during a write, which the store then completes within `operation_timeout`.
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


# A killed client's write is still within `operation_timeout` when the final audit begins.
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


# `bulk-N` is killed during a closing probe's write, which completes within `operation_timeout`.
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


# A write of the preflight check lands late, after the crash of a process that issued it.
class SlowFirstWriteStore(ReplicatedStore):
    """The first write takes effect just after the next other write of its block."""

    first_write = None
    has_landed = False

    def store_bytes(self, path, offset, data):
        if not self.first_write:
            self.first_write = path, offset, data
            while not self.has_landed:
                self.sleep(0.05)
            return len(data)
        super().store_bytes(path, offset, data)
        is_successor = self.first_write[:2] == (path, offset) and self.first_write[2] != data
        if is_successor and not self.has_landed:
            super().store_bytes(*self.first_write)
            self.has_landed = True
        return len(data)


@pytest.mark.slow
@pytest.mark.parametrize("process_prefix", ["coordinator-", "bulk-"])
def test_correct_store_passes(tmp_path, process_prefix):
    with SlowFirstWriteStore() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        run.start_settings(SETTINGS | {"duration": "2s", "target": target})
        wait_until(lambda: store.first_write)
        for process in run.select_processes(process_prefix):
            process.kill()
        run.wait_for_verdict("pass")
    assert store.has_landed
