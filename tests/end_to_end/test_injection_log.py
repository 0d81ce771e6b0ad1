"""Saving the reference store's injection log does not change the verdict."""

import json
import os
import time

from stamphunt.agent.protocol import MAX_UNNOTICED_OUTAGE_SECONDS
from tests.support.runs import Run, wait_until


def test_slow_injection_log_is_no_fault_after_the_last_audit(tmp_path):
    settings = {"duration": "2s", "contract": {"heal_window": "2s"}}
    with Run(tmp_path).start_scenario(settings) as run:
        wait_until((run.directory / "run.json").exists)
        path = run.directory / "injections" / "slow.jsonl"
        path.parent.mkdir(exist_ok=True)
        os.mkfifo(path)
        with path.open("w") as stream:  # returns when the agent opens it
            time.sleep(2 * MAX_UNNOTICED_OUTAGE_SECONDS)
            stream.write('{"injection": "a", "time": 1}\n')
        run.process.wait()
    reasons = json.loads((run.directory / "verdict.json").read_text())["reasons"]
    assert "the store had a fault after its last audit" not in reasons
    assert run.read_injections() == [{"injection": "a", "time": 1}]
