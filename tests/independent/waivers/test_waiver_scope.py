"""A waiver covers only the findings that it describes."""

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import BLOCK_SIZE, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import run_command


# A waiver of `wrong_size` does not cover the corrupt bytes of a file that is too long.
def corrupt_and_extend(data):
    return data and bytes([data[0] ^ 1]) + data[1:] + b"\0"


class DamagedReadBackStore(ReplicatedFileStore):
    def read_file(self, path, offset, length):
        data = bytes(self.get_inode(path).data)
        return (corrupt_and_extend(data) if self.is_read_back_begun else data)[offset:][:length]


class DamagedCopyStore(ReplicatedFileStore):
    def store_file_copy(self, server, path, data):
        is_damaged = server == SERVERS[2]
        super().store_file_copy(server, path, corrupt_and_extend(data) if is_damaged else data)


@pytest.mark.slow
@pytest.mark.parametrize("store_type", [DamagedReadBackStore, DamagedCopyStore])
def test_corrupt_bytes_fail_the_run(tmp_path, store_type):
    with store_type() as store, RecordedRun(tmp_path) as run:
        settings = {
            "duration": "2s",
            "contract": {"heal_window": "1s"},
            "target": {"adapter": store.adapter, "host": store.host, "port": store.port},
            "waivers": [{"kind": "wrong_size", "reason": "known"}],
        }
        run.start_settings(merge_settings(SETTINGS | settings, store.settings))
        run.wait_for_verdict("fail")
    assert "corrupt_block" in {item["kind"] for item in run.read_findings()}


# A waiver of `late_heal` covers only a copy that has healed by itself, and has stayed healed.
SERVER_INDEX = 3  # holds the third copy of the extent EXTENT_INDEX
EXTENT_INDEX = 1  # no closing probe writes to it
IDLE_FILE_INDEX = 3


class ZeroedBlockStore(ReplicatedStore):
    def damage_copy(self):
        copy = self.copies[SERVERS[SERVER_INDEX]][self.get_extent(IDLE_FILE_INDEX, EXTENT_INDEX)]
        copy[:BLOCK_SIZE] = bytes(BLOCK_SIZE)

    def repair_copy(self):
        extent = self.get_extent(IDLE_FILE_INDEX, EXTENT_INDEX)
        primary = self.placement[extent][0]
        self.copies[SERVERS[SERVER_INDEX]][extent][:] = self.copies[primary][extent]


class DroppedCopyStore(ReplicatedStore):
    def damage_copy(self):
        extent = self.get_extent(IDLE_FILE_INDEX, EXTENT_INDEX)
        self.placement[extent].remove(SERVERS[SERVER_INDEX])
        self.versions[extent] += 1

    def repair_copy(self):
        extent = self.get_extent(IDLE_FILE_INDEX, EXTENT_INDEX)
        self.placement[extent].append(SERVERS[SERVER_INDEX])
        self.versions[extent] += 1


def start_run_and_damage_copy(run, store):
    """Return once the damaged copy has been reported."""
    settings = {
        "duration": "120s",
        "contract": {"heal_window": "1s"},
        "target": {"adapter": store.adapter, "host": store.host, "port": store.port},
        "workload": {"block_writes_per_second": 100, "phases": [{"files": [0, 2]}]},
        "waivers": [{"kind": "late_heal", "reason": "known"}],
    }
    run.start_settings(merge_settings(SETTINGS, settings))
    run.wait_for_load_seconds(1)
    store.run_call(0, "damage_copy", [])
    run.wait_for_status(lambda status: status["finding_count"])


@pytest.mark.parametrize("store_type", [ZeroedBlockStore, DroppedCopyStore])
def test_permanent_damage_after_a_late_heal_fails_the_run(tmp_path, store_type):
    with store_type() as store, RecordedRun(tmp_path) as run:
        start_run_and_damage_copy(run, store)
        store.run_call(0, "repair_copy", [])
        run.wait_for_status(lambda status: status["waived_finding_count"])
        store.run_call(0, "damage_copy", [])
        run_command("finish", run.directory)
        run.wait_for_verdict("fail")


@pytest.mark.parametrize(
    "store_type",
    [
        ZeroedBlockStore,
        DroppedCopyStore,
    ],
)
def test_repair_by_a_later_fault_is_no_late_heal(tmp_path, store_type):
    with store_type() as store, RecordedRun(tmp_path) as run:
        start_run_and_damage_copy(run, store)
        assert run_command("fault", run.directory, "begin", SERVER_INDEX).returncode == 0
        store.run_call(0, "repair_copy", [])
        assert run_command("fault", run.directory, "end", SERVER_INDEX).returncode == 0
        run_command("finish", run.directory)
        run.wait_for_verdict("fail")
