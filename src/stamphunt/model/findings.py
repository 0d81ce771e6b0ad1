"""Findings, as they appear in `findings.jsonl`."""

from collections.abc import Iterable
from enum import StrEnum
from itertools import product
from typing import Literal, get_args

from msgspec import Struct

from stamphunt.model.content import FILE_NOT_FOUND, Defect, get_defect
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.scripted_files import ScriptEvidence
from stamphunt.model.timing import OperationTiming, OrderProof


class FindingKind(StrEnum):
    LOST_WRITE = "lost_write"
    STALE_READ = "stale_read"
    REVERTED_WRITE = "reverted_write"
    TORN_BLOCK = "torn_block"
    MISDIRECTED_BLOCK = "misdirected_block"
    FOREIGN_BLOCK = "foreign_block"
    CORRUPT_BLOCK = "corrupt_block"
    REFUSED_WRITE_APPLIED = "refused_write_applied"
    LATE_WRITE = "late_write"
    REPLICA_MISMATCH = "replica_mismatch"
    MISSING_REPLICA = "missing_replica"
    UNREADABLE_BLOCK = "unreadable_block"
    LATE_HEAL = "late_heal"
    WRONG_SIZE = "wrong_size"
    MISSING_FILE = "missing_file"
    UNEXPECTED_FILE = "unexpected_file"


FindingSource = Literal["read", "audit", "read_back"]
FaultLocation = Literal["stored_bytes", "read_path", "unknown"]

# Valid content that is illegal has one of the first kinds, unless its write explains it better.
STALE_KINDS = (FindingKind.LOST_WRITE, FindingKind.STALE_READ, FindingKind.REPLICA_MISMATCH)
WRITE_KINDS = (FindingKind.REFUSED_WRITE_APPLIED, FindingKind.LATE_WRITE)
# A stale read can be mistaken for these, or make a correct read or copy look like them.
READ_ORDERED_KINDS = (FindingKind.LATE_WRITE, FindingKind.REVERTED_WRITE)
# These concern a whole file. The block of such a finding is where it was noticed.
FILE_KINDS = (FindingKind.WRONG_SIZE, FindingKind.MISSING_FILE)

WRONG_REPLICA_STATES = ("wrong", "minority", "missing", "unreadable")

DEFECT_KINDS = {
    Defect.TORN: FindingKind.TORN_BLOCK,
    Defect.CORRUPT: FindingKind.CORRUPT_BLOCK,
    Defect.MISDIRECTED: FindingKind.MISDIRECTED_BLOCK,
    Defect.FOREIGN: FindingKind.FOREIGN_BLOCK,
    Defect.UNREADABLE: FindingKind.UNREADABLE_BLOCK,
    Defect.MISSING: FindingKind.MISSING_REPLICA,
    Defect.FILE: FindingKind.WRONG_SIZE,
}


def classify_content(content: int) -> FindingKind:
    """Return the kind of a negative content ID."""
    if content == FILE_NOT_FOUND:
        return FindingKind.MISSING_FILE
    return DEFECT_KINDS[get_defect(content)]


class Stamp(Struct, frozen=True):
    """Writer 0 with sequence 0 is zeros. Writer 1 is the prefill."""

    writer: int
    sequence: int


class SectorRun(Struct, kw_only=True, omit_defaults=True):
    """Consecutive sectors with one origin. The optional fields are what their stamps say."""

    first_sector: int
    sector_count: int
    state: Literal["valid", "zeros", "misdirected", "foreign", "corrupt"]
    run_id: str | None = None
    file: str | None = None
    offset: int | None = None  # in bytes, of the first sector
    writer: int | None = None
    sequence: int | None = None


class ReplicaEvidence(Struct, kw_only=True):
    """What one replica held when it was read after the finding."""

    server: str
    # "overwritten": the block was written again before the replica could be read.
    state: Literal[
        "correct",
        "wrong",
        "minority",
        "majority",
        "overwritten",
        "missing",
        "unreadable",
        "unreachable",
    ]
    found_stamps: list[SectorRun] = []
    found_bytes: bytes | None = None  # only if they differ from the finding's found_bytes
    error: str = ""
    content: int | None = None  # the content ID, if the block was read


class Operation(Struct, kw_only=True):
    """One write or read of a block. Positions are in the block's shard."""

    type: Literal["write", "read"]
    writer: int
    sequence: int
    begin: int
    end: int | None = None
    outcome: Literal[
        "open", "acknowledged", "refused", "unknown", "returned", "failed", "abandoned"
    ]
    fence: int | None = None
    returned: Stamp | None = None  # None for a read that returned invalid bytes
    # The blocks of the whole request. None in the findings of version 0.1.
    first_block: int | None = None
    block_count: int | None = None
    timing: OperationTiming | None = None


class ClientRequest(Struct, kw_only=True):
    """The client's request that observed a finding."""

    host: str
    mount: str | None = None  # or another route to the store, as the adapter names it
    offset: int | None = None  # in bytes; None if the request has no range, such as a stat
    length: int | None = None


class Finding(Struct, kw_only=True):
    kind: FindingKind
    file: str
    block: int
    expected_stamps: list[Stamp]
    found_bytes: bytes
    found_stamps: list[SectorRun]
    replicas: list[ReplicaEvidence]
    summary: str  # one sentence: what is wrong, and why the history forbids it
    source: FindingSource
    fault_location: FaultLocation = "unknown"
    may_be_lost: bool = False  # no replica was seen to hold the newer content, but one may
    # Of a client's read of old content: for how long it had been replaced when the read began.
    staleness_seconds: float | None = None
    # If a stale read could explain the finding although the stored content is right: its staleness.
    ordering_staleness_seconds: float | None = None
    served_by: str | None = None  # the server that answered the read, where the store tells
    request: ClientRequest | None = None  # None for a finding of the replica audit
    found_size: int | None = None  # of `wrong_size`: the file's size in bytes, if it is known
    heal_seconds: float | None = None  # of `late_heal`: the measured time until the replica healed
    first_wrong_byte: int | None = None  # offset in the block, against the nearest expected stamp
    operations: list[Operation] = []
    script: ScriptEvidence | None = None  # of a scripted file, in place of `operations`
    script_begin_seconds: float | None = None  # run seconds of the script's first step
    order_proof: OrderProof | None = None
    faults: list[FaultEvent] = []
    # Of an unlocated scripted file: how many servers did not hold it. `faults` includes theirs.
    uninvolved_server_count: int = 0
    # Run seconds, not before the reply that had the content. No later fault can be the cause.
    reply_seconds: float | None = None
    write_seconds: float | None = None  # an estimate of when the expected content was written
    # Of `verify`: the run seconds after which an earlier, complete audit did not find this damage.
    # No fault that had ended by then can be the cause.
    verified_seconds: float | None = None
    # The actions that caused this damage, if an earlier audit found it: see `DamageManifest`.
    inherited_actions: list[str] = []
    waiver: str | None = None  # the reason, if a waiver covers the finding
    seconds: float = 0.0  # run seconds at which it was reported
    recurrence: int = 0  # how often the same damage had healed late before
    continuation_index: int | None = None  # of the run that reported it
    position: int = 0  # of the violating record, or the audit's generation
    address: int = 0
    content: int = 0  # content ID of found_bytes

    def list_wrong_servers(self) -> list[str]:
        return [item.server for item in self.replicas if item.state in WRONG_REPLICA_STATES]

    def is_violating_read(self, operation: Operation) -> bool:
        return self.source == operation.type == "read" and operation.end == self.position


class FindingGroup(Struct, kw_only=True):
    """All findings with one cause. `count` is exact, also beyond the limit on detailed findings."""

    kind: FindingKind
    source: FindingSource
    servers: list[str]  # the replicas that were wrong
    count: int
    file_count: int
    waiver: str | None = None
    # Waived findings that may be of an unwaived kind, because evidence is missing.
    unclassified_count: int = 0
    # Waived findings that may be outside the waiver's limits, because evidence is missing.
    unattributed_count: int = 0
    exceeded_max_count: int | None = None  # of a waiver that would otherwise cover these findings

    def describe_cause(self) -> str:
        servers = f" on {', '.join(self.servers)}" if self.servers else ""
        limit = self.exceeded_max_count
        note = f", which exceed a waiver's max_count = {limit} in total" if limit else ""
        return f"{self.count:,} {self.kind} in {self.file_count:,} file(s){servers}{note}"


def describe_unclassified(groups: Iterable[FindingGroup]) -> list[str]:
    """Return the reasons why the waivers may not cover all findings."""
    loss = f"{FindingKind.LOST_WRITE}: no replica was seen to hold the newer content"
    writes = f"{' or '.join(WRITE_KINDS)}: their writes were not looked up"
    reasons = {
        (FindingKind.STALE_READ, "read"): loss,
        (FindingKind.STALE_READ, "audit"): loss,
        (FindingKind.REPLICA_MISMATCH, "audit"): f"{writes}; or {loss}",
    }
    unproven = "a defect of their own: a waived stale read is only one explanation"
    reasons |= dict.fromkeys(product(READ_ORDERED_KINDS, get_args(FindingSource)), unproven)
    return [
        f"{group.unclassified_count:,} of the waived {group.describe_cause()} may be "
        + reasons.get((group.kind, group.source), writes)
        for group in groups
        if group.unclassified_count
    ]
