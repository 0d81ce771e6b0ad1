"""Every command as a whole process: `python -m benchmarks.commands [CASE]... [--json]`.

Each case is a run, followed by the other commands on its output directory.
"""

import argparse
import json
import subprocess
import sys
import time

from benchmarks.support.scenarios import run_scenario
from benchmarks.whole_run import CASES as WHOLE_RUNS
from benchmarks.whole_run import prepare_run
from stamphunt.model.verdict import EXIT_CODES
from stamphunt.report.files import write_reports

PEAK = WHOLE_RUNS["peak"]
RANGES = {"write_blocks": [1, 256], "read_blocks": [1, 256]}
# Each is a list of overrides of the standard mix.
CASES = {
    "small": [PEAK, {"workload": {"block_writes_per_second": 100, "file_size": "1MiB"}}],
    "512B": [PEAK, {"block_size": 512}],
    "64KiB": [PEAK, {"block_size": "64KiB"}],
    "1MiB": [PEAK, {"block_size": "1MiB"}],
    "ranges": [PEAK, {"workload": RANGES}],
    "uniform": [PEAK, {"workload": {"zipf_exponent": 0}}],
    "one-block": [PEAK, {"workload": {"file_count": 1, "file_size": "4KiB"}}],
    "prefill-8GiB": [PEAK, {"workload": {"file_size": "512MiB", "prefill_fraction": 1}}],
    "findings": [
        {
            "target": {"server_count": 3, "bugs": {"bit_rot": 0.5}},
            "contract": {"heal_window": 2},
            "workload": {"client_count": 8, "zipf_exponent": 0, "file_size": "8MiB"},
        }
    ],
}


def time_command(outcome, *arguments, stdout=subprocess.DEVNULL):
    """Return the seconds of a `stamphunt` process, which must exit with the code of `outcome`."""
    command = [sys.executable, "-m", "stamphunt", *map(str, arguments)]
    started_at = time.monotonic()
    result = subprocess.run(command, stdout=stdout, stderr=subprocess.PIPE, text=True)
    if result.returncode != EXIT_CODES[outcome]:
        raise SystemExit(f"{command}: exit code {result.returncode}: {result.stderr[-2000:]}")
    return time.monotonic() - started_at


def measure_case(name, duration):
    outcome = "fail" if name == "findings" else "pass"
    with prepare_run(*CASES[name], {"duration": duration}) as (settings, directory):
        started_at = time.monotonic()
        verdict = run_scenario(settings, directory)
        run_seconds = time.monotonic() - started_at
        if verdict["verdict"] != outcome:
            raise SystemExit(f"{name}: {verdict['verdict']}: {verdict['reasons']}")
        counts, timings = verdict["counts"], verdict["timings"]
        seconds = {
            "startup": timings["startup_seconds"],
            "prefill": timings["prefill_seconds"],
            "verdict": timings["time_to_verdict_seconds"],
            # Imports and kernels before the run's clock starts; saving and shutdown after it.
            "rest_of_run": run_seconds - verdict["phase_begin_seconds"]["done"],
            "verify": time_command(outcome, "verify", directory),
            "check_run": time_command(outcome, "check", directory),
            "explain": time_command("pass", "explain", directory, "f0", 0),
        }
        history_path = directory.with_name("history.jsonl")
        with history_path.open("wb") as stream:
            seconds["export"] = time_command("pass", "export", directory, stdout=stream)
        seconds["check_file"] = time_command(outcome, "check", history_path)
        started_at = time.monotonic()
        write_reports(directory)
        seconds["report"] = time.monotonic() - started_at
    write_count = counts["block_writes_acknowledged"]
    return {
        "case": name,
        "block_writes_per_second": round(write_count / timings["load_seconds"]),
        "operations": write_count + counts["block_reads_judged"],
        "findings": verdict["finding_count"],
    } | {f"{key}_seconds": round(value, 2) for key, value in seconds.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)}")
    parser.add_argument("--duration", default="2s", help="of each load")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    for name in arguments.cases or CASES:
        result = measure_case(name, arguments.duration)
        lines = (f"{key:40} {value}" for key, value in result.items())
        print(json.dumps(result) if arguments.json else "\n".join(lines) + "\n", flush=True)


if __name__ == "__main__":
    main()
