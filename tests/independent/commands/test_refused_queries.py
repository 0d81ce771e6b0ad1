"""Queries with valid input get an answer."""

import json
from contextlib import nullcontext

import pytest

from stamphunt.runtime.run_directory import lock_run_directory
from tests.end_to_end.test_release_cycle import start_posix_run
from tests.support.command_line import run_stamphunt
from tests.support.runs import Run

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("keys", [{}, {"block": 3}])
def test_nemesis_event_that_names_a_block_is_ignored(keys):
    read = {"f": "read", "process": 1, "file": "f0", "block": 3}
    events = [
        {"type": "info", "process": "nemesis", "file": "f0", **keys},
        {"type": "invoke", **read},
        {"type": "ok", "value": 0, **read},
    ]
    run_stamphunt("check", "-", input="".join(f"{json.dumps(event)}\n" for event in events))


@pytest.mark.parametrize("is_locked", [False, True])
def test_explain_answers_while_minimize_holds_the_directory(tmp_path, is_locked):
    """`minimize` holds the lock, and starts none of this run's nodes."""
    (store := tmp_path / "store").mkdir()
    with start_posix_run(Run(tmp_path), store, "1s") as run:
        run.process.wait()
    run_stamphunt("clean", run.directory)  # without its token, a query of the nodes fails at once
    with lock_run_directory(run.directory) if is_locked else nullcontext():
        run_stamphunt("explain", run.directory, "f0", 1)
