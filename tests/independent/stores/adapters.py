"""Adapters for `base.ReplicatedStore`, written from docs/adapters.md."""

import errno
from functools import partial

import msgspec
import numpy as np

from stamphunt.model.placement import ExtentLocation, ExtentState, Placement
from stamphunt.model.scenario import Contract
from stamphunt.model.scripted_files import FILE_OPERATIONS
from stamphunt.targets.extents import ExtentTarget
from stamphunt.targets.protocol import ReplicaUnavailableError, Target
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession, WriteRefusedError, run_in_thread
from tests.independent.stores.protocol import EXTENT_BLOCKS, SERVERS, StoreClient


class StoreAddress(msgspec.Struct):
    host: str
    port: int


class BlockClient(StoreClient):
    def write(self, path, offset, data):
        try:
            return self.call("write", path, offset, data)
        except OSError as error:
            if error.errno == errno.ENOSPC:
                raise WriteRefusedError from error
            raise

    def read_into(self, path, offset, buffer):
        """A reply of None claims success, and leaves `buffer` unchanged."""
        if (data := self.call("read", path, offset, len(buffer))) is None:
            return len(buffer)
        buffer[: len(data)] = data
        return len(data)

    def get_size(self, path):
        return self.call("get_size", path)

    def close(self):
        pass


class RemoteCopy:
    def __init__(self, client, server, name):
        self._call = partial(self._call_server, client, server, name)
        self.get_size()

    @staticmethod
    def _call_server(client, server, name, method, *arguments):
        try:
            return client.call(method, server, name, *arguments)
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.EIO):
                raise
            raise ReplicaUnavailableError(f"server={server}: {error}") from error

    def get_size(self):
        return self._call("get_copy_size")

    def find_data(self, offset):
        size = self.get_size()
        return (offset, size) if offset < size else None

    def read_into(self, offset, buffer):
        data = self._call("read_copy", offset, len(buffer))
        buffer[: len(data)] = np.frombuffer(data, np.uint8)
        return len(data)

    def close(self):
        pass


class RemoteServer:
    def __init__(self, client, server):
        self._client, self._server = client, server

    def open_file(self, path):
        return RemoteCopy(self._client, self._server, path)

    open_extent = open_file

    def list_extents(self, keys):
        return self._client.call("list_keys", self._server, list(keys))


class RemoteFiles:
    """A FileSession, or the FileHandle with the number `handle`."""

    def __init__(self, client, handle=None):
        self._client, self._handle = client, handle

    def __getattr__(self, method):
        async def call_store(*arguments):
            call = partial(self._client.call, method)
            if self._handle is not None:
                call = partial(self._client.call, f"{method}_handle", self._handle)
            result = await run_in_thread(partial(call, *arguments))
            is_handle = method in ("create_file", "open_file")
            return RemoteFiles(self._client, result) if is_handle else result

        return call_store


class RemoteTableTarget(Target):
    options_type = StoreAddress

    @classmethod
    def get_contract(cls, scenario):
        return Contract(consistency="linearizable", heal_window=3.0)

    @classmethod
    def get_server_names(cls, scenario):
        return SERVERS

    def create_client(self, session_id=0):
        options = get_options(self.context.spec.scenario)
        return BlockClient(options.host, options.port, session_id)

    async def call_store(self, *arguments):
        return await run_in_thread(partial(self.create_client().call, *arguments))

    async def create_files(self):
        layout = self.context.spec.layout
        for index in range(layout.file_count + 1):
            await self.call_store("allocate_file", layout.get_path(index), layout.file_size)

    async def get_placement(self):
        layout = self.context.spec.layout
        extent_count = layout.file_blocks // EXTENT_BLOCKS
        extents = [
            (layout.get_path(file_index), index)
            for file_index in range(layout.file_count + 1)
            for index in range(extent_count)
        ]
        locations = await self.call_store("locate_extents", extents)
        servers = [tuple(map(SERVERS.index, location["servers"])) for location in locations]
        replica_sets = sorted(set(servers))
        return Placement(
            replica_sets=list(map(list, replica_sets)),
            unit_blocks=EXTENT_BLOCKS,
            units_per_file=extent_count,
            table=np.array(list(map(replica_sets.index, servers)), np.int64),
        )

    async def open_session(self, client_index, session_id):
        return ThreadedSession(self.create_client(session_id), self.context.spec.layout)

    def open_replica(self, server_index):
        return RemoteServer(self.create_client(), SERVERS[server_index])


def convert_location(servers=(), state="PLACED", **fields):
    return ExtentLocation(tuple(servers), ExtentState[state], **fields)


class RemoteExtentTarget(ExtentTarget, RemoteTableTarget):
    async def get_extent_blocks(self):
        return EXTENT_BLOCKS

    async def locate_extents(self, extents):
        get_path = self.context.spec.layout.get_path
        names = [(get_path(file_index), index) for file_index, index in extents]
        return [convert_location(**item) for item in await self.call_store("locate_extents", names)]

    def open_server(self, server_name):
        return RemoteServer(self.create_client(), server_name)

    @classmethod
    def get_file_operations(cls, scenario):
        return FILE_OPERATIONS

    async def open_file_session(self, client_index, session_id):
        return RemoteFiles(self.create_client(session_id))

    async def locate_first_extent(self, path):
        return convert_location(await self.call_store("locate_file", path))
