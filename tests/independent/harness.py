"""Runs stamphunt with the recording adapters, and checks the record against the run's output."""

import base64
import contextlib
import json
import subprocess
from collections import Counter

import psutil

from benchmarks.support.scenarios import merge_settings
from tests.independent import oracle
from tests.independent.stamps import make_stamp
from tests.independent.store import READ_DEFECTS, REPLICAS
from tests.support.plugins import install_adapters
from tests.support.runs import Run, run_command, wait_until
from tests.support.unobserved import format_test_scenario

ADAPTERS = {
    "recorded_reference": "tests.independent.recording_adapters:RecordedReferenceTarget",
    "recorded_directories": "tests.independent.recording_adapters:RecordedDirectoryTarget",
    "recorded_sparse": "tests.independent.sparse_adapter:RecordedSparseTarget",
    "remote_table": "tests.independent.stores.adapters:RemoteTableTarget",
    "remote_extents": "tests.independent.stores.adapters:RemoteExtentTarget",
}

BASE_SETTINGS = {
    "duration": "8s",
    "disk_faults": "emulated",
    "checker": {"checkpoint_interval": "1s"},
    "workload": {
        "client_count": 4,
        "file_count": 4,
        "file_size": "4MiB",
        "block_writes_per_second": 500,
        "write_blocks": [1, 4],
        "read_blocks": [1, 4],
    },
}

# A judge that lags on a busy machine would pause the load, and shrink the sample of its writes.
UNPAUSED_LOAD = {"checker": {"max_judge_lag": "60s"}}
RECONNECT_SECONDS = 10  # from the end of a machine's outage until its scanner answers

EXPECTED_KINDS = {
    "stale_read": "stale_read",
    "misdirected_read": "misdirected_block",
    "corrupt_read": "corrupt_block",
    "lost_write": "lost_write",
    "unknown_write_zeroes": "lost_write",
    "unknown_write_tears": "torn_block",
    "refused_write_applied": "refused_write_applied",
    "replica_skipped": "replica_mismatch",
    "flipped_byte": "corrupt_block",
}


def make_fault(at, action, role, nodes, duration=1, **keys):
    return {"at": at, "action": action, "role": role, "nodes": nodes, "duration": duration, **keys}


def assert_empty(violations):
    assert not violations, f"{len(violations)} violations, such as {list(violations)[:3]}"


class RecordedRun(Run):
    """A run against `store`, or against the reference store if that is None."""

    def __init__(self, parent_directory, store=None, command_prefix=()):
        self.record_directory = parent_directory / "record"
        self.record_directory.mkdir()
        self.store = store
        self.replica_outages = []  # (replica, begin, end), in seconds of the load
        self.killed_paths = set()  # the record files that existed when the whole run was killed
        self.has_client_outage = False  # one that the verdict's faults may lack
        self.hosts_without_spools = set()  # the indexes of client hosts that have lost their disk
        environment = install_adapters(parent_directory, **ADAPTERS)
        environment["RECORD_DIRECTORY"] = str(self.record_directory)
        if store:
            environment.update(STORE_SOCKET=str(store.socket_path), STORE_ROOT=str(store.root))
        super().__init__(parent_directory, command_prefix, environment)

    def __exit__(self, *_):
        """A run that hangs may ignore SIGTERM."""
        if self.process and self.process.poll() is None:
            self.process.terminate()
            try:
                self.process.wait(30)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()

    def start_scenario(self, settings, *arguments):
        defaults = {
            "target": {"adapter": "recorded_reference", "server_count": 5},
            "contract": {"heal_window": "8s"},
        }
        if self.store:
            defaults = {
                "target": {"adapter": "recorded_directories"},
                # Without any fault, it fails or delays 3.5% of the writes.
                "verdict": {"max_error_fraction": 0.2},
            }
        settings = merge_settings(merge_settings(BASE_SETTINGS, defaults), settings)
        return self.start_settings(settings, *arguments)

    def start_settings(self, settings, *arguments):
        path = self.directory.with_suffix(".toml")
        path.write_text(format_test_scenario(merge_settings(UNPAUSED_LOAD, settings)))
        return self.start(path, *arguments)

    def select_processes(self, *prefixes):
        processes = []
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.name().startswith(prefixes):
                    processes.append(process)
        assert processes, f"the run has no process with prefixes={prefixes}"
        return processes

    def kill(self):
        super().kill()
        self.killed_paths = set(self.record_directory.iterdir())

    def kill_and_resume(self):
        self.kill()
        self.start("--resume")

    def load_results(self, expected_verdict):
        wait_until(lambda: self.process.poll() is not None, timeout_seconds=240)
        self.verdict = self.wait_for_verdict(expected_verdict)
        self.record = oracle.load_record(self.record_directory)
        # Clients exit without closing their sessions, so only the faults tell which were killed.
        nodes = [fault["node"] for fault in self.verdict["faults"]]
        if not (self.has_client_outage or any(node.startswith("client") for node in nodes)):
            for path in set(self.record_directory.iterdir()) - self.killed_paths:
                events = map(json.loads, path.read_text().splitlines())
                # The fence of a killed session has a file too, which is created after the kill.
                self.record.closed_writers |= {e["writer"] for e in events if e["event"] != "fence"}
        result = run_command("export", self.directory)
        assert result.returncode == 0, result.stderr
        self.history = [json.loads(line) for line in result.stdout.splitlines()]
        self.scenario = self.verdict["scenario"]
        self.hosts_without_spools |= {
            fault["index"]
            for fault in self.verdict["faults"]
            if fault["role"] == "client" and fault["action"] in ("power_loss", "wipe_disk")
        }
        self.record.writers_without_spool = {
            writer
            for writer, client_index in self.record.client_indexes.items()
            if client_index % self.scenario["workload"]["host_count"] in self.hosts_without_spools
        }

    def check_history(self):
        record, history = self.record, self.history
        assert sum(item.is_write for item in record.list_client_operations()) > 100
        assert_empty(oracle.find_missing_intents(record, history))
        assert_empty(oracle.find_reused_stamps(record, history))
        assert_empty(oracle.find_false_outcomes(record, history))
        assert_empty(oracle.find_order_contradictions(record, history))
        judged_count = self.verdict["counts"]["block_reads_judged"]
        reads = [item for item in record.list_client_operations() if not item.is_write]
        assert judged_count <= sum(item.status == "OK" for item in reads)
        assert_empty(oracle.find_missing_outcomes(record, history, judged_count))
        if self.store:
            received = self.store.received_writes
            assert_empty(oracle.find_unjournaled_store_writes(received, record, history))
        else:
            assert_empty(oracle.find_unconfirmed_fences(record, history))
        issued_keys = {item.key for item in record.operations}
        counts = Counter(
            (event["f"], event["type"])
            for key, events in oracle.index_events(history).items()
            if key in issued_keys  # a dropped host's write that was never issued ends with `fail`
            for event in events.values()
        )
        assert self.verdict["counts"]["block_writes_acknowledged"] == counts["write", "ok"]
        assert self.verdict["counts"]["block_writes_refused"] == counts["write", "fail"]

    def list_reference_replica_roots(self):
        return list(self.directory.glob("nodes/server-*/files"))

    def find_wrong_stored_blocks(self):
        roots = self.list_reference_replica_roots()
        if self.store:
            roots = [self.store.root / replica for replica in REPLICAS]
        if not roots:
            assert self.scenario["disk_faults"] == "real"  # the replicas are in unmounted images
            return set()
        return oracle.find_wrong_stored_blocks(self.record, roots, self.scenario["block_size"])

    def check_passing_run(self):
        self.load_results("pass")
        assert self.read_findings() == []
        assert all(fault["confirmed"] for fault in self.verdict["faults"] if fault["planned"])
        self.check_history()
        assert_empty(oracle.find_illegal_reads(self.record))
        assert_empty(self.find_wrong_stored_blocks())
        assert_empty(oracle.find_unread_blocks(self.record))
        assert_empty(oracle.find_unplanned_writes(self.record))
        bulk_operations = oracle.list_closing_bulk_operations(self.record)
        read_back_time = min(item.begin for item in bulk_operations)  # the closing probes follow
        write_times = (item.begin for item in self.record.operations if item.is_write)
        last_write_time = max(begin for begin in write_times if begin < read_back_time)
        assert read_back_time - last_write_time > self.verdict["heal_window_seconds"]

    def check_failing_run(self):
        """The findings are on exactly the injected blocks, and describe them correctly."""
        self.load_results("fail")
        self.check_history()
        findings = self.read_findings()
        injections = {(item.file, item.block): item for item in self.store.injections}
        assert self.find_wrong_stored_blocks() == {
            key for key, item in injections.items() if item.defect not in READ_DEFECTS
        }
        reported = {(finding["file"], finding["block"]) for finding in findings}
        assert_empty([item[:3] for key, item in injections.items() if key not in reported])
        assert_empty(reported - set(injections))
        for finding in findings:
            injection = injections[finding["file"], finding["block"]]
            context = (injection[:4], finding["kind"], finding["summary"])
            assert finding["kind"] == EXPECTED_KINDS[injection.defect], context
            stamps = [make_stamp(**stamp) for stamp in finding["expected_stamps"]]
            assert injection.expected_stamp in stamps, context
            assert base64.b64decode(finding["found_bytes"]) == injection.found_bytes, context
            states = {item["server"]: item["state"] for item in finding["replicas"]}
            expected = {
                name: "wrong" if name in injection.replicas else "correct" for name in REPLICAS
            }
            load_seconds = finding["seconds"] - self.verdict["phase_begin_seconds"]["load"]
            for name, begin, end in self.replica_outages:
                is_down = begin <= load_seconds <= end + RECONNECT_SECONDS
                if is_down and states.get(name) == "unreachable":
                    expected[name] = "unreachable"
            assert states == expected, (context, states)
