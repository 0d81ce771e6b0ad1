"""A slice of `full_shape` on one machine: `python -m benchmarks.shape_slice [--servers N]`.

Each process has the rates that it has among 400 servers, because the limits that hold for a whole
run are divided too. Connections use TLS, and relays exchange timestamps, as on a cluster. It prints
the CPU time during the load by kind of process, as cores of the full shape.
"""

import argparse
import importlib
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

FULL_SERVER_COUNT = 400
SHARD_COUNT = 12
WARM_UP_SECONDS = 12
RUN_LIMITS = {
    "audit.heal_follower": ["_SERVER_POLLS_PER_SECOND"],
    "audit.observer.shard": ["_MAX_CALLS_PER_SECOND"],
    "coordinator.writers": ["_MAX_HOSTS_PER_SECOND"],
    "workload.control_link": ["_MAX_POLLS_PER_SECOND", "_MAX_STATUSES_PER_SECOND"],
    "workload.controller": ["_MAX_WOKEN_HOSTS"],
    "workload.files.control": ["_MAX_POLLS_PER_SECOND"],
    "workload.pacing": ["_GROUPS_PER_SECOND"],
    "model.scan_interval": ["_SCANS_PER_SECOND"],
}


def run_patched_command(share, credentials_directory):
    """Become the `stamphunt` command. The processes of the run inherit the patches."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from stamphunt.cli.main import main
    from stamphunt.transport.credentials import Credentials
    from stamphunt.transport.network import Network

    for module_name, names in RUN_LIMITS.items():
        module = importlib.import_module(f"stamphunt.{module_name}")
        for name in names:
            setattr(module, name, getattr(module, name) * share)
    credentials = Credentials(b"", credentials_directory)
    Network._get_tls_context = lambda _, __, server_side: credentials.get_tls_context(server_side)
    main()


def measure_slice(directory, options):
    from benchmarks.full_shape import BLOCK_WRITES_PER_SERVER
    from benchmarks.scale import compute_cores, create_shape_settings, read_status, sample_processes
    from benchmarks.support.scenarios import format_scenario, merge_settings
    from stamphunt.clock.machine import SIMULATION_VARIABLE
    from stamphunt.transport.certificates import create_credentials

    share = options.servers / FULL_SERVER_COUNT
    settings = {
        "duration": WARM_UP_SECONDS + options.seconds + 2,
        "checker": {"shard_count": SHARD_COUNT},
        "contract": {"heal_window": 30},
        "workload": {"zipf_exponent": 1.1, "files": {"steps_per_second": 200 * share}},
    }
    shape = create_shape_settings(options.servers, BLOCK_WRITES_PER_SERVER)
    settings = merge_settings(merge_settings(shape, settings), options.overrides)
    (directory / "scenario.toml").write_text(format_scenario(settings))
    (directory / "clocks.json").write_text("{}")
    create_credentials(directory / "credentials", [])
    code = (
        "import pathlib, benchmarks.shape_slice as module; "
        f"module.run_patched_command({share}, pathlib.Path({str(directory / 'credentials')!r}))"
    )
    output_directory = directory / "run"
    arguments = "run", directory / "scenario.toml", "--output-directory", output_directory
    environment = os.environ | {SIMULATION_VARIABLE: str(directory / "clocks.json")}
    command = [sys.executable, "-c", code, *arguments]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as run:
        while read_status(output_directory)["phase"] in ("starting", "prefill"):
            if run.poll() is not None:
                raise SystemExit(f"the run ended with exit code {run.returncode}")
            time.sleep(0.1)
        time.sleep(WARM_UP_SECONDS)
        first_samples = sample_processes()
        time.sleep(options.seconds)
        cores = compute_cores(first_samples, sample_processes())
    verdict = json.loads((output_directory / "verdict.json").read_text())
    return {
        "verdict": verdict["verdict"],
        "cores": {kind: round(value / share, 1) for kind, value in cores.most_common()},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=8, help="8 need about 3 cores")
    parser.add_argument("--seconds", type=float, default=30, help="of the measurement")
    parser.add_argument("--overrides", type=json.loads, default={}, help="scenario keys as JSON")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        result = measure_slice(Path(directory), options)
    print(json.dumps(result))
    if result["verdict"] != "pass":
        raise SystemExit("the verdict is not `pass`")


if __name__ == "__main__":
    main()
