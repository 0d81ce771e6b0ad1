"""Turn proven wrong contents into findings: the first ones in detail, all of them counted."""

import asyncio
from dataclasses import dataclass

import numpy as np

from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.evidence.replicas import ReplicaContents
from stamphunt.audit.extent_map import Servers
from stamphunt.audit.worker.observation import Observation
from stamphunt.findings.classification import (
    MAX_FAULTS,
    ReplicaState,
    describe_replica,
    get_block_bytes,
    locate_fault,
    mark_newest_minority,
    refine_finding,
)
from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.ledger import BriefFindings
from stamphunt.findings.requests import create_request
from stamphunt.findings.violations import summarize_file_defect
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, Defect, decode_file_size, split_stamp
from stamphunt.model.findings import (
    DEFECT_KINDS,
    STALE_KINDS,
    WRITE_KINDS,
    Finding,
    FindingKind,
    FindingSource,
    ReplicaEvidence,
    Stamp,
    classify_content,
)
from stamphunt.model.layout import split_address
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.stamp.blocks import describe_sectors, find_first_wrong_byte

_KINDS = list(FindingKind)
_DEFECT_CODES = np.array([0, *(_KINDS.index(DEFECT_KINDS[defect]) for defect in Defect)])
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
    replicas: ReplicaContents
    is_correct: BoolArray
    is_wrong: BoolArray
    client_index: int | None = None  # of a read-back
    summary: str = ""  # instead of the one that the kind implies
    heal_seconds: float | None = None  # makes the findings `late_heal`
    listed_servers: Servers = ()  # only if a silent or moving peer limited the comparison

    def select_possibly_lost(self) -> BoolArray:
        """Mark the blocks of a limited comparison that has found no correct copy."""
        result: BoolArray = np.logical_and.reduce(~self.is_correct) & bool(self.listed_servers)
        return result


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
        self._registry = investigator.locator.registry
        self._file_defects: set[tuple[int, int]] = set()  # reported: file index and content ID
        self._lock = asyncio.Lock()  # so that the ledger's capacity is not spent twice

    def get_finding_count(self) -> int:
        return self._collector.ledger.count

    def has_unwaived_findings(self) -> bool:
        """Return whether the verdict is `fail`, whatever else is found."""
        return self._collector.ledger.has_final_failure()

    def has_late_heal(self, address: int, content: int) -> bool:
        """Return whether that copy of the block has an unwaived `late_heal`."""
        pair = np.array([address]), np.array([content])
        return not self._collector.ledger.select_new(FindingKind.LATE_HEAL, *pair).item()

    def create_finding(
        self,
        kind: FindingKind,
        source: FindingSource,
        address: int,
        content: int,
        expected: list[int],
        servers: Servers | None,
    ) -> Finding:
        """Return a finding with the faults of `servers`, but no bytes, replicas or summary."""
        file_index, block = split_address(address)
        return Finding(
            kind=kind,
            file=self._layout.get_path(file_index),
            block=block,
            expected_stamps=[Stamp(*split_stamp(item)) for item in expected[:_MAX_EXPECTED_STAMPS]],
            found_bytes=b"",
            found_stamps=[],
            replicas=[],
            summary="",
            source=source,
            fault_location="stored_bytes" if source == "audit" else "unknown",
            faults=self._faults.health.get_last_events(servers or None, MAX_FAULTS),
            seconds=self._faults.get_time(),
            address=address,
            content=content,
        )

    def create_under_replication_finding(
        self,
        address: int,
        expected: list[int],
        servers: Servers,
        departed: Servers | None,
        summary: str,
    ) -> Finding:
        """Describe an extent that is only on `servers`, after `departed` lost their copies."""
        kind = FindingKind.MISSING_REPLICA
        finding = self.create_finding(kind, "audit", address, MISSING, expected, None)
        finding.summary = summary
        error = "the store no longer lists a valid copy on this server"
        finding.replicas = [
            ReplicaEvidence(server=self._registry.get_name(server), state="missing", error=error)
            for server in departed or ()
            if server not in servers
        ]
        return finding

    async def report_findings(self, findings: list[Finding]) -> None:
        async with self._lock:
            if findings:
                await self._collector.report(findings, [])

    async def report_under_replication(self, findings: list[Finding]) -> None:
        """Add what the remaining copies hold to `findings`, and report them."""
        if not findings:
            return
        findings = sorted(findings, key=lambda finding: finding.address)
        addresses = np.array([finding.address for finding in findings])
        reader = self._investigator.reader
        for replicas in await reader.read_replicas(addresses, _REPLICA_READ_SECONDS):
            for column, index in enumerate(np.flatnonzero(replicas.is_held).tolist()):
                is_legal = np.array(
                    [
                        Stamp(*split_stamp(content)) in findings[index].expected_stamps
                        for content in replicas.contents[:, column].tolist()
                    ]
                )
                # Whether other content is wrong is for a comparison to decide.
                is_wrong = np.zeros_like(is_legal)
                self._add_replicas(findings[index], replicas, column, is_legal, is_wrong)
        await self.report_findings(findings)

    async def report_file_defects(self, client_index: int, defects: dict[int, int]) -> None:
        """Report each of the content IDs in `defects`, which are by address, once per file."""
        findings = {}
        for address, content in sorted(defects.items()):
            file_index, block = split_address(address)
            if (key := (file_index, content)) not in self._file_defects and key not in findings:
                kind = classify_content(content)
                servers = tuple(await self._investigator.get_servers(address))
                finding = self.create_finding(kind, "read_back", address, content, [], servers)
                finding.summary = summarize_file_defect(self._layout, address, content)
                finding.found_size = decode_file_size(content)
                finding.request = create_request(self._spec, client_index, block, 1)
                findings[key] = finding
        if findings:
            await self.report_findings(list(findings.values()))
            self._file_defects.update(findings)

    async def report_replicas(
        self,
        servers: Servers,
        observation: Observation,
        is_wrong: BoolArray,
        heal_seconds: float | None = None,
        listed_servers: Servers = (),
    ) -> None:
        """Report one finding for each distinct wrong content of a block.

        With `heal_seconds`, the findings are `late_heal`, and replace those of an earlier call.
        With `listed_servers`, an unread copy may be correct, so no finding is a `lost_write`.
        """
        contents = observation.contents
        is_legal = observation.history.select_legal(contents)
        is_known = np.ones(contents.shape, np.bool_)
        replicas = ReplicaContents(
            servers, is_known[0], contents, is_known, observation.invalid_bytes
        )
        evidence = _Evidence(
            observation,
            "audit",
            replicas,
            is_legal & ~is_wrong,
            is_wrong,
            heal_seconds=heal_seconds,
            listed_servers=listed_servers,
        )
        stale_codes = np.where(
            is_wrong.all(axis=0) & ~is_legal.any(axis=0) & (not listed_servers),
            _KINDS.index(FindingKind.LOST_WRITE),
            _KINDS.index(FindingKind.REPLICA_MISMATCH),
        )
        for row, found in enumerate(contents):
            holders = is_wrong & (contents == found)
            is_first = is_wrong[row] & ~holders[:row].any(axis=0)
            codes = _get_codes(found, stale_codes)
            if heal_seconds is not None:
                codes[:] = _KINDS.index(FindingKind.LATE_HEAL)
            await self._report_blocks(evidence, found, codes, is_first, replicas.invalid_bytes[row])

    async def report_read_back(
        self, client_index: int, observation: Observation, summary: str = ""
    ) -> None:
        """Report every block of `observation`."""
        lost_code = _KINDS.index(FindingKind.LOST_WRITE)
        codes = _get_codes(observation.rows[0], np.array(lost_code))
        is_new = self._select_new(observation.addresses, observation.rows[0], codes)
        if not is_new.any():
            return
        observation, reader = observation.select_blocks(is_new), self._investigator.reader
        for replicas in await reader.read_replicas(observation.addresses, _REPLICA_READ_SECONDS):
            blocks = observation.select_blocks(replicas.is_held)
            is_legal = blocks.history.select_legal(replicas.contents)
            is_correct, is_wrong = replicas.is_known & is_legal, replicas.is_known & ~is_legal
            evidence = _Evidence(
                blocks, "read_back", replicas, is_correct, is_wrong, client_index, summary
            )
            stale_code, found = _KINDS.index(FindingKind.STALE_READ), blocks.rows[0]
            codes = _get_codes(found, np.where(is_correct.any(axis=0), stale_code, lost_code))
            is_selected = np.ones(len(found), np.bool_)
            await self._report_blocks(evidence, found, codes, is_selected, blocks.invalid_bytes[0])

    def _select_new(self, addresses: Int64Array, found: Int64Array, codes: Int64Array) -> BoolArray:
        is_new = np.ones(len(found), np.bool_)
        for code in np.unique(codes).tolist():
            kind, mask = _KINDS[code], codes == code
            for known_kind in (kind, *WRITE_KINDS) if kind in STALE_KINDS else (kind,):
                ledger = self._collector.ledger
                is_new[mask] &= ledger.select_new(known_kind, addresses[mask], found[mask])
        return is_new

    async def _report_blocks(
        self,
        evidence: _Evidence,
        found: Int64Array,
        codes: Int64Array,
        is_selected: BoolArray,
        kept: dict[int, bytes],
    ) -> None:
        if not is_selected.any():
            return
        addresses = evidence.observation.addresses
        weights = 1 << np.arange(len(evidence.replicas.servers))
        causes = (weights @ evidence.is_wrong.astype(np.int64)) * len(_KINDS) + codes
        is_mismatch = codes == _KINDS.index(FindingKind.REPLICA_MISMATCH)
        causes = 2 * causes + (is_mismatch & evidence.select_possibly_lost())
        has_bytes = (found >= MISSING) | np.isin(addresses, np.fromiter(kept, np.int64))
        async with self._lock:
            indexes = np.flatnonzero(is_selected)
            indexes = indexes[self._select_new(addresses[indexes], found[indexes], codes[indexes])]
            deadline = asyncio.get_running_loop().time() + _LOOKUP_SECONDS
            for cause in np.unique(causes[indexes]).tolist():
                (mask, code), may_be_lost = divmod(cause // 2, len(_KINDS)), bool(cause % 2)
                servers = [s for row, s in enumerate(evidence.replicas.servers) if mask >> row & 1]
                names = [self._registry.get_name(server) for server in servers]
                kind, extents = _KINDS[code], indexes[causes[indexes] == cause]
                capacity = self._collector.ledger.get_detail_capacity(kind, evidence.source, names)
                detailed = extents[has_bytes[extents]][:capacity]
                await self._report_details(evidence, kind, detailed, found, kept, deadline)
                if len(rest := np.setdiff1d(extents, detailed, assume_unique=True)):
                    brief = BriefFindings(
                        kind, evidence.source, names, addresses[rest], found[rest], may_be_lost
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
        legal = observation.history.states.get_stamps(index)
        # The contents of the replicas must survive the truncation of a long list.
        held = set(evidence.replicas.contents[:, index].tolist())
        expected = sorted(sorted(legal, key=lambda stamp: stamp not in held)[:_MAX_EXPECTED_STAMPS])
        data = get_block_bytes(layout, address, content, kept)
        others = [stamp for stamp in expected if stamp != content]
        if kind == FindingKind.LATE_HEAL:  # its summary begins like that of the replaced finding
            kind = classify_content(content) if content < 0 else FindingKind.REPLICA_MISMATCH
        finding = self.create_finding(
            kind,
            evidence.source,
            address,
            content,
            expected,
            evidence.listed_servers or evidence.replicas.servers,
        )
        if kind == FindingKind.REPLICA_MISMATCH and evidence.listed_servers:
            finding.may_be_lost = bool(evidence.select_possibly_lost()[index])
        finding.summary = evidence.summary
        finding.position = observation.end_positions[layout.get_shard(address)]
        finding.found_bytes, finding.found_stamps = data, describe_sectors(data, layout, address)
        if data:
            finding.first_wrong_byte = find_first_wrong_byte(layout, address, data, others)
        states = evidence.is_correct[:, index], evidence.is_wrong[:, index]
        self._add_replicas(finding, evidence.replicas, index, *states)
        finding.replicas += [
            ReplicaEvidence(server=self._registry.get_name(server), state="unreachable")
            for server in evidence.listed_servers
            if server not in evidence.replicas.servers
        ]
        if include_operations:
            changed_position = int(observation.history.states.changed_positions[index])
            finding.operations = await self._investigator.get_operations(
                address, [content, *expected], max(changed_position, 0)
            )
            finding.order_proof = compute_order_proof(finding.operations, [content, *expected[:1]])
        if held <= set(legal) and evidence.source == "audit":
            mark_newest_minority(finding, held)
        if evidence.client_index is not None:
            finding.request = create_request(self._spec, evidence.client_index, finding.block, 1)
            locate_fault(finding, is_healing=False, is_settled=True)
        refine_finding(finding)
        if evidence.heal_seconds is not None:
            finding.kind, finding.heal_seconds = (
                FindingKind.LATE_HEAL,
                round(evidence.heal_seconds, 3),
            )
            finding.summary += f" The replicas were right after {finding.heal_seconds:.1f} s."
        return finding

    def _add_replicas(
        self,
        finding: Finding,
        replicas: ReplicaContents,
        column: int,
        is_correct: BoolArray,
        is_wrong: BoolArray,
    ) -> None:
        for row, server in enumerate(replicas.servers):
            state: ReplicaState = "correct" if is_correct[row] else "overwritten"
            if is_wrong[row] or not replicas.is_known[row, column]:
                state = "wrong" if is_wrong[row] else "unreachable"
            content, name = int(replicas.contents[row, column]), self._registry.get_name(server)
            data = get_block_bytes(
                self._layout, finding.address, content, replicas.invalid_bytes[row]
            )
            finding.replicas.append(
                describe_replica(self._layout, finding, name, state, content, data)
            )


def _get_codes(found: Int64Array, stale_codes: Int64Array) -> Int64Array:
    """Return the index in _KINDS of each content's kind."""
    return np.where(found < 0, _DEFECT_CODES[-found & 7], stale_codes)
