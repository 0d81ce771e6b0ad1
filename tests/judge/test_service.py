import asyncio
import re
import shutil
import signal

import numpy as np
import pytest
from msgspec import msgpack

from stamphunt.archive.saved import check_saved_run
from stamphunt.findings import collector
from stamphunt.findings.batch import FindingBatch
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.table import FindingFacts, FindingTable
from stamphunt.findings.violations import build_finding
from stamphunt.journal.blobs import KEY_PREFIX
from stamphunt.judge import protocol
from stamphunt.judge.client import HistoryClient
from stamphunt.model.content import split_stamp
from stamphunt.model.findings import FindingKind, ReplicaEvidence, Stamp
from stamphunt.model.layout import make_address
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.signature import Signature
from stamphunt.runtime.disk import QUOTA_FILE
from stamphunt.transport.method import RemoteError
from tests.support.archives import save_history
from tests.support.history_cluster import HistoryCluster, Recorder
from tests.support.nodes import wait_until


async def wait_for_checkpoint(cluster, position):
    async def is_published():
        entry = await cluster.context.metadata.get("history/checkpoints/0")
        return entry and msgpack.decode(entry.value)["position"] >= position

    await wait_until(is_published)


def get_start_position(cluster, index):
    return int(
        re.findall(r"following shard 0 from position (\d+)", cluster.read_judge_log(index))[-1]
    )


async def add_violation(cluster, recorder, address):
    """Commit a stale read in shard 0. Return the old stamp, the new one and the log's end."""
    old, new = recorder.add_write(address), recorder.add_write(address)
    recorder.add_read(address, old)
    await cluster.commit(recorder)
    return old, new, (await cluster.history.get_status(0)).log_position


async def assert_shard_is_complete(cluster, history, address, new, violation_count):
    explanation = await history.explain_block(address)
    assert explanation.legal_stamps == [Stamp(*split_stamp(new))]
    assert [item.outcome for item in explanation.operations] == [*["acknowledged"] * 2, "returned"]
    request = protocol.EventRequest(0, 0, explanation.position, False, 0.0)
    assert len((await history.call(0, protocol.GET_EVENTS, request)).events) == violation_count


async def test_queries_answer_from_the_committed_log(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        history, recorder = cluster.history, Recorder(cluster.spec.layout)
        addresses = [make_address(file_index, 5) for file_index in (2, 0, 1, 3, 2)]
        stamps = {address: recorder.add_write(address - 2, count=4) for address in addresses}
        unknown = recorder.add_write(5, outcome=None, writer=7)
        recorder.add_control(make_control_record(RecordKind.WRITER_CLOSED, content=7))
        positions = await cluster.commit(recorder)

        states = await history.get_block_states(np.array(addresses), positions)
        assert states.addresses.tolist() == addresses
        assert [states.get_stamps(index) for index in range(5)] == [
            [stamps[address], *([unknown] if address == 5 else [])] for address in addresses
        ]
        assert len(await history.get_block_states(np.zeros(0, np.int64))) == 0
        status = await history.get_status(0)
        assert (status.counts.writes_acknowledged, status.counts.writes_unknown) == (8, 1)
        assert status.unsettled_writers.tolist() == [7]
        assert (await history.explain_block(5)).has_unfenced_unknown_write

        recorder.add_control(make_control_record(RecordKind.WRITER_FENCED, content=7))
        await cluster.commit(recorder)
        first, second = await history.get_operations(5, [unknown, unknown + 1], positions[0])
        assert (first.outcome, second.outcome) == ("acknowledged", "unknown")
        assert second.begin < second.end < positions[0] < second.fence
        with pytest.raises(RemoteError, match="shard=9"):
            await history.call(0, protocol.GET_STATUS, (9, 0))


async def test_other_judges_continue_from_the_checkpoint(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        recorder = Recorder(cluster.spec.layout)
        _, new, position = await add_violation(cluster, recorder, 1)
        await wait_for_checkpoint(cluster, position)
        cluster.kill_judges(0, 1, 2)
        cluster.start_judges(1, 2)
        await wait_until(cluster.are_judges_listening)
        history = HistoryClient(cluster.context, cluster.journal)
        await assert_shard_is_complete(cluster, history, 1, new, 1)
        assert get_start_position(cluster, 1) >= position

        cluster.judges[1].send_signal(signal.SIGSTOP)
        _, _, position = await add_violation(cluster, recorder, 2)
        await history.wait_for_judges()
        await assert_shard_is_complete(cluster, history, 1, new, 2)
        cluster.judges[1].send_signal(signal.SIGCONT)

        # Both now follow shard 0. Blobs of replaced checkpoints must not pile up.
        for _ in range(12):
            await history.wait_for_judges()
            await wait_for_checkpoint(cluster, (await history.get_status(0)).log_position)

        async def has_few_blobs():
            return len(await cluster.context.metadata.get_prefix(KEY_PREFIX + "judge-0-")) < 25

        await wait_until(has_few_blobs)  # they are deleted only after the pointer has changed


async def test_checkpoint_outlasts_an_outage_of_the_journal(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        _, new, position = await add_violation(cluster, Recorder(cluster.spec.layout), 1)
        await wait_for_checkpoint(cluster, position)
        cluster.kill_judges(0, 1, 2)
        cluster.kill_nodes(0, 1, 2)
        shutil.rmtree(tmp_path / "judge-0")
        cluster.start_judges(0)
        await wait_until(lambda: "restarting shard 0" in cluster.read_judge_log(0))
        cluster.start_nodes(0, 1, 2)
        await assert_shard_is_complete(cluster, cluster.history, 1, new, 1)
        assert get_start_position(cluster, 0) >= position


async def test_a_shard_returns_to_its_own_judge(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        cluster.kill_judges(0)
        await cluster.history.wait_for_judges()
        assert cluster.history._nodes == [1, 1, 2]
        cluster.start_judges(0)
        await wait_until(lambda: cluster.history._nodes == [0, 1, 2])
        await cluster.history.wait_for_judges()
        assert cluster.history._nodes == [0, 1, 2]


async def test_judge_recovers_from_every_state_of_its_disk(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        recorder, disk = Recorder(cluster.spec.layout), tmp_path / "judge-0"
        _, new, position = await add_violation(cluster, recorder, 1)
        await wait_for_checkpoint(cluster, position)
        cluster.kill_judges(0, 1, 2)
        disk.mkdir(exist_ok=True)
        shutil.copytree(disk, tmp_path / "old")

        async def keep_files():
            pass

        async def restore_old_copy():
            shutil.rmtree(disk)
            shutil.copytree(tmp_path / "old", disk)

        async def corrupt_files():
            for path in disk.glob("judge/*/files/*"):
                path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))

        async def wipe_disk():
            shutil.rmtree(disk)

        async def lose_checkpoint():
            await wipe_disk()
            for key in await cluster.context.metadata.get_prefix(KEY_PREFIX):
                await cluster.context.metadata.delete(key)

        faults = [
            keep_files,
            restore_old_copy,
            corrupt_files,
            wipe_disk,
            lose_checkpoint,
            wipe_disk,
        ]
        for count, apply_fault in enumerate(faults, 1):
            await apply_fault()
            cluster.start_judges(0)
            await assert_shard_is_complete(cluster, cluster.history, 1, new, count)
            start = get_start_position(cluster, 0)
            assert start == 0 if apply_fault is lose_checkpoint else start >= position
            _, _, position = await add_violation(cluster, recorder, 1 + count)
            await wait_for_checkpoint(cluster, position)
            cluster.kill_judges(0)


async def test_judge_with_a_full_disk_is_replaced(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        await cluster.context.network.call("judge-0", protocol.GET_STATUS, (0, 0), 60)
        (tmp_path / "judge-0" / QUOTA_FILE).touch()
        await wait_until(lambda: "No space left" in cluster.read_judge_log(0))
        _, new, position = await add_violation(cluster, Recorder(cluster.spec.layout), 1)
        await assert_shard_is_complete(cluster, cluster.history, 1, new, 1)

        (tmp_path / "judge-0" / QUOTA_FILE).unlink()
        cluster.kill_judges(1, 2)
        await assert_shard_is_complete(cluster, cluster.history, 1, new, 1)
        assert (await cluster.history.get_status(0)).log_position >= position


async def test_lost_records_are_reported_and_cause_no_finding(tmp_path):
    async with HistoryCluster(tmp_path) as cluster:
        recorder = Recorder(cluster.spec.layout)
        stamp = recorder.add_write(1)
        for block in range(2, 300):
            recorder.add_write(block, count=2)
        await cluster.commit(recorder)
        await cluster.wait_until_balanced()
        cluster.kill_nodes(0, 1, 2)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_directory(index))
        cluster.start_nodes(0, 1, 2)
        directory = cluster.create_run_directory()
        assert not await save_history(cluster.context, cluster.history, cluster.journal, directory)

        # A new judge without a checkpoint has never seen the write.
        cluster.kill_judges(0, 1, 2)
        shutil.rmtree(tmp_path / "judge-0")
        for key in await cluster.context.metadata.get_prefix("history/checkpoints/"):
            await cluster.context.metadata.delete(key)
        cluster.start_judges(0)
        recorder.add_read(1, stamp)
        positions = await cluster.commit(recorder)
        assert (await cluster.history.get_status(0)).history_lost
        request = protocol.EventRequest(0, 0, positions[0], False, 0.0)
        assert (await cluster.history.call(0, protocol.GET_EVENTS, request)).events == []
        result = check_saved_run(directory)
        assert (result.verdict, result.finding_count) == ("inconclusive", 0)


class CountingInvestigator:
    def __init__(self, layout, limit=None):
        self.layout, self.limit = layout, limit
        self.addresses = []

    async def investigate(self, violations):
        self.addresses += [item.address for item in violations]
        await asyncio.sleep(0 if self.limit is None or len(self.addresses) <= self.limit else 3600)
        findings = [build_finding(self.layout, item) for item in violations]
        for finding in findings:
            finding.kind = FindingKind.LATE_WRITE
            finding.replicas = [ReplicaEvidence(server="server-1", state="wrong")]
        return FindingBatch.from_findings(findings)


def create_table(kind, addresses, contents):
    facts = FindingFacts(Signature(kind=kind, source="audit"))
    return FindingTable.from_facts(facts, addresses, contents)


async def test_restarted_collector_and_saved_run_have_the_same_findings(tmp_path, monkeypatch):
    monkeypatch.setattr(collector, "_MAX_BATCH_VIOLATIONS", 256)
    async with HistoryCluster(tmp_path) as cluster:
        layout, history = cluster.spec.layout, cluster.history
        recorder = Recorder(layout)
        recorder.add_write(0, count=600)
        recorder.add_read(0, count=600)  # 600 violations at one position
        await cluster.commit(recorder)

        def create_collector(investigator, **options):
            arguments = cluster.context, history, cluster.journal, investigator.investigate
            return FindingCollector(*arguments, **options)

        first = create_collector(CountingInvestigator(layout, limit=300))
        task = asyncio.create_task(first.run())
        addresses = np.arange(60_000) % 15_000 + (np.arange(60_000) // 15_000 << 40)
        table = create_table(FindingKind.CORRUPT_BLOCK, addresses, ~addresses)
        await first.report([], [table, table])
        await wait_until(lambda: first.ledger.findings)
        task.cancel()

        investigator = CountingInvestigator(layout)
        second = create_collector(investigator)
        task = asyncio.create_task(second.run())
        for file_index in (1, 2):
            recorder.add_write(file_index << 40, count=8000)
            recorder.add_read(file_index << 40, count=8000)
        await second.wait_until_caught_up(await cluster.commit(recorder))
        assert second.ledger.count == 76_600
        assert len(second.ledger.findings) == 9000
        assert {group.kind for group in second.ledger.get_groups()} == {
            "corrupt_block",
            "late_write",
        }
        task.cancel()

        investigator = CountingInvestigator(layout)
        third = create_collector(investigator)
        task = asyncio.create_task(third.run())
        await third.wait_until_caught_up(await history.wait_for_judges())
        task.cancel()
        assert investigator.addresses == []
        assert third.ledger.get_groups() == second.ledger.get_groups()
        assert third.ledger.get_sorted_findings() == second.ledger.get_sorted_findings()

        verifying = create_collector(investigator, note_directory=tmp_path / "notes")
        await verifying.report([], [create_table(FindingKind.TORN_BLOCK, addresses, addresses)])
        assert verifying.ledger.count == 60_000
        restarted = create_collector(investigator, note_directory=tmp_path / "notes")
        assert restarted.ledger.get_groups() == verifying.ledger.get_groups()

        directory = cluster.create_run_directory("fail")
        assert await save_history(cluster.context, history, cluster.journal, directory)
    result = check_saved_run(directory)
    assert (result.verdict, result.finding_count) == ("fail", 76_600)
    assert result.findings == second.ledger.get_sorted_findings()
