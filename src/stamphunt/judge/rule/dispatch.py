"""Apply journal records to cached blocks.

`apply_records` stops before each rare case that needs Python, with the block's state unchanged.
"""

from stamphunt.judge.rule import batch as b
from stamphunt.judge.rule import cache, exclusive, prefetch, reads, versions, writes
from stamphunt.judge.rule import heap as h
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import PREFILL_STAMP, SEQUENCE_BITS, SEQUENCE_MASK
from stamphunt.model.records import FLAG_CALL_RETURNED, RecordKind
from stamphunt.runtime.jit import Words, concurrent_kernel, get_words, subroutine

# Results of apply_records.
(
    FINISHED,
    NOTE,
    ILLEGAL_READ,  # the result is zeros or a stamp that the read must not return
    INVALID_READ,  # the content is negative
    MISSING_VERSION,  # an acknowledgement or refusal of a version that is not in the heap
    ILLEGAL_OUTCOME,  # an acknowledgement or refusal that contradicts an earlier read
    CHANGED_READ,  # a legal result differs from the previous one, although no write can land
) = range(7)

# The cursor. With IS_HANDLED set, the next call proceeds past the case that stopped the last one.
RECORD_INDEX, BLOCK_OFFSET, ITEM, IS_ADMITTED, IS_HANDLED, STOPPED_BLOCK = range(6)
CURSOR_SIZE = 6

_INTENT = RecordKind.WRITE_INTENT.value
_ACKNOWLEDGED = RecordKind.WRITE_ACKNOWLEDGED.value
_REFUSED = RecordKind.WRITE_REFUSED.value
_UNKNOWN = RecordKind.WRITE_UNKNOWN.value
_FENCED = RecordKind.WRITE_FENCED.value
_READ_BEGIN = RecordKind.READ_BEGIN.value
_READ_RESULT = RecordKind.READ_RESULT.value
_READ_FAILED = RecordKind.READ_FAILED.value
_READ_ABANDONED = RecordKind.READ_ABANDONED.value
_READ_LATE = RecordKind.READ_LATE.value
_WRITER_CLOSED = RecordKind.WRITER_CLOSED.value
_WRITER_FENCED = RecordKind.WRITER_FENCED.value
_NOTE = RecordKind.NOTE.value
_NUMBER_MASK = (1 << 32) - 1


@subroutine
def _admit_record(heap: Words, writer: int, operation: int, number: int) -> bool:
    """Return whether this is the first occurrence of a client's record."""
    if operation == PREFILL_STAMP and number == 0:  # derived from a prefill record
        return True
    distance = (number - heap[writer + h.LAST_NUMBER]) & _NUMBER_MASK
    if distance == 0 or distance > _NUMBER_MASK >> 1:
        return False
    if distance > 1:
        heap[h.IS_HISTORY_LOST] = 1
    heap[writer + h.LAST_NUMBER] = number
    if operation & SEQUENCE_MASK > heap[writer + h.LAST_SEQUENCE]:
        heap[writer + h.LAST_SEQUENCE] = operation & SEQUENCE_MASK
    return True


@subroutine
def _close_writer(heap: Words, slots: Words, dirty: Words, writer: int) -> None:
    """End the writer's open operations, and fence its unknown writes if it is fenced."""
    while True:
        link = heap[writer + h.OPEN_LIST + h.NEXT]
        is_open = link != writer + h.OPEN_LIST
        if not is_open:
            link = heap[writer + h.UNKNOWN_LIST + h.NEXT]
            if link == writer + h.UNKNOWN_LIST or not heap[writer + h.IS_FENCED]:
                return
        node = link - h.WRITER_LINK
        block = heap[node + h.BLOCK]
        if not block:  # an exclusive operation, which gets another node at the same list position
            cache.activate_block(heap, slots, cache.find_slot(slots, heap[node + h.ADDRESS]))
            continue
        if heap[node + h.KEY] < 0:
            reads.end_read(heap, node, h.READS_ABANDONED)
        else:
            versions.mark_changed(heap, block)
            if is_open:
                writes.time_out_write(heap, block, node)
            else:
                writes.fence_write(heap, block, node)
        cache.store_block(heap, slots, dirty, block, True)


@subroutine
def _apply_write(
    heap: Words, block: int, records: Words, record: int, writer: int, is_handled: int
) -> int:
    kind, stamp = b.get_kind(records, record), records[record + b.OPERATION]
    versions.mark_changed(heap, block)
    version = h.find_node(heap, stamp, heap[block + h.ADDRESS])
    if not version:
        if kind == _INTENT:
            writes.begin_write(heap, block, stamp, heap[h.NOW], writer + h.OPEN_LIST)
        elif kind <= _REFUSED and not is_handled:
            return MISSING_VERSION
    elif kind == _UNKNOWN:
        writes.time_out_write(heap, block, version)
        if b.get_flags(records, record) & FLAG_CALL_RETURNED:
            writes.end_call(heap, block, version)
    elif kind == _FENCED:
        writes.fence_write(heap, block, version)
    elif kind != _INTENT and heap[version + h.FLAGS] & h.OUTCOME_MASK <= h.UNKNOWN:
        if kind == _ACKNOWLEDGED:
            if writes.is_never_applied(heap, version) and not is_handled:
                return ILLEGAL_OUTCOME
            writes.acknowledge_write(heap, block, version)
        else:
            read_flags = h.OBSERVED | (0 if heap[h.IS_LINEARIZABLE] else h.PARTLY_OBSERVED)
            if heap[version + h.FLAGS] & read_flags and not is_handled:
                return ILLEGAL_OUTCOME
            outcome = h.NOT_ISSUED if b.is_not_issued(records, record) else h.REFUSED
            writes.refuse_write(heap, block, version, outcome)
    return FINISHED


@subroutine
def _apply_read(
    heap: Words, block: int, kind: int, operation: int, content: int, writer: int, is_handled: int
) -> int:
    address = heap[block + h.ADDRESS]
    read = h.find_node(heap, ~operation, address)
    if kind == _READ_BEGIN:
        if not read:
            reads.begin_read(heap, block, operation, heap[h.NOW], writer + h.OPEN_LIST)
        return FINISHED
    counter = h.READS_JUDGED
    if kind == _READ_FAILED:
        counter = h.READS_FAILED
    elif kind == _READ_ABANDONED:
        counter = h.READS_ABANDONED
    elif not is_handled:
        if content < 0:
            return INVALID_READ
        if read:
            version = h.find_node(heap, content, address)
            begin, floor = heap[read + h.BEGIN], heap[read + h.READ_FLOOR]
            if version and versions.is_legal(heap, version, begin, floor):
                if reads.find_displaced_version(heap, block, version, read):
                    return CHANGED_READ
                reads.observe_version(heap, block, version, read)
            elif not heap[h.IS_HISTORY_LOST]:
                return ILLEGAL_READ
    if read:
        reads.end_read(heap, read, counter)
    return FINISHED


@subroutine
def _apply_exclusive(
    heap: Words, slots: Words, dirty: Words, slot: int, records: Words, record: int, writer: int
) -> bool:
    """Return False, with no change, if the record needs the block's node."""
    if slots[slot + cache.SLOT_FLAGS] & cache.ACTIVE:
        return False
    kind, key = b.get_kind(records, record), b.get_key(records, record)
    if b.is_begin(kind):
        return exclusive.begin_operation(heap, slots, dirty, slot, key, writer)
    if kind == _READ_RESULT:
        return exclusive.end_read(heap, slots, dirty, slot, key, records[record + b.CONTENT])
    return kind == _ACKNOWLEDGED and exclusive.acknowledge_write(heap, slots, dirty, slot, key)


@subroutine
def _save_cursor(cursor: Words, index: int, offset: int, item: int, block: int) -> None:
    """`block` is 0 at a control record."""
    cursor[RECORD_INDEX], cursor[BLOCK_OFFSET], cursor[ITEM] = index, offset, item
    cursor[IS_ADMITTED], cursor[STOPPED_BLOCK] = block != 0, block
    cursor[IS_HANDLED] = 0


@concurrent_kernel
def apply_records(
    heap_array: Int64Array,
    slot_array: Int64Array,
    dirty_array: Int64Array,
    record_array: Int64Array,
    batch_array: Int64Array,
    position_array: Int64Array,
    cursor_array: Int64Array,
) -> int:
    """Apply the records from the cursor on. `position_array` has the position of each."""
    heap, slots, dirty = get_words(heap_array), get_words(slot_array), get_words(dirty_array)
    records, batch = get_words(record_array), get_words(batch_array)
    cursor, positions = get_words(cursor_array), get_words(position_array)
    offset, item = cursor[BLOCK_OFFSET], cursor[ITEM]
    is_admitted, is_handled = cursor[IS_ADMITTED] != 0, cursor[IS_HANDLED]
    is_heap_large = heap[h.NODE_COUNT] > prefetch.MIN_NODES
    head = tail = 0  # of the prefetch queue
    for index in range(cursor[RECORD_INDEX], len(record_array)):
        record = index * b.RECORD_WORDS
        heap[h.NOW] = positions[index]
        content, operation = records[record + b.CONTENT], records[record + b.OPERATION]
        kind, count = b.get_kind(records, record), b.get_count(records, record)
        is_client_record = _INTENT <= kind <= _READ_LATE
        if is_client_record or _WRITER_CLOSED <= kind <= _WRITER_FENCED:
            writer = h.get_writer(heap, operation >> SEQUENCE_BITS if is_client_record else content)
            if kind == _WRITER_FENCED:
                heap[writer + h.IS_FENCED] = 1
            if is_client_record and not is_admitted:
                number = records[record + b.DETAILS] & _NUMBER_MASK
                is_admitted = _admit_record(heap, writer, operation, number)
                item += 0 if is_admitted else count
            while is_admitted and offset < count:
                prefetch.prefetch_batch(slots, records, batch, item)
                if is_heap_large:
                    tail = prefetch.prefetch_exclusive(heap, slots, records, batch, item, tail)
                slot = batch[b.SLOTS + item]
                if not _apply_exclusive(heap, slots, dirty, slot, records, record, writer):
                    head = prefetch.prefetch_queued(heap, slots, records, batch, item, head, tail)
                    block = cache.activate_block(heap, slots, slot)
                    # Versions are retired after every update, and a begin makes none retirable.
                    can_retire = heap[block + h.VERSION_COUNT] <= 1 or not b.is_begin(kind)
                    if kind <= _FENCED:
                        result = _apply_write(heap, block, records, record, writer, is_handled)
                    else:
                        result = _apply_read(
                            heap, block, kind, operation, content, writer, is_handled
                        )
                    if result != FINISHED:
                        _save_cursor(cursor, index, offset, item, block)
                        return result
                    cache.store_block(heap, slots, dirty, block, can_retire)
                offset, item, is_handled = offset + 1, item + 1, 0
            # A record that was in transit when its writer died opens nothing.
            if not is_client_record or heap[writer + h.IS_FENCED]:
                _close_writer(heap, slots, dirty, writer)
        elif kind == _NOTE and not is_handled:
            _save_cursor(cursor, index, offset, item, 0)
            return NOTE
        offset, is_admitted, is_handled = 0, False, 0
    return FINISHED
