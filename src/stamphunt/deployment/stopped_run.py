"""The verdict of a run that has stopped early."""

from stamphunt.model.verdict import Verdict

NOT_RUNNING_REASON = (
    "the run stopped before its verdict; get one for the load so far with `stamphunt finish`, "
    "or continue it with `stamphunt run --resume`"
)


def mark_as_stopped(status: Verdict, reason: str = NOT_RUNNING_REASON) -> Verdict:
    if status.phase == "done":
        return status
    status.waiting_for = ""
    status.reasons = list(dict.fromkeys([reason, *status.reasons]))
    if status.verdict != "fail":
        status.verdict = "inconclusive"
    return status


def mark_as_silent(status: Verdict, address: str) -> None:
    """`status` is the last one of a cluster's coordinator, which has stopped renewing its lease."""
    if status.phase != "done":
        status.waiting_for = f"waiting for a standby: the coordinator at {address} is silent"
        status.reasons = [
            f"the coordinator at {address} is silent; what follows is its last status",
            *status.reasons,
        ]
        status.sample = status.phase_seconds_left = None
