"""Whether a run that is no longer running has left a fault in effect, on any of its machines."""

from contextlib import closing
from pathlib import Path

from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.deployment.announcement import Announcer, lock_cluster
from stamphunt.deployment.execution import check_cluster_is_free, load_cluster_of_run
from stamphunt.faults.executor import has_unfinished_faults
from stamphunt.model.output_files import CLEANING_FILE, CLUSTER_LINK, RETIRED_FILE
from stamphunt.model.run import RunSpec
from stamphunt.runtime.run_directory import read_spec


def has_leftover_faults(directory: Path, cluster_file: Path | None) -> bool:
    """It blocks. Raises ConfigurationError if a cluster must be asked, and does not answer."""
    if has_unfinished_faults(directory):
        return True
    has_passed_check = any((directory / name).exists() for name in (RETIRED_FILE, CLEANING_FILE))
    if has_passed_check or not (directory / CLUSTER_LINK).is_symlink():
        return False
    if not _may_have_open_faults(directory, spec := read_spec(directory)):
        return False
    cluster = load_cluster_of_run(directory, cluster_file)
    assert cluster is not None
    check_cluster_is_free(cluster, spec)
    with lock_cluster(cluster), closing(Announcer(cluster)) as announcer:
        return bool(announcer.collect_cleaning_errors(spec, is_fault_check=True))


def _may_have_open_faults(directory: Path, spec: RunSpec) -> bool:
    """Only its machine knows whether a fault that is open in the timeline was undone later."""
    status = read_recorded_status(directory, spec)
    if status.phase == "done":
        return any(event.planned and event.end_seconds is None for event in status.faults)
    has_faults = bool(
        spec.scenario.faults or spec.scenario.fault_generator or status.scenario_updates
    )
    return has_faults and status.phase != "starting"
