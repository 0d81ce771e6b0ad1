"""The table of findings: one row per observation, with all that waivers and signatures need.

Rows with equal facts share them, so a row takes 24 bytes. Nothing here depends on a waiver.
"""

from collections.abc import Callable, Hashable, Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import Struct, structs
from xxhash import xxh3_64_intdigest

from stamphunt.findings.attribution import attribute_actions
from stamphunt.findings.signatures import compute_signature, list_last_sequence
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, PREFILL_STAMP
from stamphunt.model.findings import (
    FILE_KINDS,
    STALE_KINDS,
    WRITE_KINDS,
    Finding,
    FindingKind,
    FindingSource,
    Stamp,
)
from stamphunt.model.signature import Signature
from stamphunt.transport.codec import ENCODER

Key = TypeVar("Key", bound=Hashable)

_POSSIBLE_LOSS_KINDS = (FindingKind.STALE_READ, FindingKind.REPLICA_MISMATCH)


class AuditStage(IntEnum):
    """When a row was reported. A row of a later stage shows that the damage is still there."""

    EARLIER_VERIFICATION = -1  # that of the files which a continuation takes over
    LOAD = 0
    FINAL_AUDIT = 1
    LAST_COMPARISON = 2


class ScriptFacts(Struct, frozen=True, array_like=True):
    """Identifies the damage of a scripted file. The fields are those of `ScriptEvidence`."""

    copy_digests: tuple[int, ...]
    reply_digests: tuple[int, ...]


class FindingFacts(Struct, frozen=True, array_like=True):
    """What a finding says, apart from its block and content. Add fields only at the end."""

    signature: Signature
    servers: tuple[str, ...] = ()  # the replicas that were wrong, sorted
    other_kinds: tuple[FindingKind, ...] = ()  # that the evidence does not rule out
    staleness_seconds: float | None = None
    text: str = ""  # the summary and the script's steps, joined by "; "
    is_text_complete: bool = False  # False if the bytes that it would describe were not kept
    # The actions of the faults that may have caused it. None in a note of format 2 without details.
    actions: tuple[str, ...] | None = None
    unproven_actions: tuple[str, ...] = ()  # whose faults may have missed the data
    inherited_actions: tuple[str, ...] = ()  # this and the following fields are as in Finding
    expected_stamps: tuple[Stamp, ...] = ()
    recurrence: int = 0
    continuation_index: int | None = None
    sequence_event_ids: tuple[str, ...] = ()  # of `list_last_sequence`
    script: ScriptFacts | None = None
    ordering_staleness_seconds: float | None = None
    correct_servers: tuple[str, ...] = ()  # sorted
    audit_stage: AuditStage = AuditStage.LOAD

    @property
    def kind(self) -> FindingKind:
        return self.signature.kind

    @property
    def source(self) -> FindingSource:
        return self.signature.source

    def check_action(self, action: str) -> bool | None:
        """Return whether a fault with `action` may have caused the finding. None means unknown."""
        if action in (*self.inherited_actions, *(self.actions or ())):
            return True
        return None if self.actions is None or action in self.unproven_actions else False


class FindingRow(NamedTuple):
    facts: FindingFacts
    address: int
    content: int


class FindingTable(Struct):
    facts: list[FindingFacts]
    facts_indexes: Int64Array  # by row, like the other arrays
    addresses: Int64Array
    contents: Int64Array

    def __len__(self) -> int:
        return len(self.addresses)

    @classmethod
    def from_findings(cls, findings: Sequence[Finding]) -> "FindingTable":
        return cls(
            list(map(extract_facts, findings)),
            np.arange(len(findings)),
            np.array([finding.address for finding in findings], np.int64),
            np.array([finding.content for finding in findings], np.int64),
        )

    @classmethod
    def from_facts(
        cls, facts: FindingFacts, addresses: Int64Array, contents: Int64Array
    ) -> "FindingTable":
        return cls([facts], np.zeros(len(addresses), np.int64), addresses, contents)

    def iterate_rows(self) -> Iterator[FindingRow]:
        facts = map(self.facts.__getitem__, self.facts_indexes.tolist())
        return map(FindingRow, facts, self.addresses.tolist(), self.contents.tolist())

    def get_facts(self, row: int) -> FindingFacts:
        return self.facts[self.facts_indexes.item(row)]

    def select_rows(self, rows: Int64Array | BoolArray) -> "FindingTable":
        used, indexes = np.unique(self.facts_indexes[rows], return_inverse=True)
        facts = [self.facts[index] for index in used.tolist()]
        return FindingTable(facts, indexes, self.addresses[rows], self.contents[rows])

    def group_rows(self, get_key: Callable[[FindingFacts], Key]) -> dict[Key, Int64Array]:
        """Return the ascending rows of each key that has some, in the order of `facts`."""
        numbers: dict[Key, int] = {}
        by_facts = [numbers.setdefault(get_key(item), len(numbers)) for item in self.facts]
        by_row = np.array(by_facts, np.int64)[self.facts_indexes]
        order = np.argsort(by_row, kind="stable")
        groups = np.split(order, by_row[order].searchsorted(np.arange(1, len(numbers))))
        return {key: rows for key, rows in zip(numbers, groups, strict=False) if len(rows)}

    def replace_facts(
        self, variants: Int64Array, create_facts: Callable[[int, int], FindingFacts]
    ) -> "FindingTable":
        """Give each row `create_facts(its index in facts, its item of variants)`."""
        keys, indexes = np.unique(self.facts_indexes << 32 | variants, return_inverse=True)
        facts = [create_facts(*divmod(key, 1 << 32)) for key in keys.tolist()]
        return structs.replace(self, facts=facts, facts_indexes=indexes)

    def compute_observation_ids(self) -> Int64Array:
        """Return IDs that are equal for rows with the same content and facts."""
        digests = np.array([xxh3_64_intdigest(ENCODER.encode(item)) for item in self.facts], "u8")
        ids: Int64Array = self.contents ^ digests.view(np.int64)[self.facts_indexes]
        return ids


def concatenate_tables(tables: Sequence[FindingTable]) -> FindingTable:
    facts: list[FindingFacts] = []
    columns = [(np.zeros(0, np.int64),) * 3]
    for table in tables:
        columns.append((table.facts_indexes + len(facts), table.addresses, table.contents))
        facts += table.facts
    return FindingTable(facts, *map(np.concatenate, zip(*columns, strict=True)))


def list_other_kinds(
    kind: FindingKind, source: FindingSource, may_be_lost: bool, lacks_write: bool
) -> tuple[FindingKind, ...]:
    """`lacks_write` says that the content is a client's stamp, and its write is not known.

    The judge tells WRITE_KINDS from STALE_KINDS itself. The audit needs that write.
    """
    if may_be_lost and kind in _POSSIBLE_LOSS_KINDS:
        return (FindingKind.LOST_WRITE,)
    return WRITE_KINDS if lacks_write and source != "read" and kind in STALE_KINDS else ()


def extract_facts(finding: Finding) -> FindingFacts:
    script, events = finding.script, list_last_sequence(finding)
    actions, steps = attribute_actions(finding), script.steps if script else []
    lacks_write = finding.content > PREFILL_STAMP and not finding.operations
    needs_bytes = finding.content < MISSING and finding.kind not in FILE_KINDS and not script
    return FindingFacts(
        signature=compute_signature(finding, events),
        servers=tuple(sorted(finding.list_wrong_servers())),
        other_kinds=list_other_kinds(
            finding.kind, finding.source, finding.may_be_lost, lacks_write
        ),
        staleness_seconds=finding.staleness_seconds,
        text="; ".join([finding.summary, *(step.action for step in steps)]),
        is_text_complete=finding.source == "read" or bool(finding.found_bytes) or not needs_bytes,
        actions=tuple(name for name, is_proven in actions.items() if is_proven),
        unproven_actions=tuple(name for name, is_proven in actions.items() if not is_proven),
        inherited_actions=tuple(finding.inherited_actions),
        expected_stamps=tuple(finding.expected_stamps),
        recurrence=finding.recurrence,
        continuation_index=finding.continuation_index,
        sequence_event_ids=tuple(event.id for event in events),
        script=ScriptFacts(tuple(script.copy_digests), tuple(script.reply_digests))
        if script
        else None,
        ordering_staleness_seconds=finding.ordering_staleness_seconds,
        correct_servers=tuple(sorted(i.server for i in finding.replicas if i.state == "correct")),
    )
