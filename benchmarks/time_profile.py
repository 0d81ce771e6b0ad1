"""Where the time of a run went: `python -m benchmarks.time_profile VERDICT SAMPLES...`.

It reads `verdict.json` and the samples of `benchmarks.full_shape`, and prints Markdown.
A machine's work is its CPU time above its own idle rate. It has finished a phase when it has done
95% of its work in that phase. The machines' wall clocks must agree within a second.
"""

import argparse
import json
from collections import Counter
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.support.scenarios import read_json_lines

FINISHED_FRACTION = 0.95
IDLE_PERCENTILE = 10
MIN_WORK_SECONDS = 1.0
STATES = {
    "Computing": ("user", "nice", "system"),
    "Network interrupts": ("irq", "softirq"),
    "Disk": ("iowait",),
    "Taken by the host": ("steal",),
    "Waiting": ("idle",),
}


class SampledMachine:
    def __init__(self, path):
        self.samples = read_json_lines(path)
        self.role = self.samples[0]["role"]
        self.times = np.array([sample["time"] for sample in self.samples])
        self.kinds = list(self.samples[-1]["kinds"])

    def interpolate_counter(self, keys, times):
        values = []
        for value in self.samples:
            for key in keys[:-1]:
                value = value.get(key, {})
            values.append(value.get(keys[-1], 0))
        return np.interp(times, self.times, values)

    def compute_increase(self, keys, begin, end):
        return np.ptp(self.interpolate_counter(keys, [begin, end]))

    def compute_cpu_seconds(self, times):
        return sum(self.interpolate_counter(("kinds", x, "cpu_seconds"), times) for x in self.kinds)

    def compute_work(self, run_times, begin, end):
        """Return the CPU seconds of work between two Unix times, and the seconds until it ended."""
        idle_rate = np.percentile(np.diff(self.compute_cpu_seconds(run_times)), IDLE_PERCENTILE)
        times = np.linspace(begin, end, 200)
        steps = np.diff(self.compute_cpu_seconds(times)) - idle_rate * np.diff(times)
        work = np.cumsum(np.maximum(steps, 0))
        return work[-1], times[1 + np.searchsorted(work, FINISHED_FRACTION * work[-1])] - begin

    def compute_states(self, begin, end):
        return Counter(
            {
                state: sum(self.compute_increase(("machine", key), begin, end) for key in keys)
                for state, keys in STATES.items()
            }
        )


def list_phases(verdict):
    """Return (phase, begin, end) in Unix time."""
    anchors = verdict["wall_clock_anchors"]
    times = []
    for phase, seconds in {**verdict["phase_begin_seconds"], "end": verdict["seconds"]}.items():
        anchor = [anchors[0], *(item for item in anchors if item["run_seconds"] <= seconds)][-1]
        times.append((phase, anchor["unix_seconds"] - anchor["run_seconds"] + seconds))
    return [(phase, begin, end) for (phase, begin), (_, end) in pairwise(times) if end > begin + 1]


def describe_phase(machines, run_times, phase, begin, end):
    works = {machine: machine.compute_work(run_times, begin, end) for machine in machines}
    works = {machine: item for machine, item in works.items() if item[0] >= MIN_WORK_SECONDS}
    if not works:
        return [phase, f"{end - begin:.0f}", *[""] * (len(STATES) + 2)]
    finish_seconds = np.percentile([seconds for _, seconds in works.values()], [50, 90, 100])
    states = sum(
        (item.compute_states(begin, begin + finish_seconds[1]) for item in works), Counter()
    )
    last = max(works, key=lambda machine: works[machine][1])
    peer_work = np.median([work for item, (work, _) in works.items() if item.role == last.role])
    last_states = last.compute_states(begin, end)
    return [
        phase,
        f"{end - begin:.0f}",
        " / ".join(f"{seconds:.0f}" for seconds in finish_seconds),
        *(f"{states[state] / states.total():.0%}" for state in STATES),
        f"{last.role}: {works[last][0] / peer_work:.1f} times its peers' work, "
        f"{last_states['Taken by the host'] / last_states.total():.0%} taken",
    ]


def describe_kind(machines, kind, begin, end):
    owners = [machine for machine in machines if kind in machine.kinds]
    cells = [
        sum(item.compute_increase(("kinds", kind, key), begin, end) for item in owners)
        / (end - begin)
        for key in ("cpu_seconds", "queued_seconds")
    ]
    largest_mib = [
        max(
            sample["largest_mib"].get(kind, 0)
            for machine in owners
            for sample in machine.samples
            if first <= sample["time"] <= last
        )
        for first, last in pairwise(np.linspace(begin, end, 4))
    ]
    return [kind, *(f"{cell:.1f}" for cell in cells), " / ".join(map(str, largest_mib))]


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(row)} |")
    print()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verdict", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    options = parser.parse_args()
    machines = [SampledMachine(path) for path in options.samples]
    phases = list_phases(json.loads(options.verdict.read_text()))
    run_times = np.arange(phases[0][1], phases[-1][2])
    print_table(
        ["Phase", "Seconds", "Half / 90% / last finished, s", *STATES, "The last machine"],
        [describe_phase(machines, run_times, *phase) for phase in phases],
    )
    begin, end = next(times for phase, *times in phases if phase == "load")
    kinds = {kind for machine in machines for kind in machine.kinds}
    rows = [describe_kind(machines, kind, begin, end) for kind in kinds]
    print_table(
        ["Process, in the load", "Cores", "Waiting for a core", "Largest in each third, MiB"],
        sorted((row for row in rows if float(row[1])), key=lambda row: -float(row[1])),
    )


if __name__ == "__main__":
    main()
