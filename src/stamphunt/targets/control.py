"""The coordinator's access to the adapter, which runs on the client hosts and the servers."""

import asyncio
import contextlib
import itertools
import logging
import secrets
from collections.abc import Awaitable, Callable
from typing import TypeVar

import numpy as np

from stamphunt.model.content import MISSING, UNREADABLE
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import Layout, split_address
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.targets import control_protocol as protocol
from stamphunt.targets.control_protocol import Probe, ReplicaProbe, Reply, call_any
from stamphunt.targets.extents import ExtentTarget, open_copy
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError
from stamphunt.targets.placement_service import PlacementService
from stamphunt.targets.preflight import run_preflight
from stamphunt.targets.protocol import (
    PAGE_SIZE,
    BlockStatus,
    IoBatch,
    ReplicaUnavailableError,
    Session,
    Target,
    allocate_buffer,
)
from stamphunt.targets.registry import load_adapter
from stamphunt.targets.threaded import run_in_thread
from stamphunt.transport.method import Method, RemoteError, Request, RpcError

logger = logging.getLogger(__name__)

T = TypeVar("T")

_CREATE_TIMEOUT_SECONDS = 600.0
_CALL_TIMEOUT_SECONDS = 10.0
_PLACEMENT_RETRY_SECONDS = 0.5


class TargetControl:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._hosts = [
            ProcessKind.BULK.get_name(index)
            for index in range(context.spec.get_node_count("client"))
        ]
        self._placements = PlacementClient(context)
        self._placement: Placement | None = None

    async def prepare(self) -> None:
        """Create the run's files and check the set-up. Raises ConfigurationError.

        Call it only before the first write: it removes the files if the check fails.
        """
        network, timeout = self._context.network, _CREATE_TIMEOUT_SECONDS
        try:
            await call_any(network, self._hosts, protocol.CREATE_FILES, None, timeout, timeout)
            # A store that stamphunt runs has no set-up to get wrong, and its bugs are findings.
            if not load_adapter(self._context.spec.scenario.target.adapter).services:
                await run_preflight(self._context)
        except (ConfigurationError, RpcError) as error:
            with contextlib.suppress(ConfigurationError, RpcError):
                await call_any(
                    network, self._hosts, protocol.REMOVE_FILES, None, _CALL_TIMEOUT_SECONDS, 0
                )
            raise ConfigurationError(f"preflight check failed: {error}") from error

    async def query_placement(self) -> Placement:
        """Return the current placement: the same object as last time if it has not changed.

        Raises PlacementUnavailableError.
        """
        placement = await self._placements.query_placement()
        if self._placement is None or not placement.is_equal(self._placement):
            self._placement = placement
        return self._placement

    async def get_placement(self) -> Placement:
        """Like `query_placement`, but return the last known placement if the query fails.

        Use it only to steer. Without any known placement, it waits for the first one.
        """
        while True:
            try:
                return await self.query_placement()
            except PlacementUnavailableError as error:
                logger.warning("%s", error)
            if self._placement is not None:
                return self._placement
            await asyncio.sleep(_PLACEMENT_RETRY_SECONDS)

    async def fence_session(self, session_id: int) -> bool:
        try:
            return await self._call_host(protocol.FENCE_SESSION, session_id, _CALL_TIMEOUT_SECONDS)
        except RpcError as error:
            logger.warning("cannot fence session %d: %s", session_id, error)
            return False

    async def _call_host(
        self, method: Method[Request, Reply[T]], request: Request, timeout: float
    ) -> T:
        """Stay with the host that answered last, and try the others for about `timeout`."""
        deadline = asyncio.get_running_loop().time() + timeout
        while True:
            host = self._hosts[0]
            try:
                return await call_any(
                    self._context.network, [host], method, request, timeout / 2, 0
                )
            except RpcError:
                if self._hosts[0] == host:
                    self._hosts.append(self._hosts.pop(0))
                if asyncio.get_running_loop().time() >= deadline:
                    raise
                await asyncio.sleep(0.05)


def serve_target_control(context: NodeContext, target: Target) -> None:
    """Register the handlers of `bulk-N`."""
    sessions: dict[int, Session] = {}
    sequences = itertools.count(1)

    async def access_probe(probe: Probe) -> int:
        if probe.client_index not in sessions:
            session_id = 1 << 32 | secrets.randbits(62)
            sessions[probe.client_index] = await target.open_session(probe.client_index, session_id)
        session = sessions[probe.client_index]
        return await _access_block(session, context.spec.layout, probe, next(sequences))

    async def close_probes(_: None) -> None:
        while sessions:
            sessions.popitem()[1].close()

    PlacementService(context, target)
    _register_handler(context, protocol.CREATE_FILES, lambda _: target.create_files())
    _register_handler(context, protocol.REMOVE_FILES, lambda _: target.remove_files())
    _register_handler(context, protocol.FENCE_SESSION, target.fence_session)
    _register_handler(context, protocol.CHECK_CLIENT, target.check_client)
    _register_handler(context, protocol.ACCESS_PROBE, access_probe)
    _register_handler(context, protocol.PROBE_NEW_FILE, target.probe_new_file)
    _register_handler(context, protocol.CLOSE_PROBES, close_probes)


def serve_replica_probe(context: NodeContext, target: Target) -> None:
    """Register the handler of `scanner-N`."""

    async def read_replica(probe: ReplicaProbe) -> int:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([probe.server_index])
        return await run_in_thread(lambda: _read_replica(context, target, probe))

    _register_handler(context, protocol.READ_REPLICA, read_replica)


def _register_handler(
    context: NodeContext,
    method: Method[Request, Reply[T]],
    handler: Callable[[Request], Awaitable[T]],
) -> None:
    async def handle_request(request: Request) -> Reply[T]:
        try:
            return Reply(await handler(request))
        except ConfigurationError as error:
            return Reply(configuration_error=str(error))
        except OSError as error:
            raise RemoteError(str(error)) from error

    context.network.register(method, lambda request, _: handle_request(request))


async def _access_block(session: Session, layout: Layout, probe: Probe, sequence: int) -> int:
    batch = IoBatch(
        addresses=np.array([probe.address], np.int64),
        offsets=np.array([0, 1], np.int64),
        is_write=np.array([probe.stamp is not None]),
        sequences=np.array([sequence], np.int64),
        buffer=allocate_buffer(layout.block_size),
        statuses=np.zeros(1, np.uint8),
        served_by=np.full(1, -1, np.int64),
    )
    if probe.stamp is not None:
        block = generate_block(layout, probe.address, probe.stamp)
        batch.buffer[:] = np.frombuffer(block, np.uint8)
    completed = asyncio.Event()
    session.submit(batch, lambda _: completed.set())
    await completed.wait()
    if batch.statuses[0] == BlockStatus.REFUSED:
        raise ConfigurationError("too little space: the store refused a write of one block")
    if batch.statuses[0] != BlockStatus.OK:
        return UNREADABLE
    return identify_bytes(layout, probe.address, batch.buffer.tobytes())


def _read_replica(context: NodeContext, target: Target, probe: ReplicaProbe) -> int:
    layout = context.spec.layout
    file_index, block = split_address(probe.address)
    offset = (block % probe.extent_blocks if probe.key else block) * layout.block_size
    start = offset % PAGE_SIZE
    buffer = allocate_buffer(max(layout.block_size, PAGE_SIZE))
    try:
        reader = target.open_replica(probe.server_index)
        with contextlib.closing(open_copy(reader, layout.get_path(file_index), probe.key)) as file:
            count = file.read_into(offset - start, buffer)
    except (OSError, ReplicaUnavailableError) as error:
        if isinstance(error, FileNotFoundError):
            return MISSING
        server = context.spec.server_names[context.index]
        raise ConfigurationError(f"server {server} cannot read its replica: {error}") from error
    if count < start + layout.block_size:
        return MISSING
    data = buffer[start : start + layout.block_size].tobytes()
    return identify_bytes(layout, probe.address, data)
