"""Spreads the read-back over the client hosts and their mounts."""

import asyncio
import itertools
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from stamphunt.audit.worker.sources import SourceError

_SCANS_PER_HOST = 2
_FAILED_HOST_PAUSE_SECONDS = 3.0


class RoutePool:
    def __init__(self, host_count: int, route_count: int) -> None:
        self.size = host_count * _SCANS_PER_HOST
        self._free_hosts: asyncio.Queue[int] = asyncio.Queue()
        for index in range(self.size):
            self._free_hosts.put_nowait(index % host_count)
        self._client_indexes = [
            itertools.cycle(range(host, max(route_count, host_count), host_count))
            for host in range(host_count)
        ]

    @asynccontextmanager
    async def reserve_route(self) -> AsyncIterator[int]:
        """Yield the index of the client whose route is to be used."""
        host = await self._free_hosts.get()
        delay = 0.0
        try:
            yield next(self._client_indexes[host])
        except SourceError:
            delay = _FAILED_HOST_PAUSE_SECONDS
            raise
        finally:
            asyncio.get_running_loop().call_later(delay, self._free_hosts.put_nowait, host)
