"""The judge service and saved histories: `python -m benchmarks.history [CASE]... [--json]`.

* `files`: `export`, `check` and `explain` as whole processes, on a saved run of the standard mix.
* `growth`: block writes and their reads, uniform over a prefilled 2 PiB, through real journal and
  judge processes. No store is involved: the records are generated, and only they are real bytes.
"""

import argparse
import asyncio
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from stamphunt.journal.settings import Settings
from stamphunt.judge import protocol
from stamphunt.model.content import PREFILL_STAMP, make_stamp
from stamphunt.model.histogram import get_percentile_ms
from stamphunt.model.layout import FILE_SHIFT, split_address
from stamphunt.model.records import RECORD_DTYPE, RecordKind
from stamphunt.model.scenario import CheckerSettings, Scenario, WorkloadSettings
from stamphunt.transport.method import RpcError
from tests.support.archives import save_history
from tests.support.history_cluster import (
    WINDOW_WRITES,
    HistoryCluster,
    draw_addresses,
    generate_load,
)

STEP_COUNT = 10
BATCH_WINDOWS = 8
MAX_UNJUDGED_RECORDS = 1 << 18
PREFILL_EXTENT_BYTES = 4 << 30
GOALS = {"check_operations_per_second": 325_000, "block_state_p99_ms": 5, "judge_lag_p99_ms": 1000}


class Load:
    """Appends a legal history, and remembers some of its writes to check answers against."""

    def __init__(self, cluster, is_skewed):
        self._cluster = cluster
        self._is_skewed = is_skewed
        self._random = np.random.default_rng(1)
        self.window_count = 0  # per shard
        self.samples = []  # address, stamp

    @property
    def write_count(self):
        return self.window_count * WINDOW_WRITES * len(self._cluster.indexes)

    async def extend(self, write_count):
        await self.append_batches(self.generate_batches(write_count))

    def generate_batches(self, write_count):
        """Yield one batch for each shard at a time, until there are `write_count` writes."""
        layout, count = self._cluster.spec.layout, BATCH_WINDOWS * WINDOW_WRITES
        while self.write_count < write_count:
            yield [
                generate_load(
                    draw_addresses(self._random, layout, shard, count, self._is_skewed),
                    self.window_count,
                )
                for shard in self._cluster.indexes
            ]
            self.window_count += BATCH_WINDOWS

    async def append_batches(self, batches, writes_per_second=None):
        due_at, samples = time.monotonic(), []
        for batch in batches:
            samples += await asyncio.gather(
                *map(self._append_records, self._cluster.indexes, batch)
            )
            if writes_per_second:
                due_at += len(batch) * BATCH_WINDOWS * WINDOW_WRITES / writes_per_second
                await asyncio.sleep(due_at - time.monotonic())
        await self._cluster.history.wait_for_judges()
        self.samples += samples

    def draw_sample(self):
        return self.samples[self._random.integers(len(self.samples))]

    async def _append_records(self, shard, records):
        position = await self._cluster.journal.append(shard, records)
        get_status = self._cluster.history.get_status
        while (await get_status(shard)).log_position < position - MAX_UNJUDGED_RECORDS:
            await asyncio.sleep(0.01)
        return int(records["address"][0]), int(records["operation"][0])


def run_command(*arguments, stdout=subprocess.PIPE):
    """Return the seconds and the output of a whole `stamphunt` process."""
    started_at = time.monotonic()
    command = [sys.executable, "-m", "stamphunt", *map(str, arguments)]
    output = subprocess.run(command, stdout=stdout, check=True).stdout
    return time.monotonic() - started_at, output


def measure_seconds(function):
    started_at = time.monotonic()
    function()
    return time.monotonic() - started_at


def get_directory_bytes(directory, pattern="**/*"):
    """Count each hard-linked file once."""
    sizes = {}
    for path in directory.glob(pattern):
        try:
            status = path.stat()
        except FileNotFoundError:
            continue
        sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


async def measure_files(directory, operation_count, repeat_count):
    scenario = Scenario(workload=WorkloadSettings(file_size=1 << 30))
    async with HistoryCluster(directory, scenario, settings=Settings()) as cluster:
        load = Load(cluster, is_skewed=True)
        await load.extend(operation_count // 2)
        run = cluster.create_run_directory()
        assert await save_history(cluster.context, cluster.history, cluster.journal, run)
    operation_count = 2 * load.write_count
    path, small_path = directory / "history.jsonl", directory / "small.jsonl"
    file_index, block = split_address(load.draw_sample()[0])

    def export_run():
        with path.open("wb") as stream:
            return run_command("export", run, stdout=stream)[0]

    def check_history(source, expected_count):
        seconds, output = run_command("check", source, "--json")
        result = json.loads(output)
        assert (result["verdict"], result["operation_count"]) == ("pass", expected_count)
        return seconds

    def read_file(decode):
        with path.open("rb") as stream:
            while data := stream.read(1 << 20) + stream.readline():
                decode(data)

    export_run()  # compiles the kernels if necessary
    with path.open("rb") as stream:
        small_path.write_bytes(b"".join(next(stream) for _ in range(4 * WINDOW_WRITES)))
    check_history(small_path, 2 * WINDOW_WRITES)
    rates = {
        "export": export_run,
        "check": lambda: check_history(path, operation_count),
        "check_saved_run": lambda: check_history(run, operation_count),
        "peer_msgspec_parse_only": lambda: measure_seconds(
            lambda: read_file(msgspec.json.Decoder().decode_lines)
        ),
        "limit_read_only": lambda: measure_seconds(lambda: read_file(len)),
    }
    durations = {
        "check_small_file": lambda: check_history(small_path, 2 * WINDOW_WRITES),
        "explain_saved_run": lambda: run_command("explain", run, f"f{file_index}", block)[0],
    }
    rounds = [
        {f"{name}_operations_per_second": round(operation_count / f()) for name, f in rates.items()}
        | {f"{name}_seconds": round(function(), 2) for name, function in durations.items()}
        for _ in range(repeat_count)
    ]
    figures = {name: sorted(item[name] for item in rounds) for name in rounds[0]}
    return {"operations": operation_count, "file_bytes": path.stat().st_size} | figures


async def append_prefill(cluster):
    layout = cluster.spec.layout
    extent_blocks = PREFILL_EXTENT_BYTES // layout.block_size
    for file_index in range(layout.file_count):
        starts = file_index << FILE_SHIFT | np.arange(0, layout.file_blocks, extent_blocks)
        records = np.zeros((2, len(starts)), RECORD_DTYPE)
        records["address"], records["content"] = starts, starts + extent_blocks
        records["kind"] = [[RecordKind.PREFILL_INTENT], [RecordKind.PREFILL_ACKNOWLEDGED]]
        await cluster.history.append_control(records.ravel())
    await cluster.history.wait_for_judges()
    states = await cluster.history.get_block_states(starts + 1)
    assert states.stamps.tolist() == [PREFILL_STAMP] * len(starts)


async def measure_queries(cluster, load, appending):
    """Query random earlier writes while `appending` runs. The times include the round trip."""
    state_seconds, explain_seconds = [], []
    while not appending.done():
        address, stamp = load.draw_sample()
        started_at = time.monotonic()
        if len(state_seconds) >= 20 * len(explain_seconds):
            explanation = await cluster.history.explain_block(address)
            explain_seconds.append(time.monotonic() - started_at)
            assert stamp in [make_stamp(op.writer, op.sequence) for op in explanation.operations]
        else:
            states = await cluster.history.get_block_states(np.array([address]))
            state_seconds.append(time.monotonic() - started_at)
            assert states.get_stamps(0) == [stamp]
        await asyncio.sleep(0.002)
    return {
        f"{name}_p{percentile}_ms": round(1000 * np.percentile(seconds, percentile), 2)
        for name, seconds in [("block_state", state_seconds), ("explain", explain_seconds)]
        for percentile in (50, 99)
    }


async def measure_restart(cluster):
    """Kill both processes of node 0, and wait until its judge has caught up. Includes imports."""
    position = (await cluster.history.take_generation())[0]
    cluster.kill_judges(0)
    cluster.kill_nodes(0)
    started_at = time.monotonic()
    cluster.start_nodes(0)
    cluster.start_judges(0)
    while True:
        try:
            await cluster.context.network.call("judge-0", protocol.GET_STATUS, (0, position), 600)
        except RpcError:
            await asyncio.sleep(0.02)
        else:
            return round(time.monotonic() - started_at, 2)


def measure_memory(cluster):
    """Return the largest private memory and resident set of a node, in MiB.

    The resident set includes mapped index files, which the kernel can drop.
    """
    nodes = [
        [
            psutil.Process(group[index].pid).memory_info()
            for group in (cluster.processes, cluster.judges)
        ]
        for index in cluster.indexes
    ]
    return {
        "node_private_mib": max(sum(item.rss - item.shared for item in node) for node in nodes)
        >> 20,
        "node_resident_mib": max(sum(item.rss for item in node) for node in nodes) >> 20,
    }


async def measure_growth(directory, options, report):
    scenario = Scenario(
        checker=CheckerSettings(checkpoint_interval=options.checkpoint_interval),
        workload=WorkloadSettings(file_count=256, file_size=8 << 40, prefill_fraction=1),
    )
    async with HistoryCluster(directory, scenario, settings=Settings()) as cluster:
        history, load = cluster.history, Load(cluster, is_skewed=False)

        async def get_statuses():
            return await asyncio.gather(*map(history.get_status, cluster.indexes))

        await history.wait_for_judges()
        started_at = time.monotonic()
        await append_prefill(cluster)
        report(
            {"prefill_seconds": round(time.monotonic() - started_at, 2)} | measure_memory(cluster)
        )
        for step in range(1, STEP_COUNT + 1):
            started_at, first_count = time.monotonic(), load.write_count
            target = int(options.million_writes * 1e6 * step / STEP_COUNT)
            paced_count = min(options.rate * 5, (target - first_count) // 2)
            await load.extend(target - paced_count)
            rate = (load.write_count - first_count) / (time.monotonic() - started_at)

            before = sum(status.lag_histogram for status in await get_statuses())
            # Generating them during the queries would delay the replies in this process.
            batches = list(load.generate_batches(target))
            appending = asyncio.create_task(load.append_batches(batches, options.rate))
            latencies = await measure_queries(cluster, load, appending)
            await appending
            statuses = await get_statuses()
            assert sum(status.counts.reads_judged for status in statuses) == load.write_count
            for shard in cluster.indexes:
                request = protocol.EventRequest(shard, 0, 0, False, 0.0)
                assert not (await history.call(shard, protocol.GET_EVENTS, request)).events
            lag = sum(status.lag_histogram for status in statuses) - before
            record_count = sum(status.log_position for status in statuses)
            copy_count = len(cluster.indexes) * record_count
            entry_bytes = 0
            for shard in cluster.indexes:
                checkpoint = await history.call(shard, protocol.EXPORT_CHECKPOINT, (shard, 0))
                entry_bytes += sum(item.file.size for item in checkpoint.index_files)
            report(
                {"block_writes": load.write_count, "unthrottled_writes_per_second": round(rate)}
                | measure_memory(cluster)
                | {"judge_lag_p99_ms": get_percentile_ms(lag, 99)}
                | latencies
                | {
                    "journal_bytes_per_record_and_copy": round(
                        get_directory_bytes(directory, "journal-*/**/*") / copy_count, 2
                    ),
                    "judge_bytes_per_record": round(
                        get_directory_bytes(directory, "judge-*/**/*") / record_count, 2
                    ),
                    "operation_index_bytes_per_record": round(entry_bytes / record_count, 2),
                    "restart_seconds": await measure_restart(cluster),
                }
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="files or growth; default: both")
    parser.add_argument("--operations", type=int, default=5_000_000, help="of `files`")
    parser.add_argument("--repeats", type=int, default=3, help="of `files`")
    parser.add_argument("--million-writes", type=float, default=72, help="of `growth`")
    parser.add_argument("--rate", type=int, default=20_000, help="block writes/s during queries")
    parser.add_argument("--checkpoint-interval", type=float, default=2.0, help="in seconds")
    parser.add_argument("--directory", type=Path, help="for the data; default: a temporary one")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.cases) - {"files", "growth"}:
        parser.error(f"unknown case {unknown.pop()!r}")

    def report(figures):
        if options.json:
            print(json.dumps(figures), flush=True)
            return
        for name, value in figures.items():
            print(f"{name:48} {value}" + (f"  (goal {GOALS[name]:,})" if name in GOALS else ""))
        print(flush=True)

    for case in options.cases or ["files", "growth"]:
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            if case == "files":
                report(
                    uvloop.run(measure_files(Path(directory), options.operations, options.repeats))
                )
            else:
                uvloop.run(measure_growth(Path(directory), options, report))


if __name__ == "__main__":
    main()
