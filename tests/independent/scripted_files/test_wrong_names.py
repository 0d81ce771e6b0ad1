"""Whole runs on stores whose only defect is a wrong answer about a name."""

import subprocess

import pytest

from benchmarks.support.scenarios import merge_settings, read_json_lines
from tests.independent.harness import RecordedRun
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.runs import SETTINGS, check_store
from tests.support.runs import COMMAND, run_command, wait_until


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "expected_kind"),
    [("ReplacedNameIsCachedAsAbsent", "missing_file"), ("NewNameExistsOnce", "unexpected_file")],
)
def test_wrong_answer_about_a_name_fails(tmp_path, name, expected_kind):
    # A cache may answer ENOENT for a name that was just absent. So 6 s of load provoke only
    # about three illegal answers, and sometimes none.
    settings, arguments = {"duration": "60s"}, ["--stop-on-fail"]
    verdict, findings = check_store(tmp_path, name, settings, arguments=arguments)
    assert verdict["verdict"] == "fail"
    assert {item["kind"] for item in findings} == {expected_kind}


# The read-back's first listing of scripted files is empty, and all later ones are right.
class EmptyListingStore(ReplicatedFileStore):
    state = "armed"

    def list_directory(self, path):
        names = super().list_directory(path)
        if self.state == "armed" and self.is_read_back_begun and len(names) > 2:
            self.state = "held"
            while self.state != "released":
                self.sleep(0.05)
            self.state, names = "replied", []
        return names


@pytest.fixture
def store():
    with EmptyListingStore() as store:
        yield store


def create_settings(store):
    target = {"adapter": store.adapter, "host": store.host, "port": store.port}
    settings = {"duration": "2s", "contract": {"heal_window": "1s"}, "target": target}
    return merge_settings(SETTINGS | settings, store.settings)


@pytest.fixture
def run(tmp_path, store):
    """It waits for the reply to the listing."""
    with RecordedRun(tmp_path) as run:
        run.start_settings(create_settings(store))
        wait_until(lambda: store.state == "held")
        yield run


def test_listing_is_judged_after_a_coordinator_crash(run, store):
    run.find_process("coordinator-0").kill()
    store.state = "released"
    run.wait_for_verdict("fail")
    causes = {(item["kind"], item["source"]) for item in run.read_findings()}
    assert causes == {("missing_file", "read_back")}
    assert run_command("check", run.directory).returncode == 1


def test_fault_of_the_final_audit_excuses_the_listing(run, store):
    assert run_command("fault", run.directory, "begin", 0).returncode == 0
    store.state = "released"
    wait_until(lambda: store.state == "replied")
    assert run_command("fault", run.directory, "end", 0).returncode == 0
    run.wait_for_verdict("pass")
    assert run_command("check", run.directory).returncode == 0


def test_listing_in_verify_is_judged_after_a_coordinator_crash(tmp_path, store):
    store.state = "disarmed"
    with RecordedRun(tmp_path) as run:
        run.start_settings(create_settings(store)).wait_for_verdict("pass")
        store.state, command = "armed", [*COMMAND, "verify", run.directory]
        run.process = subprocess.Popen(command, env=run.environment)
        wait_until(lambda: store.state == "held")
        run.find_process("coordinator-0").kill()
        store.state = "released"
        assert run.process.wait() == 1
        findings = read_json_lines(run.directory / "verify" / "findings.jsonl")
        assert {item["kind"] for item in findings} == {"missing_file"}
        assert subprocess.run(command, env=run.environment).returncode == 0
