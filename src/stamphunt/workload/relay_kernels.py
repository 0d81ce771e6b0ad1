"""A relay's per-record work: grouping by shard, counting, and remembering recent writes."""

from typing import Any

import numpy as np
from numba import njit

from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.histogram import get_bucket
from stamphunt.model.layout import compute_shard
from stamphunt.model.placement import compute_unit
from stamphunt.model.records import RecordKind

_compute_shard: Any = njit(inline="always")(compute_shard)
_compute_unit: Any = njit(inline="always")(compute_unit)
_get_bucket = njit(inline="always")(get_bucket)


@njit(cache=True)
def group_by_shard(
    records: RecordArray, region_blocks: int, grouped: RecordArray, shard_ends: Int64Array
) -> None:
    """Copy `records` to `grouped` with a stable counting sort, and remove what is for the relay.

    A payload stays behind its owner. `shard_ends` receives the end of each shard in `grouped`.
    """
    shard_count = len(shard_ends)
    shards = np.empty(len(records), np.int64)
    for shard in range(shard_count):
        shard_ends[shard] = 0
    shard = 0
    for index in range(len(records)):
        if records[index]["kind"] != RecordKind.PAYLOAD.value:
            shard = _compute_shard(records[index]["address"], region_blocks, shard_count)
        shards[index] = shard
        shard_ends[shard] += 1
    start = 0
    for shard in range(shard_count):
        shard_ends[shard], start = start, start + shard_ends[shard]
    for index in range(len(records)):
        destination = shard_ends[shards[index]]
        shard_ends[shards[index]] += 1
        grouped[destination] = records[index]
        if records[index]["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value:
            grouped[destination]["content"] = 0
            grouped[destination]["flags"] = 0


@njit(cache=True)
def count_records(records: RecordArray, kind_blocks: Int64Array, latencies: Int64Array) -> None:
    """Add the records to the block counts by kind, and to the histogram of write latencies."""
    for record in records:
        kind_blocks[record["kind"]] += record["count"]
        if record["kind"] == RecordKind.WRITE_ACKNOWLEDGED.value:
            latencies[_get_bucket(record["content"] * 1e-6)] += record["count"]


@njit(cache=True)
def count_intents_by_set(
    records: RecordArray,
    unit_blocks: int,
    units_per_file: int,
    placement_table: Int64Array,
    set_blocks: Int64Array,
) -> None:
    for record in records:
        if record["kind"] == RecordKind.WRITE_INTENT.value:
            for address in range(record["address"], record["address"] + record["count"]):
                unit = _compute_unit(address, unit_blocks, units_per_file)
                set_blocks[placement_table[unit % len(placement_table)]] += 1


@njit(cache=True)
def collect_writes(records: RecordArray, ring: Int64Array, total_count: int) -> tuple[int, bool]:
    """Store (address, block count) of acknowledged writes in `ring`, at `total_count` onwards.

    Return the new total, and whether a write was refused, unknown or fenced.
    """
    has_suspects = False
    for record in records:
        kind = record["kind"]
        if kind == RecordKind.WRITE_ACKNOWLEDGED.value:
            ring[total_count % len(ring), 0] = record["address"]
            ring[total_count % len(ring), 1] = record["count"]
            total_count += 1
        elif RecordKind.WRITE_REFUSED.value <= kind <= RecordKind.WRITE_FENCED.value:
            has_suspects = True
    return total_count, has_suspects
