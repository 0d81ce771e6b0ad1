"""The messages between the coordinator and the audit workers.

A worker keeps no state between comparisons, so any worker can repeat one that another has lost.
"""

from msgspec import Struct

from stamphunt.audit.protocol import Handle, ScanOptions
from stamphunt.audit.scope import Ranges
from stamphunt.audit.worker.observation import Observation
from stamphunt.audit.worker.sources import ReadStatistics, SourcePlan
from stamphunt.model.arrays import Int64Array
from stamphunt.transport.method import Method


class BatchLimits(Struct, array_like=True):
    prefilled_count: int
    written_count: int


class ComparisonRequest(Struct, array_like=True):
    plan: SourcePlan
    ranges: Ranges  # only their blocks in `plan.extent_map` are compared
    start_positions: list[int]  # the start generation
    options: ScanOptions
    limits: BatchLimits | None = None  # compare only a prefix of `ranges` of about this size
    returns_all_blocks: bool = False  # read once, and observe every block instead of using trees


class ComparisonResult(Struct, array_like=True):
    end: int  # the ranges were compared below this address
    has_ended_early: bool  # a source reached a limit of its own
    read_counts: Int64Array  # as in `BlockContents`
    file_defects: dict[int, int] = {}
    scan_seconds: float = 0.0  # without the waits for the judges
    first: Observation | None = None  # the blocks that are suspect or being written
    second: Observation | None = None  # the quiescent suspects among them, read again from replicas


class SourceFailure(Struct, array_like=True):
    message: str
    source_index: int


class ComparisonStatus(Struct, array_like=True):
    """The comparison is still running if it has neither a result nor a failure."""

    statistics: ReadStatistics
    result: ComparisonResult | None = None
    failure: SourceFailure | None = None


# Served by the judge processes. The first two wait up to `audit.protocol.POLL_SECONDS`.
START_COMPARISON: Method[tuple[Handle, ComparisonRequest], ComparisonStatus] = Method(
    "audit.start_comparison", tuple[Handle, ComparisonRequest], ComparisonStatus
)
POLL_COMPARISON: Method[Handle, ComparisonStatus] = Method(
    "audit.poll_comparison", Handle, ComparisonStatus
)
CANCEL_COMPARISON: Method[Handle, None] = Method("audit.cancel_comparison", Handle, None)
