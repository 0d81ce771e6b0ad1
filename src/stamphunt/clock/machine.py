"""The clock of a process's machine: CLOCK_MONOTONIC_RAW, which NTP neither steps nor slews.

To test several machines' clocks on one machine, set STAMPHUNT_SIMULATED_CLOCKS to the path of a
JSON file that maps process names, such as "relay-0" or "judge-1", to a `ClockSimulation`.
A judge's entry also applies to the reference clock of its history node.
"""

import os
import time
from pathlib import Path

import numpy as np
import xxhash
from msgspec import Struct, json

from stamphunt.model.arrays import Int64Array
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import Role
from stamphunt.runtime.context import NodeContext

SIMULATION_VARIABLE = "STAMPHUNT_SIMULATED_CLOCKS"
NANOSECONDS_PER_SECOND = 1_000_000_000
_MAX_RESOLUTION_SECONDS = 1e-6
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def read_raw_time() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def read_boot_id() -> str:
    return _BOOT_ID_PATH.read_text()


class ClockSimulation(Struct, kw_only=True, forbid_unknown_fields=True):
    """A non-decreasing function of the raw time. Times and durations are in nanoseconds."""

    offset: int = 0
    drift_ppm: float = 0.0
    steps: list[tuple[int, int]] = []  # (raw time, forward distance)
    freezes: list[tuple[int, int]] = []  # (raw time, duration); they must not overlap

    def convert_times(self, raw_times: Int64Array) -> Int64Array:
        running_times = raw_times.copy()
        for start, duration in self.freezes:
            running_times -= np.clip(raw_times - start, 0, duration)
        drifts = (running_times * (self.drift_ppm / 1e6)).astype(np.int64)
        times: Int64Array = running_times + drifts + self.offset
        for start, distance in self.steps:
            times += (raw_times >= start) * distance
        return times


class MachineClock(Struct, frozen=True):
    id: int  # times are comparable only if their clocks have the same ID
    is_only_clock: bool = False  # every process of the run reads this clock
    simulation: ClockSimulation | None = None

    def read_time(self) -> int:
        return self.convert_time(read_raw_time())

    def convert_time(self, raw_time: int) -> int:
        if self.simulation is None:
            return raw_time
        return int(self.simulation.convert_times(np.array([raw_time]))[0])


NO_CLOCK = MachineClock(0)  # for a process that needs only reference times


def create_machine_clock(context: NodeContext, role: Role) -> MachineClock:
    """Return the clock of `context`, a process of a node with `role`."""
    spec, path = context.spec, os.environ.get(SIMULATION_VARIABLE)
    owner = ProcessKind.JUDGE.get_name(context.index) if role == "checker" else context.name
    simulation = None
    if path:
        simulations = json.decode(Path(path).read_bytes(), type=dict[str, ClockSimulation])
        simulation = simulations.get(owner)
    is_local = len(spec.machine_names) == 1
    resolution = time.clock_getres(time.CLOCK_MONOTONIC_RAW)
    if resolution > _MAX_RESOLUTION_SECONDS and not is_local:
        raise ConfigurationError(
            f"CLOCK_MONOTONIC_RAW has a resolution of {resolution:g} s; ordering the operations of "
            f"several machines requires a clock source with {_MAX_RESOLUTION_SECONDS:g} s or less"
        )
    # Virtual machines that were restored from one snapshot have the same boot ID.
    machine_index = 0 if is_local else spec.machine_indexes[role][context.index]
    name = f"{read_boot_id()} {machine_index} {owner if simulation else ''}"
    clock_id = xxhash.xxh3_64_intdigest(name.encode()) >> 1 | 1
    return MachineClock(clock_id, is_local and not path, simulation)
