"""A crash of a checker process must not let a defective store pass."""

import errno
import time

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.checker_crashes.test_blocked_clients import (
    DeadlocksUntilAfterTheLoad,
    OneWriteNeverReturns,
)
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import BLOCK_SIZE, EXTENT_BLOCKS, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import run_command, wait_until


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


# A fault after the load must not excuse a defect that it cannot have caused.
@pytest.mark.slow
@pytest.mark.parametrize("process_prefix", ["journal-0", "judge-0"])
def test_late_heal_is_reported_after_a_crash_in_the_heal_window(tmp_path, process_prefix):
    store = HealsBetweenDeadlineAndFinalAudit()
    store.settings = merge_settings(store.settings, {"checker": {"shard_count": 1}})
    check_run_with_crash(tmp_path, store, "heal_window", 0.3, process_prefix, "fail")


@pytest.mark.slow
@pytest.mark.parametrize("outage_seconds", [2, 23])
def test_outage_of_another_server_excuses_no_blocked_write(tmp_path, outage_seconds):
    with OneWriteNeverReturns() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": "remote_table", "host": store.host, "port": store.port}
        settings = {"target": target, "workload": {"write_blocks": [1, 1]}}
        run.start_settings(merge_settings(SETTINGS, settings))
        wait_until(lambda: store.load_seconds > 4)
        ((path, block),) = store.affected_blocks
        other_server = min({*SERVERS} - {*store.placement[path, block // EXTENT_BLOCKS]})
        assert run_command("fault", run.directory, "begin", other_server).returncode == 0
        time.sleep(outage_seconds)
        assert run_command("fault", run.directory, "end", other_server).returncode == 0
        run.wait_for_verdict("inconclusive")


# A crash of one of stamphunt's own processes does not explain the store's errors.
class FailsManyWrites(ReplicatedStore):
    """From the load's third second on, 40% of the writes fail without any effect."""

    def write(self, path, offset, data):
        if self.load_seconds > 2 and self.draw_event(0.4):
            raise create_error(errno.EIO)
        return self.store_bytes(path, offset, data)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("store_type", "process_prefix"),
    [
        (FailsManyWrites, "judge-0"),
        (FailsManyWrites, "client"),
        (DeadlocksUntilAfterTheLoad, "relay"),
    ],
)
def test_errors_rule_out_pass_after_a_crash_in_the_load(tmp_path, store_type, process_prefix):
    store = store_type()
    store.settings = {
        "duration": "12s",
        "contract": {"heal_window": "12s"},
        "verdict": {"min_load_fraction": 0},
    }
    check_run_with_crash(tmp_path, store, "load", 0.5, process_prefix, "inconclusive")


# On one machine, a fault of the coordinator hides no server's outage, so it excuses no reply.
COORDINATOR_KILL = {"role": "coordinator", "action": "kill", "at": "7s", "duration": "1s"}


class ListsNothingForTwoSeconds(ReplicatedFileStore):
    """Shared directories appear empty from 7.5 to 9.5 s after the load's first script has begun."""

    load_start_time = None

    def make_directory(self, path):
        if path.rpartition("/")[2].startswith("s") and path.count("/") == 1:
            self.load_start_time = self.load_start_time or time.monotonic()
        super().make_directory(path)

    def list_directory(self, path):
        names = super().list_directory(path)
        is_due = self.load_start_time and 7.5 < time.monotonic() - self.load_start_time < 9.5
        if names and is_due and path.count("/") == 1:
            self.mark_script(path)
            return []
        return names


@pytest.mark.slow
@pytest.mark.parametrize(
    "faults",
    [
        pytest.param([], id="control"),
        pytest.param(
            [COORDINATOR_KILL],
            id="coordinator_kill",
        ),
    ],
)
def test_empty_listings_without_a_server_fault_are_findings(tmp_path, faults):
    with ListsNothingForTwoSeconds() as store, RecordedRun(tmp_path) as run:
        target = {"adapter": store.adapter, "host": store.host, "port": store.port}
        settings = SETTINGS | {"duration": "12s", "target": target, "faults": faults}
        run.start_settings(merge_settings(settings, store.settings))
        wait_until(lambda: run.process.poll() is not None, timeout_seconds=240)
        assert store.affected_blocks
        run.wait_for_verdict("fail")
