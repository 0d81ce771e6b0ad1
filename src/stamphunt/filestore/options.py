"""The keys of a scenario's [target] table for the reference store."""

from typing import Annotated

import msgspec
from msgspec import Meta

from stamphunt.filestore.bugs import BugName
from stamphunt.model.scenario import KIB, MIB, Duration, Fraction, Scenario, Section, Size

_UNTHROTTLED_BLOCK_WRITES_PER_SECOND = 50_000


class ReferenceOptions(Section, frozen=True, kw_only=True):
    server_count: Annotated[int, Meta(ge=3, le=1000)] = 9
    spare_server_count: Annotated[int, Meta(ge=0, le=100)] = 0  # more servers, without replicas
    # The probability per eligible block.
    bugs: dict[BugName, Fraction] = msgspec.field(default_factory=dict)
    bug_window: Duration = 0.5  # of stale_replica, early_ack and dropped_overwrite
    chunk_size: Size = MIB  # the unit of placement; a chunk holds at least one block
    move_rate: Size = 16 * MIB  # bytes per second at which one replica moves
    # The changed extents that a replica tracks for a heal. None means as many as the log holds.
    max_dirty_extents: Annotated[int, Meta(ge=1)] | None = None
    max_log_segment_size: Size = 128 * MIB

    def __post_init__(self) -> None:
        if self.max_log_segment_size < 256 * KIB:
            raise ValueError(f"max_log_segment_size={self.max_log_segment_size} is below 256KiB")
        if self.bug_window <= 0:
            raise ValueError(f"bug_window={self.bug_window} must be greater than 0")
        if self.move_rate == 0:
            raise ValueError("move_rate=0 must be greater than 0")
        if self.chunk_size < 4 * KIB or self.chunk_size.bit_count() != 1:
            raise ValueError(f"chunk_size={self.chunk_size} is not a power of two of 4KiB or more")


def estimate_block_write_rate(scenario: Scenario) -> float:
    return scenario.workload.block_writes_per_second or _UNTHROTTLED_BLOCK_WRITES_PER_SECOND


def parse_options(scenario: Scenario) -> ReferenceOptions:
    return msgspec.convert(scenario.target.options, ReferenceOptions)
