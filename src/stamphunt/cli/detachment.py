"""`stamphunt run --detach`: goes on in a background process once the run has begun."""

import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from stamphunt.model.exit_codes import EXIT_INTERNAL_ERROR, list_stop_signals
from stamphunt.model.output_files import get_log_path
from stamphunt.model.verdict import Verdict


def detach_process(
    directory: Path, report_start: Callable[[int], None]
) -> Callable[[Verdict], None]:
    """Return in a child process, with the function that takes each status.

    Once a status shows that the preflight check has passed, the parent calls `report_start` with
    the child's process ID, and exits. If the child exits first, so does the parent, with its code.
    """
    reader, writer = os.pipe()
    sys.stdout.flush()
    with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        if pid := os.fork():
            os.close(writer)
            for number in list_stop_signals():
                signal.signal(number, lambda *_: os.kill(pid, signal.SIGINT))
            signal.signal(signal.SIGHUP, signal.SIG_IGN)
            if os.read(reader, 1):
                report_start(pid)
                os._exit(0)  # the child still uses what this process would clean up
            exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            for output, stream in (stderr, sys.stderr), (stdout, sys.stdout):
                output.seek(0)
                shutil.copyfileobj(output, stream.buffer)
                stream.flush()
            os._exit(exit_code if exit_code >= 0 else EXIT_INTERNAL_ERROR)
        os.setsid()
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with open(os.devnull, "rb") as stdin:
            for descriptor, file in enumerate((stdin, stdout, stderr)):
                os.dup2(file.fileno(), descriptor)
    is_reported = False

    def report_status(status: Verdict) -> None:
        nonlocal is_reported
        if not is_reported and status.phase != "starting":
            is_reported = True
            with get_log_path(directory, "run").open("ab") as log:
                os.dup2(log.fileno(), 1)
                os.dup2(log.fileno(), 2)
            os.write(writer, b"\n")  # the child has a reader too, so it succeeds without the parent

    return report_status
