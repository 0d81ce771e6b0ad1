"""What the log of the scripted files says. Each entry can be judged without the others."""

from enum import StrEnum

from msgspec import Struct

from stamphunt.judge.files.identity import ScriptId


class QueryKind(StrEnum):
    READ = "read"
    OWN_READ = "own_read"  # a step of the script, through its open file
    STAT = "stat"
    LIST = "list"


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


class SyncWindow(Struct, frozen=True, array_like=True):
    first_step: int  # the first that the sync covers
    span: TimeSpan  # from its issue to the end of the sync


class ScriptOutcome(StrEnum):
    RUNNING = "running"  # any further step may be issued, also if its writer has died since
    FINISHED = "finished"
    REFUSED = "refused"  # the next step met a full disk
    UNSUPPORTED = "unsupported"  # the store does not implement the next step
    FAILED = "failed"  # the next step got another error, or timed out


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


class EntryBatch(Struct, array_like=True, tag=0):
    host_index: int
    writer: int  # a host's later process has a larger one
    sequence: int
    entries: list[ScriptEntry]


class FaultSpans(Struct, array_like=True, tag=1):
    """What the faults of one load mean for the rule."""

    continuation_index: int = 0
    losses: list[TimeSpan] = []  # when unsynced steps may have been lost
    outages: list[TimeSpan] = []  # when any fault or its heal window lasted


LogMessage = EntryBatch | FaultSpans
