"""The share of truly stale reads that are reported: `python -m tests.independent.windows DIR`."""

import argparse
import json
import shutil
from collections import namedtuple
from pathlib import Path

from benchmarks.support.scenarios import merge_settings
from tests.independent import oracle
from tests.independent.harness import RecordedRun
from tests.independent.racy_store import load_calls

SETTINGS = {
    "duration": "6s",
    "disk_faults": "emulated",
    "workload": {
        "client_count": 4,
        "file_count": 4,
        "file_size": "8MiB",
        "block_writes_per_second": 1000,
        "write_blocks": [1, 2],
        "read_blocks": [1, 2],
        "operation_timeout": "20s",
    },
}

# One block and content is one finding, so a stale read is missed if no finding has both of them.
WindowResult = namedtuple("WindowResult", "verdict stale_reads missed_reads false_findings")


def measure_window(directory, defect_options, settings):
    root = directory / "store"
    root.mkdir(parents=True)
    target = {"adapter": "racy", "root": str(root), **defect_options}
    with RecordedRun(directory) as run:
        run.start_settings(merge_settings(SETTINGS | {"target": target}, settings))
        verdict = {0: "pass", 1: "fail"}.get(run.process.wait()) or run.log_path.read_text()
    record = load_calls(root)
    stale_reads, findings = oracle.find_illegal_reads(record), run.read_findings()
    reported = {(item["file"], item["block"], item["content"]) for item in findings}
    false_findings = oracle.find_unproven_findings(record, findings)
    missed = [item for item in stale_reads if (item.file, item.block, item.stamp) not in reported]
    return WindowResult(verdict, stale_reads, missed, false_findings)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--defect", choices=["stale", "drop"], default="stale")
    parser.add_argument("--windows-ms", type=float, nargs="+", default=[0.2, 0.5, 1, 2, 10, 100])
    parser.add_argument("--settings", type=json.loads, default={}, help="scenario keys, as JSON")
    options = parser.parse_args()
    for window_ms in options.windows_ms:
        directory = (options.directory / f"{options.defect}-{window_ms}").absolute()
        defect_options = {f"{options.defect}_seconds": window_ms / 1000}
        verdict, *lists = measure_window(directory, defect_options, options.settings)
        counts = dict(zip(WindowResult._fields[1:], map(len, lists), strict=True))
        print(f"{options.defect} window_ms={window_ms}: {verdict}, {counts}", flush=True)
        if counts["false_findings"]:
            print(f"kept {directory}: {lists[-1][:3]}", flush=True)
        else:
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
