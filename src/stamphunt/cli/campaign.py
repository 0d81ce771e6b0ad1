"""`stamphunt campaign`."""

from argparse import Namespace
from pathlib import Path

from stamphunt.cli.output import print_json, print_lines, print_message
from stamphunt.cli.runs import select_output_directory
from stamphunt.cli.scenarios import find_scenario, resolve_scenario
from stamphunt.deployment.campaign import create_campaign, run_campaign
from stamphunt.model.campaign import CampaignSettings
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import REPORT_FILE
from stamphunt.model.scenario import Duration
from stamphunt.model.toml_file import convert_argument
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.report.campaign import describe_campaign, write_campaign_reports
from stamphunt.report.summary import read_summary

_DEFAULT_SEED_COUNT = 20
_MAX_SEED = (1 << 63) - 1


def start_campaign(arguments: Namespace) -> int:
    directory = select_output_directory(arguments)
    if not arguments.resume:
        name, settings = arguments.scenario or "randomized", _create_settings(arguments)
        resolve_scenario(name, bugs=arguments.bug)  # an invalid scenario creates no directory
        create_campaign(directory, find_scenario(name).read_bytes(), settings)
    else:
        print_message("continuing with the campaign's saved scenario and options")
    print_message(f"output directory: {directory}")
    campaign = run_campaign(directory, print_message)
    summary = read_summary(directory)
    write_campaign_reports(directory, campaign, summary)
    if arguments.json:
        print_json(campaign)
    else:
        print_lines(
            [*describe_campaign(campaign, summary), "", f"Report:  {directory / REPORT_FILE}"]
        )
    return EXIT_CODES[campaign.verdict]


def _create_settings(arguments: Namespace) -> CampaignSettings:
    budget_seconds = None
    if arguments.budget is not None:
        budget_seconds = convert_argument("--budget", arguments.budget, Duration)
    if budget_seconds == 0:
        raise ConfigurationError("--budget = 0: expected more than 0 s")
    if not 1 <= arguments.jobs <= 1000:
        raise ConfigurationError(f"--jobs = {arguments.jobs}: expected 1 to 1000")
    if arguments.jobs > 1 and (arguments.cluster or arguments.host_config):
        raise ConfigurationError(
            f"--jobs = {arguments.jobs} cannot be combined with --cluster or --host-config: "
            "the faults of one run would hit the other runs' servers unrecorded"
        )
    return CampaignSettings(
        seed_ranges=arguments.seeds or [(1, _MAX_SEED if budget_seconds else _DEFAULT_SEED_COUNT)],
        budget_seconds=budget_seconds,
        job_count=arguments.jobs,
        stop_on_fail=arguments.stop_on_fail,
        keep_files=arguments.keep_files,
        label=arguments.label,
        bugs=arguments.bug,
        cluster_file=_format_path(arguments.cluster),
        host_config=_format_path(arguments.host_config),
    )


def _format_path(path: Path | None) -> str | None:
    return None if path is None else str(path.absolute())
