"""The rate of journal and judges on separate machines.

Run `python -m benchmarks.journal_cluster CLUSTER MACHINE --nodes N --label LABEL` on every machine
of the cluster file and with the name `coordinator`, in any order. They meet in the cluster's etcd,
so each measurement needs a new label. The first N machines with the role `checker` are history
nodes, those with the role `client` generate records, and `coordinator` prints one JSON line.

The records are a legal history of the standard mix over a sparse 2 PiB. No store is involved.
"""

import argparse
import asyncio
import hashlib
import json
import logging
import multiprocessing
import os
import shutil
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
import uvloop

from stamphunt.clock.reference import run_reference_clock
from stamphunt.deployment.cluster_file import COORDINATOR_MACHINE, load_cluster
from stamphunt.deployment.machine import MachineRun, open_etcd
from stamphunt.journal.catalog import Catalog
from stamphunt.journal.client import JournalClient
from stamphunt.journal.node import run_journal
from stamphunt.judge import protocol, warmup
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.service import JudgeService
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.content import make_stamp
from stamphunt.model.histogram import create_histogram, get_bucket, get_percentile_ms
from stamphunt.model.layout import Layout
from stamphunt.model.run import Endpoint, RunSpec
from stamphunt.model.scenario import CheckerSettings, Contract, Scenario
from stamphunt.runtime.disk import Disk
from stamphunt.transport.method import RpcError
from tests.support.history_cluster import (
    WINDOW_WRITES,
    WRITER_GROUP_COUNT,
    draw_addresses,
    generate_load,
)

WARMUP_SECONDS = 3.0
POLL_SECONDS = 0.2
RECORDS_PER_WRITE = 4  # intent, outcome, and the two records of one read
MAX_UNJUDGED_RECORDS = 1 << 19
APPENDS_PER_LAG_CHECK = 8


class Measurement:
    """One machine's view of a measurement. Every machine derives the same RunSpec."""

    def __init__(self, options):
        self.options = options
        self.cluster = cluster = load_cluster(options.cluster)
        machines = cluster.get_machines()
        nodes = [item for item in machines if "checker" in item.roles][: options.nodes]
        self.node_names = [item.name for item in nodes]
        self.generator_names = [item.name for item in machines if "client" in item.roles]
        if len(nodes) < options.nodes or not self.generator_names:
            raise SystemExit(f"{options.cluster} needs {options.nodes} history nodes and a client")
        if set(self.node_names) & set(self.generator_names):
            raise SystemExit("a machine with the role checker must not have the role client")
        digest = hashlib.sha256(f"{options.nodes}/{options.label}".encode()).digest()
        run_id = int.from_bytes(digest[:8]) >> 1
        spec = RunSpec(
            scenario=Scenario(checker=CheckerSettings(node_count=options.nodes)),
            layout=Layout(run_id, 4096, 256, 1 << 31, 0, 1 << 14, options.nodes),
            contract=Contract(consistency="linearizable", heal_window=1, late_write_window=1),
            server_names=[],
            endpoints={
                f"{kind}-{index}": Endpoint(item.address, item.port + offset)
                for index, item in enumerate(nodes)
                for kind, offset in [("journal", 2), ("judge", 4), ("clock", 6)]
            },
        )
        self.run = MachineRun(
            spec=spec,
            index=[item.name for item in machines].index(options.machine),
            directory=Path(cluster.data_directory, f"journal-{run_id:016x}-{options.machine}"),
            credentials=cluster.load_credentials(),
            cluster=cluster,
        )
        self.shards = range(options.nodes)

    def create_context(self, name):
        return self.run.create_context(name, Disk(self.run.directory, False), None)

    def execute_role(self, run_role):
        async def run_with_timeout():
            with closing(open_etcd(self.cluster, f"{self.run.spec.layout.run_id:016x}/")) as store:
                self._store = store
                async with asyncio.timeout(self.options.timeout):
                    if await retry_until_available(lambda: store.get_prefix("benchmark/start")):
                        raise SystemExit(f"--label {self.options.label} has been used already")
                    await run_role(self)

        self.run.directory.mkdir(parents=True, exist_ok=True)
        try:
            uvloop.run(run_with_timeout())
        finally:
            shutil.rmtree(self.run.directory)

    async def publish_value(self, topic, value=None):
        key = f"benchmark/{topic}/{self.options.machine}"
        await retry_until_available(lambda: self._store.put(key, json.dumps(value).encode()))

    async def wait_for_values(self, topic, count=1):
        while True:
            entries = await retry_until_available(
                lambda: self._store.get_prefix(f"benchmark/{topic}/")
            )
            if len(entries) >= count:
                return [json.loads(entry.value) for entry in entries.values()]
            await asyncio.sleep(POLL_SECONDS)

    async def measure_cores(self, pids):
        """Return the cores that each process uses during the measured interval."""

        def get_cpu_seconds():
            return np.array([sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids])

        await asyncio.sleep(WARMUP_SECONDS)
        before = get_cpu_seconds()
        await asyncio.sleep(self.options.seconds)
        return ((get_cpu_seconds() - before) / self.options.seconds).tolist()


def serve_process(options, name):
    async def serve():
        context = Measurement(options).create_context(name)
        asyncio.get_running_loop().call_soon(context.network.listen, name)
        match name.partition("-")[0]:
            case "judge":
                warmup.load_kernels()
                await JudgeService(context).run()
            case "clock":
                await run_reference_clock(context)
            case "journal":
                await run_journal(context)

    logging.basicConfig(level=logging.WARNING, format=f"{name}: %(message)s")
    uvloop.run(serve())


async def run_history_node(measurement):
    options = measurement.options
    index = measurement.node_names.index(options.machine)
    processes = [
        multiprocessing.get_context("spawn").Process(
            target=serve_process, args=(options, f"{kind}-{index}")
        )
        for kind in ("journal", "judge", "clock")
    ]
    for process in processes:
        process.start()
    try:
        await measurement.publish_value("ready")
        await measurement.wait_for_values("start")
        cores = await measurement.measure_cores([process.pid for process in processes[:2]])
        await measurement.publish_value("node", cores)
        await measurement.wait_for_values("done")
    finally:
        for process in processes:
            process.kill()
            process.join()


async def run_generator(measurement):
    options, layout = measurement.options, measurement.run.spec.layout
    index = measurement.generator_names.index(options.machine)
    context = measurement.create_context(f"relay-{index}")
    journal = JournalClient(context)
    history = HistoryClient(context, journal)
    random = np.random.default_rng(index)
    writer_offset = make_stamp(index * WINDOW_WRITES, 0)
    append_counts = [0 for _ in measurement.shards]
    waits = create_histogram()

    async def append_records(shard, measure_from):
        """An append is contiguous in the log, so generators may share blocks."""
        while time.monotonic() < measure_from + options.seconds + 1:
            addresses = draw_addresses(random, layout, shard, WINDOW_WRITES, is_skewed=True)
            records = generate_load(addresses, append_counts[shard] * WRITER_GROUP_COUNT)
            records["operation"] += writer_offset
            records["content"][-WINDOW_WRITES:] += writer_offset
            append_counts[shard] += 1
            is_lag_check_due = append_counts[shard] % APPENDS_PER_LAG_CHECK == 0
            sent_at = time.monotonic()
            position = await journal.append(shard, records)
            waits[get_bucket(time.monotonic() - sent_at)] += sent_at >= measure_from
            if is_lag_check_due:
                await history.get_status(shard, position - MAX_UNJUDGED_RECORDS)

    await measurement.wait_for_values("balanced")
    await asyncio.gather(*(journal.read(shard, 0, 0) for shard in measurement.shards))
    await asyncio.gather(*map(history.get_status, measurement.shards))
    await measurement.publish_value("ready")
    await measurement.wait_for_values("start")
    task_count = -(-options.window // len(measurement.generator_names))
    measure_from = time.monotonic() + WARMUP_SECONDS
    (cores,), *_ = await asyncio.gather(
        measurement.measure_cores([os.getpid()]),
        *(append_records(shard, measure_from) for shard in [*measurement.shards] * task_count),
    )
    result = {"writes": sum(append_counts) * WINDOW_WRITES, "waits": waits.tolist(), "cores": cores}
    await measurement.publish_value("generator", result)
    journal.close()


async def wait_until_balanced(context, shards):
    """Wait until node N leads shard N with three members."""
    for shard in shards:
        while True:
            head, _, _ = await retry_until_available(Catalog(context.metadata, shard).load_state)
            if head and len(head.open.members) == 3 and head.open.members[0].node == shard:
                break
            await asyncio.sleep(POLL_SECONDS)


async def run_coordinator(measurement):
    context = measurement.create_context("coordinator-0")
    journal = JournalClient(context)
    try:
        print(json.dumps(await measure_rate(measurement, context, HistoryClient(context, journal))))
    finally:
        journal.close()
        await measurement.publish_value("done")


async def measure_rate(measurement, context, history):
    options, shards = measurement.options, measurement.shards
    generator_count = len(measurement.generator_names)

    async def get_statuses():
        return await asyncio.gather(*map(history.get_status, shards))

    await wait_until_balanced(context, shards)
    for shard in shards:  # so that no client fails over from a judge that is still starting
        while await is_judge_starting(context, shard):
            await asyncio.sleep(POLL_SECONDS)
    await measurement.publish_value("balanced")
    await measurement.wait_for_values("ready", options.nodes + generator_count)
    await measurement.publish_value("start")
    await asyncio.sleep(WARMUP_SECONDS)
    first, started_at = await get_statuses(), time.monotonic()
    await asyncio.sleep(options.seconds)
    last, seconds = await get_statuses(), time.monotonic() - started_at

    def get_increase(field):
        return sum(getattr(item, field) for item in last) - sum(
            getattr(item, field) for item in first
        )

    generators = await measurement.wait_for_values("generator", generator_count)
    journal_cores, judge_cores = np.mean(await measurement.wait_for_values("node", len(shards)), 0)
    await history.wait_for_judges()
    statuses = await get_statuses()
    write_count = sum(item["writes"] for item in generators)
    assert sum(status.counts.reads_judged for status in statuses) == write_count
    assert not any(status.history_lost for status in statuses)
    for shard in shards:
        request = protocol.EventRequest(shard, 0, 0, False, 0.0)
        assert not (await history.call(shard, protocol.GET_EVENTS, request)).events
    waits = np.sum([item["waits"] for item in generators], axis=0)
    return {
        "label": options.label,
        "nodes": options.nodes,
        "generators": generator_count,
        "block_writes_per_second": round(get_increase("position") / seconds / RECORDS_PER_WRITE),
        "records_per_second": round(get_increase("position") / seconds),  # durable and judged
        "wait_p50_ms": get_percentile_ms(waits, 50),
        "wait_p99_ms": get_percentile_ms(waits, 99),
        "judge_lag_p99_ms": get_percentile_ms(get_increase("lag_histogram"), 99),
        "journal_cores_per_node": round(journal_cores, 2),
        "judge_cores_per_node": round(judge_cores, 2),
        "busiest_generator_cores": round(max(item["cores"] for item in generators), 2),
        "reads_checked": write_count,
        "violations": 0,
    }


async def is_judge_starting(context, shard):
    try:
        await context.network.call(f"judge-{shard}", protocol.GET_STATUS, (shard, 0), 5)
    except RpcError:
        return True
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("machine")
    parser.add_argument("--nodes", type=int, required=True, help="history nodes to use")
    parser.add_argument("--label", required=True)
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument(
        "--window", type=int, default=32, help="appends of 1,000 records in flight per shard"
    )
    parser.add_argument("--timeout", type=float, default=240.0, help="for everything, in seconds")
    measurement = Measurement(options := parser.parse_args())
    if options.machine == COORDINATOR_MACHINE:
        measurement.execute_role(run_coordinator)
    elif options.machine in measurement.node_names:
        measurement.execute_role(run_history_node)
    elif options.machine in measurement.generator_names:
        measurement.execute_role(run_generator)


if __name__ == "__main__":
    main()
