"""A verification keeps its findings across a crash, although its own reads repair the store."""

import json
import signal
import subprocess

import pytest

from benchmarks.support.scenarios import read_json_lines
from tests.independent.harness import RecordedRun
from tests.independent.stores.base import ReplicatedStore
from tests.independent.stores.runs import SETTINGS
from tests.support.runs import COMMAND, is_alive, wait_until


class ReadRepairingStore(ReplicatedStore):
    """A client's read repairs the damaged copy, and replies once `holds_replies` is false."""

    damaged_copy = None
    holds_replies = False

    def damage_copy(self):
        extent = self.get_extent(0, 0)
        self.damaged_copy, self.holds_replies = self.copies[self.placement[extent][2]][extent], True
        self.damaged_copy[0] ^= 1

    def read(self, path, offset, length):
        if path == self.get_extent(0, 0)[0]:
            if self.damaged_copy:
                self.damaged_copy[0] ^= 1
                self.damaged_copy = None
            while self.holds_replies:
                self.sleep(0.05)
        return super().read(path, offset, length)


@pytest.fixture
def store():
    with ReadRepairingStore() as store:
        yield store


@pytest.fixture
def run(tmp_path, store):
    target = {"adapter": store.adapter, "host": store.host, "port": store.port}
    settings = {"duration": "2s", "contract": {"heal_window": "1s"}, "target": target}
    with RecordedRun(tmp_path) as run:
        run.start_settings(SETTINGS | settings).wait_for_verdict("pass")
        store.damage_copy()
        yield run


def start_verification(run, store, output_directory, *arguments):
    """Return once it has reported the damage, and its read-back has repaired it."""
    run.process = subprocess.Popen([*COMMAND, *arguments], env=run.environment)
    wait_until(lambda: store.damaged_copy is None)
    status_path = output_directory / "verify" / "status.json"
    wait_until(lambda: json.loads(status_path.read_text())["verdict"] == "fail")


def list_kinds(directory):
    return [item["kind"] for item in read_json_lines(directory / "findings.jsonl")]


def test_verify_keeps_its_finding_when_the_coordinator_restarts(run, store):
    start_verification(run, store, run.directory, "verify", run.directory)
    run.find_process("coordinator-0").kill()
    store.holds_replies = False
    assert run.process.wait() == 1
    assert list_kinds(run.directory / "verify") == ["corrupt_block"]
    assert subprocess.run([*COMMAND, "verify", run.directory], env=run.environment).returncode == 0


def test_resumed_continuation_keeps_the_finding_of_its_verification(tmp_path, run, store):
    arguments = ["run", "--output-directory", directory := tmp_path / "next"]
    earlier = [tmp_path / "run.toml", "--continue-from", run.directory]
    start_verification(run, store, directory, *arguments, *earlier)
    run.kill()
    store.holds_replies = False
    assert subprocess.run([*COMMAND, *arguments, "--resume"], env=run.environment).returncode == 1
    assert list_kinds(directory) == ["corrupt_block"]


# The findings of a continuation's verification count for the earlier run, however it ends.
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_second_continuation_does_not_pass_after_a_finding(tmp_path, run, store, is_interrupted):
    """The first verification reports a corrupt copy, which its read-back then repairs."""
    arguments = "run", tmp_path / "run.toml", "--continue-from", run.directory, "--output-directory"
    start_verification(run, store, tmp_path / "first", *arguments, tmp_path / "first")
    if is_interrupted:
        processes = run.list_processes()
        run.process.send_signal(signal.SIGINT)
        run.process.wait()
        wait_until(lambda: not any(map(is_alive, processes)))
    store.holds_replies = False
    run.process.wait()
    result = subprocess.run([*COMMAND, *arguments, tmp_path / "second"], env=run.environment)
    assert result.returncode in (1, 2)
