"""Running hooks and system tools, with a timeout and captured output."""

import logging
import os
import shlex
import signal
import subprocess
import tempfile
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from stamphunt.faults.protocol import FaultError

logger = logging.getLogger(__name__)

_MAX_OUTPUT_BYTES = 1 << 20
_MAX_REPORTED_CHARACTERS = 1000


def run_command(
    command: str | Sequence[str],
    *,
    timeout_seconds: float = 600.0,
    variables: Mapping[str, str] | None = None,
    directory: Path | None = None,
    input_text: str = "",
) -> str:
    """Block until `command` exits with 0, and return its output. A string is run by /bin/sh.

    Raises FaultError. On a timeout the command's process group is killed.
    """
    text = command if isinstance(command, str) else shlex.join(command)
    environment = {**os.environ, **(variables or {})}
    environment["PATH"] = environment.get("PATH", os.defpath) + ":/usr/sbin:/sbin"
    # Files instead of pipes: a daemon that a hook starts would keep a pipe open.
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as source:
        source.write(input_text.encode())
        source.seek(0)
        try:
            process = subprocess.Popen(
                command,
                shell=isinstance(command, str),
                stdin=source,
                stdout=output,
                stderr=output,
                env=environment,
                cwd=directory,
                start_new_session=True,  # Ctrl-C must not interrupt the undoing of a fault
            )
        except OSError as error:
            raise FaultError(f"`{text}` cannot be started: {error}") from error
        if _wait_for_exit(process, timeout_seconds):
            failure = f"exited with code {process.returncode}" if process.returncode else ""
        else:
            failure = f"did not exit within {timeout_seconds:g} s"
            os.killpg(process.pid, signal.SIGKILL)
            _wait_for_exit(process, 5)
        start = max(0, os.fstat(output.fileno()).st_size - _MAX_OUTPUT_BYTES)
        captured = os.pread(output.fileno(), _MAX_OUTPUT_BYTES, start).decode(errors="replace")
    ending = captured.strip()[-_MAX_REPORTED_CHARACTERS:]
    message = f"`{text}` {failure or 'succeeded'}" + (f": {ending}" if ending else "")
    logger.info("%s", message)
    if failure:
        raise FaultError(message)
    return captured


def _wait_for_exit(process: subprocess.Popen[bytes], timeout_seconds: float) -> bool:
    """`Popen.wait` with a timeout polls with `time.sleep`, which fails under libfaketime 0.9.10."""
    reaper = threading.Thread(target=process.wait, daemon=True)
    reaper.start()
    reaper.join(timeout_seconds)
    return not reaper.is_alive()
