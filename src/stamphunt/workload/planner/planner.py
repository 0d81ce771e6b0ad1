"""Chooses a host's requests: their patterns, lengths and addresses."""

import math
import random

import numpy as np
from numpy.typing import NDArray

from stamphunt.judge.jit import kernel
from stamphunt.model.arrays import BoolArray
from stamphunt.model.layout import Layout
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Scenario
from stamphunt.stamp.kernels import WordArray
from stamphunt.workload import requests
from stamphunt.workload.messages import RecoveryStage, Steering
from stamphunt.workload.planner import addresses
from stamphunt.workload.planner.addresses import AddressSpace
from stamphunt.workload.planner.distribution import (
    compute_zipf_constants,
    draw_fraction,
    draw_integer,
    draw_rank,
)
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.planner.steering import SET_STATE_DTYPE, SteeringTables, steer_requests
from stamphunt.workload.requests import RequestArray

_RARE_WRITES_PER_SECOND = 0.001  # per block
_BLOCKS_PER_PROBE_BLOCK = 32
_OVERFLOW_OFFSETS = (1 << 32, 1 << 41)  # where 32 bits of bytes, or of sectors, overflow
_CHUNK_SIZES = tuple(1 << bits for bits in range(16, 31))
# How often a replica set is listed as a target of probes.
_PROBE_WEIGHTS = {RecoveryStage.FAILOVER: 4, RecoveryStage.DEGRADED: 1, RecoveryStage.HEALING: 1}


class Planner:
    """Call `set_files` and `set_steering` before the first plan."""

    def __init__(self, scenario: Scenario, layout: Layout, host_index: int, start_id: int) -> None:
        """`start_id` tells a restarted relay's plan from those of its predecessors."""
        workload, mix = scenario.workload, compute_mix(scenario.workload)
        seed = random.Random(f"{scenario.seed}/{host_index}/{start_id}").getrandbits(64)
        self._layout = layout
        self._workload = workload
        self._writes_per_second = mix.arrivals_per_second * mix.write_probability
        self._generator = np.array([seed], np.uint64)
        self._steering_generator = np.zeros(1, np.uint64)
        self._pattern_limits = np.cumsum([mix.probabilities[p] for p in sorted(mix.probabilities)])
        self._working_set_blocks = workload.working_set_size // layout.block_size
        self._working_set_blocks = self._working_set_blocks or layout.file_blocks
        span_starts, span_blocks = _divide_working_set(layout, self._working_set_blocks)
        self._span_starts = np.array(span_starts, np.int64)
        self._settings = np.zeros(1, addresses.SETTINGS_DTYPE)
        self._placement: Placement | None = None
        self._is_steered = False

        max_write_blocks = min(workload.write_blocks[1], layout.file_blocks)
        probe_period = _BLOCKS_PER_PROBE_BLOCK * max_write_blocks + 1  # odd: at all alignments
        has_probes = mix.probabilities[requests.LOCAL_PROBE] > 0
        reserves_blocks = has_probes and probe_period <= layout.file_blocks
        self._update_settings(
            key=random.Random(scenario.seed).getrandbits(62),
            file_blocks=layout.file_blocks,
            prefill_blocks=layout.prefill_blocks,
            min_write_blocks=min(workload.write_blocks[0], layout.file_blocks),
            max_write_blocks=max_write_blocks,
            min_read_blocks=min(workload.read_blocks[0], layout.file_blocks),
            max_read_blocks=min(workload.read_blocks[1], layout.file_blocks),
            # Much longer than a write, so that few writes touch two of these ranges.
            steering_blocks=8 * max_write_blocks - 7,
            working_set_blocks=self._working_set_blocks,
            span_blocks=span_blocks,
            probe_period=probe_period if reserves_blocks else 1,
            probe_blocks=max_write_blocks if reserves_blocks else 0,
            next_probe_rank=host_index + start_id * workload.host_count,
            host_count=workload.host_count,
            exponent=workload.zipf_exponent,
            read_before_write_fraction=mix.read_before_write_fraction,
            steering_fraction=workload.steering_fraction,
        )

    def set_files(self, first_file: int, last_file: int) -> None:
        block_count = (last_file - first_file + 1) * self._working_set_blocks
        exponent = float(self._workload.zipf_exponent)
        first_area, last_area, squeeze = compute_zipf_constants(block_count, exponent)
        first_rare_rank = _compute_first_rare_rank(
            self._writes_per_second / (last_area - first_area),
            self._workload.block_writes_per_second / block_count,
            exponent,
        )
        self._update_settings(
            first_file=first_file,
            last_file=last_file,
            first_area=first_area,
            last_area=last_area,
            squeeze=squeeze,
            first_rare_rank=first_rare_rank,
        )

    def set_steering(self, steering: Steering, placement: Placement) -> None:
        if placement is not self._placement:
            self._set_placement(placement)
        states = np.zeros(len(placement.replica_sets), SET_STATE_DTYPE)
        recovering_sets = []
        for set_index, item in steering.sets.items():
            states[set_index] = item.salt, item.open_zone, False
            recovering_sets += [set_index] * _PROBE_WEIGHTS.get(item.stage, 0)
        states["is_full"][steering.full_sets] = True
        self._tables = SteeringTables(
            states, np.array(recovering_sets, np.int64), np.array(steering.quarantined, np.int64)
        )
        self._is_steered = steering != Steering()

    def plan_requests(self, request_count: int, pattern: int | None = None) -> RequestArray:
        """Return requests without a writer or a due time. By default, patterns follow the mix."""
        planned = np.zeros(request_count, requests.REQUEST_DTYPE)
        limits = self._pattern_limits
        if pattern is not None:
            limits = (np.arange(len(limits)) >= pattern).astype(np.float64)
        _draw_requests(self._space, self._generator, limits, planned)
        self.steer_requests(planned, is_upcoming=False)
        return planned

    def steer_requests(self, planned: RequestArray, is_upcoming: bool = True) -> BoolArray:
        """Update the addresses for the current steering, and return which ones changed."""
        is_moved = np.zeros(len(planned), np.bool_)
        if self._is_steered:
            generator = self._steering_generator
            steer_requests(self._space, self._tables, generator, planned, is_upcoming, is_moved)
        return is_moved

    def _set_placement(self, placement: Placement) -> None:
        self._placement = placement
        table = np.array(placement.table, np.int64)
        entry_counts = np.bincount(table, minlength=len(placement.replica_sets))
        boundary_blocks = _list_boundary_blocks(self._layout, placement.unit_blocks)
        self._update_settings(
            unit_blocks=placement.unit_blocks,
            units_per_file=placement.units_per_file,
            boundary_fraction=self._workload.boundary_fraction if boundary_blocks else 0,
        )
        self._space = AddressSpace(
            settings=self._settings,
            span_starts=self._span_starts,
            boundary_blocks=np.array(boundary_blocks, np.int64),
            table=table,
            set_starts=np.concatenate(([0], np.cumsum(entry_counts))),
            set_entries=np.argsort(table, kind="stable"),
        )

    def _update_settings(self, **values: float) -> None:
        for name, value in values.items():
            self._settings[name] = value


def _divide_working_set(layout: Layout, block_count: int) -> tuple[list[int], int]:
    """Return the first block of each span, and the spans' length."""
    if block_count == layout.file_blocks:
        return [0], block_count
    overflows = [offset for offset in _OVERFLOW_OFFSETS if offset < layout.file_size]
    centers = [0, *(offset // layout.block_size for offset in overflows), layout.file_blocks]
    length = -(-block_count // len(centers))
    last_start = layout.file_blocks - length
    return [max(0, min(center - length // 2, last_start)) for center in centers], length


def _list_boundary_blocks(layout: Layout, unit_blocks: int) -> list[int]:
    """The store's extents get half of the entries. It may also have unreported chunks."""
    sizes = [size // layout.block_size for size in (*_CHUNK_SIZES, *_OVERFLOW_OFFSETS)]
    distances = [blocks for blocks in sizes if 1 < blocks < layout.file_blocks]
    if unit_blocks < layout.file_blocks:
        distances += [unit_blocks] * max(len(distances), 1)
    return distances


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


@kernel
def _draw_requests(
    space: AddressSpace,
    generator: WordArray,
    pattern_limits: NDArray[np.float64],
    planned: RequestArray,
) -> None:
    settings = space.settings[0]
    constants = settings["first_area"], settings["last_area"], settings["squeeze"]
    rank_count = addresses.count_files(settings) * settings["working_set_blocks"]
    boundary = settings["read_before_write_fraction"]
    for index in range(len(planned)):
        request, pattern = planned[index], 0
        choice = draw_fraction(generator) * pattern_limits[-1]
        while choice >= pattern_limits[pattern]:
            pattern += 1
        request["pattern"], request["seed"] = pattern, draw_integer(generator, 0, 0xFFFFFFFF)
        low, high = settings["min_write_blocks"], settings["max_write_blocks"]
        quantiles = (boundary % 1.0, 1.0)
        if pattern == requests.READ_THEN_WRITE:  # these writes get the top ranks
            quantiles = (0.0, boundary)
        elif pattern < requests.WRITE:
            low, high = settings["min_read_blocks"], settings["max_read_blocks"]
            quantiles = (0.0, 1.0)
        rank = draw_rank(generator, rank_count, settings["exponent"], constants, quantiles)
        request["rank"] = rank
        if pattern >= requests.LOCAL_PROBE:  # its rank counts only if its block is quarantined
            request["address"] = addresses.locate_probe(settings, settings["next_probe_rank"])
            request["count"], request["is_rare"] = 1, settings["first_rare_rank"] < math.inf
            settings["next_probe_rank"] += settings["host_count"]
            continue
        request["count"] = draw_integer(generator, low, high)
        is_boundary = addresses.is_boundary_rank(settings, rank)
        request["is_rare"] = rank >= settings["first_rare_rank"] and not is_boundary
        center, is_write = addresses.locate_rank(space, rank, 0), pattern >= requests.WRITE
        request["address"] = addresses.locate_range(settings, request, center, is_write)
