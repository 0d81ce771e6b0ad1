"""RPC between the coordinator and the processes that hold an adapter."""

import asyncio
import logging
from collections.abc import Sequence
from typing import Any, Generic, TypeVar

from msgspec import Struct

from stamphunt.model.errors import ConfigurationError
from stamphunt.transport.method import Method, Request, RpcError
from stamphunt.transport.network import Network

logger = logging.getLogger(__name__)

T = TypeVar("T")

_RETRY_DELAY_SECONDS = 0.1


class Reply(Struct, Generic[T]):
    value: T | None = None
    configuration_error: str = ""


class Probe(Struct):
    """One block of the probe file, accessed as one client."""

    client_index: int
    address: int
    stamp: int | None = None  # the stamp to write, which may be ZEROS; None reads


class ReplicaProbe(Struct):
    """One block of one server's replica."""

    server_index: int
    address: int
    key: str = ""  # of the block's extent
    extent_blocks: int = 0  # needed with a key


def _declare_method(name: str, request_type: Any, value_type: Any) -> Method[Any, Any]:
    return Method(f"target.{name}", request_type, Reply[value_type])


# Served by `bulk-N`.
CREATE_FILES: Method[None, Reply[None]] = _declare_method("create_files", None, None)
REMOVE_FILES: Method[None, Reply[None]] = _declare_method("remove_files", None, None)
FENCE_SESSION: Method[int, Reply[bool]] = _declare_method("fence_session", int, bool)
CHECK_CLIENT: Method[int, Reply[str]] = _declare_method("check_client", int, str)
# The reply is the content ID that was read or written, or UNREADABLE after any error.
ACCESS_PROBE: Method[Probe, Reply[int]] = _declare_method("access_probe", Probe, int)
PROBE_NEW_FILE: Method[int, Reply[bool]] = _declare_method("probe_new_file", int, bool)
CLOSE_PROBES: Method[None, Reply[None]] = _declare_method("close_probes", None, None)
# Served by `scanner-N`: the content ID of the block. An absent or short copy gives MISSING.
READ_REPLICA: Method[ReplicaProbe, Reply[int]] = _declare_method("read_replica", ReplicaProbe, int)


async def call_any(
    network: Network,
    names: Sequence[str],
    method: Method[Request, Reply[T]],
    request: Request,
    call_timeout: float | None,
    total_timeout: float | None,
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
            else:
                if reply.configuration_error:
                    raise ConfigurationError(reply.configuration_error)
                return reply.value  # type: ignore[return-value]  # None only where T is None
        await asyncio.sleep(_RETRY_DELAY_SECONDS)
