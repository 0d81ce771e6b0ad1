"""Stores that keep their contract in unusual ways. Each must pass."""

import errno
import itertools
import zlib
from collections import Counter

from tests.independent.stores.base import ReplicatedStore, create_error, split_range
from tests.independent.stores.file_base import ReplicatedFileStore
from tests.independent.stores.protocol import BLOCK_SIZE, EXTENT_SIZE, SERVERS


class LazyReplicas(ReplicatedStore):
    """The other copies follow the first after 80% of the heal window."""

    lag_seconds = 2.4

    def write(self, path, offset, data):
        self.schedule_call(self.lag_seconds, self.store_bytes, path, offset, data, slice(1, None))
        return self.store_bytes(path, offset, data, slice(1))


class ErasingReplicas(ReplicatedStore):
    """The third copy is erased to 0xFF, and copied from the first a second later."""

    def write(self, path, offset, data):
        def copy_range():
            self.store_bytes(path, offset, self.load_bytes(path, offset, len(data)))

        self.store_bytes(path, offset, b"\xff" * len(data), slice(2, 3))
        self.schedule_call(1, copy_range)
        return self.store_bytes(path, offset, data, slice(2))


class ExtremeLinearizationPoints(ReplicatedStore):
    """A call takes effect at its very start or end, and a few outlast their timeout."""

    def delay_call(self, function, *arguments):
        seconds = 1.3 if self.draw_event(0.004) else self.random.choice([0, 0.001, 0.02, 0.2])
        is_early = self.draw_event(0.5)
        self.sleep(0 if is_early else seconds)
        result = function(*arguments)
        self.sleep(seconds if is_early else 0)
        return result

    def write(self, *arguments):
        return self.delay_call(self.store_bytes, *arguments)

    def read(self, *arguments):
        return self.delay_call(self.load_bytes, *arguments)


class FailedWritesLandLate(ReplicatedStore):
    delay_seconds = 2.5

    def write(self, path, offset, data):
        if self.draw_event(0.008):
            self.schedule_call(self.delay_seconds, self.store_bytes, path, offset, data)
            raise create_error(errno.ETIMEDOUT)
        return self.store_bytes(path, offset, data)


class VeryLateReplies(ReplicatedStore):
    """A few calls take effect after three heal windows, and only then return."""

    def write(self, path, offset, data):
        self.sleep(9 * self.draw_event(0.005))
        return self.store_bytes(path, offset, data)

    def read(self, path, offset, length):
        data = self.load_bytes(path, offset, length)
        self.sleep(9 * self.draw_event(0.005))
        return data


class ShortTransfers(ReplicatedStore):
    def write(self, path, offset, data):
        if self.draw_event(0.003):
            raise create_error(errno.ENOSPC)
        return self.store_bytes(path, offset, data[:BLOCK_SIZE])

    def read(self, path, offset, length):
        return self.load_bytes(path, offset, min(length, BLOCK_SIZE + self.random.randrange(9000)))


class RegularSectorWrites(ReplicatedStore):
    """Writes exclude each other, but not the reads, which use any copy."""

    settings = {"contract": {"consistency": "regular"}, "workload": {"probe_fraction": 0.3}}

    def start_load(self):
        self.locked_blocks = set()

    def write(self, path, offset, data):
        blocks = {(path, offset + start) for start in range(0, len(data), BLOCK_SIZE)}
        while blocks & self.locked_blocks:
            self.sleep(0.001)
        self.locked_blocks |= blocks
        parts = list(itertools.product(range(3), range(0, len(data), 512)))
        for index, start in self.random.sample(parts, len(parts)):
            self.store_bytes(path, offset + start, data[start:][:512], slice(index, index + 1))
            if self.draw_event(0.1):
                self.sleep(0.001)
        self.locked_blocks -= blocks
        return len(data)

    def read(self, path, offset, length):
        server = self.random.choice(self.placement.get((path, offset // EXTENT_SIZE), [None]))
        length = min(length, EXTENT_SIZE - offset % EXTENT_SIZE)
        return self.load_bytes(path, offset, length, server)


class EndlessRebalance(ReplicatedStore):
    period_seconds = 0.02

    def run_background_step(self):
        self.move_copy(self.draw_extent(), self.random.randrange(3))


class EndlessRebalanceOfObjects(EndlessRebalance):
    has_keys, has_versions = True, False


class EndlessRebalanceOfTable(EndlessRebalance):
    adapter = "remote_table"


class MovesAwayAndBack(ReplicatedStore):
    """One copy of eight extents alternates between two servers, faster than any query."""

    has_versions = False
    period_seconds = 0.004

    def start_load(self):
        self.previous_servers = dict.fromkeys(list(self.placement)[:8])

    def run_background_step(self):
        for extent, server in self.previous_servers.items():
            if self.draw_event(0.5):
                self.previous_servers[extent] = self.move_copy(extent, 2, server)


class BriefMoves(ReplicatedStore):
    """A copy is on another server during every replica read, and back for every query."""

    has_versions = False

    def read_copy(self, server, name, offset, length):
        extent = self.get_extent(0, 1)
        if self.load_seconds and self.placement[extent][2] == server and self.draw_event(0.7):
            self.move_copy(extent, 2)
            self.schedule_call(0.0005, self.move_copy, extent, 2, server)
        return super().read_copy(server, name, offset, length)


class CopiesBeforeDeleting(ReplicatedStore):
    """An extent has four copies for a while. The space of the deleted one is reused."""

    def run_background_step(self):
        servers = self.placement[extent := self.draw_extent()]
        if len(servers) == 3:
            servers.append(self.random.choice([item for item in SERVERS if item not in servers]))
            self.copies[servers[-1]][extent] = self.copies[servers[0]][extent].copy()
        else:
            self.copies[servers.pop(0)][extent] = bytearray(self.random.randbytes(EXTENT_SIZE))
        self.versions[extent] += 1


class ReplacesEveryServer(ReplicatedStore):
    has_keys = True
    period_seconds = 1

    def start_load(self):
        self.servers, self.server_numbers = list(SERVERS), itertools.count(len(SERVERS))

    def run_background_step(self):
        self.servers.append(f"store:{next(self.server_numbers)}")
        retired_server = self.servers.pop(0)
        for extent, servers in self.placement.items():
            if retired_server in servers:
                self.move_copy(extent, servers.index(retired_server), self.servers[-1])


class RepeatedShortShortages(ReplicatedStore):
    """Every 2.5 s, an extent lacks a copy for 1 s."""

    def locate_extent(self, extent):
        location = super().locate_extent(extent)
        if extent == self.get_extent(0, 0) and self.load_seconds % 2.5 < 1:
            location["servers"].pop()
        return location


class UnreliableQueries(EndlessRebalance):
    """Placement queries fail, shuffle their servers, and arrive outdated."""

    period_seconds = 0.2

    def locate_extents(self, extents):
        if self.draw_event(0.3):
            raise create_error(errno.ETIMEDOUT)
        locations = super().locate_extents(extents)
        for location in locations:
            self.random.shuffle(location["servers"])
        self.sleep(self.random.choice([0, 0.05, 0.5]))
        return [{"state": "UNKNOWN"} if self.draw_event(0.01) else item for item in locations]


class UnreliableReplicaAccess(ReplicatedStore):
    def read_copy(self, *arguments):
        if self.load_seconds and self.load_seconds % 2 < 1:
            raise create_error(errno.ENOTCONN)
        return super().read_copy(*arguments)


class CopyOnWriteObjects(ReplicatedStore):
    """Each write gives its extent a new key, and unwritten extents are holes."""

    has_keys = True

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.write_counts = Counter()

    def get_key(self, extent):
        return f"{super().get_key(extent)}{self.write_counts[extent]}"

    def write(self, path, offset, data):
        self.write_counts.update(extent for extent, _, _ in split_range(path, offset, len(data)))
        return self.store_bytes(path, offset, data)

    def locate_extent(self, extent):
        is_hole = self.copies[self.placement[extent][0]][extent] == bytes(EXTENT_SIZE)
        return {"state": "HOLE"} if is_hole else super().locate_extent(extent)


class LazyFileReplicas(ReplicatedFileStore):
    def store_file_copy(self, *arguments):
        self.schedule_call(2.4, super().store_file_copy, *arguments)


class WriteBackHandles(ReplicatedFileStore):
    """Other clients see a write only after the next call of another kind on its handle."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.buffered_writes = {}

    def run_call(self, session_id, method, arguments):
        if method.endswith("_handle") and method != "write_handle":
            super().run_call(session_id, "flush_handle", arguments[:1])
        return super().run_call(session_id, method, arguments)

    def write_handle(self, handle, offset, data):
        self.buffered_writes.setdefault(handle, []).append((offset, data))

    def flush_handle(self, handle):
        for offset, data in self.buffered_writes.pop(handle, ()):
            super().write_handle(handle, offset, data)


class FilesPlacedByName(ReplicatedFileStore):
    """A rename moves the file to other servers."""

    epoch = 0

    def get_file_servers(self, path):
        return (SERVERS * 2)[(zlib.crc32(path.encode()) + self.epoch) % len(SERVERS) :][:3]


class EndlessRebalanceOfFiles(FilesPlacedByName):
    period_seconds = 0.4

    def run_background_step(self):
        self.epoch += 1
        self.file_copies.clear()
        for path in self.inodes:
            self.replicate_file(path)


class CachedMetadata(ReplicatedFileStore):
    """Sizes and listings are up to 1 s old."""

    settings = ReplicatedFileStore.settings | {"contract": {"metadata_cache_window": 1}}

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.cache = {}

    def get_cached(self, function, path):
        if path not in self.cache:
            self.cache[path] = function(path)
            self.schedule_call(0.99, self.cache.pop, path)
        return self.cache[path]

    def get_size(self, path):
        return self.get_cached(super().get_size, path)

    def list_directory(self, path):
        return self.get_cached(super().list_directory, path)


class UnreliableFileCalls(ReplicatedFileStore):
    """A few calls fail before or after their effect, or take effect after their timeout."""

    def run_call(self, session_id, method, arguments):
        is_step = method.endswith("_handle") or method in ("rename", "unlink", "create_file")
        if not (is_step and self.load_seconds and self.draw_event(0.01)):
            return super().run_call(session_id, method, arguments)
        behavior = self.random.choice(["no_space", "not_applied", "applied", "slow"])
        if behavior == "slow":
            super().run_call(session_id, "sleep", [2])
            return super().run_call(session_id, method, arguments)
        if behavior == "applied":
            super().run_call(session_id, method, arguments)
        return errno.ENOSPC if behavior == "no_space" else errno.EIO, ""


class LastWritesReplicateLazily(ReplicatedStore):
    def write(self, path, offset, data):
        if not self.is_read_back_begun:
            return self.store_bytes(path, offset, data)
        self.schedule_call(0.3, self.store_bytes, path, offset, data)
        return self.store_bytes(path, offset, data, slice(1))
