"""A fault on a server that holds only scripted files needs its heal window before `pass`."""

import time

import pytest

from tests.independent.audit.test_late_store_changes import BlockedProbeStore, start_run
from tests.independent.stores.protocol import SERVERS
from tests.support.runs import run_command

pytestmark = pytest.mark.slow

SHARED_FILE_SERVER, SCRIPTED_FILE_SERVER = SERVERS[0], SERVERS[4]
OVERRIDES = {
    "duration": "2s",
    "contract": {"heal_window": "3s"},
    "audit": {"final_timeout": "3s"},
    "workload": {"operation_timeout": "20s", "file_count": 1, "file_size": "256KiB"},
}


class SeparateScriptServerStore(BlockedProbeStore):
    """The only extent of each shared file is on servers 0 to 2."""

    def get_file_servers(self, path):
        return SERVERS[3:]

    def read_copy(self, server, name, offset, length):
        if server == SCRIPTED_FILE_SERVER and "/s" in name:
            self.last_copy_read_time = time.monotonic()
        return super().read_copy(server, name, offset, length)


@pytest.mark.parametrize("server", [SHARED_FILE_SERVER, SCRIPTED_FILE_SERVER])
def test_open_fault_leaves_the_run_pending(tmp_path, server):
    store = SeparateScriptServerStore()
    with start_run(tmp_path, store, **OVERRIDES) as run:
        assert store.probe_started.wait(120)
        assert run_command("fault", run.directory, "begin", server).returncode == 0
        store.probe_released.set()
        run.wait_for_verdict("pending")


def test_open_fault_of_a_server_without_files_passes(tmp_path):
    store = SeparateScriptServerStore()
    store.get_file_servers = lambda path: SERVERS[:3]
    with start_run(tmp_path, store, **OVERRIDES) as run:
        assert store.probe_started.wait(120)
        assert run_command("fault", run.directory, "begin", SERVERS[5]).returncode == 0
        store.probe_released.set()
        run.wait_for_verdict("pass")


def test_verdict_follows_the_heal_window_of_an_ended_fault(tmp_path):
    store = SeparateScriptServerStore()
    with start_run(tmp_path, store, **OVERRIDES | {"contract": {"heal_window": "10s"}}) as run:
        assert store.probe_started.wait(120)
        assert run_command("fault", run.directory, "begin", SCRIPTED_FILE_SERVER).returncode == 0
        end_time = time.monotonic()
        assert run_command("fault", run.directory, "end", SCRIPTED_FILE_SERVER).returncode == 0
        store.probe_released.set()
        run.wait_for_verdict("pass")
    assert store.last_copy_read_time > end_time + 10


class SeparateProbeServerStore(BlockedProbeStore):
    """Only the file `probe` is on servers 3 to 5."""

    def get_file_servers(self, path):
        return SERVERS[:3]

    def allocate_file(self, path, size):
        is_new = path not in self.sizes
        super().allocate_file(path, size)
        if is_new and path.endswith("/probe"):
            for index, server in enumerate(SERVERS[3:]):
                self.move_copy((path, 0), index, server)


def test_open_fault_of_a_server_with_only_the_probe_file_is_pending(tmp_path):
    store = SeparateProbeServerStore()
    with start_run(tmp_path, store, **OVERRIDES) as run:
        assert store.probe_started.wait(120)
        assert run_command("fault", run.directory, "begin", SERVERS[5]).returncode == 0
        store.probe_released.set()
        run.wait_for_verdict("pending")
