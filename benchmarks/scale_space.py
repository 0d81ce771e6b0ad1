"""The cost of a 2 PiB address space: `python -m benchmarks.scale_space [CASE]... [--json]`.

* `sparse`: whole runs on the reference store, at two write volumes and two sizes of the address
  space. The written blocks are real bytes, and the rest of each file is a hole.
* `prefilled`: the final audit and the read-back of a full prefill, after generated writes.
* `written`: the same without a prefill.
* `rechecks`: the recheck queues during 20,000 generated block writes/s, without a prefill.

In the last three, no block is stored or read. Three history nodes, the auditor and all messages are
real. The 400 scanners and 200 read-back processes answer at once, from a table of the writes.
"""

import argparse
import asyncio
import json
import math
import tempfile
import time
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from benchmarks.history import MAX_UNJUDGED_RECORDS, get_directory_bytes, measure_memory
from benchmarks.support.scenarios import STANDARD_MIX, merge_settings, run_scenario
from benchmarks.support.simulated_store import (
    HOST_COUNT,
    PROCESS_NAMES,
    SERVER_COUNT,
    SimulatedStore,
)
from stamphunt.audit.auditor import Auditor
from stamphunt.audit.evidence.investigator import Investigator
from stamphunt.audit.scope import Ranges
from stamphunt.audit.warmup import load_kernels
from stamphunt.coordinator.heal_accounts import HealAccounts
from stamphunt.findings.collector import FindingCollector
from stamphunt.journal.settings import Settings
from stamphunt.judge.protocol import EXPORT_CHECKPOINT
from stamphunt.model.histogram import get_percentile_ms
from stamphunt.model.records import RecordKind, make_control_record
from stamphunt.model.scenario import MIB, AuditSettings, Contract, Scenario, WorkloadSettings
from tests.support.audit import ManualTimeline
from tests.support.history_cluster import (
    WINDOW_WRITES,
    HistoryCluster,
    draw_addresses,
    generate_load,
)
from tests.support.nodes import create_spec

FILE_COUNT = 256
SPARSE_RUNS = [("8TiB", 1000), ("8TiB", 4000), ("8GiB", 4000)]  # file size, block writes/s
CASES = ["sparse", "prefilled", "written", "rechecks"]
HEAL_WINDOW_SECONDS = 5.0
MEASURED_SECONDS = 20
WRITES_PER_SECOND = 20_000
TIB = 1 << 40


def measure_sparse_run(directory, file_size, rate):
    workload = {
        "client_count": 8,
        "file_count": FILE_COUNT,
        "file_size": file_size,
        "prefill_fraction": 0,
        "block_writes_per_second": rate,
        "zipf_exponent": 0,
    }
    settings = {"duration": 20, "audit": {"interval": 0}, "workload": workload}
    verdict = run_scenario(merge_settings(STANDARD_MIX, settings), directory)
    assert verdict["verdict"] == "pass", verdict["reasons"]
    timings = verdict["timings"]
    return {
        "file_size": file_size,
        "block_writes": verdict["counts"]["block_writes_acknowledged"],
        "replica_disk_mib": get_directory_bytes(directory, "nodes/server-*/files/**/*") // MIB,
        "audited_mib": sum(verdict["coverage"]["audited_bytes_by_server"].values()) // MIB,
        "saved_history_mib": round(get_directory_bytes(directory, "history/**/*") / MIB, 1),
        "startup_seconds": timings["startup_seconds"],
        "final_audit_seconds": timings["final_audit_seconds"],
        "checker_cpu_seconds": timings["checker_cpu_seconds"],
    }


class SimulatedRun:
    """Appends writes to the history and to the simulated store, and audits that store."""

    def __init__(self, cluster, store):
        self.cluster, self.store = cluster, store
        self.layout = cluster.spec.layout
        self._random = np.random.default_rng(1)
        self._window_count = 0
        self._reads = []  # each holds the content that a write left

    @property
    def write_count(self):
        return self._window_count * WINDOW_WRITES * len(self.cluster.indexes)

    @asynccontextmanager
    async def start_auditor(self):
        """Yield a new auditor and its ledger of findings."""
        context, history = self.cluster.context, self.cluster.history
        faults = ManualTimeline(HEAL_WINDOW_SECONDS)
        investigator = Investigator(context, history, faults)
        journal = self.cluster.journal
        collector = FindingCollector(context, history, journal, investigator.investigate)
        task = asyncio.create_task(collector.run())
        try:
            auditor = Auditor(context, history, collector, investigator, faults, is_durable=False)
            yield auditor, collector.ledger
        finally:
            task.cancel()

    async def append_prefill(self):
        files = Ranges.from_files(self.layout, self.layout.file_blocks)
        for kind in RecordKind.PREFILL_INTENT, RecordKind.PREFILL_ACKNOWLEDGED:
            ranges = zip(files.starts.tolist(), files.ends.tolist(), strict=True)
            records = [make_control_record(kind, start, end) for start, end in ranges]
            await self.cluster.history.append_control(np.concatenate(records))

    async def append_writes(self, total_count, writes_per_second=math.inf):
        cluster, started_at, first_count = self.cluster, time.monotonic(), self.write_count
        window_count = 8 if writes_per_second == math.inf else 1
        applied_at = started_at

        async def append_batch(shard):
            count = window_count * WINDOW_WRITES
            addresses = draw_addresses(self._random, self.layout, shard, count, is_skewed=False)
            records = generate_load(addresses, self._window_count)
            position = await cluster.journal.append(shard, records)
            self._reads.append(records[records["kind"] == RecordKind.READ_RESULT])
            if writes_per_second == math.inf:
                await cluster.history.get_status(shard, position - MAX_UNJUDGED_RECORDS)

        while self.write_count < total_count:
            await asyncio.gather(*map(append_batch, cluster.indexes))
            self._window_count += window_count
            if time.monotonic() > applied_at + 1 or self.write_count >= total_count:
                reads, self._reads, applied_at = np.concatenate(self._reads), [], time.monotonic()
                self.store.apply_writes(reads["address"], reads["content"])
            due_at = started_at + (self.write_count - first_count) / writes_per_second
            await asyncio.sleep(due_at - time.monotonic())

    def get_judge_cpu_seconds(self):
        """Return the mean of the judges."""
        processes = [psutil.Process(judge.pid) for judge in self.cluster.judges.values()]
        return sum(sum(process.cpu_times()[:2]) for process in processes) / len(processes)

    async def measure_index_bytes(self):
        call, shards = self.cluster.history.call, self.cluster.indexes
        checkpoints = [await call(shard, EXPORT_CHECKPOINT, (shard, 0)) for shard in shards]
        return sum(file.size for item in checkpoints for _, file in item.judge_files)


@asynccontextmanager
async def start_simulated_run(directory, space_tib, prefill_fraction):
    workload = WorkloadSettings(
        client_count=HOST_COUNT,
        host_count=HOST_COUNT,
        file_count=FILE_COUNT,
        file_size=space_tib * TIB // FILE_COUNT,
        prefill_fraction=prefill_fraction,
    )
    audit = AuditSettings(scrub_rate=0, final_timeout=600.0)
    scenario = Scenario(workload=workload, audit=audit)
    contract = Contract(heal_window=HEAL_WINDOW_SECONDS, late_write_window=HEAL_WINDOW_SECONDS)
    cluster = HistoryCluster(directory, scenario, settings=Settings())
    names = [*list(cluster.spec.endpoints)[1:], *PROCESS_NAMES]
    cluster.spec = create_spec(names, scenario, contract, SERVER_COUNT)
    (directory / "cluster.json").write_bytes(msgspec.json.encode([cluster.spec, Settings(), False]))
    store = SimulatedStore(cluster.spec, directory)
    load_kernels()
    async with cluster, store.serve():
        await cluster.history.wait_for_judges()
        yield SimulatedRun(cluster, store)


async def measure_final_audit(run):
    """One replica lacks one write, which must be the only new finding."""
    lost = run.store.get_blocks(len(run.store.lost_blocks))[0][-1:].tolist()
    run.store.lost_blocks += [(f"scanner-{len(run.store.lost_blocks)}", item) for item in lost]
    await run.cluster.history.wait_for_judges()
    async with run.start_auditor() as (auditor, ledger):
        judge_seconds, thread_seconds = run.get_judge_cpu_seconds(), time.thread_time()
        await auditor.run_final(is_settled=True)
        judge_seconds = run.get_judge_cpu_seconds() - judge_seconds
        thread_seconds = time.thread_time() - thread_seconds
    progress, layout = auditor.get_progress(), run.layout
    assert progress.is_complete and not progress.pending_reasons, progress.pending_reasons
    assert {item.address for item in ledger.findings} == {item[1] for item in run.store.lost_blocks}
    written_count = sum(len(run.store.get_blocks(index)[0]) for index in range(SERVER_COUNT))
    assert progress.blocks_read_back == (layout.file_count * layout.prefill_blocks or written_count)
    space_tib = layout.file_count * layout.file_size / TIB
    return {
        "written_blocks": written_count,
        "block_index_bytes": await run.measure_index_bytes(),
        "node_private_mib": measure_memory(run.cluster)["node_private_mib"],
        "cpu_seconds_per_judge": round(judge_seconds, 1),
        "coordinator_cpu_seconds": round(thread_seconds, 1),
        "judge_cpu_ms_per_tib": round(1000 * judge_seconds / space_tib, 1),
        "coordinator_cpu_ms_per_tib": round(1000 * thread_seconds / space_tib, 1),
    }


async def measure_load(run, seconds):
    """Return the CPU share of one judge, and the judge lag p99 in milliseconds."""

    async def get_lag_histogram():
        statuses = await asyncio.gather(*map(run.cluster.history.get_status, run.cluster.indexes))
        return sum(status.lag_histogram for status in statuses)

    histogram = await get_lag_histogram()
    started_at, judge_seconds = time.monotonic(), run.get_judge_cpu_seconds()
    await run.append_writes(run.write_count + seconds * WRITES_PER_SECOND, WRITES_PER_SECOND)
    share = (run.get_judge_cpu_seconds() - judge_seconds) / (time.monotonic() - started_at)
    return round(share, 3), round(get_percentile_ms(await get_lag_histogram() - histogram, 99), 1)


async def measure_rechecks(run):
    await run.cluster.history.wait_for_judges()
    idle_share, idle_lag = await measure_load(run, 5)
    async with run.start_auditor() as (auditor, ledger):
        cluster = run.cluster
        await HealAccounts(cluster.context, cluster.journal, cluster.history).begin_period()
        rechecks = asyncio.create_task(auditor.follow_heals())
        await measure_load(run, HEAL_WINDOW_SECONDS)
        audited_bytes = sum(auditor.get_progress().audited_bytes_by_server.values())
        share, lag = await measure_load(run, MEASURED_SECONDS)
        audited_bytes = sum(auditor.get_progress().audited_bytes_by_server.values()) - audited_bytes
        rechecks.cancel()
    assert not ledger.count
    block_count = audited_bytes // (3 * run.layout.block_size)
    judge_seconds = (share - idle_share) * MEASURED_SECONDS * len(run.cluster.judges)
    return {
        "block_writes": run.write_count,
        "audited_blocks": block_count,
        "judge_cores_without_rechecks": idle_share,
        "judge_cores_with_rechecks": share,
        "judge_us_per_audited_block": round(1e6 * judge_seconds / block_count, 2),
        "lag_p99_ms_without_rechecks": idle_lag,
        "lag_p99_ms_with_rechecks": lag,
    }


async def measure_simulated(directory, case, options, report):
    is_prefilled = case == "prefilled"
    async with start_simulated_run(directory, options.space_tib, int(is_prefilled)) as run:
        if is_prefilled:
            await run.append_prefill()
        for write_count in options.writes:
            await run.append_writes(write_count)
            report(await (measure_rechecks if case == "rechecks" else measure_final_audit)(run))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--writes", type=int, nargs="+", default=[10_000_000])
    parser.add_argument("--space-tib", type=int, default=2048, help="not for sparse")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"unknown case {unknown.pop()!r}")

    def report(figures):
        lines = (f"{name:30} {value}" for name, value in figures.items())
        print(json.dumps(figures) if options.json else "\n".join(lines) + "\n", flush=True)

    cases = options.cases or CASES
    for file_size, rate in SPARSE_RUNS if "sparse" in cases else []:
        with tempfile.TemporaryDirectory() as directory:
            report(measure_sparse_run(Path(directory, "run"), file_size, rate))
    for case in [case for case in cases if case != "sparse"]:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(measure_simulated(Path(directory), case, options, report))


if __name__ == "__main__":
    main()
