"""Damage to a copy of the file `probe` must rule out `pass`, like damage to a data file."""

import itertools
import subprocess

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.stores.base import ReplicatedStore
from tests.support.runs import COMMAND

pytestmark = pytest.mark.slow

DATA_FILE_INDEX, PROBE_FILE_INDEX = 0, 1


class SmallStore(ReplicatedStore):
    settings = {
        "duration": "2s",
        "workload": {"file_count": 1, "file_size": "1MiB", "block_writes_per_second": 50},
    }

    def corrupt_copy(self, file_index):
        extent = self.get_extent(file_index, 0)
        self.copies[self.placement[extent][2]][extent][100] ^= 1


class IntermittentCorruptionStore(SmallStore):
    """Three of four reads of one copy return a wrong byte in its first block."""

    def __init__(self, file_index):
        super().__init__()
        self.file_index, self.read_numbers = file_index, itertools.count(1)

    def read_copy(self, server, name, offset, length):
        data = bytearray(super().read_copy(server, name, offset, length))
        extent = self.get_extent(self.file_index, 0)
        is_affected = (name, server, offset) == (extent[0], self.placement[extent][2], 0)
        if self.load_start_time and is_affected and next(self.read_numbers) % 4:
            data[100] ^= 1
        return bytes(data)


class MovingCorruptionStore(SmallStore):
    """One copy has a wrong byte from the end of the load on. Another moves once a second."""

    period_seconds = 1.0

    def __init__(self, file_index):
        super().__init__()
        self.file_index = file_index

    def start_load(self):
        self.schedule_call(3, self.corrupt_copy, self.file_index)

    def run_background_step(self):
        self.move_copy(self.get_extent(self.file_index, 0), 1)


@pytest.mark.parametrize("file_index", [DATA_FILE_INDEX, PROBE_FILE_INDEX])
def test_verify_reports_a_corrupt_copy(tmp_path, file_index):
    store = SmallStore()
    with start_run(tmp_path, store) as run:
        run.wait_for_verdict("pass")
        store.corrupt_copy(file_index)
        command = [*COMMAND, "verify", run.directory]
        result = subprocess.run(command, env=run.environment, capture_output=True, text=True)
        assert result.returncode == 1, result.stdout + result.stderr


@pytest.mark.parametrize("file_index", [DATA_FILE_INDEX, PROBE_FILE_INDEX])
def test_intermittently_corrupt_copy_fails(tmp_path, file_index):
    with start_run(tmp_path, IntermittentCorruptionStore(file_index)) as run:
        run.wait_for_verdict("fail")


@pytest.mark.parametrize("file_index", [DATA_FILE_INDEX, PROBE_FILE_INDEX])
def test_corrupt_copy_of_a_moving_extent_fails(tmp_path, file_index):
    with start_run(tmp_path, MovingCorruptionStore(file_index)) as run:
        run.wait_for_verdict("fail")
