"""A spool's file: its size, its mapping, its lock, and the payload files beside it.

The kernel keeps the pages of a shared mapping when a process is killed, so a spool is never synced.
"""

import contextlib
import fcntl
import mmap
import os
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec
from stamphunt.workload.pacing import MAX_BACKLOG_SECONDS, MAX_PLAN_SECONDS, PERMIT_SECONDS
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.requests import NEVER, REQUEST_DTYPE, SEQUENCE_STRIDE
from stamphunt.workload.spool import layout, revision
from stamphunt.workload.spool.payloads import get_payload_shape

SPOOL_SUFFIX = ".spool"
PAYLOAD_SUFFIX = ".payload"

_MIN_SLOTS = 128
_MAX_SLOTS = 1 << 18
_TOTAL_UNTHROTTLED_SLOTS = 1 << 20
_MAX_UNTHROTTLED_SLOTS = 1 << 16
_MAX_EVENTS = 1 << 18


class DamagedSpoolError(Exception):
    """A spool's size, header or checksum is wrong."""


def _round_up_to_power_of_two(count: float) -> int:
    return 1 << (int(count) - 1).bit_length()


def compute_capacities(spec: RunSpec) -> tuple[int, int]:
    """Return the numbers of slots and of events in each spool."""
    workload = spec.scenario.workload
    active_fraction = workload.burst_fraction * (1 - workload.idle_fraction)
    rate = compute_mix(workload).arrivals_per_second / workload.client_count
    peak_rate = rate * workload.max_rate_multiplier / active_fraction
    slot_count = peak_rate * (MAX_PLAN_SECONDS + MAX_BACKLOG_SECONDS)
    event_count = peak_rate * PERMIT_SECONDS * (1 + sum(workload.read_blocks) / 2)
    if not rate:
        slot_count = min(_TOTAL_UNTHROTTLED_SLOTS // workload.client_count, _MAX_UNTHROTTLED_SLOTS)
        event_count = slot_count
    slot_count = min(max(slot_count, _MIN_SLOTS), _MAX_SLOTS)
    longest_request = max(workload.write_blocks[1], workload.read_blocks[1])
    event_count = max(min(event_count, _MAX_EVENTS), 4 * _MIN_SLOTS, 16 * longest_request)
    return _round_up_to_power_of_two(slot_count), _round_up_to_power_of_two(event_count)


def _list_array_shapes(spec: RunSpec) -> list[tuple[np.dtype[Any], int]]:
    """Return the type and length of each field of SpoolArrays."""
    slot_count, event_count = compute_capacities(spec)
    word_counts = [layout.HEADER_WORDS, spec.layout.shard_count, *[slot_count] * 3]
    return [
        *((np.dtype(np.int64), count) for count in word_counts),
        (REQUEST_DTYPE, slot_count),
        (layout.EVENT_DTYPE, event_count),
    ]


def _compute_file_size(spec: RunSpec, has_payloads: bool = True) -> int:
    """The spools of earlier versions end before the payload rows."""
    shapes = _list_array_shapes(spec) + has_payloads * [get_payload_shape(spec.layout.block_size)]
    return sum(dtype.itemsize * count for dtype, count in shapes)


def _get_constants(spec: RunSpec, writer: int) -> dict[int, int]:
    return {
        layout.WRITER: writer,
        layout.RUN_ID: spec.layout.run_id,
        layout.BLOCK_WORDS: spec.layout.block_size // 8,
        layout.REGION_BLOCKS: spec.layout.region_blocks,
    }


class SpoolFile:
    """The client holds a lock on the file for as long as it lives."""

    def __init__(self, spec: RunSpec, writer: int, stream: BinaryIO) -> None:
        self.writer = writer
        self.is_current = True  # False if the spool may be an old copy
        self._stream = stream
        mapping, offset = mmap.mmap(stream.fileno(), 0), 0
        arrays: list[Any] = []
        for dtype, count in _list_array_shapes(spec):
            arrays.append(np.frombuffer(mapping, dtype, count, offset))
            offset += dtype.itemsize * count
        self.arrays = layout.SpoolArrays(*arrays)
        self.handle = layout.create_handle(self.arrays)
        payload_dtype, _ = get_payload_shape(spec.layout.block_size)
        self.payloads = np.frombuffer(memoryview(mapping)[offset:], payload_dtype)

    @classmethod
    def create_for_client(
        cls, spec: RunSpec, directory: Path, writer: int
    ) -> tuple["SpoolFile", memoryview]:
        """Return the spool, and the copy of its revision.

        Space is allocated now, because a full disk would later kill the client with SIGBUS.
        """
        path = directory / f"{writer}.new"
        try:
            directory.mkdir(parents=True, exist_ok=True)
            stream = path.open("w+b", buffering=0)
            fcntl.flock(stream, fcntl.LOCK_EX)
            os.posix_fallocate(stream.fileno(), 0, _compute_file_size(spec))
            spool = cls(spec, writer, stream)
            header = spool.arrays.header
            for index, value in _get_constants(spec, writer).items():
                header[index] = value
            header[layout.NEXT_SCHEDULED_SEQUENCE] = SEQUENCE_STRIDE
            header[layout.WAKES_AT] = header[layout.SHIPPABLE_END] = NEVER
            shared_revision = revision.create_revision(spec, writer)
            path.rename(path.with_suffix(SPOOL_SUFFIX))
        except OSError as error:
            raise ConfigurationError(f"cannot create a spool in {directory}: {error}") from error
        return spool, shared_revision

    @classmethod
    def open_for_relay(cls, spec: RunSpec, directory: Path, writer: int) -> "SpoolFile":
        """Raises OSError or DamagedSpoolError."""
        with contextlib.ExitStack() as stack:
            path = directory / f"{writer}{SPOOL_SUFFIX}"
            stream = stack.enter_context(path.open("r+b", buffering=0))
            size = path.stat().st_size
            if size not in (_compute_file_size(spec), _compute_file_size(spec, has_payloads=False)):
                raise DamagedSpoolError(f"{path} has {size=}, not {_compute_file_size(spec)}")
            spool = cls(spec, writer, stream)
            constants = _get_constants(spec, writer)
            if spool.arrays.header[list(constants)].tolist() != list(constants.values()):
                raise DamagedSpoolError(f"{path} has the header of another writer or run")
            try:
                expected = revision.read_revision(spec, writer)
            except FileNotFoundError:  # shared memory was cleaned
                expected, spool.is_current = 0, not spool.is_client_dead()
            if (found := spool.arrays.header.item(layout.REVISION)) < expected:
                raise DamagedSpoolError(
                    f"{path} was rolled back from revision {expected} to {found}"
                )
            stack.pop_all()
        return spool

    def is_client_dead(self) -> bool:
        try:
            fcntl.flock(self._stream, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def close(self) -> None:
        fcntl.flock(self._stream, fcntl.LOCK_UN)  # the mapping would keep the lock
        self._stream.close()


def remove_spool(spec: RunSpec, directory: Path, writer: int) -> None:
    (directory / f"{writer}{SPOOL_SUFFIX}").unlink(missing_ok=True)
    revision.remove_revision(spec, writer)


def get_payload_path(directory: Path, operation: int, address: int) -> Path:
    """Return the file for the invalid bytes that a read returned for one block."""
    return directory / f"{operation}-{address}{PAYLOAD_SUFFIX}"
