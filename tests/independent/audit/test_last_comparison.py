"""Whole runs on stores with damage that only one step of the audit can see."""

from collections import Counter

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import run_command, wait_until

pytestmark = pytest.mark.slow


class LateFileLossStore(ReplicatedFileStore):
    """Loses all scripted files at the first closing probe, and still names their servers."""

    has_lost_files = False

    def write(self, path, offset, data):
        if self.is_read_back_begun:
            self.has_lost_files = True
            for name in list(self.inodes):
                self.mark_script(name)
                self.unlink(name)
        return super().write(path, offset, data)


class LateUnplacedFileLossStore(LateFileLossStore):
    """Names no server for a file that does not exist."""

    def locate_file(self, path):
        return [] if self.has_lost_files else super().locate_file(path)


class CorruptScriptedCopyStore(ReplicatedFileStore):
    """On one server, one of `read_period` reads of each range returns an inverted byte."""

    read_period = 1

    def __init__(self):
        super().__init__()
        self.read_counts = Counter()

    def read_copy(self, server, name, offset, length):
        data = super().read_copy(server, name, offset, length)
        if data and server == SERVERS[2] and name in self.inodes:
            self.read_counts[name, offset] += 1
            if not self.read_counts[name, offset] % self.read_period and not offset:
                self.mark_script(name)
                return bytes([data[0] ^ 255]) + data[1:]
        return data


class IntermittentScriptedCopyStore(CorruptScriptedCopyStore):
    read_period = 2


class CorruptProbeCopyStore(ReplicatedStore):
    """The last copy of the probe file begins with 8 wrong bytes."""

    def get_wrong_bytes(self):
        return b"\xee" * 8

    def read_copy(self, server, name, offset, length):
        data = super().read_copy(server, name, offset, length)
        is_probe = self.load_start_time and name.endswith("/probe") and not offset
        if is_probe and server == self.placement[name, 0][-1]:
            self.mark_range(name, 0, 8)
            return self.get_wrong_bytes() + data[8:]
        return data


class VaryingProbeCopyStore(CorruptProbeCopyStore):
    def get_wrong_bytes(self):
        return self.random.randbytes(8)


class HeldProbeStore(ReplicatedFileStore):
    """Blocks the closing probes until `state` is "released"."""

    state = "armed"

    def write(self, path, offset, data):
        while self.is_read_back_begun and self.state != "released":
            self.state = "held"
            self.sleep(0.05)
        return super().write(path, offset, data)

    def lose_names(self):
        self.inodes.clear()

    def lose_copies(self):
        self.file_copies.clear()

    def release_probes(self):
        self.state = "released"


def start_run(run, store):
    target = {"adapter": store.adapter, "host": store.host, "port": store.port}
    settings = {"duration": "2s", "contract": {"heal_window": "1s"}, "target": target}
    run.start_settings(merge_settings(SETTINGS | settings, store.settings))


@pytest.mark.parametrize(
    "store_type",
    [
        LateFileLossStore,
        LateUnplacedFileLossStore,
        CorruptScriptedCopyStore,
        IntermittentScriptedCopyStore,
        CorruptProbeCopyStore,
        VaryingProbeCopyStore,
    ],
)
def test_damage_fails_the_run(tmp_path, store_type):
    with store_type() as store, RecordedRun(tmp_path) as run:
        start_run(run, store)
        run.process.wait(120)
        assert store.affected_blocks
        run.wait_for_verdict("fail")


@pytest.mark.parametrize(
    "method",
    [
        "lose_copies",
        "lose_names",
    ],
)
def test_loss_in_a_fault_after_the_read_back_fails_the_run(tmp_path, method):
    with HeldProbeStore() as store, RecordedRun(tmp_path) as run:
        start_run(run, store)
        wait_until(lambda: store.state == "held")
        assert run_command("fault", run.directory, "begin", "metadata").returncode == 0
        store.run_call(0, method, [])
        assert run_command("fault", run.directory, "end", "metadata").returncode == 0
        store.run_call(0, "release_probes", [])
        run.wait_for_verdict("fail")
