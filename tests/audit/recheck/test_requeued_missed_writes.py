"""The coordinator and the judges restart together, so nothing is left of the recheck queues."""

from stamphunt.audit.recheck import driver, scrub
from stamphunt.audit.recheck.intake import WriteIntake
from tests.audit.recheck.test_recheck_queue import (
    EARLY,
    WINDOW,
    list_held_blocks,
    wait_for_generations,
)
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until

ADDRESS = 2000  # after the first batch of the server's comparison


async def test_write_from_the_begin_of_a_long_fault_is_requeued(tmp_path, monkeypatch):
    def skip_records(intake, logged, judged, position):
        """As for a judge whose checkpoint follows the write."""
        intake.position = position

    monkeypatch.setattr(scrub, "_MAX_OVERDUE_BYTES", 0)  # as for a server with much data
    monkeypatch.setattr(driver, "_SAVE_INTERVAL_SECONDS", 0.05)
    async with start_cluster(tmp_path, file_blocks=4096, prefill_fraction=1.0, **EARLY) as cluster:
        await cluster.start_rechecks()
        cluster.faults.begin_fault(1)
        await cluster.write(ADDRESS, servers=[0, 2])
        await wait_until(lambda: list_held_blocks(cluster) == [ADDRESS])
        await wait_for_generations(cluster)
        written_seconds = cluster.faults.get_time()
        await wait_for_generations(cluster)
        cluster.faults.advance(WINDOW)
        stored = cluster.auditor._recheck._stored
        generations = []
        while not generations or generations[0].seconds <= written_seconds:
            await wait_for_generations(cluster)
            generations = (await stored.load_value()).generations
        cluster.start_coordinator()
        name = f"judge-{cluster.layout.get_shard(ADDRESS)}"
        cluster.stop_process(name)
        monkeypatch.setattr(WriteIntake, "add_records", skip_records)
        cluster.start_process(name)
        await cluster.start_rechecks()
        await wait_for_generations(cluster)
        await wait_for_generations(cluster)
        cluster.faults.end_faults()
        cluster.faults.advance(WINDOW)
        await wait_until(lambda: cluster.faults.health.is_verified(1))
    assert cluster.list_findings() == [("replica_mismatch", ADDRESS, [1])]
