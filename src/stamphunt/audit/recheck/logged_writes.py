"""Finds in a shard's log the writes that no queue gets, because no judge has that shard."""

from collections import deque

from stamphunt.audit.recheck.intake import list_addresses
from stamphunt.audit.scheduler.environment import AuditEnvironment, Generation
from stamphunt.audit.scope import NO_ADDRESSES
from stamphunt.model.arrays import Int64Array
from stamphunt.model.records import RecordKind

_MAX_RECORDS = 4096  # per call of `take_due_blocks`


class LoggedWrites:
    """For one outage. Coroutines raise HistoryLostError, and wait while the log has no leader."""

    def __init__(self, environment: AuditEnvironment, shard: int) -> None:
        self._environment = environment
        self._shard = shard
        self._log_lengths: deque[tuple[float, int]] = deque()  # with the run seconds of each
        self._log_position = 0  # the records before it have been taken or skipped

    async def record_log_length(self) -> None:
        chunk = await self._environment.judges.read_log(self._shard, 0, 0)
        self._log_lengths.append((self._environment.faults.get_time(), chunk.committed_position))

    async def take_due_blocks(self, generation: Generation) -> Int64Array:
        """Return the blocks of the latest acknowledgements before `generation`, each only once."""
        end = self._log_position
        while self._log_lengths and self._log_lengths[0][0] < generation.seconds:
            end = max(end, self._log_lengths.popleft()[1])
        start = max(self._log_position, end - _MAX_RECORDS)
        if start == end:
            return NO_ADDRESSES
        records = (await self._environment.judges.read_log(self._shard, start, end - start)).records
        self._log_position = start + len(records)
        records = records.compress(records["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value)
        return list_addresses(self._environment.context.spec.layout, records)
