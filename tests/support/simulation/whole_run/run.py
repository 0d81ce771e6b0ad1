"""Runs one case through the command line, and returns what each command said and what was true."""

import contextvars
import functools
import json
import math
import random
from collections import Counter
from importlib.metadata import EntryPoint, EntryPoints
from typing import NamedTuple

import msgspec

from stamphunt.coordinator.phases import PhaseMachine
from stamphunt.faults import commands
from stamphunt.faults.actions.node import NodeFaults
from stamphunt.faults.protocol import FaultError
from stamphunt.journal import node as journal_node
from stamphunt.judge.block_index import sorted_index
from stamphunt.model.verdict import ARCHIVE_HAS_GAPS
from stamphunt.runtime import commit_marks
from stamphunt.targets import registry
from stamphunt.workload.spool import revision
from tests.support.simulation.whole_run import adapter
from tests.support.simulation.whole_run.cases import Case
from tests.support.simulation.whole_run.defects import DefectInjector
from tests.support.simulation.whole_run.fault_log import FaultLogChecker
from tests.support.simulation.whole_run.ground_truth import GroundTruth
from tests.support.simulation.whole_run.heal_truth import HealComparison, HealTruth
from tests.support.simulation.whole_run.injection import UnplannedFaults
from tests.support.simulation.whole_run.machine import SimulatedMachine
from tests.support.simulation.whole_run.script_plans import follow_scripts
from tests.support.simulation.whole_run.store import HOOK_NAMES, SimulatedStore
from tests.support.simulation.whole_run.system import (
    ThreadlessLoop,
    replace_function,
    replace_system,
)

_MAX_START_COUNT = 8
_HOOK_PROGRAM = "simulated-hook"
_ADAPTERS = {
    "table": "SimulatedTableTarget",
    "extents": "SimulatedExtentTarget",
    "chunks": "SimulatedChunkTarget",
}


class CommandReport(NamedTuple):
    """What one command concluded."""

    outcome: str  # a verdict, "refused" for exit code 2, or "error"
    reasons: list[str]
    finding_count: int = 0  # waived findings included
    is_complete: bool = False
    obligations: dict = {}
    audit_basis: str = ""
    counts: dict = {}

    def to_verdict(self):
        """Return the fields under their names in verdict.json."""
        return self._asdict() | {"verdict": self.outcome}


class SimulationResult(NamedTuple):
    case: Case
    report: CommandReport
    follow_ups: dict[str, CommandReport] = {}
    breaches: list = []  # of `ground_truth.Breach`
    exposures: frozenset = frozenset()  # see `GroundTruth.list_exposures`
    false_findings: list[str] = []  # those of any command that concern undamaged data
    damage_count: int = 0
    faulted_write_count: int = 0  # block writes that reached a group during a fault of its servers
    is_read_only: bool = False
    fault_periods: list = []
    injections: list = []  # (step, fault) of each unplanned fault that happened
    stop_reasons: list[str] = []  # of each time that the run stopped and was resumed
    site_counts: Counter = Counter()
    trace: tuple = ()  # the last time, and the checksum of all messages between processes
    has_lost_breach: bool = False  # see `GroundTruth.has_lost_breach`
    fault_log_errors: list[str] = []
    max_end_error: float = 0.0  # see `FaultLogChecker`
    heals: HealComparison = HealComparison()
    reported: frozenset = frozenset()  # the addresses of the findings of the first run


class SimulatedRun:
    """It changes the whole process, so each run needs a process of its own."""

    def __init__(self, case, directory):
        def create_generator(purpose):
            return random.Random(f"{case.seed} {purpose}")

        self._case = case
        self._directory = directory
        self._phases = set()
        self._stop_reasons = []
        self._breaches, self._exposures = [], frozenset()
        self._loop = loop = ThreadlessLoop(create_generator("threads"))
        self._truth = GroundTruth(loop, case)
        self._fault_log = FaultLogChecker(loop)
        self._store = store = adapter.SimulatedTarget.store = SimulatedStore(
            loop, create_generator("store"), case.behavior, self._truth
        )
        self._heal_truth = HealTruth(store, self._fault_log)
        self._faults = faults = UnplannedFaults(case, loop, create_generator("faults"), store)
        store.defect = DefectInjector(
            store, create_generator("defect"), case.defect, lambda: faults.schedule_faults("damage")
        )
        store.on_closing_write = lambda: self._begin_phase("probes")
        replace_system(loop, case.seed, directory, faults.handle_file_operation)
        self._machine = faults.machine = SimulatedMachine(
            loop, create_generator("network"), faults.handle_request
        )
        replace_function(commands.run_command, self._run_hook)
        _install_adapters()
        revision.SHARED_MEMORY_DIRECTORY = directory  # runs with one seed have the same run ID
        commit_marks.SHARED_MEMORY_DIRECTORY = directory
        # So that a short run takes the paths of a large index, and reuses the journal's extents.
        sorted_index.MAX_UNSAVED_ROWS = 2
        journal_node.Settings = functools.partial(journal_node.Settings, extent_bytes=64 << 10)
        follow_scripts(self._truth)
        self._follow_steps()
        self._follow_faults()

    def run(self):
        hooks = {name: [_HOOK_PROGRAM, name] for name in HOOK_NAMES}
        network = {name: hooks[name] for name in ("partition", "reconnect")}
        self._write_toml("host.toml", {"hooks": hooks, "network": network})
        report = self._run_and_resume()
        errors = self._fault_log.list_errors(self._output) if report.is_complete else []
        heals = self._heal_truth.compare_results()
        self._store.defect.disable_defect()
        self._faults.is_enabled = False
        self._store.placement_outage_end = 0.0
        self._store.reader_outage_ends.clear()
        self._loop.run_for(self._store.get_stall_remainder())
        follow_ups = {
            name: self._run_follow_up(name)
            for name in self._case.follow_ups
            if report.outcome == "pass" or (name == "check" and report.is_complete)
        }
        return SimulationResult(
            self._case,
            report,
            follow_ups,
            self._breaches,
            self._exposures,
            self._list_false_findings(),
            self._store.defect.damage_count,
            self._truth.faulted_write_count,
            self._truth.is_read_only,
            list(self._truth.fault_periods.values()),
            self._faults.injections,
            self._stop_reasons,
            self._faults.site_counts,
            (self._loop.time(), self._machine.fabric.checksum),
            self._truth.has_lost_breach(),
            errors,
            self._fault_log.max_end_error,
            heals,
            frozenset(item["address"] for item in _read_findings(self._output)),
        )

    def _run_and_resume(self):
        arguments = [self._write_toml("scenario.toml", self._case.build_scenario())]
        for _ in range(_MAX_START_COUNT):
            report = self._run_command("run", *arguments, f"--output-directory={self._output}")
            has_failed_preflight = self._phases == {"starting"} and self._store.defect.damage_count
            if report.is_complete or (report.outcome == "refused" and has_failed_preflight):
                return report
            if report.outcome != "crashed":
                self._stop_reasons.append("; ".join(report.reasons))
            arguments = ["--resume"]
            # The preflight check rightly refuses a store whose replicas cannot be read.
            ends = self._store.reader_outage_ends.values() if report.outcome == "refused" else ()
            self._loop.run_for(max([3.0, *(end - self._loop.time() for end in ends)]))
        return CommandReport("error", [f"the run did not end: {self._stop_reasons[-1:]}"])

    def _run_follow_up(self, name):
        if name != "continue":
            return self._run_command(name, self._output)
        self._truth.audit_time = math.inf
        case = self._case._replace(planned_faults=(), has_fault_generator=False, load_seconds=2.0)
        return self._run_command(
            "run",
            self._write_toml("continuation.toml", case.build_scenario()),
            f"--continue-from={self._output}",
            f"--output-directory={self._directory / 'continuation'}",
        )

    def _run_command(self, name, *arguments):
        options = [] if name == "check" else [f"--host-config={self._directory / 'host.toml'}"]
        result = self._machine.run_command(name, *arguments, *options, "--json")
        if not result.output:
            outcome = "refused" if result.exit_code == 2 else "error"
            reason = result.messages.strip().rpartition("\nerror: ")[2][-600:]
            return CommandReport("crashed" if result.has_crashed else outcome, [reason])
        verdict = json.loads(result.output)
        archive_error = verdict.get("archive_error")
        return CommandReport(
            verdict["verdict"],
            [*verdict["reasons"], *filter(None, [archive_error])],
            verdict["finding_count"],
            verdict.get("phase") == "done" and archive_error in ("", ARCHIVE_HAS_GAPS),
            verdict["obligations"],
            verdict.get("audit_basis", ""),
            verdict.get("counts", {}),
        )

    def _list_false_findings(self):
        return [
            f"{item['kind']} in {item['file']}, block {item['block']}: {item['summary']}"
            for item in _read_findings(self._directory)
            if not self._truth.is_damaged(item["file"], item["block"])
        ]

    @property
    def _output(self):
        return self._directory / "run"

    def _write_toml(self, name, table):
        (self._directory / name).write_bytes(msgspec.toml.encode(table))
        return self._directory / name

    def _run_hook(self, command, *, variables=None, **_):
        """Stands in for every program that a fault would start."""
        if command[0] != _HOOK_PROGRAM:
            raise FaultError(f"a simulated machine has no program {command[0]!r}")
        role, index = variables["STAMPHUNT_ROLE"], int(variables["STAMPHUNT_INDEX"])
        if role == "server":
            self._store.run_hook(command[1], index)
        else:
            self._machine.set_partition(f"{role}-{index}", command[1] == "partition")
        return ""

    def _follow_faults(self):
        apply_fault, undo_fault = NodeFaults.apply_fault, NodeFaults.undo_fault

        async def apply_and_record(node, order, *arguments):
            fault = order.settings
            self._truth.begin_fault(order.id, (fault.role, order.index), fault.action)
            self._fault_log.begin_fault(order)
            try:
                return await apply_fault(node, order, *arguments)
            finally:
                if fault.role == "client" and order.index in self._case.list_lost_hosts():
                    self._truth.record_host_loss(order.index)

        async def undo_and_record(node, order, *arguments):
            await undo_fault(node, order, *arguments)
            self._truth.end_fault(order.id)
            self._fault_log.end_fault(order)

        NodeFaults.apply_fault, NodeFaults.undo_fault = apply_and_record, undo_and_record

    def _follow_steps(self):
        begin_step = PhaseMachine.begin_step

        def begin_and_record(machine, *arguments):
            result = begin_step(machine, *arguments)
            if self._faults.is_enabled:
                self._faults.step = machine.step.name
                self._begin_phase(machine.state.phase)
                if machine.step.name == "WRITE_VERDICT":
                    self._record_breaches()
                    self._fault_log.end_run()
            return result

        PhaseMachine.begin_step = begin_and_record

    def _begin_phase(self, phase):
        if phase in self._phases or not self._faults.is_enabled:
            return
        self._phases.add(phase)
        self._faults.schedule_faults(phase)
        if phase == "heal_window":
            self._truth.begin_audit(self._store.groups.values())
        if (defect := self._case.defect) and defect.phase == phase:
            enable_defect = self._store.defect.enable_defect
            self._loop.call_later(defect.delay, enable_defect, context=contextvars.Context())

    def _record_breaches(self):
        """The verdict can depend only on what has happened so far."""
        self._breaches = self._truth.list_breaches(self._store.groups.values())
        self._exposures = self._truth.list_exposures(self._store.groups.values())


def _read_findings(directory):
    paths = directory.rglob("findings.jsonl")
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def _install_adapters():
    registry.entry_points = lambda group: EntryPoints(
        EntryPoint(name, f"{adapter.__name__}:{class_name}", registry.ENTRY_POINT_GROUP)
        for name, class_name in _ADAPTERS.items()
    )
