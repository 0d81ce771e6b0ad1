"""After read violations, read every replica of their blocks to say where the fault is."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from stamphunt.audit.evidence.replicas import EvidenceReader
from stamphunt.audit.extent_map import Servers
from stamphunt.audit.locator import Locator
from stamphunt.audit.worker.judges import Judges
from stamphunt.findings.attribution import select_faults
from stamphunt.findings.batch import FindingBatch
from stamphunt.findings.classification import (
    ReplicaState,
    describe_replica,
    get_block_bytes,
    locate_fault,
    refine_finding,
)
from stamphunt.findings.requests import find_contradicted_request, find_request
from stamphunt.findings.violations import build_finding, list_violation_pairs
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.protocol import DecisiveOperations, OperationQuery
from stamphunt.judge.results import WRITE_OPEN, Violation
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import make_stamp
from stamphunt.model.findings import Finding, FindingKind, Operation
from stamphunt.model.records import decode_server
from stamphunt.model.timeline import FaultView
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.placement_client import PlacementUnavailableError

logger = logging.getLogger(__name__)

_TIMEOUT_SECONDS = 5.0  # of a placement query, a replica's read, or the nearby operations
_MAX_STAMPS = 64
_NEARBY_LOOKUPS_PER_BATCH = 16
_FINDINGS_PER_STEP = 64


class _Replicas(NamedTuple):
    """What the replicas of one block held. The content is None if the server did not answer."""

    servers: Servers = ()
    contents: tuple[int | None, ...] = ()
    invalid_bytes: Sequence[dict[int, bytes]] = ()


class _BlockState(NamedTuple):
    """The block's history, if a replica needs it and no write has followed the read's begin."""

    legal_stamps: tuple[int, ...]
    is_settled: bool  # it has not been written for a heal window


class _Moment(NamedTuple):
    """Run seconds just after the replicas were read, and a position that is no earlier."""

    seconds: float
    position: int


async def build_findings(build_row: Callable[[int], Finding], rows: Iterable[int]) -> list[Finding]:
    """Let other tasks run between steps."""
    findings = []
    for row in rows:
        findings.append(build_row(row))
        if len(findings) % _FINDINGS_PER_STEP == 0:
            await asyncio.sleep(0)
    return findings


class Investigator:
    def __init__(self, context: NodeContext, history: HistoryClient, faults: FaultView) -> None:
        self._context = context
        self._layout = context.spec.layout
        self._history = history
        self._judges = Judges(self._layout, history)
        self._faults = faults
        self._settled_positions = [0] * self._layout.shard_count
        # Sets `reply_seconds` and `write_seconds`, as far as they are known.
        self.add_times: Callable[[Finding], object] = lambda _: None
        self.load_times: Callable[[], Awaitable[None]] | None = None  # precedes `add_times`
        self.locator = Locator(context, faults)
        self.reader = EvidenceReader(context, self.locator)

    def set_settled_positions(self, generation: list[int]) -> None:
        """Note that `generation` is a heal window old, so that no replica may lag behind it."""
        self._settled_positions = generation

    async def investigate(self, violations: Sequence[Violation]) -> FindingBatch:
        """Return the findings of `violations`, which are of one shard, with one row for each."""
        addresses, contents = list_violation_pairs(violations)
        # The replicas come first, because the next write destroys the evidence.
        replicas = await self._read_replicas(np.unique(addresses))
        seconds, generation = self._faults.get_time(), await self._judges.take_generation()
        moment = _Moment(seconds, generation[self._layout.get_shard(violations[0].address)])
        queries = [_create_query(item, replicas[item.address]) for item in violations]
        operations, states = await asyncio.gather(
            self.get_decisive_operations(queries),
            self._get_states_since_reads(violations, replicas, generation),
        )

        def build_row(row: int, is_sample: bool = False) -> Finding:
            violation = violations[row]
            evidence = replicas[violation.address], states[row], moment
            own_operations = operations.operation_lists[operations.list_indexes[row]]
            return self._build_finding(violation, own_operations, *evidence, is_sample)

        async def build_samples(rows: list[int]) -> list[Finding]:
            findings = await build_findings(lambda row: build_row(row, is_sample=True), rows)
            await self.add_nearby_operations(findings, [violations[row].position for row in rows])
            for row, finding in zip(rows, findings, strict=True):
                violation, spec = violations[row], self._context.spec
                finding.request = (
                    find_request(spec, violation.reader, finding.operations)
                    if violation.reader
                    else find_contradicted_request(spec, violation, finding.operations)
                )
            return findings

        first_rows: dict[object, int] = {}
        template_rows = [
            first_rows.setdefault(
                (_get_violation_key(item), replicas[item.address][:2], states[row], index), row
            )
            for row, (item, index) in enumerate(
                zip(violations, operations.list_indexes, strict=True)
            )
        ]
        templates = await build_findings(build_row, first_rows.values())
        indexes = np.unique(template_rows, return_inverse=True)[1]
        return FindingBatch(templates, indexes, addresses, contents, build_samples)

    async def get_decisive_operations(self, queries: list[OperationQuery]) -> DecisiveOperations:
        if self.load_times:
            await self.load_times()
        return await self._history.get_decisive_operations(queries)

    async def get_servers(self, address: int) -> list[int]:
        """Return the last known servers of a block that has all its copies, or else none."""
        with contextlib.suppress(PlacementUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                (location,) = (await self.locator.locate_blocks(np.array([address]))).locations
            return [] if self.locator.arrivals.lacks_copies(location) else list(location.servers)
        return []

    def add_faults(self, finding: Finding, servers: Servers) -> None:
        self.add_times(finding)
        finding.faults = select_faults(self._faults.health, servers, finding)

    async def add_nearby_operations(self, findings: list[Finding], positions: list[int]) -> None:
        """Show the first of `findings` with the operations around their items of `positions`."""

        async def add_operations(finding: Finding, position: int) -> None:
            operations = {make_stamp(i.writer, i.sequence): i for i in finding.operations}
            stamps = [key for key, item in operations.items() if item.type == "write"]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    nearby = await self._history.get_operations(finding.address, stamps, position)
                operations |= {make_stamp(item.writer, item.sequence): item for item in nearby}
                finding.operations = sorted(operations.values(), key=lambda item: item.begin)

        await asyncio.gather(*map(add_operations, findings[:_NEARBY_LOOKUPS_PER_BATCH], positions))

    async def _read_replicas(self, addresses: Int64Array) -> dict[int, _Replicas]:
        replicas = dict.fromkeys(addresses.tolist(), _Replicas())
        try:
            groups = await self.reader.read_replicas(addresses, _TIMEOUT_SECONDS)
        except Exception:  # the history alone proves the findings
            logger.exception("reading the replicas of %d block(s) failed", len(addresses))
            return replicas
        for group in groups:
            columns = np.where(group.is_known, group.contents, np.array(None)).T.tolist()
            for address, column in zip(addresses[group.is_held].tolist(), columns, strict=True):
                replicas[address] = _Replicas(group.servers, tuple(column), group.invalid_bytes)
        return replicas

    async def _get_states_since_reads(
        self, violations: Sequence[Violation], replicas: dict[int, _Replicas], generation: list[int]
    ) -> list[_BlockState | None]:
        result: list[_BlockState | None] = [None] * len(violations)
        rows = [
            row
            for row, item in enumerate(violations)
            if not {None, *item.expected}.issuperset(replicas[item.address].contents)
        ]
        if not rows:
            return result
        addresses, indexes = np.unique(
            [violations[row].address for row in rows], return_inverse=True
        )
        history = await self._judges.get_history(addresses, generation, generation)
        states, settled = (
            history.states,
            self._settled_positions[self._layout.get_shard(addresses.item(0))],
        )
        is_usable = (~history.is_lost & (states.flags & WRITE_OPEN == 0)).tolist()
        changed_positions = states.changed_positions.tolist()
        for row, index in zip(rows, indexes.tolist(), strict=True):
            if is_usable[index] and changed_positions[index] < violations[row].read_begin:
                stamps = tuple(states.get_stamps(index))
                result[row] = _BlockState(stamps, changed_positions[index] < settled)
        return result

    def _build_finding(
        self,
        violation: Violation,
        operations: list[Operation],
        replicas: _Replicas,
        state: _BlockState | None,
        moment: _Moment,
        is_sample: bool,
    ) -> Finding:
        layout, registry, servers = self._layout, self.locator.registry, replicas.servers
        finding = build_finding(layout, violation, operations, is_sample)
        server_count = self._context.spec.get_node_count("server")
        if (serving := decode_server(violation.record_flags, server_count, [*servers])) is not None:
            finding.served_by = registry.get_name(serving)
        for server, content, kept in zip(*replicas, strict=True):
            data = get_block_bytes(layout, violation.address, content or 0, kept, is_sample)
            judgement = _judge_content(violation, state, content)
            finding.replicas.append(
                describe_replica(
                    layout, finding, registry.get_name(server), judgement, content or 0, data
                )
            )
        finding.seconds = moment.seconds
        self.add_faults(finding, servers)
        deadline = self._faults.health.get_heal_deadline(servers or None)
        locate_fault(finding, deadline > moment.seconds, state is not None and state.is_settled)
        # A result can wait on its host until after the heal window. Positions are nanoseconds.
        read_seconds = moment.seconds - (moment.position - violation.read_begin) / 1e9
        may_have_healed = deadline > max(read_seconds, 0) and finding.kind != FindingKind.STALE_READ
        if may_have_healed and finding.fault_location == "read_path":
            finding.fault_location = "unknown"
        refine_finding(finding)
        return finding


def _create_query(violation: Violation, replicas: _Replicas) -> OperationQuery:
    held = (content for content in replicas.contents if content in violation.expected)
    stamps = list(dict.fromkeys([violation.witness, *filter(None, held), *violation.expected]))
    return OperationQuery(
        violation.address,
        violation.content,
        stamps[:_MAX_STAMPS],
        violation.position,
        violation.reader,
        violation.log_position,
    )


def _get_violation_key(violation: Violation) -> tuple[object, ...]:
    """Return all that a finding's facts depend on. Only invalid bytes need the address."""
    has_bytes = violation.content < 0 or violation.found_bytes is not None
    return (
        violation.address if has_bytes else None,
        violation.kind,
        violation.content,
        violation.position,
        violation.reader,
        violation.read_begin,
        violation.witness,
        *violation.expected,
    )


def _judge_content(
    violation: Violation, state: _BlockState | None, content: int | None
) -> ReplicaState:
    """Content that the read could not have returned may be that of a later write."""
    if content is None:
        return "unreachable"
    if content == violation.content:
        return "wrong"
    if content in violation.expected or (state and content in state.legal_stamps):
        return "correct"
    return "wrong" if state else "overwritten"
