"""File operations on the reference store.

Methods raise OSError. After ENOSPC nothing has changed, and after EIO the outcome is unknown.
Writes are buffered in the client. Every other change is durable when its method returns.
"""

import asyncio
import errno
import itertools
import os

from msgspec import msgpack

from stamphunt.filestore.client import GatewayClient
from stamphunt.filestore.messages import (
    LAST_SEQUENCE,
    MAX_PAYLOAD_BYTES,
    Kind,
    Result,
    Status,
    StoreOperation,
)
from stamphunt.filestore.topology import GroupTopology
from stamphunt.filestore.tree.messages import QUERY_ACTIONS, ByteWrite, FileReply, FileRequest
from stamphunt.transport.network import Network

_MAX_BUFFERED_BYTES = 64 << 10
_ERROR_NUMBERS = {Status.UNKNOWN: errno.EIO, Status.REFUSED: errno.ENOSPC}
_decode_reply = msgpack.Decoder(FileReply).decode


class ReferenceFileSession:
    def __init__(
        self, network: Network, topology: GroupTopology, host_index: int, session_id: int
    ) -> None:
        self._topology = topology
        self._session_id = session_id
        self._client = GatewayClient(network, host_index, self._apply_results)
        self._ids = itertools.count()
        self._results: dict[int, asyncio.Future[Result]] = {}  # by operation ID

    async def create_file(self, path: str) -> "ReferenceFile":
        await self.send_request(FileRequest("create", path))
        return ReferenceFile(self, path, 0)

    async def open_file(self, path: str) -> "ReferenceFile":
        return ReferenceFile(self, path, await self.get_size(path))

    async def read_file(self, path: str, offset: int, length: int) -> bytes:
        return await ReferenceFile(self, path, 0).read(offset, length)

    async def get_size(self, path: str) -> int:
        return (await self.send_request(FileRequest("stat", path))).size

    async def list_directory(self, path: str) -> list[str]:
        return (await self.send_request(FileRequest("list_directory", path))).names

    async def rename(self, path: str, new_path: str) -> None:
        if self._topology.get_path_group(path) != self._topology.get_path_group(new_path):
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV), path, None, new_path)
        await self.send_request(FileRequest("rename", path, new_path))

    async def unlink(self, path: str) -> None:
        await self.send_request(FileRequest("unlink", path))

    async def make_directory(self, path: str) -> None:
        await self.send_request(FileRequest("make_directory", path))

    async def remove_directory(self, path: str) -> None:
        await self.send_request(FileRequest("remove_directory", path))

    async def sync_directory(self, path: str) -> None:
        """Names are durable already."""

    def close(self) -> None:
        self._client.close()

    async def send_request(self, request: FileRequest) -> FileReply:
        read_bytes = request.length if request.action == "read" else 0
        operation = StoreOperation(
            id=next(self._ids),
            group_index=self._topology.get_path_group(request.path),
            kind=Kind.FILE_QUERY if request.action in QUERY_ACTIONS else Kind.FILE_CHANGE,
            address=0,
            block_count=-(-read_bytes // self._topology.layout.block_size),
            session_id=self._session_id,
            sequence=LAST_SEQUENCE,  # only a write fence of the whole session rejects it
            data=msgpack.encode(request),
        )
        future = self._results[operation.id] = asyncio.get_running_loop().create_future()
        self._client.submit([operation])
        result = await future
        if result.status is Status.OK:
            reply = _decode_reply(result.data)
        else:
            reply = FileReply(_ERROR_NUMBERS[result.status])
        if reply.error_number:
            raise OSError(reply.error_number, os.strerror(reply.error_number), request.path)
        return reply

    def _apply_results(self, results: list[Result]) -> None:
        for result in results:
            if not (future := self._results.pop(result.id)).done():
                future.set_result(result)


class ReferenceFile:
    """An open file. It is addressed by its path, and has one writer at most."""

    def __init__(self, session: ReferenceFileSession, path: str, size: int) -> None:
        self._session = session
        self._path = path
        self._size = size  # with the buffered writes
        self._buffered_writes: list[ByteWrite] = []

    async def write(self, offset: int, data: bytes) -> None:
        if data:
            self._buffered_writes.append((offset, data))
            self._size = max(self._size, offset + len(data))
        if sum(len(data) for _, data in self._buffered_writes) > _MAX_BUFFERED_BYTES:
            await self.sync()

    async def append(self, data: bytes) -> None:
        await self.write(self._size, data)

    async def read(self, offset: int, length: int) -> bytes:
        """Return fewer than `length` bytes only at the end of the file."""
        await self.sync()
        parts = []
        for start in range(offset, offset + length, MAX_PAYLOAD_BYTES):
            count = min(MAX_PAYLOAD_BYTES, offset + length - start)
            request = FileRequest("read", self._path, offset=start, length=count)
            parts.append((await self._session.send_request(request)).data)
            if len(parts[-1]) < count:
                break
        return b"".join(parts)

    async def truncate(self, size: int) -> None:
        await self.sync()
        await self._session.send_request(FileRequest("truncate", self._path, size=size))
        self._size = size

    async def punch_hole(self, offset: int, length: int) -> None:
        await self.sync()
        request = FileRequest("punch_hole", self._path, offset=offset, length=length)
        await self._session.send_request(request)

    async def sync(self) -> None:
        """Make the buffered writes durable, all or none. An error discards them."""
        writes, self._buffered_writes = self._buffered_writes, []
        if writes:
            await self._session.send_request(FileRequest("write", self._path, writes=writes))

    async def close(self) -> None:
        await self.sync()
