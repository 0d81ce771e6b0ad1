"""Turn proven wrong contents into findings: all are classified alike, a sample gets its bytes."""

import asyncio
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from stamphunt.audit.evidence.investigator import Investigator, build_findings
from stamphunt.audit.evidence.replicas import ReplicaContents
from stamphunt.audit.extent_map import Servers
from stamphunt.audit.worker.observation import Observation
from stamphunt.findings.batch import FindingBatch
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
from stamphunt.findings.requests import create_request
from stamphunt.findings.table import AuditStage
from stamphunt.findings.violations import summarize_file_defect
from stamphunt.findings.waivers import WaiverState
from stamphunt.judge.ordering.proof import compute_order_proof
from stamphunt.judge.protocol import OperationQuery
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import MISSING, PREFILL_STAMP, Defect, decode_file_size, split_stamp
from stamphunt.model.findings import (
    DEFECT_KINDS,
    STALE_KINDS,
    WRITE_KINDS,
    Finding,
    FindingKind,
    FindingSource,
    Operation,
    ReplicaEvidence,
    Stamp,
    classify_content,
)
from stamphunt.model.layout import FILE_SHIFT, Layout, split_address
from stamphunt.model.run import RunSpec
from stamphunt.model.timeline import FaultView
from stamphunt.stamp.blocks import describe_sectors, find_first_wrong_byte

_KINDS = list(FindingKind)
_DEFECT_CODES = np.array([0, *(_KINDS.index(DEFECT_KINDS[defect]) for defect in Defect)])
_MAX_EXPECTED_STAMPS = 64
_BLOCKS_PER_BATCH = 1 << 16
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
    positions: dict[int, int] | None = None  # by address, of blocks that were not read together

    def get_position(self, layout: Layout, address: int) -> int:
        """Return the position after the block's read. A later write explains nothing about it."""
        if self.positions:
            return self.positions[address]
        return self.observation.end_positions[layout.get_shard(address)]

    def list_expected_stamps(self, index: int) -> list[int]:
        """The contents of the replicas survive the truncation of a long list."""
        legal = self.observation.history.states.get_stamps(index)
        if len(legal) <= _MAX_EXPECTED_STAMPS:
            return legal
        held = set(self.replicas.contents[:, index].tolist())
        return sorted(sorted(legal, key=lambda stamp: stamp not in held)[:_MAX_EXPECTED_STAMPS])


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
        self._reported_addresses = 0, np.zeros(0, np.int64)  # as of that many findings
        self._lock = asyncio.Lock()  # so that a `late_heal` never overtakes its mismatch

    def get_finding_count(self) -> int:
        return self._collector.ledger.count

    def list_reported_addresses(self) -> Int64Array:
        """Return the blocks of the detailed findings, in no order."""
        ledger = self._collector.ledger
        if self._reported_addresses[0] != ledger.count:
            addresses = np.array([item.address for item in ledger.findings], np.int64)
            self._reported_addresses = ledger.count, addresses
        return self._reported_addresses[1]

    def get_audit_stage(self) -> AuditStage:
        return self._collector.audit_stage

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
                await self._collector.report(findings)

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
        positions: dict[int, int] | None = None,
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
            positions=positions,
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
        lost_code, reader = _KINDS.index(FindingKind.LOST_WRITE), self._investigator.reader
        if not len(observation.addresses):
            return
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

    async def _report_blocks(
        self,
        evidence: _Evidence,
        found: Int64Array,
        codes: Int64Array,
        is_selected: BoolArray,
        kept: dict[int, bytes],
    ) -> None:
        if len(selected := np.flatnonzero(is_selected)):
            async with self._lock:
                for start in range(0, len(selected), _BLOCKS_PER_BATCH):
                    indexes = selected[start : start + _BLOCKS_PER_BATCH]
                    batch = await self._create_batch(
                        evidence, indexes, found[indexes], codes[indexes], kept
                    )
                    await self._collector.report_batch(batch)

    async def _create_batch(
        self,
        evidence: _Evidence,
        indexes: Int64Array,
        found: Int64Array,
        codes: Int64Array,
        kept: dict[int, bytes],
    ) -> FindingBatch:
        """Return one row for each of the blocks at `indexes`, which hold `found`."""
        states, addresses = (
            evidence.observation.history.states,
            evidence.observation.addresses[indexes],
        )
        codes = self._adopt_write_kinds(addresses, found, codes)
        operation_lists, list_indexes = await self._look_up_operations(evidence, indexes, found)

        def build_row(row: int, is_sample: bool = False) -> Finding:
            kind, operations = _KINDS[codes[row]], operation_lists[list_indexes[row]]
            block = indexes.item(row), found.item(row)
            return self._build_finding(evidence, kind, *block, operations, kept, is_sample)

        async def build_samples(rows: list[int]) -> list[Finding]:
            await self._read_missing_bytes(addresses[rows], found[rows], kept)
            findings = await build_findings(lambda row: build_row(row, is_sample=True), rows)
            positions = np.maximum(states.changed_positions[indexes[rows]], 0).tolist()
            await self._investigator.add_nearby_operations(findings, positions)
            return findings

        keys = _create_evidence_keys(evidence, indexes, found, kept)
        _, first_rows, template_indexes = np.unique(
            _pack_columns([codes, list_indexes, *keys]), return_index=True, return_inverse=True
        )
        templates = await build_findings(build_row, first_rows.tolist())
        return FindingBatch(templates, template_indexes, addresses, found, build_samples)

    def _adopt_write_kinds(
        self, addresses: Int64Array, found: Int64Array, codes: Int64Array
    ) -> Int64Array:
        """Old content keeps the kind that the judge has given to a read of it."""
        is_stale = np.isin(codes, [_KINDS.index(kind) for kind in STALE_KINDS])
        for kind in WRITE_KINDS:
            is_new = self._collector.ledger.select_new(kind, addresses, found, WaiverState.WAIVED)
            codes = np.where(is_stale & ~is_new, _KINDS.index(kind), codes)
        return codes

    async def _look_up_operations(
        self, evidence: _Evidence, indexes: Int64Array, found: Int64Array
    ) -> tuple[list[list[Operation]], Int64Array]:
        """Return the distinct lists of decisive operations, and the index of each block's list."""
        observation = evidence.observation
        states = observation.history.states
        last_stamps = states.stamps[states.offsets[indexes + 1] - 1]
        rows = np.flatnonzero(np.maximum(last_stamps, found) > PREFILL_STAMP)
        queries = [
            OperationQuery(
                address,
                content,
                evidence.list_expected_stamps(index),
                evidence.get_position(self._layout, address),
            )
            for index, address, content in zip(
                indexes[rows].tolist(),
                observation.addresses[indexes[rows]].tolist(),
                found[rows].tolist(),
                strict=True,
            )
        ]
        operations = await self._investigator.get_decisive_operations(queries)
        list_indexes = np.full(len(indexes), len(operations.operation_lists))
        list_indexes[rows] = operations.list_indexes
        return [*operations.operation_lists, []], list_indexes

    async def _read_missing_bytes(
        self, addresses: Int64Array, found: Int64Array, kept: dict[int, bytes]
    ) -> None:
        """Add to `kept` the invalid bytes that a large scan has dropped, if a replica has them."""
        pairs = zip(addresses.tolist(), found.tolist(), strict=True)
        missing = {key: content for key, content in pairs if content < MISSING and key not in kept}
        while missing:  # a scanner keeps a limited number of bytes in each scan
            addresses, reader = np.array(sorted(missing)), self._investigator.reader
            for replicas in await reader.read_replicas(addresses, _REPLICA_READ_SECONDS):
                held = addresses[replicas.is_held].tolist()
                for row, data in zip(
                    replicas.contents.tolist(), replicas.invalid_bytes, strict=True
                ):
                    for address, content in zip(held, row, strict=True):
                        if content == missing.get(address) and address in data:
                            kept[address] = data[address]
                            del missing[address]
            if len(missing) == len(addresses):
                return

    def _build_finding(
        self,
        evidence: _Evidence,
        kind: FindingKind,
        index: int,
        content: int,
        operations: list[Operation],
        kept: dict[int, bytes],
        is_sample: bool,
    ) -> Finding:
        layout, observation = self._layout, evidence.observation
        address, expected = observation.addresses.item(index), evidence.list_expected_stamps(index)
        held = set(evidence.replicas.contents[:, index].tolist())
        data = get_block_bytes(layout, address, content, kept, is_sample)
        others = [stamp for stamp in expected if stamp != content]
        if kind == FindingKind.LATE_HEAL:  # its summary begins like that of the replaced finding
            kind = classify_content(content) if content < 0 else FindingKind.REPLICA_MISMATCH
        servers = evidence.listed_servers or evidence.replicas.servers
        finding = self.create_finding(kind, evidence.source, address, content, expected, servers)
        if kind == FindingKind.REPLICA_MISMATCH and evidence.listed_servers:
            finding.may_be_lost = not evidence.is_correct[:, index].any()
        finding.summary = evidence.summary
        finding.position = evidence.get_position(layout, address)
        finding.found_bytes, finding.found_stamps = data, describe_sectors(data, layout, address)
        if data:
            finding.first_wrong_byte = find_first_wrong_byte(layout, address, data, others)
        states = evidence.is_correct[:, index], evidence.is_wrong[:, index]
        self._add_replicas(finding, evidence.replicas, index, *states, is_sample)
        finding.replicas += [
            ReplicaEvidence(server=self._registry.get_name(server), state="unreachable")
            for server in evidence.listed_servers
            if server not in evidence.replicas.servers
        ]
        finding.operations = list(operations)
        finding.order_proof = compute_order_proof(operations, [content, *expected[:1]])
        if held <= set(expected) and evidence.source == "audit":
            mark_newest_minority(finding, held)
        if evidence.client_index is not None:
            if is_sample:
                finding.request = create_request(
                    self._spec, evidence.client_index, finding.block, 1
                )
            locate_fault(finding, is_healing=False, is_settled=True)
        self._investigator.add_faults(finding, servers)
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
        is_sample: bool = True,
    ) -> None:
        for row, server in enumerate(replicas.servers):
            state: ReplicaState = "correct" if is_correct[row] else "overwritten"
            if is_wrong[row] or not replicas.is_known[row, column]:
                state = "wrong" if is_wrong[row] else "unreachable"
            content, name = int(replicas.contents[row, column]), self._registry.get_name(server)
            kept = replicas.invalid_bytes[row]
            data = get_block_bytes(self._layout, finding.address, content, kept, is_sample)
            finding.replicas.append(
                describe_replica(self._layout, finding, name, state, content, data)
            )


def _create_evidence_keys(
    evidence: _Evidence, indexes: Int64Array, found: Int64Array, kept: dict[int, bytes]
) -> list[Int64Array]:
    """Return columns in which blocks with equal operations differ if their findings may differ.

    The summary describes invalid bytes that were kept. Of other ones, only the defect matters.
    """
    addresses, replicas = evidence.observation.addresses[indexes], evidence.replicas
    states = evidence.observation.history.states
    # The first legal stamp is zeros, the prefill or a write. The operations have all other ones.
    first_stamps, stamp_counts = (
        states.stamps[states.offsets[indexes]],
        np.diff(states.offsets)[indexes],
    )
    has_bytes = (found < 0) & np.isin(addresses, np.fromiter(kept, np.int64))
    contents = np.vstack((found, replicas.contents[:, indexes]))
    flags = (contents[1:] == found) + 2 * replicas.is_known[:, indexes]
    flags += 4 * evidence.is_correct[:, indexes] + 8 * evidence.is_wrong[:, indexes]
    return [
        np.where(has_bytes, ~addresses, addresses >> FILE_SHIFT),
        first_stamps,
        stamp_counts,
        *np.where(contents < 0, -(-contents & 7), contents),
        *flags,
    ]


def _pack_columns(columns: list[Int64Array]) -> NDArray[np.void]:
    return np.column_stack(columns).view(f"V{8 * len(columns)}").ravel()


def _get_codes(found: Int64Array, stale_codes: Int64Array) -> Int64Array:
    """Return the index in _KINDS of each content's kind."""
    return np.where(found < 0, _DEFECT_CODES[-found & 7], stale_codes)
