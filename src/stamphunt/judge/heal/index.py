"""The open obligations by server and age. An update visits only those that have changed."""

import bisect
from collections.abc import Iterator
from enum import IntEnum, auto

from stamphunt.judge.heal.checker import HealChecker
from stamphunt.judge.heal.obligation import BlockObligation
from stamphunt.judge.heal.records import NEVER, NO_SERVER

_ADDRESS_BITS = 64
_ADDRESS_MASK = (1 << _ADDRESS_BITS) - 1


class CopyGroup(IntEnum):
    """A group has the blocks of one server, by the start of their heal windows."""

    UNLOCATED = auto()  # under NO_SERVER: no read has shown the location
    INVALID = auto()  # the copy has invalid bytes
    PENDING = auto()  # any other copy that the last read did not find right
    WRONG = auto()  # the part of PENDING that a read found wrong
    UNFENCED = auto()  # the copies differ, and each is legal until the write fence
    FORMER = auto()  # a copy is missing, and the server is no longer listed
    # Two reads found a copy of the block wrong. It is by `Suspect.since`, or 0 for invalid bytes.
    CONFIRMED = auto()


_Entry = tuple[CopyGroup, int, int]  # with the server, and the time and the address as one key


class ObligationIndex:
    def __init__(self, checker: HealChecker) -> None:
        self.checker = checker
        self._entries: dict[int, list[_Entry]] = {}  # by address
        self._keys: dict[CopyGroup, dict[int, list[int]]] = {group: {} for group in CopyGroup}

    def apply_changes(self) -> None:
        """Call it before the queries."""
        blocks = self.checker.state.open_blocks
        changed = self.checker.changes.take_addresses(self)
        for address in [*self._entries.keys() - blocks, *blocks] if changed is None else changed:
            old = self._entries.pop(address, [])
            new = _list_entries(blocks[address]) if address in blocks else []
            if new:
                self._entries[address] = new
            if new != old:
                self._replace_entries(old, new)

    def list_servers(self, *groups: CopyGroup) -> set[int]:
        return {server for group in groups for server in self._keys[group]}

    def get_oldest_times(self, group: CopyGroup) -> dict[int, int]:
        """Return them by server."""
        return {server: keys[0] >> _ADDRESS_BITS for server, keys in self._keys[group].items()}

    def count_blocks(self, group: CopyGroup, server: int, until: int) -> int:
        """Count those with a time of at most `until`."""
        return bisect.bisect(
            self._keys[group].get(server, []), until << _ADDRESS_BITS | _ADDRESS_MASK
        )

    def iterate_addresses(
        self, group: CopyGroup, server: int, after: int = -1, until: int = NEVER
    ) -> Iterator[int]:
        """Yield those with a time in (`after`, `until`], the oldest first."""
        keys = self._keys[group].get(server, [])
        for index in range(*(self.count_blocks(group, server, time) for time in (after, until))):
            yield keys[index] & _ADDRESS_MASK

    def _replace_entries(self, old: list[_Entry], new: list[_Entry]) -> None:
        for group, server, key in old:
            keys = self._keys[group][server]
            del keys[bisect.bisect_left(keys, key)]
            if not keys:
                del self._keys[group][server]
        for group, server, key in new:
            bisect.insort(self._keys[group].setdefault(server, []), key)


def _list_entries(block: BlockObligation) -> list[_Entry]:
    key, suspects = block.start << _ADDRESS_BITS | block.address, block.suspects
    if block.location is None:
        return [(CopyGroup.UNLOCATED, NO_SERVER, key)]
    servers, entries = block.list_pending_servers(), list[_Entry]()
    if block.is_unfenced and not servers:
        entries += [(CopyGroup.UNFENCED, server, key) for server in block.right_reads]
    for server in servers:
        is_invalid = server in suspects and suspects[server].is_invalid
        entries.append((CopyGroup.INVALID if is_invalid else CopyGroup.PENDING, server, key))
        if server in suspects and not is_invalid:
            entries.append((CopyGroup.WRONG, server, key))
    if NO_SERVER in suspects:
        former_servers = {*block.servers} - {*block.location.servers}
        entries += [(CopyGroup.FORMER, server, key) for server in former_servers]
    if times := [
        0 if item.is_invalid else item.since
        for server, item in suspects.items()
        if server != NO_SERVER and item.read_count > 1
    ]:
        key = min(times) << _ADDRESS_BITS | block.address
        entries += [(CopyGroup.CONFIRMED, server, key) for server in block.location.servers]
    return entries
