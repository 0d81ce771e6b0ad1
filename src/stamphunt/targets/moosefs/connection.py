"""Asks the master about chunks, through the proxy that a mount offers to the MooseFS tools.

`mfsfileinfo` sends the same requests, but always for every chunk index of a file. The packets are
described in MFSCommunication.h of MooseFS, under CLTOMA_FUSE_CHECK.
"""

import contextlib
import logging
import socket
import struct
import time
from collections.abc import Iterator, Sequence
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
    """Every method blocks, and raises OSError."""

    def __init__(self, connection: socket.socket, major_version: int) -> None:
        self._socket = connection
        self._stream = connection.makefile("rb")
        # MooseFS 4 omits the parts of an erasure code, unless the request has mode 1.
        self._mode = b"\1" if major_version >= 4 else b""

    def close(self) -> None:
        self._stream.close()

    def register_session(self, session_id: int) -> None:
        payload = _PROTOCOL_SIGNATURE + struct.pack(">BII", _TOOL_ROLE, session_id, _TOOL_VERSION)
        if (status := self._exchange_packets(_REGISTER, [payload])[0]) != b"\0":
            raise OSError(f"the MooseFS master refused the session with status {status.hex()}")

    def count_chunks(self, inodes: Sequence[int]) -> list[ChunkCounts | None]:
        """None stands for a file whose query the master has refused."""
        replies = self._check_files([struct.pack(">I", inode) for inode in inodes])
        return list(map(_parse_counts, replies))

    def locate_chunks(self, chunks: Sequence[tuple[int, int]]) -> list[ExtentLocation]:
        """`chunks` are pairs of an inode and a chunk index below its `end_index`."""
        replies = self._check_files([self._mode + struct.pack(">II", *item) for item in chunks])
        return [_parse_chunk(reply, has_part_numbers=bool(self._mode)) for reply in replies]

    def _check_files(self, requests: Sequence[bytes]) -> list[bytes]:
        message_ids = [number.to_bytes(4, "big") for number in range(len(requests))]
        replies = self._exchange_packets(_CHECK, list(map(bytes.__add__, message_ids, requests)))
        if [reply[:4] for reply in replies] != message_ids:
            raise OSError("the replies of the MooseFS master have wrong message IDs")
        return [reply[4:] for reply in replies]

    def _exchange_packets(self, packet_type: int, payloads: Sequence[bytes]) -> list[bytes]:
        deadline, replies = time.monotonic() + _TIMEOUT_SECONDS, list[bytes]()
        packets = (_HEADER.pack(packet_type, len(payload)) + payload for payload in payloads)
        self._socket.sendall(b"".join(packets))
        while len(replies) < len(payloads):
            reply_type, length = _HEADER.unpack(self._read_bytes(_HEADER.size))
            if reply_type not in (packet_type + 1, _KEEPALIVE):
                raise OSError(f"the MooseFS master answered packet {packet_type} with {reply_type}")
            payload = self._read_bytes(length)
            if reply_type != _KEEPALIVE:
                replies.append(payload)
            elif time.monotonic() > deadline:
                raise TimeoutError(f"the MooseFS master did not reply in {_TIMEOUT_SECONDS:g} s")
        return replies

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
    if len(reply) < _CHUNK.size or (len(reply) - _CHUNK.size) % struct.calcsize(copy_format):
        _log_unrecognized(_describe_reply(reply))
        return UNKNOWN_EXTENT
    servers = []
    for host, port, status, *part_number in struct.iter_unpack(copy_format, reply[_CHUNK.size :]):
        if any(part_number) or status not in _CURRENT_STATUSES + _OUTDATED_STATUSES:
            _log_unrecognized(f"a copy with status {status} and erasure code part {part_number}")
            return UNKNOWN_EXTENT
        if status in _CURRENT_STATUSES:
            servers.append(f"{socket.inet_ntoa(host)}:{port}")
    chunk_id, version = _CHUNK.unpack_from(reply)
    version &= _VERSION_MASK
    state = ExtentState.PLACED if servers else ExtentState.LOST
    return ExtentLocation(tuple(sorted(servers)), state, f"{chunk_id:016X}_{version:08X}", version)


def _describe_reply(reply: bytes) -> str:
    return f"error status {reply[0]}" if len(reply) == 1 else f"{len(reply)} bytes"


@lru_cache
def _log_unrecognized(description: str) -> None:
    logger.warning("the MooseFS master replied with %s, so a location is unknown", description)
