"""Correct stores whose calls the checker splits, or whose calls outlive their client."""

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import BLOCK_SIZE
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until

HOT_WORKLOAD = {"file_count": 1, "file_size": "256KiB", "block_writes_per_second": 200}


class EndsReadsAtChunkBoundaries(ReplicatedStore):
    """Every call is atomic. A read ends at the next multiple of `chunk_size`."""

    chunk_size = 10_000

    def read(self, path, offset, length):
        if offset % BLOCK_SIZE:
            self.sleep(0.1)  # so that writes land between two reads of one block
        length = min(length, self.chunk_size - offset % self.chunk_size)
        return self.load_bytes(path, offset, length)


class StallsInsideOneWrite(ReplicatedStore):
    """Writes exclude each other, but not the reads. One write waits halfway for `is_released`."""

    stalled_block = None
    is_released = False

    def write(self, path, offset, data):
        end = offset + len(data)
        while self.stalled_block and not self.is_released:
            if path != self.stalled_block[0] or not offset <= self.stalled_block[1] < end:
                break
            self.sleep(0.01)
        is_load = self.current_call.session_id < FIRST_BULK_SESSION
        if is_load and self.load_seconds > 1 and not self.stalled_block:
            self.stalled_block = path, offset
            self.store_bytes(path, offset, data[: BLOCK_SIZE // 2])
            while not self.is_released:
                self.sleep(0.01)
            data = data[:BLOCK_SIZE]
        return self.store_bytes(path, offset, data)


def start_run(run, store, settings):
    target = {"adapter": store.adapter, "host": store.host, "port": store.port}
    run.start_settings(merge_settings(SETTINGS | {"target": target}, settings))


@pytest.mark.slow
@pytest.mark.parametrize("chunk_size", [8192, 10_000])
def test_short_reads_inside_a_block_cause_no_finding(tmp_path, chunk_size):
    with EndsReadsAtChunkBoundaries() as store, RecordedRun(tmp_path) as run:
        store.chunk_size = chunk_size
        start_run(run, store, {"workload": HOT_WORKLOAD | {"probe_fraction": 0.3}})
        run.wait_for_verdict("pass")


@pytest.mark.slow
@pytest.mark.parametrize("is_killed", [False, True])
def test_running_write_of_a_killed_client_is_no_torn_block(tmp_path, is_killed):
    settings = {
        "duration": "12s",
        "contract": {"consistency": "regular", "heal_window": "10s"},
        "workload": {
            "file_count": 1,
            "file_size": "4MiB",
            "block_writes_per_second": 20,
            "write_blocks": [1, 1],
            "read_blocks": [64, 64],
            "read_fraction": 0.8,
            "zipf_exponent": 0,
            "operation_timeout": "10s",
        },
    }
    with StallsInsideOneWrite() as store, RecordedRun(tmp_path) as run:
        start_run(run, store, settings)
        wait_until(lambda: store.stalled_block)
        for process in run.select_processes("client") if is_killed else ():
            process.kill()
        wait_until(lambda: store.load_seconds > 7)
        store.is_released = True
        run.wait_for_verdict("pass")
