"""The RPC methods of a judge process, and the description of a checkpoint."""

from msgspec import Struct

from stamphunt.judge.results import BlockStates, Event, JudgeCounts
from stamphunt.model.arrays import Int64Array
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.findings import Operation
from stamphunt.model.run import FORMAT_VERSION
from stamphunt.transport.method import Method, RemoteError


class JudgeUnavailableError(RemoteError):
    """This judge cannot answer now. The client asks another one."""


class ShardStatus(Struct, kw_only=True):
    position: int  # every record before it has been judged
    committed_position: int
    lag_seconds: float
    lag_histogram: Int64Array  # weighted by records
    counts: JudgeCounts
    history_lost: bool
    unsettled_writers: Int64Array


class EventRequest(Struct):
    shard: int
    position: int  # of the first event to return
    min_position: int  # answer only once the judge has reached this
    notes_only: bool
    wait_seconds: float  # for an event, if there is none


class EventBatch(Struct):
    events: list[Event]  # ascending; never a part of the events of one position
    next_position: int  # to request next
    complete_position: int  # if this is past a GENERATION record, no event before that is left


class StoredFile(Struct, frozen=True, array_like=True):
    """An immutable file, which is stored under its digest."""

    digest: str
    size: int


class RangeFile(Struct, frozen=True, array_like=True):
    """A file about the records at positions [start, end)."""

    file: StoredFile
    start: int
    end: int
    entry_count: int


class Checkpoint(Struct, kw_only=True):
    """Everything that a judge derives from the records of one shard before `position`."""

    format_version: int = FORMAT_VERSION
    run_id: int
    shard: int
    position: int
    history_lost: bool
    judge_files: list[tuple[str, StoredFile]]  # with the names that the judge gave them
    event_files: list[RangeFile]
    index_files: list[RangeFile]
    lag_histogram: list[int]

    def get_files(self) -> list[StoredFile]:
        side_files = (item.file for item in (*self.event_files, *self.index_files))
        return list(dict.fromkeys([*(file for _, file in self.judge_files), *side_files]))


PING: Method[None, None] = Method("judge.ping", None, None)
# (shard, min_position)
GET_STATUS: Method[tuple[int, int], ShardStatus] = Method(
    "judge.get_status", tuple[int, int], ShardStatus
)
# (shard, min_position, addresses)
GET_BLOCK_STATES: Method[tuple[int, int, Int64Array], BlockStates] = Method(
    "judge.get_block_states", tuple[int, int, Int64Array], BlockStates
)
# (address, min_position, stamps, near_position)
GET_OPERATIONS: Method[tuple[int, int, list[int], int], list[Operation]] = Method(
    "judge.get_operations", tuple[int, int, list[int], int], list[Operation]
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
