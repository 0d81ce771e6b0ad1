"""A whole run with thousands of timeouts: `python -m benchmarks.timeout_storm [--shards N]`.

A slow disk holds up all 12 servers of the reference store for 60 of 100 s. Each shard gets 5,000
writes and 5,000 reads a second, from 625 clients on 25 hosts. The default of 4 shards is meant for
32 cores, and needs 40 GiB. The run's files are in /dev/shm.

For each kind of process it prints the CPU time, and how long the main threads waited for a core.
"""

import argparse
import contextlib
import json
import re
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil

from benchmarks.support.scenarios import merge_settings, run_scenario

SERVER_COUNT = 12
SAMPLE_INTERVAL_SECONDS = 5


def create_settings(shard_count, duration):
    fault = {"action": "slow_disk", "nodes": list(range(SERVER_COUNT)), "delay": "1500ms"}
    return {
        "seed": 5309,
        "duration": duration,
        "checker": {"node_count": max(shard_count, 3), "shard_count": shard_count},
        "target": {"server_count": SERVER_COUNT},
        "contract": {"heal_window": "30s"},
        "workload": {
            "client_count": 625 * shard_count,
            "host_count": 25 * shard_count,
            "file_count": 256,
            "file_size": "8TiB",
            "prefill_fraction": 0,
            "block_writes_per_second": 5000 * shard_count,
            "write_blocks": [1, 1],
            "read_blocks": [1, 1],
            "zipf_exponent": 1.1,
            "operation_timeout": "5s",
        },
        "faults": [fault | {"at": 0.15 * duration, "duration": 0.6 * duration}],
    }


def sample_processes():
    """Return the kind, the CPU seconds and the run queue seconds of each descendant, by ID."""
    samples = {}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            wait_nanoseconds = Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]
            kind, cpu_seconds = process.name().rstrip("-0123456789"), sum(process.cpu_times()[:2])
            samples[process.pid] = kind, cpu_seconds, int(wait_nanoseconds) / 1e9
    return samples


def print_process_times(samples):
    by_kind = defaultdict(list)
    for kind, *times in samples.values():
        by_kind[kind].append(times)
    print(f"{'process':12} {'count':>6} {'CPU s':>8} {'run queue s':>12}")
    for kind, rows in sorted(by_kind.items()):
        cpu_seconds, wait_seconds = map(sum, zip(*rows, strict=True))
        print(f"{kind:12} {len(rows):6} {cpu_seconds:8.0f} {wait_seconds:12.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=4)
    parser.add_argument("--duration", type=float, default=100, help="seconds")
    parser.add_argument("--overrides", type=json.loads, default={}, help="scenario keys as JSON")
    options = parser.parse_args()
    settings = merge_settings(create_settings(options.shards, options.duration), options.overrides)
    samples = {}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, ThreadPoolExecutor(1) as pool:
        running = pool.submit(run_scenario, settings, Path(directory, "run"))
        while not wait([running], SAMPLE_INTERVAL_SECONDS).done:
            samples |= sample_processes()
        verdict = running.result()
    print_process_times(samples)
    timings, pause = verdict["timings"], re.search(r"was paused for ([0-9.]+)", str(verdict))
    figures = {
        "verdict": verdict["verdict"],
        "judge_lag_p99_ms": timings["judge_lag_p99_ms"],
        "paused_seconds": float(pause[1]) if pause else 0.0,
        "block_writes_acknowledged": verdict["counts"]["block_writes_acknowledged"],
        "checker_cpu_seconds": timings["checker_cpu_seconds"],
        "target_cpu_seconds": timings["target_cpu_seconds"],
    }
    print(json.dumps(figures))
    if verdict["verdict"] != "pass":
        raise SystemExit(f"expected a pass: {verdict['reasons']}")


if __name__ == "__main__":
    main()
