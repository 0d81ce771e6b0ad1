"""`stamphunt campaign`: runs one scenario with many seeds, each in its own `stamphunt run`."""

import asyncio
import contextlib
import itertools
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from stamphunt.agent.spawner import set_parent_death_signal
from stamphunt.model.campaign import Campaign, CampaignRun, CampaignSettings
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.exit_codes import EXIT_USAGE_ERROR, STOP_SIGNALS
from stamphunt.model.output_files import CAMPAIGN_FILE, SCENARIO_FILE, SPEC_FILE
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Outcome, Verdict
from stamphunt.report.verdict_text import format_count, join_limited, summarize_reasons
from stamphunt.runtime import run_directory as files

_OUTCOMES_BY_SEVERITY: tuple[Outcome, ...] = ("fail", "inconclusive", "pending")


def create_campaign(directory: Path, scenario_text: bytes, settings: CampaignSettings) -> None:
    files.create_run_directory(directory)
    (directory / SCENARIO_FILE).write_bytes(scenario_text)
    files.write_json(directory / CAMPAIGN_FILE, Campaign(settings=settings))


def run_campaign(directory: Path, on_progress: Callable[[str], None]) -> Campaign:
    """Start or continue the campaign in `directory`. A stop signal leaves it resumable."""
    read_json(directory / CAMPAIGN_FILE, Campaign)  # create no lock file in another directory
    with files.lock_run_directory(directory):
        campaign = read_json(directory / CAMPAIGN_FILE, Campaign)
        if not campaign.is_finished:
            asyncio.run(_CampaignRunner(directory.absolute(), campaign, on_progress).run_jobs())
    return campaign


def combine_verdicts(runs: list[CampaignRun], is_finished: bool) -> tuple[Outcome, list[str]]:
    """Return the worst verdict of `runs`. Only a finished campaign with a run can pass."""
    results: list[tuple[Outcome, str]] = []
    for outcome in _OUTCOMES_BY_SEVERITY:
        if selected := sorted(
            (run for run in runs if run.verdict == outcome), key=lambda run: run.seed
        ):
            seeds = join_limited([str(run.seed) for run in selected], 8)
            reason = f"{outcome} in {len(selected):,} of {format_count(len(runs), 'run')}"
            results.append(
                (outcome, ": ".join([f"{reason} (seed {seeds})", *selected[0].reasons[:1]]))
            )
    if not (is_finished and runs):
        results.append(
            ("pending", "the campaign has not finished; --resume continues a stopped one")
        )
    if not results:
        return "pass", [f"{format_count(len(runs), 'run')} passed"]
    return results[0][0], [reason for _, reason in results]


class _CampaignRunner:
    def __init__(
        self, directory: Path, campaign: Campaign, on_progress: Callable[[str], None]
    ) -> None:
        self._directory = directory
        self._campaign = campaign
        self._settings = campaign.settings
        self._on_progress = on_progress
        self._start_time = time.monotonic() - campaign.seconds
        self._processes: set[asyncio.subprocess.Process] = set()
        self._is_stopping = False
        self._error: Exception | None = None
        ended_seeds = {run.seed for run in campaign.runs}
        ranges = (range(first, last + 1) for first, last in self._settings.seed_ranges)
        self._seeds = (seed for seed in itertools.chain(*ranges) if seed not in ended_seeds)

    async def run_jobs(self) -> None:
        for number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, self._stop_runs)
        await asyncio.gather(*(self._run_job() for _ in range(self._settings.job_count)))
        self._campaign.is_finished = not self._is_stopping
        self._save_campaign()
        if self._error is not None:
            raise self._error

    async def _run_job(self) -> None:
        for seed in self._seeds:
            was_started = (self._directory / _get_run_name(seed) / SPEC_FILE).exists()
            if self._is_stopping or not (was_started or self._may_start_run()):
                return
            try:
                await self._run_seed(seed, was_started)
            except (ConfigurationError, OSError) as error:
                self._error = self._error or error
                self._stop_runs()

    def _may_start_run(self) -> bool:
        """A run starts only if one of the mean duration so far would end within the budget."""
        runs, budget_seconds = self._campaign.runs, self._settings.budget_seconds
        if self._settings.stop_on_fail and self._campaign.verdict == "fail":
            return False
        if budget_seconds is None or not runs:
            return True
        mean_seconds = sum(run.seconds for run in runs) / len(runs)
        return time.monotonic() - self._start_time + mean_seconds <= budget_seconds

    async def _run_seed(self, seed: int, was_started: bool) -> None:
        directory = self._directory / _get_run_name(seed)
        log_path = directory.with_suffix(".log")
        self._on_progress(f"seed {seed}: running; its progress is in {log_path}")
        start_time = time.monotonic()
        arguments = ["--resume"] if was_started else self._list_start_arguments(seed)
        options = {
            "output-directory": directory,
            "cluster": self._settings.cluster_file,
            "host-config": self._settings.host_config,
        }
        arguments += [f"--{name}={value}" for name, value in options.items() if value]
        exit_code, error = await self._execute_command(["run", *arguments], log_path)
        if exit_code == EXIT_USAGE_ERROR:
            raise ConfigurationError(f"seed {seed}: {error}")
        verdict: Verdict | None = None
        with contextlib.suppress(ConfigurationError):
            verdict = files.read_verdict(directory)
        if verdict and (verdict.phase == "done" or verdict.verdict == "fail"):
            outcome, reasons = verdict.verdict, summarize_reasons(verdict)
            self._campaign.fault_coverage += verdict.fault_coverage
        elif self._is_stopping:
            return
        else:
            outcome, reasons = (
                "inconclusive",
                [f"the run ended early with exit code {exit_code}: {error}"],
            )
        run = CampaignRun(
            seed=seed,
            directory=directory.name,
            verdict=outcome,
            reasons=reasons,
            finding_count=verdict.finding_count if verdict else 0,
            seconds=time.monotonic() - start_time,
        )
        self._campaign.runs.append(run)
        self._save_campaign()
        cause = [] if outcome == "pass" else reasons[:1]
        self._on_progress(": ".join([f"seed {seed}: {outcome} after {run.seconds:.0f} s", *cause]))
        if outcome == "pass" and not (self._settings.keep_files or self._is_stopping):
            exit_code, error = await self._execute_command(["clean", str(directory)], log_path)
            if exit_code:
                self._on_progress(f"warning: the files of seed {seed} were not removed: {error}")

    def _list_start_arguments(self, seed: int) -> list[str]:
        return [
            str(self._directory / SCENARIO_FILE),
            f"--seed={seed}",
            f"--label={self._settings.label}",
            f"--earlier-coverage={self._directory / CAMPAIGN_FILE}",
            *(f"--bug={bug}" for bug in self._settings.bugs),
        ]

    async def _execute_command(self, arguments: list[str], log_path: Path) -> tuple[int, str]:
        """Return the exit code, and the error message or else the last line of the output."""
        with log_path.open("ab") as log:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "stamphunt", *arguments),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,  # Ctrl-C reaches a run once, from `_stop_runs`
                preexec_fn=partial(set_parent_death_signal, signal.SIGTERM),
            )
        self._processes.add(process)
        if self._is_stopping:
            process.terminate()
        try:
            exit_code = await process.wait()
        finally:
            self._processes.remove(process)
        output = log_path.read_text(errors="replace").strip()
        return exit_code, output.rpartition("\nerror: " if "\nerror: " in output else "\n")[
            2
        ].removeprefix("error: ")

    def _stop_runs(self) -> None:
        if not self._is_stopping:
            self._is_stopping = True
            for process in self._processes:
                with contextlib.suppress(ProcessLookupError):
                    process.terminate()

    def _save_campaign(self) -> None:
        campaign = self._campaign
        campaign.seconds = time.monotonic() - self._start_time
        campaign.verdict, campaign.reasons = combine_verdicts(campaign.runs, campaign.is_finished)
        files.write_json(self._directory / CAMPAIGN_FILE, campaign)


def _get_run_name(seed: int) -> str:
    return f"seed-{seed}"
