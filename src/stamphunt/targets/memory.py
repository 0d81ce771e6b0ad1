"""The minimal correct target, for measuring the checker alone: files that every client maps.

It is linearizable and has one replica. It is not durable, and a client that is killed during a
write can leave a torn block and a held lock, so it is not meant for runs with faults.
"""

import asyncio
import mmap
import os
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec import Struct

from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import (
    get_node_directory,
)
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import format_name
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.memory_kernels import LOCK_FILE_BYTES, transfer_requests
from stamphunt.targets.protocol import IoBatch, ReplicaReader, Session, Target
from stamphunt.targets.registry import get_options

_MAX_MAPPED_BYTES = 1 << 45
_RETRY_DELAY_SECONDS = 0.001


class MemoryOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    directory: str = ""  # empty means the data directory of server 0


class MemoryTarget(Target):
    options_type = MemoryOptions

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        layout = context.spec.layout
        directory = get_options(context.spec.scenario).directory
        default_root = get_node_directory(context.machine_directory, format_name("server", 0))
        self._root = Path(directory) if directory else default_root
        self._file_sizes = {
            self._root / layout.get_path(file_index): layout.file_size
            for file_index in range(layout.file_count + 1)
        }
        self._file_sizes[self._root / layout.directory / "locks"] = LOCK_FILE_BYTES

    @classmethod
    def get_contract(cls, scenario: Scenario) -> Contract:
        return Contract(
            consistency="linearizable", heal_window=0.1, replica_count=1, confirms_fences=True
        )

    @classmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        return ["memory"]

    @classmethod
    def load_kernels(cls) -> None:
        integers, data = np.zeros(0, np.int64), np.zeros(0, np.uint8)
        transfer_requests(integers, 0, integers, integers, integers > 0, data, data, integers)

    async def create_files(self) -> None:
        spec = self.context.spec
        if len(spec.machine_names) > 1:
            raise ConfigurationError('adapter "memory" works only on a single machine')
        if (total_bytes := sum(self._file_sizes.values())) > _MAX_MAPPED_BYTES:
            raise ConfigurationError(
                f'adapter "memory" maps at most {_MAX_MAPPED_BYTES} bytes, but file_count and '
                f"file_size require {total_bytes}"
            )
        try:
            (self._root / spec.layout.directory).mkdir(parents=True, exist_ok=True)
            for path, size in self._file_sizes.items():
                path.touch()
                os.truncate(path, size)
        except OSError as error:
            raise ConfigurationError(f"cannot create files in {self._root}: {error}") from error

    async def get_placement(self) -> Placement:
        return Placement([[0]], self.context.spec.layout.file_blocks, 1, np.zeros(1, np.int64))

    async def open_session(self, client_index: int, session_id: int) -> Session:
        return _MemorySession(self._file_sizes, self.context.spec.layout.block_size)

    def open_replica(self, server_index: int) -> ReplicaReader:
        return DirectoryReplicaReader(self._root)

    async def fence_session(self, session_id: int) -> bool:
        return True  # only the session's own process can apply its writes


class _MemorySession:
    max_outstanding_requests = 4096

    def __init__(self, file_sizes: dict[Path, int], block_size: int) -> None:
        self._file_sizes = file_sizes
        self._block_size = block_size
        self._mappings: list[ByteArray] = []
        self._pointers = np.zeros(0, np.int64)
        self._retries: dict[int, tuple[IoBatch, asyncio.TimerHandle]] = {}  # by id(batch)

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        if not self._mappings:  # a client may open its session before the files exist
            self._mappings = [_map_file(path, size) for path, size in self._file_sizes.items()]
            self._pointers = np.array([mapping.ctypes.data for mapping in self._mappings], np.int64)
        self._transfer_requests(batch, np.arange(len(batch.addresses)), on_complete)

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        return not any(sequence in batch.sequences for batch, _ in self._retries.values())

    def close(self) -> None:
        for _, timer in self._retries.values():
            timer.cancel()
        self._retries.clear()
        self._mappings = []

    def _transfer_requests(
        self, batch: IoBatch, indexes: Int64Array, on_complete: Callable[[Int64Array], None]
    ) -> None:
        """Blocks whose lock holder was preempted are retried later, so that it gets the CPU."""
        finished_count = transfer_requests(
            self._pointers,
            self._block_size,
            batch.addresses,
            batch.offsets,
            batch.is_write,
            batch.buffer,
            batch.statuses,
            indexes,
        )
        if finished_count < len(indexes):
            timer = asyncio.get_running_loop().call_later(
                _RETRY_DELAY_SECONDS,
                self._transfer_requests,
                batch,
                indexes[finished_count:],
                on_complete,
            )
            self._retries[id(batch)] = batch, timer
        else:
            self._retries.pop(id(batch), None)
        if finished_count:
            on_complete(indexes[:finished_count])


def _map_file(path: Path, size: int) -> ByteArray:
    with path.open("r+b") as stream:
        mapping = mmap.mmap(stream.fileno(), size)
    mapping.madvise(mmap.MADV_RANDOM)
    return np.frombuffer(mapping, np.uint8)
