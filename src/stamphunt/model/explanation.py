"""The answer of `stamphunt explain`."""

from msgspec import Struct

from stamphunt.model.findings import Operation, Stamp
from stamphunt.model.run import FORMAT_VERSION


class BlockExplanation(Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    file: str
    block: int
    shard: int
    position: int  # in the block's shard; the answer covers every record before it
    legal_stamps: list[Stamp]  # every content that a read beginning at `position` may return
    has_open_write: bool = False
    has_unfenced_unknown_write: bool = False
    history_lost: bool = False  # if true, the block may also hold other contents
    # The writes of the legal stamps, and the newest other operations, in order of their begin.
    operations: list[Operation] = []
