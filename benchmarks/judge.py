"""Measure the judge on one core: its rate by workload, and its index as it grows."""

import argparse
import gc
import json
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks.support import judge_load as load
from stamphunt.judge.judge import Judge
from stamphunt.judge.warmup import load_kernels
from stamphunt.model.records import RecordKind

CHUNK_RECORDS = 1 << 15
ROUND_WRITES = 250_000
MIB = 1 << 20
PEER = "goal 3,000,000; Porcupine 325,000 on uniform access, no answer on Zipf 0.99"
# block_count, exponent, open_count, unknown_share, ends_in_reverse
WORKLOADS = {
    "uniform, 256 open": (1 << 20, 0.0, 256),
    "uniform, 30,000 open, 1% unknown": (1 << 20, 0.0, 30_000, 0.01),
    "Zipf 0.99, 256 open": (1 << 20, 0.99, 256),
    "Zipf 0.99, 30,000 open": (1 << 20, 0.99, 30_000),
    "Zipf 0.99, 30,000 open, 1% unknown": (1 << 20, 0.99, 30_000, 0.01),
    "one block, 5,000 open, 1% unknown": (1, 0.0, 5000, 0.01),
    "one block, 5,000 open, ending in reverse": (1, 0.0, 5000, 0.0, True),
}


def apply_chunks(judge, records):
    """Return the violations, and the seconds that each call took."""
    violations, seconds = [], []
    for start in range(0, len(records), CHUNK_RECORDS):
        started = time.perf_counter()
        violations += judge.apply(records[start : start + CHUNK_RECORDS])
        seconds.append(time.perf_counter() - started)
    return violations, seconds


def measure_rates(parent, operation_count, repeats):
    figures = {}
    for seed, (name, parameters) in enumerate(WORKLOADS.items()):
        records = load.generate_history(np.random.default_rng(seed), operation_count, *parameters)
        reads = np.flatnonzero(records["kind"] == RecordKind.READ_RESULT)
        # The last read of written content returns zeros instead: exactly one violation.
        is_acknowledged = records["kind"] == RecordKind.WRITE_ACKNOWLEDGED
        written = records["address"][: len(records) // 2][is_acknowledged[: len(records) // 2]]
        stale = reads[np.isin(records["address"][reads], written)][-1]
        records["content"][stale] = 0
        for _ in range(repeats):
            for consistency in ("linearizable", "regular"):
                with tempfile.TemporaryDirectory(dir=parent) as directory:
                    judge = Judge(load.LAYOUT, consistency, Path(directory))
                    violations, seconds = apply_chunks(judge, records)
                assert [violation.position for violation in violations] == [stale]
                assert judge.counts.reads_judged == len(reads)
                key = f"operations/s: {name}, {consistency}"
                figures.setdefault(key, []).append(operation_count / sum(seconds))
        started = time.perf_counter()
        records.view(np.int64).sum()
        rate = operation_count / (time.perf_counter() - started)
        figures.setdefault("operations/s: limit, reading the records once", []).append(rate)
    return figures


def measure_queries(judge, rng, block_count):
    seconds = []
    for rank in rng.integers(block_count, size=(2000, 1)):
        started = time.perf_counter()
        states = judge.get_block_states(load.scatter_blocks(rank))
        seconds.append(time.perf_counter() - started)
        assert np.array_equal(states.stamps, load.get_written_stamps(rank))
    figures = {
        "one lookup p50, us": np.median(seconds) * 1e6,
        "one lookup p99, us": np.quantile(seconds, 0.99) * 1e6,
    }
    ranks = rng.integers(block_count, size=100_000)
    started = time.perf_counter()
    states = judge.get_block_states(load.scatter_blocks(ranks))
    figures["batched lookup, us per block"] = (time.perf_counter() - started) * 1e6 / len(ranks)
    assert np.array_equal(states.stamps, load.get_written_stamps(ranks))

    started = time.perf_counter()
    paths = judge.write_checkpoint()
    figures["checkpoint, ms"] = (time.perf_counter() - started) * 1e3
    figures["disk bytes per block"] = sum(path.stat().st_size for path in paths) / block_count

    for name, end, changed_since in (
        ("scan of one file", 1 << 40, 0),
        ("scan of the last 40,000 positions", 1 << 50, judge.position - 40_000),
    ):
        started = time.perf_counter()
        states = judge.scan(np.array([0]), np.array([end]), changed_since)
        figures[f"{name}, us per block"] = (time.perf_counter() - started) * 1e6 / len(states)
        assert abs(len(states) - (10_000 if changed_since else block_count / 256)) < 500
    return figures


def get_private_bytes():
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared


def measure_growth(parent, block_count):
    """Every write goes to a new block, and every read to a random old one, so nothing is cached."""
    rng, numbers = np.random.default_rng(1), np.zeros(load.WRITER_COUNT, np.int64)
    round_count = block_count // ROUND_WRITES
    figures, seconds, peak_bytes, measured_count = {}, [], 0, 0
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        judge = Judge(load.LAYOUT, "linearizable", Path(directory))
        for index in range(round_count):
            records = load.generate_growth(rng, index * ROUND_WRITES, ROUND_WRITES, numbers)
            violations, round_seconds = apply_chunks(judge, records)
            assert violations == []
            seconds += round_seconds
            peak_bytes = max(peak_bytes, get_private_bytes())
            if index + 1 in (round_count // 40 * 4, round_count // 4 * 4):
                written_count = (index + 1) * ROUND_WRITES
                stage = {
                    "operations/s": 2 * (written_count - measured_count) / sum(seconds),
                    "longest apply, ms": max(seconds) * 1e3,
                    "peak private MiB of the process": peak_bytes / MIB,
                    **measure_queries(judge, rng, written_count),
                }
                figures |= {f"{written_count:,} blocks: {key}": [stage[key]] for key in stage}
                seconds, measured_count = [], written_count
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--operations", type=int, default=3_000_000, help="per workload; 0 skips")
    parser.add_argument("--blocks", type=int, default=72_000_000, help="of the index; 0 skips")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    load_kernels()
    gc.freeze()  # as in a node, which never collects the objects of its imports
    figures = measure_growth(arguments.directory, arguments.blocks)
    if arguments.operations:
        figures |= measure_rates(arguments.directory, arguments.operations, arguments.repeats)
    if arguments.json:
        print(json.dumps(figures))
        return
    print(f"operations/s: {PEER}")
    for key, values in figures.items():
        spread = f"  ({min(values):,.0f} to {max(values):,.0f})" if len(values) > 1 else ""
        print(f"{key:72}{statistics.median(values):16,.2f}{spread}")


if __name__ == "__main__":
    main()
