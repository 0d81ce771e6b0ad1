"""A store that deadlocks the sessions of the load, and serves every later session."""

import time

import pytest

from tests.independent.stores import runs
from tests.independent.stores.base import ReplicatedStore


class OneWriteNeverReturns(ReplicatedStore):
    def write(self, path, offset, data):
        if self.load_seconds > 1 and not self.affected_blocks:
            self.mark_range(path, offset, len(data))
            self.sleep()
        return self.store_bytes(path, offset, data)


class DeadlocksUntilAfterTheLoad(ReplicatedStore):
    def write(self, path, offset, data):
        if 2 < self.load_seconds < 14:
            self.mark_range(path, offset, len(data))
            self.sleep(self.load_start_time + 14 - time.monotonic())
        return self.store_bytes(path, offset, data)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("store_type", "settings", "reason"),
    [
        (OneWriteNeverReturns, {}, "never completed 1 call(s)"),
        (
            DeadlocksUntilAfterTheLoad,
            {"duration": "12s", "verdict": {"min_load_fraction": 0, "max_error_fraction": 0.3}},
            "failed or timed out",
        ),
    ],
)
def test_store_that_blocks_calls_does_not_pass(tmp_path, monkeypatch, store_type, settings, reason):
    monkeypatch.setitem(runs.STORES, store_type.__name__, store_type)
    settings = settings | {"workload": {"operation_timeout": "1s"}}
    verdict, _ = runs.check_store(tmp_path, store_type.__name__, settings)
    assert verdict["verdict"] == "inconclusive"
    assert any(reason in text for text in verdict["reasons"]), verdict["reasons"]
