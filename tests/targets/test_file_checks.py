"""A session reports the replies that contradict a file's size or existence, and no others."""

import errno
import os
import shutil
import time

import numpy as np
import pytest

from stamphunt.model.file_observation import FileObservation, FileObservationKind
from stamphunt.targets.posix_client import PosixClient
from stamphunt.targets.protocol import BlockStatus, TimedCompletion
from stamphunt.targets.threaded import ThreadedSession
from stamphunt.testing.requests import BLOCK_SIZE, create_batch, run_requests
from tests.support.nodes import create_spec, wait_until

LAYOUT = create_spec([]).layout
PATH = LAYOUT.get_path(0)
MISSING_FILE = FileObservation(FileObservationKind.MISSING_FILE)
ENOENT = errno.ENOENT, os.strerror(errno.ENOENT)


class MinimalClient:
    """A blocking client without the optional `get_size`."""

    def __init__(self, size=LAYOUT.file_size, error=None):
        self.size, self.error, self.call_times = size, error, []

    def read_into(self, path, offset, buffer):
        self.call_times.append(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))
        if self.error:
            raise self.error
        return max(0, min(len(buffer), self.size - offset))


def create_file(mount):
    (mount / PATH).parent.mkdir(parents=True)
    (mount / PATH).touch()
    os.truncate(mount / PATH, LAYOUT.file_size)
    return mount / PATH


async def read_observation(client):
    batch = await run_requests(ThreadedSession(client, LAYOUT), (0, 1), checks_file_sizes=True)
    return batch.file_observations.get(0)


async def test_short_read_keeps_its_whole_blocks():
    batch = await run_requests(ThreadedSession(MinimalClient(BLOCK_SIZE + 9), LAYOUT), (0, 3))
    assert batch.statuses.tolist() == [BlockStatus.OK, BlockStatus.UNKNOWN, BlockStatus.UNKNOWN]
    assert batch.file_observations == {
        0: FileObservation(FileObservationKind.END_OF_FILE, BLOCK_SIZE + 9)
    }


@pytest.mark.parametrize("excess_size", [1, BLOCK_SIZE, 1 << 20, (1 << 40) + 5])
async def test_oversized_file_is_measured_with_reads_alone(excess_size):
    size = LAYOUT.file_size + excess_size
    expected = FileObservation(FileObservationKind.WRONG_SIZE, size)
    assert await read_observation(MinimalClient(size)) == expected


@pytest.mark.parametrize("size", [LAYOUT.file_size, 1 << 70], ids=["exact", "no_end_of_file"])
async def test_correct_store_gives_no_observation(size):
    assert await read_observation(MinimalClient(size)) is None


async def test_size_is_checked_without_a_request_for_it():
    client = MinimalClient()
    session = ThreadedSession(client, LAYOUT)
    await run_requests(session, (0, 1))
    client.size += 1
    batches = [await run_requests(session, (0, 1)) for _ in range(32)]
    assert any(batch.file_observations for batch in batches)


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (FileNotFoundError(*ENOENT, f"/mnt/{PATH}"), MISSING_FILE),
        (FileNotFoundError(PATH), MISSING_FILE),
        (FileNotFoundError(), MISSING_FILE),
        (FileNotFoundError(*ENOENT), None),  # as from connect(2) to an absent Unix socket
        (FileNotFoundError(*ENOENT, "/etc/store.conf"), None),
        (OSError(errno.EIO, "", PATH), None),
    ],
    ids=range(6),
)
async def test_only_an_error_about_the_file_reports_it_missing(error, expected):
    assert await read_observation(MinimalClient(error=error)) == expected


async def test_lost_name_is_reported_although_a_descriptor_is_open(tmp_path):
    path, client = create_file(tmp_path), PosixClient(tmp_path, "none", False)
    assert await read_observation(client) is None
    path.unlink()
    assert await read_observation(client) == MISSING_FILE
    assert await read_observation(PosixClient(tmp_path, "none", False)) == MISSING_FILE
    shutil.rmtree(path.parent)
    assert await read_observation(client) == MISSING_FILE


async def test_store_that_is_not_mounted_has_no_missing_file(tmp_path):
    create_file(mount := tmp_path / "mount")
    client = PosixClient(mount, "none", False)
    await read_observation(client)
    mount.rename(tmp_path / "elsewhere")
    assert await read_observation(client) is None
    mount.mkdir()
    assert await read_observation(client) is None
    assert await read_observation(PosixClient(mount, "none", False)) is None


async def test_call_times_enclose_the_read_but_not_the_size_check():
    class Completion(TimedCompletion):
        issued_at, completed_at = np.zeros((2, 1), np.int64)
        is_complete = False

        def __call__(self, indexes):
            self.is_complete = True

    client, completion = MinimalClient(), Completion()
    ThreadedSession(client, LAYOUT).submit(create_batch([(0, 1)], True), completion)
    await wait_until(lambda: completion.is_complete)
    read_time, size_check_time = client.call_times
    assert 0 < completion.issued_at[0] <= read_time <= completion.completed_at[0] < size_check_time


async def test_failed_size_check_is_an_exemption_and_a_partial_block_is_none():
    class FailingSizeClient(MinimalClient):
        def get_size(self, path):
            raise OSError(errno.EIO, "no size")

    clients = {MinimalClient(): 0, FailingSizeClient(): 1, MinimalClient(9): 0}
    for client, expected_count in clients.items():
        batch = await run_requests(ThreadedSession(client, LAYOUT), (0, 1), checks_file_sizes=True)
        assert batch.exemptions == ["incomplete_read"] * expected_count


async def test_load_makes_no_call_after_a_read_has_returned():
    class RecordingClient(MinimalClient):
        def read_into(self, path, offset, buffer):
            offsets.append(offset)
            return super().read_into(path, offset, buffer)

    offsets = []
    await run_requests(ThreadedSession(RecordingClient(), LAYOUT), (0, 1))
    assert offsets == [LAYOUT.file_size, 0]
