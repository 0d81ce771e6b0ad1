"""A linearizable store in memory, with four servers, three copies, heals and moving extents."""

import asyncio
import errno
import itertools

import numpy as np
from msgspec import Struct

from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract
from stamphunt.targets.protocol import BlockStatus, Service, Target
from tests.support.simulation.loop import CURRENT_PROCESS, Process

SERVER_COUNT = 4
EXTENT_BLOCKS = 8
REPLICA_SETS = [list(servers) for servers in itertools.combinations(range(SERVER_COUNT), 3)]

_HEAL_SECONDS = 0.3


class SimulatedStore:
    def __init__(self, loop, generator, layout):
        self._loop = loop
        self._random = generator
        self._layout = layout
        self._process = Process(loop, "store")
        shape = (layout.file_count + 1) * layout.file_blocks, layout.block_size
        self._blocks = np.zeros(shape, np.uint8)
        self._copies = np.zeros((SERVER_COUNT, *shape), np.uint8)
        self._table = np.arange(shape[0] // EXTENT_BLOCKS) % len(REPLICA_SETS)
        self._set_versions = [0] * len(REPLICA_SETS)
        self._servers = {}  # processes by index
        self._missed_blocks = [set() for _ in range(SERVER_COUNT)]
        self._running_writes = set()  # (session ID, sequence)
        self._damaged_extent = None
        self.placement_outage_end = 0.0
        self.defect = None  # takes effect at the next opportunity
        self.has_shown_defect = False

    def get_placement(self):
        if self._loop.time() < self.placement_outage_end:
            raise OSError(errno.ETIMEDOUT, "the master does not answer")
        extents_per_file = self._layout.file_blocks // EXTENT_BLOCKS
        table, versions = self._table.copy(), list(self._set_versions)
        return Placement(REPLICA_SETS, EXTENT_BLOCKS, extents_per_file, table, versions)

    def move_extents(self, count):
        for extent in self._random.sample(range(len(self._table)), count):
            if extent == self._damaged_extent:
                continue
            old_set = self._table[extent]
            new_set = self._table[extent] = (old_set + 1) % len(REPLICA_SETS)
            self._set_versions[old_set] += 1
            self._set_versions[new_set] += 1
            blocks = slice(extent * EXTENT_BLOCKS, (extent + 1) * EXTENT_BLOCKS)
            self._copies[:, blocks] = 0
            self._copies[REPLICA_SETS[new_set], blocks] = self._blocks[blocks]

    def flip_stored_bit(self):
        block = self._random.randrange(self._layout.file_count * self._layout.file_blocks)
        self._damaged_extent = block // EXTENT_BLOCKS
        server = self._random.choice(self._get_servers(block))
        self._missed_blocks[server].discard(block)
        self._copies[server, block, 100] ^= 1
        self.has_shown_defect = True

    async def run_server(self, index):
        self._servers[index] = CURRENT_PROCESS.get()
        await asyncio.sleep(_HEAL_SECONDS)
        while self._missed_blocks[index]:
            block = self._missed_blocks[index].pop()
            if index in self._get_servers(block):
                self._copies[index, block] = self._blocks[block]
        await asyncio.Event().wait()

    def get_replica_bytes(self, server, path):
        paths = [self._layout.get_path(index) for index in range(self._layout.file_count + 1)]
        return self._copies[server].reshape(len(paths), -1)[paths.index(path)]

    def is_writing(self, session_id, sequence=None):
        return any(
            session == session_id and sequence in (None, number)
            for session, number in self._running_writes
        )

    def start_request(self, session_id, batch, index, on_complete):
        client, key = CURRENT_PROCESS.get(), (session_id, int(batch.sequences[index]))
        first, end = batch.offsets[index : index + 2]
        size = self._layout.block_size
        buffer = batch.buffer[first * size : end * size].reshape(-1, size)
        file_index, block = split_address(int(batch.addresses[index]))
        block += file_index * self._layout.file_blocks
        is_write, data = batch.is_write[index], buffer.copy()
        if is_write:
            self._running_writes.add(key)

        def execute_request():
            self._running_writes.discard(key)
            status = self._write_blocks(block, data) if is_write else BlockStatus.OK
            result = self._blocks[block : block + len(data)].copy()
            client.call_at(self._draw_time(), complete_request, status, result)

        def complete_request(status, result):
            batch.statuses[first:end] = status
            if not is_write:
                buffer[:] = result
                if self.defect == "corrupt_read" and client.name.startswith("client-"):
                    buffer[0, 100] ^= 1
                    self.defect, self.has_shown_defect = None, True
            on_complete(np.array([index]))

        self._process.call_at(self._draw_time(), execute_request)

    def _write_blocks(self, first_block, data):
        if self.defect == "read_only":
            self.has_shown_defect = True
            return BlockStatus.UNKNOWN
        down = [index for index, process in self._servers.items() if not process.is_alive]
        is_affected = not set(down).isdisjoint(self._get_servers(first_block))
        is_unknown = is_affected and self._random.random() < 0.2
        for block, content in enumerate(data, first_block):
            if is_unknown and self._random.random() < 0.5:
                continue
            self._blocks[block] = content
            for server in self._get_servers(block):
                if server in down:
                    self._missed_blocks[server].add(block)
                else:
                    self._copies[server, block] = content
        return BlockStatus.UNKNOWN if is_unknown else BlockStatus.OK

    def _get_servers(self, block):
        return REPLICA_SETS[self._table[block // EXTENT_BLOCKS]]

    def _draw_time(self):
        return self._loop.time() + self._random.expovariate(500)


class SimulatedSession:
    max_outstanding_requests = 16

    def __init__(self, store, session_id):
        self._store = store
        self._session_id = session_id

    def submit(self, batch, on_complete):
        for index in range(len(batch.addresses)):
            self._store.start_request(self._session_id, batch, index, on_complete)

    async def fence_write(self, address, block_count, sequence):
        return not self._store.is_writing(self._session_id, sequence)

    def close(self):
        pass


class SimulatedReplicaFile:
    def __init__(self, data):
        self._data = data

    def get_size(self):
        return len(self._data)

    def find_data(self, offset):
        return (offset, len(self._data)) if offset < len(self._data) else None

    def read_into(self, offset, buffer):
        data = self._data[offset : offset + len(buffer)]
        buffer[: len(data)] = data
        return len(data)

    def close(self):
        pass


class SimulatedReplicaReader:
    def __init__(self, store, server):
        self._store = store
        self._server = server

    def open_file(self, path):
        return SimulatedReplicaFile(self._store.get_replica_bytes(self._server, path))

    def read_cached(self, path, offset, length):
        return self._store.get_replica_bytes(self._server, path)[offset : offset + length].tobytes()


class SimulatedOptions(Struct):
    pass


class SimulatedTarget(Target):
    store = None  # one per operating system process
    options_type = SimulatedOptions
    services = (
        Service(
            "server", "server", lambda context: SimulatedTarget.store.run_server(context.index)
        ),
    )

    @classmethod
    def get_contract(cls, scenario):
        return Contract(consistency="linearizable", heal_window=1.0, confirms_fences=True)

    @classmethod
    def get_server_names(cls, scenario):
        return [f"server-{index}" for index in range(SERVER_COUNT)]

    async def create_files(self):
        pass

    async def get_placement(self):
        return self.store.get_placement()

    async def open_session(self, client_index, session_id):
        return SimulatedSession(self.store, session_id)

    def open_replica(self, server_index):
        return SimulatedReplicaReader(self.store, server_index)

    async def fence_session(self, session_id):
        return not self.store.is_writing(session_id)
