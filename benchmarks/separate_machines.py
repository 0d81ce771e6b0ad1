"""The order of operations on ten or more machines: `python -m benchmarks.separate_machines`.

1. `prepare DIRECTORY ADDRESS...` writes a cluster file and credentials. Copy them to every machine.
2. `start DIRECTORY INDEX`, on each machine. Machine 0 coordinates and prints the figures. The
   others run until stopped: three history nodes with etcd, three client hosts, and the servers.

Machine 0 first runs the bug-free store, which must get no finding. Add delay, loss, steps of the
wall clocks and pauses meanwhile. It then runs two bugs that last 1 ms, which must be found.
"""

import argparse
import json
import socket
import statistics
import subprocess
import sys
import time
import tomllib
from collections import Counter
from pathlib import Path

from benchmarks.support.scenarios import (
    STANDARD_MIX,
    format_scenario,
    merge_settings,
    read_json_lines,
    run_scenario,
)

COMMAND = [sys.executable, "-m", "stamphunt"]
ETCD_PORT = 2379
ROLES = [*["checker"] * 3, *["client"] * 3]
SETTINGS = {
    "contract": {"heal_window": "15s"},
    "workload": {"host_count": 3, "client_count": 12, "block_writes_per_second": 600},
}
CASES = {
    "bug-free": {},
    "stale_replica": {"bugs": {"stale_replica": 0.1}, "bug_window": "1ms"},
    "dropped_overwrite": {"bugs": {"dropped_overwrite": 0.1}, "bug_window": "1ms"},
}


def prepare_cluster(options):
    coordinator, *addresses = options.addresses
    roles = ["checker"] * options.history_machines + ["client"] * options.client_machines
    if len(addresses) < len(roles) + 3:
        raise SystemExit(f"{len(addresses) + 1} addresses were given; expected {len(roles) + 4}")
    roles += ["server"] * (len(addresses) - len(roles))
    settings = {
        "etcd": [f"https://{address}:{ETCD_PORT}" for address in addresses[:3]],
        "data_directory": str(options.data_directory),
        "coordinator": {"address": coordinator},
        "machines": [
            {"name": f"m{index}", "address": address, "roles": [role]}
            for index, (address, role) in enumerate(zip(addresses, roles, strict=True), 1)
        ],
    }
    options.directory.mkdir(parents=True)
    (options.directory / "cluster.toml").write_text(format_scenario(settings))
    subprocess.run([*COMMAND, "credentials", options.directory / "cluster.toml"], check=True)


def start_etcd(directory, cluster, machine):
    def get_url(item, port):
        return f"https://{item['address']}:{port}"

    is_loopback = machine["address"].startswith("127.")
    listener = machine if is_loopback else {"address": "0.0.0.0"}
    members = [f"{item['name']}={get_url(item, ETCD_PORT + 1)}" for item in cluster["machines"][:3]]
    options = {
        "name": machine["name"],
        "data-dir": Path(cluster["data_directory"], f"etcd-{machine['name']}"),
        "listen-client-urls": get_url(listener, ETCD_PORT),
        "advertise-client-urls": get_url(machine, ETCD_PORT),
        "listen-peer-urls": get_url(listener, ETCD_PORT + 1),
        "initial-advertise-peer-urls": get_url(machine, ETCD_PORT + 1),
        "initial-cluster": ",".join(members),
    }
    for prefix in ("", "peer-"):
        options[f"{prefix}client-cert-auth"] = "true"
        for option, name in ("trusted-ca", "authority"), ("cert", "certificate"), ("key", "key"):
            options[f"{prefix}{option}-file"] = directory / "credentials" / f"{name}.pem"
    return subprocess.Popen(["etcd", *(f"--{key}={value}" for key, value in options.items())])


def measure_round_trip_ms(address):
    """A TCP handshake takes one round trip."""
    samples = []
    for _ in range(51):
        started_at = time.perf_counter()
        with socket.create_connection((socket.gethostbyname(address), ETCD_PORT), 30):
            samples.append(time.perf_counter() - started_at)
        time.sleep(0.02)
    return round(1000 * statistics.median(samples), 3)


def measure_case(name, cluster, options):
    target = CASES[name] | {"server_count": len(cluster["machines"]) - len(ROLES)}
    duration = options.duration / 4 if CASES[name] else options.duration
    settings = merge_settings(STANDARD_MIX, SETTINGS | {"duration": duration, "target": target})
    directory = options.output_directory / name
    verdict = run_scenario(settings, directory, "--cluster", options.directory / "cluster.toml")
    findings = read_json_lines(directory / "findings.jsonl")
    injected, reported = (
        {(item["file"], item["block"]) for item in items}
        for items in (read_json_lines(directory / "injections.jsonl"), findings)
    )
    figures = {
        "case": name,
        "verdict": verdict["verdict"],
        "reasons": verdict["reasons"][:3],
        "injected_blocks": len(injected),
        "reported_blocks": len(reported & injected),
        "false_findings": len(reported - injected),
        "proofs": Counter((item["order_proof"] or {"basis": "none"})["basis"] for item in findings),
        "round_trip_ms": measure_round_trip_ms(cluster["machines"][0]["address"]),
        **{key: value for key, value in verdict["timings"].items() if key.startswith("blind")},
    }
    print(json.dumps(figures), flush=True)
    return reported <= injected and bool(reported) == bool(CASES[name])


def start_machine(options):
    path = options.directory / "cluster.toml"
    cluster = tomllib.loads(path.read_text())
    if options.index == 0:
        failed = [name for name in options.cases if not measure_case(name, cluster, options)]
        raise SystemExit(f"wrong findings in {failed}" if failed else 0)
    machine = cluster["machines"][options.index - 1]
    processes = [subprocess.Popen([*COMMAND, "node", path, machine["name"]])]
    if machine in cluster["machines"][:3]:
        processes.append(start_etcd(options.directory, cluster, machine))
    try:
        processes[0].wait()
    finally:
        for process in processes:
            process.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.add_argument("directory", type=Path)
    prepare.add_argument("addresses", nargs="+")
    prepare.add_argument("--data-directory", type=Path, default="/var/tmp/stamphunt")
    prepare.add_argument("--history-machines", type=int, default=ROLES.count("checker"))
    prepare.add_argument("--client-machines", type=int, default=ROLES.count("client"))
    prepare.set_defaults(function=prepare_cluster)
    start = commands.add_parser("start")
    start.add_argument("directory", type=Path)
    start.add_argument("index", type=int)
    start.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    start.add_argument("--duration", type=float, default=120, help="of the bug-free load, in s")
    start.add_argument("--output-directory", type=Path, default="separate-machines")
    start.set_defaults(function=start_machine)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
