"""A fault or a missed heal deadline counts until the verdict, also across a restart."""

import contextlib
import threading

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import EXTENT_SIZE, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import run_command


class BlockedProbeStore(ReplicatedFileStore):
    """The writes of the closing probes block until `probe_released` is set."""

    def __init__(self):
        super().__init__()
        self.probe_started, self.probe_released = threading.Event(), threading.Event()

    def write(self, path, offset, data):
        if self.is_read_back_begun:
            self.probe_started.set()
            while not self.probe_released.is_set():
                self.sleep(0.05)
        return super().write(path, offset, data)


class LateThirdCopyStore(ReplicatedStore):
    """The writes of the first second reach the third copy 9 s after their deadline."""

    settings = {"duration": "12s", "contract": {"heal_window": "15s"}}

    def write(self, path, offset, data):
        if self.load_seconds > 1:
            return self.store_bytes(path, offset, data)
        self.schedule_call(24, self.copy_range, path, offset, len(data))
        return self.store_bytes(path, offset, data, slice(2))

    def copy_range(self, path, offset, length):
        self.store_bytes(path, offset, self.load_bytes(path, offset, length), slice(2, 3))


class TrailerStore(ReplicatedStore):
    """A chunk object is its data and a trailer. The last chunk of each file is half full."""

    has_keys = True
    settings = {"duration": "2s", "workload": {"file_size": "640KiB"}}

    def allocate_file(self, path, size):
        super().allocate_file(path, size + -size % EXTENT_SIZE)
        self.sizes[path] = size

    def load_object(self, server, key):
        path, index, _ = key.split("#")
        length = self.sizes[path] - int(index) * EXTENT_SIZE
        return bytes(self._find_keyed_copy(server, key)[:length]) + b"trailer"

    def get_copy_size(self, server, name):
        super().get_copy_size(server, name)
        return len(self.load_object(server, name))

    def read_copy(self, server, name, offset, length):
        super().get_copy_size(server, name)
        return self.load_object(server, name)[offset : offset + length]


class FrozenCopyStore(ReplicatedStore):
    """For four heal windows, a third copy misses every write. Each block is written often."""

    has_keys = True
    frozen_copy = None
    settings = {
        "duration": "18s",
        "workload": {"file_count": 1, "file_size": "256KiB", "zipf_exponent": 0},
    }

    def start_load(self):
        self.schedule_call(1, self.freeze_copy)
        self.schedule_call(13, setattr, self, "frozen_copy", None)

    def freeze_copy(self):
        self.frozen_copy = bytes(self.copies[SERVERS[2]][self.get_extent(0, 0)])

    def _find_keyed_copy(self, server, key):
        if self.frozen_copy and (server, key) == (SERVERS[2], self.get_key(self.get_extent(0, 0))):
            return self.frozen_copy
        return super()._find_keyed_copy(server, key)


@contextlib.contextmanager
def start_run(directory, store, **overrides):
    with store, RecordedRun(directory) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = merge_settings(SETTINGS | {"target": target}, store.settings)
        yield run.start_settings(merge_settings(settings, overrides))


@pytest.mark.parametrize("loses_files", [True, False])
@pytest.mark.parametrize("compare_replicas", [True, False])
def test_scripted_files_are_read_back_after_a_late_fault(tmp_path, compare_replicas, loses_files):
    store, contract = BlockedProbeStore(), {"compare_replicas": compare_replicas}
    with start_run(tmp_path, store, contract=contract, workload={"operation_timeout": 10}) as run:
        assert store.probe_started.wait(120)
        assert run_command("fault", run.directory, "begin", SERVERS[0]).returncode == 0
        if loses_files:
            store.inodes.clear()
        assert run_command("fault", run.directory, "end", SERVERS[0]).returncode == 0
        store.probe_released.set()
        run.wait_for_verdict("fail" if loses_files else "pass")


def test_heal_deadline_is_enforced_after_a_coordinator_restart(tmp_path):
    with start_run(tmp_path, LateThirdCopyStore()) as run:
        run.wait_for_phase("heal_window")
        run.find_process("coordinator-0").kill()
        run.wait_for_verdict("fail")


def test_trailer_of_a_short_last_chunk_is_no_finding(tmp_path):
    with start_run(tmp_path, TrailerStore()) as run:
        run.wait_for_verdict("pass")


def test_frozen_copy_of_frequently_written_blocks_fails_the_run(tmp_path):
    with start_run(tmp_path, FrozenCopyStore()) as run:
        run.wait_for_verdict("fail")
