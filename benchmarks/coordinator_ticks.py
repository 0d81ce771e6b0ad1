"""The coordinator's CPU time during the load, with and without a long fault timeline behind it."""

import argparse
import asyncio
import tempfile
import time
from contextlib import closing
from pathlib import Path

from msgspec import json

from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.model.timeline import FaultEvent
from tests.support.runs import Run

_MEASURED_SECONDS = 15


async def add_old_events(path, event_count):
    events = (
        FaultEvent(
            id=f"external-{index}",
            action="external",
            role="server",
            index=index % 5,
            node=f"server-{index % 5}",
            begin_seconds=index / event_count,
            end_seconds=(index + 1) / event_count,
            heal_window_seconds=0.1,
            planned=False,
        )
        for index in range(event_count)
    )
    with closing(SqliteStore(path)) as store:
        await asyncio.gather(
            *(store.put(f"timeline/events/{e.id}", json.encode(e)) for e in events)
        )
        await store.put("timeline/clock", b"3600")


def measure_run(event_count):
    faults = [{"every": "2s", "action": "kill", "nodes": [0], "duration": "0.5s"}]
    with tempfile.TemporaryDirectory() as directory, Run(Path(directory)) as run:
        run.start_scenario({"duration": "2h", "faults": faults}).wait_for_load_seconds(1)
        run.process.terminate()
        run.process.wait()
        asyncio.run(add_old_events(run.directory / "metadata.sqlite", event_count))
        run.start("--resume").wait_for_load_seconds(3605)
        coordinator = run.find_process("coordinator-0")
        before = sum(coordinator.cpu_times()[:2])
        time.sleep(_MEASURED_SECONDS)
        cores = (sum(coordinator.cpu_times()[:2]) - before) / _MEASURED_SECONDS
        assert run.read_status()["finding_count"] == 0
        memory = coordinator.memory_full_info().uss >> 20
        print(f"{event_count:>7,} earlier events: {cores:.3f} cores, {memory} MiB", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("event_counts", type=int, nargs="*", default=[0, 100_000] * 3)
    for event_count in parser.parse_args().event_counts:
        measure_run(event_count)


if __name__ == "__main__":
    main()
