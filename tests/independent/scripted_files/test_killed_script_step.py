"""`files-N` is killed during a write, which the store completes within `operation_timeout`."""

import threading

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.recorded.test_recorded_order import kill_processes
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import SERVERS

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
            self.delay_write()
        super().write_handle(handle, offset, data)

    def delay_write(self):
        self.sleep(WRITE_SECONDS)


class BlockedScriptWriteStore(SlowScriptWriteStore):
    """The write never reaches the other copies."""

    def delay_write(self):
        while not self._is_closed:
            self.sleep(0.05)


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_audit_waits_for_the_step_of_a_killed_script_writer(tmp_path, is_killed):
    store = SlowScriptWriteStore()
    settings = {"contract": {"heal_window": "2s"}, "workload": {"operation_timeout": "40s"}}
    with start_run(tmp_path, store, duration="4s", **settings) as run:
        assert store.write_started.wait(120)
        if is_killed:
            kill_processes(run.select_processes("files-"))
        run.wait_for_verdict("pass")


@pytest.mark.slow
def test_half_applied_step_of_a_killed_script_writer_fails_after_its_timeout(tmp_path):
    store = BlockedScriptWriteStore()
    # operation_timeout exceeds the final audit's timeout of 20 s.
    settings = {"contract": {"heal_window": "2s"}, "workload": {"operation_timeout": "25s"}}
    with start_run(tmp_path, store, duration="4s", **settings) as run:
        assert store.write_started.wait(120)
        kill_processes(run.select_processes("files-"))
        run.wait_for_verdict("fail")
        assert {item["kind"] for item in run.read_findings()} == {"replica_mismatch"}


# `files-N` is killed during a step, which the store completes within `operation_timeout`.
STEP_SECONDS = 35
SETTINGS = {"contract": {"heal_window": "2s"}, "workload": {"operation_timeout": "40s"}}


class SlowRenameStore(ReplicatedFileStore):
    """Correct. One rename reaches the third copy at once, and the others after STEP_SECONDS."""

    def __init__(self):
        super().__init__()
        self.step_started = threading.Event()

    def locate_file(self, path):
        """List only the servers with a copy."""
        return [item for item in SERVERS[:3] if self.file_copies[item].get(path) is not None]

    def rename(self, path, new_path):
        inode = self.inodes.get(path)
        is_eligible = self.load_start_time and inode and inode.data
        if is_eligible and not self.step_started.is_set():
            self.store_file_copy(SERVERS[2], new_path, bytes(inode.data))
            self.store_file_copy(SERVERS[2], path, None)
            self.step_started.set()
            self.sleep(STEP_SECONDS)
        super().rename(path, new_path)


class SlowCorruptWriteStore(ReplicatedFileStore):
    """One write changes nothing for STEP_SECONDS, and then corrupts its file's third copy."""

    def __init__(self):
        super().__init__()
        self.step_started = threading.Event()
        self.corrupt_path = None

    def store_file_copy(self, server, path, data):
        if (server, path) == (SERVERS[2], self.corrupt_path):
            data = b"\xff" * len(data or b"\0")
        super().store_file_copy(server, path, data)

    def write_handle(self, handle, offset, data):
        path = self.handles[handle].path
        if self.load_start_time and path and not self.step_started.is_set():
            self.step_started.set()
            self.sleep(STEP_SECONDS)
            self.corrupt_path = path
        super().write_handle(handle, offset, data)


def assert_verdict(directory, store, is_killed, expected_verdict):
    with start_run(directory, store, duration="4s", **SETTINGS) as run:
        assert store.step_started.wait(120)
        if is_killed:
            kill_processes(run.select_processes("files-"))
        run.wait_for_verdict(expected_verdict)


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_running_rename_is_no_missing_replica(tmp_path, is_killed):
    assert_verdict(tmp_path, SlowRenameStore(), is_killed, "pass")


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_step_that_corrupts_a_copy_within_its_timeout_fails(tmp_path, is_killed):
    assert_verdict(tmp_path, SlowCorruptWriteStore(), is_killed, "fail")
