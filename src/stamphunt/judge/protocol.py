"""The RPC methods of a judge process, and the description of a checkpoint."""

from msgspec import Struct

from stamphunt.judge.results import BlockStates, Event, JudgeCounts, LastRead
from stamphunt.model.arrays import Int64Array
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation
from stamphunt.model.run import HISTORY_FORMAT_VERSION
from stamphunt.transport.method import Method, RemoteError


class JudgeUnavailableError(RemoteError):
    """This judge cannot answer now. The client asks another one."""


class WatermarkPendingError(RemoteError):
    """The judge waits for a watermark or a replay, as any other would. Ask it again."""


class OrderingStatus(Struct, kw_only=True):
    """Counts of blocks."""

    # Of intents whose host or writer stopped reporting. It falls again if the host returns.
    operations_without_outcome: int
    without_outcome_by_host: dict[int, int]
    # Outcomes by whether two clock exchanges that agree give their time within 100 ms.
    operations_with_narrow_bounds: int
    operations_with_wide_bounds: int
    blind_interval_histogram: Int64Array  # the widths of those bounds
    # The outcomes in the log, whether or not the judge got them. Those of probes have no times.
    load_writes_acknowledged: int = 0
    load_reads_returned: int = 0
    probe_writes_acknowledged: int = 0
    probe_reads_returned: int = 0


class ReplayedRange(Struct, array_like=True):
    """Log positions that a judge has caught up on, with the lag of the first and the last one."""

    start: int
    end: int
    first_lag_seconds: float
    last_lag_seconds: float  # an estimate


class ShardStatus(Struct, kw_only=True):
    position: int  # every event before this reference time has been judged
    log_position: int  # of the next record to read
    lag_seconds: float  # without the time spent waiting for watermarks
    lag_histogram: Int64Array  # weighted by records
    counts: JudgeCounts
    history_lost: bool
    unsettled_writers: Int64Array
    ordering: OrderingStatus
    # Recent ones. The judge leaves them out of `lag_histogram`, and `HistoryClient` adds them.
    replayed_ranges: list[ReplayedRange] = []
    judged_log_position: int = 0  # `log_position`, without a chunk that is being judged


class EventRequest(Struct):
    shard: int
    position: int  # of the first event to return
    min_position: int  # answer only once the judge has reached this
    notes_only: bool
    wait_seconds: float  # for an event, if there is none
    skip_count: int = 0  # events at `position` that the caller has


class EventBatch(Struct):
    events: list[Event]  # ascending
    next_position: int  # to request next
    complete_position: int  # no event before this is left
    next_skip_count: int = 0  # not 0 if `events` ends with a part of the events of one position


class OperationQuery(Struct, array_like=True):
    """A wrong content of a block, for `find_decisive_operations`."""

    address: int
    content: int
    stamps: list[int]  # the other contents whose writes are needed
    position: int  # of the observation; later operations decide nothing
    reader: int = 0  # as in Violation
    log_position: int = -1


class DecisiveOperations(Struct):
    operation_lists: list[list[Operation]]
    list_indexes: list[int]  # by query; queries with equal operations share a list


class StoredFile(Struct, frozen=True, array_like=True):
    """An immutable file, which is stored under its digest."""

    digest: str
    size: int


class RangeFile(Struct, frozen=True, array_like=True):
    """A file about the events at positions [start, end), or the records at those log positions."""

    file: StoredFile
    start: int
    end: int
    entry_count: int


class RuleSnapshot(Struct, frozen=True):
    """The state of a shard's judge, stage and heal rule, from which a replay can start."""

    log_position: int
    watermark: int  # of the stage
    judge_files: list[tuple[str, StoredFile]]  # with the names that the judge gave them
    ordering_file: StoredFile | None
    heal_file: StoredFile | None

    def get_files(self) -> list[StoredFile]:
        files = (file for _, file in self.judge_files)
        return [*files, *filter(None, [self.ordering_file, self.heal_file])]


class Checkpoint(Struct, kw_only=True):
    """Everything that a judge derives from the records of one shard before `position`."""

    format_version: int = HISTORY_FORMAT_VERSION
    run_id: int
    shard: int
    position: int  # in the log
    history_lost: bool
    judge_files: list[tuple[str, StoredFile]]  # with the names that the judge gave them
    event_files: list[RangeFile]
    index_files: list[RangeFile]
    lag_histogram: list[int]
    ordering_file: StoredFile | None = None  # None in format 1
    heal_file: StoredFile | None = None  # None before format 3
    # Only a running judge needs these two. `replay_file` is None before the first replay.
    replay_file: StoredFile | None = None
    earlier_snapshots: list[RuleSnapshot] = []

    def get_snapshot(self) -> RuleSnapshot:
        """Its `watermark` is not set."""
        return RuleSnapshot(self.position, 0, self.judge_files, self.ordering_file, self.heal_file)

    def get_files(self) -> list[StoredFile]:
        snapshots = self.get_snapshot(), *self.earlier_snapshots
        files = [file for snapshot in snapshots for file in snapshot.get_files()]
        files += [item.file for item in (*self.event_files, *self.index_files)]
        return list(dict.fromkeys(filter(None, [*files, self.replay_file])))


PING: Method[None, None] = Method("judge.ping", None, None)
# (shard, min_position)
GET_STATUS: Method[tuple[int, int], ShardStatus] = Method(
    "judge.get_status", tuple[int, int], ShardStatus
)
# (shard, min_position, addresses)
GET_BLOCK_STATES: Method[tuple[int, int, Int64Array], BlockStates] = Method(
    "judge.get_block_states", tuple[int, int, Int64Array], BlockStates
)
# (shard, min_position, start). The reply is that of `Judge.scan_last_reads`.
SCAN_LAST_READS: Method[tuple[int, int, int], tuple[list[LastRead], int | None]] = Method(
    "judge.scan_last_reads", tuple[int, int, int], tuple[list[LastRead], int | None]
)
# (shard, changed_since, limit). The reply has the first addresses, as `Judge.scan_addresses`.
LIST_CHANGED_BLOCKS: Method[tuple[int, int, int], Int64Array] = Method(
    "judge.list_changed_blocks", tuple[int, int, int], Int64Array
)
# (address, min_position, stamps, near_position)
GET_OPERATIONS: Method[tuple[int, int, list[int], int], list[Operation]] = Method(
    "judge.get_operations", tuple[int, int, list[int], int], list[Operation]
)
# (shard, min_position, queries)
GET_DECISIVE_OPERATIONS: Method[tuple[int, int, list[OperationQuery]], DecisiveOperations] = Method(
    "judge.get_decisive_operations", tuple[int, int, list[OperationQuery]], DecisiveOperations
)
# (address, min_position, stamp). The reply is that of `OperationFinder.find_writes_since`.
GET_WRITES_SINCE: Method[tuple[int, int, int], list[Operation]] = Method(
    "judge.get_writes_since", tuple[int, int, int], list[Operation]
)
# (address, min_position)
EXPLAIN_BLOCK: Method[tuple[int, int], BlockExplanation] = Method(
    "judge.explain_block", tuple[int, int], BlockExplanation
)
GET_EVENTS: Method[EventRequest, EventBatch] = Method("judge.get_events", EventRequest, EventBatch)
# (shard, min_position). The judge keeps the checkpoint's files until the next call.
EXPORT_CHECKPOINT: Method[tuple[int, int], Checkpoint] = Method(
    "judge.export_checkpoint", tuple[int, int], Checkpoint
)
# (shard, digest, offset, length)
READ_FILE: Method[tuple[int, str, int, int], bytes] = Method(
    "judge.read_file", tuple[int, str, int, int], bytes
)
