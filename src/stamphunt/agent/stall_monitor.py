"""Measures for how long a machine's scheduler and disk keep its processes from working.

A thread repeats a small operation: a sleep, or a synced write. The time by which an operation
exceeds a tolerance counts as stalled. The tolerance is a fixed share of the heal window, so a
window that stalls have extended has room for the same number of sequential operations, whether
the machine froze once or is slow throughout.

A thread that mostly sleeps is woken promptly even on an overloaded machine. So for the servers that
stamphunt runs, the monitor also reads how long the kernel kept them waiting for a CPU.
"""

import contextlib
import os
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from stamphunt.agent.protocol import Stall

_OPERATIONS_PER_HEAL_WINDOW = 50
_MIN_TOLERANCE_SECONDS = 0.04
_MAX_TOLERANCE_SECONDS = 1.0
_MAX_INTERVAL_SECONDS = 0.25  # between two operations
_REPORTED_SECONDS = 30.0  # for how long after its end a confirmed stall is listed
_MAX_RECORD_COUNT = 1024
_MAX_WATCHED_PROCESSES = 32
_BLOCK = bytes(4096)


@dataclass
class _StallRecord:
    number: int
    began_at: float
    seconds: float


def get_detection_seconds(heal_window: float) -> float:
    """Return how far back a new report can add stalled time: by a sample, and by a merge."""
    return _MAX_INTERVAL_SECONDS + _get_tolerance(heal_window)


def _get_tolerance(heal_window: float) -> float:
    tolerance = heal_window / _OPERATIONS_PER_HEAL_WINDOW
    return min(max(tolerance, _MIN_TOLERANCE_SECONDS), _MAX_TOLERANCE_SECONDS)


class StallMonitor:
    def __init__(self, heal_window: float) -> None:
        self._tolerance = _get_tolerance(heal_window)
        self._interval = min(self._tolerance, _MAX_INTERVAL_SECONDS)
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._overdue_at: dict[str, float] = {}  # by resource, for the running operations
        self._counted_until = 0.0
        self._records = deque[_StallRecord]()
        self._confirmed_number = 0

    def watch_scheduler(self) -> None:
        threading.Thread(target=self._repeat_sleep, daemon=True).start()

    def watch_disk(self, directory: Path, syncs_metadata: bool) -> None:
        """Sync a private file in `directory`, and nothing else.

        `syncs_metadata` also measures the file system's journal. A journal commit can write other
        files' data and so hide a missing fsync: use it only where no real power loss can follow.
        """
        arguments = directory, syncs_metadata
        threading.Thread(target=self._repeat_write, args=arguments, daemon=True).start()

    def watch_run_queue(self, get_pids: Callable[[], list[int]]) -> None:
        """Count as stalled the time by which a process waits for a CPU longer than it does not."""
        threading.Thread(target=self._sample_run_queue, args=(get_pids,), daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def confirm_stalls(self, number: int) -> None:
        """The coordinator no longer needs the stalls before `number`."""
        self._confirmed_number = max(self._confirmed_number, number)

    def list_stalls(self) -> list[Stall]:
        """Include the operations that are overdue at this moment."""
        with self._lock:
            now, records = self._count_overdue_time(), self._records
            while (
                records
                and records[0].number < self._confirmed_number
                and records[0].began_at + records[0].seconds + _REPORTED_SECONDS < now
            ):
                records.popleft()
            return [Stall(item.number, now - item.began_at, item.seconds) for item in records]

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

    def _sample_run_queue(self, get_pids: Callable[[], list[int]]) -> None:
        previous: dict[int, float] = {}
        previous_at = time.monotonic()
        while not self._closed.wait(_MAX_INTERVAL_SECONDS):
            waits = {pid: _read_wait_seconds(pid) for pid in get_pids()[:_MAX_WATCHED_PROCESSES]}
            wait = max((waits[pid] - previous.get(pid, 0.0) for pid in waits), default=0.0)
            with self._lock:
                now = self._count_overdue_time()
                elapsed = now - previous_at
                self._add_stall(now - min(2 * wait - elapsed, elapsed), now)
            previous, previous_at = waits, now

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
        self._add_stall(min(self._overdue_at.values(), default=now), now)
        return now

    def _add_stall(self, began_at: float, now: float) -> None:
        if (began_at := max(began_at, self._counted_until)) >= now:
            return
        self._counted_until = now
        last = self._records[-1] if self._records else None
        # A merge moves the stall back to the end of `last`. More than the uncounted first part
        # of its operation could move it out of a heal window that it must extend.
        if last and began_at < last.began_at + last.seconds + self._tolerance:
            last.seconds += now - began_at
        else:
            number = last.number + 1 if last else 0
            self._records.append(_StallRecord(number, began_at, now - began_at))
        if len(self._records) > _MAX_RECORD_COUNT:  # the time between the two counts as stalled
            first, second = self._records.popleft(), self._records[0]
            if first.number >= self._confirmed_number:
                second.seconds += second.began_at - first.began_at
                second.began_at = first.began_at


def _read_wait_seconds(pid: int) -> float:
    """Return how long the main thread of a process has been runnable without a CPU."""
    try:
        return int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1]) / 1e9
    except OSError:  # it has exited
        return 0.0
