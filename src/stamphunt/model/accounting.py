"""Counts of what was checked. Code that skips, drops or exempts evidence must name a reason here.

Every acknowledged block write, every successful sync and every received read ends in exactly one
count of its `Account`. `total` is counted separately, so that a silent drop shows as a difference.
"""

from collections import Counter
from enum import StrEnum

from msgspec import Struct, field


class UncheckedReason(StrEnum):
    CLIENT_HOST_LOST = "client_host_lost"  # the result was lost with the client's machine
    HISTORY_LOST = "history_lost"  # the journal has lost records that the check needs
    BYTES_LOST = "bytes_lost"  # a read may be a legal mix of writes, but its bytes were not saved
    AUDIT_PENDING = "audit_pending"  # the final audit could not compare the replicas
    CRASH_BEFORE_SYNC = "crash_before_sync"  # a loss that `sync_reports_loss = false` permits
    FILE_OUTAGE = "file_outage"  # an answer that is legal only because of a fault on its path
    # For `runtime.exemptions.count_exemption`. Each comment says what is counted.
    HEAL_WINDOW = "heal_window"  # unknown writes that appeared or disappeared within one
    FAULT_ON_OTHER_SERVER = "fault_on_other_server"  # late heals and errors that only it excuses
    OUTSIDE_SAMPLE = "outside_sample"  # blocks and scripts that a repeated check has left out
    REPEATED_MOVE = "repeated_move"  # moves after which the final audit did not compare again
    LARGE_HOLE = "large_hole"  # holes of scripted files that were read only near their ends
    FOREIGN_NAME = "foreign_name"  # listed names that belong to none of the judged scripts
    UNFENCED_WRITE = "unfenced_write"  # fences delayed by an unknown location or a client's limit
    INCOMPLETE_READ = "incomplete_read"  # failed or skipped size checks
    PREFLIGHT_FILE = "preflight_file"  # its blocks whose copies were not compared at the end
    UNKNOWN_LOCATION = "unknown_location"  # extents that the polls leave out, and failed polls
    RECHECK_LIMIT = "recheck_limit"  # damaged servers that were only sampled at their deadlines
    BUSY_BLOCK = "busy_block"  # read-back replies that only an open or unknown write excuses
    REPLAY_LIMIT = "replay_limit"  # late outcomes that were too old for a replay
    BEYOND_FILE_SIZE = "beyond_file_size"  # copies of extents with wrong bytes only there
    REPLACED_FINDING = "replaced_finding"  # by a `lost_write` or a `late_heal` of the same data


def describe_reasons(counts: dict[UncheckedReason, int]) -> str:
    items = Counter(counts).most_common()
    return ", ".join(f"{count:,} {reason}" for reason, count in items if count)


class Account(Struct, frozen=True, kw_only=True):
    total: int = 0
    checked: int = 0
    overwritten: int = 0  # replaced before a check
    unchecked: dict[UncheckedReason, int] = {}

    def __add__(self, other: "Account") -> "Account":
        return Account(
            total=self.total + other.total,
            checked=self.checked + other.checked,
            overwritten=self.overwritten + other.overwritten,
            unchecked=dict(Counter(self.unchecked) + Counter(other.unchecked)),
        )

    @property
    def unchecked_count(self) -> int:
        return sum(self.unchecked.values())

    def describe_unchecked(self) -> str:
        return describe_reasons(self.unchecked)

    @property
    def difference(self) -> int:
        """Zero if the counts add up to `total`."""
        return self.total - self.checked - self.overwritten - self.unchecked_count


class Accounting(Struct, frozen=True, kw_only=True):
    block_writes: Account = field(default_factory=Account)
    file_syncs: Account = field(default_factory=Account)
    reads: Account = field(default_factory=Account)  # of blocks, and observations of scripted files

    def list_accounts(self) -> list[tuple[str, Account]]:
        """Return each account with the plural noun of what it counts."""
        return [(name.replace("_", " "), getattr(self, name)) for name in self.__struct_fields__]

    def __add__(self, other: "Accounting") -> "Accounting":
        return Accounting(
            block_writes=self.block_writes + other.block_writes,
            file_syncs=self.file_syncs + other.file_syncs,
            reads=self.reads + other.reads,
        )
