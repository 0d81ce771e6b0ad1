"""Compares the heal rule's results with what each copy really held, and when.

A breach is a copy that stays wrong from a write until 0.5 s after that write's deadline.
"""

import bisect
import math
from typing import NamedTuple

from stamphunt.judge.heal.checker import HealChecker, JudgedObservation, PeriodChange
from stamphunt.judge.heal.fault_heals import select_worse
from stamphunt.judge.heal.records import NO_SERVER
from stamphunt.model.content import MISSING
from stamphunt.model.fault_log import FaultUpdate
from stamphunt.model.layout import make_address, split_address
from stamphunt.model.obligations import AccountName, ObligationAccount
from tests.support.simulation.whole_run.cases import HEAL_WINDOW, REPLICA_COUNT, SERVER_NAMES
from tests.support.simulation.whole_run.store import EXTENT_BLOCKS
from tests.support.simulation.whole_run.trees import PAGE_SIZE, ZERO_PAGE

_RESOLUTION_SECONDS = 0.5
_MARGIN_SECONDS = 0.06  # between a reply and its time in the log, as from a slow disk


class HealBreach(NamedTuple):
    address: int
    server: int
    write_time: float
    time: float  # from which it is a breach


class HealComparison(NamedTuple):
    errors: list[str] = []  # results that the truth contradicts
    violated_addresses: frozenset = frozenset()
    breaches: list[HealBreach] = []
    has_moved: bool = False

    def list_missed_breaches(self):
        return [item for item in self.breaches if item.address not in self.violated_addresses]


class HealTruth:
    def __init__(self, store, fault_log):
        self._store = store
        self._fault_log = fault_log
        self._results = {}  # of all judges, without repetitions
        self._met_writes = set()  # (address, the reference time of the write)
        self._crashes = {}  # the unplanned faults of servers, as the log has them
        self._period_end = -math.inf
        self._has_ended = False
        apply_record = HealChecker.apply_record

        def apply_and_record(checker, record):
            if self._has_ended:
                return apply_record(checker, record)
            writes, met_count = checker.get_unread_writes(), _count_met_writes(checker)
            blocks = [*checker.state.open_blocks.values(), *checker.state.closed_blocks]
            starts = {(item.address, item.closed_at): item.start for item in blocks}
            results = apply_record(checker, record)
            self._record_results(results, starts, writes)
            met_count += sum(_is_met_write(item) for item in results)
            if isinstance(record, JudgedObservation) and record.observation.summary:
                self._record_summary(
                    record.observation, writes, _count_met_writes(checker) - met_count
                )
            if isinstance(record, PeriodChange) and not record.period.is_open:
                self._period_end = self._fault_log.get_seconds(record.period.created_at.time)
            for item in record.intervals if isinstance(record, FaultUpdate) else ():
                if not item.planned and item.action != "stall" and item.servers != ():
                    self._crashes[item.id] = item
            return results

        HealChecker.apply_record = apply_and_record

    def compare_results(self):
        """Call it when the run has ended."""
        self._has_ended = True
        breaches = [item for key in self._list_blocks() for item in self._list_breaches(*key)]
        errors, heals = [], {}
        for address, start in sorted(self._met_writes):
            seconds = self._fault_log.get_seconds(start)
            errors += [
                f"MET coincides with {item}"
                for item in breaches
                if item.address == address and abs(item.write_time - seconds) < _MARGIN_SECONDS
            ]
        proofs = [item for item in self._results.values() if item.proof]
        errors += [f"the truth contradicts {item}" for item in proofs if not self._is_wrong(item)]
        for item in self._results.values():
            if item.account == AccountName.HEALS:
                heals[item.subject] = select_worse(heals.get(item.subject), item)
        for key, fault in self._fault_log.faults.items():
            if key in heals and heals[key].result == "met":
                errors += [
                    f"the MET heal of {fault} coincides with {item}"
                    for item in breaches
                    if item.server in fault.servers and item.write_time < fault.end_time
                    if abs(item.time - fault.end_time - HEAL_WINDOW - _RESOLUTION_SECONDS) < 0.1
                ]
        has_moved = any(len(group.past_servers) > REPLICA_COUNT for group in self._list_groups())
        return HealComparison(
            errors, frozenset(item.subject for item in proofs), breaches, has_moved
        )

    def _record_results(self, results, starts, writes):
        for item in results:
            self._results[repr(item)] = item
            if item.result == "met" and item.account != AccountName.HEALS:
                positions = writes["position"][writes["address"] == item.subject].tolist()
                start = starts.get((item.subject, item.time), starts.get((item.subject, None)))
                if start := max(positions, default=start):
                    self._met_writes.add((item.subject, start))

    def _record_summary(self, read, writes, met_count):
        """A summary has no results, so its count goes to the latest writes that it covers."""
        summary, excluded = (
            read.summary,
            {*read.summary.deferred, *(b.address for b in read.blocks)},
        )
        writes = writes[summary.select_sampled(writes["address"].copy())]
        latest = {
            address: position
            for address, position, log_position, is_acknowledged in writes.tolist()
            if is_acknowledged and summary.start <= log_position < summary.end
            if address not in excluded
        }
        assert met_count <= len(latest)
        items = sorted(latest.items(), key=lambda item: -item[1])
        self._met_writes.update(items[: max(met_count, 0)])

    def _list_groups(self):
        groups = self._store.groups.values()
        return [item for item in groups if item.pages and not item.name.endswith("probe")]

    def _list_blocks(self):
        return [(group, block) for group in self._list_groups() for block in group.pages]

    def _list_breaches(self, group, block):
        address = make_address(int(group.name.rpartition("/f")[2]), block)
        calls = self._store.truth.list_block_writes(group.name, block)
        for call in calls:
            start, time = call.end_time, self._compute_deadline(group.past_servers, call.end_time)
            time += _RESOLUTION_SECONDS + _MARGIN_SECONDS
            is_alone = not any(
                item.begin_time < time
                and call.begin_time < (item.end_time if item.is_acknowledged else item.fence_time)
                for item in calls
                if item is not call
            )
            if call.is_acknowledged and is_alone and time < self._period_end:
                states = _list_states(group, start, time)
                page = self._get_page(self._store.truth.get_past_tree(group, time), group, block)
                for server in states[0] if len({frozenset(item) for item in states}) == 1 else ():
                    if all(self._get_page(item[server], group, block) != page for item in states):
                        yield HealBreach(address, server, start, time)
                if all(len(item) < REPLICA_COUNT for item in states):
                    time = (
                        self._compute_deadline(range(len(SERVER_NAMES)), start)
                        + 2 * _RESOLUTION_SECONDS
                    )
                    is_short = all(len(s) < REPLICA_COUNT for s in _list_states(group, start, time))
                    if is_short and time < self._period_end:
                        yield HealBreach(address, NO_SERVER, start, time)

    def _compute_deadline(self, servers, start):
        log = self._fault_log
        faults = [
            (item.begin_time, item.end_time)
            for item in log.faults.values()
            if not set(item.servers).isdisjoint(servers)
        ]
        faults += [
            (
                log.get_seconds(item.begin.earliest.time),
                log.get_seconds(item.end.latest.time) if item.end else math.inf,
            )
            for item in self._crashes.values()
        ]
        stalls = [(item.begin_time, item.end_time) for item in log.stalls.values()]
        deadline = start + HEAL_WINDOW
        for begin, end in sorted(faults + stalls):  # a stall may restart the window too
            if begin < deadline + _RESOLUTION_SECONDS + _MARGIN_SECONDS:
                deadline = max(deadline, end + HEAL_WINDOW)
        return deadline

    def _get_page(self, tree, group, block):
        """An absent or short chunk stands for zeros."""
        content = tree.get_content(group.name)
        if content is None or content.size <= block * PAGE_SIZE:
            return ZERO_PAGE if self._store.behavior.placement == "chunks" else "absent"
        return content.get_page(block)

    def _is_wrong(self, result):
        """Return whether a copy differed from the others or from a correct store's at the proof."""
        (file_index, block), proof = split_address(result.subject), result.proof
        [group] = [
            item
            for item in self._list_groups()
            if item.name.endswith(f"/f{file_index}")
            and item.pages[0] == block - block % EXTENT_BLOCKS
        ]
        begin, end = map(self._fault_log.get_seconds, (proof.begin, proof.end))
        states = _list_states(group, begin, end)
        if proof.server == NO_SERVER:
            return any(len(item) < REPLICA_COUNT for item in states)
        if proof.content == MISSING and self._store.truth.is_damaged(group.name, None):
            return True  # the whole file is absent or short
        page = self._get_page(self._store.truth.get_past_tree(group, begin), group, block)
        return any(
            self._get_page(t, group, block) != page for item in states for t in item.values()
        )


def _list_states(group, begin, end):
    """Return the copies, by server, that `group` had between the two times."""
    first, last = (bisect.bisect(group.copies.times, time) for time in (begin, end))
    return group.copies.states[max(first - 1, 0) : last]


def _count_met_writes(checker):
    return checker.state.accounts.get(AccountName.SAMPLED_WRITES, ObligationAccount()).met


def _is_met_write(result):
    return (result.account, result.result) == (AccountName.SAMPLED_WRITES, "met")
