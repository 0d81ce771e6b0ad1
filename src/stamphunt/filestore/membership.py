"""A group's epoch, primary and in-sync set, in the metadata store."""

from msgspec import Struct, msgpack, structs

from stamphunt.metadata.store import ABSENT, MetadataStore

_KEY_PREFIX = "filestore/groups/"


class Membership(Struct, frozen=True):
    """Invariant: every replica of `in_sync` durably holds every committed write and fence."""

    epoch: int
    primary: int
    # Disk ID by server index, so that a wiped server does not match. It is empty until the group
    # first serves, and has at least two entries from then on.
    in_sync: dict[int, int]
    version: int = ABSENT  # of the metadata entry

    def includes(self, server_index: int, disk_id: int) -> bool:
        return self.in_sync.get(server_index) == disk_id


async def load_membership(store: MetadataStore, group_index: int) -> Membership:
    entry = await store.get(f"{_KEY_PREFIX}{group_index}")
    if entry is None:
        return Membership(epoch=0, primary=group_index, in_sync={})
    return structs.replace(msgpack.decode(entry.value, type=Membership), version=entry.version)


async def swap_membership(
    store: MetadataStore, group_index: int, membership: Membership
) -> Membership | None:
    """Store `membership` if the entry still has its `version`. Return None otherwise."""
    key, value = f"{_KEY_PREFIX}{group_index}", msgpack.encode(membership)
    version = await store.compare_and_swap(key, membership.version, value)
    return None if version is None else structs.replace(membership, version=version)


async def count_in_sync_replicas(store: MetadataStore, group_count: int) -> list[int]:
    """Return the size of each group's in-sync set."""
    counts = [0] * group_count
    for key, entry in (await store.get_prefix(_KEY_PREFIX)).items():
        membership = msgpack.decode(entry.value, type=Membership)
        counts[int(key.removeprefix(_KEY_PREFIX))] = len(membership.in_sync)
    return counts
