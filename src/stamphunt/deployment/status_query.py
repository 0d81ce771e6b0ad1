"""`stamphunt status`. It imports little, so that it answers quickly."""

from pathlib import Path

from stamphunt.model.output_files import VERDICT_FILE
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.run_directory import get_running_pid, read_verdict

NOT_RUNNING_REASON = (
    "the run stopped before its verdict; get one for the load so far with `stamphunt finish`, "
    "or continue it with `stamphunt run --resume`"
)


def mark_as_stopped(status: Verdict, reason: str = NOT_RUNNING_REASON) -> Verdict:
    if status.phase == "done":
        return status
    status.waiting_for = ""
    status.reasons = [reason, *status.reasons]
    if status.verdict != "fail":
        status.verdict = "inconclusive"
    return status


def read_status(location: Path) -> Verdict:
    """`location` is a run's output directory, or a cluster file."""
    if location.is_file():
        from stamphunt.deployment.queries import read_cluster_status

        return read_cluster_status(location)
    is_running = get_running_pid(location) is not None
    status = read_verdict(location)
    return status if is_running or (location / VERDICT_FILE).exists() else mark_as_stopped(status)
