"""The final audit of real bytes on separate machines: `python -m benchmarks.prefilled_audit`.

1. `python -m benchmarks.separate_machines prepare DIRECTORY ADDRESS...` writes the cluster file
   and the credentials. Copy them to every machine.
2. Run this with `DIRECTORY INDEX` on each machine. Machine 0 prefills the reference store, audits
   it, and prints the figures. It fails unless exactly the three planted bytes are found.

During the heal window, each of the first three servers changes one byte of a replica. After the
verdict, each server prints the time of a plain direct read of its replicas. Compare
`replica_seconds` with the largest of those.

`DIRECTORY 0 --incremental SECONDS` needs no cluster. It runs a load of that length on this machine,
with kills, a full disk and an early wipe, and prints the share of the stored bytes that the
operating system has counted as read after the load, and the clients' latency during the scan.
"""

import argparse
import json
import os
import statistics
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import psutil

from benchmarks.separate_machines import COMMAND, start_machine
from benchmarks.support.scenarios import read_json_lines, run_scenario
from stamphunt.targets.directory import DirectoryReplicaFile
from stamphunt.targets.protocol import allocate_buffer

MIB = 1 << 20
FILE_COUNT = 16
INCREMENTAL_FILE_COUNT = 64
COPY_COUNT = 3
PLANTED_COUNT = 3
PLANTED_OFFSET = 1234  # in its block
READ_SIZE = 8 * MIB
READ_THREADS = 8


def list_machines(cluster, role):
    return [machine for machine in cluster["machines"] if role in machine["roles"]]


def create_settings(cluster, options):
    server_count, host_count = (len(list_machines(cluster, role)) for role in ("server", "client"))
    file_mib = int(options.gib_per_server * 1024 * server_count / COPY_COUNT / FILE_COUNT)
    kill = {"action": "kill", "phase": "final_audit", "nodes": [0], "duration": 5}
    kills = [
        kill | {"role": role, "at": seconds}
        for role, seconds in zip(("checker", "coordinator"), options.kill_at or (), strict=False)
    ]
    return {
        "duration": 10,
        "disk_faults": "emulated",
        "target": {"server_count": server_count},
        "checker": {"node_count": len(list_machines(cluster, "checker"))},
        "contract": {"heal_window": 20},
        "audit": {"interval": 0},
        "workload": {
            "host_count": host_count,
            "client_count": host_count,
            "file_count": FILE_COUNT,
            "file_size": f"{file_mib}MiB",
            "prefill_fraction": 1,
            "block_writes_per_second": 100,
        },
        "faults": kills,
    }


def sample_audit(run, directory):
    """Return (time, counts) twice a second during the final audit."""
    samples = []
    while not run.done():
        with suppress(FileNotFoundError):
            status = json.loads((directory / "status.json").read_text())
            if status["phase"] in ("final_audit", "done"):
                samples.append((time.monotonic(), status["counts"]))
        time.sleep(0.5)
    return samples


def measure_audit(cluster, options):
    directory, path = options.output_directory, options.directory / "cluster.toml"
    with ThreadPoolExecutor(1) as executor:
        settings = create_settings(cluster, options)
        run = executor.submit(run_scenario, settings, directory, "--cluster", path)
        samples, verdict = sample_audit(run, directory), run.result()
    findings = read_json_lines(directory / "findings.jsonl")
    compared_at = next(
        (at for at, counts in samples if not counts["replica_blocks_pending"]), samples[-1][0]
    )
    figures = {
        "servers": settings["target"]["server_count"],
        "replica_gib": round(verdict["counts"]["replica_blocks_verified"] * 4096 / (1 << 30), 1),
        "replica_seconds": round(compared_at - samples[0][0], 1),
        "seconds_with_read_back": round(samples[-1][0] - samples[0][0], 1),
        "kills": [event["node"] for event in verdict["faults"] if event["action"] == "kill"],
        "findings": [(item["kind"], item["file"], item["block"]) for item in findings[:10]],
        "reasons": verdict["reasons"][:10],
    }
    print(json.dumps(figures), flush=True)
    found = [(item["kind"], item["first_wrong_byte"]) for item in findings]
    is_complete = not verdict["counts"]["replica_blocks_pending"]
    if not is_complete or found != [("corrupt_block", PLANTED_OFFSET)] * PLANTED_COUNT:
        raise SystemExit("the audit is incomplete, or its findings are not the planted bytes")


def create_incremental_settings(options):
    seconds, gib = options.incremental, options.gib_per_server
    faults = [("wipe_disk", 0.02), ("fill_disk", 0.3), ("kill", 0.65), ("kill", 0.85)]
    return {
        "duration": seconds,
        "disk_faults": "emulated",
        "target": {"server_count": COPY_COUNT},
        "contract": {"heal_window": 10},
        "audit": {"mode": "incremental"},
        "workload": {
            "client_count": 4,
            "file_count": INCREMENTAL_FILE_COUNT,
            "file_size": f"{int(gib * 1024 / INCREMENTAL_FILE_COUNT)}MiB",
            "prefill_fraction": 1,
            "block_writes_per_second": 500,
        },
        "faults": [
            {"role": "server", "action": action, "at": share * seconds, "duration": 2}
            | {"nodes": [index % COPY_COUNT], "heal_window": 0.25 * seconds if not index else 10}
            for index, (action, share) in enumerate(faults)
        ],
    }


def count_late_reads(run, directory):
    """Return the bytes that the run's processes have read after the load: from disk, and at all."""
    before, latest = {}, {}
    while not run.done():
        counters = {}
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                io = process.io_counters()
                counters[process.pid] = io.read_bytes, io.read_chars
        with suppress(FileNotFoundError):
            phase = json.loads((directory / "status.json").read_text())["phase"]
            if phase in ("starting", "prefill", "load"):
                before = counters
            # A parent gets the counts of the processes that it has reaped.
            elif not (directory / "verdict.json").exists():
                latest = counters
        time.sleep(0.1)
    return [
        sum(item[i] for item in latest.values()) - sum(item[i] for item in before.values())
        for i in (0, 1)
    ]


def measure_incremental_audit(options):
    directory, settings = options.directory, create_incremental_settings(options)
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(run_scenario, settings, directory)
        (disk_bytes, call_bytes), verdict = count_late_reads(run, directory), run.result()
    counts, begins = verdict["counts"], verdict["phase_begin_seconds"]
    stored_bytes = counts["blocks_prefilled"] * 4096 * COPY_COUNT
    scan_begin = verdict["seconds"] - verdict["oldest_verification_seconds"]
    latencies = [], []  # before and during the scan, outside faults and their heal windows
    for sample in read_json_lines(directory / "samples.jsonl"):
        seconds = sample["seconds"]
        if begins["load"] < seconds < begins["drain"] and not any(
            item["begin_seconds"] < seconds < item["end_seconds"] + item["heal_window_seconds"]
            for item in verdict["faults"]
            if item["planned"]
        ):
            latencies[seconds > scan_begin].append(sample["write_latency_p99_ms"])
    figures = {
        "verdict": [verdict["verdict"], verdict["audit_basis"], *verdict["reasons"][:3]],
        "replica_gib": round(stored_bytes / (1 << 30), 1),
        "late_share_by_verdict": round(counts["replica_bytes_read_after_load"] / stored_bytes, 4),
        "late_share_from_disk": round(disk_bytes / stored_bytes, 4),
        "late_share_of_read_calls": round(call_bytes / stored_bytes, 4),
        "median_p99_ms_before_and_during": [round(statistics.median(x), 2) for x in latencies],
        "seconds_to_verdict": verdict["timings"]["time_to_verdict_seconds"],
    }
    print(json.dumps(figures), flush=True)
    if (verdict["verdict"], verdict["audit_basis"]) != ("pass", "incremental"):
        raise SystemExit("the run has not passed on an incremental audit")


def wait_for_phase(options, phase):
    command = [*COMMAND, "status", options.directory / "cluster.toml", "--json"]
    while True:
        output = subprocess.run(command, capture_output=True, text=True).stdout
        if output and json.loads(output).get("phase") == phase:
            return
        time.sleep(2 if phase == "heal_window" else 15)


def iterate_data(file):
    offset = 0
    while data := file.find_data(offset):
        yield data
        offset = data[1]


def plant_byte(path):
    """Change the middle one of the file's stored chunks."""
    with closing(DirectoryReplicaFile(path)) as file:
        starts = [offset for data in iterate_data(file) for offset in range(*data, MIB)]
    with path.open("r+b") as stream:
        offset = starts[len(starts) // 2] + PLANTED_OFFSET
        os.pwrite(stream.fileno(), bytes([os.pread(stream.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(stream.fileno())


def read_file(path):
    buffer = allocate_buffer(READ_SIZE)
    with closing(DirectoryReplicaFile(path)) as file:
        return sum(
            file.read_into(offset, buffer[: end - offset])
            for start, end in iterate_data(file)
            for offset in range(start, end, READ_SIZE)
        )


def observe_server(cluster, options):
    machine = cluster["machines"][options.index - 1]
    server_index = list_machines(cluster, "server").index(machine)
    wait_for_phase(options, "heal_window")
    runs = Path(cluster["data_directory"]).glob(f"stamphunt-*/{machine['name']}")
    paths = sorted(max(runs, key=os.path.getmtime).glob("nodes/server-*/files/*/f*"))
    if server_index < PLANTED_COUNT:
        plant_byte(paths[server_index * (len(paths) - 1) // (PLANTED_COUNT - 1)])
    wait_for_phase(options, "done")
    started_at = time.monotonic()
    with ThreadPoolExecutor(READ_THREADS) as executor:
        byte_count = sum(executor.map(read_file, paths))
    seconds = round(time.monotonic() - started_at, 1)
    figures = {"server": server_index, "mib": byte_count // MIB, "plain_read_seconds": seconds}
    print(json.dumps(figures), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("index", type=int)
    parser.add_argument("--gib-per-server", type=float, default=11)
    parser.add_argument(
        "--kill-at",
        type=float,
        nargs=2,
        metavar=("HISTORY_NODE", "COORDINATOR"),
        help="seconds into the final audit",
    )
    parser.add_argument("--output-directory", type=Path, default="prefilled-audit")
    parser.add_argument("--incremental", type=float, metavar="SECONDS")
    options = parser.parse_args()
    if options.incremental:
        measure_incremental_audit(options)
        return
    cluster = tomllib.loads((options.directory / "cluster.toml").read_text())
    if options.index == 0:
        measure_audit(cluster, options)
        return
    if "server" in cluster["machines"][options.index - 1]["roles"]:
        threading.Thread(target=observe_server, args=(cluster, options), daemon=True).start()
    start_machine(options)


if __name__ == "__main__":
    main()
