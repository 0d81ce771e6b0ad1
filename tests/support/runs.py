"""Whole runs through the installed command, as a user starts them."""

import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path

import psutil

from benchmarks.support.scenarios import merge_settings, read_json_lines
from stamphunt.model.output_files import FINISH_REQUEST_FILE
from tests.support.unobserved import (
    OVERLOAD,
    assert_passed_unless_unobserved,
    exceeds_only_unobserved_limit,
    format_test_scenario,
)

COMMAND = [sys.executable, "-m", "stamphunt"]

SMALL_SCENARIO = {
    "duration": "8s",
    "disk_faults": "emulated",
    "target": {"server_count": 5},
    "checker": {"checkpoint_interval": "2s"},
    "contract": {"heal_window": "8s"},
    "workload": {
        "client_count": 4,
        "file_count": 8,
        "file_size": "4MiB",
        "block_writes_per_second": 600,
    },
}
# For a test that acts during the load, and then calls `Run.finish_load`.
ENDLESS_LOAD = {"duration": "1h"}


def run_command(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)


def wait_until(predicate, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"{predicate} was false for {timeout_seconds} s"
        time.sleep(0.05)
    return value


def list_effective_faults(status):
    """A killed coordinator loses the `block_writes` of its last seconds, so wait for this first."""
    return [
        event
        for event in status["faults"]
        if event["planned"] and event["confirmed"] and event["block_writes"]
    ]


def has_enough_load(status, margin_seconds=3):
    """Return whether a load that ends within `margin_seconds` meets `verdict.min_load_fraction`."""
    scenario, seconds = status["scenario"], status["timings"]["load_seconds"] + margin_seconds
    planned_count = scenario["workload"]["block_writes_per_second"] * seconds
    min_count = scenario["verdict"]["min_load_fraction"] * planned_count
    return status["counts"]["block_writes_acknowledged"] >= min_count


class Run:
    """One output directory. As a context manager, it stops a run that a failed test left."""

    def __init__(self, parent_directory, command_prefix=(), environment=None):
        self.directory = parent_directory / "run"
        self.log_path = parent_directory / "run.log"
        self._command = [*command_prefix, *COMMAND, "run", "--output-directory", self.directory]
        self.environment = environment
        self.process = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process and self.process.poll() is None:
            self.process.terminate()
            self.process.wait()

    def start(self, *arguments):
        with self.log_path.open("ab") as log:
            command = list(map(str, [*self._command, *arguments]))
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        return self

    def start_scenario(self, settings, *arguments):
        """Start SMALL_SCENARIO, overridden by `settings`."""
        path = self.directory.with_suffix(".toml")
        path.write_text(format_test_scenario(merge_settings(SMALL_SCENARIO, settings)))
        return self.start(path, *arguments)

    def read_status(self):
        assert self.process.poll() is None, self.log_path.read_text()
        path = self.directory / "status.json"
        return json.loads(path.read_text()) if path.exists() else {"phase": None, "faults": []}

    def wait_for_status(self, predicate):
        return wait_until(lambda: status if predicate(status := self.read_status()) else None)

    def wait_for_phase(self, *phases):
        return self.wait_for_status(lambda status: status["phase"] in phases)

    def wait_for_load_seconds(self, seconds):
        self.wait_for_status(
            lambda item: item["phase"] and item["timings"]["load_seconds"] >= seconds
        )

    def finish_load(self, min_seconds=0):
        """End an ENDLESS_LOAD once it has lasted `min_seconds`, and `has_enough_load`."""
        self.wait_for_load_seconds(min_seconds)
        self.wait_for_status(has_enough_load)
        return self.request_finish()

    def request_finish(self):
        (self.directory / FINISH_REQUEST_FILE).touch()
        return self

    def raise_priority(self):
        """Let the nodes have the processor time that they need, for a run with default limits.

        They share the fork server's session, and Linux divides processor time by session.
        """
        with contextlib.suppress(OSError):  # it needs root and autogroups
            Path(f"/proc/{self.find_process('fork-server').pid}/autogroup").write_text("-10")
        return self

    def kill(self):
        """Send SIGKILL to the command, and wait until its processes have ended."""
        processes = self.list_processes()
        self.process.kill()
        self.process.wait()
        wait_until(lambda: not any(map(is_alive, processes)))

    def list_processes(self):
        return psutil.Process(self.process.pid).children(recursive=True)

    def find_process(self, name):
        return find_process(self.process.pid, name)

    def wait_for_verdict(self, expected_verdict, explained_reasons=OVERLOAD):
        """For "pass", heals may be unobserved for `explained_reasons`, even beyond their limit."""
        exit_code = self.process.wait()
        path = self.directory / "verdict.json"
        assert path.exists(), self.log_path.read_text()
        verdict = json.loads(path.read_text())
        if expected_verdict == "pass" and exceeds_only_unobserved_limit(verdict, explained_reasons):
            expected_verdict = "inconclusive"
        assert verdict["verdict"] == expected_verdict, self._describe_verdict(verdict)
        if expected_verdict == "pass":
            assert_passed_unless_unobserved(verdict, explained_reasons)
        assert exit_code == {"pass": 0, "fail": 1}.get(expected_verdict, 3)
        return verdict

    def _describe_verdict(self, verdict):
        findings = self.read_findings()[:5] if verdict["finding_count"] else []
        summaries = [f"{item['kind']} in {item['file']}: {item['summary']}" for item in findings]
        return "\n".join([*verdict["reasons"], *verdict["warnings"], *summaries])

    def read_findings(self):
        return read_json_lines(self.directory / "findings.jsonl")

    def read_injections(self):
        return read_json_lines(self.directory / "injections.jsonl")

    def assert_findings_are_injected(self):
        findings = self.read_findings()
        injected = {(item["file"], item["block"]) for item in self.read_injections()}
        assert findings
        assert [item for item in findings if (item["file"], item["block"]) not in injected] == []
        return findings


def find_process(ancestor_pid, name):
    def find_by_name():
        for process in psutil.Process(ancestor_pid).children(recursive=True):
            if is_alive(process) and process.name() == name:
                return process
        return None

    return wait_until(find_by_name)


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
