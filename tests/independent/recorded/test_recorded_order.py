"""Defects that last a millisecond, or whose evidence arrives late, against the true call times."""

import contextlib
import random
import time

import psutil
import pytest

from tests.independent import oracle
from tests.independent.harness import RecordedRun, assert_empty
from tests.independent.store import DirectoryStore
from tests.independent.windows import measure_window
from tests.support.runs import wait_until

MAX_BLIND_SECONDS = 0.02  # for which a client may be descheduled beside a call
PROBE_SETTINGS = {"workload": {"probe_fraction": 0.5}}


@pytest.mark.parametrize(
    ("defect", "window_seconds"),
    [("stale_read", 0.002), ("stale_read", 0.1), ("dropped_overwrite", 0.002)],
)
def test_stale_reads_are_reported_and_legal_reads_are_not(tmp_path, defect, window_seconds):
    result = measure_window(tmp_path, defect, window_seconds, PROBE_SETTINGS)
    assert result.verdict == "fail"
    assert_empty(result.false_findings)
    assert len(result.missed_reads) <= 0.01 * len(result.stale_reads)


def zero_block(data):
    return bytes(len(data))


def randomize_payload(data):
    """Keep the 32-byte header of each sector."""
    headers = (data[start : start + 32] for start in range(0, len(data), 512))
    return b"".join(header + random.randbytes(480) for header in headers)


class ReadDamagingStore(DirectoryStore):
    """Damages a share of the clients' reads, and delays those replies."""

    def __init__(self, root, damage, probability=0, delay_seconds=0):
        super().__init__(root, error_probability=0)
        self.damage, self.probability, self.delay_seconds = damage, probability, delay_seconds
        self.damaged_read_count = 0

    def handle_request(self, operation, session_id, *arguments):
        status, data = super().handle_request(operation, session_id, *arguments)
        is_client_read = operation == "read" and session_id < oracle.FIRST_BULK_SESSION
        if not (is_client_read and random.random() < self.probability):
            return status, data
        self.damaged_read_count += 1
        time.sleep(self.delay_seconds)
        return status, self.damage(data)


def assert_findings_match_reads(run, is_required=lambda read: True):
    reads = oracle.find_illegal_reads(run.record)
    required = {read.key[:2] for read in reads if is_required(read)}
    reported = {(finding["file"], finding["block"]) for finding in run.read_findings()}
    assert len(required) >= 10
    assert_empty(required - reported)
    assert_empty(reported - {read.key[:2] for read in reads})


@pytest.mark.parametrize("damage", [zero_block, randomize_payload])
def test_wrong_content_after_the_timeout_is_reported(tmp_path, damage):
    settings = {"duration": "5s", "contract": {"consistency": "regular"}}
    store = ReadDamagingStore(tmp_path / "store", damage, 0.05, delay_seconds=1.3)
    with store, RecordedRun(tmp_path, store) as run:
        run.start_scenario(settings)
        run.load_results("fail")
    writes = oracle.group_writes(run.record)

    def is_outside_blind_interval(read):
        """The record's times lie within the client's, so zeros can be legal just after a write."""
        begin = read.begin - MAX_BLIND_SECONDS
        block_writes = writes[read.file, read.block]
        return not oracle.is_legal_content(block_writes, read.stamp, read.checksum, begin, read.end)

    assert_findings_match_reads(run, is_outside_blind_interval)


def kill_processes(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def test_results_survive_the_death_of_two_history_nodes_and_then_of_all_clients(tmp_path):
    faults = [{"at": 1, "role": "checker", "nodes": [0, 1], "duration": 6}]
    store = ReadDamagingStore(tmp_path / "store", randomize_payload)
    with store, RecordedRun(tmp_path, store) as run:
        run.start_scenario({"duration": "10s", "faults": faults})
        run.wait_for_phase("load")
        wait_until(lambda: len(run.select_processes("journal-")) == 1)
        store.probability = 1
        wait_until(lambda: store.damaged_read_count >= 100)
        store.probability = 0
        run.has_client_outage = True
        kill_processes(run.select_processes("relay-", "client-"))
        run.load_results("fail")
    run.check_history()
    last_callbacks = oracle.get_last_callbacks(run.record)
    assert_findings_match_reads(run, lambda read: read.callback < last_callbacks[read.writer])


def kill_random_processes(run, generator, until_load_seconds):
    run.has_client_outage = True
    while run.read_status()["timings"]["load_seconds"] < until_load_seconds:
        processes = run.select_processes("client-", "relay-", "journal-", "judge-")
        for process in generator.sample(processes, generator.randint(1, len(processes))):
            kill_processes([process])
            time.sleep(generator.choice([0, 0, 0.01, 0.2]))
        write_count = len(run.store.received_writes) + generator.randint(1, 1000)
        wait_until(
            lambda count=write_count: (
                len(run.store.received_writes) >= count or run.read_status()["phase"] != "load"
            )
        )


@pytest.mark.parametrize("seed", [1, 2])
def test_kills_in_any_order_lose_only_running_calls(tmp_path, seed):
    with (
        DirectoryStore(tmp_path / "store", seed=seed) as store,
        RecordedRun(tmp_path, store) as run,
    ):
        run.start_scenario({"duration": "16s", "verdict": {"min_load_fraction": 0.01}})
        run.wait_for_load_seconds(1)
        kill_random_processes(run, random.Random(seed), 14)
        run.check_passing_run()
    assert run.verdict["counts"]["operations_without_outcome"] == 0
