"""`files-N` is killed during a write, which the store completes within `operation_timeout`."""

import threading

import pytest

from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import SERVERS
from tests.independent.test_late_store_changes import start_run
from tests.independent.test_recorded_order import kill_processes

WRITE_SECONDS = 35


class SlowScriptWriteStore(ReplicatedFileStore):
    """One write reaches the third copy at once, and the others after WRITE_SECONDS."""

    def __init__(self):
        super().__init__()
        self.write_started = threading.Event()

    def write_handle(self, handle, offset, data):
        inode = self.handles[handle]
        if self.load_start_time and inode.path and not self.write_started.is_set():
            content = inode.data.ljust(offset, b"\0")
            content[offset : offset + len(data)] = data
            self.store_file_copy(SERVERS[2], inode.path, bytes(content))
            self.write_started.set()
            self.sleep(WRITE_SECONDS)
        super().write_handle(handle, offset, data)


# Not strict: on a slow machine, the audit can begin after the write has ended.
NO_TIMEOUT_WAIT = pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the audit of scripts ignores operation_timeout"
)


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, pytest.param(True, marks=NO_TIMEOUT_WAIT)])
def test_audit_waits_for_the_step_of_a_killed_script_writer(tmp_path, is_killed):
    store = SlowScriptWriteStore()
    settings = {"contract": {"heal_window": "2s"}, "workload": {"operation_timeout": "40s"}}
    with start_run(tmp_path, store, duration="4s", **settings) as run:
        assert store.write_started.wait(120)
        if is_killed:
            kill_processes(run.select_processes("files-"))
        run.wait_for_verdict("pass")
