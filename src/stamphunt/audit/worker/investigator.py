"""After a read violation, read every replica of the block to say where the fault is."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable

import numpy as np

from stamphunt.audit.protocol import Contents
from stamphunt.audit.scope import ALL_UNITS
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.observation import Generation
from stamphunt.audit.worker.sources import Source, SourceError, SourceGroup
from stamphunt.findings.classification import (
    ReplicaState,
    describe_replica,
    get_block_bytes,
    refine_kind,
    select_faults,
)
from stamphunt.findings.violations import build_finding
from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.results import Violation
from stamphunt.model.arrays import Int64Array
from stamphunt.model.findings import Finding, FindingKind, Operation
from stamphunt.model.placement import Placement
from stamphunt.model.records import decode_server
from stamphunt.model.timeline import FaultView, get_heal_deadline
from stamphunt.runtime.context import NodeContext

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 5.0  # of each step
_PLACEMENT_LIFETIME_SECONDS = 60.0
_MAX_STAMPS = 64


class Investigator:
    def __init__(
        self,
        context: NodeContext,
        history: HistoryClient,
        faults: FaultView,
        get_placement: Callable[[], Awaitable[Placement]],
    ) -> None:
        self._context = context
        self._layout = context.spec.layout
        self._history = history
        self._judges = Judges(self._layout, history, faults)
        self._faults = faults
        self._get_placement = get_placement
        self._placement: Placement | None = None
        self._placement_seconds = -math.inf
        self._placement_lock = asyncio.Lock()

    async def investigate(self, violation: Violation) -> Finding:
        """Return the finding of `violation`, with the evidence that is available in time."""
        try:
            return await self._collect_evidence(violation)
        except Exception:
            logger.exception("investigation failed for address=%d", violation.address)
            finding = build_finding(self._layout, violation)
            finding.seconds = self._faults.get_time()
            return finding

    async def read_replicas(
        self, servers: list[int], addresses: Int64Array, timeout: float
    ) -> list[Contents | None]:
        """Return what each of `servers` holds, or None if it does not answer within `timeout`."""

        async def read_replica(server: int) -> Contents | None:
            source = Source.from_server(self._context.spec, server)
            with contextlib.suppress(SourceError, TimeoutError):
                async with asyncio.timeout(timeout):
                    group = SourceGroup(self._context.network, [source])
                    return (await group.read_blocks(addresses, ALL_UNITS))[0]
            return None

        return await asyncio.gather(*map(read_replica, servers))

    async def get_operations(
        self, address: int, stamps: list[int], position: int
    ) -> list[Operation]:
        """Return the writes of `stamps` and the operations near `position`, or none in time."""
        stamps = [stamp for stamp in dict.fromkeys(stamps) if stamp > 0][:_MAX_STAMPS]
        try:
            async with asyncio.timeout(2 * _TIMEOUT_SECONDS):
                return await self._history.get_operations(address, stamps, position)
        except Exception as error:
            logger.warning("no operations for address=%d: %r", address, error)
            return []

    async def _collect_evidence(self, violation: Violation) -> Finding:
        address = violation.address
        servers = await self._get_servers(address)
        # The replicas come first, because the next write destroys the evidence.
        replicas = await self.read_replicas(servers, np.array([address]), _TIMEOUT_SECONDS)
        contents = [int(replica.contents[0]) if replica else 0 for replica in replicas]
        stamps = [violation.content, violation.witness, *contents, *violation.expected]
        operations, states, served_by = await asyncio.gather(
            self.get_operations(address, stamps, violation.position),
            self._judge_contents(violation, contents),
            self._get_serving_server(violation, servers),
        )
        finding = build_finding(self._layout, violation, operations)
        finding.served_by = served_by
        finding.seconds = self._faults.get_time()
        finding.faults = select_faults(self._faults.get_events(), servers)
        finding.replicas = [
            describe_replica(
                self._layout,
                finding,
                self._context.spec.server_names[server],
                state if replica else "unreachable",
                content,
                get_block_bytes(self._layout, address, content, replica.invalid_bytes)
                if replica
                else b"",
            )
            for server, replica, content, state in zip(
                servers, replicas, contents, states, strict=True
            )
        ]
        is_healing = get_heal_deadline(finding.faults, servers) > finding.seconds
        locate_fault(finding, is_healing)
        kind = refine_kind(finding)
        if kind != finding.kind:
            finding.kind = kind
            is_late = kind == FindingKind.LATE_WRITE
            reason = "landed after its write fence" if is_late else "was refused for a full disk"
            finding.summary += f" The write that it returned {reason}."
        return finding

    async def _get_serving_server(self, violation: Violation, servers: list[int]) -> str | None:
        """Return the name of the server that answered the violating read, if the store told."""
        names, flags = self._context.spec.server_names, 0
        if violation.reader:
            with contextlib.suppress(HistoryLostError, TimeoutError):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    flags = await self._history.get_record_flags(
                        violation.address, violation.position
                    )
        index = decode_server(flags, len(names), servers)
        return None if index is None else names[index]

    async def _get_servers(self, address: int) -> list[int]:
        async with self._placement_lock:
            now = self._faults.get_time()
            lifetime = _PLACEMENT_LIFETIME_SECONDS if self._placement else 2 * _TIMEOUT_SECONDS
            if now > self._placement_seconds + lifetime:
                self._placement_seconds = now
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_TIMEOUT_SECONDS):
                        self._placement = await self._get_placement()
        return sorted(set(self._placement.get_servers(address))) if self._placement else []

    async def _judge_contents(
        self, violation: Violation, contents: list[int]
    ) -> list[ReplicaState]:
        """Content that the read could not have returned may be that of a later write."""
        known: dict[int, ReplicaState] = dict.fromkeys(violation.expected, "correct")
        known[violation.content] = "wrong"
        is_quiet = False
        if not known.keys() >= set(contents):
            before = Generation([violation.read_begin] * self._layout.shard_count, 0.0)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    end_generation = await self._judges.take_generation()
                    addresses = np.array([violation.address])
                    history = await self._judges.get_history(addresses, before, end_generation)
                    is_quiet = bool(history.is_quiet[0] and not history.is_lost[0])
                    if is_quiet:
                        for stamp in history.states.get_stamps(0):
                            known.setdefault(stamp, "correct")
        return [known.get(content, "wrong" if is_quiet else "overwritten") for content in contents]


def locate_fault(finding: Finding, is_healing: bool) -> None:
    """Decide from its replicas whether a read's finding is in the stored bytes or the read path."""
    states = {replica.state for replica in finding.replicas}
    if "correct" in states and finding.kind == FindingKind.LOST_WRITE:
        finding.kind = FindingKind.STALE_READ
    # A replica may be stale while it heals. Then the defect is that it was served.
    may_be_stale = is_healing and finding.kind == FindingKind.STALE_READ
    if "wrong" in states and not may_be_stale:
        finding.fault_location = "stored_bytes"
    elif "correct" in states and (may_be_stale or states == {"correct"}):
        finding.fault_location = "read_path"
