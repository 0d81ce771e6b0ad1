"""A simulated disk with a page cache, in place of the journal's Volume."""

import asyncio
import copy
import errno

SECTOR_BYTES = 64


class CrashError(Exception):
    """The machine lost power inside a blocking call."""


class SimulatedFile:
    def __init__(self):
        self.disk = None
        self.cached = bytearray()
        self.durable = bytearray()

    def allocate(self, offset, length):
        if offset + length > len(self.cached):
            self.disk.check_space()
            self.cached.extend(bytes(offset + length - len(self.cached)))

    def write(self, offset, data):
        assert offset + len(data) <= len(self.cached), "the range was not allocated"
        self.cached[offset : offset + len(data)] = data

    def read(self, offset, length):
        return bytes(self.cached[offset : offset + length])

    def sync(self):
        self.disk.reach_crash_point()
        self.durable = self.cached.copy()

    def get_size(self):
        return len(self.cached)

    def close(self):
        pass

    def lose_power(self, random):
        """Each unsynced sector may or may not have reached the disk."""
        if self.cached != self.durable:
            survival_probability = random.choice([0, 0.5, 1])
            for start in range(0, len(self.durable), SECTOR_BYTES):
                if random.random() < survival_probability:
                    end = min(start + SECTOR_BYTES, len(self.durable))
                    self.durable[start:end] = self.cached[start:end]
            self.cached = self.durable.copy()


class SimulatedDisk:
    def __init__(self, random):
        self._random = random
        self.files = {}
        self.durable_files = {}  # the directory entries that survive a power loss
        self.is_full = False
        self.latency = 0.001
        self.on_crash_point = None  # called once, at the next sync

    def run(self, function, *arguments):
        loop = asyncio.get_running_loop()
        future = loop.create_future()

        def settle_future(settle, value):
            if not future.done():
                settle(value)

        def call_function():
            try:
                outcome = future.set_result, function(*arguments)
            except CrashError:
                return
            except OSError as error:
                outcome = future.set_exception, error
            loop.call_later(self._random.uniform(0, self.latency), settle_future, *outcome)

        loop.call_later(self._random.uniform(0, self.latency), call_function)
        return future

    run_commit = run

    def open_file(self, name, create=False):
        if name not in self.files:
            if not create:
                raise FileNotFoundError(name)
            self.check_space()
            self.files[name] = SimulatedFile()
        self.files[name].disk = self
        return self.files[name]

    def rename_file(self, name, new_name):
        self.files[new_name] = self.files.pop(name)

    def sync_name(self, name):
        self.reach_crash_point()
        self.durable_files[name] = self.files[name]

    def remove_file(self, name):
        self.files.pop(name, None)

    def remove_directory(self, name):
        for files in (self.files, self.durable_files):
            for path in [path for path in files if path.startswith(name + "/")]:
                del files[path]

    def list_directory(self, name):
        return sorted({path.split("/")[1] for path in self.files if path.startswith(name + "/")})

    def check_space(self):
        if self.is_full:
            raise OSError(errno.ENOSPC, "the disk is full")

    def reach_crash_point(self):
        if crash := self.on_crash_point:
            self.on_crash_point = None
            crash()
            raise CrashError

    def lose_power(self):
        self.files = dict(self.durable_files)
        for file in self.files.values():
            file.lose_power(self._random)

    def take_snapshot(self):
        return {name: bytes(file.durable) for name, file in self.durable_files.items()}

    def restore_snapshot(self, snapshot):
        self.files = {name: SimulatedFile() for name in snapshot}
        for name, file in self.files.items():
            file.cached, file.durable = bytearray(snapshot[name]), bytearray(snapshot[name])
        self.durable_files = copy.copy(self.files)

    def damage_files(self):
        """Flip bits in some files, and truncate others."""
        snapshot = {name: bytearray(data) for name, data in self.take_snapshot().items()}
        for data in snapshot.values():
            choice = self._random.random()
            if data and choice < 0.2:
                del data[self._random.randrange(len(data)) :]
            elif data and choice < 0.7:
                for _ in range(1 + len(data) // 1000):
                    data[self._random.randrange(len(data))] ^= 1 << self._random.randrange(8)
        self.restore_snapshot(snapshot)
