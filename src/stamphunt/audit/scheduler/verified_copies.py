"""Remembers which copies have matched the history, and under which change tokens.

Whether a row still counts is decided each time that it is used, from the current tokens, location
and faults. So a lost or an older row only repeats work.
"""

import logging
import math
from collections import defaultdict
from functools import cache

import numpy as np
import zstandard
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.scheduler.cells import NO_DIGEST, PAGE_CELLS, ROW_DTYPE, Cells
from stamphunt.audit.scheduler.checkpoints import AuditCheckpoints
from stamphunt.audit.scheduler.environment import AuditEnvironment
from stamphunt.audit.scope import Ranges
from stamphunt.audit.worker.sources import Source, SourceError, SourceGroup
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.placement import ExtentState
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.tokens import (
    ABSENT_TOKEN,
    READ_TOKENS,
    UNSETTLED_TOKEN,
    TokenRequest,
    open_token_proof,
)
from stamphunt.transport.codec import ENCODER

logger = logging.getLogger(__name__)

_SUMMARY_KEY = "audit/verified/summary"
_COPIES_PER_REQUEST = 256  # each may need a seek
_MAX_CLOCK_SETBACK_SECONDS = 1.0  # a restarted coordinator continues from its last saved time


class _Summary(Struct):
    has_rows: bool = False
    first_load_seconds: float = math.inf  # of the first row that was recorded under load


class VerifiedCopies:
    def __init__(self, environment: AuditEnvironment) -> None:
        self._environment = environment
        self._faults = environment.faults
        self._spec = environment.context.spec
        self._proof = open_token_proof(environment.context)
        self._summary = _Summary()
        self._is_loaded = self._has_earlier_rows = False
        self._pages: dict[str, bytes] = {}  # compressed, by key
        self.checkpoints = AuditCheckpoints(environment.context.metadata)
        self.is_trusted = False  # the tokens are proven, and have not failed since

    async def load(self) -> None:
        """Call it after the preflight check. `verify` trusts no token."""
        context = self._environment.context
        if self._is_loaded or context.is_verify:
            return
        is_proven = await self._proof.load_value()
        summary = await StoredValue(context.metadata, _SUMMARY_KEY, _Summary).load_value()
        if not self._is_loaded:
            self._is_loaded, self._summary = True, summary
            self._has_earlier_rows = summary.has_rows
            self.is_trusted = is_proven and self._spec.contract.compare_replicas

    def get_first_load_time(self) -> float:
        """Return the run seconds of the oldest row from the load, or infinity if none counts."""
        return self._summary.first_load_seconds if self.is_trusted else math.inf

    async def revoke_tokens(self) -> None:
        logger.warning("a copy has changed under its token, so all replicas are read again")
        await self._proof.save_value(False)
        self.is_trusted = False

    async def load_cells(self, extent_map: ExtentMap, ranges: Ranges) -> Cells:
        """Return the first cells of `ranges`, with their rows but without digests."""
        cells = Cells.from_ranges(self._spec.layout, extent_map.extent_group, ranges)
        cells.milliseconds = math.floor(1000 * self._faults.get_time())
        pages, offsets = np.divmod(cells.numbers, PAGE_CELLS)
        for page in np.unique(pages).tolist():
            if (key := _get_page_key(cells, page)) not in self._pages and self._has_earlier_rows:
                self._pages.setdefault(key, await self.checkpoints.load_entry(key))
            cells.rows[pages == page] = self._decode_page(key)[offsets[pages == page]]

        @cache
        def get_loss_time(servers: Servers) -> float:
            return max(map(self._faults.health.get_last_loss_end, servers), default=-math.inf)

        losses = np.array([get_loss_time(item.servers) for item in extent_map.locations])
        seconds = cells.rows["milliseconds"] / 1000 - _MAX_CLOCK_SETBACK_SECONDS
        cells.rows[seconds <= losses[cells.extent_indexes]] = 0
        return cells

    async def read_digests(
        self, extent_map: ExtentMap, cells: Cells, mask: BoolArray | None = None
    ) -> Int64Array:
        """Return the current digests of `cells`. Raises SourceError.

        With `mask`, the other cells and those of a failing server get NO_DIGEST instead.
        """
        indexes = np.arange(len(cells.numbers)) if mask is None else np.flatnonzero(mask)
        locations = [extent_map.locations[i] for i in cells.extent_indexes[indexes].tolist()]
        paths = map(
            cache(self._spec.layout.get_path), (cells.starts[indexes] >> FILE_SHIFT).tolist()
        )
        copies = [(path, item.key) for path, item in zip(paths, locations, strict=True)]
        tokens: defaultdict[int, dict[tuple[str, str], int]] = defaultdict(dict)  # by server
        for copy, location in zip(copies, locations, strict=True):
            for server in location.servers:
                tokens[server][copy] = UNSETTLED_TOKEN
        plan = self._environment.plan_sources(extent_map)
        group = SourceGroup(self._environment.context, plan)

        async def read_tokens(source: Source) -> None:
            own = list(tokens[source.index])
            try:
                for start in range(0, len(own), _COPIES_PER_REQUEST):
                    request = TokenRequest(source.index, own[start : start + _COPIES_PER_REQUEST])
                    values = await group.call_source(source, READ_TOKENS, request)
                    tokens[source.index].update(zip(request.copies, values.tolist(), strict=True))
            except SourceError:
                if mask is None:
                    raise

        await gather_results(read_tokens(item) for item in plan.sources if item.index in tokens)
        digests = np.full(len(cells.numbers), NO_DIGEST)
        for index, copy, location in zip(indexes.tolist(), copies, locations, strict=True):
            values = [tokens[server][copy] for server in location.servers]
            is_complete = len(values) >= self._spec.contract.replica_count
            if (
                is_complete
                and location.state != ExtentState.UNKNOWN
                and min(values) >= ABSENT_TOKEN
            ):
                data = ENCODER.encode((location.servers, location.key, values))
                digests[index] = xxh3_64_intdigest(data) >> 1 | 1
        return digests

    def save_rows(self, cells: Cells, mask: BoolArray, is_from_load: bool = False) -> None:
        if not mask.any():
            return
        cells.rows["is_from_load"][mask] = is_from_load
        rows, (pages, offsets) = cells.rows[mask], np.divmod(cells.numbers[mask], PAGE_CELLS)
        first_seconds = self._summary.first_load_seconds
        if is_from_load:
            first_seconds = min(first_seconds, cells.milliseconds / 1000)
        if (summary := _Summary(True, first_seconds)) != self._summary:
            self._summary = summary
            self.checkpoints.save_entry(_SUMMARY_KEY, ENCODER.encode(summary))
        for page in np.unique(pages).tolist():
            stored = self._decode_page(key := _get_page_key(cells, page))
            stored[offsets[pages == page]] = rows[pages == page]
            columns = stored.view(np.int64).reshape(PAGE_CELLS, -1).T
            self._pages[key] = zstandard.compress(columns.tobytes(), 1)
            self.checkpoints.save_entry(key, self._pages[key])

    def discard_rows(self, cells: Cells, mask: BoolArray) -> None:
        cells.rows[mask] = 0
        self.save_rows(cells, mask)

    def _decode_page(self, key: str) -> np.ndarray:
        if not (data := self._pages.get(key)):
            return np.zeros(PAGE_CELLS, ROW_DTYPE)
        columns = np.frombuffer(zstandard.decompress(data), np.int64).reshape(-1, PAGE_CELLS)
        return columns.T.copy().view(ROW_DTYPE).ravel()


def _get_page_key(cells: Cells, page: int) -> str:
    return f"audit/verified/{'-'.join(map(str, cells.geometry))}/{page}"
