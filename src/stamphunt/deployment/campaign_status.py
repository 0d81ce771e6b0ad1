"""A campaign's current result. It imports little, so that `status` answers quickly."""

import contextlib
from pathlib import Path

from stamphunt.deployment.status_query import read_latest_verdict, read_status
from stamphunt.model.campaign import Campaign
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.run_directory import (
    find_result_directory,
    list_campaign_runs,
    list_failed_verifications,
    read_unwaived_damage,
)


def add_later_results(campaign: Campaign, directory: Path) -> dict[str, Verdict]:
    """Add what `campaign.json` lacks: the runs in progress, and failures of later commands.

    Return the status of each such run, by its name.
    """
    ended, statuses = {run.directory for run in campaign.all_runs if run.has_verdict}, {}
    decided = {run.directory for run in campaign.all_runs if run.verdict in ("pass", "fail")}
    for path in list_campaign_runs(directory):
        is_unrecorded = path.name not in ended or find_result_directory(path) != path
        if is_unrecorded or path.name not in decided:  # `run --resume` can still fail it
            with contextlib.suppress(ConfigurationError):  # a starting run has no status yet
                if (status := read_status(path)).verdict == "fail" or is_unrecorded:
                    statuses[path.name] = status
    recorded = {run.directory for run in campaign.all_runs if run.verdict == "fail"}
    for name in sorted(recorded & ended):
        if campaign.gate == "pass" and _has_new_damage(directory / name):
            _revoke_gate(campaign, name)
    for name, status in statuses.items():
        if status.verdict == "fail" and name not in recorded:
            campaign.verdict = "fail"
            others = (item for item in campaign.reasons if not item.startswith(f"fail in {name}: "))
            campaign.reasons = [f"fail in {name}: {status.reasons[0]}", *others]
            if campaign.gate == "pass":
                _revoke_gate(campaign, name)
    return statuses


def _revoke_gate(campaign: Campaign, run_name: str) -> None:
    campaign.gate = "inconclusive"
    campaign.gate_reasons = [f"{run_name} has failed a later verification"]


def _has_new_damage(directory: Path) -> bool:
    """Return whether a verification of a failed run has found more than that run."""
    return any(
        read_unwaived_damage(results) - read_unwaived_damage(directory)
        or read_latest_verdict(results).finding_count > read_latest_verdict(directory).finding_count
        for results in list_failed_verifications(directory)
    )
