"""A real run with a million findings of one waived defect, and optionally one of another kind.

    python -m benchmarks.finding_flood [--plant] [--finding-count N]

Without `--plant` the run must pass. With it, one stored byte is inverted once the run has counted
nine tenths of the findings, and the run must fail for that block alone. Exits with 1 otherwise.
"""

import argparse
import base64
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.support.scenarios import format_scenario, read_json_lines

BLOCK_SIZE = 512
FILE_COUNT = 8
COMMAND = [sys.executable, "-m", "stamphunt"]
SCENARIO = {
    "duration": "30m",  # `finish` ends the load
    "block_size": BLOCK_SIZE,
    "disk_faults": "emulated",
    "checker": {"region_size": "1MiB"},
    "contract": {"heal_window": "12s"},
    "target": {"server_count": 3, "bugs": {"stale_replica": 1.0}, "bug_window": "8s"},
    "waivers": [
        {"kind": kind, "reason": "BUG-1", **limits}
        # A block that is overwritten before its replicas are read may have been lost.
        for kind in ("stale_read", "lost_write")
        for limits in (
            {"max_staleness": "10s"},
            {"pattern": "The two writes overlapped"},  # a stale read gives them the wrong order
        )
    ],
    "workload": {
        "client_count": 8,
        "file_count": FILE_COUNT,
        "file_size": "8MiB",
        "prefill_fraction": 0.01,
        "zipf_exponent": 0,
        "probe_fraction": 0.0,
        "write_blocks": [64, 128],
        "read_blocks": [64, 128],
        "block_writes_per_second": 8_000,
        "read_fraction": 0.75,
        "operation_timeout": "20s",
        "phases": [{"at": "0s", "files": [1, FILE_COUNT - 1]}],  # file 0 keeps its prefill
    },
}


def invert_stored_byte(run_directory):
    """Damage block 0 of file 0 on one server, and return the block's bytes."""
    (path,) = run_directory.glob("nodes/server-1/**/stamphunt-*/f0")
    with path.open("r+b") as stream:
        data = bytearray(stream.read(BLOCK_SIZE))
        data[100] ^= 0xFF
        stream.seek(0)
        stream.write(data)
    return bytes(data)


def get_coordinator_peak_bytes(process):
    with contextlib.suppress(psutil.Error, OSError, IndexError):
        for child in psutil.Process(process.pid).children(recursive=True):
            if child.name() == "coordinator-0":
                status = Path(f"/proc/{child.pid}/status").read_text()
                return int(status.split("VmHWM:")[1].split()[0]) << 10
    return 0


def follow_run(process, run_directory, finding_count, plants_damage):
    """Return the planted bytes, and the coordinator's peak memory by the number of findings."""
    planted_bytes, is_finishing, peak_bytes = None, False, {}
    while process.poll() is None:
        time.sleep(0.5)
        if not (path := run_directory / "status.json").exists():
            continue
        count = json.loads(path.read_text())["finding_count"]
        peak_bytes[count] = max(peak_bytes.get(count, 0), get_coordinator_peak_bytes(process))
        if plants_damage and planted_bytes is None and count >= 0.9 * finding_count:
            planted_bytes = invert_stored_byte(run_directory)
        if count >= finding_count and not is_finishing:
            is_finishing = subprocess.Popen([*COMMAND, "finish", run_directory], stdout=sys.stderr)
    return planted_bytes, peak_bytes


def measure_flood(directory, finding_count, plants_damage):
    scenario_path, run_directory = directory / "scenario.toml", directory / "run"
    scenario_path.write_text(format_scenario(SCENARIO))
    command = [*COMMAND, "run", scenario_path, "--output-directory", run_directory]
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=sys.stderr) as process:
        planted_bytes, peak_bytes = follow_run(process, run_directory, finding_count, plants_damage)
    verdict = json.loads((run_directory / "verdict.json").read_text())
    sample = read_json_lines(run_directory / "findings.jsonl")
    unwaived = [
        (
            item["kind"],
            base64.b64decode(item["found_bytes"]) == planted_bytes,
            [replica["state"] for replica in item["replicas"]],
        )
        for item in sample
        if item["waiver"] is None
    ]
    expected = [("corrupt_block", True, ["correct", "wrong", "correct"])] * plants_damage
    return {
        "is_correct": verdict["verdict"] == ("fail" if plants_damage else "pass")
        and verdict["waived_finding_count"] == verdict["finding_count"] - plants_damage
        and verdict["waived_finding_count"] >= finding_count
        and unwaived == expected,
        "reasons": verdict["reasons"],
        "finding_count": verdict["finding_count"],
        "sample_count": len(sample),
        "seconds": round(time.monotonic() - start_time),
        "load_seconds": round(verdict["timings"]["load_seconds"]),
        "coordinator_peak_mib_by_finding_count": {
            limit: max((size for count, size in peak_bytes.items() if count <= limit), default=0)
            >> 20
            for limit in (0, finding_count // 10, finding_count // 2, verdict["finding_count"])
        },
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--finding-count", type=int, default=1_000_000)
    parser.add_argument("--plant", action="store_true")
    parser.add_argument("--output-directory", type=Path, help="keep the run there")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="finding-flood-") as temporary:
        directory = options.output_directory or Path(temporary)
        directory.mkdir(exist_ok=True)
        result = measure_flood(directory, options.finding_count, options.plant)
    print(json.dumps(result))
    sys.exit(not result["is_correct"])


if __name__ == "__main__":
    main()
