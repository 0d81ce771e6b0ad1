"""`stamphunt status`. Scripts poll it, so it imports neither NumPy nor Rich."""

from argparse import Namespace
from pathlib import Path

from stamphunt.cli.output import print_json, print_lines
from stamphunt.deployment.campaign_status import add_later_results
from stamphunt.deployment.status_query import read_status
from stamphunt.model.campaign import Campaign
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import CAMPAIGN_FILE
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.report.gate_text import describe_gate, describe_signatures
from stamphunt.report.verdict_text import describe_outcome, describe_progress, describe_verdict
from stamphunt.runtime.disk import replace_file
from stamphunt.runtime.run_directory import find_result_directory


def show_status(arguments: Namespace) -> int:
    if arguments.html:
        _write_report(arguments.location, arguments.html)
    if (arguments.location / CAMPAIGN_FILE).exists():
        return _show_campaign_status(arguments.location, arguments.json)
    status = read_status(arguments.location)
    if arguments.json:
        print_json(status)
    else:
        progress = [] if status.phase == "done" else [describe_progress(status), ""]
        print_lines([*progress, *describe_verdict(status)])
    return EXIT_CODES[status.verdict]


def _write_report(location: Path, path: Path) -> None:
    from stamphunt.report.files import render_status_report

    if location.is_file() or (location / CAMPAIGN_FILE).exists():
        raise ConfigurationError(f"--html needs a run's output directory, and {location} is none")
    if path.suffix not in (".html", ".htm"):
        raise ConfigurationError(f"--html {path}: expected a name that ends with .html")
    report = render_status_report(find_result_directory(location), read_status(location))
    try:
        replace_file(path, report)
    except OSError as error:
        raise ConfigurationError(f"--html {path}: {error.strerror}") from error


def _show_campaign_status(directory: Path, as_json: bool) -> int:
    campaign = read_json(directory / CAMPAIGN_FILE, Campaign)
    ended = [run for run in campaign.all_runs if run.has_verdict]
    statuses = add_later_results(campaign, directory)
    lines = [f"{name}: {describe_progress(status)}" for name, status in statuses.items()]
    if as_json:
        print_json(campaign)
    else:
        lines += [f"{len(ended):,} run(s) have ended", *describe_signatures(campaign), ""]
        lines += describe_outcome(campaign.verdict, campaign.reasons)
        print_lines([*lines, *describe_gate(campaign)])
    return EXIT_CODES[campaign.outcome]
