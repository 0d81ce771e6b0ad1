"""The accounts of block writes and block reads.

The ordering stage counts the totals as it reads the log, and the judge counts the parts. An outcome
that is lost between the two therefore shows as a difference.
"""

from collections.abc import Collection, Iterable, Sequence

from stamphunt.judge.client import ShardStatus
from stamphunt.model.accounting import Account, Accounting, UncheckedReason
from stamphunt.model.evidence import JudgedCounts, OutcomeCounts


def count_probe_outcomes(shards: Collection[ShardStatus]) -> OutcomeCounts:
    return OutcomeCounts(
        writes_acknowledged=sum(shard.ordering.probe_writes_acknowledged for shard in shards),
        reads_served=sum(shard.ordering.probe_reads_returned for shard in shards),
    )


def count_journaled_outcomes(shards: Collection[ShardStatus]) -> OutcomeCounts:
    """Count the successful calls of the load and of the probes."""
    return count_probe_outcomes(shards) + OutcomeCounts(
        writes_acknowledged=sum(shard.ordering.load_writes_acknowledged for shard in shards),
        reads_served=sum(shard.ordering.load_reads_returned for shard in shards),
    )


def count_judged_blocks(shards: Iterable[ShardStatus], rechecked_count: int = 0) -> JudgedCounts:
    """`rechecked_count` writes were found on all replicas by an observer.

    Nobody records which of them were also read, so `writes_overwritten` is an upper bound.
    """
    counts = [shard.counts for shard in shards]
    acknowledged_count = sum(item.writes_acknowledged for item in counts)
    unread_count = sum(item.writes_overwritten_unread for item in counts)
    return JudgedCounts(
        writes_acknowledged=acknowledged_count,
        writes_overwritten=min(unread_count, max(acknowledged_count - rechecked_count, 0)),
        reads_judged=sum(item.reads_judged for item in counts),
        reads_assumed_mixed=sum(item.reads_assumed_mixed for item in counts),
    )


def compute_block_accounting(
    shards: Sequence[ShardStatus],
    lost_shards: Collection[int],
    is_audited: bool,
    rechecked_count: int = 0,
) -> Accounting:
    """`is_audited` says that the final audit has compared every block."""
    intact = [shard for index, shard in enumerate(shards) if index not in lost_shards]
    totals, judged = (
        count_journaled_outcomes(shards),
        count_judged_blocks(intact, 0 if lost_shards else rechecked_count),
    )
    lost = totals - count_journaled_outcomes(intact)
    # A run that continues another one also reads and overwrites that run's writes.
    remaining_count = max(judged.writes_acknowledged - judged.writes_overwritten, 0)
    unread_count = max(remaining_count - sum(shard.counts.writes_read for shard in intact), 0)
    pending_count = 0 if is_audited else unread_count
    return Accounting(
        block_writes=Account(
            total=totals.writes_acknowledged,
            checked=remaining_count - pending_count,
            overwritten=judged.writes_acknowledged - remaining_count,
            unchecked={UncheckedReason.AUDIT_PENDING: pending_count},
        ),
        reads=_create_read_account(totals.reads_served, judged),
    ) + Accounting(
        block_writes=Account(unchecked={UncheckedReason.HISTORY_LOST: lost.writes_acknowledged}),
        reads=Account(
            unchecked={
                UncheckedReason.HISTORY_LOST: lost.reads_served,
                UncheckedReason.REPLAY_LIMIT: sum(
                    item.counts.reads_not_replayed for item in intact
                ),
            }
        ),
    )


def compute_fault_accounting(judged: JudgedCounts) -> Accounting:
    """`judged` covers the seconds with a fault.

    No fault exempts a block. Lost history and a pending audit have no time, and rule out `pass`.
    """
    overwritten_count = min(judged.writes_overwritten, judged.writes_acknowledged)
    return Accounting(
        block_writes=Account(
            total=judged.writes_acknowledged,
            checked=judged.writes_acknowledged - overwritten_count,
            overwritten=overwritten_count,
        ),
        reads=_create_read_account(judged.reads_judged, judged),
    )


def _create_read_account(total: int, judged: JudgedCounts) -> Account:
    assumed_count = max(judged.reads_assumed_mixed, 0)  # bytes that arrive late lower the count
    return Account(total=total, checked=judged.reads_judged - assumed_count) + Account(
        unchecked={UncheckedReason.BYTES_LOST: assumed_count}
    )
