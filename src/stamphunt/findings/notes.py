"""The table of findings and its sample, as payloads of NOTE records.

A finding goes to the shard of its block, so equal findings have an order, and every reader of the
log keeps the same one.
"""

from collections.abc import Iterator, Mapping

import numpy as np
import zstandard
from msgspec import Struct

from stamphunt.findings.table import (
    FindingFacts,
    FindingTable,
    concatenate_tables,
    list_other_kinds,
)
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.findings import Finding, FindingKind, FindingSource
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    RecordKind,
    encode_payload,
    make_control_record,
)
from stamphunt.model.run import HISTORY_FORMAT_VERSION
from stamphunt.model.signature import Signature
from stamphunt.transport.codec import ENCODER, create_decoder

_NOTE_BYTES = 256 << 10
_ROW_BYTES = 16
_FACTS_BYTES = 128  # compressed


class FindingNote(Struct, kw_only=True):
    format_version: int = HISTORY_FORMAT_VERSION
    table: FindingTable
    samples: dict[int, Finding] = {}  # by row
    # This note and the earlier ones account for the shard's violations before this position.
    handled_position: int = 0
    # Of format 2: the blocks and contents of investigated violations that have no row.
    duplicates: list[tuple[int, int]] = []


class _CountedFindings(Struct):
    """Findings with one cause that a note of format 2 has without details."""

    kind: FindingKind
    source: FindingSource
    servers: list[str]
    addresses: Int64Array
    contents: Int64Array
    may_be_lost: bool = False
    is_duplicate: bool = False
    recurrence: int = 0
    continuation_index: int | None = None

    def create_table(self) -> FindingTable:
        facts = [
            FindingFacts(
                Signature(
                    kind=self.kind, source=self.source, wrong_replica_count=len(self.servers)
                ),
                tuple(sorted(self.servers)),
                list_other_kinds(self.kind, self.source, self.may_be_lost, is_written),
                recurrence=self.recurrence,
                continuation_index=self.continuation_index,
            )
            for is_written in (False, True)
        ]
        indexes = (self.contents > PREFILL_STAMP).astype(np.int64)
        return FindingTable(facts, indexes, self.addresses, self.contents)


class _StoredNote(FindingNote, kw_only=True):
    """A note of any format. Until format 2, it had `findings` and `brief` in place of a table."""

    table: FindingTable | None = None  # type: ignore[assignment]
    findings: list[Finding] = []
    brief: list[_CountedFindings] = []


_DECODER = create_decoder(_StoredNote)


def compress_note(note: FindingNote) -> bytes:
    return zstandard.compress(ENCODER.encode(note), 1)


def encode_note(note: FindingNote) -> RecordArray:
    owner = make_control_record(RecordKind.NOTE)
    owner["flags"] = FLAG_HAS_PAYLOAD
    payload = encode_payload(compress_note(note))
    return np.concatenate((owner, payload), dtype=owner.dtype)


def decode_note(data: bytes) -> FindingNote:
    note = _DECODER.decode(zstandard.decompress(data))
    if note.table is None:
        tables = [item.create_table() for item in note.brief if not item.is_duplicate]
        note.table = concatenate_tables([FindingTable.from_findings(note.findings), *tables])
        note.samples = dict(enumerate(note.findings))
        for item in (item for item in note.brief if item.is_duplicate):
            note.duplicates += zip(item.addresses.tolist(), item.contents.tolist(), strict=True)
    return note


def split_into_notes(
    table: FindingTable, samples: Mapping[int, Finding], rows: Int64Array
) -> Iterator[FindingNote]:
    """Yield `rows` in small notes, which do not delay the intents that are appended after them."""
    sizes = np.full(len(rows), _ROW_BYTES)
    sizes[np.unique(table.facts_indexes[rows], return_index=True)[1]] += _FACTS_BYTES
    is_sampled = np.isin(rows, list(samples))
    sizes[is_sampled] += np.array(
        [2 * len(samples[row].found_bytes) + 2048 for row in rows[is_sampled].tolist()], np.int64
    )
    numbers = (np.cumsum(sizes) - sizes) // _NOTE_BYTES
    for part in np.split(np.arange(len(rows)), np.flatnonzero(np.diff(numbers)) + 1):
        if len(part):
            indexes = np.flatnonzero(is_sampled[part]).tolist()
            yield FindingNote(
                table=table.select_rows(rows[part]),
                samples={index: samples[rows.item(part[index])] for index in indexes},
            )
