"""Background re-replication and scrubbing.

A segment belongs on the first three nodes of its ranking that have not been silent for long. Each
node works out for itself what it should hold and pulls what it lacks, so no metadata changes.
"""

import asyncio
import logging
from contextlib import suppress

from msgspec.structs import replace

from stamphunt.journal.catalog import Segment
from stamphunt.journal.fetcher import Fetcher, rank_holders
from stamphunt.journal.peers import Peers
from stamphunt.journal.protocol import HAS_SEGMENT, SegmentId, StoreRequest
from stamphunt.journal.replica import Replica
from stamphunt.journal.settings import COPY_COUNT, Settings
from stamphunt.journal.shard import Shard
from stamphunt.journal.volume import Volume
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.records import RECORD_SIZE
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)


def select_holders(ranking: list[int], peers: Peers, settings: Settings) -> list[int]:
    limit = settings.replacement_seconds
    return [node for node in ranking if peers.get_silent_seconds(node) < limit][:COPY_COUNT]


class Repairer:
    def __init__(
        self,
        shards: list[Shard],
        replica: Replica,
        volume: Volume,
        peers: Peers,
        settings: Settings,
    ) -> None:
        self._shards = shards
        self._replica = replica
        self._chunks = replica.chunks
        self._volume = volume
        self._peers = peers
        self._settings = settings
        self._fetcher = Fetcher(peers, settings)
        self._complete: set[SegmentId] = set()  # sealed, and checked by this process
        self._open_segments: dict[int, Segment] = {}  # by shard; cut to whole committed chunks
        self.copied_chunk_count = 0

    async def has_segment(self, segment: SegmentId) -> bool:
        return segment in self._complete and segment not in self._chunks.damaged_segments

    async def run_repairs(self) -> None:
        """Work at once after a failover or after damage was found, and otherwise periodically."""
        while True:
            epochs = self._list_epochs()
            with suppress(MetadataUnavailableError):
                await self._load_catalogs()
            await self._repair_segments()
            await self._remove_surplus()
            for _ in range(10):
                await asyncio.sleep(self._settings.repair_seconds / 10)
                if self._list_epochs() != epochs:
                    break

    async def run_scrubs(self) -> None:
        """Verify every stored block over and over, slowly."""
        while True:
            await asyncio.sleep(self._settings.repair_seconds)
            for segment in self._list_own_segments():
                for offset in range(0, segment.length, self._settings.chunk_records):
                    await asyncio.sleep(self._settings.scrub_pause_seconds)
                    if self._should_hold(segment) and not await self._repair_chunk(
                        segment, offset, verify=True
                    ):
                        self._complete.discard(segment.id)

    def _list_epochs(self) -> list[int]:
        return [shard.epoch for shard in self._shards]

    async def _load_catalogs(self) -> None:
        for shard in self._shards:
            head, _, watermark = await shard.catalog.load_segments()
            if head:
                length = max(watermark - head.open.start, 0)
                length -= length % self._settings.chunk_records
                self._open_segments[shard.index] = replace(head.open, length=length)

    def _list_sealed_segments(self) -> list[Segment]:
        return [segment for shard in self._shards for segment in shard.catalog.sealed_segments]

    def _list_own_segments(self) -> list[Segment]:
        own_index = self._peers.own_index
        open_segments = [
            segment
            for segment in self._open_segments.values()
            if any(member.node == own_index for member in segment.members)
        ]
        return open_segments + list(filter(self._should_hold, self._list_sealed_segments()))

    def _should_hold(self, segment: Segment) -> bool:
        ranking = rank_holders(segment, self._peers.node_count)
        return self._peers.own_index in select_holders(ranking, self._peers, self._settings)

    async def _repair_segments(self) -> None:
        for segment in reversed(self._list_sealed_segments()):
            is_damaged = segment.id in self._chunks.damaged_segments
            if (segment.id in self._complete and not is_damaged) or not self._should_hold(segment):
                continue
            if self._replica.has_tail(segment.id):
                continue
            self._complete.discard(segment.id)
            offsets = range(0, segment.length, self._settings.chunk_records)
            results = [await self._repair_chunk(segment, offset, is_damaged) for offset in offsets]
            if all(results):
                self._chunks.damaged_segments.pop(segment.id, None)
                self._complete.add(segment.id)

    async def _repair_chunk(self, segment: Segment, offset: int, verify: bool) -> bool:
        """Return whether the local chunk is now complete."""
        index = offset // self._settings.chunk_records
        expected_count = min(self._settings.chunk_records, segment.length - offset)
        loop = asyncio.get_running_loop()
        try:
            info = await self._volume.run(self._chunks.inspect_chunk, segment.id, index, verify)
            if info and info.record_count >= expected_count:
                return True
            started_at = loop.time()
            data = await self._fetcher.fetch_chunk(segment, offset)
            # Rewriting a damaged chunk from a prefix would destroy its intact later blocks.
            if len(data) < expected_count * RECORD_SIZE:
                return False
            await self._replica.store_records(StoreRequest(segment.id, offset, 0, data))
        except (RpcError, OSError) as error:
            logger.debug("cannot repair chunk %d of segment %s: %s", index, segment.id, error)
            return False
        self.copied_chunk_count += 1
        await asyncio.sleep(min(loop.time() - started_at, 1.0))  # leaves half the time to appends
        return True

    async def _remove_surplus(self) -> None:
        """Remove a copy only if three nodes that rank higher have it, so removals form no cycle."""
        stored = set(await self._volume.run(self._chunks.list_segments))
        for segment in self._list_sealed_segments():
            if segment.id not in stored:
                continue
            ranking = rank_holders(segment, self._peers.node_count)
            holders = select_holders(ranking, self._peers, self._settings)
            if self._peers.own_index in holders or self._replica.has_tail(segment.id):
                continue
            with suppress(RpcError):
                answers = [
                    await self._peers.call(node, HAS_SEGMENT, segment.id) for node in holders
                ]
                if all(answers):
                    self._complete.discard(segment.id)
                    await self._volume.run(self._chunks.remove_segment, segment.id)
