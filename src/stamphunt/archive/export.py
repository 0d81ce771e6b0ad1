"""Prints a saved run's history as JSON Lines, shard after shard.

Each request is its own process, because a client may have several open on one block. Values are
content IDs. A read of invalid bytes ends with `info` unless the run reported it, because only the
bytes tell a legal mix of versions from a torn block. A mix that was reported for a part of a
refused write has that write's value. Events are in the order in which the judge got them, except
that a call with a late outcome has its true interval.
"""

import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, cast

import numpy as np

from stamphunt.archive import export_kernels as kernels
from stamphunt.archive.pair_map import EMPTY, create_map, reserve_entries
from stamphunt.archive.pipeline import map_in_thread
from stamphunt.archive.saved_shard import SavedShard, open_saved_run
from stamphunt.archive.script_export import format_script_log
from stamphunt.archive.script_logs import SavedScriptLogs
from stamphunt.findings.pair_set import PairSet
from stamphunt.journal.client import HistoryLostError
from stamphunt.judge.content_store import DamagedFileError
from stamphunt.judge.events import EventLog
from stamphunt.judge.ordering.corrections import EventCorrections
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.ordering.stage_state import NEVER
from stamphunt.judge.results import Violation
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_BITS, WRITER_LIMIT, Defect, is_piece
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_DTYPE, RecordKind

_BLOCKS_PER_BATCH = 1 << 13

_RefusedStamps = dict[tuple[int, int], int]  # by the address and the operation of the read


def export_history(run_directory: Path, stream: BinaryIO) -> None:
    """A shard ends at its first lost record, and ConfigurationError is raised after the last."""
    spec, shards = open_saved_run(run_directory)
    problems: list[str] = []
    texts = itertools.chain.from_iterable(
        _format_shard(spec.layout, saved, problems) for saved in shards
    )
    # Another thread advances `texts`, while this one writes.
    for text in map_in_thread(lambda _: next(texts, None), itertools.count()):
        if text is None:
            break
        stream.write(text)
    script_logs = SavedScriptLogs(run_directory, spec)
    for shard in spec.layout.script_shards:
        stream.writelines(format_script_log(spec.layout, script_logs.read_log(shard)))
    problems += script_logs.gaps.values()
    if problems:
        raise ConfigurationError(f"the export is incomplete: {'; '.join(problems)}")


def _format_shard(layout: Layout, saved: SavedShard, problems: list[str]) -> Iterator[memoryview]:
    intact = itertools.takewhile(lambda item: isinstance(item, np.ndarray), saved.read_log())
    corrections = find_corrections(layout, cast(Iterator[RecordArray], intact))
    try:
        invalid_reads, refused_stamps = _read_invalid_reads(saved)
        exporter = ShardExporter(layout, invalid_reads, corrections, refused_stamps)
    except DamagedFileError as error:
        problems.append(str(error))
        return
    for item in saved.read_log():
        if not isinstance(item, HistoryLostError):
            yield from exporter.format_records(item)
        if isinstance(item, HistoryLostError) or exporter.has_gap:
            problems.append(
                f"records of shard {saved.shard} are lost at position {exporter.position}"
            )
            return


def find_corrections(layout: Layout, log: Iterable[RecordArray]) -> EventCorrections | None:
    """Return the true times of all late outcomes, whatever their age."""
    stage, prefill_end = OrderingStage(layout), 0
    for records in log:
        ordered = stage.order_records(records)
        is_prefill = ordered.records["kind"] == RecordKind.PREFILL_ACKNOWLEDGED
        prefill_end = int(ordered.positions[is_prefill].max(initial=prefill_end - 1)) + 1
    rows = stage.take_late_outcomes(NEVER)
    # A record that comes minutes after its call has no lower bound. Its end follows its begin.
    unbounded = np.flatnonzero(rows["sort_key"] == 0)
    rows["sort_key"][unbounded] = 2 * np.minimum(prefill_end, rows["sort_key"][unbounded + 1] >> 1)
    return EventCorrections(rows, {}) if len(rows) else None


def _read_invalid_reads(saved: SavedShard) -> tuple[PairSet, _RefusedStamps]:
    """Return the address and log position of each read whose invalid bytes the judge reported.

    Also return the mixes that it reported at a refusal.
    """
    pairs, refused_stamps = PairSet(), {}
    for batch in EventLog(saved.store, saved.read_checkpoint().event_files).iterate_batches():
        violations = [item for item in batch if isinstance(item, Violation)]
        for item in violations:
            if item.content >= 0 and item.found_bytes is not None:
                refused_stamps[item.address, item.reader] = item.content
        if found := [item for item in violations if item.content < 0]:
            # Format 1 has only positions, which are log positions.
            rows = [
                (item.address, item.position if item.log_position < 0 else item.log_position)
                for item in found
            ]
            pairs.add(*np.array(rows).T)
    return pairs, refused_stamps


class _PrefillRanges:
    def __init__(self) -> None:
        self._bounds = np.empty(0, np.int64)
        self._added: list[RecordArray] = []

    def add_records(self, records: RecordArray) -> None:
        if len(records):
            self._added.append(records)

    def get_bounds(self) -> Int64Array:
        """Return the starts and ends of the merged extents, alternating and ascending."""
        if self._added:
            starts = np.concatenate([self._bounds[0::2], *(r["address"] for r in self._added)])
            ends = np.concatenate([self._bounds[1::2], *(r["content"] for r in self._added)])
            starts.sort()
            ends.sort()
            is_gap = starts[1:] > ends[:-1]
            merged = starts[np.r_[True, is_gap]], ends[np.r_[is_gap, True]]
            self._bounds, self._added = np.column_stack(merged).ravel(), []
        return self._bounds


class ShardExporter:
    def __init__(
        self,
        layout: Layout,
        invalid_reads: PairSet,
        corrections: EventCorrections | None = None,
        refused_stamps: _RefusedStamps | None = None,
    ) -> None:
        self.stage = OrderingStage(layout)
        self.stage.set_corrections(corrections)
        self._invalid_reads = invalid_reads
        self._refused_stamps = refused_stamps or {}
        self._texts = kernels.create_texts(layout)
        self._numbers = np.zeros(WRITER_LIMIT, np.int64)
        self._operations = create_map()
        self._touched = create_map()
        self._prefill_begun = _PrefillRanges()
        self._prefill_saved = _PrefillRanges()
        self.position = 0
        self.has_gap = False

    def format_records(self, records: RecordArray) -> Iterator[memoryview]:
        """Yield whole lines. At a gap in a writer's numbers, set `has_gap` and stop."""
        records, positions, log_positions = self.stage.order_records(records)
        kinds = records["kind"]
        kinds[kinds == RecordKind.WRITE_NOT_ISSUED] = RecordKind.WRITE_REFUSED
        gaps = np.flatnonzero(kinds == RecordKind.NUMBER_GAP)
        mask = np.zeros(gaps[0] if len(gaps) else len(records), np.bool_)
        count = kernels.select_first_occurrences(records[: len(mask)], self._numbers, mask)
        self.has_gap = count < len(records)
        is_result = (kinds == RecordKind.READ_RESULT) | (kinds == RecordKind.READ_LATE)
        indexes = np.flatnonzero(is_result & (records["content"] < 0))
        is_reported = self._invalid_reads.select_present(
            records["address"][indexes], log_positions[indexes]
        )
        for index in indexes[is_reported].tolist():
            if is_piece(records["content"].item(index)):
                records["content"][index] -= Defect.CORRUPT
        for index in indexes[~is_reported].tolist() if self._refused_stamps else ():
            read = records["address"].item(index), records["operation"].item(index)
            if kinds[index] == RecordKind.READ_RESULT and read in self._refused_stamps:
                records["content"][index] = self._refused_stamps[read]
        is_reported |= records["content"][indexes] >= 0
        kinds[indexes[~is_reported]] = RecordKind.READ_ABANDONED
        self.position = int(positions[count]) if self.has_gap else self.stage.position
        records = np.compress(mask[:count], records[:count])

        is_control = records["kind"] >= RecordKind.PREFILL_INTENT
        for part in np.split(records, np.flatnonzero(is_control[1:] != is_control[:-1]) + 1):
            if len(part) and part["kind"][0] >= RecordKind.PREFILL_INTENT:
                yield from self._apply_control_records(part)
            elif len(part):
                yield from self._format_client_records(part)

    def _apply_control_records(self, records: RecordArray) -> Iterator[memoryview]:
        kinds = records["kind"]
        self._prefill_begun.add_records(records[kinds <= RecordKind.PREFILL_ACKNOWLEDGED])
        self._prefill_saved.add_records(records[kinds == RecordKind.PREFILL_ACKNOWLEDGED])
        writers = records["content"][kinds >= RecordKind.WRITER_CLOSED]
        if not len(writers):
            return
        rows = self._operations[:-1]
        operations, _, states = rows.T
        is_closed = (states != EMPTY) & np.isin(operations >> SEQUENCE_BITS, writers)
        operations, addresses, states = rows[is_closed].T
        fenced_writers = records["content"][kinds == RecordKind.WRITER_FENCED]
        outcomes = np.zeros(len(operations), RECORD_DTYPE)
        outcomes["operation"], outcomes["address"], outcomes["count"] = operations, addresses, 1
        outcomes["kind"] = np.select(
            [states == kernels.OPEN_READ, np.isin(operations >> SEQUENCE_BITS, fenced_writers)],
            [RecordKind.READ_ABANDONED, RecordKind.WRITE_FENCED],
            RecordKind.WRITE_UNKNOWN,
        )
        yield from self._format_client_records(outcomes)

    def _format_client_records(self, records: RecordArray) -> Iterator[memoryview]:
        batch_numbers = np.cumsum(records["count"], dtype=np.int64) // _BLOCKS_PER_BATCH
        for batch in np.split(records, np.flatnonzero(np.diff(batch_numbers)) + 1):
            block_count = int(batch["count"].sum())
            self._operations = reserve_entries(self._operations, block_count)
            self._touched = reserve_entries(self._touched, block_count)
            shape = block_count * kernels.MAX_EVENTS_PER_BLOCK, kernels.EVENT_COLUMN_COUNT
            events = np.empty(shape, np.int64)
            count = kernels.expand_records(
                batch,
                self._operations,
                self._touched,
                self._prefill_begun.get_bounds(),
                self._prefill_saved.get_bounds(),
                events,
            )
            output = np.empty(count * kernels.MAX_LINE_BYTES, np.uint8)
            yield output[: kernels.format_events(events[:count], self._texts, output)].data
