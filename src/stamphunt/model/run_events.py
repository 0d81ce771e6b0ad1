"""What a run tells its owner, through the hook `on_event`."""

from typing import Literal

from msgspec import Struct


class RunEvent(Struct, frozen=True, kw_only=True):
    id: str  # unique within the run, and equal in each repeated delivery
    type: Literal["finding", "machine_lost", "verdict"]
    message: str  # one line
    verdict: str  # so far
    is_waived: bool = False
    log_machine_indexes: tuple[int, ...] = ()  # those that run `collect_logs`
