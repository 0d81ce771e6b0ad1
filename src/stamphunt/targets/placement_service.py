"""Runs the adapter's placement queries on a client host. A query may outlast many RPC calls."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import numpy as np
from msgspec import Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.placement import (
    LOST_EXTENT,
    ExtentId,
    ExtentLocation,
    ExtentState,
    LocatedExtent,
)
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import ExtentLister, ExtentTarget
from stamphunt.targets.protocol import Target
from stamphunt.transport.codec import ENCODER
from stamphunt.transport.method import Method, RemoteError

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

POLL_SECONDS = 2.0

_ABANDONED_SECONDS = 60.0


class PlacementQuery(Struct, array_like=True):
    query_id: int  # a repeated request waits for the query that the first one started
    extent_numbers: Int64Array  # as `compute_extent` numbers them


class ExtentNumbers(Struct, array_like=True):
    values: Int64Array


# The reply is None if the query is still running after POLL_SECONDS. A Placement comes encoded.
QUERY_TABLE: Method[PlacementQuery, bytes | None] = Method(
    "placement.query_table", PlacementQuery, bytes | None
)
LOCATE_EXTENTS: Method[PlacementQuery, list[LocatedExtent] | None] = Method(
    "placement.locate_extents", PlacementQuery, list[LocatedExtent] | None
)
QUERY_IS_LISTER: Method[PlacementQuery, bool | None] = Method(
    "placement.query_is_lister", PlacementQuery, bool | None
)
# Of an ExtentLister: the stored extents that the query lacks, in the files that it has.
LIST_OTHER_EXTENTS: Method[PlacementQuery, ExtentNumbers | None] = Method(
    "placement.list_other_extents", PlacementQuery, ExtentNumbers | None
)
# The result is 0 unless the adapter is an ExtentTarget.
QUERY_EXTENT_BLOCKS: Method[PlacementQuery, int | None] = Method(
    "placement.query_extent_blocks", PlacementQuery, int | None
)


class PlacementService:
    def __init__(self, context: NodeContext, target: Target) -> None:
        self._context = context
        self._target = target
        self._register_query(QUERY_TABLE, lambda _: self._query_table())
        self._register_query(LOCATE_EXTENTS, self._locate_extents)
        self._register_query(QUERY_EXTENT_BLOCKS, lambda _: self._query_extent_blocks())
        self._register_query(QUERY_IS_LISTER, lambda _: self._query_is_lister())
        self._register_query(LIST_OTHER_EXTENTS, self._list_other_extents)
        self._extent_blocks = 0

    def _register_query(
        self,
        method: Method[PlacementQuery, Result | None],
        run_query: Callable[[Int64Array], Coroutine[Any, Any, Result]],
    ) -> None:
        running: dict[int, tuple[asyncio.Task[Result], asyncio.TimerHandle]] = {}

        def end_query(query_id: int) -> None:
            if entry := running.pop(query_id, None):
                for cancellable in entry:
                    cancellable.cancel()

        async def poll_query(query: PlacementQuery) -> Result | None:
            if query.query_id in running:
                task, timer = running[query.query_id]
                timer.cancel()
            else:
                task = asyncio.create_task(run_query(query.extent_numbers))
            loop = asyncio.get_running_loop()
            timer = loop.call_later(_ABANDONED_SECONDS, end_query, query.query_id)
            running[query.query_id] = task, timer
            await asyncio.wait([task], timeout=POLL_SECONDS)
            if not task.done() or task.cancelled():
                return None
            end_query(query.query_id)
            if error := task.exception():
                logger.warning("%s failed: %r", method.name, error)
                raise RemoteError(f"{type(error).__name__}: {error}") from error
            return task.result()

        self._context.network.register(method, lambda query, _: poll_query(query))

    async def _query_table(self) -> bytes:
        return ENCODER.encode(await self._target.get_placement())

    async def _query_extent_blocks(self) -> int:
        if isinstance(self._target, ExtentTarget) and not self._extent_blocks:
            self._extent_blocks = await self._target.get_extent_blocks()
        return self._extent_blocks

    async def _query_is_lister(self) -> bool:
        return isinstance(self._target, ExtentLister)

    async def _count_file_extents(self) -> int:
        return -(-self._context.spec.layout.file_blocks // await self._query_extent_blocks())

    async def _list_other_extents(self, numbers: Int64Array) -> ExtentNumbers:
        target, per_file = self._target, await self._count_file_extents()
        assert isinstance(target, ExtentTarget) and isinstance(target, ExtentLister)
        expected: dict[int, list[int]] = defaultdict(list)
        for number in numbers.tolist():
            expected[number // per_file].append(number % per_file)
        stored = await target.list_stored_extents(dict(expected))
        for file_index in expected.keys() - stored.keys():
            (location,) = await self._locate_or_mark_lost(target, [ExtentId(file_index, 0)])
            if location.state != ExtentState.LOST:
                path = self._context.spec.layout.get_path(file_index)
                raise OSError(f"the store has not listed the extents of {path}")
        found = [file * per_file + i for file in stored for i in stored[file] if i < per_file]
        return ExtentNumbers(np.setdiff1d(np.array(found, np.int64), numbers))

    async def _locate_extents(self, numbers: Int64Array) -> list[LocatedExtent]:
        assert isinstance(self._target, ExtentTarget)
        per_file = await self._count_file_extents()
        extents = [ExtentId(*divmod(number, per_file)) for number in numbers.tolist()]
        locations = await self._locate_or_mark_lost(self._target, extents)
        if len(locations) != len(extents):
            raise ValueError(
                f"locate_extents returned {len(locations)} locations for {len(extents)} extents"
            )
        replica_sets = await self._target.resolve_servers(locations)
        return [
            LocatedExtent(servers, location.state, location.key, location.version)
            for servers, location in zip(replica_sets, locations, strict=True)
        ]

    async def _locate_or_mark_lost(
        self, target: ExtentTarget, extents: list[ExtentId]
    ) -> list[ExtentLocation]:
        """An extent is lost if the query raises FileNotFoundError for it, but not for others."""
        try:
            return await target.locate_extents(extents)
        except FileNotFoundError:
            # The error of an absent tool, socket or mount also ends this query.
            await target.locate_extents([ExtentId(self._context.spec.layout.file_count, 0)])
        if not (half := len(extents) // 2):
            return [LOST_EXTENT]
        locations = await self._locate_or_mark_lost(target, extents[:half])
        return locations + await self._locate_or_mark_lost(target, extents[half:])
