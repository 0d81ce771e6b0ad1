"""Moves writes away from evidence, and towards holes of full disks and recovering replica sets.

The ranges of a replica set with an unaudited fault are hashed to zones. One zone at a time is open,
so what was written in one stage of the recovery is not overwritten in the next. A write that
would hit a closed zone moves to the open one. Its rank decides where, so all hosts agree, and the
set keeps its rate and its skew. `1 - steering_fraction` of the ranges are in no zone.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from stamphunt.judge.jit import kernel, subroutine
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.layout import BLOCK_MASK
from stamphunt.stamp.kernels import WordArray, mix_word
from stamphunt.workload import requests
from stamphunt.workload.planner import addresses
from stamphunt.workload.planner.addresses import NO_ADDRESS, AddressSpace
from stamphunt.workload.planner.distribution import draw_fraction, draw_integer, hash_to_fraction
from stamphunt.workload.requests import RequestArray

ZONE_COUNT = 8
SET_STATE_DTYPE = np.dtype([("salt", "<i8"), ("open_zone", "<i8"), ("is_full", "?")], align=True)

_UNZONED, _OPEN, _CLOSED = range(3)
_ATTEMPTS = 64
_HOLE_ATTEMPTS = 2048
_HOLE_PROBABILITY = 0.5
_AIMED_PROBE_PROBABILITY = 0.75


class SteeringTables(NamedTuple):
    set_states: NDArray[np.void]  # by replica set; the salt is 0 without zones
    recovering_sets: Int64Array  # where probes go; a set may be listed several times
    quarantined: Int64Array  # ascending


@subroutine
def _classify_block(space: AddressSpace, tables: SteeringTables, address: int) -> int:
    settings, state = space.settings[0], tables.set_states[addresses.get_set_index(space, address)]
    if not state["salt"]:
        return _UNZONED
    range_start = address - (address & BLOCK_MASK) % settings["steering_blocks"]
    fraction = hash_to_fraction(range_start, state["salt"])
    if fraction >= settings["steering_fraction"]:
        return _UNZONED
    zone = int(fraction / settings["steering_fraction"] * ZONE_COUNT)
    return _OPEN if zone == state["open_zone"] else _CLOSED


@subroutine
def _is_closed(space: AddressSpace, tables: SteeringTables, address: int, count: int) -> bool:
    is_closed = False
    for end_address in (address, address + count - 1):
        is_closed |= _classify_block(space, tables, end_address) == _CLOSED
    return is_closed


@subroutine
def _is_quarantined(settings: np.void, quarantined: Int64Array, center: int) -> bool:
    """All ranges around `center` leave a quarantined block together, or the skew would fall."""
    reach, low, high = settings["max_write_blocks"], 0, len(quarantined)
    first_start = max(center - reach + 1, center & ~BLOCK_MASK)
    start = min(first_start, addresses.avoid_probe_blocks(settings, first_start, reach))
    start = min(start, addresses.avoid_probe_blocks(settings, center, reach))
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if quarantined[middle] < start else (low, middle)
    return low < len(quarantined) and bool(quarantined[low] < center + reach)


@subroutine
def _locate_in_open_zone(
    space: AddressSpace,
    tables: SteeringTables,
    generator: WordArray,
    request: np.void,
    set_index: int,
) -> int:
    settings, state = space.settings[0], tables.set_states[set_index]
    zone_key = np.uint64(state["salt"] + state["open_zone"])
    generator[0] = mix_word(mix_word(np.uint64(request["rank"])) ^ zone_key)
    for _ in range(_ATTEMPTS):
        center = addresses.draw_block_on_set(space, generator, set_index, 0)
        if center == NO_ADDRESS or _classify_block(space, tables, center) != _OPEN:
            continue
        if not _is_quarantined(settings, tables.quarantined, center):
            low = (center & BLOCK_MASK) // settings["steering_blocks"] * settings["steering_blocks"]
            high = min(low + settings["steering_blocks"], settings["file_blocks"])
            address = addresses.place_range(request, center, 0, low, high)
            return addresses.avoid_probe_blocks(settings, address, request["count"])
    return NO_ADDRESS


@subroutine
def _locate_write(
    space: AddressSpace, tables: SteeringTables, generator: WordArray, request: np.void
) -> int:
    """The last attempt is used in any case, so that no set of faults stops the load."""
    settings, address = space.settings[0], NO_ADDRESS
    for permutation in range(_ATTEMPTS):
        center = addresses.locate_rank(space, request["rank"], permutation)
        address = addresses.locate_range(settings, request, center, True)
        if _is_quarantined(settings, tables.quarantined, center):
            continue
        if not _is_closed(space, tables, address, request["count"]):
            break
        set_index = addresses.get_set_index(space, center)
        moved = _locate_in_open_zone(space, tables, generator, request, set_index)
        if moved != NO_ADDRESS:
            return moved
    return address


@subroutine
def _draw_hole(
    space: AddressSpace, tables: SteeringTables, generator: WordArray, set_index: int, count: int
) -> int:
    """A full disk may refuse only writes that need new space."""
    settings = space.settings[0]
    if settings["prefill_blocks"] + count > settings["file_blocks"]:
        return NO_ADDRESS
    for _ in range(_HOLE_ATTEMPTS):
        hole = addresses.draw_block_on_set(space, generator, set_index, settings["prefill_blocks"])
        if hole == NO_ADDRESS or (hole & BLOCK_MASK) + count > settings["file_blocks"]:
            continue
        hole = addresses.avoid_probe_blocks(settings, hole, count)
        is_closed = _is_closed(space, tables, hole, count)
        if not is_closed and not _is_quarantined(settings, tables.quarantined, hole):
            return hole
    return NO_ADDRESS


@subroutine
def _draw_probe_block(space: AddressSpace, tables: SteeringTables, generator: WordArray) -> int:
    settings, sets = space.settings[0], tables.recovering_sets
    period, set_index = settings["probe_period"], sets[draw_integer(generator, 0, len(sets) - 1)]
    for _ in range(_ATTEMPTS):
        address = addresses.draw_block_on_set(space, generator, set_index, 0)
        if address == NO_ADDRESS:
            continue
        offset = period - draw_integer(generator, 1, max(settings["probe_blocks"], 1))
        address += offset - (address & BLOCK_MASK) % period
        is_in_file = address & BLOCK_MASK < settings["file_blocks"]
        if is_in_file and addresses.get_set_index(space, address) == set_index:
            return int(address)
    return NO_ADDRESS


@kernel
def steer_requests(
    space: AddressSpace,
    tables: SteeringTables,
    generator: WordArray,
    planned: RequestArray,
    is_upcoming: bool,
    is_moved: BoolArray,
) -> None:
    """Update the addresses. Holes and probes follow short-lived states, so only if `is_upcoming`.

    The result depends only on a request and the tables, so a repeated call moves nothing.
    """
    settings = space.settings[0]
    for index in range(len(planned)):
        request = planned[index]
        if request["pattern"] < requests.WRITE or request["rank"] == requests.NO_RANK:
            continue
        address, final_address = request["address"], NO_ADDRESS
        is_probe = request["pattern"] >= requests.LOCAL_PROBE
        if not is_probe:
            address = _locate_write(space, tables, generator, request)
        generator[0] = mix_word(np.uint64(request["seed"]))
        choice, set_index = draw_fraction(generator), addresses.get_set_index(space, address)
        if is_upcoming and is_probe:
            if len(tables.recovering_sets) and choice < _AIMED_PROBE_PROBABILITY:
                final_address = _draw_probe_block(space, tables, generator)
            target = address if final_address == NO_ADDRESS else final_address
            if _is_quarantined(settings, tables.quarantined, target):
                final_address = _locate_write(space, tables, generator, request)
        elif is_upcoming and tables.set_states[set_index]["is_full"] and choice < _HOLE_PROBABILITY:
            final_address = _draw_hole(space, tables, generator, set_index, request["count"])
        if final_address != NO_ADDRESS:
            address, request["rank"] = final_address, requests.NO_RANK
        is_moved[index] = address != request["address"]
        request["address"] = address
