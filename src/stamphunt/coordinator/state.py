"""What a restarted coordinator needs in order to continue."""

from msgspec import Struct, field

from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.verdict import RunPhase

STATE_KEY = "coordinator/state"


class CoordinatorState(Struct, kw_only=True):
    # The phases that have begun, in order, with their run seconds.
    phase_begin_seconds: dict[RunPhase, float] = field(default_factory=lambda: {"starting": 0.0})
    continuation_index: int = 0  # of the run that this state belongs to
    load_end_unix_time: float | None = None  # for `time_to_verdict_seconds` only
    drain: DrainEvidence | None = None
    expired_steps: dict[str, str] = {}  # by step: what it was waiting for at its deadline

    @property
    def phase(self) -> RunPhase:
        return next(reversed(self.phase_begin_seconds))

    def get_seconds_between(self, first: RunPhase, last: RunPhase, now: float) -> float:
        """Return the time from the begin of `first` to the begin of `last`, or to `now`."""
        begins = self.phase_begin_seconds
        return round(max(0.0, begins.get(last, now) - begins.get(first, now)), 3)
