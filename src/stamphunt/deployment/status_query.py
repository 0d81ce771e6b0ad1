"""`stamphunt status`. It imports little, so that it answers quickly."""

import contextlib
from pathlib import Path

from stamphunt.deployment.stopped_run import mark_as_stopped
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import CLUSTER_LINK, VERDICT_FILE
from stamphunt.model.verdict import Verdict
from stamphunt.report.printable import make_printable
from stamphunt.runtime.run_directory import (
    find_result_directory,
    get_running_pid,
    has_final_verdict,
    read_spec,
    read_unwaived_damage,
    read_verdict,
)
from stamphunt.runtime.waiver_checks import add_waiver_checks


def read_status(location: Path) -> Verdict:
    """`location` is a run's output directory, or a cluster file."""
    if location.is_file():
        from stamphunt.deployment.queries import read_cluster_status

        return read_cluster_status(location)
    if (location / CLUSTER_LINK).is_symlink() and not (
        has_final_verdict(location) or get_running_pid(location)
    ):
        from stamphunt.deployment.queries import read_standby_status

        return read_standby_status(location) or read_local_status(location)
    return read_local_status(location)


def read_local_status(location: Path) -> Verdict:
    if (results := find_result_directory(location)) != location:
        verdict = read_latest_verdict(results)
        verdict.reasons.append(
            make_printable(f"this is the result of `stamphunt verify`, in {results}")
        )
        return add_waiver_checks(location, verdict)
    is_running = get_running_pid(location) is not None
    if is_running:
        with contextlib.suppress(ConfigurationError):
            return read_verdict(location)
    status = add_waiver_checks(location, read_latest_verdict(location))
    return status if is_running or (location / VERDICT_FILE).exists() else mark_as_stopped(status)


def read_latest_verdict(directory: Path) -> Verdict:
    """Like `read_verdict`, also after a power loss."""
    if (directory / VERDICT_FILE).exists():
        return read_verdict(directory)
    with contextlib.suppress(ConfigurationError):
        if (status := read_verdict(directory)).verdict == "fail" or not read_unwaived_damage(
            directory
        ):
            return status
    from stamphunt.coordinator.recorded_findings import read_recorded_status

    return read_recorded_status(directory, read_spec(directory))
