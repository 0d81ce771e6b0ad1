"""Each function brings back a defect of an earlier release, which the simulation must find."""

import asyncio
import contextlib
import math

from msgspec import structs

from stamphunt.agent.supervisor import Supervisor
from stamphunt.audit.files.inspection import ScriptInspector
from stamphunt.audit.files.recheck import ScriptRecheckQueue
from stamphunt.audit.scheduler.file_gate import FileGate
from stamphunt.coordinator.load import LoadDriver
from stamphunt.coordinator.steps import StepRunner
from stamphunt.findings import attribution
from stamphunt.judge.block_index.sorted_index import SortedIndex
from stamphunt.judge.files import bounds
from stamphunt.judge.files.fault_scope import overlaps_any
from stamphunt.judge.judge import Judge
from stamphunt.judge.rule import invariants
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.targets.placement_client import PlacementClient, PlacementUnavailableError


def discard_drain_result():
    """Wait 6 s for the drain, and then kill the clients and the relays whatever its result."""
    drain_hosts, retire_processes = LoadDriver.drain_hosts, Supervisor.retire

    async def drain_briefly(driver):
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(drain_hosts(driver), 6)
        return DrainEvidence()

    async def retire_relays_too(supervisor, names):
        await retire_processes(supervisor, [*names, "relay-0", "relay-1"])

    LoadDriver.drain_hosts, Supervisor.retire = drain_briefly, retire_relays_too


def keep_judge_after_failure():
    """A scan writes the dirty blocks itself, and its failure does not disable the judge."""
    invariants.check_invariants = lambda *_: None  # it would notice the lost blocks
    SortedIndex.set_executor = lambda *_: None
    Judge.scan_addresses = Judge.scan_addresses.__wrapped__


def answer_with_cached_placement():
    query_table, placements = PlacementClient._query_table, []

    async def query_or_reuse(client):
        with contextlib.suppress(PlacementUnavailableError):
            placements.append(await query_table(client))
        return placements[-1]

    PlacementClient._query_table = query_or_reuse


def void_syncs_at_any_fault():
    def may_lose_steps(faults, entry, window):
        nodes = [*faults.servers.values(), *faults.hosts.values()]
        span_lists = [faults.outages, *(node.faults for node in nodes)]
        return any(overlaps_any(window.span, spans) for spans in span_lists)

    bounds.may_lose_steps = may_lose_steps


def read_back_before_comparing():
    FileGate.is_open = lambda *_: True


def skip_audit_of_probes():
    StepRunner._audit_probed_blocks = StepRunner._repeat_audit = lambda _: asyncio.sleep(0)


def waive_for_any_fault():
    """A waiver's action may have hit any server, at any time."""
    apply_event, events = ReplicaSetHealth.apply_event, []

    def apply_and_record(health, event):
        events.append(event)
        apply_event(health, event)

    ReplicaSetHealth.apply_event = apply_and_record
    attribution.list_possible_causes = lambda _: events


def report_file_copies_without_heal_window():
    """Only a fault gives a copy of a scripted file time to heal, not a move or a late step."""
    locate_files = ScriptInspector.locate_files

    async def locate_without_versions(inspector, entry):
        inspection = await locate_files(inspector, entry)
        for extent, location in inspection.locations.items():
            inspection.locations[extent] = structs.replace(location, version=1)
        return inspection

    ScriptInspector.locate_files = locate_without_versions
    ScriptRecheckQueue._get_deadline = lambda queue, _: (
        queue._faults.health.get_heal_deadline(None) if queue._is_final else math.inf
    )
