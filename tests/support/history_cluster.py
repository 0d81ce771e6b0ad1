"""Journal and judge processes, and histories for them. Running this module starts a judge."""

import asyncio
import gc
import logging
import signal
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import uvloop
from msgspec import json

from stamphunt.audit.expected.service import serve_expected_trees
from stamphunt.audit.observer.service import ObserverService
from stamphunt.audit.worker.service import AuditWorker
from stamphunt.clock.reference import run_reference_clock
from stamphunt.journal.client import JournalClient
from stamphunt.judge import warmup
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.protocol import PING
from stamphunt.judge.service import JudgeService
from stamphunt.model.content import make_stamp, split_stamp
from stamphunt.model.layout import FILE_SHIFT
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RECORD_DTYPE, RecordKind, encode_payload
from stamphunt.model.scenario import CheckerSettings, Scenario
from stamphunt.model.verdict import Verdict
from stamphunt.stamp.blocks import identify_bytes
from tests.support.journal_cluster import (
    REPOSITORY,
    SMALL_SETTINGS,
    JournalCluster,
    load_cluster_file,
)
from tests.support.nodes import create_context, create_spec, wait_until

NODE_COUNT = 3
WINDOW_WRITES = 250
WRITER_GROUP_COUNT = 20
FIRST_LOAD_WRITER = 100


class HistoryCluster(JournalCluster):
    """An async context manager. Judges and journals have separate data directories."""

    def __init__(self, directory, scenario=None, contract=None, settings=SMALL_SETTINGS):
        super().__init__(directory, NODE_COUNT)
        kinds = "journal", "judge", "clock"
        names = [f"{kind}-{index}" for kind in kinds for index in self.indexes]
        scenario = scenario or Scenario(checker=CheckerSettings(checkpoint_interval=0.2))
        self.spec = create_spec(names, scenario, contract)
        self.judges = {}
        (directory / "cluster.json").write_bytes(json.encode([self.spec, settings, False]))

    async def __aenter__(self):
        warmup.load_kernels()  # so that the judges do not all compile
        await super().__aenter__()
        self.start_judges(*self.indexes)
        self.journal = JournalClient(self.context)
        self.history = HistoryClient(self.context, self.journal)
        # A client that finds a shard's own judge absent uses another one for some seconds.
        await wait_until(self.are_judges_listening)
        return self

    async def __aexit__(self, *_):
        self.journal.close()
        try:
            self.kill_judges(*self.judges)
        finally:
            await super().__aexit__()

    def start_judges(self, *indexes):
        for index in indexes:
            command = [sys.executable, "-m", __name__, str(self.directory), f"judge-{index}"]
            self.judges[index] = subprocess.Popen(command, cwd=REPOSITORY)

    async def are_judges_listening(self):
        pings = (self.context.network.call(f"judge-{i}", PING, None, 5) for i in self.judges)
        return not any(await asyncio.gather(*pings, return_exceptions=True))

    def kill_judges(self, *indexes):
        processes = [self.judges.pop(index) for index in indexes]
        for process in processes:
            process.kill()
        assert all(process.wait() == -signal.SIGKILL for process in processes), "a judge crashed"

    def read_judge_log(self, index):
        return (self.directory / f"judge-{index}.log").read_text()

    async def commit(self, recorder):
        """Append what `recorder` has collected, and wait for the judges."""
        appends, recorder.appends = recorder.appends, []
        await asyncio.gather(*(self.journal.append(*item) for item in appends))
        return await self.history.wait_for_judges()

    def create_run_directory(self, verdict="pass"):
        """Return a directory with the files that a run writes besides its history."""
        directory = self.directory / "run"
        directory.mkdir(exist_ok=True)
        (directory / "run.json").write_bytes(json.encode(self.spec))
        content = Verdict(
            verdict=verdict,
            reasons=["a reason"],
            phase="done",
            heal_window_seconds=1,
            run_id=f"{self.spec.layout.run_id:016x}",
            seed=1,
        )
        (directory / "verdict.json").write_bytes(json.encode(content))
        return directory


class Recorder:
    """Numbers operations and records as clients do. `appends` holds (shard, records)."""

    def __init__(self, layout):
        self.layout = layout
        self.appends = []
        self._sequences = Counter()
        self._numbers = Counter()

    def add_record(self, kind, address, operation, content=0, count=1, data=None):
        shard = self.layout.get_shard(address)
        key = split_stamp(operation)[0], shard
        self._numbers[key] += 1
        if data is not None:
            content = identify_bytes(self.layout, address, data)
        flags = 0 if data is None else FLAG_HAS_PAYLOAD
        row = address, content, operation, self._numbers[key], count, kind, flags
        parts = [np.array([row], RECORD_DTYPE), *([encode_payload(data)] if flags else [])]
        self.appends.append((shard, np.concatenate(parts, dtype=RECORD_DTYPE)))

    def add_control(self, records):
        self.appends += [(shard, records) for shard in range(self.layout.shard_count)]

    def begin_operation(self, kind, address, count=1, writer=2):
        self._sequences[writer] += 1
        operation = make_stamp(writer, self._sequences[writer])
        self.add_record(kind, address, operation, count=count)
        return operation

    def add_write(self, address, outcome=RecordKind.WRITE_ACKNOWLEDGED, count=1, writer=2):
        stamp = self.begin_operation(RecordKind.WRITE_INTENT, address, count, writer)
        if outcome is not None:
            self.add_record(outcome, address, stamp, count=count)
        return stamp

    def add_read(self, address, content=0, count=1, data=None, writer=3):
        operation = self.begin_operation(RecordKind.READ_BEGIN, address, count, writer)
        self.add_record(RecordKind.READ_RESULT, address, operation, content, count, data)
        return operation


def draw_addresses(random, layout, shard, count, is_skewed):
    """Draw blocks of one shard, uniformly or with Zipf exponent 0.99."""
    row_blocks = layout.region_blocks * layout.shard_count
    file_blocks = layout.file_blocks // row_blocks * layout.region_blocks
    total = layout.file_count * file_blocks
    if is_skewed:
        ranks = ((1 + random.random(count) * (total**0.01 - 1)) ** 100).astype(np.uint64)
        indexes = (ranks * np.uint64(0x9E3779B97F4A7C15) % np.uint64(total)).astype(np.int64)
    else:
        indexes = random.integers(total, size=count)
    files, blocks = np.divmod(indexes, file_blocks)
    rows, offsets = np.divmod(blocks, layout.region_blocks)
    regions = (shard - files) % layout.shard_count
    return files << FILE_SHIFT | rows * row_blocks + regions * layout.region_blocks + offsets


def generate_load(addresses, first_window):
    """Return a legal history of 5,000 writers for one shard, four records per address.

    In each window, WINDOW_WRITES concurrent writes precede concurrent reads of their blocks.
    """
    addresses = addresses.reshape(-1, WINDOW_WRITES)
    turns, groups = np.divmod(first_window + np.arange(len(addresses))[:, None], WRITER_GROUP_COUNT)
    stamps = make_stamp(
        FIRST_LOAD_WRITER + groups * WINDOW_WRITES + np.arange(WINDOW_WRITES), 2 * turns + 1
    )
    # Of the concurrent writes of one block, the first in sorted order wins.
    order = np.argsort(addresses, axis=1)
    read_addresses = np.take_along_axis(addresses, order, axis=1)
    is_first = np.diff(read_addresses, axis=1, prepend=-1) != 0
    winners = np.maximum.accumulate(np.where(is_first, np.arange(WINDOW_WRITES), 0), axis=1)
    records = np.zeros((len(addresses), 4, WINDOW_WRITES), RECORD_DTYPE)
    records["address"] = np.stack([addresses, addresses, read_addresses, read_addresses], axis=1)
    records["operation"] = np.stack([stamps, stamps, stamps + 1, stamps + 1], axis=1)
    records["content"][:, 3] = np.take_along_axis(np.take_along_axis(stamps, order, 1), winners, 1)
    records["number"] = (4 * turns + np.arange(1, 5))[:, :, None]
    records["count"] = 1
    records["kind"] = np.array(
        [
            [RecordKind.WRITE_INTENT],
            [RecordKind.WRITE_ACKNOWLEDGED],
            [RecordKind.READ_BEGIN],
            [RecordKind.READ_RESULT],
        ]
    )
    return records.ravel()


async def run_judge(directory, name):
    logging.basicConfig(filename=directory / f"{name}.log", level=logging.INFO)
    warmup.load_kernels()
    gc.freeze()  # as the fork server of a run does
    context = create_context(load_cluster_file(directory)[0], name, directory)
    service = JudgeService(context)
    serve_expected_trees(context, service)
    AuditWorker(context)
    observers = ObserverService(context, service)
    context.network.listen(name)
    # The clock shares this process, so that every fault of a judge also hits it.
    asyncio.get_running_loop().call_soon(context.network.listen, f"clock-{context.index}")
    await asyncio.gather(service.run(), observers.run(), run_reference_clock(context))


if __name__ == "__main__":
    uvloop.run(run_judge(Path(sys.argv[1]), sys.argv[2]))
