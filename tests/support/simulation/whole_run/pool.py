"""Runs cases in processes of their own, which are forked from one that has the kernels loaded."""

import contextlib
import faulthandler
import functools
import gc
import importlib
import logging
import multiprocessing.connection
import os
import pickle
import pkgutil
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import warnings
from collections import deque
from pathlib import Path

import stamphunt
from stamphunt.cli.warmup import load_command_kernels
from stamphunt.deployment.warmup import load_all_kernels
from stamphunt.report import html
from tests.support.namespaces import REPOSITORY
from tests.support.simulation.loop import CURRENT_PROCESS
from tests.support.simulation.whole_run.run import CommandReport, SimulatedRun, SimulationResult
from tests.support.simulation.whole_run.system import replace_address_hashes

# Paths reach messages and hashes, so every run knows its directory by the same one.
_CASE_DIRECTORY = Path("/proc/self/cwd")
_ENVIRONMENT = {
    "PYTHONHASHSEED": "0",
    "OPENBLAS_NUM_THREADS": "1",
    "MALLOC_TOP_PAD_": str(16 << 20),  # fewer page faults
    "MALLOC_MMAP_THRESHOLD_": str(16 << 20),
}
# Only a run that hangs may reach these, also on a slow or busy machine.
_MAX_CPU_SECONDS = 300
_MAX_REAL_SECONDS = 1800
_MAX_SEED_COUNT = 12
_MAX_MEMORY_BYTES = 3 << 30
_NICENESS = 5


def run_cases(cases, removed_fix=None, process_count=1, output_directory=None):
    """Return a SimulationResult for each case. `removed_fix` is a function that patches one out.

    `output_directory` gets a directory with the log and the files of each case.
    """
    request = pickle.dumps((list(cases), removed_fix, process_count, output_directory))
    environment = {key: item for key, item in os.environ.items() if "STAMPHUNT" not in key}
    environment |= _ENVIRONMENT
    command = [sys.executable, "-m", __name__]
    reply = subprocess.check_output(command, input=request, cwd=REPOSITORY, env=environment)
    return pickle.loads(reply)


def run_breaching_cases(cases, *arguments, **options):
    """Like `run_cases`, but a case whose defect causes no breach is repeated with another seed.

    What a defect hits changes with the load. Only the ground truth selects a seed, not the verdict.
    """
    results = run_cases(cases, *arguments, **options)
    for _ in range(_MAX_SEED_COUNT):
        indexes = [i for i, item in enumerate(results) if _lacks_breach(item)]
        if not indexes:
            return results
        cases = [results[i].case._replace(seed=results[i].case.seed + 1000) for i in indexes]
        for index, result in zip(indexes, run_cases(cases, *arguments, **options), strict=True):
            results[index] = result
    raise AssertionError(f"no breach with {_MAX_SEED_COUNT} seeds: {cases}")


def _lacks_breach(result):
    is_repaired = result.damage_count and result.case.behavior.repairs
    has_breach = result.breaches or result.is_read_only or is_repaired
    return result.case.defect and not has_breach and result.report.outcome != "error"


def _run_case(case, directory, has_log):
    faulthandler.enable()
    for number in (signal.SIGPROF, signal.SIGALRM):
        faulthandler.register(number, chain=True)
    signal.setitimer(signal.ITIMER_PROF, _MAX_CPU_SECONDS)
    resource.setrlimit(resource.RLIMIT_DATA, (_MAX_MEMORY_BYTES, _MAX_MEMORY_BYTES))
    signal.alarm(_MAX_REAL_SECONDS)
    logging.basicConfig(
        filename=directory / "log" if has_log else os.devnull,
        level=logging.INFO if has_log else logging.CRITICAL,
        format="%(asctime)s %(processName)s %(name)s: %(message)s",
    )
    logging.root.handlers[0].addFilter(_name_process)
    os.chdir(directory)
    # Cases with one seed have the same lineage, so they must not share its generation file.
    os.environ["XDG_STATE_HOME"] = str(_CASE_DIRECTORY / "state")
    result = SimulatedRun(case, _CASE_DIRECTORY).run()
    Path("result").write_bytes(pickle.dumps(result))


def _run_in_children(cases, process_count, output_directory):
    """A child that dies, as from a segmentation fault, has the outcome "error"."""
    results, waiting, running = {}, deque(enumerate(cases)), {}
    while waiting or running:
        while waiting and len(running) < process_count:
            index, case = waiting.popleft()
            directory = Path(tempfile.mkdtemp(prefix=f"case-{case.seed}-", dir=output_directory))
            child = multiprocessing.get_context("fork").Process(
                target=_run_case, args=(case, directory, bool(output_directory))
            )
            child.start()
            running[child.sentinel] = index, child, directory
        for sentinel in multiprocessing.connection.wait(list(running)):
            index, child, directory = running.pop(sentinel)
            child.join()
            if child.exitcode:
                report = CommandReport("error", [f"the process ended with code {child.exitcode}"])
                results[index] = SimulationResult(cases[index], report)
            else:
                results[index] = pickle.loads((directory / "result").read_bytes())
            child.close()
            if not output_directory:
                shutil.rmtree(directory)
    return [results[index] for index in range(len(cases))]


def _name_process(record):
    record.processName = getattr(CURRENT_PROCESS.get(), "name", "")
    return True


def _lower_priority():
    """Virtual time does not depend on the load, so tests in real time get the processor first.

    With autogroups, niceness counts only within a session, and a session has a niceness of its own.
    """
    os.setsid()
    os.nice(_NICENESS)
    with contextlib.suppress(OSError):  # without root, Linux allows ten changes per second
        Path("/proc/self/autogroup").write_text(str(_NICENESS))


def _serve_request():
    _lower_priority()
    gc.disable()
    cases, removed_fix, process_count, output_directory = pickle.load(sys.stdin.buffer)
    # The coroutines of a killed process are never finished.
    warnings.simplefilter("ignore", RuntimeWarning)
    sys.unraisablehook = lambda _: None
    load_all_kernels()
    load_command_kernels()
    for module in pkgutil.walk_packages(stamphunt.__path__, "stamphunt."):
        if module.name.split(".")[1] in ("cli", "deployment", "report"):  # commands import lazily
            importlib.import_module(module.name)
    html.load_template = functools.cache(html.load_template)
    for name in (templates := html.load_template("report.html").environment).list_templates():
        templates.get_template(name)
    replace_address_hashes()
    if removed_fix:
        removed_fix()
    pickle.dump(_run_in_children(cases, process_count, output_directory), sys.stdout.buffer)


if __name__ == "__main__":
    _serve_request()
