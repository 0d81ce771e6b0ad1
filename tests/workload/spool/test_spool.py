"""A spool between a client and a relay, with processes that are killed at random instructions."""

import mmap
import os
import random
import signal
import time

import numpy as np
import pytest

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.content import make_stamp
from stamphunt.model.records import RecordKind
from stamphunt.targets.protocol import BlockStatus
from stamphunt.workload import requests, warmup
from stamphunt.workload.requests import NEVER, create_requests
from stamphunt.workload.spool import layout, revision
from stamphunt.workload.spool.client_kernels import IS_WRITE, OFFSET, SEQUENCE
from stamphunt.workload.spool.host import HostSpools
from stamphunt.workload.spool.relay_kernels import ScanTimes
from stamphunt.workload.spool.writer import MAX_SEQUENCE, SpoolWriter
from tests.support.nodes import create_spec
from tests.support.workload import create_scenario, list_blocks

WRITER = 2
SPEC = create_spec([], create_scenario(block_writes_per_second=400, write_blocks=(1, 256)))


@pytest.fixture(autouse=True)
def prepare_spools(tmp_path_factory, monkeypatch):
    monkeypatch.setattr(revision, "SHARED_MEMORY_DIRECTORY", tmp_path_factory.mktemp("revisions"))
    warmup.load_kernels()


def open_spools(directory, on_damage=pytest.fail, is_same_boot=True):
    spools = HostSpools(SPEC, directory, on_damage)
    spools.open_existing_spools(0, is_same_boot)
    return spools


def add_requests(spools, request_count, pattern=requests.WRITE, count=1):
    planned = create_requests(request_count, writer=WRITER, pattern=pattern, count=count, address=9)
    spools.add_requests(planned, is_ordered=True)


def scan_spools(spools):
    for writer in list(spools.by_writer):
        spools.close_if_dead(writer)
    spools.scan_slots(times := ScanTimes(now := read_raw_time(), now, 0, 0, 0))
    spools.collect_events()
    return spools.take_records(times)


def ship_records(spools):
    spools.confirm_journal_batch(journal_batch := scan_spools(spools), NEVER, 0)
    return journal_batch.records


def start_calls(writer, max_calls=100):
    return writer.start_calls(read_raw_time(), NEVER, max_calls, NEVER)[0]


def complete_calls(writer, table):
    """Each block of a read has another content, and therefore its own event."""
    lengths = np.diff(table[OFFSET])
    contents = np.arange(lengths.sum()) * (1 - table[IS_WRITE, :-1]).repeat(lengths)
    statuses = np.full(len(contents), BlockStatus.OK, np.uint8)
    writer.record_outcomes(table, np.arange(len(lengths)), statuses, contents, False, 1)


def select_blocks(records, *kinds):
    return list_blocks(records[np.isin(records["kind"], kinds)])


def test_request_starts_only_after_its_confirmation_and_within_the_permit(tmp_path):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 1)
    journal_batch = scan_spools(spools)
    assert start_calls(writer) is None
    spools.confirm_journal_batch(journal_batch, read_raw_time(), 0)
    assert start_calls(writer) is None
    assert spools.confirm_journal_batch(scan_spools(spools), NEVER, 0) == [WRITER]
    assert start_calls(writer) is not None


@pytest.mark.parametrize(
    ("pattern", "held_updates", "is_revised", "is_issued"),
    [
        (requests.WRITE, [[10]], False, False),
        (requests.READ_THEN_WRITE, [[9]], False, False),
        (requests.READ, [[9]], False, True),
        (requests.WRITE, [[8, 11]], False, True),
        (requests.WRITE, [[9], []], False, True),
        (requests.WRITE, [[9]], True, True),
    ],
)
def test_client_aborts_only_unrevised_writes_to_held_blocks(
    tmp_path, pattern, held_updates, is_revised, is_issued
):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 1, pattern, count=2)
    ship_records(spools)
    for held in held_updates:
        spools.mark_held_writes(np.array(held, np.int64))
    if is_revised:
        assert len(spools.scan_slots(ScanTimes(now := read_raw_time(), now, 0, NEVER, NEVER)))
    assert (start_calls(writer) is not None) == is_issued
    assert (RecordKind.WRITE_NOT_ISSUED in ship_records(spools)["kind"]) != is_issued


def test_restarted_relay_repeats_unconfirmed_records_and_cancels_the_plan(tmp_path):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 4)
    first, second, third, fourth = ship_records(spools)["operation"]
    complete_calls(writer, start_calls(writer, 1))
    assert ship_records(spools)["operation"].tolist() == [first]
    complete_calls(writer, start_calls(writer, 1))
    start_calls(writer, 1)
    scan_spools(spools)
    for _ in range(2):
        records = scan_spools(open_spools(tmp_path)).records
        assert set(records[["operation", "kind", "number"]].tolist()) == {
            (second, RecordKind.WRITE_ACKNOWLEDGED, 2),
            (third, RecordKind.WRITE_STARTED, 0),
            (fourth, RecordKind.WRITE_NOT_ISSUED, 0),
        }
    assert start_calls(writer) is None


def test_hung_call_does_not_block_the_slots_behind_it(tmp_path):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 1)
    (hung_operation,) = ship_records(spools)["operation"]
    hung_table = start_calls(writer)
    for _ in range(len(spools.by_writer[WRITER].seen_states) // 20):
        add_requests(spools, 50)
        ship_records(spools)
        complete_calls(writer, table := start_calls(writer))
        assert table.shape[1] == 50 + 1
    ship_records(spools)
    complete_calls(writer, hung_table)
    assert ship_records(spools)["operation"].tolist() == [hung_operation]


@pytest.mark.parametrize(
    "damage", ["event", "event_count", "header", "size", "rolled_back", "missing"]
)
def test_damaged_spool_is_reported_and_yields_no_record(tmp_path, damage):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 3)
    ship_records(spools)
    path = tmp_path / f"{WRITER}.spool"
    snapshot = path.read_bytes()
    complete_calls(writer, start_calls(writer, 2))
    writer.close()
    arrays = spools.by_writer[WRITER].file.arrays
    if damage == "event":
        arrays.events["kind"][1] = RecordKind.WRITE_REFUSED
    elif damage == "size":
        os.truncate(path, 4096)
    elif damage == "rolled_back":
        path.write_bytes(snapshot)
    elif damage == "missing":
        path.unlink()
    else:
        arrays.header[layout.EVENT_COUNT if damage == "event_count" else layout.RUN_ID] += 1
    damaged_writers = []
    assert len(ship_records(open_spools(tmp_path, damaged_writers.append))) == 0
    assert damaged_writers == [WRITER]


def test_spool_of_an_earlier_boot_cancels_nothing(tmp_path):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 3)
    ship_records(spools)
    writer.close()
    assert len(ship_records(open_spools(tmp_path, is_same_boot=False))) == 0
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("is_client_alive", [False, True])
def test_outcomes_are_kept_if_shared_memory_was_cleaned(tmp_path, is_client_alive):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    add_requests(spools, 3, requests.READ)
    add_requests(spools, 1)
    ship_records(spools)
    complete_calls(writer, start_calls(writer, 2))
    if not is_client_alive:
        writer.close()
    revision.remove_all_revisions(SPEC)
    damaged_writers = []
    kinds = ship_records(open_spools(tmp_path, damaged_writers.append))["kind"].tolist()
    assert kinds.count(RecordKind.READ_RESULT) == 2
    # A dead client's spool may be an old copy, in which an issued write is still planned.
    assert (RecordKind.WRITE_NOT_ISSUED in kinds) == is_client_alive
    assert damaged_writers == ([] if is_client_alive else [WRITER])


def test_client_stops_before_its_sequence_overflows_into_the_writer_id(tmp_path):
    writer, spools = SpoolWriter(SPEC, tmp_path, WRITER), open_spools(tmp_path)
    writer.header[layout.NEXT_SCHEDULED_SEQUENCE] = MAX_SEQUENCE - 31
    add_requests(spools, 1)
    ship_records(spools)
    assert start_calls(writer) is not None
    add_requests(spools, 100)
    assert ship_records(spools)["operation"].max() < make_stamp(WRITER + 1, 0)
    with pytest.raises(OverflowError, match="new writer ID"):
        start_calls(writer)


def run_client_forever(directory, progress):
    """`progress` gets the sequences of the last call that began, and of the last that ended."""
    writer = SpoolWriter(SPEC, directory, WRITER)
    while True:
        if writer.count_free_events() > 256 and (table := start_calls(writer, 1)) is not None:
            progress[0] = table[SEQUENCE, 0]
            complete_calls(writer, table)
            progress[1] = table[SEQUENCE, 0]


def test_each_block_has_one_outcome_wherever_the_client_is_killed(tmp_path):
    generator, interrupted_count = random.Random(1), 0
    while interrupted_count < 20:
        progress = np.frombuffer(mmap.mmap(-1, 16), np.int64)
        if not (pid := os.fork()):
            try:
                run_client_forever(tmp_path, progress)
            finally:
                os._exit(1)
        while not (spools := open_spools(tmp_path)).by_writer:
            time.sleep(0.001)
        add_requests(spools, 15, requests.READ_THEN_WRITE, count=200)
        intents = ship_records(spools)
        last_sequence = generator.randrange(1, 20) * requests.SEQUENCE_STRIDE
        while progress[0] < last_sequence:
            pass
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        scan_spools(spools)  # this relay dies too
        records = ship_records(open_spools(tmp_path))
        assert list(tmp_path.iterdir()) == []

        began, ended = (make_stamp(WRITER, sequence) for sequence in progress.tolist())
        acknowledged = select_blocks(records, RecordKind.WRITE_ACKNOWLEDGED)
        unknown = select_blocks(records, RecordKind.WRITE_UNKNOWN)
        cancelled = select_blocks(records, RecordKind.WRITE_NOT_ISSUED)
        assert records["count"].sum() == len(list_blocks(records))
        assert acknowledged | unknown | cancelled == list_blocks(intents)
        assert all(operation > began for operation, _ in cancelled)
        assert all(operation > ended for operation, _ in unknown)
        assert len(list_blocks(records)) % 200 == 0
        outcomes = records[records["number"] > 0]
        for shard in range(SPEC.layout.shard_count):
            numbers = outcomes["number"][SPEC.layout.get_shard(outcomes["address"]) == shard]
            assert numbers.tolist() == list(range(1, len(numbers) + 1))
        interrupted_count += bool(unknown or select_blocks(records, RecordKind.READ_ABANDONED))
