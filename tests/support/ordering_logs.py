"""Judging a log that is in memory, and writing one from calls with known times."""

from collections import Counter
from types import SimpleNamespace

import numpy as np

from stamphunt.clock.client import Exchange
from stamphunt.clock.reference import FIRST_REFERENCE_TIME
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.events import EventLog
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.ordering.entries import decode_entries
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.results import Violation
from stamphunt.judge.shard_judge import ShardJudge
from stamphunt.judge.snapshots import SnapshotStore
from stamphunt.model.content import make_stamp, split_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    TIMED_RECORD_DTYPE,
    RecordKind,
    encode_payload,
    make_control_record,
)
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.stamp.pieces import BlockPiece, identify_piece

LAYOUT = Layout(
    run_id=7,
    block_size=1024,
    file_count=1,
    file_blocks=1 << 20,
    prefill_blocks=0,
    region_blocks=512,
    shard_count=1,
)
UNNUMBERED_KINDS = (
    RecordKind.WRITE_INTENT,
    RecordKind.WRITE_NOT_ISSUED,
    RecordKind.WRITE_STARTED,
    RecordKind.READ_BEGIN,
)
READ_REPLY_KINDS = RecordKind.READ_RESULT, RecordKind.READ_LATE


def decode_replies(log):
    """Return the entries of the successful calls, in the order of their upper bounds."""
    entries = decode_entries(log, 0)
    entries = entries[entries["clock_id"] != 0]  # the closing probes have no measured times
    replies = entries[np.isin(entries["kind"], (RecordKind.WRITE_ACKNOWLEDGED, *READ_REPLY_KINDS))]
    return replies[replies["end"].argsort()]


def count_misordered(replies, true_begins, true_ends):
    """Count the calls that the bounds put after a call that had not ended when they began."""
    latest_ends = np.maximum.accumulate([0, *true_ends])
    return int((latest_ends[replies["end"].searchsorted(replies["begin"])] > true_begins).sum())


class LogJudge:
    def __init__(self, log, directory, consistency="linearizable", layout=LAYOUT):
        self.log = log
        self.events = []
        self.violations = []
        directory.mkdir(exist_ok=True)
        store = ContentStore(directory)
        self._index, self._event_log = OperationIndex(layout, store), EventLog(store)
        self._index.add_records(0, log)
        self._snapshots = SnapshotStore(layout, consistency, store, directory, 1.0)
        self._open_judge(None)

    def create_reader(self, end_position):
        async def read_records(position, max_records):
            return self.log[position : position + max_records]

        return LogReader(index=self._index, end_position=end_position, read_records=read_records)

    async def apply_records(self, record_count=None):
        records = self.log[self.ordered.stage.log_position :][:record_count]
        async for events in self.shard_judge.apply_records(records):
            self.events += events
            self.violations += [event for event in events if isinstance(event, Violation)]
        return self.violations

    def restore_checkpoint(self):
        snapshots, judge = self._snapshots, self.shard_judge
        judge.discard_expired_state()
        snapshot = snapshots.save_state(snapshots.capture_state(judge.ordered, judge.heal))
        snapshots.retain_snapshot(snapshot)
        replay_data = judge.encode_replay_state()
        checkpoint = SimpleNamespace(
            get_snapshot=lambda: snapshot,
            replay_file=replay_data and snapshots.store.add_bytes(replay_data),
            earlier_snapshots=snapshots.retained,
        )
        self._open_judge(checkpoint)
        snapshots.delete_replaced_judges()

    def get_legal_stamps(self, address):
        return self.ordered.judge.get_block_states(np.array([address])).get_stamps(0)

    def _open_judge(self, checkpoint):
        self.shard_judge = ShardJudge(
            self._snapshots, self._event_log, self.create_reader, checkpoint
        )
        self.ordered = self.shard_judge.ordered


class RecordBuffer:
    """Numbers a host's records as its relay does."""

    def __init__(self):
        self.rows = []
        self._numbers = Counter()

    def add_record(self, kind, address, operation, times=(0, 0), content=0, count=1, data=None):
        writer, number, flags = split_stamp(operation)[0], 0, 0
        if kind not in UNNUMBERED_KINDS:
            number = self._numbers[writer] = self._numbers[writer] + 1
        if isinstance(data, BlockPiece):
            content, flags = identify_piece(LAYOUT, address, data), FLAG_HAS_PAYLOAD
            data = data.encode_payload()
        elif data is not None:
            content, flags = identify_bytes(LAYOUT, address, data), FLAG_HAS_PAYLOAD
        self.rows.append((address, content, operation, number, count, kind, flags, *times))
        if data is not None:
            self.rows += [(*row, 0, 0) for row in encode_payload(data).tolist()]

    def take_records(self):
        rows, self.rows = self.rows, []
        return np.array(rows, TIMED_RECORD_DTYPE)


def get_reference_time(seconds):
    return FIRST_REFERENCE_TIME + round(seconds * 1e9)


class ScriptedLog:
    """A log of hosts whose clocks differ by an offset. All arguments are true times in seconds."""

    def __init__(self, host_count=2, round_trip_seconds=0.002):
        self.appends = []
        self.hosts = [ScriptedHost(self, index, round_trip_seconds) for index in range(host_count)]
        self.ship_records(0.0)

    def ship_records(self, *times):
        for seconds in times:
            for host in self.hosts:
                host.ship_records(seconds)

    def add_control(self, kind, seconds, content=0):
        self.appends.append(make_control_record(kind, get_reference_time(seconds), content))

    def finish_log(self, seconds):
        for host in self.hosts:
            host.ship_records(seconds, is_last=True)
        self.add_control(RecordKind.GENERATION, seconds + 1)
        return concatenate_rows(self.appends)


class ScriptedHost:
    def __init__(self, log, index, round_trip_seconds):
        self.writer = 2 + index
        self.buffer = RecordBuffer()
        self.timeline = HostTimeline(LAYOUT, index, clock_id=1 + index, spool_id=1)
        self._log = log
        self._offset = (1 + index) * 77_000_000_000
        self._round_trip_seconds = round_trip_seconds
        self._sequence = 0

    def create_operation(self):
        self._sequence += 1
        return make_stamp(self.writer, self._sequence)

    def add_record(self, kind, address, operation, begin=0.0, end=0.0, **fields):
        times = self._get_local_time(begin), self._get_local_time(end)
        self.buffer.add_record(kind, address, operation, times, **fields)
        return operation

    def plan_write(self, address, count=1):
        buffer, stamp = RecordBuffer(), self.create_operation()
        buffer.add_record(RecordKind.WRITE_INTENT, address, stamp, count=count)
        self._log.appends += self.timeline.encode_records(buffer.take_records(), 0).values()
        return stamp

    def add_write(self, address, begin, end, stamp=None, count=1):
        stamp = stamp or self.plan_write(address, count)
        return self.add_record(
            RecordKind.WRITE_ACKNOWLEDGED, address, stamp, begin, end, count=count
        )

    def add_read(self, address, content, begin, end, **fields):
        operation = self.create_operation()
        return self.add_record(
            RecordKind.READ_RESULT, address, operation, begin, end, content=content, **fields
        )

    def add_exchange(self, seconds):
        delay = self._round_trip_seconds / 2
        sent_at, received_at = map(self._get_local_time, (seconds - delay, seconds + delay))
        exchange = Exchange(sent_at, get_reference_time(seconds), received_at, 1, not delay)
        self.timeline.add_exchange(exchange)
        return exchange

    def ship_records(self, seconds, is_last=False):
        scanned_at = self.add_exchange(seconds).sent_at
        self._log.appends += self.timeline.encode_records(self.buffer.take_records(), 0).values()
        self._log.appends.append(self.timeline.encode_watermark(scanned_at, is_last))

    def shift_clock(self, seconds):
        self._offset += round(seconds * 1e9)

    def _get_local_time(self, seconds):
        return self._offset + round(seconds * 1e9)
