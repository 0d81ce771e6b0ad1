"""A judge's CPU time on a saved run: `python -m benchmarks.judge_replay RUN_DIRECTORY`.

One shard's log is applied in the batches that a live judge gets, one per 0.1 s of the hosts' time.
A status query follows each batch. `lag` is what a judge with a core of its own would have, so it
does not depend on the machine's load. `benchmarks/timeout_storm.toml` records a suitable run.
"""

import argparse
import asyncio
import dataclasses
import json
import time
from pathlib import Path

import numpy as np

from stamphunt.archive.explain import open_log_reader
from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.judge import warmup
from stamphunt.judge.heal.consumer import HealConsumer
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.batch_format import view_log
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.model.records import RecordKind

BATCH_SECONDS = 0.1
SLICE_SECONDS = 0.001


def split_log(records):
    """Return the batches, and the second at which each is complete."""
    indexes = np.flatnonzero(records["kind"] == RecordKind.WATERMARK)
    times = np.maximum.accumulate(view_log(records).watermarks["encoded_at"][indexes]) / 1e9
    ticks, first = np.unique((times - times[0]) // BATCH_SECONDS, return_index=True)
    return np.split(records, indexes[first[1:]])[:-1], ticks[1:] * BATCH_SECONDS


async def measure_shard(spec, saved):
    reader = open_log_reader(spec.layout, saved)
    judge = OrderedJudge(
        Judge(spec.layout, spec.contract.consistency, None),
        OrderingStage(spec.layout),
        lambda end_position: dataclasses.replace(reader, end_position=end_position),
        SLICE_SECONDS,
    )
    HealConsumer(judge)
    batches, arrivals = split_log(concatenate_rows(list(saved.read_log())))
    finished_at, durations, lags = 0.0, [], []
    for batch, arrival in zip(batches, arrivals, strict=True):
        started_at = time.process_time()
        async for _ in judge.apply_records(batch):
            pass
        judge.get_ordering_status()
        judge.get_unsettled_writers()
        durations.append(time.process_time() - started_at)
        finished_at = max(finished_at, arrival) + durations[-1]
        lags.append(finished_at - arrival)
    return {
        "records": sum(map(len, batches)),
        "timeouts": judge.counts.writes_unknown + judge.counts.reads_abandoned,
        "cpu_seconds": round(sum(durations), 2),
        "max_batch_seconds": round(max(durations), 3),
        "lag_p99_seconds": round(np.percentile(lags, 99), 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    spec, shards = open_saved_run(parser.parse_args().run_directory)
    warmup.load_kernels()
    for saved in shards:
        print(json.dumps({"shard": saved.shard, **asyncio.run(measure_shard(spec, saved))}))


if __name__ == "__main__":
    main()
