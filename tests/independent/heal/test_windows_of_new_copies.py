"""A correct store keeps the whole heal window of a copy that it is still making."""

import errno
import subprocess
import time

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun, assert_empty, make_fault
from tests.independent.stores.base import ReplicatedStore, create_error, split_range
from tests.independent.stores.protocol import EXTENT_SIZE, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import COMMAND, wait_until

THIRD_COPY = slice(2, 3)
COPY_DELAY_SECONDS = 2.5  # the heal window is 3 s


class RebuildingStore(ReplicatedStore):
    """While server 2 is down, server 4 is listed in its place, and has the data by its return."""

    settings = {"duration": "28s", "contract": {"heal_window": "2s"}}

    def __init__(self, outage_path):
        super().__init__()
        self.outage_path, self.empty_extents = outage_path, []

    def run_background_step(self):
        if not self.outage_path.exists():
            for extent in self.empty_extents:
                self.copies[SERVERS[4]][extent][:] = self.copies[SERVERS[0]][extent]
            self.empty_extents = []
            return
        for extent, servers in self.placement.items():
            if servers[2] == SERVERS[2]:
                self.move_copy(extent, 2, SERVERS[4])
                self.copies[SERVERS[4]][extent] = bytearray(EXTENT_SIZE)
                self.empty_extents.append(extent)


class ThirdCopyOnFirstWriteStore(ReplicatedStore):
    """An extent lists two servers until COPY_DELAY_SECONDS after its first write."""

    settings = {
        "duration": "20s",
        "workload": {
            "file_size": "32MiB",
            "prefill_fraction": 0,
            "zipf_exponent": 0,
            "block_writes_per_second": 50,
        },
    }

    def __init__(self):
        super().__init__()
        self.first_write_times = {}

    def store_bytes(self, path, offset, data):
        for extent, _, _ in split_range(path, offset, len(data)):
            self.first_write_times.setdefault(extent, time.monotonic())
        return super().store_bytes(path, offset, data)

    def locate_extent(self, extent):
        location, now = super().locate_extent(extent), time.monotonic()
        if now < self.first_write_times.get(extent, now) + COPY_DELAY_SECONDS:
            return {"servers": location["servers"][:2], "version": 2}
        return location | {"version": 3}


class LateInvalidatingStore(ReplicatedStore):
    """A write zeroes its range of the third copy briefly. Some fail, and land 5 s later."""

    settings = {
        "duration": "20s",
        "contract": {"late_write_window": "15s"},
        "audit": {"interval": "0.5s", "scrub_rate": "32MiB"},
        "workload": {"zipf_exponent": 0, "block_writes_per_second": 100},
        "verdict": {"max_error_fraction": 0.5},
    }

    def write(self, path, offset, data):
        if self.load_seconds < 12 and self.draw_event(0.2):
            self.schedule_call(5, self.apply_write, path, offset, data)
            raise create_error(errno.ETIMEDOUT)
        return self.apply_write(path, offset, data)

    def apply_write(self, path, offset, data):
        self.store_bytes(path, offset, bytes(len(data)), THIRD_COPY)
        self.schedule_call(COPY_DELAY_SECONDS, self.copy_range, path, offset, len(data))
        return self.store_bytes(path, offset, data, slice(2))

    def copy_range(self, path, offset, length):
        self.store_bytes(path, offset, self.load_bytes(path, offset, length), THIRD_COPY)


def check_no_findings(directory, store, faults=(), arguments=()):
    with store, RecordedRun(directory) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = SETTINGS | {"target": target, "faults": list(faults)}
        run.start_settings(merge_settings(settings, store.settings), *arguments)
        wait_until(lambda: run.process.poll() is not None, timeout_seconds=240)
    assert_empty([(item["kind"], item["summary"]) for item in run.read_findings()])


def test_coordinator_crash_during_a_rebuild_causes_no_finding(tmp_path):
    host_config = tmp_path / "host.toml"
    host_config.write_text('[hooks]\nkill = "touch outage"\nrestart = "rm -f outage"\n')
    faults = [make_fault(1, "kill", "server", [2], 25), make_fault(4, "kill", "coordinator", [0])]
    store = RebuildingStore(tmp_path / "outage")
    check_no_findings(tmp_path, store, faults, ["--host-config", host_config])


def test_third_copy_within_the_window_of_the_first_write_causes_no_finding(tmp_path):
    check_no_findings(tmp_path, ThirdCopyOnFirstWriteStore())


def test_copy_that_a_late_write_invalidates_briefly_causes_no_finding(tmp_path):
    check_no_findings(tmp_path, LateInvalidatingStore())


# A new copy gets a heal window from the first placement query that shows it.
class LazilyFillingStore(ReplicatedStore):
    """While armed, the next placement query lists a new copy, which has its data 3 s later."""

    is_armed = False

    def locate_extents(self, extents):
        if self.is_armed:
            self.is_armed, extent = False, self.get_extent(0, 1)
            self.move_copy(extent, 2)
            self.copies[self.placement[extent][2]][extent] = bytearray(EXTENT_SIZE)
            self.schedule_call(3, self.fill_copy, extent)
        return super().locate_extents(extents)

    def fill_copy(self, extent):
        first, _, third = self.placement[extent]
        self.copies[third][extent][:] = self.copies[first][extent]


def start_run(run, store):
    target = {"adapter": store.adapter, "host": store.host, "port": store.port}
    settings = {"duration": "1s", "contract": {"heal_window": "4s"}, "target": target}
    run.start_settings(merge_settings(SETTINGS, settings))


def test_move_just_before_the_final_audit_passes(tmp_path):
    with LazilyFillingStore() as store, RecordedRun(tmp_path) as run:
        start_run(run, store)
        wait_until(lambda: store.load_seconds > 3.5)
        store.is_armed = True
        run.wait_for_verdict("pass")
        assert not store.is_armed


def test_move_just_before_verify_passes(tmp_path):
    with LazilyFillingStore() as store, RecordedRun(tmp_path) as run:
        start_run(run, store)
        run.wait_for_verdict("pass")
        store.is_armed = True
        command = [*COMMAND, "verify", run.directory]
        result = subprocess.run(command, env=run.environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout[:500]
