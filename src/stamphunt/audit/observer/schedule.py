"""When an observer reads the blocks that have not matched yet. No I/O, and no durable state.

The rule's open obligations rebuild it. It only adds the blocks that the rule has not reached.
"""

import heapq
import itertools
from collections import Counter
from dataclasses import dataclass
from typing import Any

from stamphunt.audit.observer.lookahead import FaultLookahead
from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.heal.checker import HealChecker
from stamphunt.judge.heal.deadlines import Bound, compute_resolution
from stamphunt.judge.heal.obligation import UNVERSIONED_READ_COUNT, BlockObligation
from stamphunt.judge.heal.records import NEVER, NO_SERVER, BlockObservation, compute_sample_ranks
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE, ZEROS

# Each read costs the judge's event loop about 0.1 ms, which a flood of wrong copies must not fill.
_BLOCK_INTERVAL = NANOSECONDS_PER_SECOND // 1500
_MAX_BLOCKS_PER_PASS = 1024
_FULL_SAMPLE_WATCHES = 2048
_MAX_REGULAR_LAG = NANOSECONDS_PER_SECOND
_MAX_LAG_DIVISOR = 4  # of that count
_MIN_SERVER_WATCHES = 16  # that a faulty server adds, however many the others have
_READS_PER_WINDOW = 4  # at least, unless a block is overdue and only lacks a read
_MAX_LATE_HEAL_DELAY = 4 * NANOSECONDS_PER_SECOND
_MAX_BUSY_DURATION = NANOSECONDS_PER_SECOND
_MAX_RETRY_DELAY = 60 * NANOSECONDS_PER_SECOND
_MAX_ENTRIES_PER_WATCH = 3  # in one heap, on average; all but one are invalid

_ReadPriority = tuple[bool, bool, int, int]


@dataclass(slots=True)
class Watch:
    address: int
    start: int  # of its heal window, until the rule has an obligation for the block
    index: int  # in the order of creation, which decides between equal priorities
    stamp: int | None = None  # of its last write, if that is known
    due_at: int = 0  # of the next read
    recorded_at: int = NEVER  # the end of the first read that the rule will get
    unread_since: int = NEVER  # every read since then has left a copy out
    last: BlockObservation | None = None
    retry_at: int = 0  # it waits until then, unless the rule has a suspect
    busy_until: int = 0  # a slow scanner is still reading it
    is_matched: bool = False
    is_due: bool = False  # its deadline may have passed
    may_flush: bool = False  # half of its window has passed
    is_urgent: bool = True  # it is read, with a fresh location, even during a fault
    is_reread: bool = False  # the next read follows the last one at once
    entry_id: int = 0  # of its only valid entry in the schedule's heaps


class ReadSchedule:
    def __init__(self, checker: HealChecker, interval: int, batch_interval: int = 1) -> None:
        """`interval` is the time between two passes.

        Reads that no deadline needs wait for a multiple of `batch_interval`, to share their calls.
        """
        self._batch_interval = batch_interval
        self._server_counts = Counter[int]()  # of the sampled writes, by faulty server
        self.lag = 0  # of the judge; the caller sets it
        self._checker = checker
        self._interval = interval
        self.lookahead = FaultLookahead(checker)
        self._faulty_servers: set[int] = set()
        self._budget_time = 0  # until which the reads so far have used up the rate
        self._ids = itertools.count()
        # Heaps of (key, entry_id, address). The keys are recorded_at, due_at and the priority.
        self._unjudged: list[tuple[int, int, int]] = []
        self._waiting: list[tuple[int, int, int]] = []
        self._due: list[tuple[_ReadPriority, int, int]] = []
        self._reader_id = object()  # for the rule's changes, which must not keep `self` alive
        self._unequal: dict[int, Watch] = {}  # by address: those whose copies have differed
        self.watches: dict[int, Watch] = {}
        self.needs_rapid_passes = False  # to confirm an overdue copy without a version

    def add_write(self, address: int, start: int, stamp: int | None) -> Watch:
        watch = self.watches.setdefault(address, Watch(address, start, next(self._ids)))
        watch.start, watch.stamp, watch.recorded_at = start, stamp, NEVER
        watch.retry_at, watch.is_matched = 0, False
        self._enqueue_watch(watch, 0)
        self._note_unequal_copies(watch)
        return watch

    def list_unequal_blocks(self, judged_position: int) -> list[int]:
        """Return those whose copies differ in a read that the rule has not reached."""
        blocks = self._checker.state.open_blocks
        self._unequal = {
            address: watch
            for address, watch in self._unequal.items()
            if watch.recorded_at >= judged_position
        }
        return [address for address in self._unequal if address not in blocks]

    def compute_missed_fraction(self) -> float:
        """Return the share of the further unmatched writes that the sample takes."""
        count = self._checker.window // _BLOCK_INTERVAL // _READS_PER_WINDOW
        count = min(max(count, _MAX_BLOCKS_PER_PASS), _FULL_SAMPLE_WATCHES)
        limit = count / min(1 + self.lag / NANOSECONDS_PER_SECOND, _MAX_LAG_DIVISOR)
        return (limit / max(len(self.watches), limit)) ** 3

    def take_server_quota(self, servers: list[int]) -> bool:
        """Return whether a write that `servers` have missed joins the sample beyond that share."""
        faulty = self._faulty_servers.intersection(servers)
        if all(self._server_counts[server] >= _MIN_SERVER_WATCHES for server in faulty):
            return False
        self._server_counts.update(faulty)
        return True

    def select_new_blocks(self, addresses: Int64Array) -> list[int]:
        """Return the sample of those without a watch. Repeating a call selects no further ones."""
        is_sampled = compute_sample_ranks(addresses) < self.compute_missed_fraction()
        return [item for item in addresses[is_sampled].tolist() if item not in self.watches]

    def update_faults(self) -> set[int]:
        """Make the blocks of the servers that are back due, and return those that are not."""
        faults = self.lookahead.faults.table.open_faults.values()
        faulty = {server for item in faults for server in item.servers or ()}
        if returned := self._faulty_servers - faulty:
            blocks = self._checker.state.open_blocks
            for server in returned:
                del self._server_counts[server]
            for address, watch in self.watches.items():
                block = blocks.get(address)
                if not block or block.has_lacked_copy or not returned.isdisjoint(block.servers):
                    watch.retry_at, watch.is_urgent = 0, True
                    self._enqueue_watch(watch, 0)
        self._faulty_servers = faulty
        return faulty

    def take_due_watches(self, now: int, judged_position: int) -> list[Watch]:
        """Return the blocks to read now, and schedule their next reads."""
        blocks, selected = self._checker.state.open_blocks, []
        self.needs_rapid_passes = False
        self._apply_changes(now, judged_position)
        self._move_due_entries(now, judged_position)
        self._budget_time = max(self._budget_time, now - _MAX_BLOCKS_PER_PASS * _BLOCK_INTERVAL)
        while self._budget_time < now and (watch := self._pop_due_watch(now)):
            if self._is_closed(watch, judged_position):
                self._remove_watch(watch)
            elif watch.is_matched and watch.recorded_at >= judged_position:
                watch.due_at = now + self._interval
                heapq.heappush(self._unjudged, (watch.recorded_at, watch.entry_id, watch.address))
            elif watch.retry_at > now and not (
                (block := blocks.get(watch.address)) and block.suspects
            ):
                latest = now + self._checker.window // _READS_PER_WINDOW
                self._enqueue_watch(watch, min(latest, watch.retry_at))
            elif self.schedule_read(watch, now):
                if watch.is_matched:  # the rule disagrees, as for a write that was refused
                    watch.stamp, watch.is_matched = None, False
                watch.busy_until = now + _MAX_BUSY_DURATION
                selected.append(watch)
                self._budget_time += _BLOCK_INTERVAL
        return selected

    def schedule_read(self, watch: Watch, now: int) -> bool:
        """Choose the read that follows one at `now`. Return False if that one is useless."""
        faults, window = self.lookahead.faults, self._checker.window
        block = self._checker.state.open_blocks.get(watch.address)
        violations = self._checker.state.violations
        if not block and watch.address in violations.watched:
            age = now - violations.by_address[watch.address].position
            delay = min(age, window, 4 * _MAX_LATE_HEAL_DELAY) // _READS_PER_WINDOW
            self._enqueue_watch(watch, now + delay)
            watch.is_due = watch.may_flush = True
            return True
        servers = block.servers if block else watch.last.location.servers if watch.last else ()
        since = (
            min((item.since for item in block.suspects.values()), default=NEVER) if block else NEVER
        )
        start = min(block.start if block else watch.start, since, watch.unread_since)
        remaining = faults.compute_deadline(Bound.EARLIEST, start, window, servers, now).remaining
        watch.is_due, watch.may_flush = remaining <= 0, remaining <= window // 2
        delay = min(abs(window - remaining) // 3, remaining) if remaining > 0 else -remaining // 4
        if remaining > 0:
            delay = self._extend_backoff(delay, now, remaining)
        if block and since < NEVER and -remaining > compute_resolution(window):
            scope = None if NO_SERVER in block.suspects else servers
            latest = faults.compute_deadline(Bound.LATEST, since, window, scope, now).remaining
            delay = min(delay, latest if latest > 0 else -latest // 4)
        if block and _lacks_unversioned_reads(watch, block):
            delay = 0 if watch.is_due else min(delay, window // UNVERSIONED_READ_COUNT)
            self.needs_rapid_passes |= watch.is_due
        if watch.unread_since < NEVER and not watch.may_flush:
            delay = min(delay, remaining - window // 2)
        is_parked = not watch.is_due and not self._faulty_servers.isdisjoint(servers)
        # `update_faults` makes a parked block due when its server is back.
        delay = remaining if is_parked else min(delay, window // _READS_PER_WINDOW)
        self._enqueue_watch(watch, now + delay)
        if since == NEVER and watch.unread_since < NEVER:
            # Only a slow or silent scanner keeps it open, and retries must not keep that one slow.
            watch.retry_at = now + min(-2 * remaining, _MAX_RETRY_DELAY)
        return watch.is_urgent or not is_parked

    def record_read(self, watch: Watch, found: BlockObservation, end: int, is_match: bool) -> bool:
        """Return whether the block must be read again at once, to confirm a new content."""
        last, watch.last, watch.is_urgent = watch.last, found, False
        watch.recorded_at = end if is_match else min(watch.recorded_at, end)
        watch.unread_since = min(watch.unread_since, end) if UNREADABLE in found.contents else NEVER
        if watch.is_matched and not is_match:  # it no longer waits for the rule
            self._enqueue_watch(watch, watch.due_at)
        watch.is_matched = is_match
        self._note_unequal_copies(watch)
        watch.retry_at *= watch.unread_since < NEVER
        is_moved = found.location_after not in (None, found.location)
        is_new = watch.is_due and (last is None or last.contents != found.contents)
        watch.is_reread = (is_moved or is_new) and not (is_match or watch.is_reread)
        if watch.is_reread:
            self._enqueue_watch(watch, 0)
        return watch.is_reread

    def _extend_backoff(self, delay: int, now: int, remaining: int) -> int:
        """Repeated reads must leave half of the rate to the others, and time to a lagging judge."""
        backlog = max(len(self.watches) - _MAX_BLOCKS_PER_PASS, 0) * _BLOCK_INTERVAL
        extended = max(delay, 2 * (backlog + max(self.lag - _MAX_REGULAR_LAG, 0)))
        extended += -(now + extended) % self._batch_interval
        return max(delay, min(extended, remaining // 2))

    def _note_unequal_copies(self, watch: Watch) -> None:
        if watch.last and len({*watch.last.contents} - {UNREADABLE}) > 1:
            self._unequal[watch.address] = watch
        else:
            self._unequal.pop(watch.address, None)

    def _remove_watch(self, watch: Watch) -> None:
        del self.watches[watch.address]
        self._unequal.pop(watch.address, None)

    def _is_closed(self, watch: Watch, judged_position: int) -> bool:
        state, address = self._checker.state, watch.address
        is_open = address in state.open_blocks or address in state.violations.watched
        return watch.recorded_at < judged_position and not is_open

    def _enqueue_watch(self, watch: Watch, due_at: int) -> None:
        """This invalidates the previous heap entry of `watch`."""
        watch.due_at, watch.entry_id = due_at, next(self._ids)
        heapq.heappush(self._waiting, (due_at, watch.entry_id, watch.address))

    def _apply_changes(self, now: int, judged_position: int) -> None:
        """Follow the rule's new and closed blocks, and the priorities of its changed ones."""
        state, changed = self._checker.state, self._checker.changes.take_addresses(self._reader_id)
        blocks, violated = state.open_blocks, state.violations.watched
        for address in sorted({*blocks, *violated, *self.watches} if changed is None else changed):
            if watch := self.watches.get(address):
                if self._is_closed(watch, judged_position):
                    self._remove_watch(watch)
                elif watch.due_at <= now:
                    self._enqueue_watch(watch, watch.due_at)
            elif address in blocks or address in violated:
                start = blocks[address].start if address in blocks else 0
                self.add_write(address, start, None).recorded_at = 0

    def _move_due_entries(self, now: int, judged_position: int) -> None:
        while self._unjudged and self._unjudged[0][0] < judged_position:
            if watch := self._get_watch(*heapq.heappop(self._unjudged)[1:]):
                self._enqueue_watch(watch, watch.due_at)
        while self._waiting and self._waiting[0][0] <= now:
            _, entry_id, address = heapq.heappop(self._waiting)
            if watch := self._get_watch(entry_id, address):
                heapq.heappush(self._due, (self._compute_priority(watch), entry_id, address))
        for heap in self._unjudged, self._waiting, self._due:
            if len(heap) > _MAX_ENTRIES_PER_WATCH * len(self.watches):
                self._remove_invalid_entries(heap)

    def _remove_invalid_entries(self, heap: list[Any]) -> None:
        heap[:] = [entry for entry in heap if self._get_watch(*entry[1:])]
        heapq.heapify(heap)

    def _pop_due_watch(self, now: int) -> Watch | None:
        while self._due:
            priority, entry_id, address = heapq.heappop(self._due)
            if (watch := self._get_watch(entry_id, address)) is None:
                continue
            if watch.busy_until > now:
                self._enqueue_watch(watch, watch.due_at)
            elif (current := self._compute_priority(watch)) > priority:
                heapq.heappush(self._due, (current, entry_id, address))
            else:
                return watch
        return None

    def _get_watch(self, entry_id: int, address: int) -> Watch | None:
        """Return None if the heap entry is invalid."""
        watch = self.watches.get(address)
        return watch if watch and watch.entry_id == entry_id else None

    def _compute_priority(self, watch: Watch) -> _ReadPriority:
        state = self._checker.state
        block = state.open_blocks.get(watch.address)
        is_violated = watch.address in state.violations.watched
        return is_violated, not (block and block.suspects), watch.due_at, watch.index


def _lacks_unversioned_reads(watch: Watch, block: BlockObligation) -> bool:
    return bool(watch.last and watch.last.may_move_unseen) and any(
        server != NO_SERVER and item.content <= ZEROS and item.read_count < UNVERSIONED_READ_COUNT
        for server, item in block.suspects.items()
    )
