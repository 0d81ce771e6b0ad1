"""A simulated store with many servers, of which the generator always keeps some in a fault."""

import contextvars
import errno
import random

from msgspec import structs

from stamphunt.coordinator.fault_log import FaultLogWriter
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.targets import placement_cache
from tests.support.simulation.whole_run import adapter, ground_truth, store
from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.trees import create_error
from tests.support.verdicts import create_fault

_STALL_SECONDS = 0.8


class LargeCase(Case):
    """As after the first minutes of a long run, every server is always within a heal window."""

    def build_scenario(self):
        scenario, server_count = super().build_scenario(), len(adapter.SERVER_NAMES)
        scenario["contract"]["heal_window"] = self.load_seconds
        scenario["workload"] |= {"file_size": f"{16 * server_count}KiB", "zipf_exponent": 0}
        scenario["workload"]["block_writes_per_second"] = 200
        scenario["faults"] = [create_fault("server", "pause", list(range(server_count)), 0.1, 0.1)]
        scenario["fault_generator"] = {
            "actions": ["kill", "partition"],
            "max_outage": 2,
            "max_parallel_sequences": server_count // 15,
        }
        return scenario


def enlarge_store(server_count, error_fraction=0.0, tracked_extent_count=None):
    """For `run_cases`. The store fails `error_fraction` of the load's calls on healthy servers."""
    assert server_count % 2 == 0, "a file must have whole extents"
    adapter.SERVER_NAMES = tuple(f"server-{index}" for index in range(server_count))
    store.DATA_SERVERS = ground_truth.DATA_SERVERS = range(server_count)
    if tracked_extent_count:
        placement_cache.MAX_TRACKED_EXTENTS = tracked_extent_count
    inject_error, generator = store.SimulatedStore._inject_error, random.Random(0)

    def inject_errors(self, call, groups, states, operation):
        is_load = self.truth.fault_periods and not self.truth.is_after_load(call)
        if is_load and not states and generator.random() < error_fraction:
            raise create_error(errno.EIO)
        inject_error(self, call, groups, states, operation)

    store.SimulatedStore._inject_error = inject_errors


def slow_down_server(server, stall_count):
    """For `run_cases`. `server` has a machine of its own, which stalls for 0.8 s in each second.

    The one agent of a simulation measures those stalls, and they count only for `server`.
    """
    begin_phase, heal_server = SimulatedRun._begin_phase, store.SimulatedStore._heal_server
    convert_stall, create_health = FaultLogWriter._convert_stall, ReplicaSetHealth.__init__

    def stall_machine(run):
        run._machine.report_stall(_STALL_SECONDS)
        run._machine.pause_process(f"scanner-{server}", _STALL_SECONDS)

    def begin_stalls(run, phase):
        for seconds in range(stall_count) if phase == "load" and phase not in run._phases else ():
            run._loop.call_later(seconds, stall_machine, run, context=contextvars.Context())
        begin_phase(run, phase)

    def heal_slowly(self, index):
        delay = self.behavior.heal_seconds * _STALL_SECONDS / (1 - _STALL_SECONDS)
        self.call_later(delay * (index == server), heal_server, self, index)

    def create_with_second_machine(health, window, machine_indexes, *arguments):
        machines = {role: [1] * len(indexes) for role, indexes in machine_indexes.items()}
        machines["server"][server] = 0
        create_health(health, window, machines, *arguments)

    SimulatedRun._begin_phase, store.SimulatedStore._heal_server = begin_stalls, heal_slowly
    ReplicaSetHealth.__init__ = create_with_second_machine
    FaultLogWriter._convert_stall = lambda writer, stall: structs.replace(
        convert_stall(writer, stall), servers=(server,), hosts=()
    )
