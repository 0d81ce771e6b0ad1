"""`stamphunt campaign`: runs one scenario with many seeds, each in its own `stamphunt run`."""

import asyncio
import contextlib
import itertools
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from stamphunt.deployment.campaign_status import add_later_results
from stamphunt.deployment.execution import load_cluster_of_run
from stamphunt.deployment.owner_record import check_owner_record
from stamphunt.deployment.ownership import check_ownership, get_directory_origin, has_private_store
from stamphunt.deployment.run_launcher import CommandResult, RunLauncher, get_log_path
from stamphunt.deployment.store_health import (
    create_control_scenario,
    has_missed_heal,
    has_only_missed_heals,
)
from stamphunt.faults.replay import format_scenario
from stamphunt.model.campaign import MAX_SEED, Campaign, CampaignRun, CampaignSettings
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.exit_codes import EXIT_USAGE_ERROR
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.output_files import (
    CAMPAIGN_FILE,
    FINISH_REQUEST_FILE,
    SCENARIO_FILE,
    SPEC_FILE,
    TRIALS_FILE,
)
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_file import load_scenario
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Outcome, Verdict
from stamphunt.release.gate import Gate, describe_unhealed_store, list_signature_results
from stamphunt.release.planning import RunPlan, get_run_name, list_extra_runs, list_replays
from stamphunt.release.trials import RunTrials, collect_trials
from stamphunt.report.printable import make_printable
from stamphunt.report.verdict_text import format_count, join_limited, summarize_reasons
from stamphunt.runtime import run_directory as files
from stamphunt.targets.registry import load_adapter

_OUTCOMES_BY_SEVERITY: tuple[Outcome, ...] = ("fail", "inconclusive", "pending")
_UNFINISHED_REASON = "the campaign has not finished; --resume continues a stopped one"
_OMISSIONS = ("compare_replicas = false", "the load was ended after")
_MAX_CONSECUTIVE_FAILURES = 3
_CONTROL_RUN_COUNT = 3  # a known defect may hit one of them by chance
_POLL_INTERVAL_SECONDS = 0.25


def create_campaign(directory: Path, scenario_text: bytes, settings: CampaignSettings) -> None:
    files.create_run_directory(directory)
    (directory / SCENARIO_FILE).write_bytes(scenario_text)
    gate: Outcome | None = "pending" if settings.baselines else None
    files.write_json(directory / CAMPAIGN_FILE, Campaign(settings=settings, gate=gate))


def run_campaign(
    directory: Path, on_progress: Callable[[str], None]
) -> tuple[Campaign, Exception | None]:
    """Start or continue the campaign in `directory`. Also return the error that stopped it.

    A stop signal or an error leaves it resumable.
    """
    read_json(directory / CAMPAIGN_FILE, Campaign)  # create no lock file in another directory
    with files.lock_run_directory(directory):
        campaign = read_json(directory / CAMPAIGN_FILE, Campaign)
        if campaign.is_finished:
            return campaign, None
        _check_copied_runs(directory, campaign.settings)
        runner = _CampaignRunner(directory.absolute(), campaign, on_progress)
        return campaign, asyncio.run(runner.run_jobs())


def _check_copied_runs(directory: Path, settings: CampaignSettings) -> None:
    """Refuse a copy that may be outdated, before its stopped runs count as inconclusive."""
    cluster_file = Path(settings.cluster_file) if settings.cluster_file else None
    for path in files.list_campaign_runs(directory):
        try:
            spec = files.read_spec(path)
            is_copy = not files.has_final_verdict(path) and get_directory_origin(path) != "original"
        except ConfigurationError:
            continue  # a damaged directory ends only its own run
        if is_copy:
            check_ownership(path, spec)
            check_owner_record(path, spec, load_cluster_of_run(path, cluster_file))


def request_finish(directory: Path) -> None:
    """End the load of the campaign's runs, and start no other. Return once it is not running."""
    (directory / FINISH_REQUEST_FILE).touch()
    while True:
        is_running = files.get_running_pid(directory) is not None
        for run_directory in files.list_campaign_runs(directory):
            if not files.has_final_verdict(run_directory):
                (run_directory / FINISH_REQUEST_FILE).touch()
        if not is_running:
            return
        time.sleep(_POLL_INTERVAL_SECONDS)


def withdraw_finish_request(directory: Path) -> None:
    for path in (directory, *files.list_campaign_runs(directory)):
        (path / FINISH_REQUEST_FILE).unlink(missing_ok=True)


def read_baseline(directories: Iterable[str]) -> list[RunTrials]:
    runs = []
    for index, directory in enumerate(map(Path, directories)):
        prefix = f"--baseline {directory}"
        if not (directory / CAMPAIGN_FILE).exists():
            raise ConfigurationError(f"{prefix}: expected a campaign's output directory")
        campaign = read_json(directory / CAMPAIGN_FILE, Campaign)
        if campaign.signatures is None and campaign.runs:
            raise ConfigurationError(
                f"{prefix}: an earlier version of stamphunt, with other loads and checks, ran this "
                "campaign. Run it again on the store's earlier release"
            )
        if not (names := [run.directory for run in campaign.all_runs if run.has_verdict]):
            raise ConfigurationError(f"{prefix}: none of its runs has a verdict")
        for name in names:
            runs.append(run := read_json(directory / name / TRIALS_FILE, RunTrials))
            run.baseline_index = index
    return runs


def combine_verdicts(
    runs: list[CampaignRun], is_finished: bool, shortfalls: Sequence[str] = ()
) -> tuple[Outcome, list[str]]:
    """Return the worst verdict of `runs`. Only a finished campaign with a run can pass."""
    results: list[tuple[Outcome, str]] = []
    for outcome in _OUTCOMES_BY_SEVERITY:
        if selected := sorted(
            (run for run in runs if run.verdict == outcome), key=lambda run: run.seed
        ):
            seeds = join_limited(list(dict.fromkeys(str(run.seed) for run in selected)), 8)
            reason = f"{outcome} in {len(selected):,} of {format_count(len(runs), 'run')}"
            results.append(
                (outcome, ": ".join([f"{reason} (seed {seeds})", *selected[0].reasons[:1]]))
            )
    if is_finished and runs:
        results += [("inconclusive", reason) for reason in shortfalls]
    else:
        results.append(("pending", _UNFINISHED_REASON))
    if not results:
        return "pass", [f"{format_count(len(runs), 'run')} passed"]
    return results[0][0], [reason for _, reason in results]


def list_coverage_shortfalls(coverage: FaultCoverage, min_fraction: float) -> list[str]:
    count, total = coverage.covered_transition_count, len(coverage.transitions)
    if count >= min_fraction * max(total, 1):
        return []
    return [
        f"only {count:,} of {total:,} fault transitions were covered, which is below "
        f"verdict.min_fault_coverage = {min_fraction}"
    ]


def _parse_seed(run_name: str) -> int:
    return int(run_name.split("-")[1])


def _get_start_time(run_directory: Path) -> int:
    """Each start or resumption of a run replaces its SPEC_FILE."""
    return (run_directory / SPEC_FILE).stat().st_mtime_ns


def _create_left_fault_error(directory: Path) -> ConfigurationError:
    return ConfigurationError(
        f"{_get_title(directory)} could not undo a fault, which would hit the next runs; see "
        f"{get_log_path(directory)}, remove the cause, and use --resume"
    )


def _get_title(run_directory: Path) -> str:
    return run_directory.name.replace("-", " ")


class _CampaignRunner:
    def __init__(
        self, directory: Path, campaign: Campaign, on_progress: Callable[[str], None]
    ) -> None:
        self._directory = directory
        self._campaign = campaign
        self._settings = settings = campaign.settings
        self._on_progress = on_progress
        self._launcher = RunLauncher(settings.cluster_file, settings.host_config)
        self._start_time = time.monotonic() - campaign.seconds
        self._error: Exception | None = None
        self._failure_count = 0  # consecutive new runs without a verdict
        self._heal_deadline = 0.0  # monotonic time; of the faults of runs that have crashed
        self._limits = self._load_scenario(next(settings.iterate_seeds())).verdict
        self._baseline = read_baseline(settings.baselines)
        ended = [run.directory for run in campaign.all_runs if run.has_verdict]
        self._gate = Gate([self._record_trials(directory / name) for name in ended], self._baseline)
        self._replays = list_replays(self._gate, settings)
        self._started_names = set(ended)
        # These runs resume first, because their faults would hit the others.
        self._faulty_runs: list[Path] = []
        # Then the one that ran last, because the store may still be healing from its faults.
        self._earlier_runs = sorted(files.list_campaign_runs(directory), key=_get_start_time)[::-1]

    async def run_jobs(self) -> Exception | None:
        files.reserve_space(self._directory)
        self._launcher.handle_stop_signals()
        for path in files.list_campaign_runs(self._directory):
            if path.name not in self._started_names and await self._launcher.has_left_fault(path):
                self._faulty_runs.append(path)
        for path in files.list_control_runs(self._directory):
            if await self._launcher.has_left_fault(path):  # even if no further run starts
                await self._launcher.execute_run(path, ["--resume"])
        await asyncio.gather(*(self._run_job() for _ in range(self._settings.job_count)))
        has_verdicts = all(run.has_verdict for run in self._campaign.all_runs)
        self._campaign.is_finished = has_verdicts and not self._launcher.is_stopping
        files.release_space(self._directory)
        self._save_campaign()
        return self._error

    async def _run_job(self) -> None:
        while not self._launcher.is_stopping:
            plan = next((p for p in self._list_plans() if p.name not in self._started_names), None)
            is_check_due = bool(self._campaign.suspect_run) and self._settings.job_count == 1
            if plan is None and (not is_check_due or self._is_ending_early()):
                return
            if time.monotonic() < self._heal_deadline:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                continue
            try:
                if plan is None or is_check_due:
                    await self._check_store_heals()
                else:
                    self._started_names.add(plan.name)
                    await self._run_plan(plan)
            except (ConfigurationError, OSError) as error:
                self._error = self._error or error
                self._launcher.stop_runs()

    def _list_plans(self) -> Iterator[RunPlan]:
        """Yield the runs that may start now, the most urgent first, including ended ones."""
        campaign, settings = self._campaign, self._settings
        for path in (*self._faulty_runs, *self._earlier_runs):
            yield RunPlan(path.name, _parse_seed(path.name))
        has_failed = campaign.outcome == "fail"
        if self._is_budget_spent() or self._is_ending_early():
            return
        yield from self._replays
        extra_runs: Iterable[RunPlan] = ()
        if self._baseline and not has_failed and self._has_extra_runs_left():
            extra_runs = list_extra_runs(self._gate, settings)
        seeds = (RunPlan(get_run_name(seed), seed) for seed in settings.iterate_seeds())
        is_unbounded = settings.has_seed(MAX_SEED)
        yield from itertools.chain(extra_runs if is_unbounded else (), seeds, extra_runs)

    def _is_ending_early(self) -> bool:
        has_stopped = self._settings.stop_on_fail and self._campaign.outcome == "fail"
        return has_stopped or (self._directory / FINISH_REQUEST_FILE).exists()

    def _has_extra_runs_left(self) -> bool:
        count = sum(
            name != get_run_name(seed := _parse_seed(name)) or not self._settings.has_seed(seed)
            for name in self._started_names
        )
        return count < self._settings.max_extra_run_count

    def _is_budget_spent(self) -> bool:
        """Return whether a run of the mean duration so far would end too late."""
        runs, budget_seconds = self._campaign.all_runs, self._settings.budget_seconds
        if budget_seconds is None or not runs:
            return False
        mean_seconds = sum(run.seconds for run in runs) / len(runs)
        return time.monotonic() - self._start_time + mean_seconds > budget_seconds

    async def _run_plan(self, plan: RunPlan) -> None:
        campaign, directory = self._campaign, self._directory / plan.name
        title, is_first = _get_title(directory), plan.name == get_run_name(plan.seed)
        self._on_progress(f"{title}: running; its progress is in {get_log_path(directory)}")
        start_time = time.monotonic()
        exit_code, error = await self._execute_run(directory, self._prepare_run(plan))
        has_left_fault = await self._has_left_fault(directory)
        # After a verdict of another seed, the cause may be in this seed's draw.
        if exit_code == EXIT_USAGE_ERROR and not campaign.runs:
            raise ConfigurationError(f"{title}: {error}")
        verdict: Verdict | None = None
        with contextlib.suppress(ConfigurationError):
            verdict = files.read_verdict(directory)
        has_verdict = verdict is not None and verdict.phase == "done" and not has_left_fault
        outcome: Outcome = "inconclusive"
        reasons = [f"the run ended early with exit code {exit_code}: {error}"]
        if verdict and has_verdict:
            outcome, reasons = verdict.verdict, summarize_reasons(verdict)
            campaign.fault_coverage += verdict.fault_coverage if is_first else FaultCoverage()
            trials = self._record_trials(directory)
            self._gate = Gate([*self._gate.candidate.runs, trials], self._baseline)
            campaign.suspect_run = plan.name if has_missed_heal(directory) else ""
        elif verdict and (verdict.verdict == "fail" or verdict.phase == "done"):
            outcome, reasons = verdict.verdict, summarize_reasons(verdict)
        elif self._launcher.is_stopping:
            return
        run = CampaignRun(
            seed=plan.seed,
            directory=plan.name,
            verdict=outcome,
            reasons=reasons,
            finding_count=verdict.finding_count if verdict else 0,
            has_verdict=has_verdict,
            seconds=time.monotonic() - start_time,
        )
        runs = campaign.runs if is_first else campaign.repetitions
        is_first_attempt = all(item.directory != plan.name for item in runs)
        runs[:] = [*(item for item in runs if item.directory != plan.name), run]
        self._save_campaign()
        cause = [] if outcome == "pass" else reasons[:1]
        self._on_progress(": ".join([f"{title}: {outcome} after {run.seconds:.0f} s", *cause]))
        if has_left_fault:
            raise _create_left_fault_error(directory)
        self._failure_count = 0 if has_verdict else self._failure_count + is_first_attempt
        if self._failure_count >= _MAX_CONSECUTIVE_FAILURES:
            self._on_progress(f"stopping: {self._failure_count} runs in a row had no verdict")
            self._launcher.stop_runs()
        if verdict and not has_verdict:
            self._record_heal_deadline(directory, verdict)
        if not has_verdict or self._settings.keep_files or self._launcher.is_stopping:
            return
        if outcome == "pass" or (outcome == "fail" and not self._has_unknown_signature(trials)):
            exit_code, error = await self._launcher.clean_run(directory)
            if exit_code:
                self._on_progress(f"warning: the files of {title} were not removed: {error}")

    async def _execute_run(self, directory: Path, arguments: list[str]) -> CommandResult:
        result = await self._launcher.execute_run(directory, arguments)
        if files.has_final_verdict(directory) or not await self._has_left_fault(directory):
            return result
        title = _get_title(directory)
        self._on_progress(f"{title}: ended early during a fault; resuming it to undo that")
        return await self._launcher.execute_run(directory, ["--resume"])

    async def _check_store_heals(self) -> None:
        """Raise ConfigurationError if the next runs would inherit a defect of the suspect run."""
        campaign = self._campaign
        suspect = self._directory / campaign.suspect_run
        ended = [self._directory / run.directory for run in campaign.all_runs if run.has_verdict]
        if scenario := create_control_scenario(suspect, ended):
            for _ in range(_CONTROL_RUN_COUNT):
                if not (directory := await self._run_control(scenario)):
                    return
                if not has_missed_heal(directory):
                    break
            else:
                trials = self._record_trials(suspect)
                trials.has_broken_store = True
                files.write_json(suspect / TRIALS_FILE, trials)
                self._gate = Gate(list(map(self._record_trials, ended)), self._baseline)
                raise ConfigurationError(
                    f"after {_get_title(suspect)}, the store did not heal a single "
                    f"{scenario.faults[0].action} in {_CONTROL_RUN_COUNT} control runs, although "
                    f"it did before; see {directory}, repair the store, and use --resume"
                )
        campaign.suspect_run = ""
        self._save_campaign()

    async def _run_control(self, scenario: Scenario) -> Path | None:
        """Return the directory of a control run with a verdict, or None if it was stopped."""
        runs, start_time = self._campaign.control_runs, time.monotonic()
        directory = self._directory / f"control-{len(runs) + 1}"
        title, path = _get_title(directory), directory.with_suffix(".toml")
        self._on_progress(f"{title}: checking that the store still heals")
        path.write_text(format_scenario(scenario), "utf-8")
        arguments = ["--resume"]
        if not (directory / SPEC_FILE).exists():
            shutil.rmtree(directory, ignore_errors=True)
            arguments = [str(path), *(f"--bug={bug}" for bug in self._settings.bugs)]
        _, error = await self._execute_run(directory, arguments)
        if await self._has_left_fault(directory):
            raise _create_left_fault_error(directory)
        if not files.has_final_verdict(directory):
            if self._launcher.is_stopping:
                return None
            raise ConfigurationError(
                f"{title} ended early: {error}; remove the cause, and use --resume"
            )
        verdict = files.read_verdict(directory)
        run = CampaignRun(
            seed=scenario.seed,
            directory=directory.name,
            verdict=verdict.verdict,
            reasons=summarize_reasons(verdict),
            finding_count=verdict.finding_count,
            seconds=time.monotonic() - start_time,
        )
        runs.append(run)
        self._save_campaign()
        if run.verdict != "fail" and not (self._settings.keep_files or self._launcher.is_stopping):
            await self._launcher.clean_run(directory)
        return None if self._launcher.is_stopping else directory

    def _record_heal_deadline(self, directory: Path, status: Verdict) -> None:
        """Delay the next run, whose timeline lacks the faults from which the store is healing."""
        durations = (
            min(event.heal_deadline_seconds - status.seconds, event.heal_window_seconds)
            for event in status.faults
            if (event.planned or event.role in ("server", "metadata")) and not event.skipped
        )
        seconds = max(durations, default=0.0)
        if seconds > 0 and not has_private_store(files.read_spec(directory)):
            self._heal_deadline = max(self._heal_deadline, time.monotonic() + seconds)
            self._on_progress(f"no run starts for {seconds:.0f} s, while the store heals")

    async def _has_left_fault(self, directory: Path) -> bool:
        """A run that the campaign has stopped before its verdict is resumed in any case."""
        is_stopped = self._launcher.is_stopping and not files.has_final_verdict(directory)
        return not is_stopped and await self._launcher.has_left_fault(directory)

    def _has_unknown_signature(self, run: RunTrials) -> bool:
        """Return whether the damage of a failed run is worth keeping in the store."""
        if not self._baseline:
            return True
        signatures = (item.signature for trial in run.trials for item in trial.findings)
        return any(self._gate.decisions[item].status != "known" for item in signatures)

    def _prepare_run(self, plan: RunPlan) -> list[str]:
        """Return the arguments of `stamphunt run`."""
        directory, path = self._directory / plan.name, self._directory / SCENARIO_FILE
        if (directory / SPEC_FILE).exists():
            return ["--resume"]
        if directory.exists():
            shutil.rmtree(directory)  # without SPEC_FILE, the run has written nothing to the store
        if plan.load is not None:
            path = directory.with_suffix(".toml")
            scenario = plan.derive_scenario(self._load_scenario(plan.seed))
            path.write_text(format_scenario(scenario), "utf-8")
        stops_on_fail = self._settings.stop_on_fail and not self._baseline
        return [
            str(path),
            f"--seed={plan.seed}",
            f"--label={self._settings.label}",
            f"--earlier-coverage={self._directory / CAMPAIGN_FILE}",
            *(f"--bug={bug}" for bug in self._settings.bugs),
            # Any complete campaign can become a baseline, and both sides need the same checks.
            "--stop-on-fail" if stops_on_fail else "--probe-on-fail",
        ]

    def _load_scenario(self, seed: int) -> Scenario:
        path = self._directory / SCENARIO_FILE
        return load_scenario(path, lambda name: load_adapter(name).options_type, seed)

    def _record_trials(self, directory: Path) -> RunTrials:
        if not (directory / TRIALS_FILE).exists():
            trials = collect_trials(directory)
            trials.has_only_missed_heals = has_only_missed_heals(directory)
            files.write_json(directory / TRIALS_FILE, trials)
        return read_json(directory / TRIALS_FILE, RunTrials)

    def _save_campaign(self) -> None:
        campaign = self._campaign
        campaign.seconds = time.monotonic() - self._start_time
        shortfalls = list_coverage_shortfalls(
            campaign.fault_coverage, self._limits.min_fault_coverage
        )
        failed_controls = [run for run in campaign.control_runs if run.verdict == "fail"]
        campaign.verdict, campaign.reasons = combine_verdicts(
            campaign.all_runs + failed_controls, campaign.is_finished, shortfalls
        )
        if self._error is not None:
            campaign.reasons.append(
                make_printable(f"the campaign was stopped by an error: {self._error}")
            )
        # One run's note that it has left a check out also limits what the campaign proves.
        run_reasons = (reason for run in campaign.all_runs for reason in run.reasons)
        omissions = {text: item for item in run_reasons for text in _OMISSIONS if text in item}
        notes = list(omissions.values())
        if (self._directory / FINISH_REQUEST_FILE).exists():
            notes.append("no seed was started after `stamphunt finish`")
        campaign.reasons += filter(None, [describe_unhealed_store(self._gate.candidate.runs)])
        campaign.reasons += notes
        campaign.signatures = list_signature_results(self._gate)
        if self._baseline:
            outcome, reasons = self._gate.decide_outcome(
                {plan.seed for plan in self._replays},
                [self._record_trials(self._directory / run.directory) for run in failed_controls],
            )
            if outcome != "fail" and not campaign.is_finished:
                outcome, reasons = "pending", [_UNFINISHED_REASON]
            elif outcome != "fail" and shortfalls:
                outcome, reasons = "inconclusive", shortfalls + reasons
            campaign.gate, campaign.gate_reasons = outcome, reasons + notes
        add_later_results(campaign, self._directory)
        files.write_json(self._directory / CAMPAIGN_FILE, campaign)
