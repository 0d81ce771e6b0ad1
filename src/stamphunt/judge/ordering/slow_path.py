"""Judge outcomes that arrived behind the watermark, by replaying their blocks from the log.

A second judge gets the operations of those blocks with their true intervals, from shortly before
the late calls.
"""

import asyncio
from collections import Counter
from typing import NamedTuple

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.operation_index.log_reader import LogReader, expand_blocks
from stamphunt.judge.ordering import hash_table, sorting
from stamphunt.judge.ordering.late_changes import find_content_changes, find_overwritten_changes
from stamphunt.judge.ordering.replay_entries import (
    RESULT_KINDS,
    BlockValues,
    collect_entries,
    get_operations,
    read_window,
)
from stamphunt.judge.ordering.rows import concatenate_rows, select_rows
from stamphunt.judge.ordering.stage_state import EVENT_DTYPE, WRITER_DTYPE
from stamphunt.judge.results import ContentChange, Violation
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RECORD_DTYPE, RecordKind

_RECORD_FIELDS = list(RECORD_DTYPE.names or ())


class LateResult(NamedTuple):
    violations: list[Violation]
    overwritten: list[tuple[int, int]]  # (address, stamp) of versions that are no longer legal
    changes: tuple[ContentChange, ...] = ()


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
    legal = BlockValues(np.repeat(addresses, np.diff(states.offsets)), states.stamps)
    window = await read_window(reader, late)
    entries = await collect_entries(judge.layout, reader, window, late, legal)
    events = await _insert_payloads(
        reader, await asyncio.to_thread(create_events, entries, position)
    )

    replay = Judge(judge.layout, judge.consistency, None)
    replay.apply(_create_prefill_records(addresses[judge.select_prefilled(addresses)]))
    if judge.history_lost or reader.has_missed_records:
        replay.skip_gap(replay.position)
    result = await asyncio.to_thread(_replay_events, replay, events, position, legal)
    lacks_bytes = np.isin(late["kind"], RESULT_KINDS) & (late["flags"] & FLAG_HAS_PAYLOAD == 0)
    contents = late["content"][lacks_bytes & (late["content"] < 0)]
    for content, read_count in Counter(contents.tolist()).items():
        judge.admit_missing_bytes(replay, content, read_count)
    changes = await find_content_changes(judge, reader, late, states)
    changes += await find_overwritten_changes(judge, reader, window, late, states)
    return result._replace(changes=tuple(changes))


def _replay_events(
    replay: Judge, events: RecordArray, position: int, legal: BlockValues
) -> LateResult:
    writers = np.zeros(len(ids := np.unique(events["operation"] >> SEQUENCE_BITS)), WRITER_DTYPE)
    writers["key"] = ids
    ordered = sorting.release_events(
        events, position, hash_table.create_table(writers, len(writers)), replay.position
    ).ordered
    results = replay.apply(ordered.records, ordered.positions) if len(ordered.records) else []
    violations = [result for result in results if isinstance(result, Violation)]
    for violation in violations:
        annotate_violation(violation, ordered)
    overwritten = [] if replay.history_lost else _find_overwritten(replay, ordered, legal)
    return LateResult(violations, overwritten)


def create_events(entries: RecordArray, position: int) -> RecordArray:
    """Return a begin event for each operation and block, and its end events before `position`."""
    fields = "log_position", "flags", "kind", "operation", "address"
    entries = entries.take(np.lexsort([entries[name].copy() for name in fields]))
    kinds = entries["kind"]
    is_first = _select_changes(entries, "address", "operation")
    starts, groups = np.flatnonzero(is_first), np.cumsum(is_first) - 1
    is_timed = entries["clock_id"] != 0
    # Prefer an entry with times. An intent alone leaves the write open.
    sources = entries.take(np.lexsort((~is_timed, groups))[starts])
    is_cancelled = np.bincount(groups, kinds == RecordKind.WRITE_NOT_ISSUED, len(starts)) > 0
    sources = select_rows(sources, (sources["clock_id"] != 0) | ~is_cancelled)
    begins = _convert_entries(sources, 2 * sources["begin"], sources["issued_at"])
    is_read = np.isin(sources["kind"], RESULT_KINDS)
    begins["kind"] = np.where(is_read, RecordKind.READ_BEGIN, RecordKind.WRITE_INTENT)
    begins["content"] = begins["flags"] = 0

    is_outcome = is_timed & (kinds != RecordKind.WRITE_STARTED) & (entries["end"] < position)
    sources = select_rows(entries, is_outcome & _select_changes(entries, *fields[1:]))
    sources = sources.take(sources["log_position"].argsort(kind="stable"))
    ends = _convert_entries(sources, 2 * sources["end"] + 1, sources["completed_at"])
    ends["kind"][ends["kind"] == RecordKind.READ_LATE] = RecordKind.READ_RESULT
    return concatenate_rows([begins, ends])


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
    return concatenate_rows([*parts, last_part])


def _create_prefill_records(addresses: Int64Array) -> RecordArray:
    records = np.zeros(len(addresses), RECORD_DTYPE)
    records["kind"] = RecordKind.PREFILL_ACKNOWLEDGED
    records["address"], records["content"] = addresses, addresses + 1
    return records


def _find_overwritten(
    replay: Judge, ordered: sorting.OrderedRecords, legal: BlockValues
) -> list[tuple[int, int]]:
    """Return the acknowledged writes among `legal` that `replay` has applied and then retired."""
    states = replay.get_block_states(np.unique(legal.addresses))
    remaining = BlockValues(np.repeat(states.addresses, np.diff(states.offsets)), states.stamps)
    records = ordered.records[ordered.records["kind"] == RecordKind.WRITE_ACKNOWLEDGED]
    is_overwritten = legal.select_in(get_operations(records)) & ~legal.select_in(remaining)
    return BlockValues(legal.addresses[is_overwritten], legal.values[is_overwritten]).get_tuples()
