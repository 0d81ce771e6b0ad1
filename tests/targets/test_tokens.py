"""Change tokens of real files, and their proof."""

import contextlib
import mmap
import os
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from stamphunt.model.placement import LocatedExtent
from stamphunt.runtime.libc import is_memory_file
from stamphunt.targets import directory, token_proof
from stamphunt.targets.directory import DirectoryReplicaFile, DirectoryReplicaReader
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.targets.token_proof import TokenProof
from stamphunt.targets.tokens import ABSENT_TOKEN, UNSETTLED_TOKEN, read_token
from tests.support.nodes import create_spec


@pytest.fixture
def path(tmp_path):
    with (tmp_path / "copy").open("wb") as stream:
        stream.write(bytes(8192))
        if is_memory_file(stream.fileno()):
            pytest.skip("tmp_path is in memory, where a file has no token")
    return tmp_path / "copy"


def wait_for_token(path):
    reader = DirectoryReplicaReader(path.parent)
    while (token := read_token(reader, path.name, "")) == UNSETTLED_TOKEN:
        time.sleep(0.01)
    return token


def write_and_restore_mtime(path):
    status = path.stat()
    with path.open("r+b") as stream:
        stream.write(b"x")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_copy(path):
    path.with_name("new").write_bytes(path.read_bytes())
    path.with_name("new").replace(path)


@pytest.mark.parametrize(
    "change", [write_and_restore_mtime, replace_copy, lambda path: os.truncate(path, 4096)]
)
def test_only_a_change_alters_the_token(path, change):
    token = wait_for_token(path)
    path.read_bytes()
    assert wait_for_token(path) == token > ABSENT_TOKEN
    change(path)
    assert wait_for_token(path) not in (token, ABSENT_TOKEN)


@pytest.mark.parametrize("age_ns", [-(10**9), 0, 10**7])
def test_token_within_a_tick_of_the_last_change_proves_nothing(path, monkeypatch, age_ns):
    now = path.stat().st_ctime_ns + age_ns
    monkeypatch.setattr(directory, "time", SimpleNamespace(time_ns=lambda: now))
    assert read_token(DirectoryReplicaReader(path.parent), path.name, "") == UNSETTLED_TOKEN


def test_write_through_an_earlier_mapping_alters_the_token_after_a_read(path):
    with path.open("r+b") as stream, mmap.mmap(stream.fileno(), 0) as memory:
        memory[0] = 1
        token = wait_for_token(path)
        with contextlib.closing(DirectoryReplicaFile(path)) as file:
            file.read_into(0, np.frombuffer(mmap.mmap(-1, 4096), np.uint8))
        memory[0] = 2
        assert wait_for_token(path) != token


def test_copy_in_memory_has_no_token(monkeypatch):
    """No read write-protects its pages, so a mapping can change it without a new ctime."""
    with open(os.memfd_create("copy"), "r+b", 0) as stream:
        now = time.time_ns() + 10**10
        monkeypatch.setattr(directory, "time", SimpleNamespace(time_ns=lambda: now))
        reader = DirectoryReplicaReader(Path("/proc/self/fd"))
        assert read_token(reader, str(stream.fileno()), "") == UNSETTLED_TOKEN


def test_absent_copy_has_a_token_but_absent_storage_has_none(tmp_path):
    assert read_token(DirectoryReplicaReader(tmp_path), "copy", "") == ABSENT_TOKEN
    with pytest.raises(ReplicaUnavailableError):
        read_token(DirectoryReplicaReader(tmp_path / "unmounted"), "copy", "")


async def run_proof(read_server_token, write_block):
    async def call_scanner(name, method, request, timeout):
        return np.array([read_server_token(request.server_index)])

    async def locate_block():
        return LocatedExtent((0, 1))

    async def write_async():
        write_block()

    context = SimpleNamespace(spec=create_spec([]), network=SimpleNamespace(call=call_scanner))
    registry = SimpleNamespace(get_scanner_index=lambda server: server)
    return await TokenProof(context, registry).run(locate_block, write_async)


@pytest.mark.parametrize("change_count", [0, 1, 2, 3])
async def test_proof_needs_every_write_to_change_every_token(monkeypatch, change_count):
    monkeypatch.setattr(token_proof, "_FULL_AUDIT_TIMEOUT_SECONDS", 0.0)
    writes = []
    is_proven = await run_proof(
        lambda server: 1 + min(len(writes), change_count if server else 9), lambda: writes.append(1)
    )
    assert is_proven == (change_count == 3)


@pytest.mark.parametrize("uses_mmap", [False, True])
async def test_store_through_mmap_fails_the_proof(monkeypatch, uses_mmap):
    """A memory file is never written back, so its mapping faults only once."""
    monkeypatch.setattr(directory, "is_memory_file", lambda _: False)
    monkeypatch.setattr(token_proof, "_FULL_AUDIT_TIMEOUT_SECONDS", 0.0)
    with open(os.memfd_create("copy"), "r+b", 0) as stream:
        stream.truncate(4096)
        path = Path(f"/proc/self/fd/{stream.fileno()}")
        with contextlib.closing(mmap.mmap(stream.fileno(), 4096)) as memory:
            write_block = (
                (lambda: memory.write(b"x")) if uses_mmap else (lambda: stream.write(b"x"))
            )
            assert await run_proof(lambda _: wait_for_token(path), write_block) != uses_mmap
