"""A client's handle on its spool."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import SEQUENCE_MASK, make_stamp
from stamphunt.model.records import RecordKind
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import MIB
from stamphunt.runtime.disk import replace_file
from stamphunt.workload.requests import NEVER
from stamphunt.workload.spool import client_kernels, layout
from stamphunt.workload.spool.file import SpoolFile, get_payload_path
from stamphunt.workload.spool.payloads import store_payload

logger = logging.getLogger(__name__)

_MAX_UNCONFIRMED_PAYLOAD_BYTES = MIB
_MAX_BATCH_CALLS = 2048
# The margin covers the requests that the relay plans until the client has exited.
MAX_SEQUENCE = SEQUENCE_MASK - (1 << 36)


class InvalidBlock(NamedTuple):
    sequence: int  # of the read
    address: int
    data: ByteArray


class SpoolWriter:
    """Invariant: the event ring has space for every event that has been reserved."""

    def __init__(self, spec: RunSpec, directory: Path, writer: int) -> None:
        self.writer = writer
        self._directory = directory
        self._file, self._shared_revision = SpoolFile.create_for_client(spec, directory, writer)
        self._arrays = self._file.arrays
        self._handle = self._file.handle
        self.header = self._arrays.header
        self._cursor = client_kernels.create_cursor(self._arrays)
        self._max_calls = min(len(self._arrays.slots), _MAX_BATCH_CALLS)
        self._table = np.zeros((client_kernels.FIELD_COUNT, self._max_calls + 1), np.int64)
        self.unreserved_count = len(self._arrays.events)
        self._payload_bytes = 0
        self._last_payload_index = 0  # the event that owns the last payload has at most this index
        self._retained_row_count = 0  # payload rows that may replace a file
        self._used_row_count = 0
        self._last_odd_sequence = -1

    def count_free_events(self) -> int:
        confirmed_count = self.header.item(layout.CONFIRMED_EVENT_COUNT)
        if self._payload_bytes > _MAX_UNCONFIRMED_PAYLOAD_BYTES or self._retained_row_count:
            if confirmed_count <= self._last_payload_index:
                return 0
            self._payload_bytes = self._retained_row_count = 0
        return self.unreserved_count - self.header.item(layout.EVENT_COUNT) + confirmed_count

    def reserve_events(self, event_count: int) -> None:
        """A negative `event_count` ends a reservation."""
        self.unreserved_count -= event_count

    def start_calls(
        self, now: int, due_by: int, max_calls: int, max_blocks: int
    ) -> tuple[Int64Array | None, int, int]:
        """Like `client_kernels.start_calls`, with the call table in place of the count."""
        sequence = max(self.header.item(layout.NEXT_SCHEDULED_SEQUENCE), self._last_odd_sequence)
        if sequence > MAX_SEQUENCE:
            raise OverflowError(
                f"writer={self.writer} has reached {sequence=}, so its client needs a new writer ID"
            )
        max_calls = min(max_calls, self._max_calls)
        count, peer_due_at, next_due_at = client_kernels.start_calls(
            self._handle, self._cursor, now, due_by, max_calls, max_blocks, self._table
        )
        if not count:
            return None, 0, next_due_at
        self.header[layout.REVISION] = revision = self._shared_revision[0] + 1
        self._shared_revision[0] = revision
        return self._table[:, : count + 1].copy(), peer_due_at, next_due_at

    def record_outcomes(
        self,
        table: Int64Array,
        columns: Int64Array,
        statuses: ByteArray,
        contents: Int64Array,
        is_late: bool,
        now: int,
    ) -> tuple[bool, bool]:
        """Return whether a write's outcome is unknown, and whether a request has a next call."""
        return client_kernels.record_outcomes(
            self._handle, self._cursor, table, columns, statuses, contents, is_late, now
        )

    def record_timeouts(self, table: Int64Array) -> None:
        client_kernels.record_timeouts(self._handle, self._cursor, table, read_raw_time())

    def allocate_odd_sequence(self, call_sequence: int) -> int:
        """Return a new sequence for a read that is a part of the call with `call_sequence`."""
        self._last_odd_sequence = max(self._last_odd_sequence + 2, call_sequence + 1)
        return self._last_odd_sequence

    def record_event(
        self,
        kind: RecordKind,
        sequence: int,
        issued_at: int,
        blocks: range,
        content: int = 0,
        completed_at: int = 0,
    ) -> None:
        """Record something that ends no call. `completed_at=0` is the present time."""
        completed_at = completed_at or read_raw_time()
        call = layout.CallDetails(sequence, issued_at, issued_at, completed_at, True)
        client_kernels.record_event(
            self._handle, call, kind.value, blocks.start, blocks.stop, content
        )

    @contextlib.contextmanager
    def hold_events(self) -> Iterator[None]:
        """Keep the relay from shipping the events of the block, unless the client dies in it."""
        self.header[layout.SHIPPABLE_END] = self.header[layout.EVENT_COUNT]
        yield
        self.header[layout.SHIPPABLE_END] = NEVER

    def copy_payloads(self, blocks: list[InvalidBlock]) -> None:
        """Fill the free payload rows from `blocks`. Call it before their reads are recorded."""
        rows = self._file.payloads[self._retained_row_count :]
        for row, (sequence, address, data) in zip(rows, blocks, strict=False):
            store_payload(row, make_stamp(self.writer, sequence), address, data)
        self._used_row_count = self._retained_row_count + min(len(rows), len(blocks))

    def save_payload(self, sequence: int, address: int, data: bytes) -> None:
        """Call it within `hold_events`, after the read's outcome was recorded."""
        path = get_payload_path(self._directory, make_stamp(self.writer, sequence), address)
        self._payload_bytes += len(data)
        self._last_payload_index = self.header.item(layout.EVENT_COUNT) - 1
        retained_count, self._retained_row_count = self._retained_row_count, self._used_row_count
        try:
            replace_file(path, data, durable=False)
        except OSError as error:
            logger.error("cannot write the payload file of an invalid read: %s", error)
        else:
            self._retained_row_count = retained_count

    def void_sequences(self, last_sequence: int) -> None:
        """Start no further call up to `last_sequence`, because a store may fence them together."""
        fenced = client_kernels.FENCED_SEQUENCE
        self._cursor[fenced] = max(self._cursor[fenced], last_sequence)

    def set_cpu_bound(self, is_cpu_bound: bool) -> None:
        self.header[layout.IS_CPU_BOUND] = is_cpu_bound

    def set_overdue_calls(self, call_count: int, is_blocked: bool) -> None:
        self.header[layout.OVERDUE_CALL_COUNT] = call_count
        self.header[layout.IS_BLOCKED] = is_blocked

    def set_oldest_timeout(self, timed_out_at: int) -> None:
        self.header[layout.OLDEST_TIMEOUT_AT] = timed_out_at

    def close(self) -> None:
        """The relay then takes the spool over, so nothing may be recorded afterwards."""
        self._file.close()
