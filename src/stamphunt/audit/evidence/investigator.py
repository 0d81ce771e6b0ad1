"""After a read violation, read every replica of the block to say where the fault is."""

import asyncio
import contextlib
import logging

import numpy as np

from stamphunt.audit.evidence.replicas import EvidenceReader
from stamphunt.audit.locator import Locator
from stamphunt.audit.worker.judges import Judges
from stamphunt.audit.worker.observation import BlockHistory
from stamphunt.findings.classification import (
    MAX_FAULTS,
    ReplicaState,
    describe_replica,
    get_block_bytes,
    locate_fault,
    refine_finding,
)
from stamphunt.findings.requests import find_contradicted_request
from stamphunt.findings.violations import build_finding
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.results import Violation
from stamphunt.model.findings import Finding, FindingKind, Operation
from stamphunt.model.records import decode_server
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_client import PlacementUnavailableError

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 5.0  # of each step
_MAX_STAMPS = 64


class Investigator:
    def __init__(self, context: NodeContext, history: HistoryClient, faults: FaultView) -> None:
        self._context = context
        self._layout = context.spec.layout
        self._history = history
        self._judges = Judges(self._layout, history)
        self._faults = faults
        self._settled_positions = [0] * self._layout.shard_count
        self.locator = Locator(context, faults)
        self.reader = EvidenceReader(context, self.locator)

    def set_settled_positions(self, generation: list[int]) -> None:
        """Note that `generation` is a heal window old, so that no replica may lag behind it."""
        self._settled_positions = generation

    async def investigate(self, violation: Violation) -> Finding:
        """Return the finding of `violation`, with the evidence that is available in time."""
        try:
            return await self._collect_evidence(violation)
        except Exception:
            logger.exception("investigation failed for address=%d", violation.address)
            finding = build_finding(self._layout, violation)
            finding.seconds = self._faults.get_time()
            return finding

    async def get_servers(self, address: int) -> list[int]:
        """Return the last known servers of a block that has all its copies, or else none."""
        with contextlib.suppress(PlacementUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                (location,) = (await self.locator.locate_blocks(np.array([address]))).locations
            return [] if self.locator.history.lacks_copies(location) else list(location.servers)
        return []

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
        address, layout, health = violation.address, self._layout, self._faults.health
        # The replicas come first, because the next write destroys the evidence.
        (replicas,) = await self.reader.read_replicas(np.array([address]), _TIMEOUT_SECONDS)
        servers, contents = list(replicas.servers), replicas.contents[:, 0].tolist()
        stamps = [violation.content, violation.witness, *contents, *violation.expected]
        operations, history = await asyncio.gather(
            self.get_operations(address, stamps, violation.position),
            self._get_history_since_read(violation, contents),
        )
        finding = build_finding(layout, violation, operations)
        if not violation.reader:
            finding.request = find_contradicted_request(self._context.spec, violation, operations)
        server_count = self._context.spec.get_node_count("server")
        if (serving := decode_server(violation.record_flags, server_count, servers)) is not None:
            finding.served_by = self.locator.registry.get_name(serving)
        finding.seconds = self._faults.get_time()
        finding.faults = health.get_last_events(servers or None, MAX_FAULTS)
        for row, (server, content) in enumerate(zip(servers, contents, strict=True)):
            is_known = replicas.is_known[row, 0]
            finding.replicas.append(
                describe_replica(
                    layout,
                    finding,
                    self.locator.registry.get_name(server),
                    _judge_content(violation, history, content) if is_known else "unreachable",
                    content,
                    get_block_bytes(layout, address, content, replicas.invalid_bytes[row]),
                )
            )
        is_settled = history is not None and (
            history.states.changed_positions[0] < self._settled_positions[layout.get_shard(address)]
        )
        is_healing = health.get_heal_deadline(servers or None) > finding.seconds
        locate_fault(finding, is_healing, is_settled)
        if (
            finding.fault_location == "read_path"
            and finding.kind != FindingKind.STALE_READ
            and await self._may_have_healed_since_read(violation, servers)
        ):
            finding.fault_location = "unknown"
        refine_finding(finding)
        return finding

    async def _may_have_healed_since_read(self, violation: Violation, servers: list[int]) -> bool:
        """A result can wait on its host until after the heal window. Positions are nanoseconds."""
        if not (deadline := self._faults.health.get_heal_deadline(servers or None)):
            return False
        now, shard = self._faults.get_time(), self._layout.get_shard(violation.address)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                position = (await self._judges.take_generation())[shard]
            return deadline > now - (position - violation.read_begin) / 1e9
        return True

    async def _get_history_since_read(
        self, violation: Violation, contents: list[int]
    ) -> BlockHistory | None:
        """Return the block's history if it matters, and no write has followed the read's begin."""
        if set(contents) <= set(violation.expected):
            return None
        start = [violation.read_begin] * self._layout.shard_count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                end = await self._judges.take_generation()
                history = await self._judges.get_history(np.array([violation.address]), start, end)
            if history.is_quiescent[0] and not history.is_lost[0]:
                return history
        return None


def _judge_content(
    violation: Violation, quiescent: BlockHistory | None, content: int
) -> ReplicaState:
    """Content that the read could not have returned may be that of a later write."""
    if content == violation.content:
        return "wrong"
    if content in violation.expected or (quiescent and content in quiescent.states.get_stamps(0)):
        return "correct"
    return "wrong" if quiescent else "overwritten"
