"""One run of millions of block writes: `python -m tests.independent.large_run DIR SEED`.

It reaches full journal chunks, cache evictions, index merges and the audit's windows. History nodes
are killed, paused, cut off and wiped, and the whole run is killed once and resumed. With
`--defects`, blocks that were written at its start are damaged after half of the load.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from tests.independent import large_oracle as oracle
from tests.independent import sparse_adapter as adapter
from tests.independent.harness import RecordedRun, assert_empty, make_fault
from tests.independent.sparse_adapter import BLOCK_MASK, BLOCK_SIZE, Defect
from tests.independent.stamps import make_stamp
from tests.support.runs import COMMAND, run_command, wait_until

DEFECT_COUNT = 2000
EXPLAINED_BLOCK_COUNT = 12
# By defect: the finding's kind, and the indexes in the replica set of the wrong replicas.
EXPECTED_FINDINGS = {
    Defect.LOST_WRITE: ("lost_write", {0, 1, 2}),
    Defect.STALE_READ: ("stale_read", set()),
    Defect.REPLICA_SKIPPED: ("replica_mismatch", {1}),
    Defect.FLIPPED_BYTE: ("corrupt_block", {2}),
}


def draw_faults(generator, options):
    nodes, seconds = range(options.node_count), options.seconds
    actions = ["kill", "pause", "power_loss", "fill_disk"] + ["partition"] * (os.geteuid() == 0)
    faults = [
        make_fault(share * seconds, "wipe_disk", "checker", [generator.choice(nodes)])
        for share in (0.3, 0.8)
    ]
    for _ in range(seconds // 8):
        action, victims = generator.choice(actions), generator.sample(nodes, 1 + len(nodes) // 4)
        at, duration = round(generator.uniform(1, seconds - 1), 2), generator.randint(1, 5)
        faults.append(make_fault(at, action, "checker", victims, duration))
        if action in ("kill", "pause"):
            faults[-1]["process"] = generator.choice(["all", "judge", "journal"])
    for at, action in (0.5, "pause"), (2, "kill"):
        victims = [generator.choice(nodes)]
        faults.append(make_fault(at, action, "checker", victims, 3, phase="final_audit"))
    return faults


def create_settings(generator, options):
    return {
        "seed": options.seed,
        "duration": options.seconds,
        "block_size": BLOCK_SIZE,
        "target": {"adapter": "recorded_sparse"},
        "checker": {
            "node_count": options.node_count,
            "shard_count": options.shard_count,
            "checkpoint_interval": "3s",
        },
        "workload": {
            "file_count": 32,
            "file_size": options.file_size,
            "prefill_fraction": options.prefill_fraction,
            "block_writes_per_second": options.rate,
            "write_blocks": [1, options.max_blocks],
            "read_blocks": [1, options.max_blocks],
            "zipf_exponent": options.zipf_exponent,
            "aimed_read_fraction": 0.3,
        },
        "faults": draw_faults(generator, options),
    }


class LargeRun(RecordedRun):
    def __init__(self, parent_directory, store_root):
        super().__init__(parent_directory, SimpleNamespace(root=store_root, socket_path=""))
        self.defects = {}  # by address

    def load_layout(self):
        self.layout = json.loads((self.directory / "run.json").read_text())["layout"]

    def read_stored_stamp(self, address):
        set_index = adapter.get_set_index(address, self.layout["file_blocks"])
        with (self.store.root / f"{address >> 40}-{set_index}").open("rb", buffering=0) as file:
            file.seek((address & BLOCK_MASK) * BLOCK_SIZE + 8 * adapter.STAMP_WORD)
            return int.from_bytes(file.read(8), "little")

    def inject_defects(self, early_replies, seed):
        """Damage blocks that still hold a write of `early_replies`, once they refuse writes."""
        generator = np.random.default_rng(seed)
        writes = early_replies[early_replies["is_write"] & (early_replies["status"] == oracle.OK)]
        stamps = dict(generator.choice(writes, DEFECT_COUNT)[["address", "value"]].tolist())
        addresses = np.array(sorted(stamps))
        adapter.publish_defects(self.store.root, "refused", addresses, addresses * 0)
        time.sleep(2)
        addresses = [a for a in addresses.tolist() if self.read_stored_stamp(a) == stamps[a]]
        defects = generator.integers(len(Defect), size=len(addresses))
        adapter.publish_defects(self.store.root, "active", np.array(addresses), defects)
        self.defects = dict(zip(addresses, defects.tolist(), strict=True))

    def check_findings(self, wrong_addresses):
        findings = self.read_findings()
        expected = {a for a, defect in self.defects.items() if defect != Defect.STALE_READ}
        assert_empty(list_addresses(findings) ^ (expected | wrong_addresses))
        for finding in findings:
            address = oracle.get_address(finding["file"], finding["block"])
            kind, wrong_indexes = EXPECTED_FINDINGS[self.defects[address]]
            first_server = 3 * adapter.get_set_index(address, self.layout["file_blocks"])
            states = {
                f"replica-{first_server + index}": "wrong" if index in wrong_indexes else "correct"
                for index in range(3)
            }
            assert finding["kind"] == kind, finding
            found_states = {item["server"]: item["state"] for item in finding["replicas"]}
            assert found_states == states, finding
            stamps = [make_stamp(**stamp) for stamp in finding["expected_stamps"]]
            assert self.read_stored_stamp(address) in stamps, finding
        result = json.loads(run_command("check", self.directory, "--json").stdout)
        assert (result["verdict"], result["findings"]) == (self.verdict["verdict"], findings)

    def check_export(self, replies):
        """Return the addresses of the wrong reads whose results are journaled."""
        path = self.directory.with_name("export.jsonl")
        with path.open("wb") as file:
            subprocess.run([*COMMAND, "export", self.directory], stdout=file, check=True)
        invocations, outcomes = oracle.hash_export(path)
        geometry = self.layout["region_blocks"], self.layout["shard_count"]
        oracle.check_export(
            self.record_directory, invocations, outcomes, self.killed_paths, *geometry
        )
        reads = replies[replies["is_damaged"]]
        reads = reads[oracle.select_present(oracle.hash_rows(reads), outcomes)]
        wrong_addresses = set(reads["address"].tolist())
        output = run_command("check", path, "--consistency", "linearizable", "--json").stdout
        path.unlink()
        assert_empty(list_addresses(json.loads(output)["findings"]) ^ wrong_addresses)
        return wrong_addresses

    def check_explanations(self, replies, addresses):
        rows = replies[np.isin(replies["address"], addresses)]
        for address in addresses:
            arguments = self.directory, address >> 40, address & BLOCK_MASK, "--json"
            answer = json.loads(run_command("explain", *arguments).stdout)
            stamps = {make_stamp(**stamp) for stamp in answer["legal_stamps"]}
            assert self.read_stored_stamp(address) in stamps, answer
            recorded = rows[rows["address"] == address]
            if len(recorded) < 20:
                listed = {make_stamp(o["writer"], o["sequence"]) for o in answer["operations"]}
                assert listed >= set(recorded["process"].tolist()), (answer, recorded)

    def check_results(self, seed):
        wait_until(lambda: self.process.poll() is not None, timeout_seconds=600)
        self.verdict = self.wait_for_verdict("fail" if self.defects else "pass")
        replies = oracle.load_replies(self.record_directory)
        written = replies["address"][replies["is_write"] & (replies["status"] == oracle.OK)]
        read_back = oracle.load_replies(self.record_directory, is_client=False)
        read_back = np.sort(read_back["address"][~read_back["is_write"]])
        assert oracle.select_present(written, read_back).all(), "a block was not read back"
        wrong_addresses = self.check_export(replies)
        self.check_findings(wrong_addresses)
        addresses = np.random.default_rng(seed).choice(written, EXPLAINED_BLOCK_COUNT).tolist()
        self.check_explanations(replies, addresses + list(self.defects)[:EXPLAINED_BLOCK_COUNT])
        kinds = Counter(finding["kind"] for finding in self.read_findings())
        return (
            f"{len(self.verdict['faults'])} faults, {len(replies)} block operations, "
            f"{len(written)} acknowledged, {len(self.defects)} defects, findings={dict(kinds)}, "
            f"{len(wrong_addresses)} from reads, warnings={self.verdict['warnings']}"
        )


def list_addresses(findings):
    return {oracle.get_address(finding["file"], finding["block"]) for finding in findings}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("--defects", action="store_true")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--file-size", default="512MiB")
    parser.add_argument("--prefill-fraction", type=float, default=0)
    parser.add_argument("--max-blocks", type=int, default=16)
    parser.add_argument("--zipf-exponent", type=float, default=0.6)
    return parser.parse_args()


def main():
    options = parse_options()
    generator = random.Random(options.seed)
    directory = (options.directory / f"large-{options.seed}").absolute()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as store_root,
        LargeRun(directory, Path(store_root)) as run,
    ):
        run.start_scenario(create_settings(generator, options))
        run.wait_for_load_seconds(0.1 * options.seconds)
        run.load_layout()
        early_replies = oracle.load_replies(run.record_directory)
        run.wait_for_load_seconds(0.5 * options.seconds)
        if options.defects:
            run.inject_defects(early_replies, options.seed)
        run.wait_for_load_seconds(generator.uniform(0.55, 0.75) * options.seconds)
        run.kill_and_resume()
        print(f"seed={options.seed} ok: {run.check_results(options.seed)}", flush=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
