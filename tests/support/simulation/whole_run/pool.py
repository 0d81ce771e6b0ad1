"""Runs plans in processes of their own, which are forked from one that has the kernels loaded."""

import faulthandler
import gc
import logging
import multiprocessing.connection
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import warnings
from collections import Counter, deque
from pathlib import Path

from stamphunt.deployment.warmup import load_all_kernels
from tests.support.namespaces import REPOSITORY
from tests.support.simulation.loop import CURRENT_PROCESS
from tests.support.simulation.whole_run.run import SimulatedRun, SimulationResult

_MAX_REAL_SECONDS = 400


def run_plans(plans, removed_fix=None, process_count=1, log_path=None):
    """Return a SimulationResult for each plan. `removed_fix` is a function that patches one out."""
    request = pickle.dumps((list(plans), removed_fix, process_count, log_path))
    environment = {**os.environ, "PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-m", __name__]
    reply = subprocess.check_output(command, input=request, cwd=REPOSITORY, env=environment)
    return pickle.loads(reply)


def _run_plan(plan, directory):
    faulthandler.enable()
    signal.alarm(_MAX_REAL_SECONDS)
    (directory / "run").mkdir()
    result = SimulatedRun(plan, directory / "run").run()
    (directory / "result").write_bytes(pickle.dumps(result))


def _run_in_children(plans, process_count):
    """A child that dies, as from a segmentation fault, violates the invariant."""
    results, waiting, running = {}, deque(enumerate(plans)), {}
    while waiting or running:
        while waiting and len(running) < process_count:
            index, plan = waiting.popleft()
            directory = Path(tempfile.mkdtemp(prefix="stamphunt-"))
            child = multiprocessing.get_context("fork").Process(
                target=_run_plan, args=(plan, directory)
            )
            child.start()
            running[child.sentinel] = index, child, directory
        for sentinel in multiprocessing.connection.wait(list(running)):
            index, child, directory = running.pop(sentinel)
            child.join()
            if child.exitcode:
                violation = f"the process ended with exit code {child.exitcode}"
                results[index] = SimulationResult(plans[index], violation, "", [], [], Counter(), 0)
            else:
                results[index] = pickle.loads((directory / "result").read_bytes())
            child.close()
            shutil.rmtree(directory)
    return [results[index] for index in range(len(plans))]


def _name_process(record):
    record.processName = getattr(CURRENT_PROCESS.get(), "name", "")
    return True


def _serve_request():
    plans, removed_fix, process_count, log_path = pickle.load(sys.stdin.buffer)
    log_format = "%(asctime)s %(processName)s %(name)s: %(message)s"
    logging.basicConfig(filename=log_path or os.devnull, level=logging.INFO, format=log_format)
    logging.root.handlers[0].addFilter(_name_process)
    # The coroutines of a killed process are never finished.
    warnings.simplefilter("ignore", RuntimeWarning)
    sys.unraisablehook = lambda _: None
    load_all_kernels()
    gc.disable()  # a finalizer would run at a moment that the seed does not fix
    if removed_fix:
        removed_fix()
    pickle.dump(_run_in_children(plans, process_count), sys.stdout.buffer)


if __name__ == "__main__":
    _serve_request()
