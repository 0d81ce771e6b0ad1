"""Reads the files of one script on every replica and through a client, and judges the answers."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from stamphunt.audit.timeouts import get_read_timeout
from stamphunt.judge.files.bounds import get_final_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    FaultSpans,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptOutcome,
)
from stamphunt.judge.files.final_state import (
    FileAnswers,
    judge_copies,
    judge_read_back,
    needs_copies,
)
from stamphunt.judge.files.observations import IllegalAnswer
from stamphunt.judge.files.protocol import (
    LOCATE_FILES,
    QUERY_COPIES,
    QUERY_FILES,
    ClientQueries,
    CopyQueries,
    FileQueryError,
)
from stamphunt.judge.files.script import Script
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scripted_files import FileLocation
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.protocol import PAGE_SIZE
from stamphunt.targets.registry import load_adapter
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.transport.method import Method, Request, Response, RpcError

_ROUTE_ATTEMPT_COUNT = 2
_HOST_BACKOFF_SECONDS = 10.0


@dataclass
class ScriptInspection:
    # By name and server: what is wrong with the copy, or None. A failed read has no item.
    copies: dict[str, dict[int, IllegalAnswer | None]] = field(default_factory=dict)
    locations: dict[str, FileLocation] = field(default_factory=dict)
    read_back: list[IllegalAnswer] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    def list_illegal_answers(self) -> list[IllegalAnswer]:
        answers = (item for by_server in self.copies.values() for item in by_server.values())
        return [*filter(None, answers), *self.read_back]

    def is_clean(self) -> bool:
        return not self.errors and not self.list_illegal_answers()

    def count_copies(self) -> int:
        return sum(map(len, self.copies.values()))

    def list_servers(self) -> list[int]:
        return sorted({server for item in self.locations.values() for server in item.servers})


class ScriptInspector:
    def __init__(self, context: NodeContext) -> None:
        scenario = context.spec.scenario
        self._spec = context.spec
        self._network = context.network
        self._timeout = get_read_timeout(context.spec)
        self._host_count = scenario.workload.host_count
        self._route_count = load_adapter(scenario.target.adapter).get_distinct_client_count(
            scenario
        )
        self._failure_times: dict[int, float] = {}  # by host
        self.registry = ServerRegistry(context)

    async def inspect_script(self, entry: ScriptEntry, faults: FaultSpans) -> ScriptInspection:
        """A client's access can repair a replica, so it follows only if no replica is wrong."""
        inspection = await self.inspect_copies(entry, faults)
        if inspection.list_illegal_answers():
            return inspection
        content = ScriptContent(self._spec.layout.run_id, entry.script_id)
        script = content.script
        queries = [item for name in script.list_names() for item in _list_queries(script, name)]
        directories = ["", *script.list_names(is_directory=True)]
        queries += [FileQuery(QueryKind.LIST, name) for name in directories]
        try:
            client_index, answers = await self._call_client(
                entry,
                QUERY_FILES,
                lambda index: ClientQueries(entry.script_id, index, queries, self._timeout),
            )
        except RpcError as error:
            inspection.errors.append(f"the read-back failed: {error}")
        else:
            bounds = get_final_bounds(script, entry, self._spec.contract, faults)
            by_query = dict(zip(queries, answers, strict=True))
            inspection.read_back = judge_read_back(content, bounds, by_query, client_index)
        return inspection

    async def inspect_copies(self, entry: ScriptEntry, faults: FaultSpans) -> ScriptInspection:
        inspection, layout = ScriptInspection(), self._spec.layout
        if not self._spec.contract.compare_replicas or not self._spec.server_names:
            return inspection
        content = ScriptContent(layout.run_id, entry.script_id)
        names = content.script.list_names()
        paths = [entry.script_id.get_path(layout, name) for name in names]
        try:
            _, locations = await self._call_client(entry, LOCATE_FILES, lambda _: paths)
            await self.registry.load_indexes(
                [s for item in locations if item for s in item.servers]
            )
        except (RpcError, MetadataUnavailableError) as error:
            inspection.errors.append(f"the placement query failed: {error}")
            return inspection
        inspection.locations = {
            name: item for name, item in zip(names, locations, strict=True) if item
        }
        answers: dict[str, dict[int, FileAnswers]] = defaultdict(lambda: defaultdict(dict))

        async def read_server(server: int) -> None:
            try:
                copies = await self._read_copies(content, entry, inspection.locations, server)
            except RpcError as error:
                inspection.errors.append(f"{self.registry.get_name(server)} failed: {error}")
                return
            for query, answer in copies.items():
                answers[query.name][server][query] = answer

        await asyncio.gather(*map(read_server, inspection.list_servers()))
        contract = self._spec.contract
        bounds = get_final_bounds(content.script, entry, contract, faults)
        for name, location in inspection.locations.items():
            if name in answers:
                copies = judge_copies(
                    content, bounds, location, answers[name], contract.replica_count
                )
                inspection.copies[name] = copies
            elif not location.servers and needs_copies(content.script, bounds, name, location):
                inspection.errors.append(f"the store names no server for {name}")
        return inspection

    async def _read_copies(
        self,
        content: ScriptContent,
        entry: ScriptEntry,
        locations: dict[str, FileLocation],
        server: int,
    ) -> FileAnswers:
        """An extent has no size of its own, so it is read only up to a finished file's size."""
        final_state, queries, keys = content.script.states[-1], [], {}
        for name, location in locations.items():
            if server not in location.servers:
                continue
            if not location.key:
                queries += _list_queries(content.script, name)
            elif entry.outcome is ScriptOutcome.FINISHED and name in final_state.inodes:
                size = min(final_state.images[final_state.inodes[name]].size, location.extent_size)
                queries += [FileQuery(QueryKind.READ, name, 0, size)] if size else []
                keys[name] = location.key
        if not queries:
            return {}
        if (scanner_index := self.registry.get_scanner_index(server)) is None:
            raise FileQueryError("no scanner runs on its machine")
        request = CopyQueries(entry.script_id, server, queries, keys)
        scanner = ProcessKind.SCANNER.get_name(scanner_index)
        answers = await self._network.call(scanner, QUERY_COPIES, request, self._timeout)
        return dict(zip(queries, answers, strict=True))

    async def _call_client(
        self,
        entry: ScriptEntry,
        method: Method[Request, Response],
        make_request: Callable[[int], Request],
    ) -> tuple[int, Response]:
        """Prefer another route than the writer's, on a host that has not just failed."""
        recent_time = time.monotonic() - _HOST_BACKOFF_SECONDS
        failed_hosts = {host for host, at in self._failure_times.items() if at > recent_time}
        routes = [
            (entry.client_index + 1 + n) % self._route_count for n in range(self._route_count)
        ]
        routes.sort(key=lambda index: index % self._host_count in failed_hosts)
        for client_index in routes[:_ROUTE_ATTEMPT_COUNT]:
            name = ProcessKind.FILES.get_name(host := client_index % self._host_count)
            try:
                request = make_request(client_index)
                return client_index, await self._network.call(name, method, request, self._timeout)
            except RpcError as error:
                self._failure_times[host], last_error = time.monotonic(), error
        raise last_error


def _list_queries(script: Script, name: str) -> list[FileQuery]:
    length = script.get_max_size() + PAGE_SIZE
    return [FileQuery(QueryKind.READ, name, 0, length), FileQuery(QueryKind.STAT, name)]
