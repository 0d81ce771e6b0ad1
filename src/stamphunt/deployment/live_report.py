"""Keeps `report.html` current while a run lasts."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

from stamphunt.model.output_files import REPORT_FILE
from stamphunt.model.verdict import Verdict

MIN_INTERVAL_SECONDS = 30.0
# Rendering is followed by a pause this many times as long.
_PAUSE_FACTOR = 20


class LiveReport:
    """Another process renders it. In this one, that could delay the machine's heartbeat."""

    def __init__(self, directory: Path) -> None:
        self._arguments = ["status", str(directory), "--html", str(directory / REPORT_FILE)]
        self._process: subprocess.Popen[bytes] | None = None
        self._start_time = time.monotonic()
        self._due_time = self._start_time + MIN_INTERVAL_SECONDS

    def update(self, status: Verdict) -> None:
        now = time.monotonic()
        if status.phase == "done":
            self.close()
        elif self._process is not None and self._process.poll() is not None:
            self._process = None
            pause_seconds = _PAUSE_FACTOR * (now - self._start_time)
            self._due_time = now + max(MIN_INTERVAL_SECONDS, pause_seconds)
        elif self._process is None and now >= self._due_time:
            self._start_time, self._due_time = now, now + MIN_INTERVAL_SECONDS
            with contextlib.suppress(OSError):  # a run does not need its report
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "stamphunt", *self._arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )

    def close(self) -> None:
        """Afterwards, no report so far can replace the final one."""
        if self._process is not None:
            self._process.kill()
            self._process.wait()
