"""What findings of one defect have in common, across runs and releases."""

from typing import NamedTuple

from msgspec import Struct

from stamphunt.model.findings import FaultLocation, FindingKind, FindingSource
from stamphunt.model.units import format_duration


class SignatureFamily(NamedTuple):
    """One defect has dozens of signatures, but few families."""

    kind: FindingKind
    is_scripted: bool = False

    def describe_family(self) -> str:
        return f"{self.kind}{' of a scripted file' * self.is_scripted}"


class Signature(Struct, frozen=True, kw_only=True):
    kind: FindingKind
    source: FindingSource
    is_scripted: bool = False  # of a scripted file, and not of a block
    fault_location: FaultLocation = "unknown"
    wrong_replica_count: int = 0
    staleness_exponent: int | None = None  # the staleness is at most 10 ** this many seconds
    fault_actions: tuple[str, ...] = ()  # sorted; of the last sequence on the finding's servers

    @property
    def family(self) -> SignatureFamily:
        return SignatureFamily(self.kind, self.is_scripted)

    def describe_signature(self) -> str:
        """Return one line, which differs between any two signatures."""
        parts = [f"{self.family.describe_family()} by {self.source}"]
        if self.fault_location != "unknown":
            parts.append(self.fault_location)
        if count := self.wrong_replica_count:
            parts.append(f"{count} wrong replica{'s' * (count > 1)}")
        if self.staleness_exponent is not None:
            parts.append(f"stale for up to {format_duration(10.0**self.staleness_exponent)}")
        return ", ".join([*parts, f"after {' + '.join(self.fault_actions) or 'no fault'}"])


class SequenceFindings(Struct, array_like=True):
    """How many findings with one signature count for one fault sequence."""

    signature: Signature
    event_id: str  # of the sequence's last fault; empty for the findings that follow no fault
    count: int
    is_waived: bool
