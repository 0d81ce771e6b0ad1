"""`check` of an export whose run had outcomes that reached the journal late."""

import io

import numpy as np
import pytest

from stamphunt.archive.export import ShardExporter, find_corrections
from stamphunt.archive.jsonl import check_history_stream
from stamphunt.findings.pair_set import PairSet
from stamphunt.judge.ordering import host_timeline
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.records import RecordKind, make_control_record
from tests.judge.ordering.test_late_outcomes import drop_first_host
from tests.support.ordering_logs import LAYOUT, ScriptedLog


@pytest.fixture(params=[1, 1 << 20])
def chunk_size(request):
    return request.param


def check_export(records, chunk_size):
    """Return the blocks with a finding, and the number of exported read results."""
    chunks = np.split(records, range(chunk_size, len(records), chunk_size))
    exporter = ShardExporter(LAYOUT, PairSet(), find_corrections(LAYOUT, chunks))
    text = b"".join(part for chunk in chunks for part in exporter.format_records(chunk))
    assert not exporter.has_gap
    result = check_history_stream(io.BytesIO(text), "export", "regular")
    return sorted(item.block for item in result.findings), text.count(b'"ok", "f": "read"')


@pytest.mark.parametrize("has_old_exchanges", [True, False])
def test_export_has_a_read_that_returned_long_after_its_timeout(
    monkeypatch, chunk_size, has_old_exchanges
):
    if not has_old_exchanges:
        monkeypatch.setattr(host_timeline, "_MAX_EXCHANGES", 3)
    log = ScriptedLog()
    writer, reader = log.hosts
    old_stamp = writer.add_write(0, 0.1, 0.11, count=3)
    log.ship_records(0.25)
    read = reader.create_operation()
    reader.add_record(RecordKind.READ_ABANDONED, 0, read, 0.3, 0.4, count=3)
    log.ship_records(0.5)
    new_stamp = writer.add_write(0, 0.6, 0.61, count=3)
    log.ship_records(0.75, 1, 50, 99)
    for address, content in enumerate([old_stamp, 0, new_stamp]):
        reader.add_record(RecordKind.READ_LATE, address, read, 0.3, 100, content=content)
    assert check_export(log.finish_log(101), chunk_size) == ([1], 3)


def test_export_has_the_true_intervals_of_a_dropped_host(chunk_size):
    log = ScriptedLog()
    dropped, other = log.hosts
    old_stamp = other.add_write(0, 0.01, 0.02, count=5)
    log.ship_records(0.05)
    dropped.add_write(0, 0.1, 0.11)
    dropped.add_write(1, 0.1, 0.25)
    other.add_read(0, old_stamp, 0.2, 0.21, count=2)  # stale, and concurrent
    running_stamp = other.add_write(2, 0.1, 0.3, count=2)
    dropped.add_read(2, running_stamp, 0.15, 0.16)
    dropped.add_read(3, old_stamp, 0.35, 0.36)  # stale
    dropped.add_read(4, old_stamp, 0.35, 0.36)
    drop_first_host(log)
    log.add_control(RecordKind.WRITER_CLOSED, 11.5, dropped.writer)
    assert check_export(log.finish_log(12), chunk_size) == ([0, 3], 5)


def test_late_read_without_a_lower_bound_follows_the_prefill(monkeypatch, chunk_size):
    monkeypatch.setattr(host_timeline, "_MAX_EXCHANGES", 2)
    log = ScriptedLog()
    for kind in (RecordKind.PREFILL_INTENT, RecordKind.PREFILL_ACKNOWLEDGED):
        log.appends.append(make_control_record(kind, 0, 1))
    log.ship_records(0.05)
    log.hosts[0].add_read(0, PREFILL_STAMP, 0.1, 0.11)
    drop_first_host(log)
    log.hosts[0].add_exchange(11.5)
    assert check_export(log.finish_log(12), chunk_size) == ([], 1)
