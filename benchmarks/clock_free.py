"""Measured times against a clock-free order, on the same calls: `python -m benchmarks.clock_free`.

The clock-free prototype orders by journal positions, and adds a happens-before edge between the
steps of each race probe. The calls are generated: 200 hosts, 20,000 single-block writes/s and as
many reads, Zipf 0.99, and a round trip of 2 ms. After 2% of the writes, the store returns the
previous content for a window. The result is the share of the violations that each order proves,
of those that the true times prove. The store and the journal's latency are models. The encoder,
the ordering stage and the judge are the real ones.
"""

import argparse
import asyncio
import json
import time

import numpy as np

from benchmarks.support.timed_logs import (
    LAYOUT,
    START_TIME,
    create_operations,
    encode_log,
    judge_log,
)
from stamphunt.judge import warmup
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering import hash_table, sorting
from stamphunt.judge.ordering.stage_state import EVENT_DTYPE, NEVER, WRITER_DTYPE
from stamphunt.model.content import SEQUENCE_BITS
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind
from tests.support.history_cluster import draw_addresses

HOST_COUNT = 200
CALLS_PER_SECOND = 40_000
PROBE_SHARE = 0.05  # of the calls. A probe is a write and a read, half of them on two hosts.
STALE_SHARE = 0.02
ROUND_TRIP = 2_000_000
MILLISECOND = 1_000_000


def draw_latencies(random, median, count):
    return random.lognormal(np.log(median), 0.56, count).astype(np.int64)  # p99 is 3.7 medians


def generate_calls(random, seconds):
    """Return the calls, and for each the ID of its probe or 0."""
    count = int(seconds * CALLS_PER_SECOND)
    calls, hosts = np.zeros(count, TIMED_RECORD_DTYPE), random.integers(HOST_COUNT, size=count)
    calls["address"], calls["count"] = draw_addresses(random, LAYOUT, 0, count, True), 1
    calls["kind"] = random.choice([RecordKind.WRITE_ACKNOWLEDGED, RecordKind.READ_RESULT], count)
    calls["issued_at"] = START_TIME + random.integers(int(seconds * 1e9), size=count)
    latencies = draw_latencies(random, 3 * MILLISECOND, count)

    probe_count = int(count * PROBE_SHARE) // 2
    writes, reads = slice(probe_count), slice(probe_count, 2 * probe_count)
    calls["kind"][writes] = RecordKind.WRITE_ACKNOWLEDGED
    calls["kind"][reads] = RecordKind.READ_RESULT
    addresses = draw_addresses(random, LAYOUT, 0, probe_count, False)
    calls["address"][writes] = calls["address"][reads] = addresses
    hosts[reads][::2] = hosts[writes][::2]
    gaps = np.where(hosts[reads] == hosts[writes], 20_000, ROUND_TRIP // 2)
    calls["issued_at"][reads] = calls["issued_at"][writes] + latencies[writes] + gaps
    calls["completed_at"] = calls["issued_at"] + latencies
    calls["operation"] = create_operations(hosts)
    probes = np.zeros(count, np.int64)
    probes[writes] = probes[reads] = 1 + np.arange(probe_count)
    return calls, probes


def fill_read_results(random, calls, window):
    """Each call takes effect in the middle of its interval."""
    effects = (calls["issued_at"] + calls["completed_at"]) // 2
    is_stale = (random.random(len(calls)) < STALE_SHARE).tolist()
    rows = calls[["address", "operation", "kind", "issued_at", "completed_at"]].tolist()
    blocks, contents = {}, calls["content"]
    for index in effects.argsort().tolist():
        address, operation, kind, issued_at, completed_at = rows[index]
        previous, current, stale_until = blocks.get(address, (0, 0, 0))
        if kind == RecordKind.READ_RESULT:
            contents[index] = previous if issued_at < stale_until else current
        else:
            blocks[address] = (
                current,
                operation,
                window and is_stale[index] * (completed_at + window),
            )


def judge_intervals(calls, begins, ends, probes):
    """The steps of a probe are ordered like the calls of one clock, which gives the edges."""
    writes, reads = np.split(np.flatnonzero(probes), 2)
    ends[reads] = np.maximum(ends[reads], ends[writes] + 1)  # an edge also orders the outcomes
    events = np.zeros((2, len(calls)), EVENT_DTYPE)
    for name in ("address", "count", "operation", "kind"):
        events[name] = calls[name]
    events["kind"][0] -= 1  # WRITE_INTENT and READ_BEGIN
    events["content"][1], events["clock_id"] = calls["content"], probes
    events["sort_key"] = 2 * begins, 2 * ends + 1
    steps = 2 * (calls["kind"] == RecordKind.READ_RESULT)
    events["local_time"] = steps, steps + 1
    writers = np.zeros(HOST_COUNT, WRITER_DTYPE)
    writers["key"] = np.unique(calls["operation"] >> SEQUENCE_BITS)
    table = hash_table.create_table(writers, HOST_COUNT)
    ordered = sorting.release_events(events.ravel(), NEVER, table, 0).ordered
    return Judge(LAYOUT, "linearizable", None).apply(ordered.records, ordered.positions)


def compare_orders(seconds, window):
    random = np.random.default_rng(1)
    calls, probes = generate_calls(random, seconds)
    fill_read_results(random, calls, window)
    issued, completed = calls["issued_at"], calls["completed_at"]
    chunks, _ = encode_log(calls, ROUND_TRIP)

    def judge_by_positions(blind_interval, edges):
        delays = [draw_latencies(random, blind_interval / 2, len(calls)) for _ in range(2)]
        return judge_intervals(calls, issued - delays[0], completed + delays[1], edges)

    orders = {
        "true_times": lambda: judge_intervals(calls, issued, completed, 0),
        "positions_89_ms": lambda: judge_by_positions(89 * MILLISECOND, 0),
        "edges_89_ms": lambda: judge_by_positions(89 * MILLISECOND, probes),
        "edges_8_ms": lambda: judge_by_positions(8 * MILLISECOND, probes),
        "edges_intents_ahead": lambda: judge_intervals(
            calls, issued - 2000 * MILLISECOND, completed + 125 * MILLISECOND, probes
        ),
        "measured_times": lambda: asyncio.run(judge_log(chunks))[0],
    }
    probe_calls, expected = set(calls["operation"][probes > 0].tolist()), None
    for name, judge_calls in orders.items():
        started_at = time.process_time()
        found = {violation.reader for violation in judge_calls()}
        microseconds = (time.process_time() - started_at) / len(calls) * 1e6
        assert window or not found, f"{name} has {len(found)} false findings"
        counts = np.array([len(found & probe_calls), len(found - probe_calls)])
        expected = counts if expected is None else expected
        shares = (100 * counts / np.maximum(expected, 1)).round(1).tolist()
        figures = {"window_ms": window / MILLISECOND, "order": name, "found": counts.tolist()}
        figures |= {"probe_percent": shares[0], "other_percent": shares[1]}
        print(json.dumps(figures | {"microseconds_per_call": round(microseconds, 2)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=30, help="of generated load")
    options = parser.parse_args()
    warmup.load_kernels()
    for milliseconds in (0, 0.2, 1, 5, 20, 100):
        compare_orders(options.seconds, int(milliseconds * MILLISECOND))


if __name__ == "__main__":
    main()
