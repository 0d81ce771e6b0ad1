"""Applies the load that fault sequences ask for to a host's upcoming requests.

A large run has dozens of overrides, and changes them several times a second. So the NumPy calls
are per mode, and not per override.
"""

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
    is_changed = np.zeros(len(upcoming), np.bool_)
    if bursts := [item for item in overrides if item.mode == "burst"]:
        period = max(_WRITES_PER_BURST_WRITE * len(bursts), table.any_server // _MAX_BURST_SERVERS)
        burst_indexes = upcoming["seed"] // 256 % period
        is_chosen = (burst_indexes < len(bursts)) & requests.select_plain_writes(upcoming)
        for index in sorted(set(burst_indexes[is_chosen].tolist())):
            is_listed = _mark_servers(table, [*bursts[index].servers, table.any_server])
            if len(entries := np.flatnonzero(is_listed[table.servers].all(axis=1))):
                indexes = (is_chosen & (burst_indexes == index)).nonzero()[0]
                upcoming.put(indexes, planner.aim_writes(upcoming.take(indexes), entries))
                is_changed[indexes] = True
    if servers := [server for item in overrides if item.mode != "burst" for server in item.servers]:
        starts, counts = upcoming["address"], upcoming["count"]
        copies = _list_copies(table, np.array((starts, starts + counts - 1)))
        mask = _mark_servers(table, servers)[copies].any(axis=(0, 2))
        mask &= (counts != requests.CANCELLED) & ~requests.select_inserted_reads(upcoming)
        counts[mask] = requests.CANCELLED
        is_changed |= mask
    return is_changed


def list_override_reads(
    overrides: list[LoadOverride], table: ServerTable, recent_writes: Iterable[Hint]
) -> list[Hint]:
    """Return the ranges to read at once. A planned request would get its range too early."""
    if not (server_sets := [set(item.servers) for item in overrides if item.mode == "reads"]):
        return []
    recent = list(recent_writes)[::-1]
    copies = _list_copies(table, np.array([address for address, _ in recent], np.int64))
    indexes = np.flatnonzero(_mark_servers(table, set().union(*server_sets))[copies].all(axis=1))
    candidates = list(zip(indexes.tolist(), copies[indexes].tolist(), strict=True))
    reads: list[Hint] = []
    for servers in server_sets:
        ranges = [recent[index] for index, row in candidates if servers.issuperset(row)]
        reads += ranges[:_READS_PER_SCAN]
    return reads


def _list_copies(table: ServerTable, addresses: Int64Array) -> Int64Array:
    """Return the servers of each of `addresses`, along a further axis."""
    return table.servers.take(table.get_entries(addresses), axis=0)


def _mark_servers(table: ServerTable, servers: Iterable[int]) -> BoolArray:
    """Return by server index whether it is among `servers`."""
    is_listed = np.zeros(table.any_server + 1, np.bool_)
    is_listed[[server for server in servers if server <= table.any_server]] = True
    return is_listed
