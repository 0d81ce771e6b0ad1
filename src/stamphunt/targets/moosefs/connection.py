"""Asks the master about chunks, through the proxy that a mount offers to the MooseFS tools.

`mfsfileinfo` sends the same requests, but always for every chunk index of a file. The packets are
described in MFSCommunication.h of MooseFS, under CLTOMA_FUSE_CHECK.
"""

import contextlib
import itertools
import logging
import socket
import struct
import time
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from stamphunt.model.placement import HOLE_EXTENT, UNKNOWN_EXTENT, ExtentLocation, ExtentState

logger = logging.getLogger(__name__)

MAX_REQUEST_COUNT = 512  # per call; they fit into the socket's buffer before any reply is read

_MASTER_INFO_NAME = ".masterinfo"
_MASTER_INFO = struct.Struct(">4sHIH")  # the proxy's address, the session, the major version
_HEADER = struct.Struct(">II")  # the packet's type, and the length of its payload
_KEEPALIVE, _REGISTER, _CHECK = 0, 400, 440  # the type of a reply is greater by 1
_PROTOCOL_SIGNATURE = b"DjI1GAQDULI5d2YjA26ypc3ovkhjvhciTQVx3CS4nYgtBoUcsljiVpsErJENHaw0"
_TOOL_ROLE = 4
_TOOL_VERSION = 0x0003001E  # 3.0.30, the first one that counts holes
_CHUNK_COUNTS = struct.Struct(">12I")  # of chunks with 0 to 10 or more copies, and of holes
_CHUNK = struct.Struct(">QI")  # ID and version
_HOLE_REPLY = bytes(_CHUNK.size)
_VERSION_MASK = 0x7FFFFFFF  # the highest bit is a flag
_CURRENT_STATUSES = (0, 1)  # a copy on a disk that is marked for removal is still written and read
_OUTDATED_STATUSES = (2, 3, 4)  # a wrong version, that on such a disk, and an invalid copy
_TIMEOUT_SECONDS = 60.0


class ChunkCounts(NamedTuple):
    allocated_count: int  # with or without a valid copy
    end_index: int  # all later chunks are holes


class MasterConnection:
    """A query sends its requests, and its iterator receives the replies. Both raise OSError."""

    def __init__(self, connection: socket.socket, major_version: int) -> None:
        self._socket = connection
        self._deadline = 0.0
        self._stream = connection.makefile("rb")
        # MooseFS 4 omits the parts of an erasure code, unless the request has mode 1.
        self._mode = b"\1" if major_version >= 4 else b""

    def close(self) -> None:
        self._stream.close()

    def register_session(self, session_id: int) -> None:
        payload = _PROTOCOL_SIGNATURE + struct.pack(">BII", _TOOL_ROLE, session_id, _TOOL_VERSION)
        self._send_packets(_REGISTER, [payload])
        if (status := self._receive_reply(_REGISTER)) != b"\0":
            raise OSError(f"the MooseFS master refused the session with status {status.hex()}")

    def count_chunks(self, inodes: Sequence[int]) -> Iterator[ChunkCounts | None]:
        """None stands for a file whose query the master has refused."""
        return map(_parse_counts, self._check_files([struct.pack(">I", inode) for inode in inodes]))

    def locate_chunks(self, chunks: Sequence[tuple[int, int]]) -> Iterator[ExtentLocation]:
        """`chunks` are pairs of an inode and a chunk index below its `end_index`."""
        replies = self._check_files([self._mode + struct.pack(">II", *item) for item in chunks])
        return map(_parse_chunk, replies, itertools.repeat(bool(self._mode)))

    def _check_files(self, requests: Sequence[bytes]) -> Iterator[bytes]:
        message_ids = [number.to_bytes(4, "big") for number in range(len(requests))]
        self._send_packets(_CHECK, map(bytes.__add__, message_ids, requests))
        return map(self._receive_check_reply, message_ids)

    def _receive_check_reply(self, message_id: bytes) -> bytes:
        if (reply := self._receive_reply(_CHECK))[:4] != message_id:
            raise OSError("a reply of the MooseFS master has a wrong message ID")
        return reply[4:]

    def _send_packets(self, packet_type: int, payloads: Iterable[bytes]) -> None:
        self._deadline = time.monotonic() + _TIMEOUT_SECONDS
        packets = (_HEADER.pack(packet_type, len(payload)) + payload for payload in payloads)
        self._socket.sendall(b"".join(packets))

    def _receive_reply(self, packet_type: int) -> bytes:
        while True:
            reply_type, length = _HEADER.unpack(self._read_bytes(_HEADER.size))
            if reply_type not in (packet_type + 1, _KEEPALIVE):
                raise OSError(f"the MooseFS master answered packet {packet_type} with {reply_type}")
            payload = self._read_bytes(length)
            if reply_type != _KEEPALIVE:
                return payload
            if time.monotonic() > self._deadline:
                raise TimeoutError(f"the MooseFS master did not reply in {_TIMEOUT_SECONDS:g} s")

    def _read_bytes(self, length: int) -> bytes:
        if len(data := self._stream.read(length)) < length:
            raise ConnectionError("the mount has closed the connection to the MooseFS master")
        return data


@contextlib.contextmanager
def connect_to_master(directory: Path) -> Iterator[MasterConnection]:
    """`directory` is in a MooseFS mount. Raises OSError."""
    directory = directory.resolve()
    paths = (parent / _MASTER_INFO_NAME for parent in (directory, *directory.parents))
    path = next(filter(Path.exists, paths), None)
    if path is None or len(content := path.read_bytes()) < _MASTER_INFO.size:
        raise OSError(f"{directory} is in no MooseFS mount with a valid {_MASTER_INFO_NAME}")
    host, port, session_id, major_version = _MASTER_INFO.unpack_from(content)
    with (
        socket.create_connection((socket.inet_ntoa(host), port), _TIMEOUT_SECONDS) as stream,
        contextlib.closing(MasterConnection(stream, major_version)) as connection,
    ):
        connection.register_session(session_id)
        yield connection


def _parse_counts(reply: bytes) -> ChunkCounts | None:
    if len(reply) != _CHUNK_COUNTS.size:
        _log_unrecognized(_describe_reply(reply))
        return None
    counts = _CHUNK_COUNTS.unpack(reply)
    return ChunkCounts(sum(counts[:-1]), sum(counts))


def _parse_chunk(reply: bytes, has_part_numbers: bool) -> ExtentLocation:
    """An error, an unrecognized status and a part of an erasure code all give UNKNOWN."""
    if reply == _HOLE_REPLY:
        return HOLE_EXTENT
    copy_format = ">4sHBB" if has_part_numbers else ">4sHB"
    copy_size = struct.calcsize(copy_format)
    if len(reply) < _CHUNK.size or (len(reply) - _CHUNK.size) % copy_size:
        _log_unrecognized(_describe_reply(reply))
        return UNKNOWN_EXTENT
    servers = []
    for start in range(_CHUNK.size, len(reply), copy_size):
        if (server := _parse_copy(reply[start : start + copy_size], copy_format)) is None:
            return UNKNOWN_EXTENT
        if server:
            servers.append(server)
    chunk_id, version = _CHUNK.unpack_from(reply)
    version &= _VERSION_MASK
    state = ExtentState.PLACED if servers else ExtentState.LOST
    return ExtentLocation(tuple(sorted(servers)), state, f"{chunk_id:016X}_{version:08X}", version)


@lru_cache(maxsize=1 << 14)
def _parse_copy(data: bytes, copy_format: str) -> str | None:
    """Return the server's name, "" for an outdated copy, or None for an unrecognized one."""
    host, port, status, *part_number = struct.unpack(copy_format, data)
    if any(part_number) or status not in _CURRENT_STATUSES + _OUTDATED_STATUSES:
        _log_unrecognized(f"a copy with status {status} and erasure code part {part_number}")
        return None
    return f"{socket.inet_ntoa(host)}:{port}" if status in _CURRENT_STATUSES else ""


def _describe_reply(reply: bytes) -> str:
    return f"error status {reply[0]}" if len(reply) == 1 else f"{len(reply)} bytes"


@lru_cache
def _log_unrecognized(description: str) -> None:
    logger.warning("the MooseFS master replied with %s, so a location is unknown", description)
