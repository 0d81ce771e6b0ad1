"""A judge's cost under thousands of timeouts: `python -m benchmarks.timeout_storm [RUN_DIRECTORY]`.

By default the log is generated: 100 hosts issue 5,000 writes and 5,000 reads a second to one shard,
with Zipf 1.1, and for 60 of 100 s every call times out after 5 s. It has no replica observations.
With a directory, the log is shard 0 of that saved run.

The judge and the heal rule get one batch per 0.1 s of the hosts' time, and a status query after it.
They write a checkpoint every 30 s.
The lag is computed from CPU time: it is that of a judge with a core of its own. The thread that
compresses and saves a checkpoint has another core, so its time is reported separately.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import numpy as np

from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.clock.client import Exchange
from stamphunt.clock.reference import FIRST_REFERENCE_TIME
from stamphunt.judge import warmup
from stamphunt.judge.heal.records import ObservationPeriod
from stamphunt.judge.ordering.batch_format import view_log
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.content import SEQUENCE_BITS, make_stamp
from stamphunt.model.fault_log import FaultUpdate, FaultWatermark, Instant
from stamphunt.model.layout import Layout
from stamphunt.model.messages import MessageType, encode_message
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind
from tests.support.ordering_logs import UNNUMBERED_KINDS, LogJudge

SECOND = 10**9
LAYOUT = Layout(1, 4096, 1, 1 << 31, 0, 1 << 14, 1)
HOST_COUNT, CLIENTS_PER_HOST, FIRST_WRITER = 100, 25, 2
CALL_INTERVAL, SHIPPING_INTERVAL, TIMEOUT = SECOND // 10_000, SECOND // 4, 5 * SECOND
LOAD_TIMES = range(FIRST_REFERENCE_TIME + TIMEOUT, FIRST_REFERENCE_TIME + 105 * SECOND)
STORM_TIMES = range(LOAD_TIMES.start + 15 * SECOND, LOAD_TIMES.start + 75 * SECOND)
BATCH_SECONDS, CHECKPOINT_SECONDS = 0.1, 30


def generate_records():
    """Return all hosts' records, in the order of `completed_at`, at which each is journaled."""
    times = np.arange(LOAD_TIMES.start, LOAD_TIMES.stop, CALL_INTERVAL)
    random, calls = np.random.default_rng(1), np.zeros(len(times), TIMED_RECORD_DTYPE)
    ranks = random.zipf(1.1, len(calls)) % LAYOUT.file_blocks
    writers = FIRST_WRITER + random.integers(HOST_COUNT * CLIENTS_PER_HOST, size=len(calls))
    calls["address"], calls["count"] = ranks * 1_000_003 % LAYOUT.file_blocks, 1
    calls["operation"], calls["issued_at"] = make_stamp(writers, 1 + np.arange(len(calls))), times
    is_write = np.arange(len(calls)) % 2 == 0
    has_reply = (times < STORM_TIMES.start) | (times >= STORM_TIMES.stop)
    stored = {}
    for index in np.flatnonzero(has_reply).tolist():
        address, _, operation, *_ = calls.item(index)
        if is_write[index]:
            stored[address] = operation
        else:
            calls["content"][index] = stored.get(address, 0)
    parts = []
    for kind, mask, delay in (
        (RecordKind.WRITE_INTENT, is_write, -TIMEOUT),
        (RecordKind.WRITE_ACKNOWLEDGED, is_write & has_reply, CALL_INTERVAL // 2),
        (RecordKind.READ_RESULT, ~is_write & has_reply, CALL_INTERVAL // 2),
        (RecordKind.WRITE_STARTED, is_write & ~has_reply, 0),
        (RecordKind.READ_BEGIN, ~is_write & ~has_reply, 0),
        (RecordKind.WRITE_UNKNOWN, is_write & ~has_reply, TIMEOUT),
        (RecordKind.READ_ABANDONED, ~is_write & ~has_reply, TIMEOUT),
    ):
        parts.append(part := calls[mask])
        part["kind"], part["completed_at"] = kind, part["issued_at"] + delay
    records = concatenate_rows(parts)
    records = records.take(records["completed_at"].argsort(kind="stable"))
    outcomes = np.flatnonzero(~np.isin(records["kind"], UNNUMBERED_KINDS))
    writers = records["operation"][outcomes] >> SEQUENCE_BITS
    order = writers.argsort(kind="stable")
    first_ranks = writers[order].searchsorted(writers[order])
    records["number"][outcomes[order]] = 1 + np.arange(len(order)) - first_ranks
    return records


def generate_log():
    records = generate_records()
    hosts = (records["operation"] >> SEQUENCE_BITS) % HOST_COUNT
    period = ObservationPeriod(0, True, Instant(FIRST_REFERENCE_TIME, 1), 30.0, 3)
    appends = [(0, encode_message(MessageType.OBSERVATION_PERIOD, period, FIRST_REFERENCE_TIME))]
    for now in range(LOAD_TIMES.start, LOAD_TIMES.stop, SECOND):
        update = FaultUpdate(Instant(now, 1), [], FaultWatermark(now, now, {}))
        appends.append((now, encode_message(MessageType.FAULT_UPDATE, update)))
    for host in range(HOST_COUNT):
        timeline, own = HostTimeline(LAYOUT, host, 1, spool_id=1), records[hosts == host]
        start = FIRST_REFERENCE_TIME + host * SHIPPING_INTERVAL // HOST_COUNT
        times = range(start, LOAD_TIMES.stop + SECOND, SHIPPING_INTERVAL)
        parts = np.split(own, own["completed_at"].searchsorted(times))
        for now, part in zip(times, parts, strict=False):
            timeline.add_exchange(Exchange(now, now, now, 1, True))
            batches = timeline.encode_records(part, 0).values()
            appends += [(now, item) for item in (*batches, timeline.encode_watermark(now, False))]
    return concatenate_rows([item for _, item in sorted(appends, key=lambda item: item[0])])


def split_log(log):
    """Return the length of each batch, and the second at which it is complete."""
    indexes = np.flatnonzero(log["kind"] == RecordKind.WATERMARK)
    times = np.maximum.accumulate(view_log(log).watermarks["encoded_at"][indexes]) / SECOND
    ticks, first = np.unique((times - times[0]) // BATCH_SECONDS, return_index=True)
    return np.diff(indexes[first[1:]], prepend=0).tolist(), ticks[1:] * BATCH_SECONDS


async def measure_judge(judge):
    ordered, snapshots = judge.ordered, judge.shard_judge.snapshots
    capture_durations, save_durations = [], []
    finished_at, durations, status_seconds, lags = 0.0, [], 0.0, []
    for length, arrival in zip(*split_log(judge.log), strict=True):
        started_at = time.process_time()
        await judge.apply_records(length)
        applied_at = time.process_time()
        ordered.get_ordering_status()
        ordered.get_unsettled_writers()
        status_seconds += time.process_time() - applied_at
        durations.append(time.process_time() - started_at)
        if arrival // CHECKPOINT_SECONDS > len(capture_durations):
            started_at = time.process_time()
            state = snapshots.capture_state(ordered, judge.shard_judge.heal)
            captured_at = time.process_time()
            snapshots.save_state(state)
            del state
            capture_durations.append(round(captured_at - started_at, 3))
            save_durations.append(round(time.process_time() - captured_at, 3))
            durations[-1] += capture_durations[-1]
        finished_at = max(finished_at, arrival) + durations[-1]
        lags.append(finished_at - arrival)
    return {
        "timeouts": ordered.counts.writes_unknown + ordered.counts.reads_abandoned,
        "violations": len(judge.violations),
        "cpu_seconds": round(sum(durations), 2),
        "status_cpu_seconds": round(status_seconds, 2),
        "capture_cpu_seconds": capture_durations,
        "save_cpu_seconds": save_durations,
        "lag_p99_seconds": round(float(np.percentile(lags, 99)), 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, nargs="?")
    parser.add_argument("--consistency", default="linearizable")
    options = parser.parse_args()
    warmup.load_kernels()
    if options.run_directory:
        spec, shards = open_saved_run(options.run_directory)
        log, layout = concatenate_rows(list(shards[0].read_log())), spec.layout
    else:
        log, layout = generate_log(), LAYOUT
    with tempfile.TemporaryDirectory() as directory:
        judge = LogJudge(log, Path(directory), options.consistency, layout)
        print(json.dumps(asyncio.run(measure_judge(judge))))


if __name__ == "__main__":
    main()
