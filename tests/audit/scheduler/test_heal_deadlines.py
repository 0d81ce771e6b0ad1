"""The final audit's deadlines include the stalls that a machine reports after a read."""

import pytest

from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

WINDOW = 1000.0  # passes only when a test advances the clock


@pytest.mark.parametrize("is_healed", [True, False])
async def test_stall_that_is_reported_after_the_read_extends_the_window(tmp_path, is_healed):
    async with start_cluster(tmp_path, heal_window=WINDOW) as cluster:
        faults, auditor = cluster.faults, cluster.auditor
        faults.begin_fault(1)
        stamp = await cluster.write(7, servers=[0, 2])
        faults.end_faults()
        faults.advance(WINDOW)

        def report_stall():
            if len(faults.events) == 1:
                faults.add_stall(0.5 * WINDOW, 0.8 * WINDOW)

        cluster.store.before_replica_read = lambda _: setattr(faults, "on_refresh", report_stall)
        task = cluster.start_task(auditor.run_final(is_settled=True))
        await wait_until(lambda: auditor.get_progress().replica_blocks_pending == 3)
        assert cluster.ledger.count == 0
        if is_healed:
            cluster.store.apply_write(7, stamp)
        faults.advance(0.3 * WINDOW)
        await wait_until(lambda: task.done() or cluster.ledger.count)
        await cluster.run_until_done(task)
    assert cluster.list_findings() == ([] if is_healed else [("replica_mismatch", 7, [1])])
    assert auditor.get_progress().audited_bytes_by_server["server-0"] < 550 * 4096  # no restart
