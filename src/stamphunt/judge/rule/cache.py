"""The block cache: an open-addressing hash table in front of the block index.

A quiescent block (idle, with one saved version) occupies only its slot, which may also name an
exclusive operation. Any other block is active, and its slot names its node in the heap.

An index row is `(address, value, changed << FLAG_BITS | flags)`. A quiescent block has one row,
whose value is the stamp. Any other idle block has one for each of STORED_FIELDS of each version. A
block that is not idle has one row that only makes scans find it: it is never evicted.
"""

from stamphunt.judge.results import UNFENCED_UNKNOWN, WRITE_OPEN
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule import reads, versions, writes
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import PREFILL_STAMP, PREFILL_WRITER, ZEROS
from stamphunt.runtime.jit import (
    Words,
    concurrent_kernel,
    get_words,
    hash_word,
    kernel,
    prefetch_word,
    subroutine,
)

# The header, which is as large as a slot.
SLOT_MASK, ENTRY_COUNT, DIRTY_COUNT = range(3)
# A slot. SLOT_KEY is `address + 1`, or 0 if it is empty. SLOT_VALUE is a stamp or a block node.
SLOT_KEY, SLOT_VALUE, SLOT_CHANGED, SLOT_FLAGS = range(4)
SLOT_SIZE = 4

# SLOT_FLAGS holds the flags of a quiescent block's version, and these.
PREFILL_OPEN = 128
FLAG_BITS = 8
FLAG_MASK = (1 << FLAG_BITS) - 1
ACTIVE = 256
DIRTY = 512  # the address is in the dirty list
EXCLUSIVE_SHIFT = 10  # the higher bits are the node of the exclusive operation, or 0
IN_HEAP = ACTIVE | -1 << EXCLUSIVE_SHIFT

ROW_ADDRESS, ROW_VALUE, ROW_STATE = range(3)
ROW_WIDTH = 3
STORED_FIELDS = (h.KEY, h.BEGIN, h.LAST_BEGIN, h.APPLIED, h.ORDERED)
# The offsets of their values from the version's first row.
_STORED_KEY, _STORED_BEGIN, _STORED_LAST_BEGIN, _STORED_APPLIED, _STORED_ORDERED = range(
    ROW_VALUE, len(STORED_FIELDS) * ROW_WIDTH, ROW_WIDTH
)
PREFETCH_DISTANCE = 24


@subroutine
def prefetch_slot(slots: Words, address: int) -> None:
    slot = ((hash_word(address) & slots[SLOT_MASK]) + 1) * SLOT_SIZE
    prefetch_word(slots, slot)
    prefetch_word(slots, slot + 2 * SLOT_SIZE)


@subroutine
def find_slot(slots: Words, address: int) -> int:
    """Return the slot of `address`, or the empty slot that it would take."""
    index: int = hash_word(address)
    while True:
        slot: int = ((index & slots[SLOT_MASK]) + 1) * SLOT_SIZE
        if slots[slot + SLOT_KEY] == address + 1 or slots[slot + SLOT_KEY] == 0:
            return slot
        index += 1


@subroutine
def _fill_slot(slots: Words, slot: int, address: int) -> None:
    """Cache `address` as never written."""
    slots[slot + SLOT_KEY] = address + 1
    slots[slot + SLOT_VALUE] = ZEROS
    slots[slot + SLOT_CHANGED] = h.BEFORE_ALL
    slots[slot + SLOT_FLAGS] = h.INITIAL_FLAGS
    slots[ENTRY_COUNT] += 1


@subroutine
def mark_dirty(slots: Words, dirty: Words, slot: int) -> None:
    """There is no branch, so `dirty` must hold one address more than the cache has."""
    flags = slots[slot + SLOT_FLAGS]
    slots[slot + SLOT_FLAGS] = flags | DIRTY
    dirty[slots[DIRTY_COUNT]] = slots[slot + SLOT_KEY] - 1
    slots[DIRTY_COUNT] += flags & DIRTY == 0


@subroutine
def free_exclusive(heap: Words, node: int) -> None:
    h.remove_link(heap, node + h.WRITER_LINK)
    h.push_node(heap, h.FREE_OPERATIONS, node)
    heap[h.NODE_COUNT] -= 1


@subroutine
def _attach_block(heap: Words, slots: Words, slot: int) -> int:
    block = versions.create_block(
        heap, slots[slot + SLOT_KEY] - 1, slot, slots[slot + SLOT_CHANGED]
    )
    slots[slot + SLOT_VALUE] = block
    slots[slot + SLOT_FLAGS] = slots[slot + SLOT_FLAGS] & DIRTY | ACTIVE
    return block


@subroutine
def activate_block(heap: Words, slots: Words, slot: int) -> int:
    """Return the node of the block in `slot`."""
    value: int = slots[slot + SLOT_VALUE]
    flags = slots[slot + SLOT_FLAGS]
    if flags & ACTIVE:
        return value
    block = _attach_block(heap, slots, slot)
    version_flags = flags & (h.FLAG_COMBINATIONS - 1)
    version = versions.create_version(heap, block, value, version_flags, h.BEFORE_ALL)
    versions.set_applied(heap, block, version, h.BEFORE_ALL)
    versions.set_ordered(heap, block, version, h.BEFORE_ALL)
    if flags & PREFILL_OPEN:
        writer = h.get_writer(heap, PREFILL_WRITER)
        writes.begin_write(heap, block, PREFILL_STAMP, heap[h.NOW], writer + h.OPEN_LIST)
    node = flags >> EXCLUSIVE_SHIFT
    if node:
        key, begin = heap[node + h.KEY], heap[node + h.BEGIN]
        if key < 0:
            reads.begin_read(heap, block, ~key, begin, node + h.WRITER_LINK)
        else:
            writes.begin_write(heap, block, key, begin, node + h.WRITER_LINK)
            heap[block + h.IS_DIRTY] = 1
        free_exclusive(heap, node)
    return block


@subroutine
def store_block(heap: Words, slots: Words, dirty: Words, block: int, can_retire: bool) -> None:
    """Finish an update of `block`: retire versions, and free the node if the block is quiescent."""
    slot = heap[block + h.SLOT]
    slots[slot + SLOT_CHANGED] = heap[block + h.CHANGED]
    if heap[block + h.IS_DIRTY] and not slots[slot + SLOT_FLAGS] & DIRTY:
        mark_dirty(slots, dirty, slot)
    if can_retire and heap[block + h.VERSION_COUNT] > 1:
        versions.retire_versions(heap, block)
    if heap[block + h.VERSION_COUNT] == 1 and versions.is_block_idle(heap, block):
        version = heap[block + h.APPLIED_LIST + h.NEXT] - h.BLOCK_LINK
        if versions.is_saved(heap, heap[version + h.FLAGS]):
            slots[slot + SLOT_VALUE] = heap[version + h.KEY]
            slots[slot + SLOT_FLAGS] = slots[slot + SLOT_FLAGS] & DIRTY | heap[version + h.FLAGS]
            versions.free_block(heap, block)


@concurrent_kernel
def add_addresses(
    slot_array: Int64Array, addresses: Int64Array, found_slots: Int64Array, missing: Int64Array
) -> int:
    """Store each address's slot in `found_slots`, and the new ones in `missing`; count those."""
    slots, source = get_words(slot_array), get_words(addresses)
    found, output = get_words(found_slots), get_words(missing)
    count = 0
    for index in range(len(addresses)):
        if index + PREFETCH_DISTANCE < len(addresses):
            prefetch_slot(slots, source[index + PREFETCH_DISTANCE])
        slot = found[index] = find_slot(slots, source[index])
        if not slots[slot + SLOT_KEY]:
            _fill_slot(slots, slot, source[index])
            output[count] = source[index]
            count += 1
    return count


@kernel
def load_rows(heap_array: Int64Array, slot_array: Int64Array, row_array: Int64Array) -> None:
    """Fill newly added slots from index rows."""
    heap, slots, rows = get_words(heap_array), get_words(slot_array), get_words(row_array)
    row, end = 0, len(row_array) * ROW_WIDTH
    while row < end:
        if row + PREFETCH_DISTANCE * ROW_WIDTH < end:
            prefetch_slot(slots, rows[row + PREFETCH_DISTANCE * ROW_WIDTH])
        address = rows[row + ROW_ADDRESS]
        slot = find_slot(slots, address)
        slots[slot + SLOT_CHANGED] = rows[row + ROW_STATE] >> FLAG_BITS
        if row + ROW_WIDTH == end or rows[row + ROW_WIDTH] != address:
            slots[slot + SLOT_VALUE] = rows[row + ROW_VALUE]
            slots[slot + SLOT_FLAGS] = rows[row + ROW_STATE] & FLAG_MASK
            row += ROW_WIDTH
            continue
        block = _attach_block(heap, slots, slot)
        while row < end and rows[row + ROW_ADDRESS] == address:
            stamp, flags = rows[row + _STORED_KEY], rows[row + ROW_STATE] & FLAG_MASK
            version = versions.create_version(heap, block, stamp, flags, rows[row + _STORED_BEGIN])
            heap[version + h.LAST_BEGIN] = rows[row + _STORED_LAST_BEGIN]
            versions.set_applied(heap, block, version, rows[row + _STORED_APPLIED])
            if rows[row + _STORED_ORDERED] != h.NEVER:
                versions.set_ordered(heap, block, version, rows[row + _STORED_ORDERED])
            row += len(STORED_FIELDS) * ROW_WIDTH


@kernel
def unload_addresses(heap_array: Int64Array, slot_array: Int64Array, addresses: Int64Array) -> None:
    """Undo the last `add_addresses`, whose `missing` are `addresses`, which this overwrites.

    No older entry was displaced by these, so emptying all of them leaves no probe sequence broken.
    """
    heap, slots, words = get_words(heap_array), get_words(slot_array), get_words(addresses)
    for index in range(len(addresses)):
        words[index] = find_slot(slots, words[index])
    for index in range(len(addresses)):
        slot = words[index]
        if slots[slot + SLOT_FLAGS] & ACTIVE:
            versions.free_block(heap, slots[slot + SLOT_VALUE])
        slots[slot + SLOT_KEY] = slots[slot + SLOT_FLAGS] = 0
    slots[ENTRY_COUNT] -= len(addresses)


@kernel
def store_rows(
    heap_array: Int64Array, slot_array: Int64Array, addresses: Int64Array, row_array: Int64Array
) -> int:
    """Encode the blocks at `addresses` as index rows, mark them clean, and return the row count."""
    heap, slots, rows = get_words(heap_array), get_words(slot_array), get_words(row_array)
    source, row = get_words(addresses), 0
    for index in range(len(addresses)):
        if index + PREFETCH_DISTANCE < len(addresses):
            prefetch_slot(slots, source[index + PREFETCH_DISTANCE])
        address = source[index]
        slot = find_slot(slots, address)
        slots[slot + SLOT_FLAGS] &= ~DIRTY
        value, flags = slots[slot + SLOT_VALUE], slots[slot + SLOT_FLAGS]
        changed = slots[slot + SLOT_CHANGED] << FLAG_BITS
        if slots[slot + SLOT_CHANGED] == h.BEFORE_ALL:
            continue
        if flags & ACTIVE:
            # The row of a block that is not idle lacks its state, so it must be written again.
            heap[value + h.IS_DIRTY] = not versions.is_block_idle(heap, value)
        if not flags & ACTIVE or heap[value + h.IS_DIRTY]:
            rows[row + ROW_ADDRESS], rows[row + ROW_VALUE] = address, value
            rows[row + ROW_STATE] = changed | flags & FLAG_MASK
            row += ROW_WIDTH
            continue
        link = heap[value + h.APPLIED_LIST + h.NEXT]
        while link != value + h.APPLIED_LIST:
            version = link - h.BLOCK_LINK
            for field in STORED_FIELDS:
                rows[row + ROW_ADDRESS], rows[row + ROW_VALUE] = address, heap[version + field]
                rows[row + ROW_STATE] = changed | heap[version + h.FLAGS]
                row += ROW_WIDTH
            link = heap[link + h.NEXT]
    slots[DIRTY_COUNT] = 0
    return row // ROW_WIDTH


@concurrent_kernel
def move_slots(
    heap_array: Int64Array, source_array: Int64Array, slot_array: Int64Array, should_evict: bool
) -> None:
    """Copy the slots in `source_array`. With `should_evict`, free idle active blocks instead."""
    heap, source, slots = get_words(heap_array), get_words(source_array), get_words(slot_array)
    for index in range(len(source_array)):
        old = index * SLOT_SIZE
        block = source[old + SLOT_VALUE] if source[old + SLOT_FLAGS] & ACTIVE else 0
        if not source[old + SLOT_KEY]:
            continue
        if should_evict and block and versions.is_block_idle(heap, block):
            versions.free_block(heap, block)
            continue
        slot = find_slot(slots, source[old + SLOT_KEY] - 1)
        for field in range(SLOT_SIZE):
            slots[slot + field] = source[old + field]
        slots[ENTRY_COUNT] += 1
        if block:
            heap[block + h.SLOT] = slot


@kernel
def list_used_slots(heap_array: Int64Array, slot_array: Int64Array, found: Int64Array) -> int:
    """Store the row in `slot_array` of each operation's block, and return their count."""
    heap, slots, output = get_words(heap_array), get_words(slot_array), get_words(found)
    count = 0
    for bucket in range(heap[h.BUCKETS], heap[h.BUCKETS] + heap[h.BUCKET_MASK] + 1):
        node = heap[bucket]
        while node:
            if heap[node + h.ADDRESS] != h.WRITER_ADDRESS:
                output[count] = heap[heap[node + h.BLOCK] + h.SLOT] // SLOT_SIZE
                count += 1
            node = heap[node + h.CHAIN]
    writer = heap[h.WRITERS]
    while writer:
        link = heap[writer + h.OPEN_LIST + h.NEXT]
        while link != writer + h.OPEN_LIST:
            node = link - h.WRITER_LINK
            if not heap[node + h.BLOCK]:
                output[count] = find_slot(slots, heap[node + h.ADDRESS]) // SLOT_SIZE
                count += 1
            link = heap[link + h.NEXT]
        writer = heap[writer + h.NEXT_WRITER]
    return count


@subroutine
def _emit_stamp(stamps: Words, capacity: int, count: int, stamp: int) -> int:
    if count < capacity:
        stamps[count] = stamp
    return count + 1


@kernel
def export_states(
    heap_array: Int64Array,
    slot_array: Int64Array,
    addresses: Int64Array,
    read: int,
    columns: Int64Array,
    stamp_array: Int64Array,
) -> int:
    """Describe cached blocks as `read`, or else a read beginning now, may see them.

    `columns` gets the changed positions, flags and end offsets. Applied versions come first.
    Return the number of stamps: if it exceeds `len(stamp_array)`, the rest was not stored.
    """
    heap, slots, stamps = get_words(heap_array), get_words(slot_array), get_words(stamp_array)
    source, output = get_words(addresses), get_words(columns)
    count, capacity, size = 0, len(stamp_array), len(addresses)
    for index in range(size):
        slot = find_slot(slots, source[index])
        value, flags = slots[slot + SLOT_VALUE], 0
        if slots[slot + SLOT_FLAGS] & ACTIVE:
            flags |= WRITE_OPEN if heap[value + h.OPEN_COUNT] else 0
            flags |= UNFENCED_UNKNOWN if heap[value + h.UNKNOWN_COUNT] else 0
            begin = heap[read + h.BEGIN] if read else h.NEVER
            floor = heap[read + h.READ_FLOOR] if read else heap[value + h.FLOOR]
            for sentinel in (value + h.APPLIED_LIST, value + h.PENDING_LIST):
                link = heap[sentinel + h.NEXT]
                while link != sentinel:
                    version = link - h.BLOCK_LINK
                    if versions.is_legal(heap, version, begin, floor):
                        count = _emit_stamp(stamps, capacity, count, heap[version + h.KEY])
                    link = heap[link + h.NEXT]
        else:
            count = _emit_stamp(stamps, capacity, count, value)
            if slots[slot + SLOT_FLAGS] & PREFILL_OPEN:
                flags = WRITE_OPEN
                count = _emit_stamp(stamps, capacity, count, PREFILL_STAMP)
            node = slots[slot + SLOT_FLAGS] >> EXCLUSIVE_SHIFT
            if node and heap[node + h.KEY] >= 0:
                flags = WRITE_OPEN
                count = _emit_stamp(stamps, capacity, count, heap[node + h.KEY])
        output[index] = slots[slot + SLOT_CHANGED]
        output[size + index] = flags
        output[2 * size + index] = count
    return count
