"""Random fault schedules with all checks: `python -m tests.independent.campaign DIR FIRST LAST`.

Each seed from FIRST to LAST is one run. The directory of a run that fails a check is kept.
"""

import contextlib
import os
import random
import shutil
import sys
import traceback
from pathlib import Path

from tests.independent.harness import RecordedRun, make_fault
from tests.independent.store import WRITE_DEFECTS, DirectoryStore

DURATION_SECONDS = 14
NODE_COUNTS = {"checker": 3, "client": 2, "coordinator": 1, "server": 5}


def draw_faults(generator, has_servers):
    actions = ["kill", "pause", "power_loss", "fill_disk", "wipe_disk"]
    actions += ["partition"] * (2 if os.geteuid() == 0 else 0)
    roles = ["checker", "checker", "client", "coordinator"] + ["server"] * (2 * has_servers)
    # A run whose server faults all miss the writes is `inconclusive`, so one precedes the others.
    faults = [make_fault(0.1, "kill", "server", [0], 0.5)] if has_servers else []
    wiped_roles = set()
    for _ in range(generator.randint(6, 12)):
        action, role = generator.choice(actions), generator.choice(roles)
        count = generator.randint(1, min(NODE_COUNTS[role], 3))
        if action == "wipe_disk":  # a second wipe could destroy the last copy
            if role in wiped_roles:
                continue
            wiped_roles.add(role)
            count = 1
        nodes = generator.sample(range(NODE_COUNTS[role]), count)
        at, duration = generator.uniform(0.5, DURATION_SECONDS - 1), generator.uniform(0.2, 4)
        fault = make_fault(round(at, 2), action, role, nodes, round(duration, 2))
        if action == "partition":
            fault["direction"] = generator.choice(["both", "inbound", "outbound"])
        if generator.random() < 0.15:
            fault.update(phase=generator.choice(["prefill", "final_audit"]), at=0)
        faults.append(fault)
    return faults


def run_seed(directory, seed):
    generator = random.Random(seed)
    mode = ("reference", "directories", "reference", "defects")[seed % 4]
    settings = {
        "seed": seed,
        "duration": DURATION_SECONDS,
        "disk_faults": "real" if seed % 8 == 2 and os.geteuid() == 0 else "emulated",
        "checker": {"shard_count": generator.choice([0, 1, 5])},
        "workload": {"client_count": 6, "block_writes_per_second": 700},
        "faults": draw_faults(generator, mode == "reference"),
    }
    with contextlib.ExitStack() as stack:
        store = None
        if mode != "reference":
            store = stack.enter_context(DirectoryStore(directory / "store", seed=seed))
        run = stack.enter_context(RecordedRun(directory, store))
        run.start_scenario(settings)
        if mode == "defects":
            store.armed_defects += WRITE_DEFECTS
        if generator.random() < 0.4:
            run.wait_for_load_seconds(generator.uniform(1, DURATION_SECONDS - 1))
            run.kill_and_resume()
        if mode == "defects":
            run.check_failing_run()
        else:
            run.check_passing_run()
    operation_count = len(run.record.list_client_operations())
    return f"{mode}, {len(run.verdict['faults'])} faults, {operation_count} block operations"


def main(parent_directory, first_seed, last_seed):
    failure_count = 0
    for seed in range(int(first_seed), int(last_seed) + 1):
        directory = Path(parent_directory, f"seed-{seed}").absolute()
        try:
            print(f"seed={seed} ok: {run_seed(directory, seed)}", flush=True)
            shutil.rmtree(directory)
        except AssertionError:
            failure_count += 1
            print(f"seed={seed} FAILED: {traceback.format_exc(-2)}", flush=True)
    return failure_count > 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
