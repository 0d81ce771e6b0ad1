"""A process that limits its malloc arenas does so before its event loop can start a thread."""

import platform
import subprocess
import sys

import pytest

PROGRAM = """
import ctypes, sys, threading
from pathlib import Path
from types import SimpleNamespace
from stamphunt.deployment import entry_points

async def start_thread(*_):
    thread = threading.Thread(target=lambda: bytes(4096))
    thread.start()
    thread.join()
    ctypes.CDLL(None).malloc_stats()

entry_points._run_until_exit = start_thread
entry_points.get_log_path = lambda *_: Path(sys.argv[2])
process = SimpleNamespace(name="process", kind=sys.argv[1], node_name="node")
command = SimpleNamespace(name="process", writer=0)
entry_points.run_process(SimpleNamespace(directory=None), {"process": process}, command, None)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc arenas")
@pytest.mark.parametrize(("kind", "has_one_arena"), [("judge", True), ("relay", False)])
def test_first_thread_of_a_judge_gets_no_arena(tmp_path, monkeypatch, kind, has_one_arena):
    monkeypatch.setenv("MALLOC_ARENA_MAX", "8")
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    log_path = tmp_path / "log"
    subprocess.run([sys.executable, "-c", PROGRAM, kind, log_path], check=True)
    assert (log_path.read_text().count("Arena ") == 1) == has_one_arena
