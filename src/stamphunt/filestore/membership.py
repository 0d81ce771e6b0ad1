"""A group's servers, epoch, primary and in-sync set, in the metadata store."""

from msgspec import Struct, msgpack, structs

from stamphunt.filestore.topology import GroupTopology
from stamphunt.metadata.store import ABSENT, Entry, MetadataStore

_KEY_PREFIX = "filestore/groups/"


class ReplicaMove(Struct, frozen=True, array_like=True):
    source: int  # server indexes
    destination: int


class Membership(Struct, frozen=True):
    """Invariant: every replica of `in_sync` durably holds every committed write and fence."""

    epoch: int
    primary: int
    # Disk ID by server index, so that a wiped server does not match. It is empty until the group
    # first serves, and has at least two entries from then on.
    in_sync: dict[int, int]
    servers: list[int] = []  # that must hold a replica; the first is the preferred primary
    move: ReplicaMove | None = None  # its destination is not yet in `servers`
    move_count: int = 0  # of completed moves
    plan_number: int = 0  # of the latest PlacementPlan that a primary has acted on
    version: int = ABSENT  # of the metadata entry

    def includes(self, server_index: int, disk_id: int) -> bool:
        return self.in_sync.get(server_index) == disk_id

    def list_participants(self) -> list[int]:
        """Return the servers that the primary replicates to, and the primary."""
        return [*self.servers, self.move.destination] if self.move else self.servers


class MembershipTable:
    """Every method may raise MetadataUnavailableError."""

    def __init__(self, store: MetadataStore, topology: GroupTopology) -> None:
        self._store = store
        self._topology = topology

    async def load_membership(self, group_index: int) -> Membership:
        return self._decode_entry(group_index, await self._store.get(_get_key(group_index)))

    async def load_memberships(self) -> list[Membership]:
        entries = await self._store.get_prefix(_KEY_PREFIX)
        group_indexes = range(self._topology.group_count)
        return [self._decode_entry(index, entries.get(_get_key(index))) for index in group_indexes]

    async def swap_membership(self, group_index: int, membership: Membership) -> Membership | None:
        """Store `membership` if the entry still has its `version`. Return None otherwise."""
        key, value = _get_key(group_index), msgpack.encode(membership)
        version = await self._store.compare_and_swap(key, membership.version, value)
        return None if version is None else structs.replace(membership, version=version)

    def _decode_entry(self, group_index: int, entry: Entry | None) -> Membership:
        servers = self._topology.initial_groups[group_index]
        if entry is None:
            return Membership(epoch=0, primary=servers[0], in_sync={}, servers=servers)
        stored = msgpack.decode(entry.value, type=Membership)
        return structs.replace(stored, servers=stored.servers or servers, version=entry.version)


def _get_key(group_index: int) -> str:
    return f"{_KEY_PREFIX}{group_index}"
