"""A run under faults must pass on the bug-free store, and still find a rare bug."""

import pytest

SERVER_FAULTS = [
    {"at": "1s", "action": "kill", "nodes": [0], "duration": "3s"},
    {"at": "5s", "action": "fill_disk", "nodes": [3], "duration": "2s"},
]
# About ten injections in a run of SMALL_SCENARIO, some of them into blocks that nothing rewrites.
RARE_BUG = "misdirected_write=0.002"

with_and_without_bug = pytest.mark.parametrize("has_bug", [False, True], ids=["clean", "bug"])


def create_fault(role, action, nodes, at, duration="2s", **settings):
    fault = {"role": role, "action": action, "nodes": nodes, "at": at, "duration": duration}
    return fault | settings


def start_run(run, settings, has_bug, *arguments):
    return run.start_scenario(settings, *(["--bug", RARE_BUG] if has_bug else []), *arguments)


def assert_right_verdict(run, has_bug):
    verdict = run.wait_for_verdict("fail" if has_bug else "pass")
    assert verdict["counts"]["block_writes_acknowledged"] > 0
    assert verdict["counts"]["replica_blocks_pending"] == 0
    if has_bug:
        run.assert_findings_are_injected()
    return verdict
