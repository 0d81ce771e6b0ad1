"""The consistency rule for one block, as docs/internals/judge.md states it.

A read must not return version `v` if some other version `u` was saved before the read began, and
`v.applied < u.begin or v.saved < u.last_begin`. Neither clause needs a scan:

* The first is `v.APPLIED < FLOOR`, with the FLOOR that the read copied when it began.
* The second is pushed to `v` as its EXPIRY whenever `u.saved` or `u.last_begin` changes.

ORDERED is `saved`. Under `linearizable` it is also set for a fenced write that no read has
returned, to the value that `saved` would take, so that the write expires in time.

Invariant: every version that precedes `v` in ORDERED_LIST has an EXPIRY of at most `v.EXPIRY`,
except for `v.SUCCESSOR` and retired versions. So an update stops at the first version that it
does not change, and retiring inspects only the front of the list.
"""

from stamphunt.judge.jit import Words, get_words, kernel, subroutine
from stamphunt.judge.rule import heap as h
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import SEQUENCE_BITS


@subroutine
def create_block(heap: Words, address: int, slot: int, changed: int) -> int:
    block = h.allocate_node(heap, h.FREE_BLOCKS, h.BLOCK_SIZE)
    heap[h.BLOCK_COUNT] += 1
    heap[block + h.SLOT] = slot
    heap[block + h.ADDRESS] = address
    heap[block + h.CHANGED] = changed
    heap[block + h.IS_DIRTY] = 0
    heap[block + h.FLOOR] = heap[block + h.LAST_WRITE_END] = h.BEFORE_ALL
    heap[block + h.VERSION_COUNT] = heap[block + h.OPEN_COUNT] = heap[block + h.UNKNOWN_COUNT] = 0
    h.clear_list(heap, block + h.READ_LIST)
    h.clear_list(heap, block + h.PENDING_LIST)
    h.clear_list(heap, block + h.APPLIED_LIST)
    h.clear_list(heap, block + h.ORDERED_LIST)
    return block


@subroutine
def free_block(heap: Words, block: int) -> None:
    """Free an idle block and its versions."""
    while heap[block + h.ORDERED_LIST + h.NEXT] != block + h.ORDERED_LIST:
        _remove_ordered(heap, heap[block + h.ORDERED_LIST + h.NEXT] - h.ORDERED_LINK)
    link = heap[block + h.APPLIED_LIST + h.NEXT]
    while link != block + h.APPLIED_LIST:
        h.remove_node(heap, link - h.BLOCK_LINK)
        h.push_node(heap, h.FREE_OPERATIONS, link - h.BLOCK_LINK)
        link = heap[link + h.NEXT]
    h.push_node(heap, h.FREE_BLOCKS, block)
    heap[h.BLOCK_COUNT] -= 1


@subroutine
def is_block_idle(heap: Words, block: int) -> bool:
    """Return whether the block has versions, no open read, and no write that can still land."""
    return bool(
        heap[block + h.READ_LIST + h.NEXT] == block + h.READ_LIST
        and heap[block + h.OPEN_COUNT] + heap[block + h.UNKNOWN_COUNT] == 0
        and heap[block + h.VERSION_COUNT] > 0
    )


@subroutine
def is_saved(heap: Words, flags: int) -> bool:
    if heap[h.IS_LINEARIZABLE] and flags & h.OBSERVED:
        return True
    return flags & h.OUTCOME_MASK == h.ACKNOWLEDGED


@subroutine
def can_land(flags: int) -> bool:
    """Return whether a write is open, or unknown without a fence."""
    return flags & (h.OUTCOME_MASK | h.FENCED) <= h.UNKNOWN


@subroutine
def has_tombstone(flags: int) -> bool:
    """Return whether a retired version is needed for a late outcome or to classify a finding."""
    return flags & (h.FENCED | h.REVERTIBLE) != 0 or flags & h.OUTCOME_MASK == h.REFUSED


@subroutine
def is_legal(heap: Words, version: int, begin: int, floor: int) -> bool:
    """Return whether a read with `begin` and `floor` may return `version`."""
    expiry = heap[version + h.EXPIRY]
    return bool(
        not heap[version + h.FLAGS] & h.RETIRED
        and heap[version + h.APPLIED] >= floor
        and expiry >= begin
        and expiry >= heap[version + h.LAST_BEGIN]
    )


@subroutine
def mark_changed(heap: Words, block: int) -> None:
    heap[block + h.CHANGED] = heap[h.NOW]
    heap[block + h.IS_DIRTY] = 1


@subroutine
def count_flags(heap: Words, old_flags: int, new_flags: int) -> None:
    heap[h.FLAG_COUNTS + old_flags] -= 1
    heap[h.FLAG_COUNTS + new_flags] += 1


@subroutine
def _set_flags(heap: Words, version: int, flags: int) -> None:
    count_flags(heap, heap[version + h.FLAGS], flags)
    heap[version + h.FLAGS] = flags


@subroutine
def _create_operation(heap: Words, block: int, key: int, begin: int) -> int:
    node = h.allocate_node(heap, h.FREE_OPERATIONS, h.OPERATION_SIZE)
    h.add_node(heap, node, key, heap[block + h.ADDRESS])
    heap[node + h.BLOCK] = block
    heap[node + h.BEGIN] = begin
    last = heap[block + h.ORDERED_LIST + h.PREVIOUS]
    heap[node + h.ANCHOR] = 0 if last == block + h.ORDERED_LIST else last - h.ORDERED_LINK
    return node


@subroutine
def create_version(heap: Words, block: int, stamp: int, flags: int, begin: int) -> int:
    version = _create_operation(heap, block, stamp, begin)
    heap[version + h.FLAGS] = flags
    heap[version + h.LAST_BEGIN] = begin
    heap[version + h.APPLIED] = heap[version + h.ORDERED] = heap[version + h.EXPIRY] = h.NEVER
    heap[version + h.RETURNED_AT] = h.BEFORE_ALL
    heap[version + h.SUCCESSOR] = 0
    if not flags & h.RETIRED:
        heap[block + h.VERSION_COUNT] += 1
        h.insert_before(heap, block + h.PENDING_LIST, version + h.BLOCK_LINK)
    return version


@subroutine
def set_applied(heap: Words, block: int, version: int, position: int) -> None:
    heap[version + h.APPLIED] = position
    h.remove_link(heap, version + h.BLOCK_LINK)
    h.insert_before(heap, block + h.APPLIED_LIST, version + h.BLOCK_LINK)


@subroutine
def _find_last_before(heap: Words, block: int, position: int) -> int:
    """Return the last link of ORDERED_LIST with ORDERED < `position`, or the sentinel."""
    link: int = heap[block + h.ORDERED_LIST + h.PREVIOUS]
    while link != block + h.ORDERED_LIST and heap[link - h.ORDERED_LINK + h.ORDERED] >= position:
        link = heap[link + h.PREVIOUS]
    return link


@subroutine
def set_ordered(heap: Words, block: int, version: int, position: int) -> None:
    previous = _find_last_before(heap, block, position + 1)
    heap[version + h.ORDERED] = position
    h.insert_before(heap, heap[previous + h.NEXT], version + h.ORDERED_LINK)


@subroutine
def _mark_applied(heap: Words, block: int, version: int) -> None:
    if heap[version + h.APPLIED] == h.NEVER:
        set_applied(heap, block, version, heap[h.NOW])
        if heap[h.IS_LINEARIZABLE]:
            set_ordered(heap, block, version, heap[h.NOW])


@subroutine
def _dispose_if_unused(heap: Words, version: int) -> None:
    flags = heap[version + h.FLAGS]
    if flags & h.RETIRED and heap[version + h.ORDERED] == h.NEVER and not can_land(flags):
        h.remove_node(heap, version)
        h.push_node(heap, h.TOMBSTONES if has_tombstone(flags) else h.FREE_OPERATIONS, version)


@subroutine
def _remove_ordered(heap: Words, version: int) -> None:
    h.remove_link(heap, version + h.ORDERED_LINK)
    heap[version + h.ORDERED] = h.NEVER
    _dispose_if_unused(heap, version)


@subroutine
def _retire_version(heap: Words, block: int, version: int) -> None:
    _set_flags(heap, version, heap[version + h.FLAGS] | h.RETIRED)
    h.remove_link(heap, version + h.BLOCK_LINK)
    heap[block + h.VERSION_COUNT] -= 1


@subroutine
def _set_expiry(heap: Words, block: int, version: int, expiry: int, successor: int) -> None:
    if is_legal(heap, version, h.NEVER, heap[block + h.FLOOR]):
        mark_changed(heap, block)
    heap[version + h.EXPIRY] = expiry
    heap[version + h.SUCCESSOR] = successor


@subroutine
def _expire_predecessors(heap: Words, block: int, version: int, saved: int) -> None:
    """Limit to `saved` the EXPIRY of every other version with ORDERED < version.LAST_BEGIN."""
    sentinel, address = block + h.ORDERED_LIST, heap[block + h.ADDRESS]
    stamp, last_begin = heap[version + h.KEY], heap[version + h.LAST_BEGIN]
    anchor = heap[version + h.ANCHOR]
    if anchor and heap[anchor + h.ORDERED] < last_begin and heap[anchor + h.ADDRESS] == address:
        link = anchor + h.ORDERED_LINK
    else:
        # The anchor has left the list, so of its predecessors only the first can remain.
        link = heap[sentinel + h.NEXT]
        if link == sentinel or heap[link - h.ORDERED_LINK + h.ORDERED] >= last_begin:
            return
    while link != sentinel:
        other = link - h.ORDERED_LINK
        link = heap[link + h.PREVIOUS]
        if other == version:
            continue
        if heap[other + h.ORDERED] == h.BEFORE_ALL and heap[version + h.FLAGS] & h.RETIRED:
            return  # BEFORE_ALL stands for a position after every version retired at that time
        if heap[other + h.EXPIRY] <= saved:
            successor = heap[other + h.SUCCESSOR]
            if successor == stamp or heap[other + h.EXPIRY] > heap[other + h.ORDERED]:
                return
            other = h.find_node(heap, successor, address)  # the exception to the invariant
            if not other or heap[other + h.FLAGS] & h.RETIRED or heap[other + h.EXPIRY] <= saved:
                return
            link = sentinel
        _set_expiry(heap, block, other, saved, stamp)


@subroutine
def _prepare_retirement(heap: Words, version: int, watermark: int) -> bool:
    """Return False to keep an expired version until its successor's outcome is known to all reads.

    That outcome separates a reverted write from a lost write.
    """
    successor = h.find_node(heap, heap[version + h.SUCCESSOR], heap[version + h.ADDRESS])
    if not successor or heap[successor + h.FLAGS] & h.RETIRED:
        return True
    if heap[successor + h.FLAGS] & h.OUTCOME_MASK == h.ACKNOWLEDGED:
        return bool(heap[successor + h.RETURNED_AT] < watermark)
    if can_land(heap[successor + h.FLAGS]):
        return False
    _set_flags(heap, version, heap[version + h.FLAGS] | h.REVERTIBLE)
    return True


@subroutine
def retire_versions(heap: Words, block: int) -> None:
    """Retire the versions that neither the oldest open read nor a later one may return."""
    watermark, floor = h.NEVER, heap[block + h.FLOOR]
    link = heap[block + h.READ_LIST + h.NEXT]
    if link != block + h.READ_LIST:
        read = link - h.BLOCK_LINK
        watermark, floor = heap[read + h.BEGIN], heap[read + h.READ_FLOOR]

    link = heap[block + h.APPLIED_LIST + h.NEXT]
    while link != block + h.APPLIED_LIST and heap[link - h.BLOCK_LINK + h.APPLIED] < floor:
        version = link - h.BLOCK_LINK
        link = heap[link + h.NEXT]
        _retire_version(heap, block, version)
        _dispose_if_unused(heap, version)

    has_skipped = False
    link = heap[block + h.ORDERED_LIST + h.NEXT]
    while link != block + h.ORDERED_LIST:
        version = link - h.ORDERED_LINK
        link = heap[link + h.NEXT]
        if not heap[version + h.FLAGS] & h.RETIRED:
            if heap[version + h.EXPIRY] >= watermark:
                if has_skipped:
                    return
                has_skipped = True
                continue
            if heap[h.IS_LINEARIZABLE] and not _prepare_retirement(heap, version, watermark):
                return
            _retire_version(heap, block, version)
        _remove_ordered(heap, version)


@subroutine
def begin_write(heap: Words, block: int, stamp: int, begin: int, writer_link: int) -> None:
    """The write is inserted before `writer_link` in its writer's OPEN_LIST."""
    version = create_version(heap, block, stamp, h.OPEN, begin)
    heap[h.FLAG_COUNTS + h.OPEN] += 1
    heap[block + h.OPEN_COUNT] += 1
    h.insert_before(heap, writer_link, version + h.WRITER_LINK)


@subroutine
def _set_outcome(heap: Words, block: int, version: int, outcome: int) -> None:
    """Record `outcome`, which may include FENCED, in the flags, counts and writer's lists."""
    flags = heap[version + h.FLAGS]
    if can_land(flags):
        heap[block + (h.UNKNOWN_COUNT if flags & h.UNKNOWN else h.OPEN_COUNT)] -= 1
        heap[block + h.LAST_WRITE_END] = heap[h.NOW]
        h.remove_link(heap, version + h.WRITER_LINK)
    _set_flags(heap, version, flags & ~h.OUTCOME_MASK | outcome)


@subroutine
def time_out_write(heap: Words, block: int, version: int) -> None:
    if heap[version + h.FLAGS] & h.OUTCOME_MASK == h.OPEN:
        _set_outcome(heap, block, version, h.UNKNOWN)
        heap[block + h.UNKNOWN_COUNT] += 1
        writer = h.find_node(heap, heap[version + h.KEY] >> SEQUENCE_BITS, h.WRITER_ADDRESS)
        h.insert_before(heap, writer + h.UNKNOWN_LIST, version + h.WRITER_LINK)


@subroutine
def end_call(heap: Words, block: int, version: int) -> None:
    """Record that the call of an unknown write is no longer running. The write may still land."""
    if can_land(heap[version + h.FLAGS]) and heap[version + h.RETURNED_AT] == h.BEFORE_ALL:
        heap[version + h.RETURNED_AT] = heap[block + h.LAST_WRITE_END] = heap[h.NOW]


@subroutine
def fence_write(heap: Words, block: int, version: int) -> None:
    if can_land(heap[version + h.FLAGS]):
        _set_outcome(heap, block, version, h.UNKNOWN | h.FENCED)
        _mark_applied(heap, block, version)
        _dispose_if_unused(heap, version)


@subroutine
def is_never_applied(heap: Words, version: int) -> bool:
    """Return whether a read after the version's fence returned content from before its intent."""
    is_expired = heap[version + h.EXPIRY] < heap[version + h.LAST_BEGIN]
    return bool(heap[h.IS_LINEARIZABLE] and is_expired)


@subroutine
def acknowledge_write(heap: Words, block: int, version: int) -> None:
    flags = heap[version + h.FLAGS]
    _set_outcome(heap, block, version, h.ACKNOWLEDGED)
    saved = heap[version + h.RETURNED_AT] = heap[h.NOW]
    if is_never_applied(heap, version):  # reported as a violation; the legal contents stay
        _dispose_if_unused(heap, version)
        return
    if not flags & h.RETIRED:
        _mark_applied(heap, block, version)
        if heap[version + h.ORDERED] == h.NEVER:
            set_ordered(heap, block, version, saved)
        saved = heap[version + h.ORDERED]
        if heap[version + h.BEGIN] > heap[block + h.FLOOR]:
            heap[block + h.FLOOR] = heap[version + h.BEGIN]
    if not (heap[h.IS_LINEARIZABLE] and flags & (h.OBSERVED | h.RETIRED)):
        if flags & h.FENCED:  # it may have been evicted, which loses ANCHOR
            link = _find_last_before(heap, block, heap[version + h.LAST_BEGIN])
            heap[version + h.ANCHOR] = (
                0 if link == block + h.ORDERED_LIST else link - h.ORDERED_LINK
            )
        _expire_predecessors(heap, block, version, saved)
    _dispose_if_unused(heap, version)


@subroutine
def refuse_write(heap: Words, block: int, version: int, outcome: int) -> None:
    """`outcome` is REFUSED or NOT_ISSUED."""
    flags = heap[version + h.FLAGS]
    _set_outcome(heap, block, version, outcome)
    # A saved version has been reported, and stays because it has replaced its predecessors.
    if not flags & h.RETIRED and not is_saved(heap, flags):
        _retire_version(heap, block, version)
    _dispose_if_unused(heap, version)


@subroutine
def retire_settled_version(heap: Words, block: int, stamp: int) -> bool:
    """Return False, with no change, if it can land, is the only one, or a read is open."""
    version = h.find_node(heap, stamp, heap[block + h.ADDRESS])
    if (
        not version
        or heap[version + h.FLAGS] & h.RETIRED
        or can_land(heap[version + h.FLAGS])
        or heap[block + h.VERSION_COUNT] == 1
        or heap[block + h.READ_LIST + h.NEXT] != block + h.READ_LIST
    ):
        return False
    mark_changed(heap, block)
    _retire_version(heap, block, version)
    _dispose_if_unused(heap, version)
    return True


@subroutine
def begin_read(heap: Words, block: int, operation: int, begin: int, writer_link: int) -> None:
    read = _create_operation(heap, block, ~operation, begin)
    heap[read + h.READ_FLOOR] = heap[block + h.FLOOR]
    h.insert_before(heap, block + h.READ_LIST, read + h.BLOCK_LINK)
    h.insert_before(heap, writer_link, read + h.WRITER_LINK)


@subroutine
def end_read(heap: Words, read: int, counter: int) -> None:
    heap[counter] += 1
    h.remove_link(heap, read + h.BLOCK_LINK)
    h.remove_link(heap, read + h.WRITER_LINK)
    h.remove_node(heap, read)
    if counter == h.READS_ABANDONED and not heap[h.IS_LINEARIZABLE]:
        # A late reply needs the begin position, to decide whether a write overlapped it.
        heap[read + h.LAST_BEGIN] = heap[read + h.BEGIN]
        heap[read + h.FLAGS] = heap[read + h.EXPIRY] = heap[read + h.SUCCESSOR] = 0
        h.push_node(heap, h.TOMBSTONES, read)
    else:
        h.push_node(heap, h.FREE_OPERATIONS, read)


@subroutine
def find_displaced_version(heap: Words, block: int, version: int, read: int) -> int:
    """Return the version that the previous read returned instead of `version`, or 0.

    Both reads must have begun after the block's last write ended or got its write fence.
    """
    displaced, latest = 0, max(heap[block + h.CHANGED], heap[version + h.LAST_BEGIN])
    if (
        heap[block + h.OPEN_COUNT] + heap[block + h.UNKNOWN_COUNT] == 0
        and heap[block + h.VERSION_COUNT] > 1
        and heap[read + h.BEGIN] > heap[block + h.CHANGED]
    ):
        link = heap[block + h.APPLIED_LIST + h.NEXT]
        while link != block + h.APPLIED_LIST:
            other = link - h.BLOCK_LINK
            if heap[other + h.LAST_BEGIN] > latest:
                displaced, latest = other, heap[other + h.LAST_BEGIN]
            link = heap[link + h.NEXT]
    return displaced


@subroutine
def observe_version(heap: Words, block: int, version: int, read: int) -> None:
    """Apply the legal result `version` of `read`."""
    flags = heap[version + h.FLAGS]
    is_later = heap[read + h.BEGIN] > heap[version + h.LAST_BEGIN]
    if is_later:
        heap[version + h.LAST_BEGIN] = heap[read + h.BEGIN]
        heap[version + h.ANCHOR] = heap[read + h.ANCHOR]
    if not flags & h.OBSERVED:
        _set_flags(heap, version, flags | h.OBSERVED)
        _mark_applied(heap, block, version)
        heap[block + h.IS_DIRTY] = 1
    if heap[block + h.VERSION_COUNT] > 1:
        heap[block + h.IS_DIRTY] = 1
        if is_saved(heap, flags | h.OBSERVED) and (is_later or not is_saved(heap, flags)):
            _expire_predecessors(heap, block, version, heap[version + h.ORDERED])


@kernel
def restore_version(
    heap_array: Int64Array,
    block: int,
    stamp: int,
    flags: int,
    last_begin: int,
    expiry: int,
    successor: int,
) -> None:
    """Recreate a retired version from its TOMBSTONE_FIELDS, so that it can take a late outcome."""
    heap = get_words(heap_array)
    version = create_version(heap, block, stamp, flags, last_begin)
    heap[version + h.EXPIRY] = expiry
    heap[version + h.SUCCESSOR] = successor


@kernel
def apply_changed_read(
    heap_array: Int64Array, block: int, stamp: int, operation: int
) -> tuple[int, int]:
    """Apply a legal result for which `find_displaced_version` finds a version.

    Return that version's stamp, and the earlier begin of its last read and the read `operation`.
    """
    heap = get_words(heap_array)
    version = h.find_node(heap, stamp, heap[block + h.ADDRESS])
    read = h.find_node(heap, ~operation, heap[block + h.ADDRESS])
    displaced = find_displaced_version(heap, block, version, read)
    observe_version(heap, block, version, read)
    return heap[displaced + h.KEY], min(heap[displaced + h.LAST_BEGIN], heap[read + h.BEGIN])
