"""The figures of a run or a campaign, including what a crash or a later command has left."""

from pathlib import Path

from stamphunt.deployment.campaign_status import add_later_results
from stamphunt.deployment.status_query import read_latest_verdict
from stamphunt.model.output_files import CAMPAIGN_FILE
from stamphunt.report.campaign import write_campaign_reports
from stamphunt.report.summary import ResultSummary, read_campaign, read_summary
from stamphunt.runtime import run_directory as files


def read_latest_summary(directory: Path) -> ResultSummary:
    campaign = read_campaign(directory)
    later = add_later_results(campaign, directory) if campaign else {}
    failed_names = [name for name, status in later.items() if status.verdict == "fail"]
    return read_summary(directory, read_latest_verdict, failed_names)


def update_campaign_files(run_directory: Path) -> None:
    """Write a later failure of a campaign's run to `campaign.json` and to the campaign's reports.

    A running campaign does that itself.
    """
    directory = run_directory.resolve().parent
    if not (directory / CAMPAIGN_FILE).exists() or files.get_running_pid(directory):
        return
    with files.lock_run_directory(directory):
        if campaign := read_campaign(directory):
            add_later_results(campaign, directory)
            files.write_json(directory / CAMPAIGN_FILE, campaign)
            write_campaign_reports(directory, campaign, read_latest_summary(directory))
