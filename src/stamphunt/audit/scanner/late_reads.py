"""Keeps each reply of the read-back on its client host, until the coordinator has judged it.

The coordinator releases the replies of a scan whose result it has merged. The others, such as late
ones and those of a scan that a crash has cut short, are judged at the end of the audit.
"""

import contextlib
import secrets
import time
from collections import defaultdict, deque
from pathlib import Path

from msgspec import Struct, structs

from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.codec import ENCODER, create_decoder
from stamphunt.transport.method import Method

_SUFFIX = ".replies"
_LENGTH_BYTES = 4
_MAX_REPLY_BYTES = 1 << 20
_MAX_READS_PER_REPLY = 256


class LateRead(Struct, array_like=True):
    """The reply to one request, or a short reply."""

    client_index: int
    start_position: int  # a reference time before the request
    addresses: Int64Array
    contents: Int64Array
    invalid_bytes: dict[int, bytes]  # by address: a block, or the payload of a piece
    file_defects: dict[int, int]  # content IDs, by address


class LateReads(Struct, array_like=True):
    token: str = ""
    reads: list[LateRead] = []
    awaits_replies: bool = False  # to abandoned requests, so more reads may follow


# Served by `bulk-N`. The first removes the reads that had the given token, and returns others.
EXCHANGE_LATE_READS: Method[str, LateReads] = Method("audit.exchange_late_reads", str, LateReads)
RELEASE_READS: Method[str, None] = Method("audit.release_reads", str, None)  # takes a scan ID
_DECODER = create_decoder(LateRead)


class LateReadSpool:
    """One file of length-prefixed records per scan. It survives the process, not its machine."""

    def __init__(self, context: NodeContext) -> None:
        self._directory = context.disk.directory
        self._offsets = dict.fromkeys(sorted(self._directory.glob(f"*{_SUFFIX}")), 0)  # to read at
        self._unsaved: defaultdict[Path, deque[LateRead]] = defaultdict(deque)  # after an error
        self._unconfirmed = LateReads()
        self._abandoned: list[tuple[float, BoolArray]] = []  # see `expect_replies`
        self._attempt_ids: defaultdict[str, list[str]] = defaultdict(list)  # by scan ID
        context.network.register(EXCHANGE_LATE_READS, lambda token, _: self._exchange_reads(token))
        context.network.register(RELEASE_READS, lambda scan_id, _: self._release_scan(scan_id))

    def begin_attempt(self, scan_id: str) -> str:
        """Return a new ID for `add_read`. A retry after a lost reply repeats `scan_id`."""
        attempt_id = secrets.token_hex(8)
        if scan_id:
            self._attempt_ids[scan_id].append(attempt_id)
        return attempt_id

    def add_read(self, attempt_id: str, read: LateRead) -> None:
        path, data = self._get_path(attempt_id), ENCODER.encode(read)
        self._offsets.setdefault(path, 0)
        if path not in self._unsaved:  # otherwise the file may end with a partial record
            with contextlib.suppress(OSError), path.open("ab") as stream:
                stream.write(len(data).to_bytes(_LENGTH_BYTES, "little") + data)
                stream.flush()
                return
        self._unsaved[path].append(read)

    def expect_replies(self, is_complete: BoolArray, timeout: float) -> None:
        """Make the coordinator wait until all of `is_complete` is set, for at most `timeout`."""
        self._abandoned.append((time.monotonic() + timeout, is_complete))

    def _get_path(self, attempt_id: str) -> Path:
        return self._directory / f"{attempt_id}{_SUFFIX}"

    def _release_scan(self, scan_id: str) -> None:
        """Of several attempts, the coordinator has merged only one, so all of them stay."""
        if len(attempt_ids := self._attempt_ids.pop(scan_id, [])) == 1:
            self._remove_reads(self._get_path(attempt_ids[0]))

    def _remove_reads(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        self._offsets.pop(path, None)
        self._unsaved.pop(path, None)

    def _exchange_reads(self, judged_token: str) -> LateReads:
        if judged_token == self._unconfirmed.token:
            self._unconfirmed = LateReads()
        while self._offsets and not self._unconfirmed.reads:
            if reads := self._take_reads(path := next(iter(self._offsets))):
                self._unconfirmed = LateReads(secrets.token_hex(8), reads)
            else:
                self._remove_reads(path)
        self._abandoned = [
            (deadline, is_complete)
            for deadline, is_complete in self._abandoned
            if time.monotonic() < deadline and not is_complete.all()
        ]
        return structs.replace(self._unconfirmed, awaits_replies=bool(self._abandoned))

    def _take_reads(self, path: Path) -> list[LateRead]:
        if unsaved := self._unsaved.get(path):
            return [unsaved.popleft()]
        reads: list[LateRead] = []
        with contextlib.suppress(FileNotFoundError), path.open("rb") as stream:
            start = end = stream.seek(self._offsets[path])
            while end - start < _MAX_REPLY_BYTES and len(reads) < _MAX_READS_PER_REPLY:
                length = int.from_bytes(stream.read(_LENGTH_BYTES), "little")
                if not length or len(data := stream.read(length)) < length:
                    break
                reads.append(_DECODER.decode(data))
                end = stream.tell()
            self._offsets[path] = end
        return reads
