"""Apply journal records to cached blocks.

`apply_records` stops before each rare case that needs Python, with the block's state unchanged.
"""

from stamphunt.history.jit import Words, get_words, kernel, prefetch_word, subroutine
from stamphunt.history.rule import cache, versions
from stamphunt.history.rule import heap as h
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP, SEQUENCE_BITS, SEQUENCE_MASK
from stamphunt.model.records import RecordKind

# Results of apply_records.
(
    FINISHED,
    NOTE,
    ILLEGAL_READ,  # the result is zeros or a stamp that the read must not return
    INVALID_READ,  # the content is negative
    MISSING_VERSION,  # an acknowledgement or refusal of a version that is not in the heap
    ILLEGAL_OUTCOME,  # an acknowledgement or refusal that contradicts an earlier read
) = range(6)

# The cursor. With IS_HANDLED set, the next call proceeds past the case that stopped the last one.
RECORD_INDEX, BLOCK_OFFSET, IS_ADMITTED, IS_HANDLED, STOPPED_BLOCK = range(5)
CURSOR_SIZE = 5

_INTENT = RecordKind.WRITE_INTENT.value
_ACKNOWLEDGED = RecordKind.WRITE_ACKNOWLEDGED.value
_REFUSED = RecordKind.WRITE_REFUSED.value
_UNKNOWN = RecordKind.WRITE_UNKNOWN.value
_FENCED = RecordKind.WRITE_FENCED.value
_READ_BEGIN = RecordKind.READ_BEGIN.value
_READ_FAILED = RecordKind.READ_FAILED.value
_READ_ABANDONED = RecordKind.READ_ABANDONED.value
_READ_LATE = RecordKind.READ_LATE.value
_PREFILL_INTENT = RecordKind.PREFILL_INTENT.value
_PREFILL_ACKNOWLEDGED = RecordKind.PREFILL_ACKNOWLEDGED.value
_WRITER_CLOSED = RecordKind.WRITER_CLOSED.value
_WRITER_FENCED = RecordKind.WRITER_FENCED.value
_NOTE = RecordKind.NOTE.value
_NUMBER_MASK = (1 << 32) - 1

# A record as int64 words. The last word is `number | count << 32 | kind << 48`.
_ADDRESS, _CONTENT, _OPERATION, _DETAILS = range(4)
_RECORD_WORDS = 4

_MIN_PREFETCH_NODES = 2048  # a smaller heap stays in the processor's cache
_STAGE_WORDS = 4 * _RECORD_WORDS

MAX_RECORD_BLOCKS = (1 << 16) - 1


def view_words(records: RecordArray) -> Int64Array:
    """Return contiguous `records` in the one array type that the kernels are compiled for."""
    words: Int64Array = records.view("<i8").reshape(-1, _RECORD_WORDS)
    words.flags.writeable = False
    return words


@kernel
def collect_addresses(record_array: Int64Array, address_array: Int64Array) -> tuple[int, int]:
    """List the blocks of a prefix of the records, and return (record count, block count).

    The prefix ends at a prefill record, or where `address_array` is full.
    """
    records, addresses = get_words(record_array), get_words(address_array)
    total = 0
    for index in range(len(record_array)):
        details = records[index * _RECORD_WORDS + _DETAILS]
        kind, count = details >> 48 & 0xFF, details >> 32 & 0xFFFF
        if _PREFILL_INTENT <= kind <= _PREFILL_ACKNOWLEDGED or total + count > len(address_array):
            return index, total
        if _INTENT <= kind <= _READ_LATE:
            for offset in range(count):
                addresses[total + offset] = records[index * _RECORD_WORDS + _ADDRESS] + offset
            total += count
    return len(record_array), total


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
        if heap[node + h.KEY] < 0:
            versions.end_read(heap, node, h.READS_ABANDONED)
        else:
            versions.mark_changed(heap, block)
            if is_open:
                versions.time_out_write(heap, block, node)
            else:
                versions.fence_write(heap, block, node)
        cache.store_block(heap, slots, dirty, block)


@subroutine
def _apply_write(
    heap: Words, block: int, kind: int, stamp: int, writer: int, is_handled: int
) -> int:
    versions.mark_changed(heap, block)
    version = h.find_node(heap, stamp, heap[block + h.ADDRESS])
    if not version:
        if kind == _INTENT:
            versions.begin_write(heap, block, stamp, writer)
        elif kind <= _REFUSED and not is_handled:
            return MISSING_VERSION
    elif kind == _UNKNOWN:
        versions.time_out_write(heap, block, version)
    elif kind == _FENCED:
        versions.fence_write(heap, block, version)
    elif kind != _INTENT and heap[version + h.FLAGS] & h.OUTCOME_MASK <= h.UNKNOWN:
        if kind == _ACKNOWLEDGED:
            if versions.is_never_applied(heap, version) and not is_handled:
                return ILLEGAL_OUTCOME
            versions.acknowledge_write(heap, block, version)
        else:
            if heap[version + h.FLAGS] & h.OBSERVED and not is_handled:
                return ILLEGAL_OUTCOME
            versions.refuse_write(heap, block, version)
    return FINISHED


@subroutine
def _apply_read(
    heap: Words, block: int, kind: int, operation: int, content: int, writer: int, is_handled: int
) -> int:
    address = heap[block + h.ADDRESS]
    read = h.find_node(heap, ~operation, address)
    if kind == _READ_BEGIN:
        if not read:
            versions.begin_read(heap, block, operation, writer)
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
                versions.observe_version(heap, block, version, read)
            elif not heap[h.IS_HISTORY_LOST]:
                return ILLEGAL_READ
    if read:
        versions.end_read(heap, read, counter)
    return FINISHED


@subroutine
def _prefetch_node(heap: Words, node: int) -> None:
    prefetch_word(heap, node)
    prefetch_word(heap, node + 8)
    prefetch_word(heap, node + 16)
    prefetch_word(heap, node + h.OPERATION_SIZE - 1)


@subroutine
def _get_bucket(heap: Words, records: Words, record: int) -> int:
    """Return the bucket of the record's version or read."""
    is_read = records[record + _DETAILS] >> 48 & 0xFF >= _READ_BEGIN
    return h.get_bucket(heap, records[record + _OPERATION] ^ -is_read, records[record + _ADDRESS])


@subroutine
def _get_active_block(slots: Words, address: int) -> int:
    slot = cache.find_slot(slots, address)
    is_active = slots[slot + cache.SLOT_FLAGS] & cache.ACTIVE > 0
    block: int = slots[slot + cache.SLOT_VALUE] * is_active
    return block


@subroutine
def _prefetch_records(heap: Words, slots: Words, records: Words, record: int) -> None:
    """Prefetch for three later records. Each stage follows the links that the previous one loaded.

    A wrong guess, such as node 0 or another node of the bucket, only wastes a load.
    """
    record += 3 * _STAGE_WORDS
    address = records[record + _ADDRESS]
    prefetch_word(heap, _get_bucket(heap, records, record))
    prefetch_word(heap, h.get_bucket(heap, records[record + _CONTENT], address))
    stamp = slots[cache.find_slot(slots, address) + cache.SLOT_VALUE]
    prefetch_word(heap, h.get_bucket(heap, stamp, address))

    record -= _STAGE_WORDS
    address = records[record + _ADDRESS]
    _prefetch_node(heap, heap[_get_bucket(heap, records, record)])
    _prefetch_node(heap, heap[h.get_bucket(heap, records[record + _CONTENT], address)])
    _prefetch_node(heap, _get_active_block(slots, address))

    record -= _STAGE_WORDS
    address = records[record + _ADDRESS]
    node = heap[_get_bucket(heap, records, record)]
    if node:
        prefetch_word(heap, heap[node + h.CHAIN])
        prefetch_word(heap, heap[node + h.WRITER_LINK + h.PREVIOUS])
        prefetch_word(heap, heap[node + h.WRITER_LINK + h.NEXT])
        prefetch_word(heap, heap[node + h.BLOCK_LINK + h.PREVIOUS])
        prefetch_word(heap, heap[node + h.BLOCK_LINK + h.NEXT])
        _prefetch_node(heap, heap[node + h.ANCHOR])
    block = _get_active_block(slots, address)
    if block:
        _prefetch_node(heap, heap[block + h.APPLIED_LIST + h.NEXT] - h.BLOCK_LINK)
        prefetch_word(heap, heap[block + h.APPLIED_LIST + h.PREVIOUS])
        prefetch_word(heap, heap[block + h.READ_LIST + h.NEXT])


@kernel
def apply_records(
    heap_array: Int64Array,
    slot_array: Int64Array,
    dirty_array: Int64Array,
    record_array: Int64Array,
    position: int,
    cursor_array: Int64Array,
) -> int:
    """Apply the records from the cursor on. `position` is that of the first record."""
    heap, slots, dirty = get_words(heap_array), get_words(slot_array), get_words(dirty_array)
    records, cursor = get_words(record_array), get_words(cursor_array)
    while cursor[RECORD_INDEX] < len(record_array):
        index = cursor[RECORD_INDEX]
        record = index * _RECORD_WORDS
        if index + cache.PREFETCH_DISTANCE < len(record_array):
            cache.prefetch_slot(slots, records[record + cache.PREFETCH_DISTANCE * _RECORD_WORDS])
            if heap[h.NODE_COUNT] > _MIN_PREFETCH_NODES:
                _prefetch_records(heap, slots, records, record)
        heap[h.NOW] = position + index
        content, operation = records[record + _CONTENT], records[record + _OPERATION]
        details = records[record + _DETAILS]
        kind = details >> 48 & 0xFF
        is_client_record = _INTENT <= kind <= _READ_LATE
        if is_client_record or _WRITER_CLOSED <= kind <= _WRITER_FENCED:
            writer = h.get_writer(heap, operation >> SEQUENCE_BITS if is_client_record else content)
            if kind == _WRITER_FENCED:
                heap[writer + h.IS_FENCED] = 1
            if is_client_record and not cursor[IS_ADMITTED]:
                cursor[IS_ADMITTED] = _admit_record(heap, writer, operation, details & _NUMBER_MASK)
            while cursor[IS_ADMITTED] and cursor[BLOCK_OFFSET] < details >> 32 & 0xFFFF:
                address = records[record + _ADDRESS] + cursor[BLOCK_OFFSET]
                block = cache.activate_block(heap, slots, address)
                is_handled = cursor[IS_HANDLED]
                if kind <= _FENCED:
                    result = _apply_write(heap, block, kind, operation, writer, is_handled)
                else:
                    result = _apply_read(heap, block, kind, operation, content, writer, is_handled)
                if result != FINISHED:
                    cursor[STOPPED_BLOCK] = block
                    return result
                cache.store_block(heap, slots, dirty, block)
                cursor[BLOCK_OFFSET] += 1
                cursor[IS_HANDLED] = 0
            # A record that was in transit when its writer died opens nothing.
            if not is_client_record or heap[writer + h.IS_FENCED]:
                _close_writer(heap, slots, dirty, writer)
        elif kind == _NOTE and not cursor[IS_HANDLED]:
            return NOTE
        cursor[RECORD_INDEX] += 1
        cursor[BLOCK_OFFSET] = cursor[IS_ADMITTED] = cursor[IS_HANDLED] = 0
    return FINISHED
