"""A store that one seed has left unable to heal must not be given to the next seeds."""

import contextlib
import json
import os
import threading

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.support.command_line import run_stamphunt
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

# The second pause stops the heal daemon, or with `transient` only until the third one.
# With `corrupting`, the third one overwrites a data file of the newest run.
# `stopped` changes before `paused` is created, since `replicate_files` polls both.
HOOKS = """[hooks]
pause = '''echo >>pauses
case $(wc -l <pauses) in 2) touch stopped;; 3) test ! -e transient || rm stopped;; esac
touch paused
if test -e corrupting -a $(wc -l <pauses) = 3; then
    dd if=/dev/urandom of="$(ls -td store/*/ | head -n 1)f0" bs=64K count=1 conv=notrunc
fi'''
resume = "rm -f paused"
"""


def replicate_files(directory, is_stopped):
    """Without its daemon, the store mirrors a run's files only until that run's pause."""
    paused_runs = set()
    while not is_stopped.wait(0.03):
        is_paused = (directory / "paused").exists()
        for source in directory.glob("store/*/*"):
            if is_paused and (directory / "stopped").exists():
                paused_runs.add(source.parent.name)
            if is_paused or source.parent.name in paused_runs:
                continue
            with contextlib.suppress(OSError):
                (parent := directory / "mirror" / source.parent.name).mkdir(exist_ok=True)
                with open(os.open(parent / source.name, os.O_WRONLY | os.O_CREAT), "wb") as stream:
                    stream.write(source.read_bytes())


@pytest.fixture
def arguments(tmp_path):
    for path in (replicas := [tmp_path / "store", tmp_path / "mirror"]):
        path.mkdir()
    overrides = {
        "target": {"replica_directories": list(map(str, replicas))},
        "contract": {"heal_window": "2s"},
        "faults": [{"at": "1s", "action": "pause", "nodes": [1], "duration": "1s"}],
    }
    settings = merge_settings(create_posix_settings(replicas[0], "3s"), overrides)
    (tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    (tmp_path / "host.toml").write_text(HOOKS)
    is_stopped = threading.Event()
    (thread := threading.Thread(target=replicate_files, args=(tmp_path, is_stopped))).start()
    options = f"--host-config={tmp_path / 'host.toml'}", f"--output-directory={tmp_path / 'all'}"
    yield "campaign", tmp_path / "scenario.toml", "--seeds=1-3", *options
    is_stopped.set()
    thread.join()


def read_verdicts(directory):
    campaign = json.loads((directory / "campaign.json").read_text())
    return [[run["verdict"] for run in campaign[key]] for key in ("runs", "control_runs")]


def test_campaign_stops_until_the_store_heals_again(tmp_path, arguments):
    directory = tmp_path / "all"
    assert "after seed 2, the store did not heal" in run_stamphunt(*arguments, exit_code=2).stderr
    assert read_verdicts(directory) == [["pass", "fail"], ["fail"] * 3]
    assert json.loads((directory / "seed-2/trials.json").read_text())["has_broken_store"]
    (tmp_path / "stopped").unlink()
    run_stamphunt("campaign", "--resume", "--output-directory", directory, exit_code=1)
    assert read_verdicts(directory) == [["pass", "fail", "pass"], ["fail"] * 3 + ["pass"]]
    run_stamphunt("clean", directory)
    assert not list((tmp_path / "store").iterdir())


def test_campaign_notices_a_store_that_its_last_seed_has_broken(tmp_path, arguments):
    result = run_stamphunt(*arguments, "--seeds=1-2", exit_code=2)
    assert "after seed 2, the store did not heal" in result.stderr
    assert read_verdicts(tmp_path / "all") == [["pass", "fail"], ["fail"] * 3]


def test_campaign_says_that_its_first_fault_may_have_broken_the_store(tmp_path, arguments):
    (tmp_path / "pauses").write_text("\n")
    run_stamphunt(*arguments, "--seeds=1-2", exit_code=1)
    assert read_verdicts(tmp_path / "all") == [["fail", "fail"], []]
    reasons = json.loads((tmp_path / "all/campaign.json").read_text())["reasons"]
    assert any("seed 1 may have broken it" in reason for reason in reasons), reasons


def test_campaign_goes_on_after_a_single_missed_heal(tmp_path, arguments):
    (tmp_path / "transient").touch()
    run_stamphunt(*arguments, exit_code=1)
    assert read_verdicts(tmp_path / "all") == [["pass", "fail", "pass"], ["pass"]]
    assert not json.loads((tmp_path / "all/seed-2/trials.json").read_text())["has_broken_store"]


def test_gate_does_not_pass_a_new_kind_of_finding_in_a_control_run(tmp_path, arguments):
    (tmp_path / "transient").touch()
    run_stamphunt(*arguments, exit_code=1)
    baseline = (tmp_path / "all").rename(tmp_path / "baseline")
    run_stamphunt("clean", baseline)
    (tmp_path / "pauses").unlink()
    (tmp_path / "corrupting").touch()
    run_stamphunt(*arguments, f"--baseline={baseline}", exit_code=3)
    assert read_verdicts(tmp_path / "all") == [["pass", "fail", "pass"], ["fail"]]
    reasons = json.loads((tmp_path / "all/campaign.json").read_text())["gate_reasons"]
    assert any("control run" in reason for reason in reasons), reasons
