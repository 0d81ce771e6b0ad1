"""Clients and relays. The harness fails any call whose begin record is not durable."""

import asyncio
import itertools
import time
from collections import Counter

import numpy as np
import pytest

from stamphunt.judge.judge import Judge
from stamphunt.model.content import split_stamp
from stamphunt.model.layout import split_address
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind, decode_payload
from stamphunt.model.run import COORDINATOR
from stamphunt.model.scenario import Contract, Phase
from stamphunt.stamp.blocks import generate_block
from stamphunt.targets.protocol import BlockStatus
from stamphunt.workload import client
from tests.support.workload import FENCING_CONTRACT, Call, run_load

WINDOW_CONTRACT = Contract(heal_window=0.5, late_write_window=0.5)


def get_call_blocks(calls, is_write):
    return {block for call in calls if call.is_write == is_write for block in call.get_blocks()}


def assert_history_is_complete(harness):
    """Every call has its outcome, numbers have no gap, and the judge has no objection."""
    layout, journal = harness.spec.layout, harness.journal
    writes, reads = (
        get_call_blocks(harness.store.calls, True),
        get_call_blocks(harness.store.calls, False),
    )
    assert journal.get_blocks(RecordKind.WRITE_INTENT) == writes
    assert journal.get_blocks(RecordKind.WRITE_ACKNOWLEDGED) == writes
    assert journal.get_blocks(RecordKind.READ_RESULT) == reads
    for field in ("content", "flags"):
        assert not journal.get_records(RecordKind.WRITE_ACKNOWLEDGED)[field].any()
    for shard in range(layout.shard_count):
        last_numbers = Counter()
        for address, _, operation, number, count, _, _ in journal.get_log(shard).tolist():
            writer = split_stamp(operation)[0]
            assert number <= last_numbers[writer] + 1
            last_numbers[writer] = max(number, last_numbers[writer])
            assert layout.get_shard(address) == shard
            assert address // layout.region_blocks == (address + count - 1) // layout.region_blocks
        judge = Judge(layout, "linearizable", None)
        assert judge.apply(journal.get_log(shard)) == []
        assert not judge.history_lost


@pytest.mark.parametrize(
    "workload",
    [
        {},
        {"block_writes_per_second": 0},
        {"read_fraction": 0.0},
        {"read_fraction": 1.0},
        {"host_count": 1, "write_blocks": (20, 50), "block_writes_per_second": 20_000},
        {"file_count": 1, "file_size": 512},
        {"file_size": 1 << 40},
    ],
    ids=str,
)
async def test_every_call_is_journaled_before_and_after(tmp_path, workload):
    async with run_load(tmp_path, **workload) as harness:
        await harness.wait_for_calls(500)
        assert await harness.controller.drain(60)
    assert_history_is_complete(harness)
    read_share = np.mean([not call.is_write for call in harness.store.calls])
    expected_share = harness.spec.scenario.workload.read_fraction
    assert read_share == pytest.approx(expected_share, abs=0.15 if 0 < expected_share < 1 else 0)


async def test_restarted_relays_lose_no_record(tmp_path):
    async with run_load(tmp_path) as harness:
        for attempt in range(6):
            await harness.wait_for_calls(50)
            harness.journal.stalled_shards = {attempt % 3}
            await harness.wait_until(lambda: harness.journal.count_stalled_records() > 4)
            for name in ("relay-0", "relay-1"):
                await harness.stop_process(name)
            harness.journal.pending.clear()  # the other shards have committed their part
            harness.journal.stalled_shards = set()
            for name in ("relay-0", "relay-1"):
                harness.start_process(name)
        assert await harness.controller.drain(60)
    assert_history_is_complete(harness)


async def test_stalled_journal_stops_calls_and_drain_and_is_reported(tmp_path):
    async with run_load(tmp_path) as harness:
        await harness.wait_for_calls(50)
        harness.journal.stalled_shards = {0, 1, 2}
        await harness.wait_until(lambda: harness.controller.journal_wait_max_seconds > 1)
        call_count = len(harness.store.calls)
        await harness.wait_until(lambda: harness.controller.take_sample(0).checker_limits_load)
        assert not await harness.controller.drain(0.5)
        assert len(harness.store.calls) == call_count
        harness.journal.stalled_shards = set()
        harness.journal.commit_pending()
        assert await harness.controller.drain(60)
    assert_history_is_complete(harness)


async def test_outcomes_are_per_block_and_only_unknown_blocks_are_fenced(tmp_path):
    statuses = itertools.cycle([1, 1, 2, 0, 0, 1, 0])
    expected = {status: set() for status in BlockStatus}

    def reply_with_mixed_statuses(call):
        for index, address in enumerate(call.addresses):
            call.statuses[index] = status = next(statuses)
            expected[status].add((call.operation, address))
        call.reply()

    def prepare(harness):
        harness.store.handle_call = reply_with_mixed_statuses
        harness.store.accepts_fences = False

    async with run_load(tmp_path, prepare=prepare, read_fraction=0.0) as harness:
        get_blocks = harness.journal.get_blocks
        await harness.wait_for_calls(100)
        assert await harness.controller.drain(60)
        assert get_blocks(RecordKind.WRITE_ACKNOWLEDGED) == expected[BlockStatus.OK]
        assert get_blocks(RecordKind.WRITE_REFUSED) == expected[BlockStatus.REFUSED]
        assert get_blocks(RecordKind.WRITE_UNKNOWN) == expected[BlockStatus.UNKNOWN]
        assert harness.store.fence_calls
        assert not get_blocks(RecordKind.WRITE_FENCED)
        harness.store.accepts_fences = True
        await harness.wait_until(lambda: get_blocks(RecordKind.WRITE_FENCED) == expected[0])


async def test_hung_calls_time_out_keep_their_buffers_and_report_late(tmp_path):
    hung_calls = []

    def hang_first_calls(call):
        hung_calls.append(call) if len(hung_calls) < 40 else call.finish()

    def prepare(harness):
        harness.store.handle_call = hang_first_calls
        harness.store.accepts_fences = False

    async with run_load(tmp_path, prepare=prepare, operation_timeout=0.1) as harness:
        get_blocks, layout = harness.journal.get_blocks, harness.spec.layout
        await harness.wait_for_calls(300)
        assert await harness.controller.drain(60)
        writes = get_call_blocks(hung_calls, is_write=True)
        assert get_blocks(RecordKind.WRITE_UNKNOWN) == writes
        assert get_blocks(RecordKind.READ_ABANDONED) == get_call_blocks(hung_calls, is_write=False)

        damaged = set()
        for call in hung_calls:
            if call.is_write:
                expected = [generate_block(layout, a, call.operation) for a in call.addresses]
                assert call.data.tobytes() == b"".join(expected)
            call.execute()
            if not call.is_write:
                call.data[-1, 100] ^= 1
                damaged.add((call.operation, call.addresses[-1]))
            call.reply()
        assert await harness.controller.drain(60)
        assert writes and writes <= get_blocks(RecordKind.WRITE_ACKNOWLEDGED)
        assert damaged and damaged == get_blocks(RecordKind.READ_LATE)
        assert not get_blocks(RecordKind.READ_RESULT) & get_call_blocks(hung_calls, is_write=False)


async def test_outstanding_calls_are_bounded_and_the_store_is_blamed(tmp_path):
    def prepare(harness):
        harness.store.handle_call = lambda call: None
        harness.store.max_outstanding_requests = 5

    async with run_load(tmp_path, prepare=prepare, operation_timeout=0.05) as harness:
        await harness.wait_until(lambda: len(harness.store.calls) >= 10)
        await asyncio.sleep(0.5)
        await harness.wait_until(lambda: not harness.controller.take_sample(0).checker_limits_load)
        assert await harness.controller.drain(60)
    assert len(harness.store.calls) == 10


@pytest.mark.parametrize(("contract", "copy_count"), [(FENCING_CONTRACT, 1), (WINDOW_CONTRACT, 4)])
async def test_invalid_bytes_are_journaled_a_bounded_number_of_times(
    tmp_path, contract, copy_count
):
    garbage = np.arange(512).astype(np.uint8)

    def prepare(harness):
        harness.store.blocks[2] = garbage

    workload = {"client_count": 1, "file_count": 1, "file_size": 2048, "read_fraction": 1.0}
    async with run_load(tmp_path, contract, prepare, read_blocks=(4, 4), **workload) as harness:
        await harness.wait_for_calls(100)
        assert await harness.controller.drain(60)
    log = harness.journal.get_log(0)
    owners = np.flatnonzero(log["flags"] & FLAG_HAS_PAYLOAD)
    assert [decode_payload(log, index) for index in owners] == [garbage.tobytes()] * copy_count
    invalid = log[(log["kind"] == RecordKind.READ_RESULT) & (log["content"] < 0)]
    assert invalid[["address", "count"]].tolist() == [(2, 1)] * len(harness.store.calls)
    repeated_reads = [call for call in harness.store.calls if len(call.addresses) == 1]
    assert len(repeated_reads) == (copy_count if contract.consistency == "regular" else 0)


async def test_window_fence_waits_for_the_reply_the_window_and_the_fault(tmp_path):
    calls_by_set = {0: [], 1: []}

    def hang_first_calls(call):
        calls = calls_by_set[split_address(call.addresses[0])[0] % 2]
        calls.append(call) if len(calls) < 2 else call.finish()

    def prepare(harness):
        harness.store.handle_call = hang_first_calls
        harness.timeline.begin_fault(4)

    workload = {"read_fraction": 0.0, "operation_timeout": 0.05, "block_writes_per_second": 400}
    async with run_load(tmp_path, WINDOW_CONTRACT, prepare, **workload) as harness:

        def get_fenced():
            return harness.journal.get_blocks(RecordKind.WRITE_FENCED)

        await harness.wait_until(
            lambda: len(harness.journal.get_records(RecordKind.WRITE_UNKNOWN)) >= 4
        )
        await harness.wait_until(lambda: all(len(calls) == 2 for calls in calls_by_set.values()))
        healthy, faulty = calls_by_set[0][0], calls_by_set[1][0]
        faulty.reply()
        await asyncio.sleep(1)
        replied_at = time.monotonic()
        healthy.reply()
        assert await harness.wait_until(get_fenced) == healthy.get_blocks()
        assert time.monotonic() - replied_at >= 0.5
        ended_at = time.monotonic()
        harness.timeline.end_fault(harness.timeline.events[0])
        await harness.wait_until(lambda: get_fenced() == healthy.get_blocks() | faulty.get_blocks())
        assert time.monotonic() - ended_at >= 0.5
    assert not harness.store.fence_calls


async def test_without_a_coordinator_clients_neither_issue_nor_fence(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "CONTROL_TIMEOUT_SECONDS", 1.0)
    async with run_load(tmp_path, WINDOW_CONTRACT, read_fraction=0.0) as harness:
        await harness.wait_for_calls(20)
        await harness.stop_process(COORDINATOR)
        harness.store.handle_call = Call.reply

        async def is_idle():
            call_count = len(harness.store.calls)
            await asyncio.sleep(1)
            return call_count == len(harness.store.calls)

        await harness.wait_until(is_idle)
        assert not harness.journal.get_blocks(RecordKind.WRITE_FENCED)
        restarted_at = time.monotonic()
        harness.start_process(COORDINATOR)
        harness.controller.set_load(0.0, is_paused=False)
        await harness.wait_until(lambda: harness.journal.get_blocks(RecordKind.WRITE_FENCED))
        assert time.monotonic() - restarted_at >= 0.5


async def test_phases_select_files_and_faults_count_their_writes(tmp_path):
    phases = [Phase(at=0, files=(1, 1)), Phase(at=5, rate_multiplier=0), Phase(at=9, files=(2, 2))]
    workload = {"phases": phases, "aimed_read_fraction": 0.0}

    def prepare(harness):
        harness.timeline.begin_fault(0)
        harness.timeline.begin_fault(5)

    async with run_load(tmp_path, prepare=prepare, **workload) as harness:
        controller, calls = harness.controller, harness.store.calls
        await harness.wait_for_calls(100)
        assert await controller.drain(60)
        assert {split_address(call.addresses[0])[0] for call in calls} == {1}
        assert controller.get_fault_block_writes("fault-0") == 0
        assert controller.get_fault_block_writes("fault-1") == len(get_call_blocks(calls, True))
        sample = controller.take_sample(3.0)
        assert sample.block_writes_per_second > 0
        assert sample.write_latency_p99_ms >= sample.write_latency_p50_ms > 0
        assert controller.journal_wait_histogram.any()
        assert controller.blind_interval_histogram.any()
        calls.clear()
        controller.set_load(6.0, is_paused=False)
        await asyncio.sleep(0.3)
        assert not calls
        controller.set_load(9.0, is_paused=False)
        await harness.wait_for_calls(100)
        assert {split_address(call.addresses[0])[0] for call in calls} == {2}


@pytest.mark.parametrize("aimed_read_fraction", [0.0, 0.8])
async def test_aimed_reads_precede_and_follow_writes(tmp_path, aimed_read_fraction):
    # In so large a space, a uniform read meets a write only if it is aimed.
    workload = {"file_size": 1 << 44, "zipf_exponent": 0, "block_writes_per_second": 8000}
    async with run_load(tmp_path, aimed_read_fraction=aimed_read_fraction, **workload) as harness:
        await harness.wait_for_calls(2000)
    last_calls, counts = {}, Counter()
    for call in harness.store.calls:
        counts["writes"] += call.is_write
        if previous := last_calls.get(call.addresses[0]):
            is_other_host = split_stamp(previous.operation)[0] != split_stamp(call.operation)[0]
            counts["read_before"] += call.is_write and not previous.is_write
            counts["read_after"] += previous.is_write and not call.is_write and is_other_host
        last_calls[call.addresses[0]] = call
    assert counts["read_before"] / counts["writes"] == pytest.approx(
        0.85 * aimed_read_fraction, abs=0.08 * bool(aimed_read_fraction)
    )
    assert bool(counts["read_after"]) == bool(aimed_read_fraction)
