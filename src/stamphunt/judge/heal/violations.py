"""The proven violations of one shard, with the evidence for their findings and their late heals."""

import itertools

from msgspec import Struct, structs

from stamphunt.judge.heal.copies import BlockState, classify_copy
from stamphunt.judge.heal.deadlines import ServerScope, convert_seconds
from stamphunt.judge.heal.records import NO_SERVER, BlockObservation
from stamphunt.model.content import MISSING

MAX_VIOLATIONS = 1 << 16

_MAX_INVALID_BYTES = 4 << 20  # of all violations
_WATCHED_WINDOWS = 10
_MIN_WATCH_DURATION = convert_seconds(120)


def compute_watch_duration(window: int) -> int:
    """Return for how long a violated block is read again, to detect a late heal."""
    return max(_WATCHED_WINDOWS * window, _MIN_WATCH_DURATION)


class ReplicaViolation(Struct, frozen=True, array_like=True):
    """The read that proves a violation. The final audit journals its own ones."""

    found: BlockObservation
    state: BlockState  # at `position`
    wrong_servers: tuple[int, ...]  # only NO_SERVER if the store lists too few
    servers: tuple[int, ...]  # all that were seen to hold the block
    since: int  # the start of its heal window, unless a fault ended later
    position: int  # after the read
    fault_ids: tuple[str, ...] = ()  # whose heals it violates
    is_watched: bool = False  # it is read again, and can still become a late heal
    heal_duration: int | None = None  # of a late heal
    healed_at: int = 0  # the end of the read that found it right, even if a fault repaired it
    sequence: int = 0  # of its last change

    @property
    def lacks_copy(self) -> bool:
        return NO_SERVER in self.wrong_servers

    @property
    def scope(self) -> ServerScope:
        """The servers whose faults can repair it. Any server may have lost a missing copy."""
        return None if self.lacks_copy else self.servers

    def can_heal(self) -> bool:
        """Return whether the wrong copies are stale or absent, and another one is right."""
        contents = self.found.contents
        if self.lacks_copy:
            return bool(contents)
        copies = zip(self.found.location.servers, contents, strict=True)
        wrong = [content for server, content in copies if server in self.wrong_servers]
        is_stale = all(content >= 0 or content == MISSING for content in wrong)
        return is_stale and not self.state.flags and not set(contents) <= set(wrong)

    def has_copy(self, server: int, content: int) -> bool:
        """`content` is that of a WrongCopy."""
        if server not in self.wrong_servers or server == NO_SERVER:
            return server in self.wrong_servers
        found = self.found.contents[self.found.location.servers.index(server)]
        return classify_copy(server, found).content == content


class ViolationTable(Struct):
    """The latest violation of each block. Beyond MAX_VIOLATIONS, the oldest are dropped."""

    by_address: dict[int, ReplicaViolation] = {}  # in the order of their sequence numbers
    watched: dict[int, None] = {}  # addresses, the oldest first
    repaired: dict[int, None] = {}  # those of `watched` that wait for the fault watermark
    next_sequence: int = 0
    first_sequence: int = 0  # no later one was dropped
    byte_count: int = 0

    def add_violation(self, violation: ReplicaViolation) -> None:
        self.byte_count += sum(map(len, violation.found.invalid_bytes.values()))
        if self.byte_count > _MAX_INVALID_BYTES:
            found = structs.replace(violation.found, invalid_bytes={})
            violation = structs.replace(violation, found=found)
        self._set_violation(structs.replace(violation, is_watched=violation.can_heal()))
        if len(self.by_address) > MAX_VIOLATIONS:
            dropped = self.by_address.pop(next(iter(self.by_address)))
            self._remove_watch(dropped.found.address)
            self.first_sequence = dropped.sequence + 1

    def mark_repaired(self, address: int, now: int) -> None:
        self._set_violation(structs.replace(self.by_address[address], healed_at=now))
        self.repaired[address] = None

    def end_watch(self, address: int, heal_duration: int | None = None) -> None:
        violation = self.by_address[address]
        self._set_violation(
            structs.replace(violation, is_watched=False, heal_duration=heal_duration)
        )

    def list_changes(self, first_sequence: int) -> list[ReplicaViolation]:
        violations = reversed(self.by_address.values())
        return [*itertools.takewhile(lambda item: item.sequence >= first_sequence, violations)][
            ::-1
        ]

    def _set_violation(self, violation: ReplicaViolation) -> None:
        address = violation.found.address
        self.by_address.pop(address, None)
        self._remove_watch(address)
        self.by_address[address] = structs.replace(violation, sequence=self.next_sequence)
        self.next_sequence += 1
        if violation.is_watched:
            self.watched[address] = None

    def _remove_watch(self, address: int) -> None:
        self.watched.pop(address, None)
        self.repaired.pop(address, None)
