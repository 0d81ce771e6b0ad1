"""The heap: one int64 array with the nodes of every active block.

A node is an index into the array, and `heap[node + FIELD]` is one of its fields. Node 0 means
none. The array holds no machine address, so it can be copied to grow it or to checkpoint it. A
change to this layout requires a new `block_index.files.FORMAT_VERSION`.
"""

import numpy as np

from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.jit import Words, get_words, kernel, subroutine

NEVER = 1 << 62  # an unset position
BEFORE_ALL = -1  # a position that precedes every record

# Flags of a version. The two low bits are its outcome.
OPEN, UNKNOWN, ACKNOWLEDGED, REFUSED = range(4)
OUTCOME_MASK = 3
FENCED = 4
OBSERVED = 8  # a read returned it
RETIRED = 16  # no open or future read may return it
INITIAL = 32  # no client issued it, as with zeros and the prefill; it is not counted as a write
REVERTIBLE = 64  # retired only because a read returned a write that was never acknowledged
# Only `linearizable` sets REVERTIBLE, so `regular` uses its bit.
PARTLY_OBSERVED = REVERTIBLE  # it is not acknowledged, and a legal mix contained a part of it
FLAG_COMBINATIONS = 128
INITIAL_FLAGS = INITIAL | ACKNOWLEDGED | OBSERVED
NOT_ISSUED = INITIAL | REFUSED  # an intent whose write never started

# The header, at index 0.
(
    TOP,  # the first word that was never allocated
    FREE_OPERATIONS,
    FREE_BLOCKS,
    TOMBSTONES,  # disposed operations that wait to be moved to the outcome index
    WRITERS,
    BUCKETS,
    BUCKET_MASK,
    NODE_COUNT,  # in the hash table, and exclusive operations
    BLOCK_COUNT,
    IS_LINEARIZABLE,
    IS_HISTORY_LOST,
    NOW,  # position of the record being applied
    READS_JUDGED,
    READS_FAILED,
    READS_ABANDONED,
    FLAG_COUNTS,  # for each combination of flags, the number of versions that have it
) = range(16)
WRITER_CACHE = FLAG_COUNTS + FLAG_COMBINATIONS  # writer nodes, by the low bits of their IDs
WRITER_CACHE_SIZE = 4096
HEADER_SIZE = WRITER_CACHE + WRITER_CACHE_SIZE

# A link is two words. Lists are circular, and the owner's link is the sentinel.
PREVIOUS, NEXT = 0, 1
LINK_SIZE = 2

# Operations and writers share one hash table. KEY is the stamp of a version, `~operation` for a
# read, or a writer ID with ADDRESS == WRITER_ADDRESS.
KEY, ADDRESS, CHAIN = range(3)
WRITER_ADDRESS = -1

# Operations: versions and open reads.
BLOCK = 3
BEGIN = 4
ANCHOR = 5  # the last version in ORDERED_LIST at LAST_BEGIN, or at a read's BEGIN; may be stale
BLOCK_LINK = 6  # in READ_LIST, PENDING_LIST or APPLIED_LIST
WRITER_LINK = 8  # in OPEN_LIST or UNKNOWN_LIST
FLAGS = 10
READ_FLOOR = 10  # of a read: the block's FLOOR when it began
LAST_BEGIN = 11  # the largest begin among the write and the reads that returned it
APPLIED = 12  # the earliest of acknowledgement, fence, and the end of a read that returned it
RETURNED_AT = 13  # when its call ended, with an acknowledgement or an error; else BEFORE_ALL
ORDERED = 14  # its sort key in ORDERED_LIST, or NEVER if it is not in that list
ORDERED_LINK = 15
EXPIRY = 17  # a read that begins after this position must not return the version
SUCCESSOR = 18  # stamp of the version that set EXPIRY
OPERATION_SIZE = 19

# Blocks. ADDRESS is as above.
SLOT = 0  # in the cache
CHANGED = 3
IS_DIRTY = 4
FLOOR = 5  # the largest begin of an acknowledged write
LAST_WRITE_END = 6  # the last position at which a write stopped being able to land
VERSION_COUNT = 7  # not retired
OPEN_COUNT = 8
UNKNOWN_COUNT = 9  # without a fence
READ_LIST = 10  # open reads, by BEGIN
PENDING_LIST = 12  # versions without APPLIED; never scanned to judge a record
APPLIED_LIST = 14  # the other versions, by APPLIED
ORDERED_LIST = 16  # by ORDERED; a retired version stays until it reaches the front
BLOCK_SIZE = 18

# Writers. They are never freed.
NEXT_WRITER = 3
LAST_NUMBER = 4
LAST_SEQUENCE = 5
IS_FENCED = 6
OPEN_LIST = 7
UNKNOWN_LIST = 9
WRITER_SIZE = 11

# Columns of the rows from `take_tombstones`.
TOMBSTONE_FIELDS = (ADDRESS, KEY, FLAGS, LAST_BEGIN, EXPIRY, SUCCESSOR)

_KEY_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@subroutine
def clear_list(heap: Words, sentinel: int) -> None:
    heap[sentinel + PREVIOUS] = sentinel
    heap[sentinel + NEXT] = sentinel


@subroutine
def insert_before(heap: Words, following: int, link: int) -> None:
    """Insert `link`. If `following` is the sentinel, this appends."""
    previous = heap[following + PREVIOUS]
    heap[link + PREVIOUS] = previous
    heap[link + NEXT] = following
    heap[previous + NEXT] = link
    heap[following + PREVIOUS] = link


@subroutine
def remove_link(heap: Words, link: int) -> None:
    previous, following = heap[link + PREVIOUS], heap[link + NEXT]
    heap[previous + NEXT] = following
    heap[following + PREVIOUS] = previous


@subroutine
def allocate_node(heap: Words, free_list: int, size: int) -> int:
    """Return an uninitialized node. The caller has reserved the space."""
    node: int = heap[free_list]
    if node:
        heap[free_list] = heap[node + CHAIN]
    else:
        node = heap[TOP]
        heap[TOP] = node + size
    return node


@subroutine
def push_node(heap: Words, head: int, node: int) -> None:
    """Add `node` to a free list, a bucket or TOMBSTONES."""
    heap[node + CHAIN] = heap[head]
    heap[head] = node


@subroutine
def get_bucket(heap: Words, key: int, address: int) -> int:
    mixed = np.uint64(key) * _KEY_MULTIPLIER + np.uint64(address)
    mixed = (mixed ^ mixed >> np.uint64(32)) * _KEY_MULTIPLIER
    bucket: int = heap[BUCKETS] + (np.int64(mixed >> np.uint64(32)) & heap[BUCKET_MASK])
    return bucket


@subroutine
def find_node(heap: Words, key: int, address: int) -> int:
    node: int = heap[get_bucket(heap, key, address)]
    while node and (heap[node + KEY] != key or heap[node + ADDRESS] != address):
        node = heap[node + CHAIN]
    return node


@subroutine
def add_node(heap: Words, node: int, key: int, address: int) -> None:
    heap[node + KEY] = key
    heap[node + ADDRESS] = address
    push_node(heap, get_bucket(heap, key, address), node)
    heap[NODE_COUNT] += 1


@subroutine
def remove_node(heap: Words, node: int) -> None:
    reference = get_bucket(heap, heap[node + KEY], heap[node + ADDRESS])
    while heap[reference] != node:
        reference = heap[reference] + CHAIN
    heap[reference] = heap[node + CHAIN]
    heap[NODE_COUNT] -= 1


@subroutine
def get_writer(heap: Words, writer_id: int) -> int:
    """Return the writer's node, creating it if necessary."""
    entry = WRITER_CACHE + (writer_id & WRITER_CACHE_SIZE - 1)
    writer: int = heap[entry]
    if writer and heap[writer + KEY] == writer_id:
        return writer
    writer = find_node(heap, writer_id, WRITER_ADDRESS)
    if not writer:
        writer = heap[TOP]  # words above TOP are zero
        heap[TOP] = writer + WRITER_SIZE
        add_node(heap, writer, writer_id, WRITER_ADDRESS)
        clear_list(heap, writer + OPEN_LIST)
        clear_list(heap, writer + UNKNOWN_LIST)
        heap[writer + NEXT_WRITER] = heap[WRITERS]
        heap[WRITERS] = writer
    heap[entry] = writer
    return writer


@kernel
def look_up_node(heap_array: Int64Array, key: int, address: int) -> int:
    return find_node(get_words(heap_array), key, address)


@kernel
def resize_buckets(heap_array: Int64Array, bucket_count: int) -> None:
    """Move the hash table to `bucket_count` new buckets, a power of two."""
    heap = get_words(heap_array)
    start, end = heap[BUCKETS], heap[BUCKETS] + heap[BUCKET_MASK] + 1
    heap[BUCKETS] = heap[TOP]
    heap[BUCKET_MASK] = bucket_count - 1
    heap[TOP] += bucket_count
    for bucket in range(start, end):
        while heap[bucket]:
            node = heap[bucket]
            heap[bucket] = heap[node + CHAIN]
            push_node(heap, get_bucket(heap, heap[node + KEY], heap[node + ADDRESS]), node)


@kernel
def take_tombstones(heap_array: Int64Array, rows: Int64Array) -> int:
    """Move tombstones to `rows`, and return their count. At most `len(rows)` are moved."""
    heap, output = get_words(heap_array), get_words(rows)
    count = 0
    while heap[TOMBSTONES] and count < len(rows):
        node = heap[TOMBSTONES]
        heap[TOMBSTONES] = heap[node + CHAIN]
        index = count * len(TOMBSTONE_FIELDS)
        for field in TOMBSTONE_FIELDS:
            output[index] = heap[node + field]
            index += 1
        push_node(heap, FREE_OPERATIONS, node)
        count += 1
    return count
