"""Runs plans in processes of their own, which are forked from one that has the kernels loaded."""

import gc
import logging
import multiprocessing
import os
import pickle
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

from stamphunt.deployment.warmup import load_all_kernels
from tests.support.namespaces import REPOSITORY
from tests.support.simulation.loop import CURRENT_PROCESS
from tests.support.simulation.whole_run.run import SimulatedRun


def run_plans(plans, removed_fix=None, process_count=1, log_path=None):
    """Return a SimulationResult for each plan. `removed_fix` is a function that patches one out."""
    request = pickle.dumps((list(plans), removed_fix, process_count, log_path))
    environment = {**os.environ, "PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-m", __name__]
    reply = subprocess.check_output(command, input=request, cwd=REPOSITORY, env=environment)
    return pickle.loads(reply)


def _run_plan(plan):
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        return SimulatedRun(plan, Path(directory)).run()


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
    with multiprocessing.get_context("fork").Pool(process_count, maxtasksperchild=1) as pool:
        pickle.dump(pool.map(_run_plan, plans, chunksize=1), sys.stdout.buffer)


if __name__ == "__main__":
    _serve_request()
