"""One simulated run: faults at chosen sites, an optional defect of the store, and the invariant."""

import asyncio
import contextvars
import errno
import logging
import os
import random
from collections import Counter
from importlib.metadata import EntryPoint, EntryPoints
from typing import NamedTuple

from stamphunt.archive.saved import check_saved_run
from stamphunt.coordinator.phases import PhaseMachine
from stamphunt.coordinator.status import create_verdict
from stamphunt.deployment.plan import plan_run
from stamphunt.judge.block_index import sorted_index
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.runtime.run_directory import has_final_verdict, read_verdict, write_json
from stamphunt.targets import registry
from stamphunt.workload.spool import revision
from tests.support.simulation.whole_run.machine import SimulatedMachine
from tests.support.simulation.whole_run.store import (
    SimulatedOptions,
    SimulatedStore,
    SimulatedTarget,
)
from tests.support.simulation.whole_run.system import ProcessEnded, ThreadlessLoop, replace_system

LOAD_SECONDS = 3.0
SCENARIO = {
    "duration": LOAD_SECONDS,
    "disk_faults": "emulated",
    "target": {"adapter": "simulated"},
    "checker": {"shard_count": 2, "region_size": "64KiB", "checkpoint_interval": "1s"},
    # Relays learn of a move late, and so take a few of its errors for errors outside faults.
    "verdict": {"max_error_fraction": 0.1},
    "audit": {"interval": "0.4s"},
    "workload": {
        "client_count": 2,
        "file_count": 2,
        "file_size": "256KiB",
        "block_writes_per_second": 60,
        "write_blocks": [1, 3],
        "read_blocks": [1, 3],
    },
    "faults": [{"at": "0.5s", "action": "kill", "nodes": [1], "duration": "1s"}],
}
# Faults of the process that reaches a site, by the kind of the site.
SITE_ACTIONS = {
    "file": ("io_error", "full_disk", "crash"),
    "request": ("lost_reply", "crash", "pause"),
}
# Faults of other parts, at the moment when a site is reached.
GLOBAL_ACTIONS = (
    "crash_coordinator",
    "crash_machine",
    "journal_outage",
    "judge_outage",
    "metadata_outage",
    "placement_outage",
)
DEFECTS = "corrupt_read", "corrupt_last_read", "flipped_bit", "read_only"

_MAX_RUN_SECONDS = 1200.0
_MAX_START_COUNT = 6


class Site(NamedTuple):
    """A file operation or a request that some kind of process executes during a step."""

    step: str
    process_kind: str
    kind: str  # "file" or "request"
    operation: str


class Fault(NamedTuple):
    site: Site
    occurrence: int  # from 1
    action: str
    seconds: float = 12.0  # of an outage


class Plan(NamedTuple):
    seed: int
    faults: tuple[Fault, ...] = ()
    defect: str | None = None
    consistency: str = "linearizable"


class SimulationResult(NamedTuple):
    plan: Plan
    violation: str  # empty if the invariant held
    outcome: str
    reasons: list[str]
    stop_reasons: list[str]  # of each time that the run stopped and was resumed
    site_counts: Counter
    injected_count: int


class SimulatedRun:
    """It changes the whole process, so each run needs a process of its own."""

    def __init__(self, plan, directory):
        self._plan = plan
        self._directory = directory
        self._random = random.Random(plan.seed)
        self._loop = ThreadlessLoop(self._random)
        self._step = "START"
        self._site_counts = Counter()
        self._injected_count = 0
        self._full_disk_ends = {}  # by process name
        self._stop_reasons = []
        self._is_defect_planted = False
        replace_system(self._loop, self._random, directory, self._handle_file_operation)
        _install_adapter()
        revision.SHARED_MEMORY_DIRECTORY = directory  # runs with one seed have the same run ID
        sorted_index.MAX_UNSAVED_ROWS = 2  # so that a short run takes the paths of a large index
        self._follow_steps()
        table = SCENARIO | {"seed": plan.seed, "contract": {"consistency": plan.consistency}}
        self._spec = plan_run(convert_scenario(table, lambda _: SimulatedOptions), None)
        self._store = SimulatedTarget.store = SimulatedStore(
            self._loop, self._random, self._spec.layout
        )
        self._machine = SimulatedMachine(
            self._loop, self._random, self._spec, directory, self._handle_request
        )

    def run(self):
        write_json(self._directory / "run.json", self._spec)
        write_json(self._directory / "status.json", create_verdict(self._spec))
        try:
            self._loop.run_until_complete(self._run_and_resume())
            violation = self._find_violation()
        except Exception as error:
            logging.exception("the simulation failed")
            violation = f"the run did not end: {error!r} in the step {self._step}"
        verdict = read_verdict(self._directory)
        if verdict.finding_count > self._has_wrong_data():
            violation = "a false finding"
        return SimulationResult(
            self._plan,
            violation,
            verdict.verdict,
            verdict.reasons,
            self._stop_reasons,
            self._site_counts,
            self._injected_count,
        )

    async def _run_and_resume(self):
        mover = asyncio.create_task(self._move_extents())
        async with asyncio.timeout(_MAX_RUN_SECONDS):
            for _ in range(_MAX_START_COUNT):
                try:
                    has_finished = await self._machine.run_agent()
                except ConfigurationError as error:
                    has_finished = False
                    self._stop_reasons.append(str(error))
                verdict = read_verdict(self._directory)
                if has_final_verdict(self._directory) and not verdict.archive_error:
                    mover.cancel()
                    return
                if has_finished:
                    self._stop_reasons.append(verdict.archive_error or "; ".join(verdict.reasons))
                await asyncio.sleep(3)
        raise RuntimeError(f"it stopped {_MAX_START_COUNT} times: {self._stop_reasons}")

    async def _move_extents(self):
        while True:
            await asyncio.sleep(self._random.uniform(0.5, 3))
            self._store.move_extents(1)

    def _has_wrong_data(self):
        return self._store.has_shown_defect and self._plan.defect != "read_only"

    def _find_violation(self):
        verdict = read_verdict(self._directory)
        # A client's observation must be reported. Stored damage may stay beyond the audit's reach.
        outcomes = ("fail", "pending") if self._plan.defect == "flipped_bit" else ("fail",)
        if self._has_wrong_data() and verdict.verdict not in outcomes:
            return "the defect was missed"
        if self._plan.defect == "read_only" and verdict.verdict == "pass":
            return "a store that accepts no write passed"
        if (checked := check_saved_run(self._directory)).verdict != verdict.verdict:
            return f"check says {checked.verdict}: {checked.reasons}"
        return ""

    def _follow_steps(self):
        begin_step = PhaseMachine.begin_step

        def begin_and_record(machine, *arguments):
            self._step = machine.step.name
            self._plant_defect()
            return begin_step(machine, *arguments)

        PhaseMachine.begin_step = begin_and_record

    def _plant_defect(self):
        def enable_defect(name, delay):
            arguments = self._store, "defect", name
            self._loop.call_later(delay, setattr, *arguments, context=contextvars.Context())

        match self._plan.defect, self._step, self._is_defect_planted:
            case "corrupt_read", "LOAD", False:
                enable_defect("corrupt_read", self._random.uniform(0, LOAD_SECONDS))
            case "corrupt_last_read", "LOAD", False:
                enable_defect("corrupt_read", LOAD_SECONDS - 0.4)
            case "flipped_bit", "CLOSE_WRITERS", False:
                self._store.flip_stored_bit()
            case "read_only", "CLOSE_WRITERS", False:
                enable_defect("read_only", 0)
            case _:
                return
        self._is_defect_planted = True

    def _handle_file_operation(self, process, operation):
        self._reach_site(process, "file", operation)
        is_allocating = not operation.startswith(("pread", "remove"))
        if is_allocating and self._loop.time() < self._full_disk_ends.get(process.name, 0):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _handle_request(self, process, method_name):
        self._reach_site(process, "request", method_name)

    def _reach_site(self, process, kind, operation):
        if process.is_alive:
            site = Site(self._step, process.name.rpartition("-")[0], kind, operation)
            self._site_counts[site] += 1
            for fault in self._plan.faults:
                if (fault.site, fault.occurrence) == (site, self._site_counts[site]):
                    logging.warning("injecting %s in %s", fault, process.name)
                    self._injected_count += 1
                    self._inject_fault(fault, process)
        if not process.is_alive:
            raise ProcessEnded

    def _inject_fault(self, fault, process):
        machine, end_time = self._machine, self._loop.time() + fault.seconds
        match fault.action:
            case "io_error":
                number = self._random.choice([errno.ENOSPC, errno.EIO])
                raise OSError(number, os.strerror(number))
            case "full_disk":
                self._full_disk_ends[process.name] = self._loop.time() + fault.seconds / 6
            case "lost_reply":
                process.network.drop_connections(notify_peers=self._random.random() < 0.5)
            case "crash":
                machine.kill_process(process.name)
            case "pause":
                machine.pause_process(process.name, fault.seconds)
            case "crash_coordinator":
                machine.kill_process("coordinator-0")
            case "crash_machine":
                for name in machine.processes:
                    machine.kill_process(name)
            case "journal_outage":
                for index in self._random.sample(range(3), 2):
                    machine.hang_and_kill_process(f"journal-{index}", fault.seconds)
            case "judge_outage":
                for index in range(3):
                    machine.pause_process(f"judge-{index}", fault.seconds)
            case "metadata_outage":
                machine.pause_process("metadata-0", fault.seconds)
            case "placement_outage":
                self._store.placement_outage_end = end_time
                self._store.move_extents(8)


def _install_adapter():
    entry_point = EntryPoint(
        "simulated", f"{SimulatedTarget.__module__}:SimulatedTarget", registry.ENTRY_POINT_GROUP
    )
    registry.entry_points = lambda group: EntryPoints([entry_point])
