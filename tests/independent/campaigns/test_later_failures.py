"""Every command shows a failure once any command has found it."""

import json
import subprocess
import tarfile

import pytest

from tests.end_to_end.test_release_cycle import create_run, start_posix_run
from tests.independent.campaigns import test_gate_decisions
from tests.independent.campaigns.test_gate_decisions import ADAPTER, CORRUPT
from tests.independent.continuation import test_interrupted_verification
from tests.independent.continuation.test_interrupted_verification import (
    list_kinds,
    start_verification,
)
from tests.support.command_line import run_stamphunt
from tests.support.plugins import install_adapters
from tests.support.runs import COMMAND, SMALL_SCENARIO, wait_until
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

run_campaign = test_gate_decisions.run_campaign
store = test_interrupted_verification.store
run = test_interrupted_verification.run


@pytest.fixture
def environment(tmp_path):
    (directory := tmp_path / "commands").mkdir()
    return install_adapters(directory, selectable=ADAPTER)


def test_repeated_continuation_keeps_the_failure_of_its_verification(tmp_path, run, store):
    store.holds_replies = False
    arguments = "run", tmp_path / "run.toml", "--continue-from", run.directory, "--output-directory"
    run_stamphunt(*arguments, tmp_path / "second", exit_code=1, env=run.environment)
    run_stamphunt(*arguments, tmp_path / "third", exit_code=2, env=run.environment)


def test_verification_with_wrong_settings_does_not_fail_the_earlier_run(tmp_path):
    for name in ("store", "empty"):
        (tmp_path / name).mkdir()
    with start_posix_run(create_run(tmp_path, "first"), tmp_path / "store", "1s") as first:
        first.wait_for_verdict("pass")
    arguments = tmp_path / "empty", "1s", "--continue-from", first.directory
    with start_posix_run(create_run(tmp_path, "second"), *arguments) as second:
        assert second.process.wait() != 0
    run_stamphunt("status", first.directory)


def test_failed_verification_counts_after_a_power_loss(run, store):
    start_verification(run, store, run.directory, "verify", run.directory)
    run.kill()
    store.holds_replies = False
    (run.directory / "verify" / "status.json").write_bytes(b"")
    assert list_kinds(run.directory / "verify") == ["corrupt_block"]
    run_stamphunt("status", run.directory, exit_code=1)


def test_gate_does_not_pass_after_a_verification_finds_new_damage(
    tmp_path, run_campaign, environment
):
    run_campaign("old", CORRUPT, exit_code=1)
    run_campaign("new", CORRUPT, "--baseline=old", "--keep-files", exit_code=0)
    directory = tmp_path / "new" / "seed-1"
    run_id = json.loads((directory / "verdict.json").read_text())["run_id"]
    (tmp_path / "store" / f"stamphunt-{run_id}" / "f1").unlink()
    run_stamphunt("verify", directory, exit_code=1, env=environment)
    run_stamphunt("status", tmp_path / "new", exit_code=3)


@pytest.fixture
def killed_campaign(tmp_path):
    """Return the directory of a campaign that was killed after its run had a finding."""
    directory = tmp_path / "campaign"
    settings = {"duration": "1h"}
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(SMALL_SCENARIO | settings))
    arguments = path, "--seeds=1", "--bug=stale_replica=0.1", "--output-directory", directory
    status_path = directory / "seed-1" / "status.json"
    with subprocess.Popen([*COMMAND, "campaign", *arguments]) as campaign:
        try:
            wait_until(lambda: status_path.exists() and '"fail"' in status_path.read_text())
        finally:
            campaign.kill()
    wait_until(lambda: not status_path.with_name("lock").read_text())
    run_stamphunt("status", directory, exit_code=1)
    return directory


def test_bundle_has_the_failing_run_of_a_killed_campaign(killed_campaign):
    run_stamphunt("bundle", killed_campaign)
    with tarfile.open(killed_campaign / "bundle.tar.gz") as archive:
        assert "bundle/seed-1/findings.jsonl" in archive.getnames()


def test_compare_shows_the_failure_of_a_killed_campaign(killed_campaign):
    result = run_stamphunt("compare", killed_campaign, killed_campaign, "--json")
    assert json.loads(result.stdout)["results"][0]["verdict"] == "fail"
