"""The coordinator's access to the adapter, which runs on the client hosts and the servers."""

import asyncio
import contextlib
import itertools
import logging
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from stamphunt.model.content import MISSING, UNREADABLE, encode_file_size
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.file_observation import FileObservationKind
from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.stored_attributes import StoredAttributes
from stamphunt.runtime.context import NodeContext
from stamphunt.stamp.blocks import has_invalid_block
from stamphunt.targets import control_protocol as protocol
from stamphunt.targets.block_call import call_block
from stamphunt.targets.control_protocol import (
    BlockContent,
    CopyStatus,
    Probe,
    ProbeFileScan,
    ProbeFileScanResult,
    ReplicaProbe,
    Reply,
    WrongRead,
    call_any,
)
from stamphunt.targets.draining_session import DrainingSession
from stamphunt.targets.extents import ExtentTarget, open_copy, read_stored_attributes
from stamphunt.targets.mounted import MountedTarget
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.targets.placement_client import PlacementUnavailableError
from stamphunt.targets.placement_service import PlacementService
from stamphunt.targets.preflight import WrongContent, run_preflight
from stamphunt.targets.probe_file_scan import scan_probe_file
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    PAGE_SIZE,
    BlockStatus,
    ReplicaUnavailableError,
    Session,
    Target,
    allocate_buffer,
)
from stamphunt.targets.registry import list_store_services, load_adapter
from stamphunt.targets.short_replies import BlockRead
from stamphunt.targets.threaded import run_in_thread
from stamphunt.targets.tokens import open_token_proof, serve_tokens
from stamphunt.targets.wrong_reads import (
    identify_content,
    identify_probe_piece,
    load_wrong_reads,
    save_read_if_wrong,
)
from stamphunt.transport.method import Method, RemoteError, Request, RpcError
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

T = TypeVar("T")

_CREATE_TIMEOUT_SECONDS = 600.0
_CALL_TIMEOUT_SECONDS = 10.0
_PLACEMENT_RETRY_SECONDS = 0.5
_MAX_PROBES_PER_SESSION = 1024


class TargetControl:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._hosts = [
            ProcessKind.BULK.get_name(index)
            for index in range(context.spec.get_node_count("client"))
        ]
        self._placements = get_placement_cache(context)

    async def prepare(self) -> list[WrongContent]:
        """Create the run's files and check the set-up. Raises ConfigurationError.

        Call it only before the first write: it removes the files if the check fails. A
        continuation neither creates nor removes them.
        """
        network, timeout = self._context.network, _CREATE_TIMEOUT_SECONDS
        is_first_run = not self._context.spec.continuation_index
        try:
            if is_first_run:
                await call_any(network, self._hosts, protocol.CREATE_FILES, None, timeout, timeout)
            # A store that stamphunt runs has no set-up to get wrong, and its bugs are findings.
            if not list_store_services(scenario := self._context.spec.scenario):
                return await run_preflight(self._context)
            adapter = load_adapter(scenario.target.adapter)
            await open_token_proof(self._context).save_value(adapter.writes_change_tokens)
            return []
        except (ConfigurationError, RpcError) as error:
            with contextlib.suppress(ConfigurationError, RpcError):
                if is_first_run:
                    await call_any(
                        network, self._hosts, protocol.REMOVE_FILES, None, _CALL_TIMEOUT_SECONDS, 0
                    )
            raise ConfigurationError(f"preflight check failed: {error}") from error

    async def query_placement(self) -> Placement:
        """Return the current placement: the same object as last time if it has not changed.

        Raises PlacementUnavailableError.
        """
        await self._placements.refresh()
        return self._placements.index.get_table()

    async def get_placement(self) -> Placement:
        """Like `query_placement`, but return the last known placement if the query fails.

        Use it only to steer. Without any known placement, it waits for the first one.
        """
        while True:
            try:
                return await self.query_placement()
            except PlacementUnavailableError as error:
                logger.warning("%s", error)
            if self._placements.index.locations:
                return self._placements.index.get_table()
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
    sessions: list[Session] = []
    # By client: each of its sessions, once for each further request that the session accepts.
    free_slots: defaultdict[int, list[Session]] = defaultdict(list)
    sequences, reads = itertools.count(1), TaskSet()

    async def access_probe(probe: Probe) -> BlockContent:
        access = access_and_save(probe)
        return await (reads.start_task(access) if probe.stamp is None else access)

    async def access_and_save(probe: Probe) -> BlockContent:
        if not (slots := free_slots[probe.client_index]):  # a hung call must not block this one
            session_id = 1 << 32 | secrets.randbits(62)
            session = await target.open_session(probe.client_index, session_id)
            sessions.append(session := DrainingSession(session))
            slots += [session] * min(session.max_outstanding_requests, _MAX_PROBES_PER_SESSION)
        session = slots.pop()
        found = await _access_block(context, session, probe, next(sequences))
        slots.append(session)
        if probe.stamp is None:
            save_read_if_wrong(context, WrongRead(probe, found))
        return found

    async def list_wrong_reads(should_delete: bool) -> list[WrongRead]:
        if reads and not should_delete:  # an abandoned read may still be wrong
            await asyncio.wait(list(reads))
        return load_wrong_reads(context, should_delete)

    async def close_probes(_: None) -> None:
        free_slots.clear()
        while sessions:
            sessions.pop().close()

    PlacementService(context, target)
    _register_handler(context, protocol.CREATE_FILES, lambda _: target.create_files())
    _register_handler(context, protocol.REMOVE_FILES, lambda _: target.remove_files())
    _register_handler(context, protocol.FENCE_SESSION, target.fence_session)
    _register_handler(context, protocol.CHECK_CLIENT, target.check_client)
    _register_handler(context, protocol.ACCESS_PROBE, access_probe)
    _register_handler(context, protocol.PROBE_NEW_FILE, target.probe_new_file)
    _register_handler(context, protocol.CLOSE_PROBES, close_probes)
    _register_handler(context, protocol.LIST_WRONG_READS, list_wrong_reads)
    if isinstance(target, MountedTarget):
        _register_handler(
            context,
            protocol.IDENTIFY_CLIENT_FILE,
            lambda index: run_in_thread(lambda: target.identify_client_file(index)),
        )


def serve_replica_probe(context: NodeContext, target: Target) -> None:
    """Register the handler of `scanner-N`."""

    async def read_replica(probe: ReplicaProbe) -> BlockContent:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([probe.server_index])
        return await run_in_thread(lambda: _read_replica(context, target, probe))

    async def read_extent_size(request: tuple[str, str]) -> int:
        assert isinstance(target, ExtentTarget)
        return await run_in_thread(lambda: target.read_extent_size(*request))

    async def inspect_copies(request: tuple[str, list[str]]) -> list[CopyStatus | None]:
        assert isinstance(target, ExtentTarget)
        return await run_in_thread(lambda: target.inspect_copies(*request))

    async def list_extent_indexes(request: protocol.ListingRequest) -> protocol.ExtentListing:
        assert isinstance(target, ExtentTarget)
        return await run_in_thread(lambda: target.list_extent_indexes(request))

    async def scan_copies(scan: ProbeFileScan) -> ProbeFileScanResult:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([scan.server_index])
        layout = context.spec.layout
        return await run_in_thread(
            lambda: scan_probe_file(layout, target.open_replica(scan.server_index), scan)
        )

    serve_tokens(context, target)
    _register_handler(context, protocol.INSPECT_COPIES, inspect_copies)
    _register_handler(context, protocol.LIST_EXTENT_INDEXES, list_extent_indexes)
    _register_handler(context, protocol.SCAN_PROBE_FILE, scan_copies)
    _register_handler(context, protocol.READ_REPLICA, read_replica)
    _register_handler(context, protocol.READ_EXTENT_SIZE, read_extent_size)
    if isinstance(target, MountedTarget):
        _register_handler(
            context,
            protocol.IDENTIFY_REPLICA_FILE,
            lambda index: run_in_thread(lambda: target.identify_replica_file(index)),
        )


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
        except (OSError, ReplicaUnavailableError) as error:
            raise RemoteError(str(error)) from error

    context.network.register(method, lambda request, _: handle_request(request))


async def _access_block(
    context: NodeContext, session: Session, probe: Probe, sequence: int
) -> BlockContent:
    layout = context.spec.layout
    pieces: list[BlockContent] = []

    async def save_piece(read: BlockRead) -> None:
        if found := identify_probe_piece(layout, read):
            pieces.append(found)
            save_read_if_wrong(context, WrongRead(probe, found))

    batch = await call_block(session, layout, probe.address, sequence, probe.stamp, save_piece)
    observation = batch.file_observations.get(0)
    if observation and observation.kind == FileObservationKind.WRONG_SIZE:  # others fail the call
        wrong_size = BlockContent(encode_file_size(observation.size))
        save_read_if_wrong(context, WrongRead(probe, wrong_size))
    if batch.statuses[0] == BlockStatus.REFUSED:
        raise ConfigurationError("too little space: the store refused a write of one block")
    if batch.statuses[0] != BlockStatus.OK:
        return BlockContent(UNREADABLE)
    block = identify_content(layout, probe.address, batch.buffer.tobytes())
    return next((item for item in (block, *pieces) if item.content not in probe.expected), block)


def _read_replica(context: NodeContext, target: Target, probe: ReplicaProbe) -> BlockContent:
    layout = context.spec.layout
    file_index, block = split_address(probe.address)
    offset = (block % probe.extent_blocks if probe.key else block) * layout.block_size
    start, attributes = offset % PAGE_SIZE, StoredAttributes()
    buffer = allocate_buffer(max(layout.block_size, PAGE_SIZE))
    try:
        reader = target.open_replica(probe.server_index)
        with contextlib.closing(open_copy(reader, layout.get_path(file_index), probe.key)) as file:
            count = file.read_into(offset - start, buffer)
            if probe.key:
                extent_address = probe.address - block % probe.extent_blocks
                is_corrupt = partial(has_invalid_block, layout, extent_address)
                attributes = read_stored_attributes(reader, probe.key, not block, is_corrupt)
            elif not block:  # a short file may only lack the parts of other servers
                attributes = StoredAttributes(max(file.get_size(), layout.file_size))
    except (OSError, ReplicaUnavailableError) as error:
        if isinstance(error, FileNotFoundError):
            return BlockContent(MISSING)
        if isinstance(error, OSError) and error.errno in MEDIA_ERRORS and probe.may_be_damaged:
            return BlockContent(UNREADABLE)
        server = context.spec.server_names[context.index]
        raise ConfigurationError(f"server {server} cannot read its replica: {error}") from error
    if count < start + layout.block_size:
        return BlockContent(MISSING)
    data = buffer[start : start + layout.block_size].tobytes()
    found = identify_content(layout, probe.address, data)
    found.attributes = attributes
    return found
