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
PORCUPINE_UNIFORM_RATE = 325_000


class Row(NamedTuple):
    """`peers` and `limits` map a name to its values, in the unit of `values`."""

    name: str
    values: list[float]
    goal: tuple[str, float] | None = None
    peers: dict[str, list[float]] | None = None
    limits: dict[str, list[float]] | None = None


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
    arguments = "--repeats", options.repeats, "--directory", Path.cwd()
    (results,) = run_benchmark("journal", *arguments, "--cases", *cases)
    return [collect_columns(results[case]) for case in cases]


def measure_disk_bytes_per_second():
    with tempfile.TemporaryDirectory(dir=".") as directory:
        return 256 * MIB / measure_sync_seconds(Path(directory), 256 * MIB)


def measure_peak(options):
    run = run_whole_case("peak", options)
    limits = {"stamps alone": [1e6 / measure_stamp_microseconds()]}
    yield Row("checker, block writes/s", run["block_writes_per_second"], (">=", 500_000))
    per_cpu_second = run["block_writes_per_checker_cpu_second"]
    yield Row("checker, block writes per CPU-second", per_cpu_second, (">=", 20_000), limits=limits)
    yield Row("judge lag p99 at peak, ms", run["judge_lag_p99_ms"], ("<=", 1000))
    yield Row("journal wait p99 at peak, ms", run["journal_wait_p99_ms"])
    yield Row("checked write fraction at peak", run["checked_write_fraction"])


def measure_reference(options):
    run = run_whole_case("reference", options)
    # Three replicas write each block to a log and to a data file.
    limits = {"disk": [measure_disk_bytes_per_second() / (6 * 4 * KIB)]}
    name, rates = "reference store under kills", run["block_writes_per_second"]
    yield Row(f"{name}, block writes/s", rates, (">=", 20_000), limits=limits)
    yield Row(f"{name}, journal wait p99, ms", run["journal_wait_p99_ms"])
    yield Row(f"{name}, per checker CPU-second", run["block_writes_per_checker_cpu_second"])


def measure_journal(options):
    bare, etcd, ours = run_journal_cases(options, "bare", "etcd", "peak")
    stored_bytes = ours["bytes_per_record"]
    disk_rate = measure_disk_bytes_per_second() / (3 * (RECORD_SIZE + median(stored_bytes)))
    for name, key, comparison, ratio, other_limits in (
        ("records/s", "records_per_second", ">=", 3, {"disk": [disk_rate]}),
        ("records per CPU-second", "records_per_cpu_second", ">=", 5, {}),
        ("p99, ms", "p99_ms", "<=", 0.5, {}),
    ):
        goal = comparison, ratio * median(etcd[key])
        limits = {"bare sockets": bare[key]} | other_limits
        yield Row(f"journal, {name}", ours[key], goal, {"etcd": etcd[key]}, limits)
    yield Row("history, bytes per record and copy", stored_bytes, ("<=", 16))


def measure_journal_wait(options):
    cases = "fdatasync", "fdatasync_3_writers", "round_trip"
    one_writer, three_writers, round_trip = run_journal_cases(options, *cases)
    run = run_whole_case("rated", options)
    goal = "<=", 3 * median(one_writer["p99_ms"]) + 2 * median(round_trip["p50_ms"])
    for percentile, row_goal in ("p99", goal), ("p50", None):
        key = f"{percentile}_ms"
        limits = {
            "fdatasync": one_writer[key],
            "fdatasync, 3 writers": three_writers[key],  # the history nodes share one disk
            "round trip": round_trip[key],
        }
        name = f"journal wait {percentile} at 20,000 block writes/s, ms"
        yield Row(name, run[f"journal_wait_{key}"], row_goal, limits=limits)
    yield Row("block writes per CPU-second at 20,000/s", run["block_writes_per_checker_cpu_second"])
    yield Row("checked write fraction at 20,000/s", run["checked_write_fraction"])


def measure_failover(options):
    for action in ("kill", "pause", "partition"):
        run = run_whole_case(f"failover-{action}", options)
        yield Row(f"longest journal wait, {action}, ms", run["journal_wait_max_ms"], ("<=", 1000))
        yield Row(f"judge lag p99, {action}, ms", run["judge_lag_p99_ms"], ("<=", 1000))


def measure_judge(options):
    arguments = "--blocks", 0, "--repeats", options.repeats, "--directory", Path.cwd()
    (figures,) = run_benchmark("judge", *arguments)
    limits = {
        "reading the records": [max(figures["operations/s: limit, reading the records once"])]
    }
    for key, rates in figures.items():
        if key.endswith("linearizable"):
            name = key.removeprefix("operations/s: ").removesuffix(", linearizable")
            is_recorded = name == "uniform, 256 open"
            peers = {"Porcupine, recorded": [PORCUPINE_UNIFORM_RATE]} if is_recorded else None
            yield Row(f"judge, operations/s, {name}", rates, (">=", 3_000_000), peers, limits)


def measure_history_files(options):
    arguments = "files", "--repeats", options.repeats, "--directory", Path.cwd()
    (figures,) = run_benchmark("history", *arguments)
    peers = {"msgspec, parsing only": figures[_rate_key("peer_msgspec_parse_only")]}
    limits = {"reading the file": figures[_rate_key("limit_read_only")]}
    rates = figures[_rate_key("check")]
    yield Row("check FILE, operations/s", rates, (">=", 325_000), peers, limits)
    yield Row("check DIR, operations/s", figures[_rate_key("check_saved_run")])
    yield Row("export, operations/s", figures[_rate_key("export")])
    yield Row("explain on a saved run, s", figures["explain_saved_run_seconds"])


def _rate_key(name):
    return f"{name}_operations_per_second"


def measure_growth(options):
    arguments = "growth", "--million-writes", options.million_writes, "--directory", Path.cwd()
    steps = run_benchmark("history", *arguments)[1:]
    for step in steps[0], steps[-1]:
        stage = f"after {step['block_writes']:,} writes"
        yield Row(f"block query p99 {stage}, ms", [step["block_state_p99_ms"]], ("<=", 5))
        yield Row(f"history node {stage}, private MiB", [step["node_private_mib"]], ("<=", 1024))
    yield Row("block query p99 over all steps, ms", [step["block_state_p99_ms"] for step in steps])
    yield Row("history node at the end, resident MiB", [steps[-1]["node_resident_mib"]])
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
        goal = ">=", 2 * median(fio)
        yield Row(f"scanner, {mode}, GB per CPU-second", ours, goal, {"fio": fio})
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
        yield Row(name, figures[key], goal, limits={"plain read": fio})
    ratios = figures["final audit: bytes per byte of traffic (goal 100,000)"]
    yield Row("audited bytes per byte of traffic", ratios, (">=", 100_000))
    yield from (Row(key, figures[key]) for key in figures if key.startswith("audit traffic"))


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


def format_number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values):
    spread = f" ({format_number(min(values))} to {format_number(max(values))})"
    return format_number(median(values)) + (spread if len(values) > 1 else "")


def format_comparisons(row, values_by_name):
    return "; ".join(
        f"{name}: {format_values(values)}, "
        f"ratio {format_number(median(row.values) / median(values))}"
        for name, values in (values_by_name or {}).items()
    )


def format_row(row):
    goal = ""
    if row.goal:
        comparison, threshold = row.goal
        is_met = COMPARISONS[comparison](median(row.values), threshold)
        goal = f"{comparison} {format_number(threshold)}: {'met' if is_met else 'MISSED'}"
    peers, limits = format_comparisons(row, row.peers), format_comparisons(row, row.limits)
    return f"| {row.name} | {format_values(row.values)} | {goal} | {peers} | {limits} |"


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
