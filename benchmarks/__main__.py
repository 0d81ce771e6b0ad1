"""Every performance goal beside its peer and its limit: `python -m benchmarks [GROUP]...`.

It needs fio, etcd, about 30 GB in the current directory, and for `failover` root and nft. A figure
is a median with its range. A goal is met if the median meets it.
"""

import argparse
import json
import operator
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

from benchmarks.filestore import measure_sync_seconds
from benchmarks.workload import measure_stamp_microseconds
from stamphunt.model.records import RECORD_SIZE
from stamphunt.model.scenario import KIB, MIB

COMPARISONS = {">=": operator.ge, "<=": operator.le}
PORCUPINE = "Porcupine, recorded:"
LOOPBACK_ROUND_TRIP_MS = 0.1  # an allowance, not a measurement


class Row(NamedTuple):
    name: str
    values: list[float]
    goal: tuple[str, float] | None = None
    peer: str = ""
    limit: str = ""


def run_benchmark(module, *arguments):
    """Return the JSON objects that it prints."""
    command = [sys.executable, "-m", f"benchmarks.{module}", "--json", *map(str, arguments)]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    return [json.loads(line) for line in output.splitlines()]


def collect_columns(results):
    columns = defaultdict(list)
    for result in results:
        for key, value in result.items():
            columns[key].append(value)
    return columns


def run_whole_case(name, options):
    cases, duration = [name] * options.repeats, f"{options.seconds}s"
    return collect_columns(run_benchmark("whole_run", *cases, "--duration", duration))


def run_journal_cases(options, *cases):
    arguments = "--repeats", options.repeats, "--directory", Path.cwd(), "--seconds", 3
    (results,) = run_benchmark("journal", *arguments, "--cases", *cases)
    return [collect_columns(results[case]) for case in cases]


def measure_disk_bytes_per_second():
    with tempfile.TemporaryDirectory(dir=".") as directory:
        return 256 * MIB / measure_sync_seconds(Path(directory), 256 * MIB)


def format_number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values):
    spread = f" ({format_number(min(values))} to {format_number(max(values))})"
    return format_number(median(values)) + (spread if len(values) > 1 else "")


def measure_peak(options):
    run = run_whole_case("peak", options)
    limit = f"stamps alone {format_number(1e6 / measure_stamp_microseconds())} per core"
    yield Row("checker, block writes/s", run["block_writes_per_second"], (">=", 500_000), "", limit)
    per_cpu_second = run["block_writes_per_checker_cpu_second"]
    yield Row("checker, block writes per CPU-second", per_cpu_second, (">=", 20_000), "", limit)
    yield Row("judge lag p99 at peak, ms", run["judge_lag_p99_ms"], ("<=", 1000))


def measure_reference(options):
    rates = run_whole_case("reference", options)["block_writes_per_second"]
    # Three replicas write each block to a log and to a data file.
    limit = f"disk {format_number(measure_disk_bytes_per_second() / (6 * 4 * KIB))}"
    yield Row("reference store under kills, block writes/s", rates, (">=", 20_000), "", limit)


def measure_journal(options):
    etcd, ours = run_journal_cases(options, "etcd", "peak")
    stored_bytes = ours["bytes_per_record"]
    disk_rate = measure_disk_bytes_per_second() / (3 * (RECORD_SIZE + median(stored_bytes)))
    for name, key, comparison, ratio, limit in (
        ("records/s", "records_per_second", ">=", 3, f"disk {format_number(disk_rate)}"),
        ("records per CPU-second", "records_per_cpu_second", ">=", 5, ""),
        ("p99, ms", "p99_ms", "<=", 0.5, ""),
    ):
        goal, peer = (comparison, ratio * median(etcd[key])), f"etcd {format_values(etcd[key])}"
        yield Row(f"journal, {name}", ours[key], goal, peer, limit)
    yield Row("history, bytes per record and copy", stored_bytes, ("<=", 16))


def measure_journal_wait(options):
    raw_ms = run_journal_cases(options, "fdatasync")[0]["p99_ms"]
    waits = run_whole_case("rated", options)["journal_wait_p99_ms"]
    goal = "<=", 3 * median(raw_ms) + 2 * LOOPBACK_ROUND_TRIP_MS
    limit = f"fdatasync {format_values(raw_ms)}"
    yield Row("journal wait p99 at 20,000 block writes/s, ms", waits, goal, "", limit)


def measure_failover(options):
    for action in ("kill", "pause", "partition"):
        waits = run_whole_case(f"failover-{action}", options)["journal_wait_max_ms"]
        yield Row(f"longest journal wait, {action}, ms", waits, ("<=", 1000))


def measure_judge(options):
    arguments = "--blocks", 0, "--repeats", options.repeats, "--directory", Path.cwd()
    (figures,) = run_benchmark("judge", *arguments)
    limit = f"memory {format_number(max(figures['operations/s: limit, reading the records once']))}"
    for key, rates in figures.items():
        if key.endswith("linearizable"):
            name = key.removeprefix("operations/s: ").removesuffix(", linearizable")
            peer = f"{PORCUPINE} 325,000" if name == "uniform, 256 open" else ""
            yield Row(f"judge, operations/s, {name}", rates, (">=", 3_000_000), peer, limit)


def measure_history_files(_):
    (figures,) = run_benchmark("history", "files", "--directory", Path.cwd())
    peer = f"msgspec, parsing only {format_values(figures[_rate_key('peer_msgspec_parse_only')])}"
    limit = f"read {format_number(max(figures[_rate_key('limit_read_only')]))}"
    yield Row("check FILE, operations/s", figures[_rate_key("check")], (">=", 650_000), peer, limit)
    yield Row("check DIR, operations/s", figures[_rate_key("check_saved_run")])
    yield Row("export, operations/s", figures[_rate_key("export")])


def _rate_key(name):
    return f"{name}_operations_per_second"


def measure_growth(options):
    arguments = "growth", "--million-writes", options.million_writes, "--directory", Path.cwd()
    steps = run_benchmark("history", *arguments)[1:]
    for step in steps[0], steps[-1]:
        stage = f"after {step['block_writes']:,} writes"
        yield Row(f"block query p99 {stage}, ms", [step["block_state_p99_ms"]], ("<=", 5))
        yield Row(f"history node {stage}, private MiB", [step["node_private_mib"]], ("<=", 1024))
    lags = [step["judge_lag_p99_ms"] for step in steps]
    yield Row("judge lag p99 while the index grows, ms", lags, ("<=", 1000))


def measure_client_memory(options):
    for case in "peak", "rated":
        results = run_benchmark("workload", *[case] * options.repeats, "--seconds", 2)
        sizes = collect_columns(results)["client_private_mib"]
        yield Row(f"client at {case} load, private MiB", sizes, ("<=", 10))


def measure_audit(options):
    (figures,) = run_benchmark("scanner", "--repeats", options.repeats, "--directory", Path.cwd())
    for mode in "memory", "direct I/O":
        ours = figures[f"{mode}: scanner, GB per CPU-second"]
        fio = figures[f"{mode}: fio verify=crc32c, GB per CPU-second"]
        goal, peer = (">=", 2 * median(fio)), f"fio {format_values(fio)}"
        yield Row(f"scanner, {mode}, GB per CPU-second", ours, goal, peer)
    for name, key, fio_key, comparison, ratio in (
        ("scanner, GB/s", "disk: scanner, GB/s", "disk: fio plain read, GB/s", ">=", 0.9),
        (
            "final audit, s",
            "final audit: replicas, seconds",
            "final audit: fio plain read, seconds",
            "<=",
            1.3,
        ),
    ):
        fio = figures[fio_key]
        goal = comparison, ratio * median(fio)
        yield Row(name, figures[key], goal, "", f"plain read {format_values(fio)}")
    ratios = figures["final audit: bytes per byte of traffic (goal 100,000)"]
    yield Row("audited bytes per byte of traffic", ratios, (">=", 100_000), "full comparison 1")


def measure_commands(_):
    figures = collect_columns(run_benchmark("commands"))
    for key, values in figures.items():
        if key.endswith("_seconds"):
            yield Row(f"{key.removesuffix('_seconds')}, s, over all input shapes", values)


GROUPS = {
    "peak": measure_peak,
    "reference": measure_reference,
    "journal": measure_journal,
    "journal-wait": measure_journal_wait,
    "failover": measure_failover,
    "judge": measure_judge,
    "files": measure_history_files,
    "growth": measure_growth,
    "clients": measure_client_memory,
    "audit": measure_audit,
    "commands": measure_commands,
}


def format_row(row):
    goal = ""
    if row.goal:
        comparison, threshold = row.goal
        is_met = COMPARISONS[comparison](median(row.values), threshold)
        goal = f"{comparison} {format_number(threshold)}: {'met' if is_met else 'MISSED'}"
    return f"| {row.name} | {format_values(row.values)} | {goal} | {row.peer} | {row.limit} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="*", help=f"any of {', '.join(GROUPS)}")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=12, help="of load in each whole run")
    parser.add_argument("--million-writes", type=float, default=72, help="of `growth`")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.groups) - set(GROUPS):
        parser.error(f"unknown group {unknown.pop()!r}")
    if not options.json:
        print("| Figure | Measured | Goal | Peer | Limit |\n|---|---|---|---|---|")
    failed_groups = []
    for group in options.groups or GROUPS:
        try:
            for row in GROUPS[group](options):
                print(json.dumps(row._asdict()) if options.json else format_row(row), flush=True)
        except subprocess.CalledProcessError:
            failed_groups.append(group)
    if failed_groups:
        raise SystemExit(f"failed groups: {', '.join(failed_groups)}")


if __name__ == "__main__":
    main()
