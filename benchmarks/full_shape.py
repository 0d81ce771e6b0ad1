"""The shape of `full-scale` on separate machines: `python -m benchmarks.full_shape`.

1. `python -m benchmarks.separate_machines prepare DIRECTORY ADDRESS...` writes the cluster file
   and the credentials. Copy them to every machine.
2. Run `start DIRECTORY INDEX` on each machine. Machine 0 runs the scenario, and prints the figures.
   The others run until stopped. Each writes what it has used to `--samples`.
3. If machine 0 was lost, `stamphunt attach` copies the run, and `figures` prints those of the copy.
4. `python -m benchmarks.time_profile` shows where the time went, from all machines' samples.

Requests are single blocks with Zipf 1.1, beside scripted files and generated faults. Without
`--bugs`, the verdict must be `pass`. With it, every finding must be on an injected block.
"""

import argparse
import json
import statistics
import threading
import tomllib
from collections import Counter
from pathlib import Path

from benchmarks.scale import create_shape_settings
from benchmarks.separate_machines import measure_round_trip_ms, start_machine
from benchmarks.support.injection_scoring import list_false_findings, list_reported_entries
from benchmarks.support.machine_samples import write_samples
from benchmarks.support.scenarios import merge_settings, read_json_lines, run_scenario

BLOCK_WRITES_PER_SERVER = 50
WARM_UP_SECONDS = 10
BUGS = {
    "bugs": {"lost_heal": 0.002, "torn_write": 0.00002, "stale_replica": 0.001},
    "bug_window": "5ms",
}


def create_settings(cluster, options):
    settings = {
        "duration": options.duration,
        "target": BUGS if options.bugs else {},
        "checker": {"node_count": sum("checker" in item["roles"] for item in cluster["machines"])},
        "contract": {"heal_window": 30},
        "workload": {"zipf_exponent": 1.1, "files": {}},
        "fault_generator": {"max_outage": 20, "max_parallel_sequences": options.servers // 10},
    }
    shape = create_shape_settings(options.servers, BLOCK_WRITES_PER_SERVER)
    return merge_settings(merge_settings(shape, settings), options.overrides)


def count_injections(entries):
    return Counter(bug for bug, _ in {(entry["bug"], entry["injection"]) for entry in entries})


def print_figures(options):
    directory = options.output_directory
    verdict = json.loads((directory / "verdict.json").read_text())
    findings = read_json_lines(directory / "findings.jsonl")
    entries = read_json_lines(directory / "injections.jsonl")
    begin, seconds = verdict["phase_begin_seconds"]["load"], verdict["timings"]["load_seconds"]
    rates = [
        sample["block_writes_per_second"]
        for sample in read_json_lines(directory / "samples.jsonl")
        if begin + WARM_UP_SECONDS < sample["seconds"] < begin + seconds
    ]
    figures = {
        "verdict": verdict["verdict"],
        "reasons": verdict["reasons"][:10],
        "warnings": verdict["warnings"][:10],
        "findings": Counter(item["kind"] for item in findings),
        "false_findings": len(list_false_findings(findings, entries)),
        "injections": count_injections(entries),
        "reported_injections": count_injections(list_reported_entries(findings, entries)),
        "faults": Counter(event["action"] for event in verdict["faults"]),
        "sequences": len({event["sequence_id"] for event in verdict["faults"]} - {""}),
        "heal_times": verdict["heal_times"],
        "lowest_and_median_rate": [min(rates), statistics.median(rates)],
        "checked_write_fraction": verdict["coverage"]["checked_write_fraction"],
        "counts": verdict["counts"],
        "timings": verdict["timings"],
    }
    print(json.dumps(figures), flush=True)
    if figures["false_findings"] or verdict["verdict"] != ("fail" if options.bugs else "pass"):
        raise SystemExit("the verdict or a finding is wrong")


def run_machine(options):
    path = options.directory / "cluster.toml"
    cluster = tomllib.loads(path.read_text())
    role = cluster["machines"][options.index - 1]["roles"][0] if options.index else "coordinator"
    threading.Thread(target=write_samples, args=(options.samples, role), daemon=True).start()
    if options.index:
        start_machine(options)
    else:
        round_trip_ms = measure_round_trip_ms(cluster["machines"][0]["address"])
        print(json.dumps({"round_trip_ms": round_trip_ms}), flush=True)
        run_scenario(create_settings(cluster, options), options.output_directory, "--cluster", path)
        print_figures(options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser("start")
    start.add_argument("directory", type=Path)
    start.add_argument("index", type=int)
    start.add_argument("--servers", type=int, default=400, help="the load is in proportion")
    start.add_argument("--duration", type=float, default=300, help="of the load, in seconds")
    start.add_argument("--bugs", action="store_true", help=f"turn on {BUGS}")
    start.add_argument("--overrides", type=json.loads, default={}, help="scenario keys as JSON")
    start.add_argument("--output-directory", type=Path, default="full-shape")
    start.add_argument("--samples", type=Path, default="machine-samples.jsonl")
    start.set_defaults(function=run_machine)
    figures = commands.add_parser("figures")
    figures.add_argument("output_directory", type=Path)
    figures.add_argument("--bugs", action="store_true", help="the run had them on")
    figures.set_defaults(function=print_figures)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
