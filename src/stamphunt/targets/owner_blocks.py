"""The blocks of the probe file that hold the run's owner token. Any adapter's session can use them.

A token is a probe stamp, so its block proves its run and its address: no damage looks like one.
"""

import contextlib
import itertools
import secrets
from collections.abc import Callable, Container
from functools import partial

from stamphunt.model.content import SEQUENCE_BITS, Defect, get_defect, make_stamp
from stamphunt.model.layout import Layout, make_address, split_address
from stamphunt.model.placement import ExtentId
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.targets.block_call import call_block
from stamphunt.targets.control_protocol import PROBE_WRITER
from stamphunt.targets.extents import ExtentTarget, open_copy
from stamphunt.targets.protocol import (
    PAGE_SIZE,
    BlockStatus,
    ReplicaReader,
    ReplicaUnavailableError,
    Target,
    allocate_buffer,
)

# The preflight check's sequences are lower.
_FIRST_TOKEN = make_stamp(PROBE_WRITER, 1 << SEQUENCE_BITS - 1)
_ATTEMPT_COUNT = 3


def create_token() -> int:
    return _FIRST_TOKEN + secrets.randbits(SEQUENCE_BITS - 1)


def list_owner_addresses(layout: Layout) -> list[int]:
    """Other probes write these blocks only if the file has hardly more blocks than routes."""
    blocks = {min(layout.file_blocks * part // 5 | 1, layout.file_blocks - 1) for part in (2, 3)}
    return [make_address(layout.file_count, block) for block in sorted(blocks)]


def is_torn_token(layout: Layout, address: int, content: int) -> bool:
    """Return whether a crash during `exchange_token` may have left `content`."""
    is_torn = content < 0 and get_defect(content) == Defect.TORN
    return is_torn and address in list_owner_addresses(layout)


async def read_replica_tokens(target: Target) -> list[int]:
    """Return the tokens in the readable replicas. No client is used, so nothing is repaired."""
    layout, tokens = target.context.spec.layout, []
    path, size = layout.get_path(layout.file_count), layout.block_size
    buffer = allocate_buffer(max(size, PAGE_SIZE))
    for address in list_owner_addresses(layout):
        openers, key, block = await _locate_block(target, address)
        offset, start = divmod(block * size, len(buffer))
        for open_reader in openers:
            with (
                contextlib.suppress(OSError, ReplicaUnavailableError),
                contextlib.closing(open_copy(open_reader(), path, key)) as file,
            ):
                buffer[file.read_into(offset * len(buffer), buffer) :] = 0
                tokens.append(identify_bytes(layout, address, buffer[start:][:size].tobytes()))
    return [item for item in tokens if item >= _FIRST_TOKEN]


async def _locate_block(
    target: Target, address: int
) -> tuple[list[Callable[[], ReplicaReader]], str, int]:
    """Return a way to open each server, the key of the copies, and the block's index in them."""
    file_index, block = split_address(address)
    if not isinstance(target, ExtentTarget):
        servers = (await target.get_placement()).get_servers(address)
        return [partial(target.open_replica, server) for server in servers], "", block
    extent_index, extent_block = divmod(block, await target.get_extent_blocks())
    (location,) = await target.locate_extents([ExtentId(file_index, extent_index)])
    openers = [partial(target.open_server, name) for name in location.servers]
    return list(openers), location.key, extent_block if location.key else block


async def exchange_token(target: Target, known: Container[int], new_token: int | None) -> list[int]:
    """Return the stored tokens, after writing `new_token` if all of them are `known`.

    The blocks are written in turn, so a crash tears at most one. A block that is unreadable or
    corrupt is evidence against the store, and is not overwritten.
    """
    layout, sequences = target.context.spec.layout, itertools.count(1)

    async def ignore_piece(_: object) -> None:
        """Only a whole block can prove a token."""

    async def access_block(address: int, stamp: int | None) -> int | None:
        batch = await call_block(session, layout, address, next(sequences), stamp, ignore_piece)
        is_ok = batch.statuses[0] == BlockStatus.OK
        return identify_bytes(layout, address, batch.buffer.tobytes()) if is_ok else None

    async def read_block(address: int) -> int | None:
        for _ in range(_ATTEMPT_COUNT):
            content = await access_block(address, None)
            if content is not None and (content >= 0 or is_torn_token(layout, address, content)):
                return content
        return None

    def list_tokens() -> list[int]:
        return [item for item in contents.values() if item is not None and item >= _FIRST_TOKEN]

    session = await target.open_session(0, 1 << 32 | secrets.randbits(62))
    with contextlib.closing(session):
        contents = {item: await read_block(item) for item in list_owner_addresses(layout)}
        for address in [*contents] * _ATTEMPT_COUNT if new_token else ():
            is_owner = all(token in known for token in list_tokens())
            if is_owner and contents[address] not in (None, new_token):
                await access_block(address, new_token)
                contents[address] = await read_block(address)
    return list_tokens()
