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

from benchmarks.support.timed_logs import (
    LAYOUT,
    START_TIME,
    create_operations,
    encode_log,
    judge_log,
)
from stamphunt.judge import warmup
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind
from tests.support.history_cluster import draw_addresses

# name: (hosts, writes per second on this shard, round trip in nanoseconds)
CASES = {
    "one_machine_peak": (4, 250_000, 0),
    "cluster_peak": (16, 250_000, 2_000_000),
    "cluster_200_hosts": (200, 20_000, 2_000_000),
}


def generate_calls(write_count, host_count, writes_per_second):
    """Return writes and reads that alternate without overlap, in true nanoseconds."""
    calls = np.zeros(2 * write_count, TIMED_RECORD_DTYPE)
    addresses = draw_addresses(np.random.default_rng(1), LAYOUT, 0, write_count, is_skewed=True)
    addresses[-1] = addresses[0]
    gap = 500_000_000 // writes_per_second
    calls["address"], calls["count"] = np.repeat(addresses, 2), 1
    calls["issued_at"] = START_TIME + gap * np.arange(len(calls))
    calls["completed_at"] = calls["issued_at"] + gap // 2
    calls["kind"][0::2], calls["kind"][1::2] = RecordKind.WRITE_ACKNOWLEDGED, RecordKind.READ_RESULT
    calls["operation"] = create_operations(np.arange(len(calls)) % host_count)
    calls["content"][1:-1:2] = calls["operation"][0:-2:2]  # the last read returns zeros
    return calls


async def measure_case(write_count, host_count, writes_per_second, round_trip):
    calls = generate_calls(write_count, host_count, writes_per_second)
    chunks, encoder_seconds = encode_log(calls, round_trip)
    stage, started_at = OrderingStage(LAYOUT), time.process_time()
    for chunk in chunks:
        stage.order_records(chunk)
    stage_seconds = time.process_time() - started_at

    started_at = time.process_time()
    violations, counts = await judge_log(chunks)
    total_seconds = time.process_time() - started_at
    assert [item.reader for item in violations] == [calls["operation"][-1]]
    assert counts.reads_judged == counts.writes_acknowledged == write_count
    return {
        "encoder_operations_per_second": round(len(calls) / encoder_seconds),
        "stage_operations_per_second": round(len(calls) / stage_seconds),
        "stage_and_judge_operations_per_second": round(len(calls) / total_seconds),
        "log_bytes_per_write": round(sum(chunk.nbytes for chunk in chunks) / write_count),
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
