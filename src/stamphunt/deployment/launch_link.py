"""The node's end of `stamphunt launch`: requests come in on stdin, and its log goes out on stderr.

A launched node outlives both streams. It writes to a log file, which it copies to stderr while
that accepts data. A later `launch` finds the node by its lock, and does the same on its behalf.
"""

import contextlib
import fcntl
import os
import select
import signal
import struct
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from stamphunt.model.errors import ConfigurationError

# Each request is one byte on stdin. Any other byte is a heartbeat.
STOP_REQUEST = b"s"
STOP_IF_IDLE_REQUEST = b"i"
STOP_IF_IDLE_SIGNAL = signal.SIGUSR1

_SIGNALS = {STOP_REQUEST: signal.SIGTERM, STOP_IF_IDLE_REQUEST: STOP_IF_IDLE_SIGNAL}
_POLL_INTERVAL_SECONDS = 1.0
_LOCK_FORMAT = "hhqqi0q"  # struct flock: type, whence, start, length and process ID


class LaunchLink:
    def __init__(self, log_path: Path) -> None:
        self._log = log_path.open("a+b", buffering=0)
        self._copied_bytes = log_path.stat().st_size
        self._output = os.dup(sys.stderr.fileno())
        self._is_connected = True

    def serve_launcher(self, node_pid: int, timeout_seconds: float) -> None:
        """Copy the new log lines, and wait for a request, which becomes a signal to `node_pid`."""
        self._copy_log()
        inputs = [sys.stdin] if self._is_connected else []
        if not select.select(inputs, [], [], timeout_seconds)[0]:
            return
        data = b""
        with contextlib.suppress(OSError):
            data = os.read(sys.stdin.fileno(), 4096)
        self._is_connected = bool(data)
        for request, number in _SIGNALS.items():
            if request in data:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node_pid, number)

    def follow_running_node(self) -> bool:
        """Return False once this process is the machine's node.

        If another one is, serve the launcher for it, and return True when either has ended.
        """
        has_followed = False
        while self._is_connected and (pid := self._find_lock_holder()):
            self.serve_launcher(pid, _POLL_INTERVAL_SECONDS)
            has_followed = True
        if has_followed:
            self._copy_log()
            return True
        try:  # unlike that of `flock`, this lock does not pass to the node's children
            fcntl.lockf(self._log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            time.sleep(_POLL_INTERVAL_SECONDS)
            return self.follow_running_node()
        return False

    @contextlib.contextmanager
    def redirect_output(self) -> Iterator[None]:
        """Send stdout and stderr to the log file, also those of the node's children."""
        for stream in sys.stdout, sys.stderr:
            os.dup2(self._log.fileno(), stream.fileno())
        try:
            yield
        finally:
            self._copy_log()
            if self._is_connected:  # for the message of an exception
                os.dup2(self._output, sys.stderr.fileno())

    def _find_lock_holder(self) -> int:
        """Return its process ID, or 0."""
        query = struct.pack(_LOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        kind, *_, pid = struct.unpack(_LOCK_FORMAT, fcntl.fcntl(self._log, fcntl.F_GETLK, query))
        if kind != fcntl.F_UNLCK and pid <= 0:
            raise ConfigurationError(f"a node in another PID namespace has locked {self._log.name}")
        return 0 if kind == fcntl.F_UNLCK else int(pid)

    def _copy_log(self) -> None:
        """Never block: a pipe that is writable takes PIPE_BUF bytes."""
        with contextlib.suppress(OSError):
            while self._is_connected and select.select([], [self._output], [], 0)[1]:
                data = os.pread(self._log.fileno(), select.PIPE_BUF, self._copied_bytes)
                if not data:
                    return
                self._copied_bytes += os.write(self._output, data)
