"""The checker's CPU time and memory for scripted files, on a plain directory such as a tmpfs.

python -m benchmarks.scripted_file_cost --steps-per-second 1000 --seconds 60
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.support.scenarios import format_scenario

SAMPLE_COUNT = 10


def describe_usage(process: psutil.Process) -> str:
    """Return the private memory and the CPU time so far of all processes of each kind."""
    sizes, seconds = Counter(), Counter()
    for child in process.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            sizes[kind := child.name().partition("-")[0]] += child.memory_full_info().uss
            seconds[kind] += child.cpu_times().user + child.cpu_times().system
    kinds = "journal", "judge", "coordinator", "files", "scanner"
    return ", ".join(f"{kind} {sizes[kind] >> 20} MiB {seconds[kind]:.1f} s" for kind in kinds)


def run_load(directory: Path, arguments: argparse.Namespace) -> None:
    (store := directory / "store").mkdir()
    files = {"steps_per_second": arguments.steps_per_second}
    settings = {
        "duration": arguments.seconds,
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": 1, "metadata_cache_window": 0, "atomic_append": True},
        "workload": {
            "client_count": arguments.hosts,
            "host_count": arguments.hosts,
            "file_count": 3,
            "file_size": "1MiB",
            "block_writes_per_second": 10,
            "operation_timeout": 30,
            "files": files | ({"operations": arguments.operations} if arguments.operations else {}),
        },
    }
    (path := directory / "scenario.toml").write_text(format_scenario(settings))
    output = directory / "run"
    command = [sys.executable, "-m", "stamphunt", "run", path, "--output-directory", output]
    process = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    start = time.monotonic()
    while not psutil.wait_procs([process], arguments.seconds / SAMPLE_COUNT)[0]:
        print(f"{time.monotonic() - start:6.0f} s: {describe_usage(process)}", flush=True)
    verdict = json.loads((output / "verdict.json").read_text())
    evidence = json.loads((output / "evidence.json").read_text())["files"]
    step_count, timings = verdict["counts"]["file_steps_acknowledged"], verdict["timings"]
    log_bytes = sum(item.stat().st_size for item in output.glob("history/scripts-*/*"))
    print(
        f"{verdict['verdict']}: {verdict['reasons']}\n"
        f"{step_count:,} steps, {evidence['steps_acknowledged']['create']:,} files, "
        f"{evidence['scripts_audited']:,} scripts audited\n"
        f"per step: {1e3 * timings['checker_cpu_seconds'] / step_count:.2f} ms of CPU time in all "
        f"of the checker's processes, {log_bytes / step_count:.0f} saved bytes\n"
        f"{timings['time_to_verdict_seconds']:.0f} s from the end of the load to the verdict"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps-per-second", type=float, default=1000)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--operations", nargs="+")
    with tempfile.TemporaryDirectory(prefix="scripted-files-") as directory:
        run_load(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
