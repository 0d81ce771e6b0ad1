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

from stamphunt.judge.rule import heap as h
from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.jit import Words, get_words, kernel, subroutine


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
def set_flags(heap: Words, version: int, flags: int) -> None:
    count_flags(heap, heap[version + h.FLAGS], flags)
    heap[version + h.FLAGS] = flags


@subroutine
def create_operation(heap: Words, block: int, key: int, begin: int) -> int:
    node = h.allocate_node(heap, h.FREE_OPERATIONS, h.OPERATION_SIZE)
    h.add_node(heap, node, key, heap[block + h.ADDRESS])
    heap[node + h.BLOCK] = block
    heap[node + h.BEGIN] = begin
    last = heap[block + h.ORDERED_LIST + h.PREVIOUS]
    heap[node + h.ANCHOR] = 0 if last == block + h.ORDERED_LIST else last - h.ORDERED_LINK
    return node


@subroutine
def create_version(heap: Words, block: int, stamp: int, flags: int, begin: int) -> int:
    version = create_operation(heap, block, stamp, begin)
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
def find_last_before(heap: Words, block: int, position: int) -> int:
    """Return the last link of ORDERED_LIST with ORDERED < `position`, or the sentinel."""
    link: int = heap[block + h.ORDERED_LIST + h.PREVIOUS]
    while link != block + h.ORDERED_LIST and heap[link - h.ORDERED_LINK + h.ORDERED] >= position:
        link = heap[link + h.PREVIOUS]
    return link


@subroutine
def set_ordered(heap: Words, block: int, version: int, position: int) -> None:
    previous = find_last_before(heap, block, position + 1)
    heap[version + h.ORDERED] = position
    h.insert_before(heap, heap[previous + h.NEXT], version + h.ORDERED_LINK)


@subroutine
def mark_applied(heap: Words, block: int, version: int) -> None:
    if heap[version + h.APPLIED] == h.NEVER:
        set_applied(heap, block, version, heap[h.NOW])
        if heap[h.IS_LINEARIZABLE]:
            set_ordered(heap, block, version, heap[h.NOW])


@subroutine
def dispose_if_unused(heap: Words, version: int) -> None:
    flags = heap[version + h.FLAGS]
    if flags & h.RETIRED and heap[version + h.ORDERED] == h.NEVER and not can_land(flags):
        h.remove_node(heap, version)
        h.push_node(heap, h.TOMBSTONES if has_tombstone(flags) else h.FREE_OPERATIONS, version)


@subroutine
def _remove_ordered(heap: Words, version: int) -> None:
    h.remove_link(heap, version + h.ORDERED_LINK)
    heap[version + h.ORDERED] = h.NEVER
    dispose_if_unused(heap, version)


@subroutine
def retire_version(heap: Words, block: int, version: int) -> None:
    set_flags(heap, version, heap[version + h.FLAGS] | h.RETIRED)
    h.remove_link(heap, version + h.BLOCK_LINK)
    heap[block + h.VERSION_COUNT] -= 1


@subroutine
def _set_expiry(heap: Words, block: int, version: int, expiry: int, successor: int) -> None:
    if is_legal(heap, version, h.NEVER, heap[block + h.FLOOR]):
        mark_changed(heap, block)
    heap[version + h.EXPIRY] = expiry
    heap[version + h.SUCCESSOR] = successor


@subroutine
def expire_predecessors(heap: Words, block: int, version: int, saved: int) -> None:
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
def has_other_saved_version(heap: Words, block: int, version: int) -> bool:
    link = heap[block + h.APPLIED_LIST + h.NEXT]
    while link != block + h.APPLIED_LIST:
        other = link - h.BLOCK_LINK
        if other != version and is_saved(heap, heap[other + h.FLAGS]):
            return True
        link = heap[link + h.NEXT]
    return False


@subroutine
def _recompute_expiry(heap: Words, block: int, version: int) -> None:
    """Set EXPIRY and SUCCESSOR from the saved versions that are not retired."""
    heap[version + h.EXPIRY], heap[version + h.SUCCESSOR] = h.NEVER, 0
    link = heap[block + h.ORDERED_LIST + h.NEXT]
    while link != block + h.ORDERED_LIST:
        other = link - h.ORDERED_LINK
        flags, last_begin = heap[other + h.FLAGS], heap[other + h.LAST_BEGIN]
        if (
            other != version
            and not flags & h.RETIRED
            and is_saved(heap, flags)
            and heap[version + h.ORDERED] < last_begin <= heap[other + h.EXPIRY]
        ):
            heap[version + h.EXPIRY] = heap[other + h.ORDERED]
            heap[version + h.SUCCESSOR] = heap[other + h.KEY]
            return
        link = heap[link + h.NEXT]


@subroutine
def restore_predecessors(heap: Words, block: int, version: int) -> None:
    """Undo `expire_predecessors` for the retired `version`, under `linearizable`."""
    link = heap[block + h.ORDERED_LIST + h.NEXT]
    while link != block + h.ORDERED_LIST:
        if heap[link - h.ORDERED_LINK + h.SUCCESSOR] == heap[version + h.KEY]:
            _recompute_expiry(heap, block, link - h.ORDERED_LINK)
        link = heap[link + h.NEXT]


@subroutine
def _prepare_retirement(heap: Words, version: int, watermark: int) -> bool:
    """Return False to keep an expired version until its successor's outcome is known to all reads.

    That outcome separates a reverted write from a lost write. A version that is retired before it
    becomes REVERTIBLE, so that a refusal of the successor finds its tombstone.
    """
    successor = h.find_node(heap, heap[version + h.SUCCESSOR], heap[version + h.ADDRESS])
    if not successor:
        return True
    flags = heap[successor + h.FLAGS]
    if flags & h.OUTCOME_MASK > h.UNKNOWN:
        return bool(flags & h.RETIRED or heap[successor + h.RETURNED_AT] < watermark)
    if can_land(heap[version + h.FLAGS]) or (can_land(flags) and not flags & h.RETIRED):
        return False
    set_flags(heap, version, heap[version + h.FLAGS] | h.REVERTIBLE)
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
        retire_version(heap, block, version)
        dispose_if_unused(heap, version)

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
            retire_version(heap, block, version)
        _remove_ordered(heap, version)


@kernel
def mark_partly_observed(heap_array: Int64Array, block: int, version: int) -> None:
    heap = get_words(heap_array)
    set_flags(heap, version, heap[version + h.FLAGS] | h.PARTLY_OBSERVED)
    heap[block + h.IS_DIRTY] = 1


@kernel
def reinstate_version(heap_array: Int64Array, block: int, stamp: int, flags: int) -> None:
    """Make a retired version with `flags` legal again, in no order with the block's other versions.

    It may have been applied at any time until now, so only later operations expire it.
    """
    heap = get_words(heap_array)
    new_flags = flags & ~(h.RETIRED | h.REVERTIBLE)
    count_flags(heap, flags, new_flags)
    mark_applied(heap, block, create_version(heap, block, stamp, new_flags, h.BEFORE_ALL))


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
