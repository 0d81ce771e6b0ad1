"""One shard's log, as the hosts' encoders write it for calls with known true times."""

import time

import numpy as np

from stamphunt.clock.client import Exchange
from stamphunt.clock.reference import FIRST_REFERENCE_TIME
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.model.content import SEQUENCE_BITS, make_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import RecordKind

LAYOUT = Layout(1, 4096, 1, 1 << 18, 0, 1 << 18, 1)
START_TIME = FIRST_REFERENCE_TIME + 10_000_000
_FIRST_WRITER = 2
_INTERVAL_NANOSECONDS = 250_000_000
_INTENT_INTERVALS = 8
_CHUNK_RECORDS = 1 << 16


def create_operations(hosts):
    """Return an operation ID for each call. Each host has one writer."""
    return make_stamp(_FIRST_WRITER + hosts, 1 + np.arange(len(hosts)))


def encode_log(calls, round_trip):
    """Return the log in chunks, and the CPU seconds of all encoders. Times are in nanoseconds."""
    hosts = (calls["operation"] >> SEQUENCE_BITS) - _FIRST_WRITER
    calls = calls.take(np.lexsort((calls["completed_at"], hosts)))
    end = int(calls["completed_at"].max()) + 2 * _INTERVAL_NANOSECONDS
    times = np.arange(FIRST_REFERENCE_TIME, end, _INTERVAL_NANOSECONDS)
    appends, seconds = [[] for _ in times], 0.0
    for host, outcomes in enumerate(np.split(calls, np.cumsum(np.bincount(hosts))[:-1])):
        timeline = HostTimeline(LAYOUT, host, 1 + host * bool(round_trip), spool_id=1)
        outcomes["number"] = 1 + np.arange(len(outcomes))
        intents = outcomes[outcomes["kind"] == RecordKind.WRITE_ACKNOWLEDGED]
        intents["kind"], intents["number"] = RecordKind.WRITE_INTENT, 0
        planned_until = times + _INTENT_INTERVALS * _INTERVAL_NANOSECONDS
        outcomes = np.split(outcomes, outcomes["completed_at"].searchsorted(times))
        intents = np.split(intents, intents["completed_at"].searchsorted(planned_until))
        for index, now in enumerate(times.tolist()):
            records = concatenate_rows([intents[index], outcomes[index]])
            started_at = time.process_time()
            exchange = Exchange(now, now + round_trip // 2, now + round_trip, 1, not round_trip)
            timeline.add_exchange(exchange)
            appends[index] += timeline.encode_records(records, 0).values()
            appends[index].append(timeline.encode_watermark(now, index == len(times) - 1))
            seconds += time.process_time() - started_at
    log = concatenate_rows([item for items in appends for item in items])
    return np.split(log, range(_CHUNK_RECORDS, len(log), _CHUNK_RECORDS)), seconds


async def judge_log(chunks):
    """Return the violations and the judge's counts."""
    judge = OrderedJudge(Judge(LAYOUT, "linearizable", None), OrderingStage(LAYOUT), 1.0)
    violations = []
    for chunk in chunks:
        async for events in judge.apply_records(chunk):
            violations += events
    return violations, judge.counts
