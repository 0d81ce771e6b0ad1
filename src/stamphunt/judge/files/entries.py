"""What the log of the scripted files says. Each entry can be judged without the others."""

import operator
from enum import StrEnum

from msgspec import Struct, structs

from stamphunt.judge.files.identity import ScriptId

STEP_TIMEOUT_TEXT = "no reply within workload.operation_timeout"


class QueryKind(StrEnum):
    READ = "read"
    OWN_READ = "own_read"  # a step of the script, through its open file
    STAT = "stat"
    LIST = "list"
    STEP = "step"  # the last issued step, which has failed
    SEARCH = "search"  # of a copy's hole; `size` is the offset of a page that is not zeros, or 0


class FileQuery(Struct, frozen=True, array_like=True):
    kind: QueryKind
    name: str  # empty for the directory that the script shares with others
    offset: int = 0
    length: int = 0


class KnownBytes(Struct, frozen=True, array_like=True):
    """Bytes that equal what a step writes at their offset, or zeros."""

    length: int
    step_number: int


class FileAnswer(Struct, array_like=True):
    exists: bool = True
    size: int = 0  # of a `stat`
    byte_count: int = 0  # that a read returned
    pieces: list[KnownBytes | bytes] = []  # those bytes; they end early if many are unknown
    names: list[str] = []  # the script's names in a listing
    error: str = ""  # an errno's symbol, if the error is a statement about a name
    identity: tuple[int, int] | None = None  # of a copy's `stat`: see `IdentifiedReplicaFile`
    attributes: str = ""  # of a copy's `stat`: see `FileAttributeReader`
    rejection: str = ""  # of a copy's `stat`: see `ExtentValidator`
    truncated_digest: int = 0  # of all bytes of a read whose `pieces` end early


class TimeSpan(Struct, frozen=True, array_like=True):
    """Run seconds that are certain to include something."""

    begin: float
    end: float


class ScriptObservation(Struct, array_like=True):
    """The script's writer asks for it, and counts its own steps before and after."""

    query: FileQuery
    answer: FileAnswer
    client_index: int  # of the observer
    cached_count: int  # steps that had completed `metadata_cache_window` before the request
    completed_count: int  # steps that had completed before the request
    issued_count: int  # steps that had been issued when the answer arrived
    has_failed_step: bool  # by then
    span: TimeSpan  # from the oldest unsynced step, or else the request, to the answer
    requested_at: float = 0.0  # on the writer's monotonic clock
    is_during_fault: bool = False  # of any part of the store; only for the accounting
    is_read_back: bool = False  # of the final audit
    # Of a STEP that uses an open file: run seconds, not after the oldest one was opened.
    opened_seconds: float | None = None
    # The script's servers just after an answer that is illegal without faults, if they are known.
    servers: tuple[int, ...] = ()
    # Of a listing: another script's observation of the same reply is illegal without faults too.
    is_duplicate: bool = False

    @property
    def needs_audit_faults(self) -> bool:
        """Whether a fault of the final audit can excuse it. The log lacks those faults."""
        return self.is_read_back and self.query.kind is QueryKind.LIST


class SyncWindow(Struct, frozen=True, array_like=True):
    first_step: int  # the first that the sync covers
    span: TimeSpan  # from its issue to the end of the sync
    sync_step: int = 0  # 0 for the directory that the script shares with others
    synced_at: float = 0.0  # on the writer's monotonic clock
    is_during_fault: bool = False  # of any part of the store; only for the accounting
    # Of the script's extents, just afterwards. The writer asks only if servers have crashed.
    replica_sets: tuple[tuple[int, ...], ...] = ()


class ScriptOutcome(StrEnum):
    RUNNING = "running"  # any further step may be issued, also if its writer has died since
    FINISHED = "finished"
    REFUSED = "refused"  # the next step met a full disk
    UNSUPPORTED = "unsupported"  # the store does not implement the next step
    FAILED = "failed"  # the next step got another error, or timed out
    STOPPED = "stopped"  # after a late reply or an exempt sync; the next step was not issued


class ScriptEntry(Struct, array_like=True):
    """A script's progress. The first entry is the intent of all of its steps."""

    script_id: ScriptId
    client_index: int
    continuation_index: int  # of the run whose clock the spans use
    outcome: ScriptOutcome = ScriptOutcome.RUNNING
    completed_count: int = 0
    seconds: float = 0.0  # run seconds, not before the last step returned
    sync_windows: list[SyncWindow] = []
    error: str = ""
    # These two are since the script's previous entry.
    observations: list[ScriptObservation] = []
    failed_observation_count: int = 0
    first_step_seconds: float = 0.0  # run seconds, not after the first step was issued
    # Those of `failed_observation_count` that the store failed, while no name was changing.
    failed_observations: list[ScriptObservation] = []

    @property
    def begin_seconds(self) -> float:
        """Run seconds, not after the directory that the script shares with others was created."""
        return self.sync_windows[0].span.begin if self.sync_windows else self.seconds


class CallCounts(Struct, frozen=True, array_like=True):
    """The totals of the accounting, which a host counts when the calls return."""

    sync_count: int = 0
    read_count: int = 0
    fault_sync_count: int = 0
    fault_read_count: int = 0

    def __add__(self, other: "CallCounts") -> "CallCounts":
        return CallCounts(*map(operator.add, structs.astuple(self), structs.astuple(other)))


class EntryBatch(Struct, array_like=True, tag=0):
    host_index: int
    writer: int  # a host's later process has a larger one
    sequence: int
    entries: list[ScriptEntry]
    calls: CallCounts | None = None  # None in a log from before the accounting
    # Only their observations count: the script has ended, or another host runs it.
    detached_entries: list[ScriptEntry] = []


class NodeSpans(Struct, array_like=True):
    """Each list ascends, and has no overlaps."""

    crashes: list[TimeSpan] = []  # when the node may have lost unsynced steps
    faults: list[TimeSpan] = []
    outages: list[TimeSpan] = []  # the faults with their heal windows
    slowdowns: list[TimeSpan] = []  # of its disk; they are not in `faults`, since they lose no step
    contact_gaps: list[TimeSpan] = []  # the `faults` that may have concerned only the checker


class FaultSpans(Struct, array_like=True, tag=1):
    """What the faults of one load mean for the rule."""

    continuation_index: int = 0
    # These two concern every script: the crashes of the metadata service, and shared outages.
    losses: list[TimeSpan] = []
    outages: list[TimeSpan] = []
    hosts: dict[int, NodeSpans] = {}
    servers: dict[int, NodeSpans] = {}
    host_count: int = 1
    copy_count: int = 1  # of a file


LogMessage = EntryBatch | FaultSpans
