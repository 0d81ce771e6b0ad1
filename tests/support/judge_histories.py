"""Build journal records for the judge, by hand or at random."""

import random
from collections import Counter, defaultdict

import numpy as np

from stamphunt.judge.judge import Judge
from stamphunt.judge.results import Violation
from stamphunt.judge.rule import heap as h
from stamphunt.model.content import SEQUENCE_BITS, make_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import (
    FLAG_HAS_PAYLOAD,
    RECORD_DTYPE,
    RecordKind,
    encode_payload,
)
from stamphunt.stamp.blocks import identify_bytes

LAYOUT = Layout(
    run_id=77,
    block_size=1024,
    file_count=256,
    file_blocks=1 << 33,
    prefill_blocks=0,
    region_blocks=1 << 14,
    shard_count=1,
)
MODELS = ["regular", "linearizable"]


class History:
    """`rows` are tuples in the order of RECORD_DTYPE, and a row's index is its position."""

    def __init__(self):
        self.rows = []
        self.ranges = {}
        self._numbers = Counter()
        self._sequences = Counter()

    def begin(self, kind, address=0, count=1, writer=2):
        self._sequences[writer] += 1
        operation = make_stamp(writer, self._sequences[writer])
        self.ranges[operation] = address, count
        self.append(kind, operation)
        return operation

    def append(self, kind, operation, content=0, blocks=None, flags=0):
        writer = operation >> SEQUENCE_BITS
        self._numbers[writer] += 1
        address, count = blocks or self.ranges[operation]
        self.rows.append((address, content, operation, self._numbers[writer], count, kind, flags))

    def append_control(self, kind, content=0, address=0, payload=None):
        self.rows.append((address, content, 0, 0, 0, kind, 0))
        if payload is not None:
            self.rows += encode_payload(payload).tolist()

    def write(self, *outcomes, **options):
        stamp = self.begin(RecordKind.WRITE_INTENT, **options)
        for outcome in outcomes:
            self.append(outcome, stamp)
        return stamp

    def begin_read(self, **options):
        return self.begin(RecordKind.READ_BEGIN, **{"writer": 3, **options})

    def end_read(self, operation, result, kind=RecordKind.READ_RESULT, has_payload=True):
        """`result` is a content ID, or the bytes of an invalid block."""
        if isinstance(result, int):
            self.append(kind, operation, result)
            return
        content = identify_bytes(LAYOUT, self.ranges[operation][0], result)
        self.append(kind, operation, content, flags=FLAG_HAS_PAYLOAD if has_payload else 0)
        if has_payload:
            self.rows += encode_payload(result).tolist()

    def read(self, result, has_payload=True, **options):
        operation = self.begin_read(**options)
        self.end_read(operation, result, has_payload=has_payload)
        return operation

    def get_records(self):
        return np.array(self.rows, RECORD_DTYPE)

    def judge(self, consistency):
        """Return the judge and its violations."""
        judge = Judge(LAYOUT, consistency, None)
        events = judge.apply(self.get_records())
        return judge, [event for event in events if isinstance(event, Violation)]

    def get_kinds(self, consistency):
        return [violation.kind for violation in self.judge(consistency)[1]]


def get_legal_stamps(judge, address=0):
    return judge.get_block_states(np.array([address])).get_stamps(0)


class RandomHistory(History):
    """Clients that time out, are closed and are fenced. `store` decides the results."""

    def __init__(self, rng: random.Random, store, block_count=1, concurrency=4):
        super().__init__()
        self._rng, self._store = rng, store
        self._block_count, self._concurrency = block_count, concurrency
        self._writers = [2, 3, 4]
        self._reads, self._open_writes, self._unknown_writes, self._fenced_writes = [], [], [], []

    def add_step(self):
        rng, store = self._rng, self._store
        store.advance()
        choice = rng.random()
        has_capacity = len(self._reads) + len(self._open_writes) < self._concurrency
        if choice < 0.42 and has_capacity:
            self._begin_operation(is_write=choice < 0.18)
        elif choice < 0.66 and self._reads:
            self._end_random_read()
        elif choice < 0.86 and self._open_writes:
            stamp = self._pop_random(self._open_writes)
            if rng.random() < 0.35:
                self.append(RecordKind.WRITE_UNKNOWN, stamp)
                self._unknown_writes.append(stamp)
            else:
                self._end_write(stamp)
        elif 0.86 <= choice < 0.94 and self._unknown_writes:
            stamp = self._pop_random(self._unknown_writes)
            store.fence_write(stamp)
            self.append(RecordKind.WRITE_FENCED, stamp)
            self._fenced_writes.append(stamp)
        elif 0.94 <= choice < 0.96 and self._unknown_writes:
            self._end_write(self._pop_random(self._unknown_writes))
        elif 0.96 <= choice < 0.98 and self._fenced_writes:
            self._end_write(self._pop_random(self._fenced_writes))
        elif 0.98 <= choice < 0.99:
            self.append_control(RecordKind.WRITER_CLOSED, rng.choice(self._writers))
        elif choice >= 0.99:
            self._fence_writer(self._pop_random(self._writers))

    def _pop_random(self, items):
        return items.pop(self._rng.randrange(len(items)))

    def _begin_operation(self, is_write):
        address = self._rng.randrange(self._block_count)
        count = min(self._rng.choice([1, 1, 3]), self._block_count - address)
        kind = RecordKind.WRITE_INTENT if is_write else RecordKind.READ_BEGIN
        operation = self.begin(kind, address, count, self._rng.choice(self._writers))
        (self._open_writes if is_write else self._reads).append(operation)
        self._store.begin_operation(operation, is_write, range(address, address + count))

    def _end_write(self, stamp):
        for address, kind in self._store.end_write(stamp):
            self.append(kind, stamp, blocks=(address, 1))

    def _end_random_read(self):
        read = self._pop_random(self._reads)
        results = self._store.end_read(read)
        if self._rng.random() < 0.05:
            self.append(self._rng.choice([RecordKind.READ_FAILED, RecordKind.READ_ABANDONED]), read)
            return
        for address, content in results:
            self.append(RecordKind.READ_RESULT, read, content, blocks=(address, 1))

    def _fence_writer(self, writer):
        for stamps in (self._open_writes, self._unknown_writes):
            for stamp in [stamp for stamp in stamps if stamp >> SEQUENCE_BITS == writer]:
                stamps.remove(stamp)
                self._store.fence_write(stamp)
                self._fenced_writes.append(stamp)
        self.append_control(RecordKind.WRITER_FENCED, writer)
        self._writers.append(max(writer, *self._writers) + 1)


class SimulatedStore:
    """A linearizable store, except that a share of results is a recent stamp or a wrong outcome.

    With `shows_unacknowledged`, a read may return a newer write before it lands. That is regular.
    """

    def __init__(self, rng, error_rate=0.0, shows_unacknowledged=False):
        self._rng, self._error_rate = rng, error_rate
        self._shows_unacknowledged = shows_unacknowledged
        self._contents, self._issued = {}, {}
        self._blocks, self._results = {}, {}
        self._waiting = {}  # (operation, address) -> is_write
        self._shown = set()
        self._last_executed = defaultdict(lambda: -1)  # the largest index in _issued

    def begin_operation(self, operation, is_write, addresses):
        self._blocks[operation] = addresses
        for address in addresses:
            self._waiting[operation, address] = is_write
            if is_write:
                self._issued.setdefault(address, []).append(operation)

    def advance(self):
        for key in list(self._waiting):
            if self._rng.random() < 0.15:
                self._execute(key)

    def fence_write(self, stamp):
        for address in self._blocks[stamp]:
            if (stamp, address) in self._shown:
                self._execute((stamp, address))
            self._waiting.pop((stamp, address), None)

    def end_write(self, stamp):
        outcomes = []
        for address in self._blocks[stamp]:
            key = stamp, address
            if key in self._shown or self._rng.random() < 0.85:
                self._execute(key)
            self._waiting.pop(key, None)
            is_applied = (key in self._results) != (self._rng.random() < self._error_rate / 2)
            kind = RecordKind.WRITE_ACKNOWLEDGED if is_applied else RecordKind.WRITE_REFUSED
            outcomes.append((address, kind))
        return outcomes

    def end_read(self, read):
        results = []
        for address in self._blocks[read]:
            self._execute((read, address))
            content = self._results[read, address]
            if self._rng.random() < self._error_rate:
                content = self._rng.choice([0, *self._issued.get(address, [])][-5:])
            results.append((address, content))
        return results

    def _execute(self, key):
        if key not in self._waiting:
            return
        operation, address = key
        if self._waiting.pop(key):
            # Once it is visible, a write is ordered before every write that begins later.
            index = self._issued[address].index(operation)
            if key not in self._shown or index > self._last_executed[address]:
                self._contents[address] = operation
            self._last_executed[address] = max(index, self._last_executed[address])
            self._results[key] = operation
            return
        result = self._contents.get(address, 0)
        if self._shows_unacknowledged and self._rng.random() < 0.5:
            newer = self._issued.get(address, [])[self._last_executed[address] + 1 :]
            acknowledgeable = [stamp for stamp in newer if (stamp, address) in self._waiting]
            if acknowledgeable:
                result = self._rng.choice(acknowledgeable)
                self._shown.add((result, address))
        self._results[key] = result


def get_writer_sequences(judge):
    """Return the writers that have records, in ascending order, and their last sequences."""
    heap, nodes = judge._state.heap, judge._state.get_writer_nodes()
    nodes = nodes[heap[nodes + h.LAST_SEQUENCE] | heap[nodes + h.LAST_NUMBER] != 0]
    return heap[nodes + h.KEY], heap[nodes + h.LAST_SEQUENCE]
