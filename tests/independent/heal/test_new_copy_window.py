"""A new copy gets a heal window from the first placement query that shows it."""

import subprocess

from benchmarks.support.scenarios import merge_settings
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import EXTENT_SIZE
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import COMMAND, wait_until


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
