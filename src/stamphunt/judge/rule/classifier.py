"""Turn the cases at which the kernel stops into classified, deduplicated violations."""

import math
from typing import NamedTuple

import numpy as np

from stamphunt.judge.results import ContentChange, MixedRead, Violation
from stamphunt.judge.rule import heap as h
from stamphunt.judge.rule.reads import apply_changed_read
from stamphunt.judge.rule.state import JudgeState
from stamphunt.judge.rule.versions import can_land, has_tombstone, mark_partly_observed
from stamphunt.model.content import (
    PREFILL_STAMP,
    SECTOR_SIZE,
    ZEROS,
    Defect,
    get_defect,
    split_stamp,
)
from stamphunt.model.findings import FILE_KINDS, FindingKind, classify_content
from stamphunt.model.layout import BLOCK_MASK, Layout
from stamphunt.model.records import RecordKind
from stamphunt.stamp.blocks import find_contained_stamps, generate_block, identify_bytes, is_mix_of
from stamphunt.stamp.pieces import BlockPiece, complete_piece

MAX_EXPECTED_STAMPS = 256
_MAX_MIXED_BYTES = 4 << 20
_MAX_MIXED_READS = 1 << 14
_FILE_DEFECT_REPEAT_NANOSECONDS = 1_000_000_000  # a waiver may cover only the earlier observations
_STAMP_OFFSET = 24  # in a sector; the bytes before it depend only on the location


class Subject(NamedTuple):
    """One block of the record at which the kernel stopped."""

    block: int  # node
    address: int
    operation: int
    content: int


class Classifier:
    def __init__(self, layout: Layout, state: JudgeState) -> None:
        self._layout = layout
        self._state = state
        self.mixed_count = 0
        self.stale_repeat_interval = math.inf
        self.assumed_mix_count = 0  # a part of `mixed_count`: the bytes were not journaled
        # Recent legal mixes by content ID, because clients journal equal bytes only once.
        self.mixed_bytes: dict[int, bytes] = {}
        # Recent ones by address and stamp. They are evidence only: PARTLY_OBSERVED decides.
        self.mixed_reads: dict[tuple[int, int], MixedRead] = {}

    def admit_finding(self, address: int, kind: FindingKind, content: int) -> bool:
        """Return whether the finding is new, or is due to be reported again."""
        interval = self.stale_repeat_interval if kind == FindingKind.LOST_WRITE else math.inf
        if kind in FILE_KINDS:
            address, interval = address & ~BLOCK_MASK, _FILE_DEFECT_REPEAT_NANOSECONDS
        position = self._state.heap.item(h.NOW)
        return self._state.outcomes.add_finding(address, kind, content, position, interval)

    def admit_missing_bytes(self, content: int, read_count: int) -> None:
        """Count reads of a possible mix that lacked its bytes, unless another read had them."""
        outcomes = self._state.outcomes
        if content not in self.mixed_bytes and not outcomes.has_judged_bytes(content):
            self.assumed_mix_count += read_count
            outcomes.add_missing_bytes(content, read_count)

    def merge_file_defect(self, violation: Violation) -> None:
        """Give a repeated defect of a file its first block, so that it stays one finding."""
        if violation.kind in FILE_KINDS:
            first_address = self._state.outcomes.keep_first_value(
                violation.address & ~BLOCK_MASK, violation.content, violation.address
            )
            if first_address != violation.address:
                violation.address, violation.expected = first_address, []

    def classify_illegal_read(self, subject: Subject) -> Violation | None:
        read = self._find_read(subject)
        kind, witness = self._classify_version(subject, read)
        if kind is None or not self.admit_finding(subject.address, kind, subject.content):
            return None
        violation = self._create_violation(subject, kind, subject.content, read)
        if witness is None:
            witness = self._find_overwriting_stamp(subject.address, violation)
        violation.witness = witness
        return violation

    def classify_piece(self, subject: Subject, payload: bytes | None) -> Violation | None:
        """Judge a piece that identifies no version, as part of the most similar legal block."""
        layout, address, read = self._layout, subject.address, self._find_read(subject)
        if payload is None:
            self.admit_missing_bytes(subject.content, 1)
            return None
        piece = BlockPiece.decode_payload(payload)
        returned = complete_piece(layout, address, piece, [ZEROS])
        is_unordered = not read or self._state.heap[h.IS_HISTORY_LOST]
        if is_unordered and self._has_valid_locations(address, returned):
            return None
        data = complete_piece(layout, address, piece, self._get_legal_stamps(address, read))
        content = identify_bytes(layout, address, data)
        if content >= 0:
            return None
        return self.classify_invalid_read(subject._replace(content=content), data, returned)

    def classify_invalid_read(
        self, subject: Subject, data: bytes | None, returned: bytes | None = None
    ) -> Violation | None:
        """For a completed piece, `returned` has zeros where `data` was not read."""
        read = self._find_read(subject)
        defect = get_defect(subject.content)
        if not self._state.heap[h.IS_LINEARIZABLE] and defect in (Defect.TORN, Defect.CORRUPT):
            data = data or self.mixed_bytes.get(subject.content)
            is_mix = self._may_be_legal_mix(subject, read, data)
            if is_mix and not self._is_lasting_mix(subject, read):
                self.mixed_count += read != 0
                if data is None:
                    self.admit_missing_bytes(subject.content, int(read != 0))
                else:
                    self._mark_mixed_versions(subject, read, returned or data)
                self._remember_mix(subject.content, data)
                return None
            self._state.outcomes.add_judged_bytes(subject.content)
        kind = classify_content(subject.content)
        if not self.admit_finding(subject.address, kind, subject.content):
            return None
        violation = self._create_violation(subject, kind, subject.content, read)
        violation.reader, violation.found_bytes = subject.operation, data
        self.merge_file_defect(violation)
        return violation

    def classify_illegal_outcome(self, subject: Subject, outcome: RecordKind) -> Violation | None:
        heap, stamp = self._state.heap, subject.operation
        if heap[h.IS_HISTORY_LOST]:
            return None
        is_refusal = outcome != RecordKind.WRITE_ACKNOWLEDGED
        kind, content = FindingKind.REFUSED_WRITE_APPLIED, stamp
        if outcome == RecordKind.WRITE_NOT_ISSUED:
            kind = FindingKind.FOREIGN_BLOCK
        version = h.look_up_node(heap, stamp, subject.address)
        if not is_refusal:
            kind, content = FindingKind.LOST_WRITE, heap.item(version + h.SUCCESSOR)
        if not self.admit_finding(subject.address, kind, content):
            return None
        violation = self._create_violation(subject, kind, content, read=0)
        violation.witness = stamp
        if is_refusal:
            others = {*violation.expected, *self._get_replaced_stamps(subject)} - {stamp}
            violation.expected = sorted(others)[:MAX_EXPECTED_STAMPS]
            if not heap[version + h.FLAGS] & h.OBSERVED:
                violation.found_bytes = b""
                if read := self.mixed_reads.get((subject.address, stamp)):
                    violation.reader, violation.read_begin = read.operation, read.begin
                    violation.found_bytes = self.mixed_bytes.get(read.content, b"")
        else:
            violation.expected = [stamp]
        return violation

    def apply_changed_read(self, subject: Subject) -> ContentChange | None:
        heap = self._state.heap
        changed_position = heap.item(subject.block + h.CHANGED)
        previous_content, first_begin = apply_changed_read(
            heap, subject.block, subject.content, subject.operation
        )
        if heap[h.IS_HISTORY_LOST]:
            return None
        version = h.look_up_node(heap, subject.content, subject.address)
        return ContentChange(
            position=heap.item(h.NOW),
            address=subject.address,
            content=subject.content,
            previous_content=previous_content,
            reader=subject.operation,
            read_begin=heap.item(self._find_read(subject) + h.BEGIN),
            first_begin=first_begin,
            changed_position=changed_position,
            is_unacknowledged=heap.item(version + h.FLAGS) & h.OUTCOME_MASK != h.ACKNOWLEDGED,
        )

    def _find_read(self, subject: Subject) -> int:
        return h.look_up_node(self._state.heap, ~subject.operation, subject.address)

    def _get_legal_stamps(self, address: int, read: int) -> list[int]:
        return self._state.export_states(np.array([address]), read).get_stamps(0)

    def _create_violation(
        self, subject: Subject, kind: FindingKind, content: int, read: int
    ) -> Violation:
        heap = self._state.heap
        return Violation(
            position=heap.item(h.NOW),
            address=subject.address,
            kind=kind,
            content=content,
            expected=sorted(self._get_legal_stamps(subject.address, read)[:MAX_EXPECTED_STAMPS]),
            reader=subject.operation if read else 0,
            read_begin=heap.item(read + h.BEGIN) if read else -1,
        )

    def _find_version(self, address: int, stamp: int) -> tuple[int, int, int] | None:
        """Return (node, flags, successor). The node is 0 if the version is retired."""
        heap = self._state.heap
        node = h.look_up_node(heap, stamp, address)
        if node:
            flags, successor = heap.item(node + h.FLAGS), heap.item(node + h.SUCCESSOR)
            if not flags & h.RETIRED:
                return node, flags, successor
            # Whether a retired version is still in the heap depends on evictions.
            return (0, flags, successor) if has_tombstone(flags) else None
        tombstone = self._state.outcomes.find_tombstone(address, stamp)
        return None if tombstone is None else (0, tombstone.flags, tombstone.successor)

    def _classify_version(
        self, subject: Subject, read: int
    ) -> tuple[FindingKind | None, int | None]:
        """Return the kind, or None if it is reported already, and the witness if it is known."""
        heap, stamp = self._state.heap, subject.content
        found = self._find_version(subject.address, stamp)
        if found is None:
            if self._may_have_been_issued(subject):
                return FindingKind.LOST_WRITE, None
            return FindingKind.FOREIGN_BLOCK, 0
        node, flags, successor = found
        if flags & h.NOT_ISSUED == h.NOT_ISSUED:
            return FindingKind.FOREIGN_BLOCK, 0
        if flags & h.OUTCOME_MASK == h.REFUSED:
            return FindingKind.REFUSED_WRITE_APPLIED, stamp
        if flags & (h.FENCED | h.OBSERVED) == h.FENCED:
            return FindingKind.LATE_WRITE, None

        # The write is lost if an acknowledged write is among its successors.
        begin, floor = heap[read + h.BEGIN], heap[read + h.READ_FLOOR]
        witness = successor
        visited = {stamp}
        while successor not in visited:
            is_revertible = heap[h.IS_LINEARIZABLE] and flags & h.REVERTIBLE
            if heap[node + h.APPLIED] < floor if node else not is_revertible:
                return FindingKind.LOST_WRITE, None
            if node and heap[node + h.EXPIRY] >= begin:
                break
            stamp = successor
            visited.add(stamp)
            found = self._find_version(subject.address, stamp)
            if found is None:
                return FindingKind.LOST_WRITE, None
            node, flags, successor = found
            is_acknowledged = flags & h.OUTCOME_MASK == h.ACKNOWLEDGED
            if is_acknowledged and (not node or heap[node + h.RETURNED_AT] < begin):
                return FindingKind.LOST_WRITE, stamp
        if flags & h.OUTCOME_MASK == h.REFUSED:
            return None, None  # the content is right, and the refused write was reported
        return FindingKind.REVERTED_WRITE, witness

    def _may_have_been_issued(self, subject: Subject) -> bool:
        heap = self._state.heap
        if subject.content == ZEROS:
            return True
        if subject.content == PREFILL_STAMP and self._state.prefill_begun:
            return bool(self._state.prefill_begun.contains(np.array([subject.address]))[0])
        writer_id, sequence = split_stamp(subject.content)
        writer = h.look_up_node(heap, writer_id, h.WRITER_ADDRESS)
        is_written = heap[subject.block + h.CHANGED] != h.BEFORE_ALL
        return bool(is_written and writer and sequence <= heap[writer + h.LAST_SEQUENCE])

    def _find_overwriting_stamp(self, address: int, violation: Violation) -> int:
        """Return the expected stamp with the latest intent among those applied before the read."""
        heap = self._state.heap
        nodes = [h.look_up_node(heap, stamp, address) for stamp in violation.expected]
        ranks = [
            (
                heap[node + h.APPLIED] < violation.read_begin,
                heap[node + h.FLAGS] & h.OUTCOME_MASK == h.ACKNOWLEDGED,
                heap.item(node + h.BEGIN),
                heap.item(node + h.KEY),
            )
            for node in nodes
        ]
        return max(ranks)[-1] if ranks else 0

    def _get_replaced_stamps(self, subject: Subject) -> list[int]:
        """Return the versions that expired because a read returned the subject's write."""
        heap, stamps = self._state.heap, []
        sentinel = subject.block + h.APPLIED_LIST
        link = heap[sentinel + h.NEXT]
        while link != sentinel:
            version = link - h.BLOCK_LINK
            if heap[version + h.SUCCESSOR] == subject.operation:
                stamps.append(heap.item(version + h.KEY))
            link = heap[link + h.NEXT]
        return stamps

    def _may_be_legal_mix(self, subject: Subject, read: int, data: bytes | None) -> bool:
        heap, block = self._state.heap, subject.block
        if heap[h.IS_HISTORY_LOST]:
            return data is None or self._has_valid_locations(subject.address, data)
        if read:
            has_changed = heap[block + h.LAST_WRITE_END] > heap[read + h.BEGIN]
        else:
            abandoned = self._state.outcomes.find_tombstone(subject.address, ~subject.operation)
            has_changed = heap[block + h.CHANGED] >= (abandoned.last_begin if abandoned else 0)
        if not (has_changed or heap[block + h.OPEN_COUNT] or heap[block + h.UNKNOWN_COUNT]):
            return False
        if data is None:
            return True
        if has_changed and not read:  # the versions that were legal may be retired
            return self._has_valid_locations(subject.address, data)
        stamps = self._get_legal_stamps(subject.address, read)
        if get_defect(subject.content) == Defect.TORN:
            # Among thousands of stamps some byte matches by chance, so compare whole sectors.
            return _get_sector_stamps(data) <= set(stamps)
        return is_mix_of(self._layout, subject.address, data, stamps)

    def _is_lasting_mix(self, subject: Subject, read: int) -> bool:
        """Return whether an earlier read returned the same mix, and no write call overlaps either.

        An unknown write may land at any time before its write fence, so one read may see a part of
        it. A second read that begins after the first has ended shows that the mix is stored.
        """
        heap, block = self._state.heap, subject.block
        if (
            not read
            or heap[h.IS_HISTORY_LOST]
            or heap[block + h.OPEN_COUNT]
            or heap[block + h.LAST_WRITE_END] > heap[read + h.BEGIN]
        ):
            return False
        for stamp in self._get_legal_stamps(subject.address, read):
            node = h.look_up_node(heap, stamp, subject.address)
            if can_land(heap.item(node + h.FLAGS)) and heap[node + h.RETURNED_AT] == h.BEFORE_ALL:
                return False
        first_end = self._state.outcomes.keep_first_value(
            subject.address, subject.content, heap.item(h.NOW)
        )
        return first_end < heap.item(read + h.BEGIN)

    def _has_valid_locations(self, address: int, data: bytes) -> bool:
        """Return whether the bytes that all stamps of the block share are correct or zero."""
        found, expected = (
            np.frombuffer(block, np.uint8).reshape(-1, SECTOR_SIZE)[:, :_STAMP_OFFSET]
            for block in (data, generate_block(self._layout, address, PREFILL_STAMP))
        )
        return bool(((found == expected) | (found == 0)).all())

    def _mark_mixed_versions(self, subject: Subject, read: int, data: bytes) -> None:
        """Mark the unacknowledged writes in the legal mix `data`, whose refusal is a violation."""
        heap, address, versions = self._state.heap, subject.address, {}
        stamps = set(self._get_legal_stamps(address, read))
        if get_defect(subject.content) == Defect.TORN:
            stamps &= _get_sector_stamps(data)
        for stamp in stamps:
            version = h.look_up_node(heap, stamp, address)
            flags = heap.item(version + h.FLAGS)
            if flags & h.OUTCOME_MASK <= h.UNKNOWN and not flags & h.PARTLY_OBSERVED:
                versions[stamp] = version
        begin = heap.item(read + h.BEGIN) if read else -1
        for stamp in find_contained_stamps(self._layout, address, data, versions):
            mark_partly_observed(heap, subject.block, versions[stamp])
            self.mixed_reads[address, stamp] = MixedRead(
                address, stamp, subject.operation, begin, subject.content
            )
            if len(self.mixed_reads) > _MAX_MIXED_READS:
                del self.mixed_reads[next(iter(self.mixed_reads))]

    def _remember_mix(self, content: int, data: bytes | None) -> None:
        if data is not None:
            self.mixed_bytes[content] = data
            if len(self.mixed_bytes) * len(data) > _MAX_MIXED_BYTES:
                del self.mixed_bytes[evicted := next(iter(self.mixed_bytes))]
                self._state.outcomes.add_judged_bytes(evicted)


def _get_sector_stamps(data: bytes) -> set[int]:
    return set(np.frombuffer(data, "<i8")[_STAMP_OFFSET // 8 :: SECTOR_SIZE // 8].tolist())
