"""The record of one `stamphunt update`, and the scenario that follows from a run's records."""

from collections.abc import Sequence

from msgspec import UNSET, Struct, UnsetType, structs

from stamphunt.model.fault_settings import (
    PREDECESSOR_KEYS,
    FaultGeneratorSettings,
    FaultSettings,
    count_occurrences,
    list_first_seconds,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Phase, Scenario, Waiver, WorkloadSettings


class ScenarioUpdate(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A field with its default is unchanged."""

    id: str
    seconds: float  # run seconds
    unix_seconds: float
    load_seconds: float  # of the load until then
    changes: list[str]  # one line each, for people
    block_writes_per_second: float | None = None
    duration: float | None = None
    added_faults: list[FaultSettings] = []
    # The occurrences that had begun, by index in the run's first tables and all added ones.
    removed_faults: dict[int, int] = {}
    fault_generator: FaultGeneratorSettings | UnsetType | None = UNSET
    waivers: list[Waiver] | None = None  # all of them

    @property
    def needs_fault_check(self) -> bool:
        return bool(self.added_faults or self.fault_generator)


def apply_updates(spec: RunSpec, updates: Sequence[ScenarioUpdate]) -> RunSpec:
    """Return the spec whose scenario describes the whole run, before and after each update.

    A new rate is a workload phase. A table of `faults` keeps its index, which is in the IDs of its
    events: a removed one gets `max_count`, and an added one is appended.
    """
    scenario = spec.scenario
    for update in updates:
        scenario = _replace_settings(scenario, update)
        if (rate := update.block_writes_per_second) is not None:
            phases = _scale_phases(spec.scenario.workload, rate, update.load_seconds)
            earlier = [item for item in scenario.workload.phases if item.at < update.load_seconds]
            workload = structs.replace(scenario.workload, phases=earlier + phases)
            scenario = structs.replace(scenario, workload=workload)
        scenario = structs.replace(scenario, faults=_update_faults(scenario.faults, update))
    return structs.replace(spec, scenario=_limit_to_duration(scenario)) if updates else spec


def get_submitted_scenario(
    scenario: Scenario, updates: Sequence[ScenarioUpdate]
) -> tuple[Scenario, list[int]]:
    """Return the user's latest scenario, and the index of each of its faults in `apply_updates`."""
    faults = [*scenario.faults, *(fault for update in updates for fault in update.added_faults)]
    removed = {index for update in updates for index in update.removed_faults}
    indexes = [index for index in range(len(faults)) if index not in removed]
    for update in updates:
        scenario = _replace_settings(scenario, update)
        if (rate := update.block_writes_per_second) is not None:
            workload = structs.replace(scenario.workload, block_writes_per_second=rate)
            scenario = structs.replace(scenario, workload=workload)
    return structs.replace(scenario, faults=[faults[index] for index in indexes]), indexes


def _replace_settings(scenario: Scenario, update: ScenarioUpdate) -> Scenario:
    generator = update.fault_generator
    return structs.replace(
        scenario,
        duration=scenario.duration if update.duration is None else update.duration,
        fault_generator=scenario.fault_generator if generator is UNSET else generator,
        waivers=scenario.waivers if update.waivers is None else update.waivers,
    )


def _scale_phases(workload: WorkloadSettings, rate: float, first_seconds: float) -> list[Phase]:
    """Return the phases from `first_seconds` on, as if `rate` were the workload's."""
    phases = [Phase(), *sorted(workload.phases, key=lambda phase: phase.at)]
    current = [phase for phase in phases if phase.at <= first_seconds][-1]
    later = [phase for phase in phases if phase.at > first_seconds]
    factor = rate / workload.block_writes_per_second
    return [
        structs.replace(phase, rate_multiplier=phase.rate_multiplier * factor)
        for phase in (structs.replace(current, at=first_seconds), *later)
    ]


def _update_faults(faults: list[FaultSettings], update: ScenarioUpdate) -> list[FaultSettings]:
    faults = list(faults)
    # An added table may take over the `id` of a removed one.
    ids = {faults[index].id for index in update.removed_faults} - {""}
    for index, begun_count in update.removed_faults.items():
        names = {key: getattr(faults[index], key) for key in ("id", *PREDECESSOR_KEYS)}
        faults[index] = structs.replace(
            faults[index],
            max_count=begun_count,
            **{key: f"{name}-{update.id}" for key, name in names.items() if name in ids},
        )
    return faults + [_skip_past_periods(fault, update) for fault in update.added_faults]


def _skip_past_periods(fault: FaultSettings, update: ScenarioUpdate) -> FaultSettings:
    if not fault.every or fault.phase != "load":
        return fault
    first_seconds = fault.every if fault.at is None else fault.at
    count = count_occurrences(fault, first_seconds, update.load_seconds)
    max_count = None if fault.max_count is None else fault.max_count - count
    return structs.replace(fault, at=first_seconds + count * fault.every, max_count=max_count)


def _limit_to_duration(scenario: Scenario) -> Scenario:
    """Keep the scenario valid for `replay.toml`, although its duration may have been shortened."""
    phases = [phase for phase in scenario.workload.phases if phase.at < scenario.duration]
    faults = [
        structs.replace(fault, max_count=0)
        if fault.phase == "load" and seconds >= scenario.duration
        else fault
        for fault, seconds in zip(scenario.faults, list_first_seconds(scenario.faults), strict=True)
    ]
    workload = structs.replace(scenario.workload, phases=phases)
    return structs.replace(scenario, workload=workload, faults=faults)
