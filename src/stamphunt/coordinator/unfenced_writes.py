"""Tracks until when the unknown writes of the load and the closing probes can land.

Unless the store confirms fences, nobody journals any after the load. The steps of scripted files
have no fences at all.
"""

import asyncio
import math

from stamphunt.audit.timeouts import MAX_FAULT_RESTARTS, compute_landing_deadline
from stamphunt.coordinator.components import Components
from stamphunt.metadata.stored_value import StoredValue

_KEY = "audit/writer_close_times"
_CALL_DEADLINE_KEY = "audit/killed_call_deadline"


class UnfencedWrites:
    def __init__(self, components: Components) -> None:
        self._spec = components.context.spec
        self._contract = components.context.spec.contract
        self._faults = components.timeline
        self._watchdog = components.watchdog
        # By writer: run seconds after its last call.
        self._close_times = StoredValue(components.context.metadata, _KEY, dict[int, float])
        # Run seconds at which the calls of killed clients have timed out, or 0 without any.
        self._call_deadline = StoredValue(components.context.metadata, _CALL_DEADLINE_KEY, float)
        self._operation_timeout = components.context.spec.scenario.workload.operation_timeout
        self._reaper = components.reaper
        self._files = components.files

    async def record_killed_writers(self) -> None:
        """Call it before the drained clients stop, because those have no running call."""
        if self._contract.confirms_fences:
            return
        writers = await self._reaper.list_killed_writers()
        if writers and writers.difference(await self._close_times.load_value()):
            await self.record_killed_call()

    async def record_killed_call(self) -> None:
        """Give `operation_timeout` to a write whose process may have died just after issuing it."""
        if not self._contract.confirms_fences:
            await self._call_deadline.save_value(self._faults.get_time() + self._operation_timeout)

    async def load_call_deadline(self) -> float:
        """Return when the calls of killed clients have timed out, or -infinity without any."""
        return await self._call_deadline.load_value() or -math.inf

    async def record_close_times(self) -> None:
        """Call it once all writers are closed. Only the first time of each writer counts."""
        if not self._contract.confirms_fences and (writers := await self._list_writers()):
            close_times = await self._close_times.load_value()
            if not writers <= close_times.keys():
                new_times = dict.fromkeys(writers, self._faults.get_time())
                await self._close_times.save_value(new_times | close_times)

    async def compute_deadline(self) -> float:
        """Return when `late_write_window` ends for all unfenced writes; -infinity without any."""
        return max(await self._compute_block_deadline(), self._files.compute_step_deadline())

    async def _compute_block_deadline(self) -> float:
        close_times = await self._close_times.load_value()
        if not close_times or not (writers := close_times.keys() & await self._list_writers()):
            return -math.inf
        since_seconds = max(await self.load_call_deadline(), *(close_times[i] for i in writers))
        return compute_landing_deadline(self._spec, self._faults.health, since_seconds)

    async def wait_for_deadline(self) -> None:
        """Faults and stalls postpone it at most MAX_FAULT_RESTARTS times."""
        for _ in range(MAX_FAULT_RESTARTS + 1):
            await self._faults.refresh()
            if (remaining_seconds := await self.compute_deadline() - self._faults.get_time()) <= 0:
                return
            await asyncio.sleep(remaining_seconds)

    async def _list_writers(self) -> set[int]:
        await self._watchdog.refresh_shards()
        shards = self._watchdog.shards
        return {writer for shard in shards for writer in shard.unsettled_writers.tolist()}
