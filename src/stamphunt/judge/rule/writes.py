"""How the begin, the outcome and the write fence of a write change its block."""

from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule import versions
from stamphunt.model.content import PREFILL_STAMP, SEQUENCE_BITS
from stamphunt.runtime.jit import Words, subroutine


@subroutine
def begin_write(heap: Words, block: int, stamp: int, begin: int, writer_link: int) -> None:
    """The write is inserted before `writer_link` in its writer's OPEN_LIST."""
    flags = h.OPEN | (h.INITIAL if stamp == PREFILL_STAMP else 0)
    version = versions.create_version(heap, block, stamp, flags, begin)
    heap[h.FLAG_COUNTS + flags] += 1
    heap[block + h.OPEN_COUNT] += 1
    h.insert_before(heap, writer_link, version + h.WRITER_LINK)


@subroutine
def _set_outcome(heap: Words, block: int, version: int, outcome: int) -> None:
    """Record `outcome`, which may include FENCED, in the flags, counts and writer's lists."""
    flags = heap[version + h.FLAGS]
    if versions.can_land(flags):
        heap[block + (h.UNKNOWN_COUNT if flags & h.UNKNOWN else h.OPEN_COUNT)] -= 1
        heap[block + h.LAST_WRITE_END] = heap[h.NOW]
        h.remove_link(heap, version + h.WRITER_LINK)
    if outcome == h.ACKNOWLEDGED and not heap[h.IS_LINEARIZABLE]:
        flags &= ~h.PARTLY_OBSERVED
    versions.set_flags(heap, version, flags & ~h.OUTCOME_MASK | outcome)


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
    if versions.can_land(heap[version + h.FLAGS]) and heap[version + h.RETURNED_AT] == h.BEFORE_ALL:
        heap[version + h.RETURNED_AT] = heap[block + h.LAST_WRITE_END] = heap[h.NOW]


@subroutine
def fence_write(heap: Words, block: int, version: int) -> None:
    if versions.can_land(heap[version + h.FLAGS]):
        _set_outcome(heap, block, version, h.UNKNOWN | h.FENCED)
        versions.mark_applied(heap, block, version)
        versions.dispose_if_unused(heap, version)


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
        versions.dispose_if_unused(heap, version)
        return
    if not flags & h.RETIRED:
        versions.mark_applied(heap, block, version)
        if heap[version + h.ORDERED] == h.NEVER:
            versions.set_ordered(heap, block, version, saved)
        saved = heap[version + h.ORDERED]
        if heap[version + h.BEGIN] > heap[block + h.FLOOR]:
            heap[block + h.FLOOR] = heap[version + h.BEGIN]
    if not (heap[h.IS_LINEARIZABLE] and flags & (h.OBSERVED | h.RETIRED)):
        if flags & h.FENCED:  # it may have been evicted, which loses ANCHOR
            link = versions.find_last_before(heap, block, heap[version + h.LAST_BEGIN])
            heap[version + h.ANCHOR] = (
                0 if link == block + h.ORDERED_LIST else link - h.ORDERED_LINK
            )
        versions.expire_predecessors(heap, block, version, saved)
    versions.dispose_if_unused(heap, version)


@subroutine
def refuse_write(heap: Words, block: int, version: int, outcome: int) -> None:
    """`outcome` is REFUSED or NOT_ISSUED."""
    flags = heap[version + h.FLAGS]
    _set_outcome(heap, block, version, outcome)
    is_saved = versions.is_saved(heap, flags)
    # A checkpoint of an earlier release may lack the predecessors, and a block needs a version.
    if not flags & h.RETIRED and (
        not is_saved or versions.has_other_saved_version(heap, block, version)
    ):
        versions.retire_version(heap, block, version)
    if is_saved and heap[version + h.FLAGS] & h.RETIRED:
        versions.restore_predecessors(heap, block, version)
    versions.dispose_if_unused(heap, version)
