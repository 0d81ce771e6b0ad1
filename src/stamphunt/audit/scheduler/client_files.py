"""Checks through every client route that every file exists and has its size."""

import asyncio

import numpy as np

from stamphunt.audit.extent_map import ExtentMap
from stamphunt.audit.protocol import ScanOptions
from stamphunt.audit.scheduler.sweep import RETRY_SECONDS, SweepServices
from stamphunt.audit.scope import ALL_UNITS, Ranges
from stamphunt.audit.worker.sources import SourceError, SourceGroup
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.placement_client import LocatedExtent

_FILES_PER_STEP = 256
_SCAN_OPTIONS = ScanOptions(may_end_early=True, checks_file_sizes=True)
_ALL_EXTENTS = ExtentMap(ALL_UNITS, [LocatedExtent(())])


class ClientFileCheck:
    def __init__(self, services: SweepServices) -> None:
        self._services = services
        self._environment = services.environment
        self._spec = services.environment.context.spec
        self.problems: dict[int, str] = {}  # why the check of a route does not advance

    async def run(self) -> None:
        await gather_results(map(self._check_route, range(self._environment.route_count)))

    async def _check_route(self, client_index: int) -> None:
        """Read the last block of each file. A host that is down has no view to check."""
        layout = self._spec.layout
        addresses = Ranges.from_files(layout, layout.file_blocks).ends - 1
        while len(addresses) and not self._is_host_down(client_index):
            try:
                checked = await self._check_files(client_index, addresses[:_FILES_PER_STEP])
            except SourceError as error:
                problem = str(error)
            else:
                if len(checked):
                    addresses = np.setdiff1d(addresses, checked, True)
                    self._services.deadline.note_progress()
                    continue
                path = layout.get_path(int(addresses[0]) >> FILE_SHIFT)
                problem = f"client {client_index} cannot read the last block of {path}"
            if self._services.unreadable.has_proven_loss:
                break
            self.problems[client_index] = f"file sizes were not checked: {problem}"
            await asyncio.sleep(RETRY_SECONDS)
        self.problems.pop(client_index, None)

    def _is_host_down(self, client_index: int) -> bool:
        host = client_index % self._spec.get_node_count("client")
        events = self._environment.faults.health.get_open_events()
        return any((event.role, event.index) == ("client", host) for event in events)

    async def _check_files(self, client_index: int, addresses: Int64Array) -> Int64Array:
        """Return those of `addresses` whose file has been checked."""
        environment = self._environment
        group = SourceGroup(
            environment.context, environment.plan_sources(_ALL_EXTENTS, client_index)
        )
        end = await group.scan_ranges(Ranges(addresses, addresses + 1), _SCAN_OPTIONS)
        addresses = addresses[addresses < end]
        found = await group.take_contents(addresses, end)
        await environment.reporter.report_file_defects(client_index, found.file_defects)
        checked: Int64Array = addresses[found.contents[0] != UNREADABLE]
        return checked
