"""The notes that hold the table of findings."""

import numpy as np
import zstandard

from stamphunt.findings.notes import decode_note
from stamphunt.findings.table import concatenate_tables
from stamphunt.judge.protocol import EventRequest
from stamphunt.transport.codec import ENCODER


def decode_counted_finding(kind, source, content):
    """Return the table of a note of format 2 with one finding beyond the limit on details."""
    arrays = {"addresses": np.array([7]), "contents": np.array([content])}
    note = {"findings": [], "brief": [{"kind": kind, "source": source, "servers": [], **arrays}]}
    return decode_note(zstandard.compress(ENCODER.encode(note))).table


async def read_journaled_table(history):
    """Return the rows of all notes, shard by shard."""
    tables = []
    for shard, position in enumerate(await history.wait_for_judges()):
        batch = await history.get_events(EventRequest(shard, 0, position, True, 0.0))
        assert batch.complete_position >= position
        tables += [decode_note(event.data).table for event in batch.events]
    return concatenate_tables(tables)
