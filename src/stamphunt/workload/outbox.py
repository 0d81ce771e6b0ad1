"""A client's records, from their creation until the relay confirms that they are durable."""

import time
from collections import deque

import numpy as np

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_DTYPE, RECORD_SIZE, RecordKind
from stamphunt.transport.connection import Connection
from stamphunt.workload.messages import SUBMIT, Submission
from stamphunt.workload.record_kernels import append_begins, append_range, create_writer_state

_MAX_SUBMISSION_BYTES = 1 << 20
_MAX_UNCONFIRMED_BYTES = 4 << 20
_MAX_SILENT_SUBMISSIONS = 64


class Outbox:
    """Invariant: records are sent in the order of their numbers, on every connection.

    A new connection starts at the first unconfirmed submission, so a shard's log has no gap.
    """

    def __init__(self, layout: Layout, writer: int) -> None:
        self.writer_state = create_writer_state(layout, writer)
        self._scratch: RecordArray = np.empty(0, RECORD_DTYPE)
        self._scratch_bytes = memoryview(b"")
        self._connection: Connection | None = None
        self._unconfirmed: deque[Submission] = deque()
        self._unconfirmed_bytes = 0
        self._open: Submission | None = None
        self._parts: list[bytes] = []
        self._open_bytes = 0
        self._last_number = 0
        self.confirmed_number = 0

    @property
    def is_full(self) -> bool:
        """Whether new operations must wait. Outcomes are always accepted."""
        return self._unconfirmed_bytes > _MAX_UNCONFIRMED_BYTES

    def attach(self, connection: Connection) -> None:
        self._connection = connection
        for submission in self._unconfirmed:
            connection.notify(SUBMIT, submission)

    def confirm(self, number: int) -> None:
        self.confirmed_number = max(self.confirmed_number, number)
        while self._unconfirmed and self._unconfirmed[0].number <= number:
            self._unconfirmed_bytes -= len(self._unconfirmed.popleft().records)

    def get_submission(self) -> Submission:
        """Return the submission that the next `flush` sends."""
        if self._open is None:
            self._last_number += 1
            self._open = Submission(
                number=self._last_number, records=b"", created_at=time.monotonic()
            )
        return self._open

    def get_scratch(self, record_count: int) -> RecordArray:
        """Return an array for a kernel's records. It is valid until the next addition."""
        if record_count > len(self._scratch):
            self._scratch = np.empty(2 * record_count, RECORD_DTYPE)
            self._scratch_bytes = self._scratch.view(np.uint8).data
        return self._scratch

    def add_scratch(self, start: int, end: int, payload: bytes = b"") -> Submission:
        """Add scratch records [start, end) and the last one's payload, to one submission."""
        if self._open_bytes > _MAX_SUBMISSION_BYTES:
            self.flush()
        part = self._scratch_bytes[start * RECORD_SIZE : end * RECORD_SIZE].tobytes() + payload
        self._parts.append(part)
        self._open_bytes += len(part)
        self._unconfirmed_bytes += len(part)
        return self.get_submission()

    def add_begins(self, table: Int64Array, request_count: int, block_count: int) -> int:
        """Return the number of the submission whose confirmation permits the requests."""
        records = self.get_scratch(block_count)
        record_count = append_begins(self.writer_state, records, table, request_count)
        submission = self.add_scratch(0, record_count)
        submission.has_begins = submission.needs_confirmation = True
        return submission.number

    def add_range(self, kind: RecordKind, address: int, block_count: int, sequence: int) -> None:
        records = self.get_scratch(block_count)
        record_count = append_range(
            self.writer_state, records, 0, kind.value, address, block_count, sequence, 0
        )
        self.add_scratch(0, record_count)

    def flush(self) -> None:
        submission = self._open
        if submission is None:
            return
        submission.records = b"".join(self._parts)
        if self.is_full or len(self._unconfirmed) >= _MAX_SILENT_SUBMISSIONS:
            submission.needs_confirmation = True
        self._open, self._parts, self._open_bytes = None, [], 0
        self._unconfirmed.append(submission)
        if self._connection is not None:
            self._connection.notify(SUBMIT, submission)
