"""The repeated reads that confirm a wrong copy neither invent a finding nor discard one."""

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun, make_fault
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import BLOCK_SIZE
from tests.independent.stores.runs import SETTINGS

THIRD_COPY = slice(2, 3)


class LazyThirdCopyStore(ReplicatedStore):
    def copy_range(self, path, offset, length):
        self.store_bytes(path, offset, self.load_bytes(path, offset, length), THIRD_COPY)


class InvalidatingStore(LazyThirdCopyStore):
    """A write zeroes its range of the third copy, which is current again after 1 s."""

    settings = {"duration": "15s", "contract": {"heal_window": "2s"}}

    def write(self, path, offset, data):
        self.store_bytes(path, offset, bytes(len(data)), THIRD_COPY)
        self.schedule_call(1, self.copy_range, path, offset, len(data))
        return self.store_bytes(path, offset, data, slice(2))


class LateUnversionedStore(LazyThirdCopyStore):
    """The first writes reach the third copy 2.8 s after their deadline. No data ever moves."""

    has_versions = False
    settings = {"duration": "9s", "contract": {"heal_window": "1s"}}

    def write(self, path, offset, data):
        if self.load_seconds > 0.5:
            return self.store_bytes(path, offset, data)
        self.schedule_call(3.8, self.copy_range, path, offset, len(data))
        return self.store_bytes(path, offset, data, slice(2))

    def locate_extents(self, extents):
        self.sleep(0.1)
        return super().locate_extents(extents)


class LateVersionedStore(LateUnversionedStore):
    has_versions = True


class VeryLateStore(LazyThirdCopyStore):
    """The first writes reach the third copy 6 s after their deadline."""

    settings = {"duration": "14s", "contract": {"heal_window": "2s"}}

    def write(self, path, offset, data):
        if self.load_seconds > 0.5:
            return self.store_bytes(path, offset, data)
        self.schedule_call(8, self.copy_range, path, offset, len(data))
        return self.store_bytes(path, offset, data, slice(2))


class UnstableCopyStore(ReplicatedStore):
    """Each read of one block of a third copy has another flipped bit."""

    settings = {"duration": "2s", "contract": {"heal_window": "1s"}, "audit": {"final_timeout": 8}}
    read_count = 0

    def read_copy(self, server, name, offset, length):
        data = bytearray(super().read_copy(server, name, offset, length))
        extent, start = self.get_extent(0, 0), 5 * BLOCK_SIZE - offset
        is_affected = (name, server) == (extent[0], self.placement[extent][2])
        if self.load_start_time and is_affected and 0 <= start < len(data):
            self.read_count += 1
            data[start + self.read_count % BLOCK_SIZE] ^= 1
        return bytes(data)


def check_verdict(directory, store_type, expected_verdict, faults=()):
    with store_type() as store, RecordedRun(directory) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = SETTINGS | {"target": target, "faults": list(faults)}
        run.start_settings(merge_settings(settings, store.settings))
        run.wait_for_verdict(expected_verdict)


def test_copy_that_each_write_invalidates_briefly_passes(tmp_path):
    check_verdict(tmp_path, InvalidatingStore, "pass")


@pytest.mark.parametrize(
    "store_type",
    [
        LateVersionedStore,
        LateUnversionedStore,
    ],
)
def test_heal_after_the_deadline_fails_the_run(tmp_path, store_type):
    check_verdict(tmp_path, store_type, "fail")


def test_copy_with_changing_corruption_fails_the_run(tmp_path):
    check_verdict(tmp_path, UnstableCopyStore, "fail")


def test_late_heal_during_a_client_host_outage_fails_the_run(tmp_path):
    check_verdict(tmp_path, VeryLateStore, "fail", [make_fault(1.5, "kill", "client", [0], 9)])


def test_late_heal_without_a_client_host_outage_fails_the_run(tmp_path):
    check_verdict(tmp_path, VeryLateStore, "fail")
