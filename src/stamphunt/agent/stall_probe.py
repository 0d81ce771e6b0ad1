"""Measures for how long a machine's scheduler and disk keep its processes from working.

A thread repeats a small operation: a sleep, or a synced write. The time by which an operation
exceeds a tolerance counts as stalled. The tolerance is a fixed share of the heal window, so a
window that stalls have extended has room for the same number of sequential operations, whether
the machine froze once or is slow throughout.
"""

import contextlib
import os
import tempfile
import threading
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from stamphunt.agent.protocol import Stall

_OPERATIONS_PER_HEAL_WINDOW = 50
_MIN_TOLERANCE_SECONDS = 0.04
_MAX_TOLERANCE_SECONDS = 1.0
_MAX_INTERVAL_SECONDS = 0.25  # between two operations
_MERGE_SECONDS = 1.0  # a stall that follows another this closely is added to it
_REPORTED_SECONDS = 30.0  # for how long after its end a stall is listed
_BLOCK = bytes(4096)


@dataclass
class _StallRecord:
    number: int
    began_at: float
    seconds: float
    resource: str


class StallProbe:
    def __init__(self, heal_window: float) -> None:
        tolerance = heal_window / _OPERATIONS_PER_HEAL_WINDOW
        self._tolerance = min(max(tolerance, _MIN_TOLERANCE_SECONDS), _MAX_TOLERANCE_SECONDS)
        self._interval = min(self._tolerance, _MAX_INTERVAL_SECONDS)
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._overdue_at: dict[str, float] = {}  # by resource, for the running operations
        self._counted_until = 0.0
        self._records: deque[_StallRecord] = deque(maxlen=int(_REPORTED_SECONDS / _MERGE_SECONDS))

    def watch_scheduler(self) -> None:
        threading.Thread(target=self._repeat_sleep, daemon=True).start()

    def watch_disk(self, directory: Path, syncs_metadata: bool) -> None:
        """Sync a private file in `directory`, and nothing else.

        `syncs_metadata` also measures the file system's journal. A journal commit can write other
        files' data and so hide a missing fsync: use it only where no real power loss can follow.
        """
        arguments = directory, syncs_metadata
        threading.Thread(target=self._repeat_write, args=arguments, daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def list_stalls(self) -> list[Stall]:
        """Include the operations that are overdue at this moment."""
        with self._lock:
            now = self._count_overdue_time()
            return [
                Stall(record.number, now - record.began_at, record.seconds, record.resource)
                for record in self._records
                if now < record.began_at + record.seconds + _REPORTED_SECONDS
            ]

    def _repeat_sleep(self) -> None:
        while not self._closed.is_set():
            with self._time_operation("scheduler", self._interval):
                self._closed.wait(self._interval)

    def _repeat_write(self, directory: Path, syncs_metadata: bool) -> None:
        sync_file = os.fsync if syncs_metadata else os.fdatasync
        with contextlib.ExitStack() as stack:
            file = None
            while not self._closed.wait(self._interval):
                # A disk that answers with an error, such as a full one, is not stalled.
                with self._time_operation("disk", 0.0), contextlib.suppress(OSError):
                    file = file or stack.enter_context(tempfile.TemporaryFile(dir=directory))
                    os.pwrite(file.fileno(), _BLOCK, 0)
                    sync_file(file.fileno())

    @contextlib.contextmanager
    def _time_operation(self, resource: str, expected_seconds: float) -> Iterator[None]:
        with self._lock:
            self._overdue_at[resource] = time.monotonic() + expected_seconds + self._tolerance
        yield
        with self._lock:
            self._count_overdue_time()
            del self._overdue_at[resource]

    def _count_overdue_time(self) -> float:
        """Add the stalled time since the last call to the records. Return the current time."""
        now = time.monotonic()
        overdue_at, resource = min(
            ((seconds, resource) for resource, seconds in self._overdue_at.items()),
            default=(now, ""),
        )
        began_at, self._counted_until = max(overdue_at, self._counted_until), now
        if began_at < now:
            last = self._records[-1] if self._records else None
            if last and began_at < last.began_at + last.seconds + _MERGE_SECONDS:
                last.seconds += now - began_at
            else:
                number = last.number + 1 if last else 0
                self._records.append(_StallRecord(number, began_at, now - began_at, resource))
        return now
