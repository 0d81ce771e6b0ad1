"""The obligation of one block: by its deadline, enough copies hold one legal content.

An obligation first collects evidence. `decide_result` weighs it once the faults are known.
"""

from collections.abc import Sequence

from msgspec import Struct

from stamphunt.clock.machine import NANOSECONDS_PER_SECOND
from stamphunt.judge.heal.copies import BlockState, WrongCopy, classify_copy
from stamphunt.judge.heal.deadlines import (
    Bound,
    Deadline,
    FaultHistory,
    ServerScope,
    compute_resolution,
)
from stamphunt.judge.heal.records import NEVER, NO_SERVER, BlockObservation, ReplicaObservation
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.content import MISSING, ZEROS
from stamphunt.model.extent_state import ExtentState
from stamphunt.model.obligations import AccountName, ObligationResult, UnobservedReason
from stamphunt.model.placement import LocatedExtent

# Without a version, two reads can both fall into brief moves away and back.
UNVERSIONED_READ_COUNT = 32

_MIN_READ_SPACING = NANOSECONDS_PER_SECOND // 20  # closer reads can fall into one move
_LOCATION_AGE = 2 * NANOSECONDS_PER_SECOND  # a younger one is blamed for an unobserved result
_MAX_WRONG_READS = (
    8  # of one obligation that wait for the fault watermark: the oldest, and the last
)


class Suspect(Struct, array_like=True, gc=False):
    """A wrong copy, or with NO_SERVER the lack of one."""

    content: int
    since: int  # its heal window begins no later than this
    read_at: int  # the begin of the last read that counted
    read_count: int = 1

    @property
    def is_invalid(self) -> bool:
        return self.content < 0 and self.content != MISSING

    def add_read(self, begin: int) -> "Suspect":
        """The log may have one read several times."""
        if begin <= self.read_at + _MIN_READ_SPACING * (self.read_count > 1):
            return self
        return Suspect(self.content, self.since, begin, self.read_count + 1)


class SuspectRead(Struct, array_like=True):
    """A read that may have begun after the deadline of a suspect."""

    server: int
    content: int
    since: int
    begin: int
    end: int
    is_repeated: bool
    is_located: bool  # a later query has returned the same location
    evidence: ReplicaViolation
    is_overdue: bool = False  # all faults before it are known, and it began after the deadline
    located_at: int = NEVER  # that of the block at this read. A later move excuses nothing.


class HealResult(Struct, frozen=True, array_like=True):
    account: AccountName
    subject: int | str  # an address, or the ID of a fault
    result: ObligationResult
    reason: UnobservedReason = UnobservedReason.NOT_READ  # only for UNOBSERVED
    time: int = 0  # of the deciding read or write
    proof: SuspectRead | None = None  # only for a VIOLATED block
    heal_duration: int | None = None  # of a fault: the longest of its blocks, if one needed a heal
    is_unhealed: bool = False  # then `heal_duration` is a lower bound


class BlockObligation(Struct, array_like=True):
    address: int  # negative for a scripted file
    start: int  # of its heal window
    changed_position: int  # of the block. A later one means that a write has replaced it.
    opened_at: int
    servers: tuple[int, ...] = ()  # all that were seen to hold the block
    is_unfenced: bool = False  # a write can still land, so it cannot fall due
    is_write: bool = True  # False if a read opened it
    has_lacked_copy: bool = False
    location: LocatedExtent | None = None
    located_at: int = 0
    read_at: int = 0  # the begin of the last read
    suspects: dict[int, Suspect] = {}  # by server
    wrong_reads: list[SuspectRead] = []
    # By server: the first and the last of the latest reads in a row that found its copy right.
    right_reads: dict[int, tuple[int, int]] = {}
    reason: UnobservedReason = UnobservedReason.NOT_READ  # if it ends up UNOBSERVED
    closed_at: int | None = None  # the end of the read that matched, or the next write
    is_overwritten: bool = False
    extent: int = 0
    copies_read_at: int = 0  # the begin of the last read that returned a copy
    overdue_at: int = NEVER  # the end of the first wrong read after the deadline
    has_known_loss: bool = False  # `servers` has the one that no longer lists its copy
    departed_servers: tuple[int, ...] = ()  # these two are as in BlockObservation
    may_be_replacement: bool = False

    @property
    def is_script(self) -> bool:
        return self.address < 0

    @property
    def account(self) -> AccountName:
        if self.is_script:
            return AccountName.SCRIPTED_COPIES
        return AccountName.MISSING_COPIES if self.has_lacked_copy else AccountName.SAMPLED_WRITES

    @property
    def was_pending(self) -> bool:
        """Whether a read has found a copy wrong, absent or unreadable."""
        return self.read_at > 0

    @property
    def was_overdue(self) -> bool:
        return self.overdue_at < NEVER

    def is_outdated(self, begin: int, is_match: bool) -> bool:
        """Return whether a later read has replaced the one that began at `begin`."""
        if is_match:
            return any(item.read_at > begin for item in self.suspects.values())
        return begin < self.copies_read_at

    def awaits_query(self) -> bool:
        """Return whether only a placement query with the same version is missing for a proof."""
        return bool(self.location and self.location.version) and any(
            read.is_repeated and not read.is_located and read.content > ZEROS
            for read in self.wrong_reads
        )

    def list_pending_servers(self) -> Sequence[int]:
        """Return those whose copy the last read did not find right, and NO_SERVER if one lacks."""
        servers = self.location.servers if self.location else ()
        if not (self.right_reads or self.suspects):
            return servers
        pending = [server for server in servers if server not in self.right_reads]
        return pending + [NO_SERVER] * (NO_SERVER in self.suspects)

    def create_successor(self, start: int, changed_position: int) -> "BlockObligation":
        """Return the obligation of the next write, which postpones no suspect's deadline."""
        return BlockObligation(
            self.address,
            start,
            changed_position,
            start,
            self.servers,
            location=self.location,
            located_at=self.located_at,
            read_at=self.read_at,
            copies_read_at=self.copies_read_at,
            suspects=self.suspects,
            extent=self.extent,
            departed_servers=self.departed_servers,
            may_be_replacement=self.may_be_replacement,
        )

    def record_location(self, block: BlockObservation, position: int, is_recent: bool) -> bool:
        """Return whether the copies were read where the store says they are.

        `is_recent` says that the previous read was less than half of a heal window ago.
        """
        after, self.extent = block.location_after, block.extent
        is_moved = after is not None and after != block.location
        location = after or block.location
        servers = {*self.servers, *block.location.servers, *location.servers, block.former_server}
        self.servers = tuple(sorted(servers - {NO_SERVER}))
        if location.state == ExtentState.UNKNOWN:
            self.reason = UnobservedReason.UNKNOWN_LOCATION
            return False
        self.departed_servers = block.departed_servers or self.departed_servers
        self.may_be_replacement = block.may_be_replacement
        if location != self.location:
            self.located_at = position if is_moved or self.location else block.located_at
            if self.location and self.reason != UnobservedReason.FAULT_ON_OTHER_SERVER:
                self.reason = UnobservedReason.MOVED
            stayed = _list_stayed_servers(self.location, location) if is_recent else set()
            self.location = location
            self.suspects = {
                key: item
                for key, item in self.suspects.items()
                if key == NO_SERVER or (key in stayed and item.content > ZEROS)
            }
            self.wrong_reads = [read for read in self.wrong_reads if read.is_located]
        elif after is not None and after.version:  # the version covers an outage of the queries
            for read in self.wrong_reads:
                read.is_located |= read.content > ZEROS
        return not is_moved

    def record_shortage(self, is_short: bool, now: int, is_continuous: bool) -> None:
        """Note whether too few servers are listed. `is_continuous` rules out an unseen return."""
        previous = self.suspects.pop(NO_SERVER, None)
        if is_short and previous and is_continuous:
            self.suspects[NO_SERVER] = previous.add_read(self.read_at)
        elif is_short:
            self.suspects[NO_SERVER] = Suspect(MISSING, now, self.read_at)
        if is_short and not self.has_lacked_copy:
            self.has_lacked_copy = True
            self.has_known_loss = bool(self.location and self.servers != self.location.servers)
            self.start = self.opened_at = self.suspects[NO_SERVER].since

    def record_copies(
        self, block: BlockObservation, state: BlockState, wrong: list[WrongCopy], now: int
    ) -> None:
        """Replace the suspects by `wrong`. That of an unread copy stays."""
        previous, changed = self.suspects, state.changed_position
        self.suspects = {key: previous[key] for key in previous.keys() - block.list_read_servers()}
        copies, right = zip(block.location.servers, block.contents, strict=True), self.right_reads
        self.right_reads = {
            server: (right.get(server, (now,))[0], now)
            for server, content in copies
            if content in state.stamps and all(item.server != server for item in wrong)
        }
        for server, content, outlasts_writes in wrong:
            old = previous.get(server)
            if old and old.content == content and (outlasts_writes or old.since >= changed):
                self.suspects[server] = old.add_read(self.read_at)
            else:
                may_be_new = block.may_move_unseen and content in (ZEROS, MISSING)
                since = max(changed, now if may_be_new else self.located_at)
                self.suspects[server] = Suspect(content, since, self.read_at)
                if since > max(changed, self.opened_at - _LOCATION_AGE):
                    self.reason = UnobservedReason.MOVED

    def record_wrong_reads(
        self,
        block: BlockObservation,
        state: BlockState,
        read: ReplicaObservation,
        position: int,
        servers: list[int],
        faults: FaultHistory,
        window: int,
    ) -> None:
        """Keep the read of a suspect of `servers`, unless the known faults excuse it already."""
        for server in sorted(
            servers, key=lambda item: (item == NO_SERVER, self.suspects[item].since)
        ):
            suspect = self.suspects[server]
            if read.begin < suspect.since + window:
                continue
            may_be_move = block.may_move_unseen and suspect.content <= ZEROS
            is_repeated = suspect.read_count >= (UNVERSIONED_READ_COUNT if may_be_move else 2)
            times = suspect.since, read.begin, read.end.time
            is_located = block.location_after is not None
            wrong = self._select_proven_servers(server, servers)
            evidence = ReplicaViolation(block, state, wrong, self.servers, suspect.since, position)
            item = SuspectRead(server, suspect.content, *times, is_repeated, is_located, evidence)
            item.located_at = self.located_at
            if self._is_overdue(item, faults, window):
                self.wrong_reads[_MAX_WRONG_READS - 1 :] = [item]
                if is_repeated:
                    return

    def compute_deadline(self, faults: FaultHistory, window: int, now: int) -> Deadline:
        """Return the earliest one."""
        deadline = faults.compute_deadline(
            Bound.EARLIEST,
            self._compute_start(faults, window),
            window,
            self.servers,
            now,
            self.opened_at,
        )
        former_servers: ServerScope = self.departed_servers
        if self.has_lacked_copy and not (self.has_known_loss or former_servers):
            former_servers = None  # any server with a fault may have lost the copy
        lost_at = self.start if self.has_lacked_copy else self.located_at
        arguments = former_servers, lost_at, self.servers, now
        replacement = faults.compute_replacement_deadline(Bound.EARLIEST, *arguments)
        return max(deadline, replacement or deadline)

    def _compute_start(self, faults: FaultHistory, window: int) -> int:
        """A later write does not postpone an old stamp, or a misdirected or foreign sector.

        One that was overdue before that write has counted in the previous obligation.
        """
        start = self.start
        for server, item in self.suspects.items():
            if item.since < start and classify_copy(server, item.content).outlasts_writes:
                arguments = item.since, window, self.servers, self.start
                remaining = faults.compute_deadline(Bound.EARLIEST, *arguments).remaining
                start = item.since if remaining >= -compute_resolution(window) else start
        return start

    def decide_result(
        self, faults: FaultHistory, window: int, is_final: bool = False
    ) -> HealResult | None:
        """Return None while later records can change the result, unless `is_final`."""
        if proof := self._find_proof(faults, window):
            return self._create_result(ObligationResult.VIOLATED, proof.end, proof)
        now = self.closed_at
        if now is None or (self.wrong_reads and not is_final):
            return None
        if now > self.overdue_at + compute_resolution(window):
            is_timely, is_stalled = False, False
        elif now <= self._compute_start(faults, window) + window:
            is_timely, is_stalled = True, False
        else:
            remaining, is_stalled = self.compute_deadline(faults, window, now)
            is_timely = remaining >= -compute_resolution(window) and not is_stalled
        if self.is_overwritten and (self.was_overdue or self.wrong_reads):
            self.reason = UnobservedReason.OVERWRITTEN
        elif is_timely and not self.is_overwritten:
            return self._create_result(ObligationResult.MET, now)
        elif is_timely or self.is_unfenced:
            return self._create_result(ObligationResult.SUPERSEDED, now)
        elif self.awaits_watermark(faults) and not is_final:
            return None
        elif self._may_follow_fault(faults, window, now):
            return self._create_result(ObligationResult.SUPERSEDED, now)
        elif is_stalled:
            self.reason = UnobservedReason.STALLED
        elif self.is_overwritten and self.reason == UnobservedReason.NOT_READ:
            self.reason = UnobservedReason.OVERWRITTEN
        return self._create_result(ObligationResult.UNOBSERVED, now)

    def awaits_watermark(self, faults: FaultHistory) -> bool:
        """Return whether the log may lack a fault that began before it was closed."""
        scope = None if self.has_lacked_copy else self.servers
        return not self.wrong_reads and faults.get_watermark(scope) < (self.closed_at or 0)

    def _may_follow_fault(self, faults: FaultHistory, window: int, now: int) -> bool:
        """Return whether it was first read while a fault began, and is right by that deadline."""
        begins = [
            fault.begin.latest.time
            for fault in faults.iterate_faults(self.servers)
            if not (fault.is_assumed or fault.skipped)
            and fault.begin.earliest.time <= self.opened_at < fault.begin.latest.time
        ]
        if self.is_write or self.was_overdue or not begins:
            return False
        arguments = self.start, window, self.servers, now, max(begins)
        remaining, is_stalled = faults.compute_deadline(Bound.EARLIEST, *arguments)
        return remaining >= -compute_resolution(window) and not is_stalled

    def _select_proven_servers(self, server: int, servers: list[int]) -> tuple[int, ...]:
        """Return those of `servers` whose copies are wrong if that of `server` is."""
        if server == NO_SERVER:
            return (server,)
        proven = self.suspects[server]
        return tuple(
            key
            for key in servers
            if key != NO_SERVER and (item := self.suspects[key]).since <= proven.since
            if item.content == proven.content or item.read_count >= proven.read_count
        )

    def _find_proof(self, faults: FaultHistory, window: int) -> SuspectRead | None:
        """Consume the wrong reads whose faults are all known."""
        remaining: list[SuspectRead] = []
        for index, read in enumerate(self.wrong_reads):
            if not read.is_overdue:
                if self._get_watermark(read, faults) < read.end:
                    remaining += self.wrong_reads[index:]
                    break
                if not self._is_overdue(read, faults, window):
                    continue
            if read.is_repeated and read.is_located:
                return read
            read.is_overdue, self.overdue_at = True, min(self.overdue_at, read.end)
            self.reason = UnobservedReason.UNCONFIRMED
            if read.is_repeated:
                self.reason = UnobservedReason.UNKNOWN_LOCATION
                if self.closed_at is None and not remaining:
                    remaining.append(read)  # a later query can still confirm it
        self.wrong_reads = remaining
        return None

    def _get_scope(self, read: SuspectRead) -> ServerScope:
        """The store does not say where it will put a missing copy.

        A server that has received the block after `read` cannot have delayed its heal.
        """
        if read.server == NO_SERVER:
            return None
        added = {*(self.location.servers if self.location else ())} - {*read.evidence.servers}
        return tuple(server for server in self.servers if server not in added)

    def _get_watermark(self, read: SuspectRead, faults: FaultHistory) -> int:
        scope = self._get_scope(read)
        return faults.get_watermark(scope and scope + self.departed_servers)

    def _is_overdue(self, read: SuspectRead, faults: FaultHistory, window: int) -> bool:
        scope = self._get_scope(read)
        deadline = faults.compute_deadline(Bound.LATEST, read.since, window, scope, read.end)
        # A new copy has the deadline of the fault that cost its predecessor.
        located_at = min(read.located_at, self.located_at)
        losses: list[tuple[ServerScope, int]] = [(self.departed_servers, located_at)]
        if read.content <= ZEROS and self.may_be_replacement:
            losses.append((None, located_at))
        for loss in losses:
            replacement = faults.compute_replacement_deadline(Bound.LATEST, *loss, scope, read.end)
            deadline = max(deadline, replacement or deadline)
        is_overdue = deadline.remaining + read.end - read.begin <= 0
        if scope is None and not is_overdue:
            self.reason = UnobservedReason.FAULT_ON_OTHER_SERVER
        return is_overdue

    def _create_result(
        self, result: ObligationResult, time: int, proof: SuspectRead | None = None
    ) -> HealResult:
        is_content = proof is not None and proof.server != NO_SERVER
        account = AccountName.SAMPLED_WRITES if is_content else self.account
        return HealResult(account, self.address, result, self.reason, time, proof)


def _list_stayed_servers(old: LocatedExtent | None, new: LocatedExtent) -> set[int]:
    """Return the servers of both locations, if the move of a peer explains the change."""
    if old is None or old.key != new.key or old.servers == new.servers:
        return set()
    return {*old.servers} & {*new.servers}
