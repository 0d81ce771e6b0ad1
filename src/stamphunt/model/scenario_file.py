"""Scenario files. `docs/scenarios.md` describes each key."""

from collections.abc import Callable, Iterable
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import msgspec
from msgspec import structs

from stamphunt.model.randomize import ChoiceGroup, draw_choices, merge_tables
from stamphunt.model.scenario import Scenario, TargetSettings, Waiver
from stamphunt.model.scenario_limits import validate_scenario, validate_waivers
from stamphunt.model.settings import check_range
from stamphunt.model.toml_file import InvalidValueError, convert_table, prefix_errors, read_toml

__all__ = ["convert_scenario", "describe_scenario", "load_scenario", "validate_scenario"]

MAX_CHOICE_COUNT = 2_000
MAX_CHOICE_TABLE_PRODUCT = 100_000

# Returns the `options_type` of the adapter with this name, or raises ConfigurationError.
OptionsTypeGetter = Callable[[str], type[Any]]


def load_scenario(
    path: Path,
    get_options_type: OptionsTypeGetter,
    seed: int | None = None,
    checked_seeds: Iterable[int] = (),
) -> Scenario:
    """`seed` replaces the file's, also for the draws of its `[[randomize]]` tables.

    The draws of `checked_seeds` must be valid too.
    """
    with prefix_errors(path):
        table = read_toml(path)
        groups = convert_table(table.pop("randomize", []), list[ChoiceGroup], "randomize")
        _check_choice_count(table, groups)
        # An invalid choice must not wait for the seed that draws it.
        for group_index, group in enumerate(groups):
            for index, choice in enumerate(group.choices):
                with prefix_errors(f"randomize[{group_index}].choices[{index}]"):
                    convert_scenario(merge_tables(table, choice), get_options_type)
        if seed is None:
            seed = convert_table(table.get("seed", Scenario().seed), int, "seed")
        for drawn_seed in (*(checked_seeds if len(groups) > 1 else ()), seed):
            prefix = f"the [[randomize]] choices of seed {drawn_seed} together"
            with prefix_errors(prefix) if groups else nullcontext():
                scenario = convert_scenario(
                    draw_choices(table, groups, drawn_seed), get_options_type
                )
        return structs.replace(scenario, seed=seed)


def load_waivers(path: Path) -> list[Waiver]:
    """Return the `[[waivers]]` of a file, which may be a whole scenario."""
    with prefix_errors(path):
        table = read_toml(path)
        other_keys = set(Scenario.__struct_fields__) - {"waivers"}
        waivers = convert_table(
            {k: table[k] for k in table if k not in other_keys}, Scenario
        ).waivers
        validate_waivers(waivers)
        return waivers


def convert_scenario(table: dict[str, Any], get_options_type: OptionsTypeGetter) -> Scenario:
    """Resolve and validate a scenario in the shape of its file."""
    scenario = convert_table({key: table[key] for key in table if key != "target"}, Scenario)
    workload = scenario.workload
    if "host_count" not in table.get("workload", {}) and workload.client_count == 1:
        scenario = structs.replace(scenario, workload=structs.replace(workload, host_count=1))
    validate_scenario(scenario)
    target = _convert_target(table.get("target", {}), get_options_type)
    return structs.replace(scenario, target=target)


def describe_scenario(scenario: Scenario) -> dict[str, Any]:
    """The inverse of `convert_scenario`. Sizes are in bytes, and durations in seconds."""
    table = msgspec.to_builtins(scenario)
    table["target"] = {"adapter": scenario.target.adapter, **table["target"]["options"]}
    result: dict[str, Any] = _remove_unset(table)
    return result


def _check_choice_count(table: dict[str, Any], groups: list[ChoiceGroup]) -> None:
    """Bound the time for validation, which converts the whole scenario once per choice."""
    choice_count = sum(len(group.choices) for group in groups)
    check_range("the number of [[randomize]] choices", choice_count, 0, MAX_CHOICE_COUNT)
    table_count = sum(len(value) for value in table.values() if isinstance(value, list))
    check_range(
        "the number of [[randomize]] choices times that of [[faults]] and [[waivers]]",
        choice_count * table_count,
        0,
        MAX_CHOICE_TABLE_PRODUCT,
    )


def _convert_target(table: object, get_options_type: OptionsTypeGetter) -> TargetSettings:
    if not isinstance(table, dict):
        raise InvalidValueError("target", table, "expected a table")
    options = dict(table)
    adapter = convert_table(options.pop("adapter", TargetSettings().adapter), str, "target.adapter")
    resolved = convert_table(options, get_options_type(adapter), "target", other_keys=["adapter"])
    return TargetSettings(adapter=adapter, options=msgspec.to_builtins(resolved))


def _remove_unset(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_unset(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_unset(item) for item in value]
    return value
