"""The cost of a 2 PiB address space: `python -m benchmarks.scale_space [CASE]... [--json]`.

* `sparse`: whole runs on the reference store, at two write volumes and two sizes of the address
  space. The written blocks are real bytes, and the rest of each file is a hole.
* `prefilled`: three history nodes get the extent records of a full prefill, and then generated
  writes. No store is involved: only the records, the index and the trees are real.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.history import (
    BATCH_WINDOWS,
    MAX_UNJUDGED_RECORDS,
    get_directory_bytes,
    measure_memory,
)
from benchmarks.support.scenarios import STANDARD_MIX, merge_settings, run_scenario
from stamphunt.audit import protocol
from stamphunt.audit.scope import ALL_UNITS, Extents, Scope, Units
from stamphunt.audit.sources import create_handle
from stamphunt.audit.sweep import BATCH_BLOCKS
from stamphunt.audit.tree import HashTree
from stamphunt.history.protocol import EXPORT_CHECKPOINT
from stamphunt.journal.settings import Settings
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.records import RECORD_DTYPE, RecordKind, make_control_record
from stamphunt.model.scenario import MIB, Scenario, WorkloadSettings
from tests.support.history_cluster import (
    WINDOW_WRITES,
    HistoryCluster,
    draw_addresses,
    generate_load,
)

FILE_COUNT = 256
SET_COUNT = 400
UNIT_BLOCKS = 256
TREE_KEY = 1, 2
SPARSE_RUNS = [("8TiB", 1000), ("8TiB", 4000), ("8GiB", 4000)]  # file size, block writes/s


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


class PrefilledHistory:
    """Appends writes, and compares the judges' expected trees with a tree of its own."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._layout = cluster.spec.layout
        self._files = Extents.from_files(self._layout, self._layout.file_blocks)
        self._random = np.random.default_rng(1)
        self._window_count = 0
        self._reads = []  # each holds the content that a write left

    async def append_prefill(self):
        for kind in RecordKind.PREFILL_INTENT, RecordKind.PREFILL_ACKNOWLEDGED:
            extents = zip(self._files.starts.tolist(), self._files.ends.tolist(), strict=True)
            records = [make_control_record(kind, start, end) for start, end in extents]
            await self._cluster.history.append_control(np.concatenate(records))
        states = await self._cluster.history.get_block_states(
            self._files.ends - 1, await self._cluster.history.wait_for_judges()
        )
        assert states.stamps.tolist() == [PREFILL_STAMP] * FILE_COUNT

    async def append_writes(self, total_count):
        cluster = self._cluster

        async def append_batch(shard):
            count = BATCH_WINDOWS * WINDOW_WRITES
            addresses = draw_addresses(self._random, self._layout, shard, count, is_skewed=False)
            records = generate_load(addresses, self._window_count)
            self._reads.append(records[records["kind"] == RecordKind.READ_RESULT])
            position = await cluster.journal.append(shard, records)
            await cluster.history.get_status(shard, position - MAX_UNJUDGED_RECORDS)

        while self._window_count * WINDOW_WRITES * len(cluster.indexes) < total_count:
            await asyncio.gather(*map(append_batch, cluster.indexes))
            self._window_count += BATCH_WINDOWS

    async def measure_costs(self):
        cluster = self._cluster
        positions = await cluster.history.wait_for_judges()
        index_bytes = 0
        for shard in cluster.indexes:
            checkpoint = await cluster.history.call(shard, EXPORT_CHECKPOINT, (shard, 0))
            index_bytes += sum(file.size for _, file in checkpoint.judge_files)
        newest_first = np.concatenate([np.zeros(0, RECORD_DTYPE), *self._reads])[::-1]
        addresses, indexes = np.unique(newest_first["address"], return_index=True)
        contents = newest_first["content"][indexes]

        async def measure_trees(scopes):
            """Return the milliseconds of each."""
            durations = []
            for scope in scopes:
                started_at = time.monotonic()
                root, node = await self._build_tree(scope, positions)
                durations.append(time.monotonic() - started_at)
                is_inside = scope.contains(addresses)
                tree = HashTree(addresses[is_inside], contents[is_inside], TREE_KEY)
                assert np.array_equal(node, tree.get_nodes(root))
            return [round(1000 * seconds, 1) for seconds in durations]

        units_per_file = self._layout.file_blocks // UNIT_BLOCKS
        sets = [
            Scope(self._files, Units(UNIT_BLOCKS, units_per_file, SET_COUNT, np.array([index])))
            for index in range(0, SET_COUNT, SET_COUNT // 5)
        ]
        batches = [scope.clip(0, scope.find_end(BATCH_BLOCKS)) for scope in sets]
        return {
            "written_blocks": len(addresses),
            "block_index_bytes": index_bytes,
            "tree_of_one_batch_ms": await measure_trees(batches),
            # The first filters the index, as under load. The second groups it for all others.
            "tree_of_one_replica_set_ms": await measure_trees(sets),
            "node_private_mib": measure_memory(cluster)["node_private_mib"],
            # An audit never builds this one, whose memory grows with the written blocks.
            "tree_of_everything_ms": await measure_trees([Scope(self._files, ALL_UNITS)]),
        }

    async def _build_tree(self, scope, positions):
        root = Extents(scope.extents.starts[:1], scope.extents.ends[-1:])
        requests = [
            protocol.ExpectedRequest(create_handle(shard), shard, at, at, scope, TREE_KEY, root)
            for shard, at in enumerate(positions)
        ]
        call = self._cluster.history.call
        trees = await asyncio.gather(
            *(call(item.shard, protocol.BUILD_EXPECTED_TREE, item, 600) for item in requests)
        )
        assert not any(len(tree.left_out) for tree in trees)
        return root, np.sum([tree.root for tree in trees], axis=0)


async def measure_prefilled(directory, write_counts, report):
    workload = WorkloadSettings(file_count=FILE_COUNT, file_size=8 << 40, prefill_fraction=1)
    async with HistoryCluster(
        directory, Scenario(workload=workload), settings=Settings()
    ) as cluster:
        history = PrefilledHistory(cluster)
        await cluster.history.wait_for_judges()
        started_at = time.monotonic()
        await history.append_prefill()
        report({"prefill_records_ms": round(1000 * (time.monotonic() - started_at), 1)})
        for write_count in write_counts:
            await history.append_writes(write_count)
            report(await history.measure_costs())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="sparse or prefilled")
    parser.add_argument("--writes", type=int, nargs="+", default=[0, 1_000_000, 10_000_000])
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    if unknown := set(options.cases) - {"sparse", "prefilled"}:
        parser.error(f"unknown case {unknown.pop()!r}")

    def report(figures):
        lines = (f"{name:30} {value}" for name, value in figures.items())
        print(json.dumps(figures) if options.json else "\n".join(lines) + "\n", flush=True)

    cases = options.cases or ["sparse", "prefilled"]
    for file_size, rate in SPARSE_RUNS if "sparse" in cases else []:
        with tempfile.TemporaryDirectory() as directory:
            report(measure_sparse_run(Path(directory, "run"), file_size, rate))
    if "prefilled" in cases:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(measure_prefilled(Path(directory), options.writes, report))


if __name__ == "__main__":
    main()
