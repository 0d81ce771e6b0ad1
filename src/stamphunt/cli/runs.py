"""`stamphunt run`, `attach`, `finish`, `verify` and `clean`."""

import contextlib
import gc
import shlex
import shutil
import sys
from argparse import Namespace
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from msgspec import Struct, field

from stamphunt.cli.detachment import detach_process
from stamphunt.cli.output import print_json, print_lines, print_message
from stamphunt.cli.output_directory import select_output_directory
from stamphunt.cli.progress import show_progress
from stamphunt.cli.scenarios import resolve_scenario
from stamphunt.deployment.live_report import LiveReport
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.output_files import (
    CAMPAIGN_FILE,
    CLUSTER_LINK,
    FINDINGS_FILE,
    REPORT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.stored_json import read_json
from stamphunt.model.toml_file import reject_pipes
from stamphunt.model.verdict import EXIT_CODES, Verdict
from stamphunt.report.causes import describe_kinds, summarize_kinds
from stamphunt.report.finding_index import index_findings
from stamphunt.report.finding_text import describe_finding
from stamphunt.report.verdict_text import describe_verdict


def start_run(arguments: Namespace) -> int:
    if arguments.resume:
        return _resume_run(arguments)
    with _suspend_garbage_collection():
        scenario = resolve_scenario(  # imports the adapter
            "quick" if arguments.scenario is None else arguments.scenario,
            seed=arguments.seed,
            duration=arguments.duration,
            bugs=arguments.bug,
        )
        from stamphunt.deployment.commands import run_scenario  # slow; input errors come first
    command = partial(
        run_scenario,
        scenario,
        label=arguments.label,
        stop_on_fail=arguments.stop_on_fail,
        probe_on_fail=arguments.probe_on_fail,
        earlier_coverage=_read_coverage(arguments.earlier_coverage),
        earlier_directory=arguments.continue_from,
    )
    directory = select_output_directory(arguments)
    print_message(f"output directory: {directory}")
    return _run_command(command, arguments, directory, directory)


def follow_run(arguments: Namespace) -> int:
    reject_pipes(arguments.cluster)
    with _suspend_garbage_collection():
        from stamphunt.deployment.attachment import attach_run
    directory = select_output_directory(arguments)
    print_message(f"output directory: {directory}")
    with _show_statuses(directory) as on_status:
        verdict = attach_run(arguments.cluster, directory, on_status)
    return _print_result(verdict, directory, directory, arguments.json)


def end_run(arguments: Namespace) -> int:
    if arguments.directory.is_file():
        return _finish_announced_run(arguments.directory, arguments.json)
    if (arguments.directory / CAMPAIGN_FILE).exists():
        from stamphunt.cli.campaign import finish_campaign

        return finish_campaign(arguments)
    with _suspend_garbage_collection():
        from stamphunt.deployment.commands import finish_run
    return _run_command(finish_run, arguments, arguments.directory, arguments.directory)


def verify_store(arguments: Namespace) -> int:
    with _suspend_garbage_collection():
        from stamphunt.deployment.commands import verify_run
    directory, results = arguments.directory, arguments.directory / VERIFY_DIRECTORY
    return _run_command(verify_run, arguments, directory, results, rereads_host_config=False)


def remove_run_data(arguments: Namespace) -> int:
    with _suspend_garbage_collection():
        from stamphunt.deployment.cleaning import clean_campaign, clean_run
    options = arguments.cluster, arguments.discard_history, arguments.moved
    if is_campaign := (arguments.directory / CAMPAIGN_FILE).exists():
        results = clean_campaign(arguments.directory, *options)
    else:
        results = [clean_run(arguments.directory, *options)]
    if arguments.json:
        print_json({"runs": results} if is_campaign else results[0])
    else:
        removed = ", ".join(filter(None, (result.store_directory for result in results)))
        store = f"{removed} from the store, and " if removed else ""
        history = "any saved history" if arguments.discard_history else "the history"
        print_lines([f"Removed {store}the nodes' data. The reports and {history} remain."])
    return 0


def _finish_announced_run(cluster_file: Path, as_json: bool) -> int:
    from stamphunt.deployment.attachment import finish_announced_run

    with show_progress() as on_status:
        verdict = finish_announced_run(cluster_file, on_status)
    if as_json:
        print_json(verdict)
    else:
        print_lines([*describe_verdict(verdict), "", _suggest_attach("Report:  ", cluster_file)])
    return EXIT_CODES[verdict.verdict]


def _suggest_attach(label: str, cluster_file: Path) -> str:
    return label + shlex.join([*_get_program(), "attach", str(cluster_file)])


def _detach_run(arguments: Namespace, directories: list[Path]) -> Callable[[Verdict], None]:
    links = [path / CLUSTER_LINK for path in directories if (path / CLUSTER_LINK).is_symlink()]
    if not (cluster_file := arguments.cluster or next(map(Path.readlink, links), None)):
        raise ConfigurationError("--detach needs --cluster")

    def report_start(pid: int) -> None:
        if arguments.json:
            print_json({"directory": str(directories[0]), "pid": pid})
        else:
            lines = [f"The run goes on in the background, in process {pid}."]
            print_lines([*lines, _suggest_attach("Follow:  ", cluster_file)])

    return detach_process(directories[0], report_start)


def _resume_run(arguments: Namespace) -> int:
    directory = select_output_directory(arguments)
    overrides = (arguments.scenario, arguments.seed, arguments.duration, arguments.continue_from)
    if arguments.bug or any(value is not None for value in overrides):
        print_message(
            "warning: --resume continues with the run's saved scenario, and ignores SCENARIO, "
            "--bug, --seed, --duration and --continue-from"
        )
    with _suspend_garbage_collection():
        from stamphunt.deployment.retry import retry_run
    return _run_command(retry_run, arguments, directory, directory)


def _run_command(
    command: Callable[..., Verdict],
    arguments: Namespace,
    directory: Path,
    results: Path,
    rereads_host_config: bool = True,
) -> int:
    reject_pipes(arguments.cluster, arguments.host_config if rereads_host_config else None)
    earlier_directory = getattr(arguments, "continue_from", None)
    directories = [directory, earlier_directory] if earlier_directory else [directory]
    if arguments.moved:
        from stamphunt.deployment.ownership import accept_moved_directory

        for path in directories:
            accept_moved_directory(path)
    progress = None
    if getattr(arguments, "detach", False):
        progress, command = _detach_run(arguments, directories), partial(command, is_detached=True)
    with _show_statuses(directory if results == directory else None, progress) as on_status:
        verdict = command(
            directory,
            cluster_file=arguments.cluster,
            host_config=arguments.host_config,
            on_status=on_status,
        )
    if verdict.verdict == "fail":
        from stamphunt.deployment.result_summary import update_campaign_files

        for path in directories:
            update_campaign_files(path)
    return _print_result(verdict, directory, results, arguments.json)


@contextlib.contextmanager
def _show_statuses(
    report_directory: Path | None, progress: Callable[[Verdict], None] | None = None
) -> Iterator[Callable[[Verdict], None]]:
    """Yield the function that takes each status. `progress` replaces the output on stderr."""
    with contextlib.ExitStack() as stack:
        callbacks = [progress or stack.enter_context(show_progress())]
        if report_directory:
            live_report = stack.enter_context(contextlib.closing(LiveReport(report_directory)))
            callbacks.append(live_report.update)

        def on_status(status: Verdict) -> None:
            for callback in callbacks:
                callback(status)

        yield on_status


@contextlib.contextmanager
def _suspend_garbage_collection() -> Iterator[None]:
    """Importing Numba creates little garbage, but would cause several full collections."""
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()


class _CoverageFile(Struct):
    fault_coverage: FaultCoverage = field(default_factory=FaultCoverage)


def _read_coverage(path: Path | None) -> FaultCoverage:
    return (read_json(path, _CoverageFile) if path else _CoverageFile()).fault_coverage


def _print_result(verdict: Verdict, directory: Path, results: Path, as_json: bool) -> int:
    if as_json:
        print_json(verdict)
        return EXIT_CODES[verdict.verdict]
    lines, next_steps = [], [f"Report:  {results / REPORT_FILE}"]
    index = index_findings(results / FINDINGS_FILE, verdict.finding_groups, 1)
    if kinds := summarize_kinds(verdict.finding_groups, index.sequence_counts):
        lines += ["", *describe_kinds(kinds)]
    for finding in index.examples:
        lines += ["", *describe_finding(finding)]
        if finding.expected_stamps:  # a block past the end of its file has no history
            command = ["explain", str(directory), finding.file, str(finding.block)]
            next_steps.append(f"Next:    {shlex.join([*_get_program(), *command])}")
    if verdict.phase != "done" and results == directory:
        next_steps.append(f"Finish:  {shlex.join([*_get_program(), 'finish', str(directory)])}")
    print_lines([*lines, "", *describe_verdict(verdict), "", *next_steps])
    return EXIT_CODES[verdict.verdict]


def _get_program() -> list[str]:
    """Return a command that starts this installation, which need not be on PATH."""
    program = Path(sys.argv[0])
    if program.name != "stamphunt":
        return [sys.executable, "-m", "stamphunt"]
    return [program.name if shutil.which(program.name) == sys.argv[0] else sys.argv[0]]
