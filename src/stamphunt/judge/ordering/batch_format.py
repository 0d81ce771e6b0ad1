"""The layout of a host's batch in the log. Every part is one 32-byte record.

    BATCH, EXCHANGE..., then for each client record: [TIMES], the record, [PAYLOAD...]

WRITE_INTENT and WRITE_NOT_ISSUED have no TIMES. A batch has the exchanges that its own times need,
and a payload ends it. So the times of any record follow from the LOOKBACK_RECORDS before it. An
append has any number of batches, and usually ends with a WATERMARK.
"""

from typing import NamedTuple

import numpy as np

from stamphunt.model.arrays import RecordArray
from stamphunt.model.records import RECORD_DTYPE

MAX_BATCH_ENTRIES = 128  # client records
MAX_BATCH_EXCHANGES = 64
LOOKBACK_RECORDS = 1 + MAX_BATCH_EXCHANGES + 2 * MAX_BATCH_ENTRIES


def _create_dtype(*names: str) -> "np.dtype[np.void]":
    """Return RECORD_DTYPE with `names` for the five fields before `kind` and `flags`."""
    formats = [field[1] for field in RECORD_DTYPE.descr]
    return np.dtype(list(zip((*names, "kind", "flags"), formats, strict=True)), align=True)


# `encoded_at` is a reference time after every time in the append, or 0 if it has only intents.
# `spool_id` changes when the host has lost its spool. `length` counts records, with the BATCH.
BATCH_DTYPE = _create_dtype("encoded_at", "spool_id", "clock_id", "length", "host")
# Every call of the host that began before the reference time `watermark` has an earlier record.
WATERMARK_DTYPE = _create_dtype("encoded_at", "spool_id", "watermark", "is_last", "host")
EXCHANGE_DTYPE = _create_dtype("sent_at", "reference_time", "received_at", "epoch", "is_exact")
# Nanoseconds on the batch's clock. Adding `unix_offset` gives the wall clock, for display only.
TIMES_DTYPE = _create_dtype("issued_at", "completed_at", "unix_offset", "unused_1", "unused_2")


class LogView(NamedTuple):
    """The same records under each layout."""

    records: RecordArray
    batches: RecordArray
    watermarks: RecordArray
    exchanges: RecordArray
    times: RecordArray


def view_log(records: RecordArray) -> LogView:
    records = np.require(records, RECORD_DTYPE, ["C", "A", "W"])
    dtypes = RECORD_DTYPE, BATCH_DTYPE, WATERMARK_DTYPE, EXCHANGE_DTYPE, TIMES_DTYPE
    return LogView(*(records.view(dtype) for dtype in dtypes))
