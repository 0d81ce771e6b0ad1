"""Compares the estimates of `stamphunt validate` with runs of several shapes.

`python -m benchmarks.estimates DIR [SHAPE...]` prints one JSON line per run. Disk figures are the
peaks of the allocated bytes, sampled each second.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

from benchmarks.support.scenarios import format_scenario, merge_settings
from stamphunt.cli.scenarios import find_scenario

_COMMAND = [sys.executable, "-m", "stamphunt"]
_PLAIN = {
    "duration": "20s",
    "disk_faults": "emulated",
    "contract": {"heal_window": "3s"},
    "workload": {"client_count": 4, "file_count": 4, "file_size": "16MiB"},
}
_POWER_LOSS = {"faults": [{"at": "10s", "action": "power_loss", "duration": "1s"}]}
# By name: a shipped scenario, or "" for `_PLAIN`, and the keys that replace its own.
_SHAPES: dict[str, tuple[str, dict[str, Any]]] = {
    "quick": ("quick", {}),
    "randomized": ("randomized", {"randomize": []}),
    "plain": ("", {}),
    "power_loss": ("", _POWER_LOSS),
    "real_disks": ("", _POWER_LOSS | {"disk_faults": "real"}),
    "large_blocks": (
        "",
        _POWER_LOSS | {"block_size": "64KiB", "workload": {"block_writes_per_second": 400}},
    ),
    "scripted_files": (
        "",
        {"workload": {"block_writes_per_second": 100, "files": {"steps_per_second": 400}}},
    ),
    "many_files": ("", {"workload": {"file_count": 5000, "file_size": "32KiB"}}),
    "many_posix_files": (
        "",
        {"target": {"adapter": "posix"}, "workload": {"file_count": 20000, "file_size": "32KiB"}},
    ),
}


def measure_disk(directory: Path) -> Counter[str]:
    """Return the allocated bytes by path, without its numbers and its last parts."""
    sizes, inodes = Counter[str](), set()
    for parent, directory_names, names in os.walk(directory):
        for path in (os.path.join(parent, name) for name in directory_names + names):
            with contextlib.suppress(OSError):
                if (status := os.lstat(path)).st_ino not in inodes:
                    inodes.add(status.st_ino)
                    parts = re.sub(r"[0-9a-f]{8,}|\d+", "", os.path.relpath(path, directory))
                    sizes["/".join(parts.split("/")[:4])] += status.st_blocks * 512
    return sizes


def measure_shape(directory: Path, name: str) -> dict[str, Any]:
    shipped_name, overrides = _SHAPES[name]
    settings: dict[str, Any] = _PLAIN
    if shipped_name:
        settings = tomllib.loads(find_scenario(shipped_name).read_text())
    settings = merge_settings(settings, overrides)
    (store := directory / "store").mkdir(parents=True)
    if settings.get("target", {}).get("adapter") == "posix":
        settings["target"] |= {"mounts": [str(store)], "replica_directories": [str(store)]}
    (scenario := directory / "scenario.toml").write_text(format_scenario(settings))
    output = subprocess.check_output([*_COMMAND, "validate", scenario, "--json"])
    peak, start_time = Counter[str](), time.monotonic()
    command = [*_COMMAND, "run", str(scenario), f"--output-directory={directory / 'run'}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        while run.poll() is None:
            peak = max(peak, measure_disk(directory), key=Counter.total)
            with contextlib.suppress(subprocess.TimeoutExpired):
                run.wait(1.0)
    seconds = time.monotonic() - start_time
    peak = max(peak, measure_disk(directory), key=Counter.total)
    verdict = json.loads((directory / "run/verdict.json").read_text())
    estimates = json.loads(output)["estimates"]
    shutil.rmtree(directory)
    return {
        "shape": name,
        "verdict": verdict["verdict"],
        "estimated_mib": (estimates["history_disk_bytes"] + estimates["store_disk_bytes"]) >> 20,
        "measured_mib": peak.total() >> 20,
        "estimated_seconds": estimates["seconds_on_one_machine"],
        "measured_seconds": round(seconds),
        "phase_begin_seconds": {k: round(v) for k, v in verdict["phase_begin_seconds"].items()},
        "largest_mib": {path: size >> 20 for path, size in peak.most_common(10) if size >> 20},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("shapes", nargs="*", default=list(_SHAPES))
    options = parser.parse_args()
    for name in options.shapes:
        print(json.dumps(measure_shape(options.directory.absolute() / name, name)), flush=True)


if __name__ == "__main__":
    main()
