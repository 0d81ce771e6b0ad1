"""The blocks of one shard whose copies have not matched the history yet. No I/O.

It decides when a block is read again, and when it is overdue. It never decides
that a copy is wrong: only `Comparator` does. Times are run seconds.
"""

import math
from collections.abc import Collection

import numpy as np

from stamphunt.audit.recheck.holds import HoldPolicy
from stamphunt.audit.recheck.intake import NewBlocks
from stamphunt.audit.recheck.protocol import (
    OverdueOffer,
    PassRequest,
    ServerFaults,
    UnmatchedBlocks,
)
from stamphunt.audit.recheck.reader import NO_SERVER, Copies
from stamphunt.audit.recheck.recent import RecentBlocks
from stamphunt.audit.recheck.rows import (
    NO_POSITION,
    BlockRows,
    reduce_by_server,
    select_disagreements,
    select_first,
)
from stamphunt.audit.recheck.subjects import Backlog
from stamphunt.audit.timeouts import get_late_heal_lifetime
from stamphunt.audit.worker.observation import BlockHistory
from stamphunt.model.arrays import BoolArray, Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.model.run import RunSpec

MAX_QUEUED_BLOCKS = 1 << 17

_SURPLUS_COPY_COUNT = 2  # a store may list more copies than it promises, for example in a move
_BACKOFF_SHARE_OF_AGE = 0.2  # also the relative error of a heal time
_MAX_BACKOFF_SECONDS = 4.0
_MAX_OFFERED_BLOCKS = 4096  # per pass
_MAX_UNMATCHED_BLOCKS = 8192  # of all shards
_REQUEUED_BLOCKS_PER_FAULT = 2048  # of all shards
_MAX_REQUEUED_FAULTS = 16  # per pass


class RecheckQueue:
    """A pass calls `begin_pass`, then `record_reads` for the due blocks, and then the getters."""

    def __init__(self, spec: RunSpec) -> None:
        self._spec = spec
        self.max_copy_count = spec.contract.replica_count + _SURPLUS_COPY_COUNT
        self._table = BlockRows(self.max_copy_count)
        self._holds = HoldPolicy(spec, self._table)
        self._recent = RecentBlocks()
        self._now = self._judged_seconds = self._position_origin = -math.inf
        self._judged_position = 0
        self._faults = ServerFaults(np.zeros(0), np.zeros(0))
        # By server whose fault or heal lasts: the most copies that were pending on it.
        self._peak_counts: dict[int, int] = {}
        self.heal_seconds: dict[int, float] = {}  # these four cover the current pass
        self.checked_write_count = self.matched_copy_count = self.skipped_count = 0
        self.dropped_suspect_count = 0  # the caller resets it

    def __len__(self) -> int:
        return len(self._table.rows)

    def begin_pass(self, request: PassRequest, blocks: NewBlocks, judged_position: int) -> None:
        """`blocks` has the writes up to `judged_position` that no earlier pass has got."""
        self._now, self.heal_seconds = request.seconds, {}
        self.checked_write_count = self.matched_copy_count = self.skipped_count = 0
        self._position_origin = request.generation_seconds - request.generation_position / 1e9
        rows = self._table.rows
        self._table.remove_rows(rows["is_offered"] & np.isin(rows["address"], request.dismissed))
        self._apply_faults(request.faults)
        self._table.add_addresses([*blocks, request.suspects, request.reported])
        self._table.schedule_blocks(blocks.planned, self._now)
        self._table.schedule_blocks(request.suspects, self._judged_seconds, is_required=True)
        self._table.update_rows(
            blocks.written,
            due_seconds=-math.inf,
            queued_seconds=self._judged_seconds,
            is_required=True,
            is_written=True,
            is_offered=False,
            reported_seconds=math.inf,
        )
        # A write that the judge has held back can arrive together with its own finding.
        self._table.schedule_blocks(request.reported, self._now, reported_seconds=self._now)
        self._table.update_rows(blocks.acknowledged, is_uncounted=True)
        self._judged_seconds = min(self._now, self._position_origin + judged_position / 1e9)
        self._judged_position = judged_position

    def add_unjudged_blocks(self, position: int, addresses: Int64Array) -> None:
        """Until the judge reaches `position`, their copies are only compared with each other."""
        self._table.add_addresses([addresses])
        self._table.schedule_blocks(
            addresses, self._judged_seconds, is_required=True, unjudged_position=position
        )

    def list_due_blocks(self) -> Int64Array:
        """Return the blocks to read now, those near a fault first."""
        rows = self._table.rows
        is_due = rows["due_seconds"] <= self._now
        is_near = self._select_near_fault(rows["servers"][is_due])
        addresses: Int64Array = rows["address"][is_due][np.argsort(~is_near, kind="stable")]
        return addresses

    def list_repeated_blocks(self) -> Int64Array:
        """Return the due blocks whose last read was no match."""
        rows = self._table.rows
        mask = (rows["due_seconds"] <= self._now) & (rows["read_seconds"] > -math.inf)
        addresses: Int64Array = rows["address"][mask & ~rows["is_match"]]
        return addresses

    def select_never_located(self, addresses: Int64Array) -> BoolArray:
        """Mark the `addresses` that must match, and for which no read has listed a server."""
        rows = self._table.rows
        mask = self._table.select_open() & (rows["servers"] == NO_SERVER).all(axis=1)
        return np.isin(addresses, rows["address"][mask])

    def mark_blocks_due(self, addresses: Int64Array) -> None:
        if len(addresses):
            rows = self._table.rows
            rows["due_seconds"][np.isin(rows["address"], addresses)] = -math.inf

    def record_reads(self, copies: Copies, history: BlockHistory) -> None:
        """`history` was taken after the reads, but may still lack the latest writes."""
        states, now = history.states, self._now
        indexes = self._table.find_indexes(states.addresses)
        rows, contents = self._table.rows.take(indexes), copies.contents
        is_listed, is_read = copies.servers != NO_SERVER, contents != UNREADABLE
        is_illegal = is_read & ~history.select_legal(contents.T).T
        is_unjudged = rows["unjudged_position"] > self._judged_position
        is_illegal &= ~(history.is_lost | is_unjudged)[:, None] | (contents < 0)
        changed_positions = np.where(
            is_unjudged, rows["unjudged_position"], states.changed_positions
        )
        disagrees = select_disagreements(contents)
        is_wrong = is_illegal | (is_read & (disagrees & ~is_illegal.any(axis=1))[:, None])
        # On a busy block, current copies look wrong too, but only a stuck one stays the same.
        is_stuck = is_wrong & (contents == rows["contents"])
        is_followed = np.where(is_stuck.any(axis=1, keepdims=True), is_stuck, is_wrong)
        has_wrong, wrong_content = is_wrong.any(axis=1), select_first(contents, is_followed)
        is_pending = is_wrong | (is_listed & ~is_read)
        is_complete = is_listed.sum(axis=1) >= self._spec.contract.replica_count
        is_match = is_complete & ~is_pending.any(axis=1)

        # Wrong content may belong to a newer write, until the judge has passed its read.
        is_unchanged = has_wrong & (rows["wrong_seconds"] < math.inf)
        is_unchanged &= rows["wrong_content"] == wrong_content
        rows["is_established"] = is_unchanged & (rows["wrong_seconds"] < self._judged_seconds)
        rows["wrong_seconds"][~is_unchanged] = np.where(has_wrong, now, math.inf)[~is_unchanged]
        rows["wrong_content"] = np.where(has_wrong, wrong_content, 0)
        rows["disagrees"] = disagrees
        is_changed = ~is_unchanged & (rows["changed_position"] != changed_positions)
        positions = rows["changed_position"][is_changed] = changed_positions[is_changed]
        rows["changed_seconds"][is_changed] = self._position_origin + positions / 1e9
        has_unread = (is_listed & ~is_read & ~copies.is_skipped).any(axis=1)
        unread_positions = np.minimum(rows["unread_position"], changed_positions)
        rows["unread_position"] = np.where(has_unread, unread_positions, NO_POSITION)

        fault_ends = self._faults.get_ends(copies.servers).max(axis=1)
        is_healed = rows["is_pending"] & ~is_pending
        is_healed &= (rows["is_required"] & np.isfinite(fault_ends))[:, None]
        is_healed &= self._faults.select_missed(rows["queued_seconds"][:, None], rows["servers"])
        healed = reduce_by_server(np.maximum, rows["servers"], is_healed, now - fault_ends)
        for server, seconds in healed.items():
            self.heal_seconds[server] = max(seconds, self.heal_seconds.get(server, 0.0))
        is_checked = is_match & rows["is_uncounted"] & (states.flags == 0)
        self.checked_write_count += int(is_checked.sum())
        self.matched_copy_count += int(is_listed[is_match & rows["is_written"]].sum())
        if (is_recent := is_match & rows["is_written"]).any():
            self._recent.add_blocks(now, rows["address"][is_recent], copies.servers[is_recent])

        is_skipped = copies.is_skipped.any(axis=1) & ~self._select_near_fault(copies.servers)
        self.skipped_count += int((is_skipped & ~has_wrong).sum())
        rows["is_required"] = has_wrong | (rows["is_required"] & ~is_match & ~is_skipped)
        rows["servers"], rows["contents"], rows["is_pending"] = copies.servers, contents, is_pending
        age = now - np.maximum(np.maximum(rows["queued_seconds"], fault_ends), 0.0)
        backoff = np.clip(_BACKOFF_SHARE_OF_AGE * age, 1e-6, _MAX_BACKOFF_SECONDS)
        # With an equal backoff, a skipped block would stay behind the same blocks in every pass.
        backoff[copies.is_skipped.any(axis=1)] = 1e-6
        # During a fault, a block waits for its end, unless the other copies are in doubt.
        is_doubtful = (is_pending & (self._faults.get_ends(copies.servers) < math.inf)).any(axis=1)
        is_waiting = (fault_ends == math.inf) & (~is_doubtful | rows["is_established"])
        rows["due_seconds"] = np.where(is_waiting, math.inf, now + backoff)
        rows["read_seconds"], rows["is_match"] = now, is_match
        rows["is_written"] &= ~is_match
        rows["is_uncounted"] &= ~is_match
        self._table.rows[indexes] = rows
        self._remove_finished_rows()

    def requeue_healed_servers(self) -> None:
        """A heal or a power loss can damage a block that had matched, so those are read again."""
        counts, fault_ends, healed_servers = (
            self._count_missed_copies(),
            self._faults.end_seconds,
            [],
        )
        for server in list(self._peak_counts):
            self._peak_counts[server] = max(self._peak_counts[server], counts.item(server))
            if not counts[server] and fault_ends[server] < self._judged_seconds:
                del self._peak_counts[server]
                healed_servers.append(server)
        if recent := self._list_recent_blocks(healed_servers):
            self._holds.pin_blocks(recent, self._now)
            self._table.add_addresses(list(recent.values()))
            for server, addresses in recent.items():
                self._table.schedule_blocks(addresses, fault_ends.item(server), is_required=True)

    def list_server_blocks(self, server: int, since_seconds: float, limit: int) -> Int64Array:
        """Return its latest writes: those that have matched, and then the others."""
        rows = self._table.rows
        mask = rows["is_written"] & (rows["changed_seconds"] >= since_seconds)
        mask &= (rows["servers"] == server).any(axis=1)
        unmatched = rows["address"][mask][np.argsort(rows["changed_seconds"][mask])]
        return np.append(self._recent.list_blocks(server, limit, since_seconds), unmatched)[-limit:]

    def get_backlog(self) -> Backlog:
        rows, is_open = self._table.rows, self._table.select_open()
        is_established = is_open & rows["is_established"]
        changed_seconds = np.where(is_established, rows["changed_seconds"], math.inf)
        # A replica may trail for a heal window, but never with invalid bytes.
        is_suspect = changed_seconds < self._now - self._spec.contract.heal_window
        is_suspect |= is_established & self._table.select_invalid()
        return Backlog(
            self._judged_seconds,
            reduce_by_server(
                np.minimum,
                rows["servers"],
                rows["is_pending"] & is_open[:, None],
                np.minimum(rows["queued_seconds"], changed_seconds),
            ),
            np.setdiff1d(rows["servers"][is_suspect], NO_SERVER).tolist(),
        )

    def list_held_blocks(self) -> Int64Array:
        """A server counts as healing until it has half of the copies that it missed."""
        counts, peaks = self._count_missed_copies(), self._peak_counts.items()
        healing_servers = [server for server, peak in peaks if 2 * counts[server] > peak]
        return self._holds.list_held_blocks(self._faults, healing_servers)

    def offer_overdue_blocks(
        self, settled_position: int, unstalled_position: int, silent_servers: Collection[int] = ()
    ) -> OverdueOffer:
        """Return those of this pass whose write and whose servers' faults are a heal window old.

        Two equal reads suffice: a silent client host can hold the judge up until a late heal.
        Later writes do not postpone a copy that has no cached reads, since no hold stops them.
        After `settled_position`, the coordinator decides whether a stall concerns the block.
        """
        rows = self._table.rows
        mask = self._table.select_open() & (
            (rows["wrong_seconds"] < rows["read_seconds"]) | (rows["wrong_seconds"] == math.inf)
        )
        positions = self._table.compute_window_positions()
        mask &= positions < max(settled_position, unstalled_position)
        indexes = self._offer_rows(mask & ~self._select_near_fault(rows["servers"]))
        rows["unread_position"][indexes[positions[indexes] < settled_position]] = NO_POSITION
        addresses, servers = rows["address"][indexes], rows["servers"][indexes]
        is_unread = (rows["contents"][indexes] == UNREADABLE) & (servers != NO_SERVER)
        is_unread &= (rows["wrong_seconds"][indexes] < math.inf)[:, None]
        has_no_read = (rows["contents"][indexes] == UNREADABLE).all(axis=1, keepdims=True)
        is_unread |= has_no_read & np.isin(servers, list(silent_servers))
        unread_servers = np.unique(servers[is_unread]).tolist()
        return OverdueOffer(
            addresses,
            positions[indexes],
            addresses[is_unread.any(axis=1)],
            unread_servers,
            sorted(silent_servers),
        )

    def list_unmatched_blocks(self) -> UnmatchedBlocks:
        """Up to a limit: first those with a wrong copy, and then those with an unread one."""
        rows, positions = self._table.rows, self._table.compute_window_positions()
        mask = self._table.select_open() & (rows["due_seconds"] < math.inf)
        indexes = np.flatnonzero(mask & rows["is_pending"].any(axis=1))
        order = np.lexsort((positions[indexes], rows["wrong_seconds"][indexes] == math.inf))
        limit = math.ceil(_MAX_UNMATCHED_BLOCKS / self._spec.layout.shard_count)
        indexes = np.sort(indexes[order[:limit]])
        return UnmatchedBlocks(rows["address"][indexes], positions[indexes])

    def offer_healed_blocks(self) -> Int64Array:
        """Return the reported blocks that are no longer wrong, or that only a scan can read."""
        rows = self._table.rows
        is_reported = self._table.select_reported()
        indexes = self._offer_rows(is_reported & (rows["wrong_seconds"] == math.inf))
        rows["unread_position"][indexes] = NO_POSITION
        addresses: Int64Array = rows["address"][indexes]
        return addresses

    def _offer_rows(self, mask: BoolArray) -> Int64Array:
        rows = self._table.rows
        indexes = np.flatnonzero(mask & (rows["read_seconds"] == self._now))[:_MAX_OFFERED_BLOCKS]
        rows["is_offered"][indexes] = True
        return indexes

    def _apply_faults(self, faults: ServerFaults) -> None:
        end_seconds = faults.end_seconds
        previous, self._faults = self._faults.get_ends(np.arange(len(end_seconds))), faults
        changed_servers = np.flatnonzero(end_seconds != previous)
        self._peak_counts = dict.fromkeys(changed_servers.tolist(), 0) | self._peak_counts
        faulty_servers = changed_servers[previous[changed_servers] < math.inf].tolist()
        self._holds.pin_blocks(self._list_recent_blocks(faulty_servers), self._now)
        if len(ended_servers := changed_servers[end_seconds[changed_servers] < math.inf]):
            rows = self._table.rows
            rows["due_seconds"][np.isin(rows["servers"], ended_servers).any(axis=1)] = -math.inf

    def _list_recent_blocks(self, servers: list[int]) -> dict[int, Int64Array]:
        """A fault of the store's metadata service concerns all servers, which share a limit."""
        share = _MAX_REQUEUED_FAULTS / max(len(servers), _MAX_REQUEUED_FAULTS)
        limit = math.ceil(share * _REQUEUED_BLOCKS_PER_FAULT / self._spec.layout.shard_count)
        return {server: self._recent.list_blocks(server, limit) for server in servers}

    def _remove_finished_rows(self) -> None:
        rows, now = self._table.rows, self._now
        is_expired = self._faults.get_deadlines(rows["pinned_server"]) < rows["read_seconds"]
        rows["pinned_server"][is_expired] = NO_SERVER
        is_kept = rows["is_required"] | self._table.select_pinned()
        if (is_reported := self._table.select_reported()).any():
            # The recovery from another fault can repair a copy that would never have healed.
            fault_ends = self._faults.get_ends(rows["servers"][is_reported]).max(axis=1)
            cutoffs = np.maximum(fault_ends, now - get_late_heal_lifetime(self._spec))
            is_kept[is_reported] = rows["reported_seconds"][is_reported] > cutoffs
        if (excess_count := int(is_kept.sum()) - MAX_QUEUED_BLOCKS) > 0:
            # The newest go first, so that the others reach their deadline.
            order = np.lexsort((-rows["queued_seconds"], rows["is_established"], ~is_kept))
            is_kept[order[:excess_count]] = False
            self.skipped_count += excess_count
            is_suspect = rows["wrong_seconds"][order[:excess_count]] < math.inf
            self.dropped_suspect_count += int(is_suspect.sum())
        self._table.remove_rows(~is_kept)

    def _count_missed_copies(self) -> Int64Array:
        """Count by server the pending copies that were queued before its last fault ended."""
        rows = self._table.rows
        mask = rows["is_pending"] & self._table.select_open()[:, None]
        mask &= self._faults.select_missed(rows["queued_seconds"][:, None], rows["servers"])
        return np.bincount(rows["servers"][mask], minlength=len(self._faults.end_seconds))

    def _select_near_fault(self, servers: Int64Array) -> BoolArray:
        mask: BoolArray = self._faults.get_deadlines(servers).max(axis=1) > self._now
        return mask
