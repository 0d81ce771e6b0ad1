"""Judge outcomes that arrived behind the watermark, by replaying their blocks from the log.

A second judge gets the operations of those blocks with their true intervals, from shortly before
the late calls. Leaving operations out only removes constraints, so the replay invents no violation,
provided that a read is included only together with the write that it returned.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.keys import PAGE_RECORDS
from stamphunt.judge.operation_index.log_reader import LogReader, expand_blocks
from stamphunt.judge.ordering import hash_table, sorting
from stamphunt.judge.ordering.stage_state import EVENT_DTYPE, WRITER_DTYPE
from stamphunt.judge.results import ContentChange, Violation
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP, SECTOR_SIZE, SEQUENCE_BITS
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RECORD_DTYPE, RecordKind

_PAGES_BEFORE_WINDOW = 16
_MAX_WINDOW_PAGES = 2048  # a host stops its load within seconds, so its late calls are among them
_BLOCK_PAGES_BEFORE_WINDOW = 4
_STAMP_WORD = 3  # of a sector
_RECORD_FIELDS = list(RECORD_DTYPE.names or ())


class LateResult(NamedTuple):
    violations: list[Violation]
    overwritten: list[tuple[int, int]]  # (address, stamp) of versions that are no longer legal


def annotate_violation(
    violation: Violation | ContentChange, ordered: sorting.OrderedRecords
) -> None:
    """Add what the judge does not know about the record of `ordered` that completes the proof."""
    index = int(ordered.positions.searchsorted(violation.position))
    violation.log_position = int(ordered.log_positions[index])
    violation.record_flags = int(ordered.records["flags"][index])


async def judge_late_outcomes(
    judge: Judge, reader: LogReader, late: RecordArray, position: int
) -> LateResult:
    """Replay the blocks of `late`, rows of LATE_DTYPE, up to `position`, where `judge` is."""
    late = expand_blocks(late)
    addresses = np.unique(late["address"])
    states = judge.get_block_states(addresses)
    legal = _Pairs(np.repeat(addresses, np.diff(states.offsets)), states.stamps)
    entries = await _collect_entries(reader, late, addresses, legal)
    events = await _insert_payloads(reader, _create_events(entries, position))

    replay = Judge(judge.layout, judge.consistency, None)
    replay.apply(_create_prefill_records(addresses[judge.select_prefilled(addresses)]))
    is_lost = judge.history_lost or reader.has_missed_records
    if is_lost:
        replay.skip_gap(replay.position)
    writers = np.zeros(len(ids := np.unique(events["operation"] >> SEQUENCE_BITS)), WRITER_DTYPE)
    writers["key"] = ids
    ordered = sorting.release_events(
        events, position, hash_table.create_table(writers, len(writers)), replay.position
    ).ordered
    results = replay.apply(ordered.records, ordered.positions) if len(ordered.records) else []
    violations = [result for result in results if isinstance(result, Violation)]
    for violation in violations:
        annotate_violation(violation, ordered)
    return LateResult(violations, [] if is_lost else _find_overwritten(replay, ordered, legal))


class _Pairs(NamedTuple):
    """Blocks, each with a stamp or an operation."""

    addresses: Int64Array
    values: Int64Array

    def get_tuples(self) -> list[tuple[int, int]]:
        return list(zip(self.addresses.tolist(), self.values.tolist(), strict=True))

    def select_in(self, other: "_Pairs") -> BoolArray:
        addresses, values = (
            np.unique(np.concatenate(columns), return_inverse=True)[1]
            for columns in zip(self, other, strict=True)
        )
        own_keys, other_keys = np.split(addresses * len(values) + values, [len(self.values)])
        return np.isin(own_keys, other_keys)


def _get_operations(rows: RecordArray) -> _Pairs:
    return _Pairs(rows["address"], rows["operation"])


def _get_contents(rows: RecordArray) -> _Pairs:
    return _Pairs(rows["address"], rows["content"])


def _select_results(rows: RecordArray) -> RecordArray:
    results: RecordArray = rows[
        np.isin(rows["kind"], (RecordKind.READ_RESULT, RecordKind.READ_LATE))
    ]
    return results


def _select_writes(rows: RecordArray) -> RecordArray:
    kinds = rows["kind"]
    is_write = (kinds <= RecordKind.WRITE_FENCED) | (kinds >= RecordKind.WRITE_NOT_ISSUED)
    writes: RecordArray = rows[is_write]
    return writes


async def _collect_entries(
    reader: LogReader, late: RecordArray, addresses: Int64Array, legal: _Pairs
) -> RecordArray:
    """Return one entry per block for the writes and the read results that are replayed."""

    async def read_entries(pages: set[int], blocks: Int64Array) -> RecordArray:
        entries = expand_blocks(await reader.read_entries(pages, blocks))
        selected: RecordArray = entries[np.isin(entries["address"], blocks)]
        return selected

    first_page = max(int(late["start_position"].min()) // PAGE_RECORDS - _PAGES_BEFORE_WINDOW, 0)
    end_page = min((reader.end_position - 1) // PAGE_RECORDS + 1, first_page + _MAX_WINDOW_PAGES)
    pages = {*range(first_page, end_page), *(late["log_position"] // PAGE_RECORDS).tolist()}
    window = await read_entries(pages, addresses)
    writes, reads = _select_writes(window), _select_results(window)

    # A late read that returned an overwritten version from before the window needs older writes.
    is_late = _get_operations(reads).select_in(_get_operations(late))
    has_write = _get_contents(reads).select_in(_get_operations(writes))
    needs_history = is_late & ~has_write & ~_get_contents(reads).select_in(legal)
    blocks = np.unique(reads["address"][needs_history])
    older_pages: set[int] = set()
    for address in blocks.tolist() if first_page else ():
        block_pages, _ = await reader.find_block_pages(
            address, first_page * PAGE_RECORDS - 1, _BLOCK_PAGES_BEFORE_WINDOW, 0
        )
        older_pages.update(block_pages)
    older = await read_entries(older_pages, blocks)
    stamps = np.concatenate(
        [
            reads["content"][np.isin(reads["address"], blocks)],
            _select_results(older)["content"],
            _select_writes(older)["operation"],
            legal.values[np.isin(legal.addresses, blocks)],
            *await _read_sector_stamps(reader, reads[needs_history]),
        ]
    )
    stamp_pages = await reader.find_stamp_pages(set(stamps[stamps > PREFILL_STAMP].tolist()))
    others = await read_entries(stamp_pages - older_pages - pages, blocks)
    is_initial = np.isin(reads["content"], (0, PREFILL_STAMP))
    reads = reads[has_write | needs_history | is_initial]
    return np.concatenate([writes, _select_writes(older), _select_writes(others), reads])


async def _read_sector_stamps(reader: LogReader, reads: RecordArray) -> list[Int64Array]:
    """Return the stamps in invalid bytes, which may be a legal mix of those writes."""
    stamps = []
    for position in reads["log_position"][reads["flags"] & FLAG_HAS_PAYLOAD > 0].tolist():
        records = (await reader.read_payload(position))[1:]
        words = np.column_stack((records["address"], records["content"])).ravel()
        stamps.append(np.unique(words[_STAMP_WORD :: SECTOR_SIZE // words.itemsize]))
    return stamps


def _create_events(entries: RecordArray, position: int) -> RecordArray:
    """Return a begin event for each operation and block, and its end events before `position`."""
    fields = "log_position", "flags", "kind", "operation", "address"
    entries = entries[np.lexsort([entries[name] for name in fields])]
    kinds = entries["kind"]
    is_first = _select_changes(entries, "address", "operation")
    starts, groups = np.flatnonzero(is_first), np.cumsum(is_first) - 1
    is_timed = entries["clock_id"] != 0
    # Prefer an entry with times. An intent alone leaves the write open.
    sources = entries[np.lexsort((~is_timed, groups))[starts]]
    is_cancelled = np.bincount(groups, kinds == RecordKind.WRITE_NOT_ISSUED, len(starts)) > 0
    sources = sources[(sources["clock_id"] != 0) | ~is_cancelled]
    begins = _convert_entries(sources, 2 * sources["begin"], sources["issued_at"])
    is_read = np.isin(sources["kind"], (RecordKind.READ_RESULT, RecordKind.READ_LATE))
    begins["kind"] = np.where(is_read, RecordKind.READ_BEGIN, RecordKind.WRITE_INTENT)
    begins["content"] = begins["flags"] = 0

    is_outcome = is_timed & (kinds != RecordKind.WRITE_STARTED) & (entries["end"] < position)
    sources = entries[is_outcome & _select_changes(entries, *fields[1:])]
    sources = sources[sources["log_position"].argsort(kind="stable")]
    ends = _convert_entries(sources, 2 * sources["end"] + 1, sources["completed_at"])
    ends["kind"][ends["kind"] == RecordKind.READ_LATE] = RecordKind.READ_RESULT
    return np.concatenate([begins, ends], dtype=EVENT_DTYPE)


def _select_changes(rows: RecordArray, *fields: str) -> BoolArray:
    """Mark the rows that differ from the preceding one in any of `fields`."""
    is_changed = np.ones(len(rows), np.bool_)
    is_changed[1:] = np.any([rows[name][1:] != rows[name][:-1] for name in fields], axis=0)
    return is_changed


def _convert_entries(
    entries: RecordArray, sort_keys: Int64Array, local_times: Int64Array
) -> RecordArray:
    events = np.zeros(len(entries), EVENT_DTYPE)
    for name in (*_RECORD_FIELDS, "clock_id", "log_position"):
        events[name] = entries[name]
    events["sort_key"], events["local_time"] = sort_keys, local_times
    return events


async def _insert_payloads(reader: LogReader, events: RecordArray) -> RecordArray:
    owners = np.flatnonzero(events["flags"] & FLAG_HAS_PAYLOAD)
    *leading_parts, last_part = np.split(events, owners + 1)
    parts = []
    for part in leading_parts:
        records = await reader.read_payload(int(part["log_position"][-1]))
        payload = np.zeros(len(records), EVENT_DTYPE)
        payload[_RECORD_FIELDS], payload["sort_key"] = records, part["sort_key"][-1]
        if not len(records):
            part["flags"][-1] ^= FLAG_HAS_PAYLOAD
        parts += [part, payload]
    return np.concatenate([*parts, last_part], dtype=EVENT_DTYPE)


def _create_prefill_records(addresses: Int64Array) -> RecordArray:
    records = np.zeros(len(addresses), RECORD_DTYPE)
    records["kind"] = RecordKind.PREFILL_ACKNOWLEDGED
    records["address"], records["content"] = addresses, addresses + 1
    return records


def _find_overwritten(
    replay: Judge, ordered: sorting.OrderedRecords, legal: _Pairs
) -> list[tuple[int, int]]:
    """Return the acknowledged writes among `legal` that `replay` has applied and then retired."""
    states = replay.get_block_states(np.unique(legal.addresses))
    remaining = _Pairs(np.repeat(states.addresses, np.diff(states.offsets)), states.stamps)
    records = ordered.records[ordered.records["kind"] == RecordKind.WRITE_ACKNOWLEDGED]
    is_overwritten = legal.select_in(_get_operations(records)) & ~legal.select_in(remaining)
    return _Pairs(legal.addresses[is_overwritten], legal.values[is_overwritten]).get_tuples()
