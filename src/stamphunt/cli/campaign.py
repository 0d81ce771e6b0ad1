"""`stamphunt campaign`."""

from argparse import Namespace
from pathlib import Path

from stamphunt.cli.output import print_json, print_lines, print_message
from stamphunt.cli.output_directory import select_output_directory
from stamphunt.cli.scenarios import find_scenario, resolve_scenario
from stamphunt.deployment.campaign import (
    create_campaign,
    read_baseline,
    request_finish,
    run_campaign,
    withdraw_finish_request,
)
from stamphunt.deployment.campaign_status import add_later_results
from stamphunt.deployment.ownership import accept_moved_directory
from stamphunt.deployment.result_summary import read_latest_summary
from stamphunt.model.campaign import MAX_SEED, CampaignSettings
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import REPORT_FILE
from stamphunt.model.scenario import Duration
from stamphunt.model.toml_file import convert_argument, reject_pipes
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.report.campaign import describe_campaign, write_campaign_reports
from stamphunt.runtime.run_directory import list_campaign_runs

_DEFAULT_SEED_COUNT = 20


def start_campaign(arguments: Namespace) -> int:
    directory = select_output_directory(arguments)
    if not arguments.resume:
        name, settings = arguments.scenario or "randomized", _create_settings(arguments)
        reject_pipes(find_scenario(name), arguments.cluster, arguments.host_config)
        # An invalid scenario creates no directory.
        scenario = resolve_scenario(
            name, bugs=arguments.bug, checked_seeds=settings.iterate_seeds()
        )
        _check_baseline_adapter(settings, name, scenario.target.adapter)
        create_campaign(directory, find_scenario(name).read_bytes(), settings)
    else:
        print_message("continuing with the campaign's saved scenario and options")
    print_message(f"output directory: {directory}")
    return _complete_campaign(directory, arguments)


def finish_campaign(arguments: Namespace) -> int:
    request_finish(arguments.directory)
    try:
        return _complete_campaign(arguments.directory, arguments)
    except ConfigurationError:
        withdraw_finish_request(arguments.directory)  # `--resume` carries out the whole campaign
        raise


def _complete_campaign(directory: Path, arguments: Namespace) -> int:
    for path in list_campaign_runs(directory) if arguments.moved else ():
        accept_moved_directory(path)
    campaign, error = run_campaign(directory, print_message)
    add_later_results(campaign, directory)
    summary = read_latest_summary(directory)
    write_campaign_reports(directory, campaign, summary)
    if error is not None:
        raise error
    if arguments.json:
        print_json(campaign)
    else:
        print_lines(
            [*describe_campaign(campaign, summary), "", f"Report:  {directory / REPORT_FILE}"]
        )
    return EXIT_CODES[campaign.outcome]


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
    baselines = list(dict.fromkeys(str(path.resolve()) for path in arguments.baseline))
    baseline_seeds = sorted({run.scenario.seed for run in read_baseline(baselines)})
    return CampaignSettings(
        seed_ranges=arguments.seeds or _list_default_seeds(baseline_seeds, bool(budget_seconds)),
        baselines=baselines,
        max_extra_run_count=min(arguments.extra_runs, MAX_SEED),
        budget_seconds=budget_seconds,
        job_count=arguments.jobs,
        stop_on_fail=arguments.stop_on_fail,
        keep_files=arguments.keep_files,
        label=arguments.label,
        bugs=arguments.bug,
        cluster_file=_format_path(arguments.cluster),
        host_config=_format_path(arguments.host_config),
    )


def _check_baseline_adapter(settings: CampaignSettings, scenario_name: str, adapter: str) -> None:
    """Without its scenario argument, a gate would test the reference store."""
    adapters = {run.scenario.target.adapter for run in read_baseline(settings.baselines)}
    if adapters and adapter not in adapters:
        raise ConfigurationError(
            f"scenario {scenario_name} has target.adapter = {adapter!r}, but the baseline has "
            f"{min(adapters)!r}; name the scenario of the baseline's store"
        )


def _list_default_seeds(baseline_seeds: list[int], has_budget: bool) -> list[tuple[int, int]]:
    """A gate replays the baseline's seeds, and then explores with a quarter as many new ones."""
    last = max(baseline_seeds, default=0)
    count = -(-len(baseline_seeds) // 4) or _DEFAULT_SEED_COUNT
    new_range = (last + 1, MAX_SEED if has_budget else min(last + count, MAX_SEED))
    return [*((seed, seed) for seed in baseline_seeds), new_range]


def _format_path(path: Path | None) -> str | None:
    return None if path is None else str(path.absolute())
