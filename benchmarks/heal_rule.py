"""The CPU time and the state of the heal rule and its read schedule, for one shard of a large run.

A model store heals each missed write a minute after its server's return. Nothing does I/O.
"""

import argparse
import time

import numpy as np
from msgspec import msgpack

from stamphunt.audit.observer.schedule import ReadSchedule
from stamphunt.judge.heal.backlog import compute_backlog
from stamphunt.judge.heal.checker import WRITE_DTYPE, HealChecker, JudgedObservation, PeriodChange
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.holds import HoldPolicy
from stamphunt.judge.heal.index import ObligationIndex
from stamphunt.judge.heal.records import (
    BlockObservation,
    MatchSummary,
    ObservationPeriod,
    ReplicaObservation,
)
from stamphunt.judge.heal.reports import build_report
from stamphunt.model.content import UNREADABLE
from stamphunt.model.fault_log import (
    FaultInterval,
    FaultUpdate,
    FaultWatermark,
    Instant,
    TimeBounds,
)
from stamphunt.model.placement import LocatedExtent

SECOND = 10**9
OLD, NEW = 5, 6
WINDOW_SECONDS, OUTAGE_SECONDS, HEAL_SECONDS = 600, 300, 60


def create_fault(server, begin, end=None):
    begin_bounds, end_bounds = (
        item and TimeBounds(Instant(item, 1), Instant(item, 1)) for item in (begin, end)
    )
    fields = (server,), (), WINDOW_SECONDS, begin_bounds, end_bounds
    return FaultInterval(f"{server}-{begin}", "kill", "server", server, *fields)


class ShardModel:
    def __init__(self, arguments):
        self._arguments = arguments
        self._random = np.random.default_rng(0)
        self._down_since, self._healed_at, self._blocks = {}, {}, {}
        self._write_count = 0
        self.checker = HealChecker()
        period = ObservationPeriod(0, True, Instant(SECOND, 1), WINDOW_SECONDS, 3)
        self.checker.apply_record(PeriodChange(period, 0))
        self.schedule = ReadSchedule(self.checker, SECOND)
        self._index = ObligationIndex(self.checker)
        self.log_bytes = 0

    def apply_faults(self, now):
        arguments, intervals = self._arguments, []
        for server, begin in list(self._down_since.items()):
            if now >= begin + OUTAGE_SECONDS * SECOND:
                intervals.append(create_fault(server, self._down_since.pop(server), now))
                self._healed_at[server] = now + HEAL_SECONDS * SECOND
        count = self._random.poisson(arguments.down_servers / OUTAGE_SECONDS)
        for server in self._random.integers(arguments.servers, size=count).tolist():
            if server not in self._down_since:
                self._down_since[server] = now
                intervals.append(create_fault(server, now))
        self.checker.apply_record(FaultUpdate(Instant(now, 1), intervals, FaultWatermark(now, now)))

    def run_pass(self, now):
        count, start = self._arguments.writes_per_second, self._write_count
        self._write_count += count
        writes = np.zeros(count, WRITE_DTYPE)
        writes["address"] = writes["log_position"] = np.arange(start, start + count)
        writes["position"], writes["is_acknowledged"] = now - 1, True
        self.checker.apply_record(writes)
        faulty = self.schedule.update_faults()
        watches, unsampled = self.schedule.take_due_watches(now, now), []
        servers = self._random.integers(self._arguments.servers - 2, size=(count, 3))
        servers = np.sort(servers) + np.arange(3)
        fraction = self.schedule.compute_missed_fraction()
        for index in np.flatnonzero(np.isin(servers, [*faulty]).any(axis=1)).tolist():
            if self._random.random() >= fraction:
                unsampled.append(start + index)
                continue
            location = LocatedExtent(tuple(servers[index].tolist()), version=1)
            self._blocks[start + index] = location, now, faulty.intersection(location.servers)
            watches.append(self.schedule.add_write(start + index, now, NEW))
        blocks = [self._read_block(watch, now) for watch in watches]
        summary = MatchSummary(start, start + count, 1.0, unsampled)
        read = ReplicaObservation(now, Instant(now + 1, 1), blocks, summary)
        self.log_bytes += 2 * len(msgpack.encode(read))
        states = [BlockState([NEW], self._blocks[item.address][1] - 1) for item in blocks]
        self.checker.apply_record(JudgedObservation(read, states, now + 2))
        build_report(self.checker, len(self.checker.state.heal_results))
        HoldPolicy(6).list_held_blocks(self._index)
        compute_backlog(self._index)

    def _read_block(self, watch, now):
        location, _, missed = self._blocks[watch.address]
        contents = tuple(
            UNREADABLE
            if server in self._down_since
            else (OLD if server in missed and now < self._healed_at[server] else NEW)
            for server in location.servers
        )
        found = BlockObservation(watch.address, location, contents, location)
        self.schedule.record_read(watch, found, now + 1, contents == (NEW,) * 3)
        return found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=400)
    parser.add_argument("--down-servers", type=int, default=40, help="on average")
    parser.add_argument("--writes-per-second", type=int, default=20_000 // 12, help="of the shard")
    parser.add_argument("--seconds", type=int, default=1200)
    arguments = parser.parse_args()
    model, pass_seconds = ShardModel(arguments), []
    for second in range(2, arguments.seconds + 2):
        started_at = time.process_time()
        model.apply_faults(second * SECOND)
        model.run_pass(second * SECOND + 10)
        pass_seconds.append(time.process_time() - started_at)
    state, steady = model.checker.state, pass_seconds[len(pass_seconds) // 2 :]
    print(f"CPU per second: {np.mean(steady) * 1e3:.0f} ms, at most {max(steady) * 1e3:.0f} ms")
    print(f"open obligations: {len(state.open_blocks):,}")
    print(f"state: {len(msgpack.encode(state)) / 1e6:.1f} MB")
    print(f"log: {model.log_bytes / arguments.seconds / 1e3:.0f} kB/s")
    print(state.accounts)


if __name__ == "__main__":
    main()
