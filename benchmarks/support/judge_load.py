"""Histories of a linearizable store, generated with array operations."""

import numpy as np

from stamphunt.model.content import FIRST_CLIENT_WRITER, SEQUENCE_BITS
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.model.records import RECORD_DTYPE, RecordKind

WRITER_COUNT = 256
LAYOUT = Layout(  # 2 PiB
    run_id=1,
    block_size=4096,
    file_count=256,
    file_blocks=1 << 31,
    prefill_blocks=0,
    region_blocks=1 << 14,
    shard_count=1,
)


def scatter_blocks(ranks):
    """Map distinct ranks to distinct addresses all over LAYOUT."""
    scattered = ranks * 0x4F1BBCDCBF & (1 << 39) - 1
    return (scattered & 255) << FILE_SHIFT | scattered >> 8


def make_operations(indexes):
    writers = FIRST_CLIENT_WRITER + indexes % WRITER_COUNT
    return writers << SEQUENCE_BITS | indexes // WRITER_COUNT + 1


def draw_ranks(rng, count, block_count, exponent):
    weights = np.cumsum(np.arange(1, block_count + 1, dtype=float) ** -exponent)
    return np.searchsorted(weights, rng.random(count) * weights[-1])


def compute_results(addresses, operations, takes_effect, instants):
    """Return what each operation's block holds at its instant."""
    order = np.lexsort((instants, addresses))
    last_write = np.maximum.accumulate(np.where(takes_effect[order], np.arange(len(order)), -1))
    source = order[last_write]
    results = np.empty_like(operations)
    is_written = (last_write >= 0) & (addresses[source] == addresses[order])
    results[order] = np.where(is_written, operations[source], 0)
    return results


def build_records(addresses, operations, is_write, is_unknown, results, ends, numbers):
    """Operation `i` begins at time `i` and ends at `ends[i]`. Unknown writes are fenced later.

    `numbers` holds each writer's last record number, and is updated.
    """
    count = len(addresses)
    unknown = np.flatnonzero(is_unknown)
    indexes = np.concatenate((np.arange(count), np.arange(count), unknown))
    outcomes = np.where(is_unknown, RecordKind.WRITE_UNKNOWN, RecordKind.WRITE_ACKNOWLEDGED)
    kinds = np.concatenate(
        (
            np.where(is_write, RecordKind.WRITE_INTENT, RecordKind.READ_BEGIN),
            np.where(is_write, outcomes, RecordKind.READ_RESULT),
            np.full(len(unknown), RecordKind.WRITE_FENCED),
        )
    )
    times = np.concatenate((np.arange(count), ends, ends[unknown] + count / 4))
    order = np.argsort(times, kind="stable")
    indexes, kinds = indexes[order], kinds[order]
    records = np.zeros(len(order), RECORD_DTYPE)
    records["address"], records["operation"] = addresses[indexes], operations[indexes]
    records["content"] = np.where(kinds == RecordKind.READ_RESULT, results[indexes], 0)
    records["kind"], records["count"] = kinds, 1

    writers = ((records["operation"] >> SEQUENCE_BITS) - FIRST_CLIENT_WRITER).astype(np.uint8)
    counts = np.bincount(writers, minlength=WRITER_COUNT)
    offsets = np.repeat(numbers + 1 - (np.cumsum(counts) - counts), counts)
    records["number"][np.argsort(writers, kind="stable")] = np.arange(len(records)) + offsets
    numbers += counts
    return records


def generate_history(
    rng, count, block_count, exponent, open_count, unknown_share=0.0, ends_in_reverse=False
):
    """Half reads and half writes, with `open_count` operations open on average."""
    begins = np.arange(count)
    durations = 0.25 + rng.random(count) * 2 * open_count
    if ends_in_reverse:
        durations = (2 * open_count - begins % (2 * open_count)) * (1 + 1e-6) - 0.5
    addresses = scatter_blocks(draw_ranks(rng, count, block_count, exponent))
    operations, is_write = make_operations(begins), rng.random(count) < 0.5
    is_unknown = is_write & (rng.random(count) < unknown_share)
    takes_effect = is_write & ~(is_unknown & (rng.random(count) < 0.5))
    instants = begins + rng.random(count) * durations
    results = compute_results(addresses, operations, takes_effect, instants)
    numbers = np.zeros(WRITER_COUNT, np.int64)
    return build_records(
        addresses, operations, is_write, is_unknown, results, begins + durations, numbers
    )


def get_written_stamps(ranks):
    """Return the stamps that `generate_growth` writes to the blocks of `ranks`."""
    return make_operations(2 * ranks)


def generate_growth(rng, first_rank, count, numbers):
    """Write `count` new blocks, and read as many random blocks of the earlier calls."""
    indexes = np.arange(2 * count)
    is_write = indexes % 2 == 0
    old_ranks = rng.integers(first_rank or 1, size=2 * count) - (first_rank == 0)
    ranks = np.where(is_write, first_rank + indexes // 2, old_ranks)
    return build_records(
        scatter_blocks(ranks),
        make_operations(2 * first_rank + indexes),
        is_write,
        np.zeros(2 * count, bool),
        np.where(ranks >= 0, get_written_stamps(ranks), 0),
        indexes + 0.25 + rng.random(2 * count) * 512,
        numbers,
    )
