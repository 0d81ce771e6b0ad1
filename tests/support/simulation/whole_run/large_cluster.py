"""A simulated store with many servers, of which the generator always keeps some in a fault."""

import errno
import random

from stamphunt.targets import placement_cache
from tests.support.simulation.whole_run import adapter, ground_truth, store
from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.trees import create_error
from tests.support.verdicts import create_fault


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
