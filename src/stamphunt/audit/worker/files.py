"""What a scan of blocks cannot see: bytes past the end of a file, and servers that share a file."""

from collections import defaultdict

from stamphunt.audit import protocol
from stamphunt.audit.protocol import FilesRequest, FileStatus
from stamphunt.audit.replica_sets import ReplicaSet
from stamphunt.audit.worker.comparison import Comparator, DisturbedError
from stamphunt.audit.worker.observation import Generation
from stamphunt.findings.classification import select_faults
from stamphunt.judge.results import DEFECT_KINDS
from stamphunt.model.content import MISSING, get_defect, split_stamp
from stamphunt.model.findings import Finding, FindingKind, ReplicaEvidence, Stamp
from stamphunt.model.layout import make_address, split_address
from stamphunt.stamp.blocks import describe_sectors, identify_bytes

_MAX_EXPECTED_STAMPS = 64

_Statuses = dict[int, FileStatus]  # of one file, by server index


class FileCheck:
    """Run it only after the replica set's heal window."""

    def __init__(self, comparator: Comparator, replica_set: ReplicaSet) -> None:
        self._comparator = comparator
        self._replica_set = replica_set
        self._spec = spec = comparator.context.spec
        self._layout = spec.layout
        self._machines = spec.machine_indexes.get("server", [0] * len(spec.server_names))

    async def check_files(self, file_indexes: list[int], generation: Generation) -> None:
        """Report the defects that two consecutive inspections agree on."""
        comparator = self._comparator
        start_seconds = comparator.faults.get_time()
        first = await self._inspect_files(file_indexes)
        findings = []
        for file_index, statuses in first.items():
            findings += self._find_long_files(file_index, statuses)
            findings += await self._find_shared_files(file_index, statuses, generation)
        if not findings:
            return
        is_confirmed = await self._inspect_files(file_indexes) == first
        if not is_confirmed:
            raise DisturbedError("a replica file changed its size or inode during the comparison")
        if not await comparator.topology.is_undisturbed(self._replica_set, start_seconds):
            raise DisturbedError("a fault or a placement change overlapped the comparison")
        await comparator.reporter.report_findings(findings)

    async def _inspect_files(self, file_indexes: list[int]) -> dict[int, _Statuses]:
        servers = self._replica_set.servers
        shares_machine = len({self._machines[server] for server in servers}) < len(servers)
        replies = await self._comparator.create_group(self._replica_set).call_all(
            protocol.INSPECT_FILES, FilesRequest(file_indexes, shares_machine)
        )
        statuses: dict[int, _Statuses] = defaultdict(dict)
        for server, reply in zip(servers, replies, strict=True):
            for status in reply:
                statuses[status.file_index][server] = status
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
            kind = FindingKind.REPLICA_MISMATCH
            if content < 0:
                kind = DEFECT_KINDS[get_defect(content)]
            sectors = describe_sectors(data, layout, address)
            replicas = [
                ReplicaEvidence(
                    server=self._spec.server_names[server],
                    state="wrong",
                    found_stamps=sectors,
                    error=f"the file has {excess.file_size:,} bytes",
                )
                for server in servers
                if (excess := statuses[server].excess)
            ]
            problem = f"is longer than file_size = {layout.file_size:,}, where no write was issued"
            finding = self._create_finding(kind, address, content, replicas, problem)
            finding.found_bytes, finding.found_stamps = data, sectors
            findings.append(finding)
        return findings

    async def _find_shared_files(
        self, file_index: int, statuses: _Statuses, generation: Generation
    ) -> list[Finding]:
        """Return at most one finding, on the replica set's first block of the file."""
        owners: dict[tuple[int, tuple[int, int]], list[int]] = defaultdict(list)
        for server, status in statuses.items():
            if status.identity:
                owners[self._machines[server], status.identity].append(server)
        replicas = [
            ReplicaEvidence(
                server=self._spec.server_names[server],
                state="missing",
                error=f"the file is inode {inode} of device {device}, which another server has too",
            )
            for (_, (device, inode)), servers in owners.items()
            if len(servers) > 1
            for server in servers
        ]
        if not replicas:
            return []
        scope = self._replica_set.scope.clip(make_address(file_index, 0))
        addresses = scope.units.intersect(scope.ranges, 1).starts
        history = await self._comparator.judges.get_history(addresses, generation, generation)
        problem = "is one file under several names, and not a copy on each server"
        finding = self._create_finding(
            FindingKind.MISSING_REPLICA, int(addresses[0]), MISSING, replicas, problem
        )
        stamps = history.states.get_stamps(0)[:_MAX_EXPECTED_STAMPS]
        finding.expected_stamps = [Stamp(*split_stamp(stamp)) for stamp in stamps]
        return [finding]

    def _create_finding(
        self,
        kind: FindingKind,
        address: int,
        content: int,
        replicas: list[ReplicaEvidence],
        problem: str,
    ) -> Finding:
        file_index, block = split_address(address)
        path, faults = self._layout.get_path(file_index), self._comparator.faults
        names = ", ".join(replica.server for replica in replicas)
        return Finding(
            kind=kind,
            file=path,
            block=block,
            expected_stamps=[],
            found_bytes=b"",
            found_stamps=[],
            replicas=replicas,
            summary=f"After the heal window, {path} on {names} {problem}.",
            source="audit",
            fault_location="stored_bytes",
            faults=select_faults(faults.get_events(), self._replica_set.servers),
            seconds=faults.get_time(),
            address=address,
            content=content,
        )
