"""The final audit's plan and cursors in the metadata store, from which a restart continues."""

import asyncio
import contextlib
from typing import NoReturn

import zstandard
from msgspec import Struct

from stamphunt.audit.scheduler.cursors import SweepRecord
from stamphunt.audit.scheduler.environment import Generation
from stamphunt.audit.scheduler.progress import BlockCounts
from stamphunt.audit.scope import Geometry
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore, MetadataUnavailableError
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.codec import ENCODER, create_decoder

_SAVE_SECONDS = 1.0
_CONCURRENT_WRITES = 16
_MAX_RECORD_BYTES = 1 << 20  # the metadata store's limit


class FinalPlan(Struct, frozen=True):
    """Splits the extents evenly into parts. No move of data changes it."""

    plan_id: str
    geometry: Geometry
    part_count: int
    generation: Generation
    uses_tokens: bool = False
    extents: bytes = b""  # encoded ExtentRuns, if the parts have only those. The others are holes


class PartRecord(Struct, array_like=True):
    counts: BlockCounts
    sweeps: list[SweepRecord]
    location_digest: int = 0  # of the locations at which its extents were compared


_PLAN_DECODER = create_decoder(FinalPlan)
_RECORD_DECODER = create_decoder(PartRecord)


def encode_record(record: PartRecord) -> bytes:
    return zstandard.compress(ENCODER.encode(record), 1)


def decode_record(data: bytes) -> PartRecord:
    return _RECORD_DECODER.decode(zstandard.decompress(data))


class AuditCheckpoints:
    """Without `metadata`, nothing is loaded or saved. An older record only repeats more work."""

    def __init__(self, metadata: MetadataStore | None, name: str = "") -> None:
        """`name` separates a later audit from the first one."""
        self._plan_key = f"audit/plan/{name}" if name else "audit/plan"
        self._metadata = metadata
        self._unsaved: dict[str, bytes] = {}

    async def load_plan(self) -> FinalPlan | None:
        data = await self.load_entry(self._plan_key)
        return _PLAN_DECODER.decode(data) if data else None

    async def load_entry(self, key: str) -> bytes:
        """Return no bytes for an absent `key`."""
        if (metadata := self._metadata) is None:
            return b""
        entry = await retry_until_available(lambda: metadata.get(key))
        return entry.value if entry else b""

    def save_entry(self, key: str, data: bytes) -> None:
        self._unsaved[key] = data

    async def load_records(self, plan: FinalPlan) -> dict[int, bytes]:
        """Return the encoded records by part index."""
        metadata, prefix = self._metadata, _get_prefix(plan)
        assert metadata is not None
        entries = await retry_until_available(lambda: metadata.get_prefix(prefix))
        return {int(key.removeprefix(prefix)): entry.value for key, entry in entries.items()}

    def save_plan(self, plan: FinalPlan) -> None:
        self._unsaved[self._plan_key] = ENCODER.encode(plan)

    def save_record(self, plan: FinalPlan, part_index: int, data: bytes) -> None:
        """The findings of the blocks below the record's cursors must be durable."""
        if len(data) <= _MAX_RECORD_BYTES:
            self._unsaved[f"{_get_prefix(plan)}{part_index}"] = data

    async def run(self) -> NoReturn:
        while True:
            await self.write_records()
            await asyncio.sleep(_SAVE_SECONDS)

    async def write_records(self) -> None:
        """Try once to write each unsaved one."""
        keys = list(self._unsaved)
        for start in range(0, len(keys), _CONCURRENT_WRITES):
            await gather_results(map(self._write_key, keys[start : start + _CONCURRENT_WRITES]))

    async def _write_key(self, key: str) -> None:
        value = self._unsaved[key]
        with contextlib.suppress(MetadataUnavailableError):
            if self._metadata is not None:
                await self._metadata.put(key, value)
            if self._unsaved[key] is value:
                del self._unsaved[key]


def _get_prefix(plan: FinalPlan) -> str:
    return f"audit/parts/{plan.plan_id}/"
