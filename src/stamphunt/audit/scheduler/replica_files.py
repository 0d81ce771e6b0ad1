"""What a scan of blocks cannot see: bytes past the end of a file, and servers that share a file."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from stamphunt.audit import protocol
from stamphunt.audit.extent_map import ExtentMap, Servers
from stamphunt.audit.protocol import FilesRequest, FileStatus, StoredCopy
from stamphunt.audit.scheduler.comparator import Comparator
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scope import Ranges, Scope, list_files
from stamphunt.audit.worker.sources import SourceGroup
from stamphunt.model.content import MISSING, decode_file_size
from stamphunt.model.findings import Finding, FindingKind, ReplicaEvidence, classify_content
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, make_address
from stamphunt.model.stored_attributes import find_attribute_defects
from stamphunt.runtime.tasks import gather_results
from stamphunt.stamp.blocks import describe_sectors, identify_bytes
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import RpcError

_FILES_PER_REQUEST = 128
_CONCURRENT_SET_COUNT = 32
_REJECTION_DELAY_SECONDS = 1.0  # a store may be changing the copy's version for a late write

_Statuses = dict[int, FileStatus]  # of one copy, by server index


class FileCheckDisturbedError(RpcError):
    """A fault or a move overlapped the check, so it gave no result."""


async def check_replica_files(
    environment: AuditEnvironment,
    generation: Generation,
    extent_map: ExtentMap,
    ranges: Ranges,
    comparator: Comparator | None = None,
) -> bool:
    """Return whether a copy that holds blocks of `ranges` has a defect.

    With `comparator`, also report it. That needs the end of its heal window.
    """
    spec, geometry = environment.context.spec, extent_map.extent_group.geometry
    adapter = load_adapter(spec.scenario.target.adapter)
    has_plain_extents = issubclass(adapter, ExtentTarget) and adapter.has_plain_extent_files
    by_set: dict[Servers, list[int]] = defaultdict(list)
    extent_copies: dict[int, StoredCopy] = {}  # by index in `extent_map`
    for index, location in enumerate(extent_map.locations):
        if location.key:
            start = geometry.get_start_address(extent_map.extent_group.numbers.item(index))
            count = min(geometry.extent_blocks, spec.layout.file_blocks - (start & BLOCK_MASK))
            end_count = None if has_plain_extents else geometry.extent_blocks
            if count == end_count or not len(ranges.clip(start, start + count)):
                continue
            extent_copies[index] = StoredCopy(start, count, location.key, end_count)
        by_set[location.servers].append(index)

    async def check_sets(sets: Iterator[list[int]]) -> bool:
        has_defect = False
        for indexes in sets:
            held = extent_map.select_extents(np.isin(np.arange(len(extent_map.locations)), indexes))
            copies = [extent_copies[index] for index in indexes if index in extent_copies]
            if len(copies) < len(indexes):
                whole = held.select_extents(held.mark_extents(lambda _, item: not item.key))
                files = list_files(Scope(ranges, whole.extent_group)).tolist()
                copies += (StoredCopy(make_address(i, 0), spec.layout.file_blocks) for i in files)
            check = _FileCheck(environment, generation, held, comparator)
            for start in range(0, len(copies), _FILES_PER_REQUEST):
                has_defect |= await check.check_files(copies[start : start + _FILES_PER_REQUEST])
        return has_defect

    unchecked, task_count = iter(by_set.values()), min(len(by_set), _CONCURRENT_SET_COUNT)
    return any(await gather_results(check_sets(unchecked) for _ in range(task_count)))


class _FileCheck:
    def __init__(
        self,
        environment: AuditEnvironment,
        generation: Generation,
        extent_map: ExtentMap,
        comparator: Comparator | None,
    ) -> None:
        """All of `extent_map` is on one replica set."""
        self._environment = environment
        self._generation = generation
        self._comparator = comparator
        self._extent_map = extent_map
        self._servers = extent_map.locations[0].servers
        self._registry = registry = environment.locator.registry
        spec = environment.context.spec
        self._layout = spec.layout
        machines = spec.machine_indexes.get("server", [0] * len(spec.server_names))
        self._machines = {
            server: machines[registry.get_scanner_index(server) or 0] for server in self._servers
        }

    async def check_files(self, copies: list[StoredCopy]) -> bool:
        """Return whether any has a defect. A report needs two inspections that agree."""
        start_seconds = self._environment.faults.get_time()
        first = await self._inspect_files(copies)
        findings, firsts = list[Finding](), []
        for start_address, statuses in first.items():
            found = self._find_long_files(start_address >> FILE_SHIFT, statuses)
            found += self._find_wrong_attributes(start_address, statuses)
            found += await self._find_shared_files(start_address, statuses)
            findings += found
            firsts += [self._get_first_address(start_address) for _ in found]
        if not (findings and self._comparator):
            return bool(findings)
        if any(item.attributes.rejection for copy in first.values() for item in copy.values()):
            await asyncio.sleep(_REJECTION_DELAY_SECONDS)
        if await self._inspect_files(copies) != first:
            raise FileCheckDisturbedError(
                "a replica file changed its size or inode during its check"
            )
        is_valid, is_due = await self._comparator.confirm_copies(
            self._extent_map.select_holding(np.array(firsts)),
            self._generation.seconds,
            start_seconds,
        )
        if not (is_valid.all() and is_due.all()):
            raise FileCheckDisturbedError(
                "a fault or a move overlapped the check of a replica file"
            )
        await self._environment.reporter.report_findings(findings)
        return True

    def _get_first_address(self, start_address: int) -> int:
        """Return the replica set's first block of the copy."""
        start = np.array([start_address])
        file = Ranges(start, (start & ~BLOCK_MASK) + self._layout.file_blocks)
        return int(self._extent_map.extent_group.intersect(file, 1).starts[0])

    async def _inspect_files(self, copies: list[StoredCopy]) -> dict[int, _Statuses]:
        environment = self._environment
        shares_machine = len(set(self._machines.values())) < len(self._servers)
        plan = environment.plan_sources(self._extent_map)
        replies = await SourceGroup(
            environment.context, plan, environment.workers.statistics
        ).call_all(
            protocol.INSPECT_FILES,
            lambda source: FilesRequest(source.index, copies, shares_machine),
        )
        statuses: dict[int, _Statuses] = defaultdict(dict)
        for server, reply in zip(self._servers, replies, strict=True):
            for status in reply:
                statuses[status.start_address][server] = status
        return statuses

    def _find_long_files(self, file_index: int, statuses: _Statuses) -> list[Finding]:
        layout = self._layout
        holders: dict[tuple[int, bytes], list[int]] = defaultdict(list)
        for server, status in statuses.items():
            if status.excess:
                holders[status.excess.block, status.excess.data].append(server)
        findings = []
        for (block, data), servers in holders.items():
            address = make_address(file_index, block)
            content = identify_bytes(layout, address, data) if data else 0
            kind = classify_content(content) if content < 0 else FindingKind.REPLICA_MISMATCH
            sectors = describe_sectors(data, layout, address)
            replicas = [
                ReplicaEvidence(
                    server=self._registry.get_name(server),
                    state="wrong",
                    found_stamps=sectors,
                    error=f"the file has {excess.file_size:,} bytes",
                )
                for server in servers
                if (excess := statuses[server].excess)
            ]
            problem = f"is longer than file_size = {layout.file_size:,}, where no write was issued"
            if block < layout.file_blocks:
                problem = "has bytes past the end of an extent, where no write was issued"
            finding = self._create_finding(kind, address, content, [], replicas, problem)
            finding.found_bytes, finding.found_stamps = data, sectors
            findings.append(finding)
        return findings

    def _find_wrong_attributes(self, address: int, statuses: _Statuses) -> list[Finding]:
        copies = {server: status.attributes for server, status in statuses.items()}
        findings = []
        for defect, servers in find_attribute_defects(self._layout.file_size, copies).items():
            kind, content, problem = defect
            replicas = [defect.describe_replica(self._registry.get_name(item)) for item in servers]
            findings.append(self._create_finding(kind, address, content, [], replicas, problem))
            findings[-1].found_size = decode_file_size(content)
        return findings

    async def _find_shared_files(self, start_address: int, statuses: _Statuses) -> list[Finding]:
        """Return at most one finding, on the replica set's first block of the file."""
        owners: dict[tuple[int, tuple[int, int]], list[int]] = defaultdict(list)
        for server, status in statuses.items():
            if status.identity:
                owners[self._machines[server], status.identity].append(server)
        replicas = [
            ReplicaEvidence(
                server=self._registry.get_name(server),
                state="missing",
                error=f"the file is inode {inode} of device {device}, which another server has too",
            )
            for (_, (device, inode)), servers in owners.items()
            if len(servers) > 1
            for server in servers
        ]
        if not replicas:
            return []
        address, positions = (
            self._get_first_address(start_address),
            self._generation.positions,
        )
        judges = self._environment.judges
        history = await judges.get_history(np.array([address]), positions, positions)
        problem = "is one file under several names, and not a copy on each server"
        kind, stamps = FindingKind.MISSING_REPLICA, history.states.get_stamps(0)
        return [self._create_finding(kind, address, MISSING, stamps, replicas, problem)]

    def _create_finding(
        self,
        kind: FindingKind,
        address: int,
        content: int,
        expected: list[int],
        replicas: list[ReplicaEvidence],
        problem: str,
    ) -> Finding:
        reporter = self._environment.reporter
        finding = reporter.create_finding(kind, "audit", address, content, expected, self._servers)
        names = ", ".join(replica.server for replica in replicas)
        finding.summary = f"After the heal window, {finding.file} on {names} {problem}."
        finding.replicas = replicas
        return finding
