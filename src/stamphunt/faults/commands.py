"""Running hooks and system tools, with a timeout and bounded output."""

import contextlib
import fcntl
import logging
import os
import selectors
import shlex
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from stamphunt.faults.protocol import FaultError
from stamphunt.runtime.libc import open_process_descriptor

logger = logging.getLogger(__name__)

_MAX_OUTPUT_BYTES = 1 << 20
_MAX_REPORTED_CHARACTERS = 1000
_KILL_TIMEOUT_SECONDS = 5.0
# The command's stderr is at first the guard's input, so the guard knows its process group before
# the command starts. The guard's input closes without a second line if this process dies.
_LAUNCHER = ["/bin/sh", "-c", 'echo $$ >&2; exec "$@" 2>&1', "sh"]
_GUARD = ["/bin/sh", "-c", 'read -r group && ! read -r line && kill -s KILL -- "-$group"']


def run_command(
    command: str | Sequence[str],
    *,
    label: str = "",
    timeout_seconds: float = 600.0,
    variables: Mapping[str, str] | None = None,
    directory: Path | None = None,
    input_text: str = "",
) -> str:
    """Block until `command` exits with 0, and return its output. A string is run by /bin/sh.

    `label` replaces the command line in logs and errors. A user's command needs one, because it
    may contain a password. Raises FaultError. The command's process group is killed on a timeout,
    and if this process dies first, even by SIGKILL.
    """
    label = label or f"`{command if isinstance(command, str) else shlex.join(command)}`"
    environment = {**os.environ, **(variables or {})}
    environment["PATH"] = environment.get("PATH", os.defpath) + ":/usr/sbin:/sbin"
    arguments = ["/bin/sh", "-c", command] if isinstance(command, str) else list(command)
    program = (
        arguments[0] if "/" not in arguments[0] else Path(directory or "", arguments[0]).absolute()
    )
    if shutil.which(program, path=environment["PATH"]) is None:
        raise FaultError(f"{label} cannot be started: its program is missing or not executable")
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(tempfile.TemporaryFile())
        source.write(input_text.encode())
        source.seek(0)
        try:
            guard = subprocess.Popen(
                _GUARD,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,
            )
            stack.callback(guard.communicate, b"\n")
            process = subprocess.Popen(
                [*_LAUNCHER, *arguments],
                stdin=source,
                stdout=subprocess.PIPE,
                stderr=guard.stdin,
                env=environment,
                cwd=directory,
                start_new_session=True,  # Ctrl-C must not interrupt the undoing of a fault
            )
        except OSError as error:
            raise FaultError(f"{label} cannot be started: {error.strerror}") from error
        output = stack.enter_context(contextlib.closing(_CommandOutput(process)))
        try:
            has_exited = output.read_until_exit(timeout_seconds)
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)
                output.read_until_exit(_KILL_TIMEOUT_SECONDS)
    if has_exited:
        failure = f"exited with code {process.returncode}" if process.returncode else ""
    else:
        failure = f"did not exit within {timeout_seconds:g} s"
    captured = output.tail.decode(errors="replace")
    ending = captured.strip()[-_MAX_REPORTED_CHARACTERS:]
    message = f"{label} {failure or 'succeeded'}" + (f": {ending}" if ending else "")
    logger.info("%s", message)
    if failure:
        raise FaultError(message)
    return captured


class _CommandOutput:
    """The last bytes of a process's pipe, which a daemon that it started may keep open."""

    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        assert process.stdout is not None
        self._process = process
        self._pipe = process.stdout
        self._process_descriptor = open_process_descriptor(process.pid)
        self._selector = selectors.PollSelector()
        for source in (self._pipe, self._process_descriptor):
            self._selector.register(source, selectors.EVENT_READ)
        self.tail = bytearray()

    def read_until_exit(self, timeout_seconds: float) -> bool:
        """Return whether the process has exited."""
        deadline = time.monotonic() + timeout_seconds
        while self._process.poll() is None and (remaining := deadline - time.monotonic()) > 0:
            self._read_pipe(remaining)
        self._read_pipe(0)
        return self._process.returncode is not None

    def close(self) -> None:
        self._read_pipe(0)
        if not self._pipe.closed:
            # A daemon that writes to a pipe without a reader would get SIGPIPE.
            reader = subprocess.Popen(
                ["cat"],
                stdin=self._pipe,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,
            )
            threading.Thread(target=reader.wait, daemon=True).start()
        self._pipe.close()
        os.close(self._process_descriptor)

    def _read_pipe(self, timeout_seconds: float) -> None:
        if any(key.fileobj is self._pipe for key, _ in self._selector.select(timeout_seconds)):
            if data := os.read(self._pipe.fileno(), fcntl.fcntl(self._pipe, fcntl.F_GETPIPE_SZ)):
                self.tail += data
                del self.tail[:-_MAX_OUTPUT_BYTES]
            else:
                self._selector.unregister(self._pipe)
                self._pipe.close()
