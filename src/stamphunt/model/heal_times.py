"""How long the store took to heal, as `verdict.json` reports it."""

from msgspec import Struct


class HealTimes(Struct, frozen=True, kw_only=True):
    """Seconds from the end of a server's fault until its replicas were seen to be current.

    Each time is an upper bound, measured on a sample of the blocks written during the fault.
    """

    fault_count: int = 0  # the faults whose heal was measured
    unhealed_fault_count: int = 0  # the faults that had not healed when their measurement ended
    p50_seconds: float | None = None
    p90_seconds: float | None = None
    p99_seconds: float | None = None
    max_seconds: float | None = None
