"""Memory of the judges under faults of history nodes: `python -m benchmarks.judge_soak`.

Node 0 is killed every 25 s. Node 1 gets a full disk and a pause every 100 s, so its judge restarts
its shards and takes over others. Node 2 has no fault. Each line is the median of one minute.
"""

import argparse
import contextlib
import json
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.support.scenarios import run_scenario
from benchmarks.whole_run import prepare_run

FAULTS = [
    {"at": 10, "every": 25, "action": "kill", "nodes": [0], "duration": 5},
    {"at": 20, "every": 100, "action": "fill_disk", "nodes": [1], "duration": 8},
    {"at": 70, "every": 100, "action": "pause", "nodes": [1], "duration": 5},
]
SETTINGS = {
    "target": {"adapter": "memory"},
    "checker": {"checkpoint_interval": 3},
    "workload": {"file_count": 8, "file_size": "64MiB", "block_writes_per_second": 4000},
    "faults": [fault | {"role": "checker"} for fault in FAULTS],
}


def sample_judges(samples):
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            if (name := process.name()) in ("judge-1", "judge-2"):
                memory, maps = process.memory_info(), Path(f"/proc/{process.pid}/maps").read_text()
                samples[f"{name}_anonymous_mib"].append(memory.rss - memory.shared >> 20)
                samples[f"{name}_descriptors"].append(process.num_fds())
                samples[f"{name}_deleted_maps"].append(maps.count("(deleted)"))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=30)
    minutes = parser.parse_args().minutes
    with (
        prepare_run(SETTINGS, {"duration": 60 * minutes}) as (settings, directory),
        ThreadPoolExecutor(1) as executor,
    ):
        run = executor.submit(run_scenario, settings, directory)
        for minute in range(1, minutes + 1):
            samples = defaultdict(list)
            for _ in range(20):
                time.sleep(3)
                sample_judges(samples)
            medians = {
                key: statistics.median_low(values) for key, values in sorted(samples.items())
            }
            print(json.dumps({"minute": minute, **medians}), flush=True)
        verdict = run.result()
    if verdict["verdict"] != "pass":
        raise SystemExit(f"{verdict['verdict']}: {verdict['reasons']}")


if __name__ == "__main__":
    main()
