"""A write of the preflight check lands late, after the crash of a process that issued it."""

import pytest

from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until


class SlowFirstWriteStore(ReplicatedStore):
    """The first write takes effect just after the next other write of its block."""

    first_write = None
    has_landed = False

    def store_bytes(self, path, offset, data):
        if not self.first_write:
            self.first_write = path, offset, data
            while not self.has_landed:
                self.sleep(0.05)
            return len(data)
        super().store_bytes(path, offset, data)
        is_successor = self.first_write[:2] == (path, offset) and self.first_write[2] != data
        if is_successor and not self.has_landed:
            super().store_bytes(*self.first_write)
            self.has_landed = True
        return len(data)


@pytest.mark.slow
@pytest.mark.parametrize("process_prefix", ["coordinator-", "bulk-"])
def test_correct_store_passes(tmp_path, process_prefix):
    with SlowFirstWriteStore() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        run.start_settings(SETTINGS | {"duration": "2s", "target": target})
        wait_until(lambda: store.first_write)
        for process in run.select_processes(process_prefix):
            process.kill()
        run.wait_for_verdict("pass")
    assert store.has_landed
