"""RPC between the coordinator and the processes that hold an adapter."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec import Struct

from stamphunt.model.content import WRITER_LIMIT, make_stamp
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.stored_attributes import StoredAttributes
from stamphunt.targets.mount_table import RemoteFile
from stamphunt.transport.method import Method, Request, RpcError
from stamphunt.transport.network import Network

logger = logging.getLogger(__name__)

T = TypeVar("T")

PROBE_WRITER = WRITER_LIMIT - 1
# All route probes write equal bytes, so a concurrent or late one cannot explain any other content.
ROUTE_PROBE_STAMP = make_stamp(PROBE_WRITER, 0)

_RETRY_DELAY_SECONDS = 0.1
_MAX_WRITES_PER_CHECK = 1 << 24  # each check numbers its writes from a random start


def is_legal_content(content: int, expected: list[int]) -> bool:
    """A write of an earlier check, which a crash has interrupted, may land at any time."""
    are_probe_stamps = min(content, expected[0]) >= make_stamp(PROBE_WRITER, 0)
    is_of_earlier_check = are_probe_stamps and abs(content - expected[0]) > _MAX_WRITES_PER_CHECK
    return content in expected or is_of_earlier_check


class Reply(Struct, Generic[T]):
    value: T | None = None
    configuration_error: str = ""


class Probe(Struct):
    """One block of the probe file, accessed as one client."""

    client_index: int
    address: int
    stamp: int | None = None  # the stamp to write, which may be ZEROS; None reads
    expected: list[int] = []  # of a read: the host saves any other content, see LIST_WRONG_READS


class ReplicaProbe(Struct):
    """One block of one server's replica."""

    server_index: int
    address: int
    key: str = ""  # of the block's extent
    extent_blocks: int = 0  # needed with a key
    may_be_damaged: bool = False  # a media error gives UNREADABLE, and is no set-up error


class ProbeFileCopy(NamedTuple):
    """The stored file of one extent, or without a `key` the whole file."""

    key: str
    first_block: int
    block_count: int


class ProbeFileScan(Struct):
    server_index: int
    copies: list[ProbeFileCopy]


class ProbeFileScanResult(Struct):
    addresses: list[int]  # of the blocks that hold neither zeros nor a probe's stamp
    is_complete: bool


class CopyStatus(Struct, array_like=True):
    """What a server stores under a path, for an adapter that locates files on the servers."""

    file_id: str
    holds_data: bool = True
    link: str = ""  # where the server says that the data is instead


class ListingRequest(Struct, array_like=True):
    server_name: str
    ranges: dict[str, list[tuple[int, int]]]  # the first and the last extent index, by file ID
    inspects_copies: bool  # without it, `placeholders` is empty


class ExtentListing(Struct, array_like=True):
    """The indexes of a server's extents, by file ID."""

    copies: dict[str, list[int]]
    placeholders: dict[str, list[int]]  # the others, for which `CopyStatus.holds_data` is false


class BlockContent(Struct):
    content: int  # a content ID
    data: bytes = b""  # only of invalid content
    attributes: StoredAttributes = StoredAttributes()  # only of a replica


class WrongRead(Struct):
    probe: Probe
    found: BlockContent
    path: str = ""  # of another file that stood in for the probe file


def _declare_method(name: str, request_type: Any, value_type: Any) -> Method[Any, Any]:
    return Method(f"target.{name}", request_type, Reply[value_type])


# Served by `bulk-N`.
CREATE_FILES: Method[None, Reply[None]] = _declare_method("create_files", None, None)
REMOVE_FILES: Method[None, Reply[None]] = _declare_method("remove_files", None, None)
FENCE_SESSION: Method[int, Reply[bool]] = _declare_method("fence_session", int, bool)
CHECK_CLIENT: Method[int, Reply[str]] = _declare_method("check_client", int, str)
# The reply is the content that was read or written, or UNREADABLE after any error.
ACCESS_PROBE: Method[Probe, Reply[BlockContent]] = _declare_method(
    "access_probe", Probe, BlockContent
)
PROBE_NEW_FILE: Method[int, Reply[bool]] = _declare_method("probe_new_file", int, bool)
CLOSE_PROBES: Method[None, Reply[None]] = _declare_method("close_probes", None, None)
# The saved reads outlast the coordinator and `bulk-N`. A request of True also deletes them.
LIST_WRONG_READS: Method[bool, Reply[list[WrongRead]]] = _declare_method(
    "list_wrong_reads", bool, list[WrongRead]
)
# For a MountedTarget: the probe file of a client on `bulk-N`, and of a server on `scanner-N`.
IDENTIFY_CLIENT_FILE: Method[int, Reply[RemoteFile]] = _declare_method(
    "identify_client_file", int, RemoteFile
)
IDENTIFY_REPLICA_FILE: Method[int, Reply[RemoteFile]] = _declare_method(
    "identify_replica_file", int, RemoteFile
)
# Served by `scanner-N`. An absent or short copy gives MISSING.
READ_REPLICA: Method[ReplicaProbe, Reply[BlockContent]] = _declare_method(
    "read_replica", ReplicaProbe, BlockContent
)
SCAN_PROBE_FILE: Method[ProbeFileScan, Reply[ProbeFileScanResult]] = _declare_method(
    "scan_probe_file", ProbeFileScan, ProbeFileScanResult
)
# Served by `scanner-N`: `ExtentTarget.inspect_copies` for (server name, paths).
INSPECT_COPIES: Method[tuple[str, list[str]], Reply[list[CopyStatus | None]]] = _declare_method(
    "inspect_copies", tuple[str, list[str]], list[CopyStatus | None]
)
# Served by `scanner-N`: `ExtentTarget.list_extent_indexes`.
LIST_EXTENT_INDEXES: Method[ListingRequest, Reply[ExtentListing]] = _declare_method(
    "list_extent_indexes", ListingRequest, ExtentListing
)
# Served by `scanner-N`: `ExtentTarget.read_extent_size` for (server name, path).
READ_EXTENT_SIZE: Method[tuple[str, str], Reply[int]] = _declare_method(
    "read_extent_size", tuple[str, str], int
)


async def call_any(
    network: Network,
    names: Sequence[str],
    method: Method[Request, Reply[T]],
    request: Request,
    call_timeout: float | None,
    total_timeout: float | None,
    on_retry: Callable[[], None] = lambda: None,
) -> T:
    """Try `names` in turn until one answers. Raises RpcError, or the peer's ConfigurationError."""
    loop = asyncio.get_running_loop()
    started = loop.time()
    while True:
        for name in names:
            try:
                reply = await network.call(name, method, request, call_timeout)
            except RpcError as error:
                if total_timeout is not None and loop.time() - started >= total_timeout:
                    raise
                logger.debug("retrying: %s", error)
                on_retry()
            else:
                if reply.configuration_error:
                    raise ConfigurationError(reply.configuration_error)
                return reply.value  # type: ignore[return-value]  # None only where T is None
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
