"""What `stamphunt update` may change. It turns a new scenario into a record, or refuses it."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec import structs

from stamphunt.faults.actions.loop_disk import compute_image_size
from stamphunt.faults.actions.partition import is_local_run
from stamphunt.faults.environment import needs_private_network
from stamphunt.faults.requirements import has_real_disk, is_external
from stamphunt.faults.validation import needs_volatile_disk
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import FaultSettings, list_first_seconds
from stamphunt.model.roles import ROLES
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario, Waiver
from stamphunt.model.scenario_file import describe_scenario
from stamphunt.model.scenario_limits import validate_scenario
from stamphunt.model.scenario_update import ScenarioUpdate, apply_updates, get_submitted_scenario
from stamphunt.model.settings import get_changed_keys
from stamphunt.model.sides import resolve_sides
from stamphunt.model.toml_file import InvalidValueError, format_value
from stamphunt.model.units import format_duration
from stamphunt.targets.registry import list_store_services, load_adapter
from stamphunt.transport.codec import ENCODER
from stamphunt.workload.pacing import MAX_RATE_FACTOR

_RATE_KEY = "workload.block_writes_per_second"
_MAX_LISTED_CHANGES = 20
_MAX_RECORD_BYTES = 256 << 10  # of all updates together, because each status has them
_MAX_IMAGE_GROWTH = 2  # half of an image's slack
_NEEDS_PREPARATION = "only a run that has such a fault from its start is prepared for it"


class RunProgress(NamedTuple):
    load_seconds: float
    has_load_ended: bool
    begun_counts: Mapping[int, int]  # of occurrences, by table index
    has_read_only_files: bool = False


def plan_update(
    spec: RunSpec,
    earlier: Sequence[ScenarioUpdate],
    scenario: Scenario,
    progress: RunProgress,
    record: ScenarioUpdate,
) -> ScenarioUpdate | None:
    """Return `record` with what `scenario` changes, or None. Raises ConfigurationError.

    `spec` is that of the run's start. The machines still have to check the faults.
    """
    previous, indexes = get_submitted_scenario(spec.scenario, earlier)
    _check_fixed_keys(previous, scenario)
    validate_scenario(scenario, len(spec.server_names))
    added, removed = _compare_faults(previous.faults, scenario.faults)
    values: dict[str, Any] = {}
    changes: list[tuple[str, str]] = []  # the key, and the text
    old_rate, rate = (item.workload.block_writes_per_second for item in (previous, scenario))
    if rate != old_rate:
        _check_rate(spec.scenario, rate)
        values["block_writes_per_second"] = rate
        changes.append((_RATE_KEY, f"{_RATE_KEY} from {old_rate:g} to {rate:g}"))
    if scenario.duration != previous.duration:
        if progress.has_read_only_files and not progress.has_load_ended:
            raise ConfigurationError(
                "duration cannot change once the incremental audit has made a file read-only"
            )
        values["duration"] = max(scenario.duration, progress.load_seconds)
        old, new = format_duration(previous.duration), format_duration(values["duration"])
        changes.append(("duration", f"duration from {old} to {new}"))
    for verb, faults, numbers in ("removed", previous, removed), ("added", scenario, added):
        for number in numbers:
            key, fault = f"faults[{number}]", faults.faults[number]
            if fault.phase not in ("load", "final_audit"):
                raise InvalidValueError(f"{key}.phase", fault.phase, "such a table cannot change")
            keys = {"action": fault.action, **get_changed_keys(fault)}
            changes.append((key, f"{verb} fault {_format_table(keys)}"))
    if (generator := scenario.fault_generator) != previous.fault_generator:
        values["fault_generator"] = generator
        table = generator and _format_table(get_changed_keys(generator))
        changes.append(("fault_generator", f"fault_generator to {table or 'off'}"))
    if changes and progress.has_load_ended:
        raise ConfigurationError(f"{changes[0][0]} cannot change after the load; only waivers can")
    texts = [text for _, text in changes]
    if scenario.waivers != previous.waivers:
        values["waivers"] = scenario.waivers
        texts = [*_describe_waiver_changes(previous.waivers, scenario.waivers), *texts]
    if not texts:
        return None
    if len(texts) > _MAX_LISTED_CHANGES:
        texts[_MAX_LISTED_CHANGES:] = [f"{len(texts) - _MAX_LISTED_CHANGES:,} more"]
    update = structs.replace(
        record,
        changes=texts,
        added_faults=[scenario.faults[number] for number in added],
        removed_faults={indexes[n]: progress.begun_counts.get(indexes[n], 0) for n in removed},
        **values,
    )
    if (size := len(ENCODER.encode([*earlier, update]))) > _MAX_RECORD_BYTES:
        raise ConfigurationError(
            f"the run's updates would have {size:,} bytes, over the limit of {_MAX_RECORD_BYTES:,}"
        )
    _check_added_faults(spec, scenario, added, progress.load_seconds)
    _check_generator(spec, scenario)
    _check_disk_images(spec, apply_updates(spec, [*earlier, update]))
    return update


def _check_fixed_keys(previous: Scenario, scenario: Scenario) -> None:
    def list_fixed_values(item: Scenario) -> dict[str, object]:
        # A shorter load cannot keep the phases after its end.
        end_seconds = min(previous.duration, scenario.duration)
        is_limited = item is previous
        phases = [p for p in item.workload.phases if p.at < end_seconds or not is_limited]
        workload = structs.replace(item.workload, block_writes_per_second=0, phases=phases)
        fixed = structs.replace(
            item, duration=0, workload=workload, faults=[], fault_generator=None, waivers=[]
        )
        return dict(_flatten_table(describe_scenario(fixed)))

    expected, found = list_fixed_values(previous), list_fixed_values(scenario)
    for key in expected | found:
        if found.get(key) != expected.get(key):
            new, old = (
                format_value(item[key]) if key in item else "unset" for item in (found, expected)
            )
            raise ConfigurationError(
                f"`update` cannot change {key}: it is {new}, but the run has {old}"
            )


def _flatten_table(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, object]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_table(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value


def _compare_faults(
    previous: list[FaultSettings], faults: list[FaultSettings]
) -> tuple[list[int], list[int]]:
    """Return the indexes of the added tables in `faults`, and of the removed ones in `previous`.

    A changed table is both. So is each table that is timed by it.
    """
    unmatched: dict[bytes, list[int]] = {}
    for index, fault in enumerate(previous):
        unmatched.setdefault(ENCODER.encode(fault), []).append(index)
    added, added_ids = [], set()
    for index, fault in enumerate(faults):
        candidates = unmatched.get(ENCODER.encode(fault))
        if candidates and fault.predecessor_id not in added_ids:
            candidates.pop(0)
        else:
            added.append(index)
            added_ids |= {fault.id} - {""}
    return added, sorted(itertools.chain(*unmatched.values()))


def _check_rate(first: Scenario, rate: float) -> None:
    first_rate = first.workload.block_writes_per_second
    if not (rate and first_rate):
        raise InvalidValueError(_RATE_KEY, rate, "0, which is unthrottled, cannot be set or left")
    if rate > MAX_RATE_FACTOR * first_rate:
        problem = f"expected at most {MAX_RATE_FACTOR} times the run's first rate, {first_rate:g}"
        raise InvalidValueError(_RATE_KEY, rate, problem)


def _check_added_faults(
    spec: RunSpec, scenario: Scenario, added: list[int], load_seconds: float
) -> None:
    first, first_seconds = spec.scenario, list_first_seconds(scenario.faults)
    windows = {(fault.action, fault.heal_window) for fault in first.faults}
    for number in added:
        key, fault = f"faults[{number}]", scenario.faults[number]
        if fault.phase == "load" and not fault.every and first_seconds[number] < load_seconds:
            problem = (
                f"this new or changed fault is due after {format_duration(first_seconds[number])}, "
                f"but the load has already run for {format_duration(round(load_seconds, 1))}"
            )
            raise InvalidValueError(f"{key}.at", fault.at, problem)
        if fault.heal_window is not None and (fault.action, fault.heal_window) not in windows:
            problem = "heal windows cannot change, and the run has no such one for this action"
            raise InvalidValueError(f"{key}.heal_window", fault.heal_window, problem)
        sides = resolve_sides(spec, fault, f"{key}.sides")
        nodes = itertools.chain(*sides, ((fault.role, index) for index in fault.nodes))
        if any(spec.is_retired(*node) for node in nodes):
            problem = "it names a server that the store had retired at the start of the run"
            raise InvalidValueError(f"{key}.action", fault.action, problem)
        if not _is_prepared(spec, structs.replace(first, faults=[fault], fault_generator=None)):
            raise InvalidValueError(f"{key}.action", fault.action, _NEEDS_PREPARATION)


def _check_generator(spec: RunSpec, scenario: Scenario) -> None:
    first, generator = spec.scenario.fault_generator, scenario.fault_generator
    if generator is None:
        return
    if generator.wipe_heal_window != (first and first.wipe_heal_window):
        key = "fault_generator.wipe_heal_window"
        raise InvalidValueError(key, generator.wipe_heal_window, "heal windows cannot change")
    for action in sorted(structs.replace(scenario, faults=[]).get_fault_actions("server")):
        single = structs.replace(generator, actions=[action])
        # The generator itself leaves out a corruption that the contract does not cover.
        if action != "corrupt_disk" and not _is_prepared(
            spec, structs.replace(scenario, faults=[], fault_generator=single)
        ):
            problem = f"it includes {action}, and {_NEEDS_PREPARATION}"
            raise InvalidValueError("fault_generator.actions", generator.actions, problem)


def _is_prepared(spec: RunSpec, scenario: Scenario) -> bool:
    """Return whether the disks, network and store of `spec` suit the faults of `scenario`."""
    first, has_services = spec.scenario, bool(list_store_services(scenario))
    for role in ROLES:
        actions = scenario.get_fault_actions(role)
        if has_real_disk(spec, role, has_services) or is_external(role, has_services):
            continue
        if "power_loss" in actions and not needs_volatile_disk(spec, role, has_services):
            return False
        if "fill_disk" in actions and first.disk_faults == "real":
            return False
    destroys_history = any(f.role == "checker" and f.destroys_copies for f in scenario.faults)
    if destroys_history and not first.get_fault_actions("checker"):  # see `CommitMark`
        return False
    if not has_services:
        return True
    if is_local_run(spec) and needs_private_network(scenario) > needs_private_network(first):
        return False
    get_contract = load_adapter(scenario.target.adapter).get_contract
    return get_contract(scenario).repairs_corruption <= get_contract(first).repairs_corruption


def _check_disk_images(spec: RunSpec, updated: RunSpec) -> None:
    has_services = bool(list_store_services(spec.scenario))
    for role in (role for role in ROLES if has_real_disk(spec, role, has_services)):
        if compute_image_size(updated, role) > _MAX_IMAGE_GROWTH * compute_image_size(spec, role):
            raise ConfigurationError(
                f"with this duration and {_RATE_KEY}, the load could fill the loop file systems "
                f"of the {role} nodes, whose size is fixed"
            )


def _describe_waiver_changes(previous: list[Waiver], waivers: list[Waiver]) -> list[str]:
    texts = [
        f"{verb} waiver {_format_table(structs.asdict(waiver))}"
        for verb, items, others in (("removed", previous, waivers), ("added", waivers, previous))
        for waiver in items
        if waiver not in others
    ]
    return texts or ["reordered the waivers"]


def _format_table(table: Mapping[str, object]) -> str:
    pairs = (f"{key} = {format_value(value)}" for key, value in table.items() if value is not None)
    return f"{{{', '.join(pairs)}}}"
