"""The violations and notes of one shard in position order, on disk but for the newest."""

import bisect
import itertools
from collections.abc import Iterator, Sequence
from operator import attrgetter

import zstandard
from msgspec import msgpack

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.failure_guard import FailureGuard
from stamphunt.judge.protocol import RangeFile
from stamphunt.judge.results import ContentChange, Event, Note

_FILE_BYTES = 2 << 20
_PAGE_BYTES = 16 << 20
_DECODER = msgpack.Decoder(list[Event])


def _estimate_size(event: Event) -> int:
    if isinstance(event, Note):
        return 64 + len(event.data)
    if isinstance(event, ContentChange):
        return 64
    return 64 + 9 * len(event.expected) + len(event.found_bytes or b"")


def count_page_events(events: list[Event]) -> int:
    """Return the length of the first part of `events` that fits well into one message."""
    starts = list(itertools.accumulate(map(_estimate_size, events), initial=0))
    return min(bisect.bisect_left(starts, _PAGE_BYTES), len(events))


class EventLog(FailureGuard):
    def __init__(self, store: ContentStore, files: Sequence[RangeFile] = ()) -> None:
        """`files` is a result of `write_files`."""
        self._store = store
        self._files = list(files[:-1])
        # The lookups for a batch of findings all search the same file.
        self._last_read: tuple[RangeFile, list[Event]] | None = None
        self._tail = self._read_file(files[-1]) if files else []
        self._tail_bytes = sum(map(_estimate_size, self._tail))
        self.end_position = files[-1].end if files else 0  # after the last event

    def append(self, events: list[Event]) -> None:
        for event in sorted(events, key=attrgetter("position")):
            # The events of one position stay in one file, so that a position is a valid cursor.
            if self._tail_bytes > _FILE_BYTES and event.position >= self.end_position:
                self._files.append(self._write_tail())
                self._tail, self._tail_bytes = [], 0
            assert event.position + 1 >= self.end_position, "events arrive in position order"
            self._tail.append(event)
            self._tail_bytes += _estimate_size(event)
            self.end_position = event.position + 1

    def read_batch(self, position: int) -> list[Event]:
        """Return some of the events from `position` on, and none only if there is none."""
        index = bisect.bisect_right(self._files, position, key=attrgetter("end"))
        events = self._tail
        if index < len(self._files):
            if self._last_read is None or self._last_read[0] != self._files[index]:
                self._last_read = self._files[index], self._read_file(self._files[index])
            events = self._last_read[1]
        return events[bisect.bisect_left(events, position, key=attrgetter("position")) :]

    def iterate_batches(self, position: int = 0) -> Iterator[list[Event]]:
        while events := self.read_batch(position):
            yield events
            position = events[-1].position + 1

    def get_sealed_files(self) -> list[RangeFile]:
        return list(self._files)

    def write_files(self) -> list[RangeFile]:
        """Return files that hold every event. All but the last are also in later results."""
        return [*self._files, self._write_tail()] if self._tail else []

    def _write_tail(self) -> RangeFile:
        file = self._store.add_bytes(zstandard.compress(msgpack.encode(self._tail), 1))
        return RangeFile(file, self._tail[0].position, self.end_position, len(self._tail))

    def _read_file(self, file: RangeFile) -> list[Event]:
        return _DECODER.decode(zstandard.decompress(self._store.read_bytes(file.file)))
