"""Whole runs in which every client host and history node has its own faulty clock."""

import os
import random

import numpy as np
from msgspec import json

from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.clock.machine import (
    SIMULATION_VARIABLE,
    ClockSimulation,
    read_raw_time,
)
from stamphunt.judge.ordering.batch_format import view_log
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import RecordKind
from tests.support.ordering_logs import count_misordered, decode_replies
from tests.support.runs import Run, run_command

HOST_COUNT = 3
WORKLOAD = {"host_count": HOST_COUNT, "client_count": 6, "block_writes_per_second": 1500}


def create_clocks():
    """One of the clocks steps or freezes every 3 s, by 0.1 to 300 ms."""
    generator = random.Random(1)
    clocks = {
        f"{kind}-{index}": ClockSimulation(
            offset=generator.randrange(10**15), drift_ppm=generator.uniform(-99, 99)
        )
        for kind in ("relay", "judge")
        for index in range(HOST_COUNT)
    }
    for start in range(read_raw_time(), read_raw_time() + 300 * 10**9, 3 * 10**9):
        clock = generator.choice(list(clocks.values()))
        disturbances = generator.choice([clock.steps, clock.freezes])
        disturbances.append((start, int(10 ** generator.uniform(5, 8.5))))
    return clocks


def create_run(directory, clocks):
    (directory / "clocks.json").write_bytes(json.encode(clocks))
    environment = {**os.environ, SIMULATION_VARIABLE: str(directory / "clocks.json")}
    return Run(directory, environment=environment)


def find_first_raw_times(clock, local_times):
    """Return the earliest raw times at which `clock` showed at least `local_times`."""
    low, high = np.zeros_like(local_times), np.full_like(local_times, read_raw_time())
    while (low < high).any():
        middle = (low + high) // 2
        is_reached = clock.convert_times(middle) >= local_times
        low, high = np.where(is_reached, low, middle + 1), np.where(is_reached, middle, high)
    return high


def count_misordered_calls(spec, clocks, replies):
    hosts = spec.get_writer_host(replies["operation"] >> SEQUENCE_BITS)
    begins, ends = np.zeros((2, len(replies)), np.int64)
    for host in range(HOST_COUNT):
        clock, rows = clocks[f"relay-{host}"], hosts == host
        begins[rows] = find_first_raw_times(clock, replies["issued_at"][rows] + 1)
        ends[rows] = find_first_raw_times(clock, replies["completed_at"][rows])
    return count_misordered(replies, begins, ends)


def test_a_correct_store_passes_through_clock_and_process_faults(tmp_path):
    faults = [
        {"at": 2, "action": "kill", "role": "checker", "nodes": [0], "duration": 2},
        {"at": 5, "action": "pause", "role": "client", "nodes": [1], "duration": 16},
        {"at": 8, "action": "pause", "role": "checker", "nodes": [1], "duration": 2},
        {"at": 12, "action": "kill", "role": "server", "nodes": [1], "duration": 2},
        {"at": 24, "action": "power_loss", "role": "client", "nodes": [2], "duration": 1},
    ]
    clocks = create_clocks()
    with create_run(tmp_path, clocks) as run:
        # A load that is paused for judge lag has no outcomes that the power loss could destroy.
        settings = {"duration": 30, "checker": {"max_judge_lag": 60}}
        run.start_scenario(settings | {"workload": WORKLOAD, "faults": faults})
        verdict = run.wait_for_verdict("pass")
    assert verdict["counts"]["operations_without_outcome"] > 0
    assert verdict["timings"]["blind_interval_p99_ms"] < 60_000  # a new epoch skips ten minutes
    assert run_command("check", run.directory).returncode == 0

    spec, shards = open_saved_run(run.directory)
    logs = [concatenate_rows(list(shard.read_log())) for shard in shards]
    log = view_log(concatenate_rows(logs))
    is_exchange = log.records["kind"] == RecordKind.EXCHANGE
    assert log.exchanges["epoch"][is_exchange].max() >= 2
    assert RecordKind.HOST_DROPPED in log.records["kind"]
    replies = decode_replies(log.records)
    assert count_misordered_calls(spec, clocks, replies) == 0

    # The same check fails if the intervals are narrowed by their uncertainty.
    replies["end"] -= replies["end_uncertainty"] * replies["is_estimated"]
    replies["begin"] += replies["end_uncertainty"] * replies["is_estimated"]
    assert count_misordered_calls(spec, clocks, np.sort(replies, order="end")) > 0


def count_epochs(finding):
    timings = [item["timing"] for item in finding["operations"] if item["timing"]]
    return len({item[key] for item in timings for key in ("begin_epoch", "end_epoch")} - {None})


def test_probes_catch_a_stale_window_of_one_millisecond(tmp_path):
    target = {"bugs": {"stale_replica": 0.2, "dropped_overwrite": 0.2}, "bug_window": "1ms"}
    with create_run(tmp_path, create_clocks()) as run:
        run.start_scenario({"workload": WORKLOAD, "target": target})
        verdict = run.wait_for_verdict("fail")
    run.assert_findings_are_injected()
    assert verdict["timings"]["blind_interval_p50_ms"] > 0.05
    findings = [item for item in run.read_findings() if item["source"] == "read"]
    proofs = [item["order_proof"] for item in findings]
    assert all(proofs)
    # A starved reference clock fails over, and a margin between two epochs is reported as 0.
    for finding, proof in zip(findings, proofs, strict=True):
        margin = proof["margin_seconds"]
        assert margin > 0 or (margin == 0 and count_epochs(finding) > 1), finding["summary"]
    margins = [item["margin_seconds"] for item in proofs if item["basis"] == "same_clock"]
    assert 0 < min(margins) < 0.001
