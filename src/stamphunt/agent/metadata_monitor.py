"""Detects outages of etcd as one machine sees them.

A store that stamphunt runs keeps its membership there, and cannot heal without it. An outage is
therefore a fault of the machine's servers, and their heal window starts only after it.
With any store, it may also be an outage of the machine: see `coordinator/contact_gaps.py`.
"""

import asyncio
import contextlib
import math
import mmap
import secrets
import time

from stamphunt.agent.protocol import Crash
from stamphunt.metadata.machine_changes import MachineChanges
from stamphunt.metadata.store import MetadataStore, MetadataUnavailableError
from stamphunt.metadata.version_file import MetadataDamagedError
from stamphunt.runtime.context import NodeContext

_INTERVAL_SECONDS = 0.5
_MAX_SILENCE_SECONDS = 2.0
_ROLLBACK_CHECK_INTERVAL_SECONDS = 5.0


class OutageCounter:
    """Counts the gaps between etcd's answers. Forked processes see its later changes."""

    def __init__(self) -> None:
        self._incarnation = secrets.token_hex(8)
        # The time of the last answer, and the number of ended outages.
        self._state = memoryview(mmap.mmap(-1, 16)).cast("d")
        self._state[0] = math.inf

    def record_answer(self) -> None:
        self._state[1] += self._is_silent()
        self._state[0] = time.monotonic()

    def get_outages(self) -> Crash | None:
        is_down = self._is_silent()
        count = int(self._state[1]) + is_down
        return Crash(count, f"no answer for {_MAX_SILENCE_SECONDS:g} s", is_down) if count else None

    def get_contact_token(self) -> str:
        """Return `AgentReport.contact_token`."""
        return "" if self._is_silent() else f"{self._incarnation}-{self._state[1]:.0f}"

    def _is_silent(self) -> bool:
        return time.monotonic() - self._state[0] > _MAX_SILENCE_SECONDS


class MetadataMonitor(OutageCounter):
    def __init__(self, metadata: MetadataStore) -> None:
        super().__init__()
        self._metadata = metadata

    async def run(self) -> None:
        self.record_answer()  # an outage counts from here
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await self._metadata.get("ping")
                self.record_answer()
            await asyncio.sleep(_INTERVAL_SECONDS)


class RollbackMonitor:
    """Checks that etcd still has this machine's changes."""

    def __init__(self, context: NodeContext) -> None:
        self._metadata = context.metadata
        machine_name = context.spec.machine_names[context.index]
        self._changes = MachineChanges(context.machine_directory, machine_name, context.name)
        self.error = ""

    async def check_store(self) -> None:
        try:
            await self._changes.check_store(self._metadata)
        except MetadataDamagedError as error:
            self.error = str(error)

    async def run(self) -> None:
        while not self.error:
            await asyncio.sleep(_ROLLBACK_CHECK_INTERVAL_SECONDS)
            await self.check_store()
