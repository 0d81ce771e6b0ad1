"""Reads the files of one script on every replica, or through a client, and judges the answers."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct, msgpack
from xxhash import xxh3_64_intdigest

from stamphunt.audit.timeouts import get_read_timeout
from stamphunt.judge.files.bounds import get_final_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FaultSpans, FileQuery, QueryKind, ScriptEntry
from stamphunt.judge.files.fault_scope import lacks_copies
from stamphunt.judge.files.final_state import (
    FileAnswers,
    find_shared_copies,
    has_only_zeros,
    judge_copies,
    judge_excess,
    judge_stored_sizes,
    judge_under_replication,
    list_client_queries,
    list_copy_queries,
    list_excess_queries,
    list_excess_searches,
    list_hole_queries,
    needs_copies,
)
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import SHARED_LISTING, IllegalAnswer, select_own_names
from stamphunt.judge.files.protocol import (
    LOCATE_FILES,
    QUERY_COPIES,
    QUERY_FILES,
    ClientAnswers,
    ClientQueries,
    CopyQueries,
    CopyQuery,
    FileQueryError,
)
from stamphunt.judge.files.rule import StepBounds
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.layout import Layout
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.registry import load_adapter
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import Method, Request, Response, RpcError

UNLISTED_SERVER = -1  # stands for the copies that an extent lacks

_ROUTE_ATTEMPT_COUNT = 2
_HOST_BACKOFF_SECONDS = 10.0
_REPLY_MARGIN_SECONDS = 2.0  # beyond the timeout of the store's calls


class FileExtent(NamedTuple):
    name: str
    offset: int


@dataclass
class ScriptInspection:
    locations: dict[FileExtent, FileLocation] = field(default_factory=dict)
    # By extent and server: what is wrong with the copy. A failed read has no item.
    copies: dict[tuple[FileExtent, int], list[IllegalAnswer]] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)
    unplaced_name: str = ""  # of a file with synced bytes, for which the store names no server
    # How many copies each extent with an item for UNLISTED_SERVER lacks.
    unlisted_counts: dict[FileExtent, int] = field(default_factory=dict)

    def is_clean(self) -> bool:
        return not (self.errors or self.unplaced_name or any(self.copies.values()))

    def list_servers(self) -> set[int]:
        return {server for location in self.locations.values() for server in location.servers}

    def list_corrupt_extents(self) -> list[FileExtent]:
        """Return the extents of which a copy has bytes that no step wrote."""
        return [
            extent
            for (extent, _), answers in self.copies.items()
            if any(answer.violation.has_unknown_bytes for answer in answers)
        ]

    def select_similar(self, illegal: IllegalAnswer) -> "ScriptInspection":
        """Keep the answers with the extent and the kind of `illegal`, which is one of `copies`."""
        extents = {extent for (extent, _), items in self.copies.items() if illegal in items}
        copies = {
            key: [item for item in items if item.violation.kind is illegal.violation.kind]
            for key, items in self.copies.items()
            if key[0] in extents
        }
        return replace(self, copies=copies)

    def select_explaining(self, illegal: IllegalAnswer) -> "ScriptInspection":
        """Keep the answers that are wrong in the same way as `illegal`, a client's answer."""
        get_key = attrgetter("violation.name", "violation.kind", "violation.start")
        copies = {
            key: [item for item in items if get_key(item) == get_key(illegal)]
            for key, items in self.copies.items()
        }
        return replace(self, copies=copies)

    def compute_digests(self, script_id: ScriptId) -> set[int]:
        """Return a digest of each illegal answer.

        Equal answers of several copies are numbered, so a copy keeps its digests when it moves.
        """
        counts = Counter[bytes]()
        for (extent, server), items in self.copies.items():
            count = self.unlisted_counts[extent] if server == UNLISTED_SERVER else 1
            counts.update(dict.fromkeys(map(_encode_answer, items), count))
        return {
            _compute_digest(script_id, data, number)
            for data, count in counts.items()
            for number in range(count)
        }

    def find_extent(self, name: str, offset: int) -> FileExtent | None:
        extents = (item for item in self.locations if item.name == name and item.offset <= offset)
        return max(extents, default=None)


class SuspectScript(Struct, array_like=True):
    entry: ScriptEntry
    corrupt_extents: list[FileExtent]


class ScriptReadBack(Struct, array_like=True):
    entry: ScriptEntry
    client_index: int
    reply: ClientAnswers  # to `list_client_queries`


class SharedListings:
    def __init__(self, layout: Layout, entries: list[ScriptEntry]) -> None:
        self.calls: dict[tuple[str, int], asyncio.Task[ClientAnswers]] = {}  # by directory, client
        self.entries: defaultdict[str, list[ScriptEntry]] = defaultdict(list)  # by directory
        for entry in entries:
            self.entries[entry.script_id.get_path(layout)].append(entry)


class ScriptInspector:
    def __init__(self, context: NodeContext) -> None:
        scenario = context.spec.scenario
        self._spec = context.spec
        self._network = context.network
        self._read_timeout = get_read_timeout(context.spec)
        self._timeout = self._read_timeout + _REPLY_MARGIN_SECONDS
        self._host_count = scenario.workload.host_count
        self._failure_times: dict[int, float] = {}  # by host
        adapter = load_adapter(scenario.target.adapter)
        self._has_plain_extents = (
            issubclass(adapter, ExtentTarget) and adapter.has_plain_extent_files
        )
        self.route_count = adapter.get_distinct_client_count(scenario)
        self.registry = ServerRegistry(context)

    async def read_back_script(
        self, entry: ScriptEntry, listings: SharedListings
    ) -> ScriptReadBack:
        """The scripts of a directory share one listing per route, so all its names are judged."""
        queries = self._list_queries(entry)[:-1]
        try:
            client_index, reply = await self._call_any_client(
                entry,
                QUERY_FILES,
                lambda index: ClientQueries(entry, index, queries, self._read_timeout),
            )
        except RpcError as error:
            return ScriptReadBack(entry, entry.client_index, ClientAnswers([], repr(error)))
        if not reply.error:
            key = entry.script_id.get_path(self._spec.layout), client_index
            if key not in listings.calls:
                call = self._list_directory(listings.entries[key[0]], client_index)
                listings.calls[key] = asyncio.create_task(call)
            listing = await listings.calls[key]
            reply.answers += [select_own_names(entry, SHARED_LISTING, a) for a in listing.answers]
            reply.error = listing.error
        if reply.error:
            self._failure_times[client_index % self._host_count] = time.monotonic()
        return ScriptReadBack(entry, client_index, reply)

    async def read_through_route(self, entry: ScriptEntry, client_index: int) -> ScriptReadBack:
        """Raises RpcError if the client's host does not answer."""
        request = ClientQueries(entry, client_index, self._list_queries(entry), self._read_timeout)
        reply = await self._call_client(client_index, QUERY_FILES, request)
        reply.answers = list(map(partial(select_own_names, entry), request.queries, reply.answers))
        return ScriptReadBack(entry, client_index, reply)

    async def locate_files(self, entry: ScriptEntry) -> ScriptInspection:
        if not self._spec.server_names:
            return ScriptInspection()
        try:
            _, found = await self._call_any_client(entry, LOCATE_FILES, lambda _: entry.script_id)
            await self.registry.load_indexes([s for _, item in found for s in item.servers])
        except (RpcError, MetadataUnavailableError) as error:
            return ScriptInspection(errors=[f"the placement query failed: {error}"])
        return ScriptInspection({FileExtent(name, item.offset): item for name, item in found})

    async def inspect_copies(
        self, entry: ScriptEntry, faults: FaultSpans, is_cached: bool = False
    ) -> ScriptInspection:
        contract = self._spec.get_script_contract(entry.continuation_index)
        if not contract.compare_replicas:
            return ScriptInspection()
        inspection = await self.locate_files(entry)
        content = ScriptContent(self._spec.layout.run_id, entry.script_id)
        script, bounds = content.script, get_final_bounds(content.script, entry, contract, faults)
        locations = inspection.locations.items()
        searches = {
            extent: [] if is_cached else list_hole_queries(script, extent.name, location)
            for extent, location in locations
        }
        excess_queries: dict[FileExtent, list[FileQuery]] = {
            extent: [] for extent, location in locations if location.key and self._has_plain_extents
        }
        for extent in () if is_cached else excess_queries:
            searches[extent] += list_excess_searches(
                script, extent.name, inspection.locations[extent]
            )
        results = await self._query_copies(entry, inspection, searches, is_cached)
        extent_queries = {}
        for extent, location in locations:
            offsets = {item.size for copy in results[extent].values() for item in copy.values()}
            extent_queries[extent] = list_copy_queries(
                script, bounds, extent.name, location, offsets - {0}
            )
            if extent in excess_queries:
                excess_queries[extent] = list_excess_queries(
                    script, bounds, extent.name, location, offsets - {0}
                )
        reads = {
            extent: head + tail + excess_queries.get(extent, [])
            for extent, (head, tail) in extent_queries.items()
        }
        size_queries = {
            extent: FileQuery(QueryKind.STAT, extent.name, extent.offset)
            for extent, location in locations
            if location.key
        }
        for extent, query in size_queries.items():
            reads[extent].append(query)
        answers = await self._query_copies(entry, inspection, reads, is_cached)
        shared_copies = {
            extent: self._find_shared_copies(bounds, extent, copies)
            for extent, copies in answers.items()
        }
        for extent, query in size_queries.items():
            sizes = {server: copy.pop(query) for server, copy in answers[extent].items()}
            for server, item in judge_stored_sizes(content, bounds, query, sizes).items():
                inspection.copies[extent, server] = [item]
        keyed = (answers[extent] for extent, item in inspection.locations.items() if item.key)
        if any(has_only_zeros(copy) for copies in keyed for copy in copies.values()):
            # An extent that is away reads as zeros too, and that may hide its damage.
            current = await self.locate_files(entry)
            if current.locations != inspection.locations:
                inspection.errors += current.errors or ["an extent moved while it was read"]
        for extent, location in inspection.locations.items():
            for part, is_tail in zip(extent_queries[extent], (False, True), strict=True):
                parts = {key: {q: copy[q] for q in part} for key, copy in answers[extent].items()}
                for server, items in judge_copies(content, bounds, parts, is_tail).items():
                    inspection.copies.setdefault((extent, server), []).extend(items)
            for query in excess_queries.get(extent, []):
                replies = {server: copy[query] for server, copy in answers[extent].items()}
                for server, item in judge_excess(content, bounds, query, replies).items():
                    # One finding per copy is enough. That of a tail may still be dismissed.
                    if all(other.is_tail for other in inspection.copies[extent, server]):
                        inspection.copies[extent, server].append(item)
            for server, item in shared_copies.get(extent, {}).items():
                inspection.copies[extent, server].append(item)
            if lacks_copies(location, contract.replica_count):
                name, copies = extent.name, answers[extent].values()
                if illegal := judge_under_replication(script, bounds, name, location, copies):
                    inspection.copies[extent, UNLISTED_SERVER] = [illegal]
                    count = contract.replica_count - len(set(location.servers))
                    inspection.unlisted_counts[extent] = max(count, 1)
            elif not location.servers and needs_copies(script, bounds, extent.name, location):
                inspection.unplaced_name = extent.name
        return inspection

    def _find_shared_copies(
        self, bounds: StepBounds, extent: FileExtent, copies: dict[int, FileAnswers]
    ) -> dict[int, IllegalAnswer]:
        stats = {
            server: answer
            for server, copy in copies.items()
            for query, answer in copy.items()
            if query.kind is QueryKind.STAT
        }
        machines = {server: self._get_machine(server) for server in stats}
        query = FileQuery(QueryKind.STAT, extent.name, extent.offset)
        return find_shared_copies(bounds, query, stats, machines)

    def _get_machine(self, server: int) -> int:
        machines = self._spec.machine_indexes.get("server")
        return machines[self.registry.get_scanner_index(server) or 0] if machines else 0

    async def _query_copies(
        self,
        entry: ScriptEntry,
        inspection: ScriptInspection,
        extent_queries: dict[FileExtent, list[FileQuery]],
        is_cached: bool,
    ) -> dict[FileExtent, dict[int, FileAnswers]]:
        """Return the answers by extent and server, and add the failures to `inspection`."""
        queries: dict[int, list[CopyQuery]] = defaultdict(list)  # by server
        for extent, location in inspection.locations.items():
            for query in extent_queries[extent]:
                for server in set(location.servers):
                    queries[server].append(CopyQuery(query, location.key, extent.offset))
        answers: dict[FileExtent, dict[int, FileAnswers]] = defaultdict(lambda: defaultdict(dict))

        async def read_server(server: int) -> None:
            request = CopyQueries(entry.script_id, server, queries[server], is_cached)
            try:
                if (scanner_index := self.registry.get_scanner_index(server)) is None:
                    raise FileQueryError("no scanner runs on its machine")
                scanner = ProcessKind.SCANNER.get_name(scanner_index)
                found = await self._network.call(scanner, QUERY_COPIES, request, self._timeout)
            except RpcError as error:
                inspection.errors.append(f"{self.registry.get_name(server)} failed: {error}")
                return
            for item, answer in zip(request.queries, found, strict=True):
                answers[FileExtent(item.query.name, item.extent_offset)][server][item.query] = (
                    answer
                )

        await asyncio.gather(*map(read_server, queries))
        return answers

    async def query_size(self, entry: ScriptEntry, name: str) -> int:
        """Raises RpcError. The call may repair the copies of the script."""
        queries, timeout = [FileQuery(QueryKind.STAT, name)], self._read_timeout
        _, reply = await self._call_any_client(
            entry,
            QUERY_FILES,
            lambda index: ClientQueries(entry, index, queries, timeout, is_read_back=False),
        )
        if reply.error:
            raise FileQueryError(reply.error)
        return reply.answers[0].size

    def _list_queries(self, entry: ScriptEntry) -> list[FileQuery]:
        return list_client_queries(generate_script(self._spec.layout.run_id, entry.script_id))

    async def _list_directory(self, entries: list[ScriptEntry], client_index: int) -> ClientAnswers:
        request = ClientQueries(
            entries[0], client_index, [SHARED_LISTING], self._read_timeout, entries
        )
        try:
            return await self._call_client(client_index, QUERY_FILES, request)
        except RpcError as error:
            return ClientAnswers([], repr(error))

    async def _call_client(
        self, client_index: int, method: Method[Request, Response], request: Request
    ) -> Response:
        name = ProcessKind.FILES.get_name(client_index % self._host_count)
        return await self._network.call(name, method, request, self._timeout)

    async def _call_any_client(
        self,
        entry: ScriptEntry,
        method: Method[Request, Response],
        make_request: Callable[[int], Request],
    ) -> tuple[int, Response]:
        """Prefer another route than the writer's, on a host that has not just failed.

        Each attempt at a lost host takes a timeout, so the backoff grows with the number of hosts.
        """
        recent_time = time.monotonic() - _HOST_BACKOFF_SECONDS * len(self._failure_times)
        failed_hosts = {host for host, at in self._failure_times.items() if at > recent_time}
        routes = [(entry.client_index + 1 + n) % self.route_count for n in range(self.route_count)]
        routes.sort(key=lambda index: index % self._host_count in failed_hosts)
        for index in routes[:_ROUTE_ATTEMPT_COUNT]:
            try:
                return index, await self._call_client(index, method, make_request(index))
            except RpcError as error:
                self._failure_times[index % self._host_count], last_error = time.monotonic(), error
        raise last_error


def compute_answer_digest(script_id: ScriptId, illegal: IllegalAnswer) -> int:
    """It equals the digest of the first copy that gives the same answer."""
    return _compute_digest(script_id, _encode_answer(illegal), 0)


def _compute_digest(script_id: ScriptId, encoded_answer: bytes, copy_number: int) -> int:
    return xxh3_64_intdigest(msgpack.encode((script_id, encoded_answer, copy_number)))


def _encode_answer(illegal: IllegalAnswer) -> bytes:
    """Omit what can depend on the server. Manifests store digests of this encoding."""
    query, answer = illegal.query, illegal.answer
    content = answer.byte_count, answer.pieces, answer.truncated_digest
    metadata = answer.exists, answer.size, sorted(answer.names), answer.error
    return msgpack.encode((query.kind, query.name, query.offset, query.length, content, metadata))
