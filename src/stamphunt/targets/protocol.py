"""The adapter protocol: all that the checker knows about a store. See `docs/adapters.md`."""

import errno
import mmap
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import Any, ClassVar, NamedTuple, Protocol, runtime_checkable

import numpy as np

from stamphunt.model.accounting import UncheckedReason
from stamphunt.model.arrays import BoolArray, ByteArray, Int64Array
from stamphunt.model.file_observation import FileObservation
from stamphunt.model.placement import Placement
from stamphunt.model.roles import Role
from stamphunt.model.scenario import Contract, Scenario
from stamphunt.model.scripted_files import FileLocation, FileOperation
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.file_protocol import FileSession
from stamphunt.transport.method import Method

PAGE_SIZE = 4096  # the alignment of direct reads
# What file systems return for bad media and failed checksums. Other errors fail the scan.
MEDIA_ERRORS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA, errno.EILSEQ)


class BlockStatus(IntEnum):
    UNKNOWN = 0  # any error: a write may have landed, or may land later; a read has no data
    OK = 1  # a write is durable; a read's data is in the buffer
    REFUSED = 2  # a write was refused for a full disk


class ShortReply(NamedTuple):
    """A reply that ends before its read does, or that starts inside a block."""

    request_index: int
    address: int  # of the block in which `data` starts
    start: int  # in bytes, from the start of that block
    data: bytes
    issued_at: int  # nanoseconds of CLOCK_MONOTONIC_RAW, just before the call
    completed_at: int


ShortReplyHandler = Callable[[ShortReply], Coroutine[None, None, None]]


@dataclass(slots=True)
class IoBatch:
    """Independent requests, in no order. Request `i` covers consecutive blocks of one file.

    Its blocks are `offsets[i]` to `offsets[i + 1]` of `buffer` and `statuses`. The session owns a
    request's part of them until it has reported the request as complete.
    """

    addresses: Int64Array  # per request: its first block
    offsets: Int64Array  # per request, and one more entry
    is_write: BoolArray  # per request
    # Per request: unique in the session, and above every sequence passed to `fence_write` so far.
    sequences: Int64Array
    buffer: ByteArray  # page-aligned
    statuses: ByteArray  # per block: BlockStatus, initially UNKNOWN; set by the session
    served_by: Int64Array  # per request: a server index, initially -1; set if the store tells
    # By request index; set by the session. The blocks that were not transferred stay UNKNOWN.
    file_observations: dict[int, FileObservation] = field(default_factory=dict)
    checks_file_sizes: bool = False  # asks the session to check the size of each file that it reads
    exemptions: list[UncheckedReason] = field(default_factory=list)  # the session may append
    # A session that continues short reads awaits this before the read's next call or completion.
    on_short_reply: ShortReplyHandler | None = None


class TimedCompletion(ABC):
    """An `on_complete` callback that also takes the exact times of a session's calls.

    Times are nanoseconds of CLOCK_MONOTONIC_RAW. Setting them is optional. They belong to the
    callback and not to the batch, so that a session that wraps another one, and does more work
    before it reports a request, does not pass on the inner session's times.
    """

    issued_at: Int64Array  # per request: read just before its first call to the store
    completed_at: Int64Array  # per request: read just after its last call has returned

    @abstractmethod
    def __call__(self, indexes: Int64Array) -> None: ...


def allocate_buffer(size: int) -> ByteArray:
    """Return zeroed, page-aligned memory, as direct I/O requires."""
    return np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS), np.uint8)


class Session(Protocol):
    """One client process's access to the store. Methods run on the event loop and never block."""

    max_outstanding_requests: int  # the caller submits no more than this

    def submit(self, batch: IoBatch, on_complete: Callable[[Int64Array], None]) -> None:
        """Start all requests. Never resend a write that may have reached the store.

        `on_complete` gets the indexes of finished requests, on the event loop, possibly before
        `submit` returns. Each request is reported exactly once, however late.
        """

    async def fence_write(self, address: int, block_count: int, sequence: int) -> bool:
        """Return True once the store confirms that the write can no longer land, else False.

        Called only if the contract has `confirms_fences`, also while the write is outstanding.
        """

    def close(self) -> None: ...


class ReplicaFile(Protocol):
    """The stored bytes of one replica. Methods block, and raise OSError."""

    def get_size(self) -> int: ...

    def find_data(self, offset: int) -> tuple[int, int] | None:
        """Return the next byte range [start, end) at or after `offset` that is not a hole."""

    def read_into(self, offset: int, buffer: ByteArray) -> int:
        """Read past the page cache, and return the byte count, which is short only at the end.

        `offset`, and the address and length of `buffer`, are multiples of 4096.
        """

    def close(self) -> None: ...


@runtime_checkable
class IdentifiedReplicaFile(Protocol):
    """An optional method of a ReplicaFile. Without it, servers that share a file are not found."""

    def get_identity(self) -> tuple[int, int]:
        """Return (device, inode): equal on one machine only for the same stored file."""


class TokenReplicaFile(Protocol):
    """An optional method of a ReplicaFile. Without it, all replicas are read after the load."""

    def get_change_token(self) -> bytes | None:
        """Return a value that every later change of this copy alters, or None if none exists yet.

        The store must be unable to set it. That rules out the modification time.
        """


class ReplicaReader(Protocol):
    def open_file(self, path: str) -> ReplicaFile:
        """Open the replica of `path`, which is relative to the store's root.

        Raises FileNotFoundError if the server does not have the file, and ReplicaUnavailableError
        if its storage as a whole is absent.
        """


@runtime_checkable
class CachedReplicaReader(Protocol):
    """An optional method of a ReplicaReader. Without it, each recheck waits for a heal window."""

    def read_cached(self, path: str, offset: int, length: int) -> bytes:
        """Read through the page cache, without making anything durable. Raises OSError."""


class ReplicaUnavailableError(Exception):
    """The server's storage cannot be read now, for example because it is not mounted."""


@dataclass(frozen=True)
class Service:
    """A process of the store that stamphunt runs on every node of `role`, as `<name>-<index>`."""

    name: str
    role: Role
    run: Callable[[NodeContext], Awaitable[None]]
    # Called after the verdict. Once it has returned, the process is killed.
    shutdown_method: Method[None, None] | None = None


class Target(ABC):
    """An adapter, registered under the entry point group `stamphunt.adapters`.

    Class methods run where the run is planned. Each process that needs the store then creates one
    instance. Methods raise ConfigurationError for what the user has to correct.
    """

    options_type: ClassVar[type[Any]]  # a msgspec Struct for the keys of [target]
    services: ClassVar[Sequence[Service]] = ()
    logs_injections: ClassVar[bool] = False  # whether a run saves `read_injections`
    # With `services` there is no preflight check, which would prove that writes change the tokens.
    writes_change_tokens: ClassVar[bool] = False

    def __init__(self, context: NodeContext) -> None:
        self.context = context

    @classmethod
    @abstractmethod
    def get_contract(cls, scenario: Scenario) -> Contract: ...

    @classmethod
    @abstractmethod
    def get_server_names(cls, scenario: Scenario) -> list[str]:
        """Name the servers whose replicas can be read, in index order. May be empty."""

    @classmethod
    def list_unused_servers(cls, scenario: Scenario) -> list[str]:
        """Name those of `get_server_names` that hold no data, and need no readable storage."""
        return []

    @classmethod
    def load_kernels(cls) -> None:
        """Compile or import what processes should share. Called once before they are forked."""

    @abstractmethod
    async def create_files(self) -> None:
        """Create the run's directory, its files and the probe file, sparse and at full size.

        Runs on a client host. It may be repeated after a crash, before any write.
        """

    @abstractmethod
    async def get_placement(self) -> Placement:
        """Return the current placement. Runs on a client host, many times during a run."""

    @abstractmethod
    async def open_session(self, client_index: int, session_id: int) -> Session:
        """Open a session on client host `client_index % host_count`. A run reuses no ID."""

    @abstractmethod
    def open_replica(self, server_index: int) -> ReplicaReader:
        """Return the reader of a server's replicas. Runs on that server."""

    @classmethod
    def get_distinct_client_count(cls, scenario: Scenario) -> int:
        """Return N such that clients 0 to N - 1 cover every route to the store, such as mounts."""
        return scenario.workload.host_count

    @classmethod
    def check_access(cls, scenario: Scenario) -> None:
        """Raise ConfigurationError if the other class methods would hang on this machine."""

    @classmethod
    def get_route_name(cls, scenario: Scenario, client_index: int) -> str | None:
        """Name the client's route to the store in findings, such as its mount. Does no I/O."""
        return None

    async def check_client(self, client_index: int) -> str:
        """Check the client's route to the files for the preflight, and return its description."""
        return f"client {client_index}"

    async def remove_files(self) -> None:
        """Remove the run's directory, after a failed preflight and for `stamphunt clean`.

        The latter has no other process and no metadata store. Raise OSError if files remain.
        """

    async def probe_new_file(self, client_index: int) -> bool:
        """Return whether the client can create, write, read and remove a new file of the run.

        That proves that the store is usable, when none of the run's files can be read.
        """
        return False

    async def fence_session(self, session_id: int) -> bool:
        """Like `Session.fence_write`, for every write of a session whose process is dead."""
        return False

    async def get_primary(self, servers: Sequence[int]) -> int | None:
        """Return the server that leads the replica set `servers`, to aim a fault at it."""
        return None

    async def is_healed(self, servers: Sequence[int]) -> bool | None:
        """Return whether the store considers that replica set in sync. It only times faults."""
        return None

    @classmethod
    def get_command_names(cls, scenario: Scenario) -> list[str]:
        """Name the `command` faults that the adapter carries out itself, without a hook."""
        return []

    async def run_command(self, name: str, server_index: int) -> bool:
        """Carry out one of `get_command_names` on a server. Return whether it took effect."""
        return False

    @classmethod
    def get_file_operations(cls, scenario: Scenario) -> Sequence[FileOperation]:
        """Name the operations that scripted files may use. Without any, a run has no such files."""
        return ()

    async def open_file_session(self, client_index: int, session_id: int) -> FileSession:
        """Like `open_session`, for scripted files. Required with `get_file_operations`."""
        raise NotImplementedError(f"{type(self).__name__} has no open_file_session")

    async def locate_file(self, path: str) -> FileLocation | None:
        """Return the servers that hold a scripted file, or would hold it. Runs on a client host.

        With None, the file is only read back. Raise OSError if the query fails.
        """
        return None

    @classmethod
    def read_injections(cls, machine_directory: Path) -> bytes:
        """Return this machine's lines of `injections.jsonl`. Called only after the verdict."""
        return b""
