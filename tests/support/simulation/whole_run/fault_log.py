"""Compares the faults and stalls in each saved shard's log with their true times."""

import math
from dataclasses import dataclass

from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.clock import reference
from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.ordering.rows import concatenate_rows
from stamphunt.model.fault_log import FaultTable, FaultUpdate
from stamphunt.model.messages import MessageType, decode_message
from stamphunt.model.records import RecordKind

_MERGE_SECONDS = 0.04  # by which an agent may move a stall back, to the end of the previous one
_UNDO_SECONDS = 0.001  # from the return of `undo_fault` to the agent's reading of its clock


@dataclass
class TrueFault:
    servers: list[int]
    begin_time: float
    end_time: float = math.inf


def list_fault_updates(saved_shard):
    """Return nothing if the log has a gap."""
    chunks = list(saved_shard.read_log())
    if any(isinstance(item, HistoryLostError) for item in chunks):
        return []
    records = concatenate_rows(chunks)
    indexes = (records["kind"] == RecordKind.MESSAGE).nonzero()[0]
    messages = (decode_message(records[index:], 0, index) for index in indexes)
    return [
        item.decode_value(FaultUpdate)
        for item in messages
        if item.message_type == MessageType.FAULT_UPDATE
    ]


class FaultLogChecker:
    def __init__(self, loop):
        self._loop = loop
        self.faults = {}  # by the ID of their interval
        self.stalls = {}  # by their begin
        self._last_time = math.inf  # of the faults that the log must have
        self.max_end_error = 0.0  # by which a fault's latest end exceeds its true end
        create_successor, add_stall = reference.create_successor, StallMonitor._add_stall

        def create_and_record(*arguments):
            epoch = create_successor(*arguments)
            self._offset = epoch.offset  # one machine has one epoch
            return epoch

        def add_and_record(monitor, begin_time, end_time):
            if begin_time < end_time:  # it comes again with a later end while it lasts
                self.stalls[begin_time] = TrueFault([0], begin_time, end_time)
            add_stall(monitor, begin_time, end_time)

        reference.create_successor, StallMonitor._add_stall = create_and_record, add_and_record

    def begin_fault(self, order):
        servers = [order.index] if order.settings.role == "server" else []
        self.faults.setdefault(f"0/{order.id}", TrueFault(servers, self._loop.time()))

    def end_fault(self, order):
        if fault := self.faults.get(f"0/{order.id}"):
            fault.end_time = min(fault.end_time, self._loop.time())

    def end_run(self):
        self._last_time = self._loop.time()

    def list_errors(self, run_directory):
        errors = []
        for saved in open_saved_run(run_directory)[1]:
            if updates := list_fault_updates(saved):
                errors += [f"shard {saved.shard}: {item}" for item in self._check_updates(updates)]
        return errors

    def get_seconds(self, reference_time):
        return (reference_time - self._offset) / 1e9

    def _get_bounds(self, bounds):
        return self.get_seconds(bounds.earliest.time), self.get_seconds(bounds.latest.time)

    def _check_updates(self, updates):
        table, intervals, spans = FaultTable(), {}, {}
        for update in updates:
            for item in table.apply_update(update):
                intervals[item.id] = item
                is_outage = item.action in ("crash", "unreachable") and item.role == "server"
                if item.action == "stall" or is_outage:
                    end_time = self._get_bounds(item.end)[1] if item.end else math.inf
                    spans[item.id] = self._get_bounds(item.begin)[0], end_time
            for fault_id, fault in self.faults.items():
                watermark = self.get_seconds(table.get_watermark(fault.servers))
                interval = intervals.get(fault_id)
                if fault.begin_time < watermark and not interval:
                    yield f"the watermark {watermark} has passed the begin of {fault}"
                has_ended = fault.servers and fault.end_time + _UNDO_SECONDS < watermark
                is_crashed = any(end == math.inf for _, end in spans.values())
                if has_ended and not (interval and interval.end) and not is_crashed:
                    yield f"the watermark {watermark} has passed the end of {fault}"
            yield from self._check_stalls(spans, self.get_seconds(table.get_watermark([0])))
        for fault_id, fault in self.faults.items():
            if fault.begin_time < self._last_time:
                yield from self._check_fault(fault, intervals.get(fault_id))

    def _check_stalls(self, spans, watermark):
        for stall in self.stalls.values():
            time = stall.begin_time
            for begin, end in sorted(spans.values()):
                time = max(time, end) if begin <= time else time
            if time < min(stall.end_time, watermark) - _MERGE_SECONDS:
                yield f"the watermark {watermark} has passed {stall}, which is logged until {time}"

    def _check_fault(self, fault, interval):
        if not interval:
            yield f"the log lacks {fault}"
            return
        earliest, latest = self._get_bounds(interval.begin)
        if not earliest <= fault.begin_time <= latest:
            yield f"the begin of {fault} is not between {earliest} and {latest}"
        if interval.end:
            earliest, latest = self._get_bounds(interval.end)
            self.max_end_error = max(self.max_end_error, latest - fault.end_time)
            if latest < fault.end_time:
                yield f"the end of {fault} is after {latest}"
