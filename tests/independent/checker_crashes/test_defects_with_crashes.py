"""A crash of a checker process must not let a defective store pass."""

import time

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.checker_crashes.test_blocked_clients import (
    DeadlocksUntilAfterTheLoad,
    OneWriteNeverReturns,
)
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.protocol import BLOCK_SIZE
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import wait_until


class HealsBetweenDeadlineAndFinalAudit(ReplicatedStore):
    """One copy misses a write of the load's start, and gets it 25 s later."""

    adapter = "remote_table"
    settings = {
        "duration": "12s",
        "contract": {"heal_window": "15s"},
        "workload": {"zipf_exponent": 0, "block_writes_per_second": 50},
    }
    stale_block = None  # the arguments of `store_bytes` that restore the old copy

    def write(self, path, offset, data):
        if not self.affected_blocks:
            self.mark_range(path, offset, BLOCK_SIZE)
            self.stale_block = path, offset, self.load_bytes(path, offset, BLOCK_SIZE), slice(2, 3)
            self.schedule_call(25, self.heal_block, path, offset)
        self.store_bytes(path, offset, data)
        if self.stale_block:
            self.store_bytes(*self.stale_block)
        return len(data)

    def heal_block(self, path, offset):
        self.stale_block = None
        self.store_bytes(path, offset, self.load_bytes(path, offset, BLOCK_SIZE))


def check_run_with_crash(directory, store, phase, delay_seconds, process_prefix, expected_verdict):
    with store, RecordedRun(directory) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        run.start_settings(merge_settings(SETTINGS | {"target": target}, store.settings))
        run.wait_for_status(lambda status: status["phase"] == phase)
        time.sleep(delay_seconds)
        for process in run.select_processes(process_prefix):
            process.kill()
        wait_until(lambda: run.process.poll() is not None, timeout_seconds=240)
        run.wait_for_verdict(expected_verdict)


@pytest.mark.slow
def test_late_heal_is_reported_after_a_coordinator_crash_in_the_heal_window(tmp_path):
    store = HealsBetweenDeadlineAndFinalAudit()
    check_run_with_crash(tmp_path, store, "heal_window", 0.3, "coordinator", "fail")


@pytest.mark.slow
def test_blocked_write_rules_out_pass_after_a_relay_crash_in_the_drain(tmp_path):
    check_run_with_crash(tmp_path, OneWriteNeverReturns(), "drain", 3, "relay", "inconclusive")


@pytest.mark.slow
def test_deadlock_rules_out_pass_after_a_relay_crash_in_the_load(tmp_path):
    store = DeadlocksUntilAfterTheLoad()
    store.settings = {"duration": "12s", "verdict": {"min_load_fraction": 0}}
    check_run_with_crash(tmp_path, store, "load", 3.3, "relay", "inconclusive")
