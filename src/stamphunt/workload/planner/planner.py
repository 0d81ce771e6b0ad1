"""Chooses a client's requests: skew, ranges, reads before overwrites, steering and holes."""

import math
import random
from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from stamphunt.model.arrays import Int64Array
from stamphunt.model.layout import FILE_SHIFT, Layout
from stamphunt.model.placement import Placement, compute_unit
from stamphunt.model.scenario import Scenario
from stamphunt.stamp.kernels import WordArray, mix_word
from stamphunt.workload.messages import Hint, LoadControl
from stamphunt.workload.planner.distribution import (
    compute_zipf_constants,
    draw_fraction,
    draw_integer,
    draw_rank,
    hash_to_fraction,
    permute_index,
)
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.requests import (
    ADDRESS,
    ANY_ADDRESS,
    FIELD_COUNT,
    IS_RARE,
    KIND,
    OFFSET,
    READ,
    READ_BEFORE_WRITE,
    SCHEDULED_MICROSECONDS,
    SEQUENCE,
    SERVED_BY,
    WRITE,
    FollowUpQueue,
)

MAX_STEERED_FAULTS = 2  # per replica set; each one multiplies the share that stays writable
_IS_FULL = MAX_STEERED_FAULTS  # the column of `set_states` after the salts
_STEERING_ATTEMPTS = 64
_HOLE_ATTEMPTS = 2048
_HOLE_PROBABILITY = 0.5
_RARE_WRITES_PER_SECOND = 0.001  # per block

_INTEGER_SETTINGS = (
    "key next_sequence first_file last_file file_blocks prefill_blocks unit_blocks units_per_file "
    "min_write_blocks max_write_blocks min_read_blocks max_read_blocks steering_blocks is_steered "
    "write_key write_count"
)
_FLOAT_SETTINGS = (
    "exponent first_area last_area squeeze write_probability hint_probability "
    "read_before_write_fraction steering_fraction first_rare_rank"
)
_SETTINGS_DTYPE = np.dtype(
    [(name, "<i8") for name in _INTEGER_SETTINGS.split()]
    + [(name, "<f8") for name in _FLOAT_SETTINGS.split()],
    align=True,
)

_compute_unit: Any = njit(inline="always")(compute_unit)


class Plan(NamedTuple):
    table: Int64Array
    request_count: int
    block_count: int
    arrival_count: int  # arrivals that were used
    hint_count: int  # of those, the ones for which the relay chooses the range


class Planner:
    def __init__(self, scenario: Scenario, layout: Layout, writer: int) -> None:
        workload, mix = scenario.workload, compute_mix(scenario.workload)
        seed = random.Random(f"{scenario.seed}/{writer}").getrandbits(64)
        self._generator = np.array([seed, 0], np.uint64)
        self._placement_table = np.zeros(1, np.int64)
        self._set_states = np.zeros((1, _IS_FULL + 1), np.int64)
        self._quarantined = np.zeros(0, np.int64)
        self._settings = np.zeros(1, _SETTINGS_DTYPE)
        self._update_settings(
            key=random.Random(scenario.seed).getrandbits(62),
            write_key=random.Random(seed).getrandbits(62),
            next_sequence=1,
            file_blocks=layout.file_blocks,
            prefill_blocks=layout.prefill_blocks,
            min_write_blocks=min(workload.write_blocks[0], layout.file_blocks),
            max_write_blocks=min(workload.write_blocks[1], layout.file_blocks),
            min_read_blocks=min(workload.read_blocks[0], layout.file_blocks),
            max_read_blocks=min(workload.read_blocks[1], layout.file_blocks),
            # Much longer than a write, so that few writes touch two of these ranges.
            steering_blocks=16 * workload.write_blocks[1] - 15,
            exponent=workload.zipf_exponent,
            write_probability=mix.write_probability,
            hint_probability=mix.hint_probability,
            read_before_write_fraction=mix.read_before_write_fraction,
            steering_fraction=workload.steering_fraction,
        )
        self.follow_ups = FollowUpQueue()
        self.write_count = 0  # arrivals that were writes
        self._writes_per_second = mix.arrivals_per_second * mix.write_probability
        self._block_writes_per_second = workload.block_writes_per_second

    def apply_control(self, control: LoadControl, placement: Placement) -> None:
        first_file, last_file = control.files
        block_count = (last_file - first_file + 1) * int(self._settings["file_blocks"][0])
        exponent = float(self._settings["exponent"][0])
        first_area, last_area, squeeze = compute_zipf_constants(block_count, exponent)
        first_rare_rank = _compute_first_rare_rank(
            self._writes_per_second / (last_area - first_area),
            self._block_writes_per_second / block_count,
            exponent,
        )
        self._update_settings(
            first_file=first_file,
            last_file=last_file,
            first_area=first_area,
            last_area=last_area,
            squeeze=squeeze,
            first_rare_rank=first_rare_rank,
            unit_blocks=placement.unit_blocks,
            units_per_file=placement.units_per_file,
            is_steered=bool(control.full_sets or control.steering_salts or control.quarantined),
        )
        self._placement_table = placement.table
        self._quarantined = np.array(control.quarantined, np.int64)
        self._set_states = np.zeros((len(placement.replica_sets), _IS_FULL + 1), np.int64)
        self._set_states[control.full_sets, _IS_FULL] = 1
        for set_index, salts in control.steering_salts.items():
            self._set_states[set_index, : len(salts)] = salts

    def plan_requests(
        self, arrival_count: int, scheduled_at: float, max_requests: int, max_blocks: int
    ) -> Plan:
        """Plan the follow-ups, then arrivals. Only the last request may exceed `max_blocks`."""
        follow_ups = self.follow_ups
        capacity = min(max_requests, max_blocks, follow_ups.count + arrival_count)
        table = np.zeros((FIELD_COUNT, capacity + 1), np.int64)
        follow_ups.count, self.write_count, *counts = _plan_requests(
            self._settings,
            self._generator,
            self._placement_table,
            self._set_states,
            self._quarantined,
            follow_ups.rows,
            follow_ups.count,
            arrival_count,
            int(scheduled_at * 1e6),
            max_blocks,
            table,
        )
        return Plan(table, *counts)

    def preview_writes(self, start: int, count: int) -> list[Hint]:
        """Return the ranges of `count` write arrivals from index `start`, if the control stays."""
        rows = np.empty((count, 2), np.int64)
        _preview_writes(
            self._settings,
            self._generator,
            self._placement_table,
            self._set_states,
            self._quarantined,
            start,
            rows,
        )
        return [(address, block_count) for address, block_count in rows.tolist()]

    def _update_settings(self, **values: float) -> None:
        for name, value in values.items():
            self._settings[name] = value


def _compute_first_rare_rank(top_rate: float, mean_rate: float, exponent: float) -> float:
    """Rank r gets about `top_rate * r ** -exponent` writes per second, and its blocks at most
    `mean_rate` more from the ranges of other ranks. Both are 0 if the load is unthrottled.
    """
    if not 0 < mean_rate < _RARE_WRITES_PER_SECOND:
        return math.inf
    ratio = top_rate / (_RARE_WRITES_PER_SECOND - mean_rate)
    if ratio <= 1:
        return 0
    return math.exp(min(math.log(ratio) / exponent, 64)) if exponent else math.inf


@njit(cache=True)
def _count_blocks(settings: np.void) -> int:
    return int((settings["last_file"] - settings["first_file"] + 1) * settings["file_blocks"])


@njit(cache=True)
def _locate_range(settings: np.void, rank: int, attempt: int, lead: int, block_count: int) -> int:
    """Return the address of a range that starts about `lead` blocks before the block of `rank`."""
    index = permute_index(rank, _count_blocks(settings), settings["key"] + attempt)
    file_index, block = divmod(index, settings["file_blocks"])
    block = max(0, min(block - lead, settings["file_blocks"] - block_count))
    return int((settings["first_file"] + file_index) << FILE_SHIFT | block)


@njit(cache=True)
def _get_set_index(settings: np.void, placement_table: Int64Array, address: int) -> int:
    unit = _compute_unit(address, settings["unit_blocks"], settings["units_per_file"])
    return int(placement_table[unit % len(placement_table)])


@njit(cache=True)
def _is_avoided(
    settings: np.void, placement_table: Int64Array, set_states: Int64Array, address: int, count: int
) -> bool:
    for end_address in (address, address + count - 1):
        set_index = _get_set_index(settings, placement_table, end_address)
        for column in range(MAX_STEERED_FAULTS):
            salt = set_states[set_index, column]
            range_index = end_address // settings["steering_blocks"]
            if salt and hash_to_fraction(range_index, salt) < settings["steering_fraction"]:
                return True
    return False


@njit(cache=True)
def _is_quarantined(quarantined: Int64Array, start: int, end: int) -> bool:
    """Return whether the ascending array `quarantined` has an address in [start, end)."""
    low, high = 0, len(quarantined)
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if quarantined[middle] < start else (low, middle)
    return low < len(quarantined) and bool(quarantined[low] < end)


@njit(cache=True)
def _draw_range(
    settings: np.void,
    generator: WordArray,
    placement_table: Int64Array,
    set_states: Int64Array,
    quarantined: Int64Array,
    kind: int,
) -> tuple[int, int, bool]:
    """Return (address, block count, is rare). Writes with a read before them get the top ranks."""
    boundary = settings["read_before_write_fraction"]
    if kind == READ:
        quantiles = (0.0, 1.0)
        count = draw_integer(generator, settings["min_read_blocks"], settings["max_read_blocks"])
    else:
        quantiles = (0.0, boundary) if kind == READ_BEFORE_WRITE else (boundary % 1.0, 1.0)
        count = draw_integer(generator, settings["min_write_blocks"], settings["max_write_blocks"])
    constants = settings["first_area"], settings["last_area"], settings["squeeze"]
    rank = draw_rank(generator, _count_blocks(settings), settings["exponent"], constants, quantiles)
    lead = draw_integer(generator, 0, count - 1)
    address, is_rare = 0, bool(rank >= settings["first_rare_rank"])
    # An avoided rank moves to its block under the next permutation. This keeps the rate and the
    # skew, and the last attempt is used in any case, so that no set of faults stops the load.
    for attempt in range(_STEERING_ATTEMPTS):
        address = _locate_range(settings, rank, attempt, lead, count)
        if kind == READ or not settings["is_steered"]:
            return address, count, is_rare
        # All ranges of a rank leave a quarantined block together, or the skew would fall.
        center, reach = _locate_range(settings, rank, attempt, 0, 1), settings["max_write_blocks"]
        if _is_quarantined(quarantined, center - reach + 1, center + reach):
            continue
        if not _is_avoided(settings, placement_table, set_states, address, count):
            break
    set_index = _get_set_index(settings, placement_table, address)
    first_hole, last_hole = settings["prefill_blocks"], settings["file_blocks"] - count
    is_full = set_states[set_index, _IS_FULL]
    if is_full and first_hole <= last_hole and draw_fraction(generator) < _HOLE_PROBABILITY:
        for _ in range(_HOLE_ATTEMPTS):
            file_index = draw_integer(generator, settings["first_file"], settings["last_file"])
            hole = file_index << FILE_SHIFT | draw_integer(generator, first_hole, last_hole)
            if set_states[_get_set_index(settings, placement_table, hole), _IS_FULL] and (
                not _is_avoided(settings, placement_table, set_states, hole, count)
                and not _is_quarantined(quarantined, hole, hole + count)
            ):
                return hole, count, is_rare
    return address, count, is_rare


@njit(cache=True)
def _begin_write(settings: np.void, write_generator: WordArray, write_index: int) -> int:
    """Seed the draws of a write arrival with its index, so that they can be made in advance.

    Return the kind of its first request.
    """
    write_generator[0] = mix_word(np.uint64(settings["write_key"] + write_index))
    is_aimed = draw_fraction(write_generator) < settings["read_before_write_fraction"]
    return READ_BEFORE_WRITE if is_aimed else WRITE


@njit(cache=True)
def _preview_writes(
    settings_array: NDArray[np.void],
    generators: WordArray,
    placement_table: Int64Array,
    set_states: Int64Array,
    quarantined: Int64Array,
    start: int,
    rows: Int64Array,
) -> None:
    settings, generator = settings_array[0], generators[1:]
    for index in range(len(rows)):
        kind = _begin_write(settings, generator, start + index)
        rows[index, 0], rows[index, 1], _ = _draw_range(
            settings, generator, placement_table, set_states, quarantined, kind
        )


@njit(cache=True)
def _plan_requests(
    settings_array: NDArray[np.void],
    generator: WordArray,
    placement_table: Int64Array,
    set_states: Int64Array,
    quarantined: Int64Array,
    follow_ups: Int64Array,
    follow_up_count: int,
    arrival_count: int,
    scheduled_microseconds: int,
    max_blocks: int,
    table: Int64Array,
) -> tuple[int, int, int, int, int, int]:
    """Fill `table`. Return the follow-ups that remain, the write count, and a Plan's counts."""
    settings, write_generator = settings_array[0], generator[1:]
    index = total_blocks = used_follow_ups = used_arrivals = hint_count = 0
    while index < table.shape[1] - 1 and total_blocks < max_blocks:
        if used_follow_ups < follow_up_count:
            row = follow_ups[used_follow_ups]
            kind, address, block_count, scheduled = row[0], row[1], row[2], row[3]
            is_rare = row[4] != 0
            used_follow_ups += 1
            if kind == WRITE and _is_quarantined(quarantined, address, address + block_count):
                address = ANY_ADDRESS
        elif used_arrivals < arrival_count:
            kind, address, block_count, scheduled = READ, ANY_ADDRESS, 0, scheduled_microseconds
            is_rare = False
            used_arrivals += 1
            choice = draw_fraction(generator)
            if choice < settings["write_probability"]:
                kind = _begin_write(settings, write_generator, settings["write_count"])
                settings["write_count"] += 1
                address, block_count, is_rare = _draw_range(
                    settings, write_generator, placement_table, set_states, quarantined, kind
                )
            elif choice < settings["write_probability"] + settings["hint_probability"]:
                hint_count += 1
                continue
        else:
            break
        if address == ANY_ADDRESS:
            address, block_count, is_rare = _draw_range(
                settings, generator, placement_table, set_states, quarantined, kind
            )
        total_blocks += block_count
        table[ADDRESS, index] = address
        table[OFFSET, index + 1] = total_blocks
        table[SEQUENCE, index] = settings["next_sequence"] + index
        table[SERVED_BY, index] = -1
        table[KIND, index] = kind
        table[IS_RARE, index] = is_rare
        table[SCHEDULED_MICROSECONDS, index] = scheduled
        index += 1
    settings["next_sequence"] += index
    for row_index in range(used_follow_ups, follow_up_count):
        for column in range(follow_ups.shape[1]):
            follow_ups[row_index - used_follow_ups, column] = follow_ups[row_index, column]
    remaining_count, write_count = follow_up_count - used_follow_ups, settings["write_count"]
    return remaining_count, write_count, index, total_blocks, used_arrivals, hint_count
