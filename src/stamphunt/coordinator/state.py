"""What a restarted coordinator needs in order to continue."""

from msgspec import Struct, field

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.model.arrays import Int64Array
from stamphunt.model.histogram import create_histogram
from stamphunt.model.verdict import RunPhase
from stamphunt.transport.codec import ENCODER, create_decoder

_KEY = "coordinator/state"


class CoordinatorState(Struct, kw_only=True):
    # The phases that have begun, in order, with their run seconds.
    phase_begin_seconds: dict[RunPhase, float] = field(default_factory=lambda: {"starting": 0.0})
    journal_wait_histogram: Int64Array = field(default_factory=create_histogram)
    blind_interval_histogram: Int64Array = field(default_factory=create_histogram)
    journal_wait_max_seconds: float = 0.0
    paused_load_seconds: float = 0.0  # while the judge lag exceeded its limit
    first_placement_digest: str = ""  # of the placement at the start of the load
    has_placement_changed: bool = False

    @property
    def phase(self) -> RunPhase:
        return next(reversed(self.phase_begin_seconds))

    def get_seconds_between(self, first: RunPhase, last: RunPhase, now: float) -> float:
        """Return the time from the begin of `first` to the begin of `last`, or to `now`."""
        begins = self.phase_begin_seconds
        return round(max(0.0, begins.get(last, now) - begins.get(first, now)), 3)


async def load_state(metadata: MetadataStore) -> CoordinatorState:
    entry = await retry_until_available(lambda: metadata.get(_KEY))
    return create_decoder(CoordinatorState).decode(entry.value) if entry else CoordinatorState()


async def save_state(metadata: MetadataStore, state: CoordinatorState) -> None:
    """Save by compare-and-swap, so that a delayed request cannot bring back an earlier phase."""

    async def swap_state() -> int | None:
        entry = await metadata.get(_KEY)
        version = entry.version if entry else 0
        return await metadata.compare_and_swap(_KEY, version, ENCODER.encode(state))

    while await retry_until_available(swap_state) is None:
        pass
