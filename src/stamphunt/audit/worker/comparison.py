"""One comparison between two generations: scan, compare trees, confirm, report.

The caller supplies a generation that is at least a heal window old, and starts a comparison of
replicas only after the heal window of the set's last fault.
"""

import asyncio
import secrets
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import astuple

from stamphunt.audit import protocol
from stamphunt.audit.protocol import (
    Contents,
    ContentsRequest,
    ExpectedRequest,
    Handle,
    RangesRequest,
    ScanRequest,
    TreeRequest,
)
from stamphunt.audit.replica_sets import ReplicaSet, Topology
from stamphunt.audit.scope import Ranges, Scope, merge_addresses
from stamphunt.audit.worker.descent import find_differing_leaves
from stamphunt.audit.worker.judges import Judges, TrafficCounter
from stamphunt.audit.worker.observation import Generation, Observation, select_wrong
from stamphunt.audit.worker.reporter import Reporter
from stamphunt.audit.worker.sources import Source, SourceGroup, create_handle
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import Method

_JUDGE_SLOTS = 8  # concurrent searches and expected trees; bounds the judges' memory and delay


class DisturbedError(Exception):
    """A fault or a placement change overlapped a comparison, so its differences prove nothing."""


@dataclass
class Statistics:
    traffic: TrafficCounter = field(default_factory=TrafficCounter)
    audited_bytes: Counter[str] = field(default_factory=Counter)  # by server name
    verified_blocks: int = 0  # replica blocks, in rounds during the load
    round_count: int = 0


@dataclass(frozen=True)
class Batch:
    end: int  # the scope was compared below this address
    undecided: Observation | None  # blocks to look at again after a heal window


@dataclass(kw_only=True)
class Comparator:
    context: NodeContext
    judges: Judges
    topology: Topology
    reporter: Reporter
    faults: FaultView
    statistics: Statistics = field(default_factory=Statistics)

    def __post_init__(self) -> None:
        self._free_slots: asyncio.Queue[int] = asyncio.Queue()
        for slot in range(_JUDGE_SLOTS):
            self._free_slots.put_nowait(slot)

    @asynccontextmanager
    async def reserve_judges(self) -> AsyncIterator[int]:
        slot = await self._free_slots.get()
        try:
            yield slot
        finally:
            self._free_slots.put_nowait(slot)

    def create_group(
        self,
        replica_set: ReplicaSet,
        host: int | None = None,
        on_read: Callable[[], None] = lambda: None,
    ) -> SourceGroup:
        """Return the set's scanners, or the read-back process of `host`."""
        network = self.context.network
        if host is not None:
            return SourceGroup(network, [Source.from_host(host)], None, lambda *_: on_read(), True)

        def count_bytes(source: Source, byte_count: int) -> None:
            self.statistics.audited_bytes[source.name] += byte_count
            on_read()

        sources = [Source.from_server(self.context.spec, server) for server in replica_set.servers]
        return SourceGroup(network, sources, self.statistics.traffic, count_bytes)

    async def compare(
        self,
        replica_set: ReplicaSet,
        group: SourceGroup,
        request: ScanRequest,
        generation: Generation,
        is_final: bool,
    ) -> Batch:
        """Compare a non-empty scope. Only in the final audit is a busy block always undecided."""
        start_seconds = self.faults.get_time()
        end = await group.scan(request)
        scope = request.scope.clip(0, end)
        end_generation = await self.judges.take_generation()
        async with self.reserve_judges() as slot:
            addresses = await self._find_candidates(
                group, request.handle, scope, generation, end_generation, slot
            )
        replies = await group.call_all(
            protocol.GET_CONTENTS, ContentsRequest(request.handle, addresses, True)
        )
        if not len(addresses):
            return Batch(end, None)
        first = await self._create_observation(
            group, addresses, replies, generation, end_generation
        )
        is_suspect = first.select_suspects()
        is_undecided = is_suspect | (is_final & ~first.history.is_quiet & ~first.history.is_lost)
        if group.is_read_back:
            # What a client was given is wrong whether or not it can be reproduced.
            is_undecided &= ~await self._report_proven_blocks(
                replica_set, first, first, replies, start_seconds
            )
        elif (is_confirmed := is_suspect & first.history.is_quiet).any():
            suspects = first.select_blocks(is_confirmed)
            second, replies = await self._read_again(replica_set, group, suspects, generation)
            is_reported = await self._report_proven_blocks(
                replica_set, suspects, second, replies, start_seconds
            )
            is_undecided[is_confirmed] = ~is_reported
        return Batch(end, first.select_blocks(is_undecided) if is_undecided.any() else None)

    async def recheck(
        self, replica_set: ReplicaSet, group: SourceGroup, first: Observation
    ) -> Observation | None:
        """Read undecided blocks again, and return those that are still undecided."""
        start_seconds = self.faults.get_time()
        is_second_window = start_seconds >= first.seconds + self.context.spec.contract.heal_window
        assert is_second_window or group.is_read_back
        second, replies = await self._read_again(replica_set, group, first, first.end_generation)
        is_reported = await self._report_proven_blocks(
            replica_set, first, second, replies, start_seconds, is_second_window
        )
        is_busy = ~second.history.is_quiet & ~second.history.is_lost
        is_undecided = (second.select_suspects() | is_busy) & ~is_reported
        if group.is_read_back:
            is_undecided &= ~await self._report_proven_blocks(
                replica_set, second, second, replies, start_seconds
            )
        return second.select_blocks(is_undecided) if is_undecided.any() else None

    async def _find_candidates(
        self,
        group: SourceGroup,
        handle: Handle,
        scope: Scope,
        generation: Generation,
        end_generation: Generation,
        slot: int,
    ) -> Int64Array:
        """Return the left-out blocks, and the entries of the leaves in which the trees differ."""
        judges, key = self.judges, (secrets.randbits(63), secrets.randbits(63))
        root = Ranges(scope.ranges.starts[:1], scope.ranges.ends[-1:])
        handles = [create_handle(slot * len(judges.shards) + shard) for shard in judges.shards]
        scopes = scope.split_by_shard(self.context.spec.layout)
        expected = await gather_results(
            judges.call(
                shard,
                protocol.BUILD_EXPECTED_TREE,
                ExpectedRequest(handles[shard], shard, before, after, scopes[shard], key, root),
                group.traffic,
            )
            for shard, before, after in zip(
                judges.shards, generation.positions, end_generation.positions, strict=True
            )
        )
        left_out = merge_addresses([tree.left_out for tree in expected])
        roots = await group.call_all(protocol.BUILD_TREE, TreeRequest(handle, key, left_out, root))

        async def query_trees(
            method: Method[RangesRequest, Int64Array], ranges: Ranges
        ) -> list[list[Int64Array]]:
            """Return the replies of the sources, and those of the shards."""
            shards = (
                judges.call(shard, method, RangesRequest(handles[shard], ranges), group.traffic)
                for shard in judges.shards
            )
            return await gather_results(
                [group.call_all(method, RangesRequest(handle, ranges)), gather_results(shards)]
            )

        async def get_nodes(ranges: Ranges) -> list[Int64Array]:
            sources, shards = await query_trees(protocol.GET_NODES, ranges)
            return [*sources, np.sum(shards, axis=0)]

        roots.append(np.sum([tree.root for tree in expected], axis=0))
        leaves = await find_differing_leaves(root, roots, get_nodes)
        if not len(leaves):
            return left_out
        sources, shards = await query_trees(protocol.GET_ADDRESSES, leaves)
        return merge_addresses([left_out, *sources, *shards])

    async def _create_observation(
        self,
        group: SourceGroup,
        addresses: Int64Array,
        replies: list[Contents],
        generation: Generation,
        end_generation: Generation,
    ) -> Observation:
        history = await self.judges.get_history(
            addresses, generation, end_generation, group.traffic
        )
        contents = np.stack([reply.contents for reply in replies])
        return Observation(
            contents, history, end_generation, self.faults.get_time(), group.is_read_back
        )

    async def _read_again(
        self,
        replica_set: ReplicaSet,
        group: SourceGroup,
        first: Observation,
        generation: Generation,
    ) -> tuple[Observation, list[Contents]]:
        replies = await group.read_blocks(first.addresses, replica_set.scope.units)
        end_generation = await self.judges.take_generation()
        return await self._create_observation(
            group, first.addresses, replies, generation, end_generation
        ), replies

    async def _report_proven_blocks(
        self,
        replica_set: ReplicaSet,
        first: Observation,
        second: Observation,
        replies: list[Contents],
        start_seconds: float,
        is_second_window: bool = False,
    ) -> BoolArray:
        """Report what the observations prove, and mark the blocks that need no further look."""
        is_wrong = select_wrong(first, second, is_second_window)
        has_wrong: BoolArray = np.logical_or.reduce(is_wrong)
        if not has_wrong.any():
            return has_wrong
        servers, wrong = replica_set.servers, second.select_blocks(has_wrong)
        if second.is_read_back:
            await self.reporter.report_read_back(servers, wrong, replies[0].invalid_bytes)
        elif await self.topology.is_undisturbed(replica_set, start_seconds):
            replicas = [Contents(row[has_wrong], kept) for row, kept in map(astuple, replies)]
            await self.reporter.report_replicas(servers, wrong, is_wrong[:, has_wrong], replicas)
        else:
            raise DisturbedError("a fault or a placement change overlapped the comparison")
        return has_wrong & (~second.select_illegal() | is_wrong).all(axis=0)
