"""What one machine and the descendants of this process have used so far, as JSON Lines."""

import contextlib
import json
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from benchmarks.scale import MIB, get_kind

SAMPLE_SECONDS = 2


def read_process_counters(process):
    """`queued_seconds` is the time for which the main thread was runnable and had no core."""
    io_counters = process.io_counters()
    return {
        "cpu_seconds": sum(process.cpu_times()[:2]),
        "queued_seconds": int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9,
        "read_bytes": io_counters.read_chars,
        "written_bytes": io_counters.write_chars,
    }


def read_machine_counters():
    interfaces = psutil.net_io_counters(pernic=True)
    disks = psutil.disk_io_counters(perdisk=True).values()
    return psutil.cpu_times()._asdict() | {
        "sent_bytes": max(item.bytes_sent for name, item in interfaces.items() if name != "lo"),
        "disk_busy_seconds": max(item.busy_time for item in disks) / 1000,
        "disk_read_bytes": max(item.read_bytes for item in disks),
        "disk_written_bytes": max(item.write_bytes for item in disks),
    }


def write_samples(path, role):
    """Counters are totals by kind of process, and include the processes that have ended."""
    totals, previous = defaultdict(Counter), {}
    with path.open("w") as file:
        while True:
            current, process_counts, largest_mib = {}, Counter(), Counter()
            for process in psutil.Process().children(recursive=True):
                with contextlib.suppress(psutil.Error, OSError), process.oneshot():
                    kind = get_kind(process.name())
                    current[process] = read_process_counters(process)
                    totals[kind].update(current[process])
                    totals[kind].subtract(previous.get(process, {}))
                    process_counts[kind] += 1
                    largest_mib[kind] = max(largest_mib[kind], process.memory_info().rss // MIB)
            previous = current
            sample = {
                "time": time.time(),
                "role": role,
                "core_count": psutil.cpu_count(),
                "machine": read_machine_counters(),
                "kinds": totals,
                "process_counts": process_counts,
                "largest_mib": largest_mib,
            }
            print(json.dumps(sample), file=file, flush=True)
            time.sleep(SAMPLE_SECONDS)
