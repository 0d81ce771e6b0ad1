"""A process that `stamphunt node` has just forked must stop with it."""

import subprocess
import sys

import pytest

# The hook runs in the child, before any of its own code.
_SCRIPT = """
import os, signal, time
from stamphunt.deployment.node import _start_process

parent_pid = os.getpid()

def terminate_child():
    os.kill(os.getpid(), signal.SIGTERM)

def kill_parent():
    os.kill(parent_pid, signal.SIGKILL)
    while os.getppid() == parent_pid:
        time.sleep(0.01)

signal.signal(signal.SIGTERM, lambda *_: None)
os.register_at_fork(after_in_child={hook})
process = _start_process(print, "child ran")
process.join()
print(process.exitcode, signal.pthread_sigmask(signal.SIG_BLOCK, []))
"""


@pytest.mark.parametrize(
    ("hook", "expected_output"),
    [("terminate_child", "-15 set()\n"), ("kill_parent", ""), ("int", "child ran\n0 set()\n")],
)
def test_child_stops_after_an_event_just_after_the_fork(hook, expected_output):
    command = [sys.executable, "-c", _SCRIPT.format(hook=hook)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.stdout, result.stderr) == (expected_output, "")
