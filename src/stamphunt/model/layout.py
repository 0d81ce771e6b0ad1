"""Block addresses, and their mapping to files, shards and replica sets.

An address is `file_index << 40 | block`. The index `file_count` names the probe file, which the
preflight check uses and which is never judged.
"""

from typing import TYPE_CHECKING, TypeVar

from msgspec import Struct

if TYPE_CHECKING:
    from stamphunt.model.arrays import Int64Array

FILE_SHIFT = 40
BLOCK_MASK = (1 << FILE_SHIFT) - 1

Addresses = TypeVar("Addresses", int, "Int64Array")


def make_address(file_index: int, block: int) -> int:
    return file_index << FILE_SHIFT | block


def split_address(address: Addresses) -> tuple[Addresses, Addresses]:
    """Return (file_index, block)."""
    return address >> FILE_SHIFT, address & BLOCK_MASK


def compute_shard(address: Addresses, region_blocks: int, shard_count: int) -> Addresses:
    """Deal the regions of each file to the shards in turn. Kernels compile this function too."""
    region: Addresses = (address >> FILE_SHIFT) + (address & BLOCK_MASK) // region_blocks
    return region % shard_count


class Layout(Struct, frozen=True):
    run_id: int  # random, 63 bits
    block_size: int  # a power of two from 512 B to 1 MiB
    file_count: int
    file_blocks: int
    prefill_blocks: int  # blocks [0, prefill_blocks) of every file are prefilled
    region_blocks: int
    shard_count: int
    script_shard_count: int = 0  # the logs of the scripted files, which follow those of the blocks

    @property
    def journal_shard_count(self) -> int:
        return self.shard_count + self.script_shard_count

    @property
    def script_shards(self) -> range:
        return range(self.shard_count, self.journal_shard_count)

    @property
    def directory(self) -> str:
        """The only directory of the store that the run writes to, relative to its root."""
        return f"stamphunt-{self.run_id:016x}"

    @property
    def file_size(self) -> int:
        return self.file_blocks * self.block_size

    def get_path(self, file_index: int) -> str:
        """Return the file's path relative to the store's root."""
        name = "probe" if file_index == self.file_count else f"f{file_index}"
        return f"{self.directory}/{name}"

    def get_session_key(self, session_id: int) -> str:
        """Return the run ID with the session ID, for a store whose fences outlast a run."""
        return f"{self.run_id:016x}-{session_id:x}"

    def get_shard(self, address: Addresses) -> Addresses:
        return compute_shard(address, self.region_blocks, self.shard_count)
