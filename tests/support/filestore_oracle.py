"""A load on the reference store, and an oracle that shares no code with the checker."""

import asyncio
import contextlib
import itertools
import math
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from stamphunt.model.layout import make_address
from stamphunt.targets.protocol import BlockStatus

_WORD = struct.Struct("<qq")
_TIMEOUT_SECONDS = 0.3


@dataclass
class WriteRecord:
    begin: int
    status: BlockStatus = BlockStatus.UNKNOWN
    end: float = math.inf  # its acknowledgement or its confirmed fence


def is_linearizable(writes, reads):
    """Apply the zone test of Gibbons and Korach to one block.

    `writes` has a WriteRecord per value, and `reads` has (begin, end, value). Value 0 is initial.
    """
    clusters = {0: [(-2, -1)]}
    for value, write in writes.items():
        if write.status == BlockStatus.OK:
            clusters[value] = [(write.begin, write.end)]
    for begin, end, value in reads:
        if value:
            write = writes.get(value)
            if write is None or write.status == BlockStatus.REFUSED or end < write.begin:
                return False
            clusters.setdefault(value, [(write.begin, write.end)])
        clusters[value].append((begin, end))
    zones = [(min(end for _, end in c), max(begin for begin, _ in c)) for c in clusters.values()]
    forward = sorted(zone for zone in zones if zone[0] < zone[1])
    if any(first[1] > second[0] for first, second in itertools.pairwise(forward)):
        return False
    backward = [(begin, end) for end, begin in zones if begin < end]
    return not any(low < begin and end < high for low, high in forward for begin, end in backward)


class RecordedLoad:
    def __init__(self, cluster, random):
        self._cluster = cluster
        self._random = random
        self._clock = itertools.count(1)
        self._session_ids = itertools.count(2)
        self._is_running = False
        self._writes = defaultdict(dict)
        self._reads = defaultdict(list)
        self.counts = Counter()  # of written blocks, by BlockStatus
        layout = cluster.layout
        self.addresses = [
            make_address(file_index, block)
            for file_index in range(layout.file_count)
            for block in range(layout.file_blocks)
        ]

    @contextlib.asynccontextmanager
    async def run(self, client_count=8):
        """On exit, every request has completed and every unknown write is fenced."""
        self._is_running = True
        async with asyncio.TaskGroup() as tasks:
            for client_index in range(client_count):
                tasks.create_task(self._run_client(client_index, tasks))
            yield
            self._is_running = False

    async def read_all_blocks(self):
        """Record a read of everything, and return each block's content."""
        session = await self._cluster.target.open_session(0, 1 << 32)
        contents = {}
        for address in self.addresses[:: self._cluster.layout.file_blocks]:
            blocks = {}
            while len(blocks) < self._cluster.layout.file_blocks:
                blocks = await self._read_blocks(session, address, self._cluster.layout.file_blocks)
            contents |= blocks
        session.close()
        return contents

    def find_nonlinearizable_blocks(self):
        return {a for a in self.addresses if not is_linearizable(self._writes[a], self._reads[a])}

    def find_divergent_blocks(self, contents):
        return {a for a in self.addresses if self._cluster.read_replicas(a) != [contents[a]] * 3}

    async def _run_client(self, client_index, tasks):
        session = await self._cluster.target.open_session(client_index, next(self._session_ids))
        layout, random = self._cluster.layout, self._random
        while self._is_running:
            block_count = random.choice([1, 1, 1, 2, 5, 20])
            block = int((layout.file_blocks - block_count + 1) * random.random() ** 3)
            address = make_address(random.randrange(layout.file_count), block)
            operate = random.choice([self._read_blocks, self._write_blocks])
            request = tasks.create_task(operate(session, address, block_count))
            await asyncio.wait([request], timeout=_TIMEOUT_SECONDS)
            await asyncio.sleep(random.random() * 0.004)

    async def _write_blocks(self, session, address, block_count):
        value = next(self._clock)
        records = [WriteRecord(value) for _ in range(block_count)]
        data = b""
        for block_address, record in enumerate(records, address):
            self._writes[block_address][value] = record
            data += self._encode_block(block_address, value)

        async def write_data():
            batch = await self._cluster.execute(session, address, block_count, data, value)
            for record, status in zip(records, batch.statuses.tolist(), strict=True):
                record.status = BlockStatus(status)
                self.counts[record.status] += 1
                if status == BlockStatus.OK:
                    record.end = min(record.end, next(self._clock))

        write = asyncio.create_task(write_data())
        await asyncio.wait([write], timeout=_TIMEOUT_SECONDS)
        if any(record.status == BlockStatus.UNKNOWN for record in records):
            # Another host's gateway may overtake the write, which tests the fence in the servers.
            fencer = await self._cluster.target.open_session(self._random.randrange(2), 0)
            groups = self._cluster.placement.get_set_indexes
            indexes = set(groups(np.arange(address, address + block_count)).tolist())
            while not await fencer.fence_groups(indexes, session.session_id, value):
                pass
            fencer.close()
            for record in records:
                record.end = min(record.end, next(self._clock))
        await write

    async def _read_blocks(self, session, address, block_count):
        begin = next(self._clock)
        batch = await self._cluster.execute(session, address, block_count)
        end = next(self._clock)
        blocks = {}
        for index, block in enumerate(batch.buffer.reshape(block_count, -1)):
            if batch.statuses[index] == BlockStatus.OK:
                data = blocks[address + index] = block.tobytes()
                value = _WORD.unpack_from(data)[1]
                is_valid = data == self._encode_block(address + index, value)
                self._reads[address + index].append((begin, end, value if is_valid else -1))
        return blocks

    def _encode_block(self, address, value):
        word = _WORD.pack(address if value else 0, value)
        return word * (self._cluster.layout.block_size // _WORD.size)
