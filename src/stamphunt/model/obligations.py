"""Obligations: what the store must do by a deadline, and the accounts of their results.

Every obligation ends in exactly one count of one account. Absent evidence is UNOBSERVED, never MET.
"""

from collections import Counter
from enum import StrEnum

from msgspec import Struct


class ObligationResult(StrEnum):
    MET = "met"
    VIOLATED = "violated"
    SUPERSEDED = "superseded"  # a write or a new fault came before the deadline
    UNOBSERVED = "unobserved"  # with an UnobservedReason


class UnobservedReason(StrEnum):
    NOT_READ = "not_read"  # no read at the deadline, as when a judge or a scanner was down
    UNCONFIRMED = "unconfirmed"  # one read after the deadline was wrong, and no second confirmed it
    OVERWRITTEN = "overwritten"  # written after its deadline, without two reads before that
    MOVED = "moved"  # the location changed during the reads
    UNKNOWN_LOCATION = "unknown_location"  # the placement query failed
    STALLED = "stalled"  # stalls more than doubled the deadline
    FAULT_ON_OTHER_SERVER = "fault_on_other_server"  # a missing copy may have been waiting for it
    UNFENCED_WRITE = "unfenced_write"  # the copies differed, and a write could still land
    LIMIT = "limit"  # too many obligations were open
    HISTORY_LOST = "history_lost"  # the journal has lost records that the check needs
    CHECKER_ERROR = "checker_error"  # the check itself failed
    NOT_DUE = "not_due"  # the run ended before the deadline
    FAULT_ON_PATH = "fault_on_path"  # a reply or an error that only a fault makes legal
    FAULT_ELSEWHERE = "fault_elsewhere"  # a call failed during a stall, or another node's fault


class AccountName(StrEnum):
    HEALS = "heals"  # one obligation per server fault
    SAMPLED_WRITES = "sampled_writes"
    MISSING_COPIES = "missing_copies"
    SCRIPTED_COPIES = "scripted_copies"
    SCRIPTED_REPLIES = "scripted_replies"
    FAILED_CALLS = "failed_calls"


class ObligationAccount(Struct, frozen=True, kw_only=True):
    met: int = 0
    violated: int = 0
    superseded: int = 0
    unobserved: dict[UnobservedReason, int] = {}

    @classmethod
    def from_result(
        cls,
        result: ObligationResult,
        count: int = 1,
        reason: UnobservedReason = UnobservedReason.NOT_READ,
    ) -> "ObligationAccount":
        """`reason` is used only for UNOBSERVED."""
        return cls(
            met=count * (result == ObligationResult.MET),
            violated=count * (result == ObligationResult.VIOLATED),
            superseded=count * (result == ObligationResult.SUPERSEDED),
            unobserved={reason: count} if count and result == ObligationResult.UNOBSERVED else {},
        )

    def __add__(self, other: "ObligationAccount") -> "ObligationAccount":
        return ObligationAccount(
            met=self.met + other.met,
            violated=self.violated + other.violated,
            superseded=self.superseded + other.superseded,
            unobserved=dict(Counter(self.unobserved) + Counter(other.unobserved)),
        )

    @property
    def unobserved_count(self) -> int:
        return sum(self.unobserved.values())

    @property
    def observed_count(self) -> int:
        return self.met + self.violated

    @property
    def due_count(self) -> int:
        """The obligations that were not superseded."""
        return self.observed_count + self.unobserved_count

    @property
    def unobserved_fraction(self) -> float:
        """Superseded obligations do not dilute it. It is 0 for an empty account."""
        return self.unobserved_count / max(self.due_count, 1)

    def describe_unobserved(self) -> str:
        items = Counter(self.unobserved).most_common()
        return ", ".join(f"{count:,} {reason}" for reason, count in items)


Obligations = dict[AccountName, ObligationAccount]
HealsByAction = dict[str, ObligationAccount]  # the account HEALS, by the action of the fault
