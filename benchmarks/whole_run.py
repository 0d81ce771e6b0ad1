"""Whole runs on the standard mix: `python -m benchmarks.whole_run [CASE]... [--json]`.

A run that does not end with `pass` fails the benchmark. Partitions need root and nft.
"""

import argparse
import json
import os
import tempfile
from contextlib import contextmanager
from functools import reduce
from pathlib import Path

from benchmarks.support.scenarios import STANDARD_MIX, merge_settings, read_json_lines, run_scenario

CORE_COUNT = len(os.sched_getaffinity(0))
KILLS = [{"at": "2s", "every": "5s", "action": "kill", "duration": "2s"}]

CASES = {
    # The checker alone, unthrottled, against a shared-memory target.
    "peak": {
        "target": {"adapter": "memory"},
        "checker": {"node_count": 3},
        "workload": {
            "block_writes_per_second": 0,
            "client_count": max(2, CORE_COUNT // 2),
            "host_count": max(2, CORE_COUNT // 8),
        },
    },
    # The journal wait at the target rate.
    "rated": {
        "target": {"adapter": "memory"},
        "workload": {"block_writes_per_second": 20_000, "client_count": 8},
    },
    # Many slow clients, as in a release qualification. Their processes need about 40 GiB.
    "slow-clients": {
        "target": {"adapter": "memory"},
        "workload": {"block_writes_per_second": 20_000, "client_count": 5000, "host_count": 200},
    },
    # The reference store with fsync, under kills.
    "reference": {
        "workload": {"block_writes_per_second": 22_000, "client_count": 8},
        "faults": KILLS,
    },
}
for action in ("kill", "pause", "partition", "slow_disk"):
    fault = {"at": "3s", "every": "6s", "action": action, "role": "checker", "duration": "3s"}
    CASES[f"rated-{action}"] = CASES["rated"] | {"faults": [fault]}
    if action != "slow_disk":
        CASES[f"failover-{action}"] = CASES["peak"] | {"faults": [fault]}


@contextmanager
def prepare_run(*overrides):
    """Yield the standard mix with `overrides`, and an output directory on the current disk."""
    settings = reduce(merge_settings, overrides, STANDARD_MIX)
    with (
        tempfile.TemporaryDirectory(dir=".") as directory,
        tempfile.TemporaryDirectory(dir="/dev/shm") as memory_directory,
    ):
        if settings.get("target", {}).get("adapter") == "memory":
            settings = merge_settings(settings, {"target": {"directory": memory_directory}})
        yield settings, Path(directory, "run")


def measure_case(name, duration, overrides):
    with prepare_run(CASES[name], {"duration": duration}, overrides) as (settings, directory):
        verdict = run_scenario(settings, directory)
        # The first samples include time before the load.
        samples = read_json_lines(directory / "samples.jsonl")[2:]
    if verdict["verdict"] != "pass":
        raise SystemExit(f"{name}: {verdict['verdict']}: {verdict['reasons']}")
    counts, timings = verdict["counts"], verdict["timings"]
    write_count = counts["block_writes_acknowledged"]
    return {
        "case": name,
        "block_writes_per_second": round(write_count / timings["load_seconds"]),
        "lowest_sample_block_writes_per_second": min(
            (s["block_writes_per_second"] for s in samples), default=0
        ),
        "block_reads_per_second": round(counts["block_reads_judged"] / timings["load_seconds"]),
        "block_writes_per_checker_cpu_second": round(write_count / timings["checker_cpu_seconds"]),
        "block_reads_abandoned": counts["block_reads_abandoned"],
        "checked_write_fraction": verdict["coverage"]["checked_write_fraction"],
        **timings,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)}")
    parser.add_argument("--duration", default="30s")
    parser.add_argument("--overrides", type=json.loads, default={}, help="scenario keys as JSON")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    for name in arguments.cases or CASES:
        result = measure_case(name, arguments.duration, arguments.overrides)
        lines = (f"{key:40} {value}" for key, value in result.items())
        print(json.dumps(result) if arguments.json else "\n".join(lines) + "\n", flush=True)


if __name__ == "__main__":
    main()
