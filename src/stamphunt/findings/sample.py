"""Decides which findings keep their bytes and operations. No verdict depends on that."""

from collections import Counter
from collections.abc import Hashable
from typing import NamedTuple

from stamphunt.findings.waivers import WaiverState
from stamphunt.model.layout import Layout
from stamphunt.model.signature import Signature

MAX_DETAILED_FINDINGS = 10_000
_MAX_DETAIL_BYTES = 256 << 20
_SHARED_FRACTION = 0.9  # the rest is for the first findings of each class
_WAIVED_FRACTION = 0.5
_RESERVED_PER_CLASS = 5


class SampleClass(NamedTuple):
    signature: Signature
    state: WaiverState
    servers: tuple[str, ...]  # the replicas that were wrong

    def list_counters(self) -> list[Hashable]:
        """Return the keys of all findings, those of the state, the signature, and the class."""
        return [None, self.state == WaiverState.WAIVED, (self.signature, self.state), self]


class SampleBudget:
    """The first finding of each signature and waiver state is admitted beyond every limit.

    The writer of a journal admits findings before it appends them, and readers keep all that it
    admitted. So the sample does not depend on the order of the shards.
    """

    def __init__(self, layout: Layout) -> None:
        # A finding holds the bytes found, and possibly other bytes of each replica.
        finding_bytes = 2 * layout.block_size + (16 << 10)
        self._capacity = min(MAX_DETAILED_FINDINGS, _MAX_DETAIL_BYTES // finding_bytes)
        self._admitted_counts: Counter[Hashable] = Counter()
        self._kept_counts: Counter[Hashable] = Counter()

    def admit_findings(self, sample_class: SampleClass, count: int) -> int:
        """Reserve capacity for up to `count` findings, and return for how many."""
        keys = sample_class.list_counters()
        used = [max(self._admitted_counts[key], self._kept_counts[key]) for key in keys]
        total_count, state_count, signature_count, class_count = used
        shared = int(self._capacity * _SHARED_FRACTION) - total_count
        if sample_class.state == WaiverState.WAIVED:
            shared = min(shared, int(self._capacity * _WAIVED_FRACTION) - state_count)
        reserved = min(_RESERVED_PER_CLASS - class_count, self._capacity - total_count)
        count = min(count, max(shared, reserved, int(not signature_count)))
        for key, used_count in zip(keys, used, strict=True):
            self._admitted_counts[key] = used_count + count
        return count

    def keep_finding(self, sample_class: SampleClass) -> None:
        self._kept_counts.update(sample_class.list_counters())

    def release_finding(self, sample_class: SampleClass) -> None:
        self._kept_counts.subtract(sample_class.list_counters())
        self._admitted_counts.subtract(sample_class.list_counters())
