"""The one whole run among the quick tests. `end_to_end/` has the others."""

import pytest

from tests.support.command_line import run_stamphunt
from tests.support.runs import Run, run_command


def has_enough_load(status):
    """A machine that stalls for the length of a short load would issue no sync.

    One that stalls during a kill would leave it without effect, so the kill is repeated.
    """
    has_restarted = any(
        item["action"] == "kill" and item["end_seconds"] and item["block_writes"]
        for item in status["faults"]
    )
    return has_restarted and status["counts"]["file_steps_acknowledged"] >= 200


@pytest.mark.quick
def test_run_with_a_kill_goes_from_load_to_verdict(tmp_path):
    fault = {"at": "1s", "every": "30s", "nodes": [0], "duration": "1s"}
    # `finish` can coincide with a repetition.
    settings = {"duration": "1h", "faults": [fault], "verdict": {"min_fault_fraction": 0}}
    with Run(tmp_path).start_scenario(
        settings | {"workload": {"files": {"steps_per_second": 100}}}
    ) as run:
        run.wait_for_status(has_enough_load)
        run_command("finish", run.directory)
        verdict = run.wait_for_verdict("pass")
    assert all(account["checked"] for account in verdict["accounting"].values())
    assert 'id="accounting"' in (run.directory / "report.html").read_text()
    run_stamphunt("check", run.directory, exit_code=run.process.returncode)
