"""A linearizable store on three directories, served by threads of the test process.

No fault of the checker can touch it or its log. Without an armed defect it is correct, although
it refuses some writes, fails some before or after applying them, and delays some replies.
"""

import itertools
import random
import tempfile
import threading
import time
from collections import namedtuple
from pathlib import Path

from tests.independent.stamps import PREFILL, ZEROS, decode_stamp
from tests.independent.stores.protocol import start_server

ReceivedWrite = namedtuple("ReceivedWrite", "file block stamp time")
Injection = namedtuple("Injection", "defect file block expected_stamp found_bytes replicas")

REPLICAS = ("replica-0", "replica-1", "replica-2")
READ_DEFECTS = ("stale_read", "misdirected_read", "corrupt_read")
WRITE_DEFECTS = (
    "lost_write",
    "unknown_write_zeroes",
    "unknown_write_tears",
    "refused_write_applied",
    "replica_skipped",
    "flipped_byte",
)


class DirectoryStore:
    def __init__(self, root, block_size=4096, seed=1, error_probability=0.01, delay_seconds=1.2):
        self.root = root
        self.block_size = block_size
        self.received_writes = []
        self.injections = []
        self.armed_defects = []
        self.on_injection = lambda injection: None
        self.lagging_replica = None  # receives no writes
        self._error_probability = error_probability
        self._delay_seconds = delay_seconds
        self._random = random.Random(seed)
        self._lock = threading.Lock()
        # Writes to an injected block are refused, so that none erases the evidence.
        self._injected_blocks = set()
        self._written_blocks = set()

    def __enter__(self):
        self._socket_directory = tempfile.TemporaryDirectory()
        self.socket_path = Path(self._socket_directory.name, "socket")
        self._server = start_server(str(self.socket_path), self.handle_request)
        return self

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()
        self._socket_directory.cleanup()

    def handle_request(self, operation, session_id, path, offset, argument):
        is_client = 0 < session_id < 2**32
        block = offset // self.block_size
        with self._lock:
            if operation == "create":
                reply = self._create_file(path, argument)
            elif operation == "read":
                reply = self._serve_read(path, block, argument, is_client)
            elif is_client:
                reply = self._serve_write(path, block, argument)
            else:
                reply = self.write_replicas(path, block, argument)
            is_delayed = is_client and self._random.random() < self._error_probability / 2
        if is_delayed:
            time.sleep(self._delay_seconds)
        return reply

    def read_replica(self, replica, path, block, size=None):
        with (self.root / replica / path).open("rb", buffering=0) as file:
            file.seek(block * self.block_size)
            return file.read(size or self.block_size)

    def write_replicas(self, path, block, data, replicas=REPLICAS):
        for replica in set(replicas) - {self.lagging_replica}:
            with (self.root / replica / path).open("r+b") as file:
                file.seek(block * self.block_size)
                file.write(data)
        return "OK", b""

    def list_differing_blocks(self, replica):
        return {
            (path, block)
            for path, block in self._written_blocks
            if self.read_replica(replica, path, block)
            != self.read_replica(REPLICAS[0], path, block)
        }

    def reconnect_replica(self, should_heal):
        """A heal copies whole files, so that it takes a negligible part of its window."""
        with self._lock:
            replica, self.lagging_replica = self.lagging_replica, None
            for path in {path for path, _ in self._written_blocks} if should_heal else ():
                data = (self.root / REPLICAS[0] / path).read_bytes()
                self.write_replicas(path, 0, data, [replica])

    def flip_cold_bit(self, name, block):
        """Damage one replica of a prefilled block that no client uses."""
        (file,) = (self.root / REPLICAS[1]).glob(f"*/{name}")
        path = f"{file.parent.name}/{name}"
        found = bytearray(self.read_replica(REPLICAS[1], path, block))
        found[-1] ^= 1
        self.write_replicas(path, block, found, REPLICAS[1:2])
        self._record_injection("flipped_byte", path, block, PREFILL, bytes(found), REPLICAS[1:2])

    def _create_file(self, path, size):
        for replica in REPLICAS:
            (self.root / replica / path).parent.mkdir(parents=True, exist_ok=True)
            with (self.root / replica / path).open("ab") as file:
                file.truncate(size)
        return "OK", b""

    def _is_untouched_prefill(self, path, block):
        is_touched = (path, block) in self._written_blocks or (path, block) in self._injected_blocks
        data = self.read_replica(REPLICAS[0], path, block)
        return not is_touched and decode_stamp(data, path, block) == PREFILL

    def _take_defect(self, candidates, path, block):
        defect = next((item for item in self.armed_defects if item in candidates), None)
        if defect is None or not self._is_untouched_prefill(path, block):
            return None
        self.armed_defects.remove(defect)
        return defect

    def _record_injection(self, *fields):
        injection = Injection(*fields)
        self._injected_blocks.add((injection.file, injection.block))
        self.injections.append(injection)
        self.on_injection(injection)

    def _serve_read(self, path, block, size, is_client):
        data = self.read_replica(REPLICAS[0], path, block, size)
        if not (is_client and (defect := self._take_defect(READ_DEFECTS, path, block))):
            return "OK", data
        found = bytearray(self.block_size)
        if defect == "misdirected_read":
            # Another defect may have zeroed or torn a neighbor, which would give another kind.
            sources = itertools.chain(reversed(range(block)), itertools.count(block + 1))
            source = next(index for index in sources if (path, index) not in self._injected_blocks)
            found[:] = self.read_replica(REPLICAS[0], path, source)
        elif defect == "corrupt_read":
            found[:] = data[: self.block_size]
            found[-1] ^= 0x80
        self._record_injection(defect, path, block, PREFILL, bytes(found), ())
        return "OK", bytes(found) + data[self.block_size :]

    def _serve_write(self, path, block, data):
        size = self.block_size
        keys = [(path, block + index) for index in range(len(data) // size)]
        for index, key in enumerate(keys):
            stamp = decode_stamp(data[index * size : (index + 1) * size], *key)
            assert stamp != ZEROS
            self.received_writes.append(ReceivedWrite(*key, stamp, time.monotonic()))
        if self._injected_blocks.intersection(keys):
            return "REFUSED", b""
        defect = self._take_defect(WRITE_DEFECTS, path, block)
        self._written_blocks.update(keys)
        if defect:
            return self._apply_defect(defect, path, block, data), b""
        draw = self._random.random() / (self._error_probability or 1e-12)
        if draw >= 2:
            self.write_replicas(path, block, data)
        return ("REFUSED" if draw < 1 else "UNKNOWN" if draw < 3 else "OK"), b""

    def _apply_defect(self, defect, path, block, data):
        """Misbehave on the first block of the request only, and return the status."""
        size = self.block_size
        old, new = self.read_replica(REPLICAS[0], path, block), data[:size]
        stamp = decode_stamp(new, path, block)
        flipped = new[:300] + bytes([new[300] ^ 1]) + new[301:]
        status, expected_stamp, found, replicas = {
            "lost_write": ("OK", stamp, old, REPLICAS),
            "unknown_write_zeroes": ("UNKNOWN", PREFILL, bytes(size), REPLICAS),
            "unknown_write_tears": ("UNKNOWN", PREFILL, new[:512] + old[512:], REPLICAS),
            "refused_write_applied": ("REFUSED", PREFILL, new, REPLICAS),
            "replica_skipped": ("OK", stamp, old, REPLICAS[1:2]),
            "flipped_byte": ("OK", stamp, flipped, REPLICAS[2:]),
        }[defect]
        if status != "REFUSED":
            self.write_replicas(path, block, data)
        self.write_replicas(path, block, found, replicas)
        self._record_injection(defect, path, block, expected_stamp, found, replicas)
        return status
