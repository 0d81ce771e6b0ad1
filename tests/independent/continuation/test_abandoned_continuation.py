"""The findings of a continuation's verification count for the earlier run, however it ends."""

import signal
import subprocess

import pytest

from tests.independent.continuation import test_interrupted_verification as verification
from tests.support.runs import COMMAND, is_alive, wait_until

pytestmark = pytest.mark.slow

run, store = verification.run, verification.store


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_second_continuation_does_not_pass_after_a_finding(tmp_path, run, store, is_interrupted):
    """The first verification reports a corrupt copy, which its read-back then repairs."""
    arguments = "run", tmp_path / "run.toml", "--continue-from", run.directory, "--output-directory"
    verification.start_verification(run, store, tmp_path / "first", *arguments, tmp_path / "first")
    if is_interrupted:
        processes = run.list_processes()
        run.process.send_signal(signal.SIGINT)
        run.process.wait()
        wait_until(lambda: not any(map(is_alive, processes)))
    store.holds_replies = False
    run.process.wait()
    result = subprocess.run([*COMMAND, *arguments, tmp_path / "second"], env=run.environment)
    assert result.returncode in (1, 2)
