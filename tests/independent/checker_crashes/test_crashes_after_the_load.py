"""A fault after the load must not excuse a defect that it cannot have caused."""

import time

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.independent.checker_crashes.test_blocked_clients import OneWriteNeverReturns
from tests.independent.checker_crashes.test_defects_with_crashes import (
    HealsBetweenDeadlineAndFinalAudit,
    check_run_with_crash,
)
from tests.independent.harness import RecordedRun
from tests.independent.stores.protocol import EXTENT_BLOCKS, SERVERS
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import run_command, wait_until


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
