"""Shows a run's progress on stderr: a live view on a terminal, and log lines otherwise."""

import contextlib
import os
import re
import sys
import time
from collections.abc import Callable, Iterator

from stamphunt.cli.output import print_message
from stamphunt.model.verdict import Verdict
from stamphunt.report.verdict_text import describe_fault, describe_progress, list_warnings

_MIN_LOG_INTERVAL_SECONDS = 2.0
_MAX_LOG_INTERVAL_SECONDS = 60.0
_COUNTER = re.compile(r" [0-9][0-9,.]*")


@contextlib.contextmanager
def show_progress() -> Iterator[Callable[[Verdict], None]]:
    """Yield the function that takes each status. It starts no thread, so the caller may fork."""
    if not sys.stderr.isatty() or os.environ.get("TERM") in ("dumb", "unknown"):
        yield ProgressLog(print_message).update
        return
    from stamphunt.cli.live_view import LiveView

    with contextlib.closing(LiveView()) as view:
        yield view.update


class ProgressLog:
    """Logs each change of phase and each fault, and the rates less often as the run gets older."""

    def __init__(
        self, write_line: Callable[[str], None], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._write_line = write_line
        self._clock = clock
        self._next_time = 0.0
        self._state: tuple[str, bool] | None = None
        self._fault_states: set[tuple[str, bool]] = set()
        self._warnings: set[str] = set()

    def update(self, status: Verdict) -> None:
        lines = []
        for event in status.faults:
            fault_state = event.id, event.end_seconds is None
            if fault_state not in self._fault_states:
                self._fault_states.add(fault_state)
                lines.append(f"fault: {describe_fault(event)}")
        state = status.phase, status.finding_count > 0
        is_due = self._clock() >= self._next_time
        if is_due or state != self._state:
            interval = max(_MIN_LOG_INTERVAL_SECONDS, status.seconds / 20)
            self._state = state
            self._next_time = self._clock() + min(interval, _MAX_LOG_INTERVAL_SECONDS)
            # A warning whose only change is a counter is not logged again.
            warnings = {_COUNTER.sub("", text): text for text in list_warnings(status)}
            lines.append(describe_progress(status))
            lines += [f"warning: {warnings[key]}" for key in warnings if key not in self._warnings]
            self._warnings = set(warnings)
        for line in lines:
            self._write_line(f"[{status.seconds:7.1f} s] {line}")
