"""The ordering stage: a deterministic function from one shard's log to records in time order.

Its results do not depend on how the log is divided into chunks, or on checkpoints.
"""

import numpy as np
from msgspec import Struct, msgpack

from stamphunt.judge.ordering import hash_table, ingestion, operations, sorting, stage_state
from stamphunt.judge.ordering.batch_format import MAX_BATCH_ENTRIES, view_log
from stamphunt.judge.ordering.corrections import EventCorrections
from stamphunt.judge.ordering.entries import ENTRY_DTYPE
from stamphunt.judge.ordering.rows import concatenate_rows, decode_rows, resize_rows
from stamphunt.judge.ordering.sorting import OrderedRecords
from stamphunt.judge.ordering.stage_state import StageArrays
from stamphunt.judge.protocol import OrderingStatus
from stamphunt.judge.results import JudgeCounts
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.histogram import create_histogram
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_DTYPE, RecordKind

_NO_COUNTS = np.zeros(0, np.int64)


class _StageCheckpoint(Struct, kw_only=True):
    log_position: int
    next_position: int
    position: int
    is_after_gap: bool
    held_records: bytes
    totals: bytes
    hosts: bytes
    writers: bytes
    operations: bytes
    events: bytes
    corrections: bytes = b""
    blind_interval_histogram: list[int]


class OrderingStage:
    def __init__(self, layout: Layout, log_position: int = 0) -> None:
        """The records before `log_position` are of format 1."""
        self.log_position = log_position  # of the next record
        self.position = log_position  # every event with a smaller time has been released
        self._next_position = log_position
        self._held_records = np.zeros(0, RECORD_DTYPE)  # an incomplete batch or payload
        self._is_after_gap = False
        self._corrections: EventCorrections | None = None
        self._lacks_outcome_counts = log_position > 0
        self._decoded = np.zeros(MAX_BATCH_ENTRIES, ENTRY_DTYPE)
        self._arrays = StageArrays(
            totals=np.zeros(1, stage_state.TOTALS_DTYPE),
            hosts=np.zeros(0, stage_state.HOST_DTYPE),
            writers=hash_table.create_table(np.zeros(0, stage_state.WRITER_DTYPE), 0),
            operations=hash_table.create_table(np.zeros(0, stage_state.OPERATION_DTYPE), 0),
            events=np.zeros(0, stage_state.EVENT_DTYPE),
            late=np.zeros(0, stage_state.CORRECTION_DTYPE),
            blind_interval_histogram=create_histogram(),
            open_write_counts=_NO_COUNTS,
            unreported_counts=_NO_COUNTS,
        )
        self._count_operations()
        self._arrays.totals["watermark"] = log_position
        self._arrays.totals["region_blocks"] = layout.region_blocks

    @classmethod
    def decode_checkpoint(cls, layout: Layout, data: bytes) -> "OrderingStage":
        saved = msgpack.decode(data, type=_StageCheckpoint)
        writers = decode_rows(saved.writers, stage_state.WRITER_DTYPE)
        rows = decode_rows(saved.operations, stage_state.OPERATION_DTYPE)
        totals = saved.totals.ljust(stage_state.TOTALS_DTYPE.itemsize, b"\0")
        stage = cls(layout, saved.log_position)
        stage.position, stage._next_position = saved.position, saved.next_position
        stage._held_records = decode_rows(saved.held_records, RECORD_DTYPE)
        stage._is_after_gap = saved.is_after_gap
        stage._lacks_outcome_counts = len(saved.totals) < len(totals)
        stage._arrays = StageArrays(
            totals=decode_rows(totals, stage_state.TOTALS_DTYPE),
            hosts=decode_rows(saved.hosts, stage_state.HOST_DTYPE),
            writers=hash_table.create_table(writers, len(writers)),
            operations=hash_table.create_table(rows, len(rows)),
            events=decode_rows(saved.events, stage_state.EVENT_DTYPE),
            late=decode_rows(saved.corrections, stage_state.CORRECTION_DTYPE),
            blind_interval_histogram=np.array(saved.blind_interval_histogram, np.int64),
            open_write_counts=_NO_COUNTS,
            unreported_counts=_NO_COUNTS,
        )
        stage._arrays.totals["late_count"] = len(stage._arrays.late)
        stage._count_operations()
        return stage

    def encode_checkpoint(self) -> bytes:
        arrays = self._arrays
        saved = _StageCheckpoint(
            log_position=self.log_position,
            next_position=self._next_position,
            position=self.position,
            is_after_gap=self._is_after_gap,
            held_records=self._held_records.tobytes(),
            totals=arrays.totals.tobytes(),
            hosts=arrays.hosts.tobytes(),
            writers=hash_table.get_rows(arrays.writers).tobytes(),
            operations=hash_table.get_rows(arrays.operations).tobytes(),
            events=arrays.events[: self._get_total("event_count")].tobytes(),
            corrections=arrays.late[: self._get_total("late_count")].tobytes(),
            blind_interval_histogram=arrays.blind_interval_histogram.tolist(),
        )
        return msgpack.encode(saved)

    @property
    def late_outcomes(self) -> RecordArray:
        """The rows of CORRECTION_DTYPE that `take_late_outcomes` has not returned."""
        return self._arrays.late[: self._get_total("late_count")]

    @property
    def watermark(self) -> int:
        """No record that follows gives an event with a smaller time."""
        return self._get_total("watermark")

    @property
    def pending_count(self) -> int:
        """The number of events and operations that the next `order_records` may have to visit."""
        return self._get_total("event_count") + self._get_total("operation_count")

    @property
    def late_read_count(self) -> int:
        """The number of blocks that reads returned after the watermark had passed them."""
        return self._get_total("late_read_count")

    def restore_outcome_counts(self, judged: JudgeCounts) -> None:
        """If the checkpoint is older than these counts, derive them from the judge's."""
        if not self._lacks_outcome_counts:
            return
        totals, events = self._arrays.totals, self._arrays.events[: self._get_total("event_count")]
        waiting = np.bincount(events["kind"], events["count"], max(RecordKind) + 1).astype(np.int64)
        totals["acknowledged_count"] = (
            judged.writes_acknowledged + waiting[RecordKind.WRITE_ACKNOWLEDGED]
        )
        totals["returned_count"] = (
            judged.reads_judged + self.late_read_count + waiting[RecordKind.READ_RESULT]
        )
        self._lacks_outcome_counts = False

    def order_records(self, records: RecordArray) -> OrderedRecords:
        """Read the records at `log_position`, and return those that the watermark has passed."""
        watermark = self._get_total("watermark")
        self.log_position += len(records)
        records = np.require(records, RECORD_DTYPE, ["C", "A"])
        if self._is_after_gap:
            records = self._skip_partial_batch(records)
        if len(self._held_records):
            records = concatenate_rows([self._held_records, records])
        while True:
            log, log_position = view_log(records), self.log_position - len(records)
            length = ingestion.ingest_records(self._arrays, log, log_position, self._decoded)
            records = log.records[length:]
            if not (required_count := self._get_total("required_event_count")):
                break
            self._resize_arrays(required_count)
        self._held_records = records.copy()
        if self._get_total("watermark") == watermark:
            return OrderedRecords(records[:0], *np.zeros((2, 0), np.int64))
        if self._corrections:
            events = self._arrays.events[: self._get_total("event_count")]
            events = self._corrections.apply_to_events(events, watermark, self.watermark)
            self._arrays = self._arrays._replace(events=events)
            self._arrays.totals["event_count"] = len(events)
        return self._release_events()

    def skip_gap(self, resume_position: int) -> None:
        """Continue at the log position `resume_position`, after records that are lost."""
        self.log_position, self._held_records = resume_position, self._held_records[:0]
        self._is_after_gap = bool(self._arrays.hosts["spool_id"].any())
        self._arrays.totals["watermark"] = max(self._get_total("watermark"), resume_position)
        self.position = max(self.position, resume_position)

    def take_late_outcomes(self, position: int) -> RecordArray:
        """Remove and return the rows of CORRECTION_DTYPE that are due before `position`."""
        late = self.late_outcomes
        is_due = late["due_at"] < position
        due, remaining = late[is_due], late[~is_due]
        late[: len(remaining)] = remaining
        self._arrays.totals["late_count"] = len(remaining)
        return due

    def set_corrections(self, corrections: EventCorrections | None) -> None:
        """Apply them to the events from `watermark` on. A checkpoint does not include them."""
        self._corrections = corrections
        if corrections:  # only a writer with a row gets consecutive numbers
            known = hash_table.get_rows(self._arrays.writers)
            keys = np.setdiff1d(corrections.writers, known["key"])
            rows = concatenate_rows([known, np.zeros(len(keys), known.dtype)])
            rows["key"][len(known) :] = keys
            self._arrays = self._arrays._replace(writers=hash_table.create_table(rows, len(rows)))
            self._arrays.totals["writer_count"] = len(rows)

    def get_host_watermarks(self) -> dict[int, int]:
        """Return the watermark of each host that the stage waits for."""
        hosts = self._arrays.hosts
        active = np.flatnonzero(hosts["is_active"])
        return dict(zip(active.tolist(), hosts["watermark"][active].tolist(), strict=True))

    def get_open_writers(self) -> Int64Array:
        """Return the writers with a write that has an intent and no outcome."""
        return np.sort(self._arrays.writers["key"][self._arrays.open_write_counts > 0])

    def list_unreported_writes(self, position: int) -> RecordArray:
        """Return the rows of OPERATION_DTYPE for the writes without an outcome of silent hosts.

        Those are the dropped hosts, and the hosts whose watermark is before `position`.
        """
        hosts, table = self._arrays.hosts, self._arrays.operations
        if not (is_silent := (hosts["watermark"] < position) | (hosts["is_active"] == 0)).any():
            return table[:0]
        return table.take(operations.find_unreported_writes(table, is_silent))

    def get_status(self) -> OrderingStatus:
        counts = self._arrays.unreported_counts
        return OrderingStatus(
            operations_without_outcome=int(counts.sum()),
            without_outcome_by_host={
                host: count for host, count in enumerate(counts.tolist()) if count
            },
            operations_with_narrow_bounds=self._get_total("narrow_count"),
            operations_with_wide_bounds=self._get_total("wide_count"),
            blind_interval_histogram=self._arrays.blind_interval_histogram.copy(),
            load_writes_acknowledged=self._get_total("acknowledged_count"),
            load_reads_returned=self._get_total("returned_count"),
            probe_writes_acknowledged=self._get_total("untimed_acknowledged_count"),
            probe_reads_returned=self._get_total("untimed_returned_count"),
        )

    def _get_total(self, name: str) -> int:
        return int(self._arrays.totals[name][0])

    def _skip_partial_batch(self, records: RecordArray) -> RecordArray:
        """Without their BATCH, a batch's records would be taken for records without times."""
        kinds = records["kind"]
        is_control = (kinds >= RecordKind.PREFILL_INTENT) & (kinds <= RecordKind.NOTE)
        is_first = is_control | (kinds == RecordKind.BATCH) | (kinds >= RecordKind.WATERMARK)
        self._is_after_gap = not is_first.any()
        return records[len(records) if self._is_after_gap else is_first.argmax() :]

    def _resize_arrays(self, event_count: int) -> None:
        arrays, late_count = self._arrays, self._get_total("late_count")
        new_host_count = max(self._get_total("required_host_count") - len(arrays.hosts), 0)
        self._arrays = arrays._replace(
            hosts=concatenate_rows([arrays.hosts, np.zeros(new_host_count, arrays.hosts.dtype)]),
            writers=hash_table.resize_table(
                arrays.writers, self._get_total("writer_count") + MAX_BATCH_ENTRIES
            ),
            operations=hash_table.resize_table(
                arrays.operations, self._get_total("operation_count") + MAX_BATCH_ENTRIES
            ),
            events=resize_rows(arrays.events, self._get_total("event_count"), event_count),
            late=resize_rows(arrays.late, late_count, late_count + 2 * MAX_BATCH_ENTRIES),
        )
        if new_host_count or self._arrays.writers is not arrays.writers:
            self._count_operations()

    def _count_operations(self) -> None:
        self._arrays = self._arrays._replace(
            open_write_counts=np.zeros(len(self._arrays.writers), np.int64),
            unreported_counts=np.zeros(len(self._arrays.hosts), np.int64),
        )
        operations.count_operations(self._arrays)

    def _release_events(self) -> OrderedRecords:
        arrays, event_count = self._arrays, self._get_total("event_count")
        ordered, remaining_count, position = sorting.release_events(
            arrays.events[:event_count],
            self._get_total("watermark"),
            arrays.writers,
            self._next_position,
        )
        arrays.totals["event_count"] = remaining_count
        self.position = max(self.position, position)
        if len(ordered.positions):
            self._next_position = int(ordered.positions[-1]) + 1
            self._resize_arrays(event_count)  # returns the memory that a stalled host has cost
        if not arrays.hosts["is_active"].any():  # no watermark will pass events with equal times
            self.position = max(self.position, self._next_position)
        return ordered
