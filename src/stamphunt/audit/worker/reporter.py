"""Turn proven wrong contents into findings: the first ones in detail, all of them counted."""

import asyncio
from dataclasses import dataclass

import numpy as np

from stamphunt.audit.protocol import Contents
from stamphunt.audit.worker.investigator import Investigator, locate_fault
from stamphunt.audit.worker.observation import Observation
from stamphunt.findings.classification import (
    ReplicaState,
    describe_replica,
    get_block_bytes,
    refine_kind,
    select_faults,
    summarize_finding,
)
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.ledger import BriefFindings
from stamphunt.judge.results import DEFECT_KINDS
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, Defect, split_stamp
from stamphunt.model.findings import (
    STALE_KINDS,
    WRITE_KINDS,
    Finding,
    FindingKind,
    FindingSource,
    Stamp,
)
from stamphunt.model.layout import split_address
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.stamp.blocks import describe_sectors, find_first_wrong_byte

_KINDS = list(FindingKind)
_DEFECT_CODES = np.array([0, *(_KINDS.index(DEFECT_KINDS[defect]) for defect in Defect), 0])
_MAX_EXPECTED_STAMPS = 64
_FINDINGS_PER_STEP = 32
_DETAIL_BYTES_PER_REPORT = 16 << 20
_LOOKUP_SECONDS = 5.0  # per report; later findings go without their operations
_REPLICA_READ_SECONDS = 30.0


@dataclass(frozen=True)
class _Evidence:
    """Wrong blocks, and what each replica holds there. Two dimensions: replica, block."""

    observation: Observation
    source: FindingSource
    servers: list[int]
    replicas: list[Contents | None]
    contents: Int64Array
    is_correct: BoolArray
    is_wrong: BoolArray


class Reporter:
    def __init__(
        self,
        spec: RunSpec,
        collector: FindingCollector,
        investigator: Investigator,
        faults: FaultView,
    ) -> None:
        self._spec = spec
        self._layout = spec.layout
        self._collector = collector
        self._investigator = investigator
        self._faults = faults
        self._lock = asyncio.Lock()  # so that the ledger's capacity is not spent twice

    def get_finding_count(self) -> int:
        return self._collector.ledger.count

    async def report_findings(self, findings: list[Finding]) -> None:
        async with self._lock:
            await self._collector.report(findings, [])

    async def report_replicas(
        self,
        servers: list[int],
        observation: Observation,
        is_wrong: BoolArray,
        replicas: list[Contents],
    ) -> None:
        """Report one finding for each distinct wrong content of a block."""
        contents = observation.contents
        is_correct = observation.history.select_legal(contents) & ~is_wrong
        evidence = _Evidence(
            observation, "audit", servers, [*replicas], contents, is_correct, is_wrong
        )
        stale_codes = np.where(
            is_wrong.all(axis=0) & ~observation.history.select_legal(contents).any(axis=0),
            _KINDS.index(FindingKind.LOST_WRITE),
            _KINDS.index(FindingKind.REPLICA_MISMATCH),
        )
        for row, found in enumerate(contents):
            holders = is_wrong & (contents == found)
            is_first = is_wrong[row] & ~holders[:row].any(axis=0)
            await self._report(evidence, found, stale_codes, is_first, replicas[row].invalid_bytes)

    async def report_read_back(
        self, servers: list[int], observation: Observation, kept: dict[int, bytes]
    ) -> None:
        """Report every block of `observation`."""
        found = observation.contents[0]
        lost_codes = np.full(len(found), _KINDS.index(FindingKind.LOST_WRITE))
        is_new = self._select_new(observation.addresses, found, _get_codes(found, lost_codes))
        if not is_new.any():
            return
        observation, found = observation.select_blocks(is_new), found[is_new]
        replicas = await self._investigator.read_replicas(
            servers, observation.addresses, _REPLICA_READ_SECONDS
        )
        contents = np.zeros((len(servers), len(found)), np.int64)
        is_reachable = np.zeros(contents.shape, np.bool_)
        for row, replica in enumerate(replicas):
            if replica:
                contents[row], is_reachable[row] = replica.contents, True
        is_legal = observation.history.select_legal(contents)
        is_correct, is_wrong = is_reachable & is_legal, is_reachable & ~is_legal
        evidence = _Evidence(
            observation, "read_back", servers, replicas, contents, is_correct, is_wrong
        )
        stale_codes = np.where(
            is_correct.any(axis=0), _KINDS.index(FindingKind.STALE_READ), lost_codes[is_new]
        )
        await self._report(evidence, found, stale_codes, np.ones(len(found), np.bool_), kept)

    def _select_new(self, addresses: Int64Array, found: Int64Array, codes: Int64Array) -> BoolArray:
        is_new = np.ones(len(found), np.bool_)
        for code in np.unique(codes).tolist():
            kind, mask = _KINDS[code], codes == code
            for known_kind in (kind, *WRITE_KINDS) if kind in STALE_KINDS else (kind,):
                ledger = self._collector.ledger
                is_new[mask] &= ledger.select_new(known_kind, addresses[mask], found[mask])
        return is_new

    async def _report(
        self,
        evidence: _Evidence,
        found: Int64Array,
        stale_codes: Int64Array,
        is_selected: BoolArray,
        kept: dict[int, bytes],
    ) -> None:
        if not is_selected.any():
            return
        addresses = evidence.observation.addresses
        codes = _get_codes(found, stale_codes)
        weights = 1 << np.arange(len(evidence.servers))
        causes = (weights @ evidence.is_wrong.astype(np.int64)) * len(_KINDS) + codes
        has_bytes = (found >= MISSING) | np.isin(addresses, np.fromiter(kept, np.int64))
        async with self._lock:
            indexes = np.flatnonzero(is_selected)
            indexes = indexes[self._select_new(addresses[indexes], found[indexes], codes[indexes])]
            deadline = asyncio.get_running_loop().time() + _LOOKUP_SECONDS
            for cause in np.unique(causes[indexes]).tolist():
                mask, code = divmod(cause, len(_KINDS))
                servers = [s for row, s in enumerate(evidence.servers) if mask >> row & 1]
                names = [self._spec.server_names[server] for server in servers]
                kind, members = _KINDS[code], indexes[causes[indexes] == cause]
                capacity = self._collector.ledger.get_detail_capacity(kind, evidence.source, names)
                detailed = members[has_bytes[members]][:capacity]
                await self._report_details(evidence, kind, detailed, found, kept, deadline)
                if len(rest := np.setdiff1d(members, detailed, assume_unique=True)):
                    brief = BriefFindings(
                        kind, evidence.source, names, addresses[rest], found[rest]
                    )
                    await self._collector.report([], [brief])

    async def _report_details(
        self,
        evidence: _Evidence,
        kind: FindingKind,
        indexes: Int64Array,
        found: Int64Array,
        kept: dict[int, bytes],
        lookup_deadline: float,
    ) -> None:
        loop = asyncio.get_running_loop()
        findings: list[Finding] = []
        for start in range(0, len(indexes), _FINDINGS_PER_STEP):
            has_time = start == 0 or loop.time() < lookup_deadline
            findings += await asyncio.gather(
                *(
                    self._build_finding(evidence, kind, index, int(found[index]), kept, has_time)
                    for index in indexes[start : start + _FINDINGS_PER_STEP].tolist()
                )
            )
            if len(findings) * 4 * self._layout.block_size >= _DETAIL_BYTES_PER_REPORT:
                await self._collector.report(findings, [])
                findings = []
        if findings:
            await self._collector.report(findings, [])

    async def _build_finding(
        self,
        evidence: _Evidence,
        kind: FindingKind,
        index: int,
        content: int,
        kept: dict[int, bytes],
        include_operations: bool,
    ) -> Finding:
        layout, observation = self._layout, evidence.observation
        address = int(observation.addresses[index])
        file_index, block = split_address(address)
        legal = observation.history.states.get_stamps(index)
        # The contents of the replicas must survive the truncation of a long list.
        held = set(evidence.contents[:, index].tolist())
        expected = sorted(sorted(legal, key=lambda stamp: stamp not in held)[:_MAX_EXPECTED_STAMPS])
        data = get_block_bytes(layout, address, content, kept)
        others = [stamp for stamp in expected if stamp != content]
        finding = Finding(
            kind=kind,
            file=layout.get_path(file_index),
            block=block,
            expected_stamps=[Stamp(*split_stamp(stamp)) for stamp in expected],
            found_bytes=data,
            found_stamps=describe_sectors(data, layout, address),
            replicas=[],
            summary="",
            source=evidence.source,
            fault_location="stored_bytes" if evidence.source == "audit" else "unknown",
            first_wrong_byte=find_first_wrong_byte(layout, address, data, others) if data else None,
            faults=select_faults(self._faults.get_events(), evidence.servers),
            seconds=self._faults.get_time(),
            position=observation.end_generation.positions[layout.get_shard(address)],
            address=address,
            content=content,
        )
        self._add_replicas(finding, evidence, index)
        if include_operations:
            changed_position = int(observation.history.states.changed_positions[index])
            finding.operations = await self._investigator.get_operations(
                address, [content, *expected], max(changed_position, 0)
            )
        if evidence.source == "read_back":
            locate_fault(finding, is_healing=False)
        finding.kind = refine_kind(finding)
        finding.summary = summarize_finding(finding)
        return finding

    def _add_replicas(self, finding: Finding, evidence: _Evidence, index: int) -> None:
        for row, (server, replica) in enumerate(
            zip(evidence.servers, evidence.replicas, strict=True)
        ):
            content = int(evidence.contents[row, index])
            kept = replica.invalid_bytes if replica else {}
            finding.replicas.append(
                describe_replica(
                    self._layout,
                    finding,
                    self._spec.server_names[server],
                    _get_state(evidence, row, index),
                    content,
                    get_block_bytes(self._layout, finding.address, content, kept),
                )
            )


def _get_state(evidence: _Evidence, row: int, index: int) -> ReplicaState:
    if evidence.replicas[row] is None:
        return "unreachable"
    if evidence.is_wrong[row, index]:
        return "wrong"
    return "correct" if evidence.is_correct[row, index] else "overwritten"


def _get_codes(found: Int64Array, stale_codes: Int64Array) -> Int64Array:
    """Return the index in _KINDS of each content's kind."""
    return np.where(found < 0, _DEFECT_CODES[-found & 7], stale_codes)
