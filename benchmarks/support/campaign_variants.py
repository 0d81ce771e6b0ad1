"""The `randomized` scenario with parts of it turned off, to measure what each part gains."""

import math
import random
from typing import NamedTuple, get_args

from stamphunt.cli.scenarios import find_scenario
from stamphunt.model.fault_settings import DAMAGES, FAULT_ACTIONS, Direction
from stamphunt.model.randomize import ChoiceGroup, draw_choices, merge_tables
from stamphunt.model.toml_file import read_toml
from stamphunt.model.units import parse_duration, parse_size

# What the generator starts in `randomized`. Results count each run's faults, to confirm it.
FAULTS_PER_SERVER_SECOND = 0.115

_COMMANDS = ["rebalance", "replace_server"]


class Variant(NamedTuple):
    has_sequences: bool
    has_feedback: bool  # it chooses among the steps of sequences, so it needs them
    has_swarm: bool


GENERATOR_VARIANTS = {
    "independent": Variant(False, False, False),
    "swarm": Variant(False, False, True),
    "sequences": Variant(True, False, False),
    "feedback": Variant(True, True, False),
    "default": Variant(True, True, True),
}


def create_variant_scenario(name, seed, server_count=None):
    """Return a scenario's keys."""
    variant, table = GENERATOR_VARIANTS[name], read_toml(find_scenario("randomized"))
    groups = [ChoiceGroup(**group) for group in table.pop("randomize")]
    table = draw_choices(table | {"seed": seed}, groups if variant.has_swarm else [], seed)
    if server_count:
        table = _scale_servers(table, server_count)
    if variant.has_sequences:
        return merge_tables(table, {"fault_generator": {"prefer_uncovered": variant.has_feedback}})
    faults = _draw_independent_faults(table, random.Random(f"independent/{seed}"))
    del table["fault_generator"]
    return table | {"faults": faults, "verdict": {"min_fault_fraction": 0}}


def _scale_servers(table, server_count):
    """The load and the data grow only with the square root, so that one machine can run them."""
    factor, workload = math.sqrt(server_count / table["target"]["server_count"]), table["workload"]
    scaled = {
        key: math.ceil(workload[key] * factor)
        for key in ("file_count", "block_writes_per_second", "client_count", "host_count")
    }
    chunk_size = parse_size(table["target"].get("chunk_size", "1MiB"))
    chunk_size >>= max(0, math.ceil(math.log2(factor)))  # so that every replica set has data
    target = {"server_count": server_count, "chunk_size": chunk_size}
    return merge_tables(table, {"target": target, "workload": scaled})


def _draw_independent_faults(table, generator):
    """Each fault has a random time, action and server, and an outage as the generator draws it."""
    settings, duration = table["fault_generator"], parse_duration(table["duration"])
    max_outage = parse_duration(settings["max_outage"])
    omitted_fraction = settings.get("omitted_action_fraction", 0)
    actions = [action for action in FAULT_ACTIONS if generator.random() >= omitted_fraction]

    def draw_log_uniform(low, high):
        return math.exp(generator.uniform(math.log(low), math.log(high)))

    def draw_fault():
        action, start = generator.choice(actions or ["kill"]), generator.uniform(0, duration - 0.5)
        outage = generator.choice([draw_log_uniform, generator.uniform])(0.01, max_outage)
        if action in ("pause", "partition", "fill_disk", "slow_disk") and generator.random() < 0.85:
            outage = generator.uniform(0.5, 1) * max_outage
        return {"action": action, "at": start, "duration": min(outage, duration - start)} | {
            "partition": {"direction": generator.choice(get_args(Direction))},
            "slow_disk": {"delay": draw_log_uniform(0.012, 0.6)},
            "command": {"name": generator.choice(_COMMANDS), "duration": 0},
            "corrupt_disk": {
                "damage": generator.choice(DAMAGES),
                "block_count": round(draw_log_uniform(1, 64)),
            },
        }.get(action, {})

    fault_count = FAULTS_PER_SERVER_SECOND * table["target"]["server_count"] * duration
    return [draw_fault() for _ in range(round(fault_count))]
