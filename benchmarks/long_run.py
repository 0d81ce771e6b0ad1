"""What grows with the length of a run: `python -m benchmarks.long_run`.

A whole run against the `memory` adapter, in which history node 0 is killed and node 1 is wiped.
At 10%, 50% and 100% of the writes it measures memory, `explain` and the checkpoints' size. At 10%
and 100% it also stops a judge, just after a checkpoint, until a judge without the shard's files has
caught up under the load. The files have 17 million blocks, which bounds the block index:
`benchmarks.history growth` writes only new ones.

It needs 8 GiB in /dev/shm, and 40 GB in the current directory.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from benchmarks.history import run_command
from benchmarks.support.scenarios import run_scenario
from benchmarks.whole_run import prepare_run
from stamphunt.deployment.queries import locate_live_run, query_run
from stamphunt.journal.blobs import BlobStore
from stamphunt.journal.client import JournalClient
from stamphunt.judge import protocol
from stamphunt.judge.checkpoints import CheckpointLostError, CheckpointReplicator
from stamphunt.judge.client import HistoryClient
from stamphunt.judge.content_store import ContentStore
from stamphunt.model.layout import split_address
from stamphunt.model.output_files import STATUS_FILE

NODE_COUNT = 6
# By percentage of the writes. No earlier fault has given these shards to the next judge.
STOPPED_JUDGES = {10: 2, 50: None, 100: 4}
MAX_LOAD_FACTOR = 1.2  # the load's duration, relative to the time that the writes should take
EXPLAINED_BLOCKS_PER_SHARD = 5
MEMORY_SAMPLE_COUNT = 5


def create_settings(options):
    seconds = options.million_writes * 1e6 / options.rate
    faults = [("kill", 0, 0.2), ("wipe_disk", 1, 0.3)]
    return {
        "block_size": 512,
        "duration": MAX_LOAD_FACTOR * seconds + 30,
        "target": {"adapter": "memory"},
        "checker": {"node_count": NODE_COUNT, "checkpoint_interval": 10},
        "workload": {
            "file_size": "512MiB",
            "prefill_fraction": 0,
            "block_writes_per_second": options.rate,
            "client_count": options.clients,
            "host_count": max(2, options.clients // 2),
        },
        "faults": [
            {"at": fraction * seconds, "action": action, "role": "checker", "nodes": [node]}
            for action, node, fraction in faults
        ],
    }


def list_processes():
    """Return the descendants of this process by name."""
    processes = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            processes.append((process.name(), process))
    return processes


def measure_memory():
    """Return, by process kind, the median and the largest anonymous MiB of its processes."""
    samples, sizes = defaultdict(list), defaultdict(list)
    for _ in range(MEMORY_SAMPLE_COUNT):
        for name, process in list_processes():
            with contextlib.suppress(psutil.Error):
                memory = process.memory_info()
                samples[name, process.pid].append(memory.rss - memory.shared >> 20)
        time.sleep(0.5)
    for (name, _), values in sorted(samples.items()):
        sizes[name.rstrip("-0123456789")].append(statistics.median_low(values))
    return {
        f"{kind}_mib": f"{statistics.median_low(values)}/{max(values)}"
        for kind, values in sizes.items()
    }


class RunProbe:
    """The queries of `query_run`."""

    def __init__(self, scratch_directory):
        self._store = ContentStore(scratch_directory)
        self.addresses = []  # of blocks that were written before the first measurement

    async def count_writes(self, context):
        history = HistoryClient(context, JournalClient(context))
        statuses = await asyncio.gather(*map(history.get_status, range(NODE_COUNT)))
        return sum(status.counts.writes_acknowledged for status in statuses)

    async def measure_explain(self, context):
        history, durations = HistoryClient(context, JournalClient(context)), []
        for shard in () if self.addresses else range(NODE_COUNT):
            request = shard, 0, EXPLAINED_BLOCKS_PER_SHARD
            addresses = await history.call(shard, protocol.LIST_CHANGED_BLOCKS, request)
            self.addresses += addresses.tolist()
        for address in self.addresses:
            started_at = time.monotonic()
            explanation = await history.explain_block(address)
            durations.append(1000 * (time.monotonic() - started_at))
            assert explanation.operations and not explanation.history_lost, explanation
        return {
            "explain_median_ms": round(statistics.median(durations), 1),
            "explain_max_ms": round(max(durations), 1),
        }

    async def measure_checkpoints(self, context):
        """Return the sizes of one copy of all shards' published checkpoints."""
        current, earlier, index, snapshot_count = set(), set(), set(), 0
        for shard in range(NODE_COUNT):
            replicator, checkpoint = self._create_replicator(context, shard), None
            while checkpoint is None:
                publication = await replicator.get_publication()
                with contextlib.suppress(CheckpointLostError):  # the next one has replaced it
                    await replicator.fetch_manifest(publication)
                checkpoint = publication.checkpoint
                await asyncio.sleep(0.1)
            current.update(checkpoint.get_snapshot().get_files())
            index.update(item.file for item in checkpoint.index_files)
            earlier.update(*(item.get_files() for item in checkpoint.earlier_snapshots))
            snapshot_count += len(checkpoint.earlier_snapshots)
        parts = {
            "current_snapshot": current,
            "retained_snapshot": earlier - current,
            "operation_index": index,
        }
        return {"retained_snapshot_count": snapshot_count} | {
            f"{name}_disk_mib": sum(file.size for file in files) >> 20
            for name, files in parts.items()
        }

    async def measure_takeover(self, context, shard):
        """The time includes the client's ping timeout."""
        history = HistoryClient(context, JournalClient(context))
        replicator = self._create_replicator(context, shard)
        version = (await replicator.get_publication()).version
        while (await replicator.get_publication()).version == version:
            await asyncio.sleep(0.05)
        judge = dict(list_processes())[f"judge-{shard}"]
        judge.suspend()
        try:
            stopped_at = time.monotonic()
            await history.wait_for_judges()
            return {"takeover_seconds": round(time.monotonic() - stopped_at, 2)}
        finally:
            judge.resume()

    def _create_replicator(self, context, shard):
        return CheckpointReplicator(context, BlobStore(context), shard, self._store)


def read_phase(directory):
    path = directory / STATUS_FILE
    return json.loads(path.read_text())["phase"] if path.exists() else "starting"


def measure_run(directory, probe, running, write_count):
    """Yield each percentage that the load reaches, with its figures."""
    while read_phase(directory) != "load":
        if running.done():
            return
        time.sleep(0.5)
    run = locate_live_run(directory)
    for percentage, shard in STOPPED_JUDGES.items():
        while (count := query_run(run, probe.count_writes)) < write_count * percentage / 100:
            if read_phase(directory) != "load":
                return
            time.sleep(0.5)
        figures = {"million_writes": round(count / 1e6, 1)} | measure_memory()
        figures |= query_run(run, probe.measure_explain)
        file_index, block = split_address(probe.addresses[0])
        seconds, _ = run_command("explain", directory, f"f{file_index}", block)
        figures["explain_command_seconds"] = round(seconds, 2)
        figures |= query_run(run, probe.measure_checkpoints)
        if shard is not None:
            figures |= query_run(run, lambda context, s=shard: probe.measure_takeover(context, s))
        yield percentage, figures


def print_table(columns):
    print(f"{'memory is median/maximum':28}", *(f"{percentage:>8}%" for percentage in columns))
    for name in dict.fromkeys(name for figures in columns.values() for name in figures):
        print(f"{name:28}", *(f"{figures.get(name, '-'):>9}" for figures in columns.values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--million-writes", type=float, default=200)
    parser.add_argument("--rate", type=int, default=500_000, help="block writes/s")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--overrides", type=json.loads, default={}, help="scenario keys as JSON")
    options = parser.parse_args()
    columns = {}
    with (
        prepare_run(create_settings(options), options.overrides) as (settings, directory),
        tempfile.TemporaryDirectory() as scratch_directory,
        ThreadPoolExecutor(1) as executor,
    ):
        running = executor.submit(run_scenario, settings, directory)
        probe = RunProbe(Path(scratch_directory))
        for percentage, figures in measure_run(
            directory, probe, running, options.million_writes * 1e6
        ):
            columns[percentage] = figures
            print(json.dumps(figures), flush=True)
        if read_phase(directory) == "load":
            with contextlib.suppress(subprocess.CalledProcessError):  # the verdict is checked below
                run_command("finish", directory)
        verdict = running.result()
    print_table(columns)
    counts, timings = verdict["counts"], verdict["timings"]
    print(
        f"{verdict['verdict']}: {verdict['finding_count']} findings, "
        f"{counts['block_writes_acknowledged']:,} block writes in {timings['load_seconds']:.0f} s"
    )
    if verdict["verdict"] != "pass" or verdict["finding_count"]:
        raise SystemExit(f"expected a pass without findings: {verdict['reasons']}")
    if len(columns) < len(STOPPED_JUDGES):
        raise SystemExit(f"the load ended before {options.million_writes:g} million writes")


if __name__ == "__main__":
    main()
