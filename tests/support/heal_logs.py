"""Builds the records of the heal rule from times in seconds."""

import numpy as np
from msgspec import msgpack

from stamphunt.judge.heal.checker import (
    WRITE_DTYPE,
    HealChecker,
    HealState,
    JudgedObservation,
    PeriodChange,
)
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.index import CopyGroup, ObligationIndex
from stamphunt.judge.heal.records import BlockObservation, ObservationPeriod, ReplicaObservation
from stamphunt.judge.heal.reports import build_report, sum_reports
from stamphunt.model.fault_log import (
    FaultInterval,
    FaultUpdate,
    FaultWatermark,
    Instant,
    TimeBounds,
)
from stamphunt.model.placement import LocatedExtent

WINDOW = 10
ADDRESS = 7
OLD, NEW, NEWER = (2 << 40 | sequence for sequence in (1, 2, 3))
LOCATION = LocatedExtent((0, 1, 2), version=1)
READ_SECONDS = 0.01


def convert_time(seconds):
    return round((1000 + seconds) * 1e9)


def list_index_entries(index):
    index.apply_changes()
    return {
        (group, server): (time, list(index.iterate_addresses(group, server)))
        for group in CopyGroup
        for server, time in index.get_oldest_times(group).items()
    }


class HealLog:
    """Applies each record to a checker, and to one that is restored from a checkpoint each time."""

    def __init__(self, get_instant=lambda seconds: Instant(convert_time(seconds), 1), is_open=True):
        self.get_instant = get_instant
        self.checker, self._checkpoint = HealChecker(), msgpack.encode(HealState())
        self.index = ObligationIndex(self.checker)
        self.results = []
        self.stamps, self.changed_at, self.flags = [OLD], 0, 0
        if is_open:
            self.apply_period(0, is_open=True)

    def apply_record(self, record):
        restored = HealChecker(msgpack.decode(self._checkpoint, type=HealState))
        results = self.checker.apply_record(record)
        assert restored.apply_record(record) == results
        assert list_index_entries(self.index) == list_index_entries(ObligationIndex(restored))
        self._checkpoint = msgpack.encode(restored.state)
        self.results += results

    def set_failure(self, reason):
        self.checker.state.failure = reason
        self._checkpoint = msgpack.encode(self.checker.state)

    def get_time(self, seconds):
        return self.get_instant(seconds).time

    def write(self, seconds, stamp=NEW, address=ADDRESS, log_position=0, is_acknowledged=True):
        row = address, self.get_time(seconds), log_position, is_acknowledged
        self.apply_record(np.array([row], WRITE_DTYPE))
        self.set_state(seconds, [stamp])

    def set_state(self, seconds, stamps, flags=0):
        self.stamps, self.changed_at, self.flags = stamps, seconds, flags

    def read(self, seconds, contents, location=LOCATION, after=True, **fields):
        """`after` is the location after the read, True for the same one, or None."""
        after = location if after is True else after
        block = BlockObservation(ADDRESS, location, tuple(contents), after, **fields)
        self.observe(seconds, [block])

    def observe(self, seconds, blocks=(), **fields):
        end = self.get_instant(seconds + READ_SECONDS)
        observation = ReplicaObservation(self.get_time(seconds), end, list(blocks), **fields)
        state = BlockState(self.stamps, self.get_time(self.changed_at), self.flags)
        self.apply_record(JudgedObservation(observation, [state] * len(blocks), end.time + 1))

    def fault(
        self,
        begin,
        end,
        server=2,
        window=WINDOW,
        action="kill",
        slack=0,
        begin_slack=0,
        skipped=False,
    ):
        """`server` is None for the metadata service. `slack` is the uncertainty of `end`."""
        role = "machine" if action == "stall" else "metadata" if server is None else "server"
        interval = FaultInterval(
            f"0/{action}-{server}-{begin}",
            action,
            role,
            server or 0,
            None if server is None else (server,),
            (),
            window,
            TimeBounds(self.get_instant(begin), self.get_instant(begin + begin_slack)),
            end and TimeBounds(self.get_instant(end), self.get_instant(end + slack)),
            planned=action != "unreachable",
            skipped=skipped,
        )
        self.update(end or begin, [interval], watermark_seconds=begin)

    def stall(self, begin, end, server=2):
        self.fault(begin, end, server, action="stall")

    def update(self, seconds, intervals=(), watermark_seconds=None, server_seconds=None):
        previous, created_at = self.checker.state.faults.table.updated_at, self.get_instant(seconds)
        time = self.get_time(seconds if watermark_seconds is None else watermark_seconds)
        times = {key: self.get_time(value) for key, value in (server_seconds or {}).items()}
        created_at = max(created_at, Instant(previous.time + 1, previous.epoch))
        self.apply_record(
            FaultUpdate(created_at, list(intervals), FaultWatermark(time, time, times))
        )

    def finish(self, seconds=500, has_watermark=True):
        """Return the counts that are not 0, by account and by result or reason."""
        if has_watermark:
            self.update(seconds)
        self.apply_period(seconds, is_open=False)
        return self.get_counts()

    def get_counts(self):
        counts = {}
        for name, account in sum_reports([build_report(self.checker)], 0).items():
            results = {key: getattr(account, key) for key in ("met", "violated", "superseded")}
            if results := {str(k): n for k, n in (results | account.unobserved).items() if n}:
                counts[str(name)] = results
        return counts

    def apply_period(self, seconds, is_open, **fields):
        period = ObservationPeriod(0, is_open, self.get_instant(seconds), WINDOW, 3, **fields)
        self.apply_record(PeriodChange(period, 0))
