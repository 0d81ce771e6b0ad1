"""System calls on a Python whose `os` module lacks them, as conda-forge's does."""

import errno
import os
import subprocess

import pytest

from stamphunt.faults.actions.server_process import wait_for_exit
from stamphunt.faults.commands import run_command
from stamphunt.runtime.libc import copy_file_range
from stamphunt.targets.posix_files import PosixFileSession


@pytest.fixture(autouse=True)
def remove_optional_functions(monkeypatch):
    for name in ("pidfd_open", "copy_file_range"):
        monkeypatch.delattr(os, name, raising=False)


def test_exit_of_a_process_is_detected():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        assert not wait_for_exit(process.pid, 0)
        process.stdin.close()
        assert wait_for_exit(process.pid, 60)
    assert wait_for_exit(process.pid, 0)


def test_output_of_a_command_is_captured():
    assert run_command(["echo", "text"]) == "text\n"


async def test_range_is_copied_between_offsets_beyond_32_bits(tmp_path):
    session = PosixFileSession(tmp_path)
    source, target = await session.create_file("source"), await session.create_file("target")
    await source.write(5 << 30, b"content")
    await target.copy_range("source", (5 << 30) + 3, 6 << 30, 4)
    with (tmp_path / "target").open("rb") as stream:
        stream.seek(6 << 30)
        assert stream.read() == b"tent"


def test_failed_call_raises_its_errno():
    with pytest.raises(OSError) as raised:
        copy_file_range(-1, 0, -1, 0, 1)
    assert raised.value.errno == errno.EBADF
