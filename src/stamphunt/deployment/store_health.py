"""Finds out whether a run of a campaign has left the store unable to heal."""

from collections.abc import Iterable
from pathlib import Path

from stamphunt.deployment.ownership import has_private_store
from stamphunt.model.scenario import Scenario
from stamphunt.release.control_run import (
    list_unhealed_faults,
    measure_healed_faults,
    plan_control_run,
)
from stamphunt.report.finding_index import read_findings
from stamphunt.runtime.run_directory import read_spec, read_verdict


def has_missed_heal(directory: Path) -> bool:
    """Return whether the run has such a finding, in a store that later runs use too."""
    is_shared = not has_private_store(read_spec(directory))
    return is_shared and bool(list_unhealed_faults(read_findings(directory)))


def has_only_missed_heals(directory: Path) -> bool:
    return has_missed_heal(directory) and not _measure_healed_faults(directory)


def _measure_healed_faults(directory: Path) -> dict[str, float]:
    unhealed = list_unhealed_faults(read_findings(directory))
    return measure_healed_faults(read_verdict(directory).faults, unhealed)


def create_control_scenario(suspect: Path, run_directories: Iterable[Path]) -> Scenario | None:
    """Aim at the server of the last missed heal in `suspect`, with a fault that has healed."""
    healed_seconds: dict[str, float] = {}
    for path in run_directories:
        healed_seconds |= _measure_healed_faults(path)
    spec, events = read_spec(suspect), list_unhealed_faults(read_findings(suspect))
    indexes = [item.index for item in events if item.index in spec.list_victim_indexes("server")]
    return plan_control_run(spec.scenario, indexes[-1], healed_seconds) if indexes else None
