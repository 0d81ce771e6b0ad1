"""Speed of the encoder, the ordering stage and the judge: `python -m benchmarks.ordering`.

One shard gets a generated history on one core: single-block writes with Zipf 0.99 over 1 GiB, each
followed by a read from another host. Intents are journaled 2 s ahead. One read is stale, and must
be the only violation.
"""

import argparse
import asyncio
import json
import time

import numpy as np

from stamphunt.judge import warmup
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.clock_client import Exchange
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.reference_clock import FIRST_REFERENCE_TIME
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.model.content import make_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind
from tests.support.history_cluster import draw_addresses

LAYOUT = Layout(1, 4096, 1, 1 << 18, 0, 1 << 18, 1)
INTERVAL_NANOSECONDS = 250_000_000
INTENT_INTERVALS = 8
WRITERS_PER_HOST = 25
CHUNK_RECORDS = 1 << 16
# name: (hosts, writes per second on this shard, round trip in nanoseconds)
CASES = {
    "one_machine_peak": (4, 250_000, 0),
    "cluster_peak": (16, 250_000, 2_000_000),
    "cluster_200_hosts": (200, 20_000, 2_000_000),
}


def generate_calls(write_count, writes_per_second):
    """Return writes and reads that alternate without overlap, in true nanoseconds."""
    calls = np.zeros(2 * write_count, TIMED_RECORD_DTYPE)
    addresses = draw_addresses(np.random.default_rng(1), LAYOUT, 0, write_count, is_skewed=True)
    addresses[-1] = addresses[0]
    gap = 500_000_000 // writes_per_second
    calls["address"], calls["count"] = np.repeat(addresses, 2), 1
    calls["issued_at"] = FIRST_REFERENCE_TIME + 10_000_000 + gap * np.arange(len(calls))
    calls["completed_at"] = calls["issued_at"] + gap // 2
    calls["kind"][0::2], calls["kind"][1::2] = RecordKind.WRITE_ACKNOWLEDGED, RecordKind.READ_RESULT
    return calls


def encode_log(calls, host_count, round_trip):
    """Return the log, and the CPU seconds of all hosts' encoders."""
    turns, writers = np.divmod(np.arange(len(calls)), host_count * WRITERS_PER_HOST)
    calls["operation"], calls["number"] = make_stamp(2 + writers, 1 + turns), 1 + turns
    calls["content"][1:-1:2] = calls["operation"][0:-2:2]  # the last read returns zeros
    interval_count = (
        int(calls["completed_at"][-1] - FIRST_REFERENCE_TIME) // INTERVAL_NANOSECONDS + 3
    )
    times = FIRST_REFERENCE_TIME + INTERVAL_NANOSECONDS * np.arange(interval_count)
    appends, seconds = [[] for _ in times], 0.0
    for host in range(host_count):
        timeline = HostTimeline(LAYOUT, host, 1 + host * bool(round_trip), spool_id=1)
        outcomes = calls[host::host_count].copy()
        intents = outcomes[outcomes["kind"] == RecordKind.WRITE_ACKNOWLEDGED]
        intents["kind"], intents["number"] = RecordKind.WRITE_INTENT, 0
        planned_until = times + INTENT_INTERVALS * INTERVAL_NANOSECONDS
        outcomes = np.split(outcomes, outcomes["completed_at"].searchsorted(times))
        intents = np.split(intents, intents["issued_at"].searchsorted(planned_until))
        for index, now in enumerate(times.tolist()):
            records = concatenate_rows([intents[index], outcomes[index]])
            started_at = time.process_time()
            exchange = Exchange(now, now + round_trip // 2, now + round_trip, 1, not round_trip)
            timeline.add_exchange(exchange)
            appends[index] += timeline.encode_records(records, 0).values()
            appends[index].append(timeline.encode_watermark(now, index == interval_count - 1))
            seconds += time.process_time() - started_at
    return concatenate_rows([item for items in appends for item in items]), seconds


async def measure_case(write_count, host_count, writes_per_second, round_trip):
    calls = generate_calls(write_count, writes_per_second)
    log, encoder_seconds = encode_log(calls, host_count, round_trip)
    chunks = np.split(log, range(CHUNK_RECORDS, len(log), CHUNK_RECORDS))
    stage, started_at = OrderingStage(host_count), time.process_time()
    for chunk in chunks:
        stage.order_records(chunk)
    stage_seconds = time.process_time() - started_at

    judge = OrderedJudge(Judge(LAYOUT, "linearizable", None), OrderingStage(host_count), None, 1.0)
    violations, started_at = [], time.process_time()
    for chunk in chunks:
        async for events in judge.apply_records(chunk):
            violations += events
    total_seconds = time.process_time() - started_at
    assert [item.reader for item in violations] == [calls["operation"][-1]]
    assert judge.counts.reads_judged == judge.counts.writes_acknowledged == write_count
    return {
        "encoder_operations_per_second": round(len(calls) / encoder_seconds),
        "stage_operations_per_second": round(len(calls) / stage_seconds),
        "stage_and_judge_operations_per_second": round(len(calls) / total_seconds),
        "log_bytes_per_write": round(log.nbytes / write_count),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--writes", type=int, default=2_000_000)
    options = parser.parse_args()
    warmup.load_kernels()
    for name, case in CASES.items():
        print(json.dumps({"case": name, **asyncio.run(measure_case(options.writes, *case))}))


if __name__ == "__main__":
    main()
