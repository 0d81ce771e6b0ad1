"""The settings, counts and evidence of scripted files. See `docs/scripted-files.md`."""

from collections import Counter
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct, field, structs

from stamphunt.model.accounting import Accounting
from stamphunt.model.extent_state import ExtentState
from stamphunt.model.obligations import ObligationAccount
from stamphunt.model.settings import Section

# Every script also creates, reads, syncs and closes files.
BasicFileOperation = Literal[
    "append", "write", "truncate", "punch_hole", "rename", "replace", "unlink", "directory"
]
FileOperation = Literal[
    BasicFileOperation,
    "open_truncate",
    "truncate_path",
    "open_append",
    "peer_append",
    "allocate",
    "allocate_keep_size",
    "copy_range",
    "rename_open",
    "unlink_open",
    "sparse_write",
    "concurrent_append",
    "concurrent_write",
    "close_unsynced",  # only for a store whose `close` makes writes durable, or else fails
]
# These need only the methods of `FileSession` and `FileHandle`, and files of a few megabytes.
FILE_OPERATIONS: tuple[FileOperation, ...] = get_args(BasicFileOperation)
ALL_FILE_OPERATIONS: tuple[FileOperation, ...] = get_args(FileOperation)
StepOutcome = Literal["acknowledged", "refused", "unknown", "not_issued"]

_MAX_PENDING_REASONS = 5


class FileSettings(Section, frozen=True, kw_only=True):
    """The table [workload.files]."""

    steps_per_second: Annotated[float, Meta(gt=0, le=1e6)] = 200
    # None means all that the adapter supports.
    operations: Annotated[list[FileOperation], Meta(min_length=1)] | None = None


class FileLocation(Struct, frozen=True):
    """Where the copies of a scripted file, or of one of its extents, are."""

    servers: tuple[int, ...] = ()  # none if the store has no copy
    # If the copies are extents: the key and the size of the extent.
    key: str = ""
    extent_size: int = 0
    version: int = 0  # see `ExtentLocation.version`
    state: ExtentState = ExtentState.PLACED  # never UNKNOWN
    offset: int = 0  # of the extent in the file


class FileEvidence(Struct, kw_only=True):
    """What the scripted files contribute to a verdict."""

    steps_acknowledged: dict[str, int] = {}  # by the kind of step
    steps_failed: int = 0
    step_errors: dict[str, int] = {}  # by the kind of step, without the unsupported operations
    steps_failed_outside_faults: int = 0
    steps_skipped: int = 0  # they follow a failed step
    last_error: str = ""
    observations_judged: int = 0
    observations_failed: int = 0
    observations_failed_outside_faults: int = 0
    # Calls at times when no server at all had a fault or a heal window, and the failed ones.
    fault_free_steps: int = 0
    fault_free_steps_failed: int = 0
    fault_free_observations: int = 0
    fault_free_observations_failed: int = 0
    blocked_calls: int = 0  # that had not returned after the final audit
    scripts_audited: int = 0
    copies_audited: int = 0  # one per extent and replica
    pending_reasons: list[str] = []  # what the audit could not check
    gaps: list[str] = []  # which records are lost
    replies: ObligationAccount = field(default_factory=ObligationAccount)  # the observations
    accounting: Accounting = field(default_factory=Accounting)
    accounting_during_faults: Accounting = field(default_factory=Accounting)

    def merge_evidence(self, other: "FileEvidence") -> "FileEvidence":
        steps = Counter(self.steps_acknowledged) + Counter(other.steps_acknowledged)
        sums = {
            name: value + getattr(other, name)
            for name, value in structs.asdict(self).items()
            if isinstance(value, int)
        }
        return FileEvidence(
            steps_acknowledged=dict(steps),
            step_errors=dict(Counter(self.step_errors) + Counter(other.step_errors)),
            last_error=other.last_error or self.last_error,
            pending_reasons=(self.pending_reasons + other.pending_reasons)[:_MAX_PENDING_REASONS],
            gaps=sorted({*self.gaps, *other.gaps}),
            replies=self.replies + other.replies,
            accounting=self.accounting + other.accounting,
            accounting_during_faults=self.accounting_during_faults + other.accounting_during_faults,
            **sums,
        )

    def list_tested_operations(self) -> list[str]:
        """Return the operations of which the store acknowledged a step."""
        kinds = {kind.removeprefix("make_") for kind in self.steps_acknowledged}
        return [name for name in ALL_FILE_OPERATIONS if name in kinds]


class StepRecord(Struct, kw_only=True, omit_defaults=True):
    """One step of a script, for people. Numbers start at 1."""

    number: int
    action: str  # such as "append 12.a: 700 bytes at 4,096"
    outcome: StepOutcome
    stamp: str = ""  # of the bytes that it writes


class ScriptEvidence(Struct, kw_only=True):
    """The part of a finding that only a scripted file has."""

    offset: int  # of the wrong byte range, at which `found_bytes` and `expected_bytes` start
    length: int  # 0 for a wrong name
    expected_bytes: bytes = b""
    expected_size: int | None = None  # after the last issued step; None if the name is absent then
    synced_step: int  # the observation must show this step, or a later one
    steps: list[StepRecord]
    # Of an audit, or of the copies that explain a read-back. See `ScriptInspection`.
    copy_digests: list[int] = []
    reply_digests: list[int] = []  # of a read-back's answer


class ScriptExplanation(Struct, kw_only=True):
    """The answer of `stamphunt explain` for a scripted file."""

    file: str
    host: str
    outcome: str
    error: str
    legal_states: list[str]
    steps: list[StepRecord]
