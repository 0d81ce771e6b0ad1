"""Models of all that a coordinator talks to, on real sockets. The store is correct and heals."""

import asyncio
import itertools
import random
import time
from types import SimpleNamespace

import numpy as np

from stamphunt.agent import agent
from stamphunt.agent.metadata_monitor import MetadataMonitor
from stamphunt.agent.protocol import CpuUsage
from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.audit.files.worker import READ_SCRIPTS, ScriptPage
from stamphunt.audit.observer.protocol import POLL_OBSERVER, ObserverStatus
from stamphunt.faults import protocol as faults
from stamphunt.judge import protocol as judge
from stamphunt.judge.heal.backlog import HealBacklog
from stamphunt.judge.heal.records import NEVER
from stamphunt.judge.results import JudgeCounts
from stamphunt.judge.server_blocks import LIST_SERVER_BLOCKS
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram
from stamphunt.model.scripted_files import FileEvidence
from stamphunt.targets.placement_service import PlacementService
from stamphunt.workload.control_link import ControlLink
from stamphunt.workload.files.control import ScriptControlLink
from stamphunt.workload.messages import HostStatus, LoadCounts
from tests.support.fault_simulation import CAPABILITIES

STALLS_PER_MACHINE_SECOND = 15 / 40


async def serve_agent(context):
    """The reports are the real agent's. A fault takes effect at once, and ends on time."""
    spec, register, ends = context.spec, context.network.register, {}
    supervisor = SimpleNamespace(
        get_crashes=dict,
        configuration_error="",
        list_unkillable_processes=list,
        get_cpu_usage=CpuUsage,
        select_dead_writers=lambda _: [],
    )
    probe = StallMonitor(spec.contract.heal_window)
    agent._register_handlers(context, supervisor, MetadataMonitor(context.metadata), probe, {}, "")

    async def run_fault(request, _):
        order, known = request
        end = ends.setdefault(order.id, time.monotonic() + order.settings.duration)
        is_applying = known is None or known.state == "applying"
        wait_seconds = 0.02 if is_applying else end - time.monotonic() + 0.02
        await asyncio.sleep(min(wait_seconds, faults.POLL_SECONDS))
        state = "active" if time.monotonic() < end else "ended"
        return faults.FaultStatus(state=state, confirmed=True, triggered=True)

    def get_capabilities(role, _):
        machines = enumerate(spec.machine_indexes[role] if role == "server" else ())
        return {index: CAPABILITIES for index, machine in machines if machine == context.index}

    register(faults.RUN_FAULT, run_fault)
    register(faults.GET_CAPABILITIES, get_capabilities)
    register(faults.GET_SET_STATUS, lambda servers, _: faults.ReplicaSetStatus(servers[0]))
    context.network.listen(context.name)
    while context.index in spec.machine_indexes["server"]:
        await asyncio.sleep(random.expovariate(STALLS_PER_MACHINE_SECOND))
        probe._add_stall(time.monotonic() - 0.02, time.monotonic())


async def serve_judge(context):
    spec, register = context.spec, context.network.register
    clients = range(spec.scenario.workload.client_count)
    status = judge.ShardStatus(
        position=1,
        log_position=1,
        lag_seconds=0.0,
        lag_histogram=create_histogram(),
        counts=JudgeCounts(),
        history_lost=False,
        unsettled_writers=np.array([spec.make_client_writer(index, 0) for index in clients]),
        ordering=judge.OrderingStatus(
            operations_without_outcome=0,
            without_outcome_by_host={},
            operations_with_narrow_bounds=0,
            operations_with_wide_bounds=0,
            blind_interval_histogram=create_histogram(),
        ),
    )

    async def get_events(request, _):
        await asyncio.sleep(request.wait_seconds)
        return judge.EventBatch([], request.position, request.min_position + 1)

    def poll_observer(*_):
        servers = range(len(spec.server_names))
        return ObserverStatus(
            instance_id="",
            is_observing=True,
            violations=[],
            has_dropped_violations=False,
            backlog=HealBacklog(NEVER),
            held_addresses=list(range(16 * len(servers) // 10)),
            open_block_count=0,
            read_counts=dict.fromkeys(servers, 1),
        )

    register(judge.PING, lambda *_: None)
    register(judge.GET_STATUS, lambda *_: status)
    register(judge.GET_EVENTS, get_events)
    register(POLL_OBSERVER, poll_observer)
    register(LIST_SERVER_BLOCKS, lambda *_: np.arange(64))
    register(READ_SCRIPTS, lambda request, _: ScriptPage(request.cursor, FileEvidence(), True))
    context.network.listen(context.name)


async def serve_placement(context, placement):
    target = SimpleNamespace(get_placement=lambda: asyncio.sleep(0, placement))
    PlacementService(context, target)
    context.network.listen(context.name)


async def run_relay(context):
    """The real links of a client host. It keeps only the cursor of the placement."""
    histogram = np.array(list(itertools.chain(*((bucket, 2) for bucket in range(20, 40)))))

    def create_status():
        counts = LoadCounts(
            seconds=0.5,
            acknowledged_blocks=50,
            unknown_blocks=0,
            refused_blocks=0,
            read_blocks=50,
            outcomes_outside_faults=OutcomeCounts(writes_acknowledged=50, reads_served=50),
            failures_outside_faults=[],
            is_cpu_bound=False,
            longest_journal_wait_seconds=0.01,
            write_latencies=histogram,
            journal_waits=histogram,
            fault_block_writes=dict.fromkeys(list(link.control.faults.intervals)[-10:], 1),
            failed_write_addresses=[],
        )
        return HostStatus(
            client_count=context.spec.clients_per_host,
            is_connecting=False,
            drain_token=0,
            undrained_cause="",
            counts=counts,
        )

    link = ControlLink(context, create_status, lambda *_: None)
    link.placement = SimpleNamespace(
        cursor=link.placement.cursor,
        apply_delta=lambda delta: setattr(link.placement, "cursor", delta.cursor),
    )
    link.held = SimpleNamespace(
        version=0, apply_delta=lambda delta: setattr(link.held, "version", delta.version)
    )
    await asyncio.sleep(random.random())
    await asyncio.gather(link.run(), ScriptControlLink(context).run(1, lambda: True, lambda: None))
