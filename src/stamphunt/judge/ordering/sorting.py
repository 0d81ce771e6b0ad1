"""Sort events by time, and order the operations of one clock exactly.

Sorting by bounds alone would make two calls concurrent that one machine issued back to back. So a
begin event with a clock is deferred until an end event on one of its blocks is not known to
precede it: an event of another clock, or one with a later local time, such as its own end.

A message may hold a replica observation, so it must follow the begin of every running write. It is
deferred behind those begins, because to release them early would cost their order.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.judge.ordering import encoder_kernels, hash_table, stage_state
from stamphunt.judge.ordering.rows import prefetch_row
from stamphunt.model.arrays import BoolArray, Int64Array, RecordArray
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.runtime.jit import concurrent_kernel, hash_word, subroutine

_GROUP_SHIFT = 3  # deferred events are found by groups of 8 blocks
_LINK_DTYPE = np.dtype([("event", "<i8"), ("group", "<i8"), ("next", "<i8")], align=True)
_BUCKET_COUNT = 1 << 12
_PREFETCH_DISTANCE = 24
_NONE = -1


class OrderedRecords(NamedTuple):
    """Records for the judge. Their positions ascend strictly, and are at least their times."""

    records: RecordArray
    positions: Int64Array
    log_positions: Int64Array

    def select_range(self, start: int, end: int) -> "OrderedRecords":
        return OrderedRecords(
            self.records[start:end], self.positions[start:end], self.log_positions[start:end]
        )


class Release(NamedTuple):
    ordered: OrderedRecords
    remaining_count: int
    complete_position: int  # every event with a smaller time has been released


@concurrent_kernel
def _select_events(events: RecordArray, limit: int, indexes: Int64Array, keys: Int64Array) -> int:
    count = 0
    for index in range(len(events)):
        indexes[count], keys[count] = index, events[index]["sort_key"]
        count += stage_state.get_event_time(events[index]) < limit
    return count


def _sort_indexes(indexes: Int64Array, keys: Int64Array) -> Int64Array:
    """Return the ascending `indexes` in stable order of `keys`, which this overwrites."""
    index_bits = int(indexes[-1]).bit_length()
    keys -= keys.min()
    if int(keys.max()).bit_length() + index_bits > 63:
        return indexes[keys.argsort(kind="stable")]
    # NumPy sorts values with SIMD instructions, several times faster than a stable argsort.
    keys <<= index_bits
    keys |= indexes
    keys.sort()
    keys &= (1 << index_bits) - 1
    return keys


@subroutine
def _prefetch_event(events: RecordArray, order: Int64Array, rank: int) -> None:
    prefetch_row(events, order[min(rank + _PREFETCH_DISTANCE, len(order) - 1)])


@subroutine
def _is_deferred(event: np.void) -> bool:
    return bool(event["clock_id"] != 0 and event["sort_key"] & 1 == 0)


@subroutine
def _get_groups(event: np.void) -> range:
    last_address = event["address"] + max(np.int64(event["count"]), 1) - 1
    return range(event["address"] >> _GROUP_SHIFT, (last_address >> _GROUP_SHIFT) + 1)


@subroutine
def _must_precede(begin: np.void, end: np.void) -> bool:
    shares_block = (
        begin["address"] < end["address"] + end["count"]
        and end["address"] < begin["address"] + begin["count"]
    )
    is_later = begin["clock_id"] == end["clock_id"] and begin["local_time"] > end["local_time"]
    return bool(shares_block and not is_later)


@subroutine
def _release_messages(
    events: RecordArray, order: Int64Array, is_waiting: BoolArray, result: Int64Array
) -> tuple[int, int]:
    """Move the waiting messages of `order` to `result`, up to the first waiting begin of a write.

    Return the rank of that begin, or the length of `order`, and the number of moved events.
    """
    count = 0
    for rank in range(len(order)):
        index = order[rank]
        if is_waiting[index] and events[index]["kind"] != RecordKind.READ_BEGIN.value:
            if _is_deferred(events[index]):
                return rank, count
            result[count], is_waiting[index] = index, False
            count += 1
    return len(order), count


@concurrent_kernel
def _defer_begins(events: RecordArray, order: Int64Array) -> Int64Array:
    """Return `order` with the deferred events moved, and without those that no end requires yet."""
    link_count = 0
    for event in events:
        link_count += len(_get_groups(event)) if _is_deferred(event) else 0
    if not link_count:
        return order
    links, buckets = np.empty(link_count, _LINK_DTYPE), np.full(_BUCKET_COUNT, _NONE)
    is_waiting, result = np.zeros(len(events), np.bool_), np.empty_like(order)
    count = link_count = flushed_count = message_rank = 0
    is_message = False
    for rank, index in enumerate(order):
        _prefetch_event(events, order, rank)
        event = events[index]
        if event["kind"] != RecordKind.PAYLOAD.value:
            is_message = event["kind"] == RecordKind.MESSAGE.value
        if _is_deferred(event):
            is_waiting[index] = True
            for group in _get_groups(event):
                bucket, link = hash_word(group) % _BUCKET_COUNT, links[link_count]
                link["event"], link["group"], link["next"] = index, group, buckets[bucket]
                buckets[bucket] = link_count
                link_count += 1
            continue
        if is_message:
            is_waiting[index] = True
        elif RecordKind.PREFILL_INTENT.value <= event["kind"] <= RecordKind.WRITER_FENCED.value:
            for waiting in order[flushed_count:rank]:  # it may end operations on any block
                if is_waiting[waiting]:
                    result[count], is_waiting[waiting] = waiting, False
                    count += 1
            flushed_count = rank
        elif event["operation"] and event["sort_key"] & 1:
            for group in _get_groups(event):
                bucket = hash_word(group) % _BUCKET_COUNT
                previous, current = _NONE, buckets[bucket]
                while current != _NONE:
                    link = links[current]
                    waiting = link["event"]
                    is_candidate = link["group"] == group and is_waiting[waiting]
                    if is_candidate and _must_precede(events[waiting], event):
                        result[count], is_waiting[waiting] = waiting, False
                        count += 1
                    if is_waiting[waiting]:
                        previous = current
                    elif previous == _NONE:
                        buckets[bucket] = link["next"]
                    else:
                        links[previous]["next"] = link["next"]
                    current = link["next"]
        ranks = order[message_rank : rank + 1]
        rank_count, moved_count = _release_messages(events, ranks, is_waiting, result[count:])
        message_rank, count = message_rank + rank_count, count + moved_count
        if not is_message:
            result[count] = index
            count += 1
    return result[:count]


@concurrent_kernel
def _emit_events(
    events: RecordArray,
    order: Int64Array,
    writers: RecordArray,
    position: int,
    is_released: BoolArray,
    output: OrderedRecords,
) -> int:
    count = 0
    for rank, index in enumerate(order):
        _prefetch_event(events, order, rank)
        event, is_released[index] = events[index], True
        if event["kind"] == RecordKind.WRITE_STARTED.value:  # it only ends its begin's deferral
            continue
        record = output.records[count]
        encoder_kernels.copy_record(event, record)
        if event["operation"]:
            writer = writers[hash_table.find_row(writers, event["operation"] >> SEQUENCE_BITS)]
            if writer["key"]:  # otherwise its records have no times, and keep their numbers
                writer["judge_number"] += 1
                record["number"] = writer["judge_number"]
        position = max(position, stage_state.get_event_time(event))
        output.positions[count], output.log_positions[count] = position, event["log_position"]
        position, count = position + 1, count + 1
    return count


@concurrent_kernel
def _remove_events(events: RecordArray, is_released: BoolArray, limit: int) -> tuple[int, int]:
    """Return the number of remaining events, and the minimum of their times and `limit`."""
    count = 0
    for index in range(len(events)):
        if not is_released[index]:
            limit = min(limit, stage_state.get_event_time(events[index]))
            events[count] = events[index]
            count += 1
    return count, limit


def release_events(events: RecordArray, limit: int, writers: RecordArray, position: int) -> Release:
    """Order the events before the time `limit`, and move the others to the front of `events`.

    The first record gets `position` or a later one. `writers` is a table of WRITER_DTYPE.
    """
    indexes, keys = np.empty((2, len(events)), np.int64)
    count = _select_events(events, limit, indexes, keys)
    order = indexes[:count]
    if count:
        order = _defer_begins(events, _sort_indexes(order, keys[:count]))
    output = OrderedRecords(np.empty(count, RECORD_DTYPE), *np.empty((2, count), np.int64))
    is_released = np.zeros(len(events), np.bool_)
    count = _emit_events(events, order, writers, position, is_released, output)
    return Release(output.select_range(0, count), *_remove_events(events, is_released, limit))
