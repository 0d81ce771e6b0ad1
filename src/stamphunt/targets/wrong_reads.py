"""A client host's record of wrong reads that have no history. It outlasts the reads' callers."""

import contextlib

from msgspec import msgpack

from stamphunt.model.content import UNREADABLE, Defect, decode_file_size, get_defect, make_stamp
from stamphunt.model.layout import Layout
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import replace_file
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.stamp.pieces import (
    MIN_IDENTIFYING_SIZE,
    BlockPiece,
    complete_piece,
    list_edge_stamps,
)
from stamphunt.targets.control_protocol import (
    PROBE_WRITER,
    BlockContent,
    WrongRead,
    is_legal_content,
)
from stamphunt.targets.short_replies import BlockRead


def _get_suffix(context: NodeContext) -> str:
    """A continuation inherits the host's directory, and must not report its reads again."""
    return f".wrong-read-{context.spec.continuation_index}"


def identify_content(layout: Layout, address: int, data: bytes) -> BlockContent:
    content = identify_bytes(layout, address, data)
    return BlockContent(content, data if content < 0 else b"")


def identify_probe_piece(layout: Layout, read: BlockRead) -> BlockContent | None:
    """Return the block of which `read` is a part, or None if `read` is too short to tell."""
    if read.content >= 0:
        return BlockContent(read.content)
    piece = BlockPiece.decode_payload(read.payload)
    if len(piece.data) < MIN_IDENTIFYING_SIZE:
        return None
    stamps = list_edge_stamps(layout, read.address, piece)
    block = complete_piece(layout, read.address, piece, stamps)
    return identify_content(layout, read.address, block)


def is_wrong_at_any_time(content: int, expected: list[int]) -> bool:
    """Judge a read whose reply may be late, and so may have the stamp of a later write.

    Without `expected`, an interrupted check may have left any stamp, or a mix of stamps.
    """
    if content == UNREADABLE:
        return False
    if not expected:
        return content < 0 and get_defect(content) != Defect.TORN
    is_later = content > expected[0] >= make_stamp(PROBE_WRITER, 0)
    return not (is_later or is_legal_content(content, expected))


def save_read_if_wrong(context: NodeContext, read: WrongRead) -> None:
    if is_wrong_at_any_time(read.found.content, read.probe.expected):
        name = f"{read.probe.address}_{min(read.found.content, 1)}"  # one per kind
        name += "" if decode_file_size(read.found.content) is None else "_size"
        name += _get_suffix(context)
        with contextlib.suppress(OSError):  # a full disk must not also lose the reply
            replace_file(context.disk.directory / name, msgpack.encode(read))


def load_wrong_reads(context: NodeContext, should_delete: bool) -> list[WrongRead]:
    paths = sorted(context.disk.directory.glob(f"*{_get_suffix(context)}"))
    reads = [msgpack.decode(path.read_bytes(), type=WrongRead) for path in paths]
    for path in paths if should_delete else ():
        path.unlink()
    return reads
