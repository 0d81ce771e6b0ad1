"""Applies the load that fault sequences ask for to a host's upcoming requests."""

from collections.abc import Iterable

import numpy as np

from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.load_override import LoadOverride
from stamphunt.workload import requests
from stamphunt.workload.messages import Hint
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.requests import RequestArray
from stamphunt.workload.server_table import ServerTable

_WRITES_PER_BURST_WRITE = 2  # of all bursts together
_MAX_BURST_SERVERS = 8  # a burst has at most the writes of this many servers, however many exist
_READS_PER_SCAN = 16  # of one override


def apply_overrides(
    upcoming: RequestArray,
    overrides: list[LoadOverride],
    table: ServerTable,
    planner: Planner,
) -> BoolArray:
    """Return which requests have changed. A repeated call changes none."""
    before = upcoming.copy()
    bursts = [item for item in overrides if item.mode == "burst"]
    period = max(_WRITES_PER_BURST_WRITE * len(bursts), table.any_server // _MAX_BURST_SERVERS)
    for index, item in enumerate(bursts):
        entries = np.flatnonzero(np.isin(table.servers, [*item.servers, table.any_server]).all(1))
        mask = upcoming["seed"] // 256 % period == index
        mask &= requests.select_plain_writes(upcoming)
        if len(entries) and mask.any():
            upcoming[mask] = planner.aim_writes(upcoming[mask], entries)
    is_override_read = requests.select_inserted_reads(upcoming)
    for item in (item for item in overrides if item.mode != "burst"):
        for addresses in upcoming["address"], upcoming["address"] + upcoming["count"] - 1:
            mask = _select_copies(table, addresses, item).any(axis=1) & ~is_override_read
            upcoming["count"][mask] = requests.CANCELLED
    is_changed: BoolArray = upcoming != before
    return is_changed


def list_override_reads(
    overrides: list[LoadOverride], table: ServerTable, recent_writes: Iterable[Hint]
) -> list[Hint]:
    """Return the ranges to read at once. A planned request would get its range too early."""
    recent, reads = np.array(list(recent_writes), np.int64).reshape(-1, 2), list[Hint]()
    for item in (item for item in overrides if item.mode == "reads"):
        ranges = recent[_select_copies(table, recent[:, 0], item).all(axis=1)]
        reads += map(tuple, ranges[::-1][:_READS_PER_SCAN].tolist())
    return reads


def _select_copies(table: ServerTable, addresses: Int64Array, override: LoadOverride) -> BoolArray:
    return np.isin(table.servers[table.get_entries(addresses)], override.servers)
