"""Rough estimates of what a scenario needs. `journal/scenario-estimates.md` has the constants."""

import itertools
import math
from collections import Counter

from msgspec import Struct

from stamphunt.agent.processes import get_machine_index, list_processes
from stamphunt.deployment.plan import plan_layout
from stamphunt.faults.requirements import has_disk_fault
from stamphunt.filestore.options import parse_options
from stamphunt.filestore.storage import compute_segment_bytes
from stamphunt.filestore.tree.file_tree import RESERVED_SPACE_BYTES
from stamphunt.model.fault_settings import count_scheduled_faults
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_SIZE
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import MIB, Contract, Phase, Scenario
from stamphunt.model.units import format_duration, format_size
from stamphunt.model.verification import (
    UNTHROTTLED_BLOCK_WRITES_PER_SECOND,
    estimate_scan_bytes,
    plan_for_disks,
)
from stamphunt.runtime.run_directory import RESERVE_BYTES
from stamphunt.targets.reference import ReferenceTarget
from stamphunt.targets.registry import load_adapter

_SHARED_MEMORY = 250 * MIB
_PROCESS_MEMORY = 12 * MIB
_MAX_HISTORY_NODE_MEMORY = 1024 * MIB
_INDEX_BYTES_PER_BLOCK = 64
_HISTORY_COPY_COUNT = 4  # three in the journal, and one in the output directory
_WRITE_AHEAD_LOG_SIZE = 32 * MIB  # per history node
_OUTPUT_DIRECTORY_SIZE = 4 * MIB + RESERVE_BYTES  # the metadata store, logs and reports
_SPOOL_SIZE = MIB // 2  # per client
_UNDO_BYTES_PER_SEGMENT_BYTE = 1.5  # an emulated power loss keeps what unsynced writes replaced
_LOOP_DISK_OVERHEAD = 16 * MIB  # per server
_STARTUP_SECONDS = 3.0
_CLOSING_SECONDS = 3.0
_CREATION_SECONDS_PER_COPY = 0.001  # of a file: creating it, and its first synced write
_AUDIT_SECONDS_PER_COPY = 0.001  # two passes, the read-back and the closing probes
_SCRIPT_AUDIT_SECONDS = 6.0
_STORE_BYTES_PER_FILE_STEP = 2000
_HISTORY_BYTES_PER_FILE_STEP = 100
# The heal rule's records under generated faults; see journal/where-the-time-goes.md.
_OBSERVATION_BYTES_PER_WRITE = 250
_MAX_OBSERVATION_BYTES_PER_SECOND = 400_000  # of a history node


class AuditEstimates(Struct, kw_only=True):
    """For some number of disks, and a store whose change tokens work."""

    prefill_seconds: float
    verification_seconds: float  # the last part of the load; 0 unless the audit is incremental
    scan_seconds: float  # after the heal window


class Estimates(Struct, kw_only=True):
    """Totals over all machines."""

    process_count: int
    block_write_count: int
    is_unthrottled: bool
    fault_count: int
    memory_bytes: int
    history_disk_bytes: int
    store_disk_bytes: int
    includes_store_logs: bool
    load_seconds: float
    heal_window_seconds: float
    seconds_on_one_machine: float
    seconds_on_cluster: float
    disk_bytes_per_second: int
    audit_on_one_machine: AuditEstimates
    audit_on_cluster: AuditEstimates


class MachineEstimates(Struct, kw_only=True):
    name: str
    node_counts: dict[Role, int]
    process_count: int
    memory_bytes: int
    disk_bytes: int  # of stamphunt's own data, before compression
    store_disk_bytes: int


def compute_estimates(scenario: Scenario, server_count: int, contract: Contract) -> Estimates:
    workload, layout = scenario.workload, plan_layout(scenario)
    adapter = load_adapter(scenario.target.adapter)
    node_counts = {"server": server_count, "client": workload.host_count}
    process_count = (
        3  # the agent, the metadata store and the coordinator
        + server_count
        + 2 * (scenario.checker.node_count + workload.host_count)
        + workload.client_count
        + (workload.host_count if layout.script_shard_count else 0)
        + sum(node_counts.get(service.role, 1) for service in adapter.services)
    )
    block_writes, record_count = _estimate_load(scenario)
    prefill_blocks = layout.file_count * layout.prefill_blocks
    total_blocks = layout.file_count * layout.file_blocks
    index_bytes = _INDEX_BYTES_PER_BLOCK * min(total_blocks, block_writes)
    new_blocks = min(total_blocks - prefill_blocks, block_writes * (1 - workload.prefill_fraction))
    prefill_bytes = prefill_blocks * layout.block_size * contract.replica_count
    store_bytes = prefill_bytes + new_blocks * layout.block_size * contract.replica_count
    file_steps = workload.files.steps_per_second * scenario.duration if workload.files else 0
    store_bytes += file_steps * _STORE_BYTES_PER_FILE_STEP * contract.replica_count
    local_audit, cluster_audit = (
        _estimate_audit(scenario, layout, contract, count) for count in (1, max(server_count, 1))
    )
    if issubclass(adapter, ReferenceTarget):
        store_bytes += server_count * _estimate_server_overhead(scenario)
    heal_window = max([contract.heal_window, *(item.heal_window or 0 for item in scenario.faults)])
    fixed_seconds = _STARTUP_SECONDS + scenario.duration + heal_window + _CLOSING_SECONDS
    fixed_seconds += _SCRIPT_AUDIT_SECONDS if workload.files else 0
    history_bytes = record_count * RECORD_SIZE * _HISTORY_COPY_COUNT + index_bytes
    history_bytes += file_steps * _HISTORY_BYTES_PER_FILE_STEP * _HISTORY_COPY_COUNT
    if contract.compare_replicas:
        node_seconds = scenario.checker.node_count * scenario.duration
        history_bytes += _HISTORY_COPY_COUNT * min(
            _OBSERVATION_BYTES_PER_WRITE * block_writes,
            _MAX_OBSERVATION_BYTES_PER_SECOND * node_seconds,
        )
    history_bytes += _OUTPUT_DIRECTORY_SIZE + _SPOOL_SIZE * workload.client_count
    history_memory = min(index_bytes, _MAX_HISTORY_NODE_MEMORY * scenario.checker.node_count)
    return Estimates(
        process_count=process_count,
        block_write_count=round(block_writes),
        is_unthrottled=not workload.block_writes_per_second,
        fault_count=count_scheduled_faults(scenario.faults, scenario.duration)
        + _estimate_generated_faults(scenario, server_count, contract),
        memory_bytes=round(_SHARED_MEMORY + process_count * _PROCESS_MEMORY + history_memory),
        history_disk_bytes=round(
            history_bytes + _WRITE_AHEAD_LOG_SIZE * scenario.checker.node_count
        ),
        store_disk_bytes=round(store_bytes),
        includes_store_logs=issubclass(adapter, ReferenceTarget),
        load_seconds=scenario.duration,
        heal_window_seconds=heal_window,
        seconds_on_one_machine=round(
            fixed_seconds + local_audit.prefill_seconds + local_audit.scan_seconds
        ),
        seconds_on_cluster=round(
            fixed_seconds + cluster_audit.prefill_seconds + cluster_audit.scan_seconds
        ),
        disk_bytes_per_second=scenario.audit.scan_rate,
        audit_on_one_machine=local_audit,
        audit_on_cluster=cluster_audit,
    )


def _estimate_audit(
    scenario: Scenario, layout: Layout, contract: Contract, disk_count: int
) -> AuditEstimates:
    rate, replica_count = scenario.audit.scan_rate * disk_count, contract.replica_count
    copies_per_disk = (layout.file_count + 1) * replica_count / disk_count
    prefill_bytes = layout.file_count * layout.prefill_blocks * layout.block_size * replica_count
    scan_bytes = estimate_scan_bytes(scenario, layout, contract)
    # The closing probes change the tokens of the writable files, which are then compared again.
    late_bytes = scan_bytes * (2 * replica_count + 1) / (replica_count + 1)
    verification_seconds = 0.0
    if plan := plan_for_disks(scenario, layout, contract, disk_count):
        verification_seconds = scenario.duration - plan.begin_seconds
        share = plan.file_count / layout.file_count
        backlog_bytes = max(share * scan_bytes - rate * verification_seconds, 0)
        late_bytes = (1 - share) * late_bytes + backlog_bytes
    return AuditEstimates(
        prefill_seconds=round(prefill_bytes / rate + copies_per_disk * _CREATION_SECONDS_PER_COPY),
        verification_seconds=round(verification_seconds),
        scan_seconds=round(late_bytes / rate + copies_per_disk * _AUDIT_SECONDS_PER_COPY),
    )


def compute_machine_estimates(spec: RunSpec, totals: Estimates) -> list[MachineEstimates]:
    """Divide `totals` among the machines of a cluster."""
    checker, workload = spec.scenario.checker, spec.scenario.workload
    history_disk = totals.history_disk_bytes - _OUTPUT_DIRECTORY_SIZE
    history_disk -= _SPOOL_SIZE * workload.client_count
    history_memory = totals.memory_bytes - _SHARED_MEMORY - totals.process_count * _PROCESS_MEMORY
    # Each history node saves its shards, and the coordinator's machine gets a further copy.
    copied_bytes = history_disk // _HISTORY_COPY_COUNT * checker.copy_history
    disk_per_node: dict[Role, int] = {
        "coordinator": _OUTPUT_DIRECTORY_SIZE + copied_bytes,
        "checker": history_disk // checker.node_count,
        "client": _SPOOL_SIZE * spec.clients_per_host,
    }
    process_counts = Counter(get_machine_index(spec, item) for item in list_processes(spec))
    node_counts = [Counter[Role]() for _ in spec.machine_names]
    for role in ROLES:
        for index in spec.machine_indexes[role] if role != "metadata" else ():
            node_counts[index][role] += 1
    return [
        MachineEstimates(
            name=name,
            node_counts=dict(counts),
            process_count=1 + process_counts[index],  # with the agent
            memory_bytes=_SHARED_MEMORY
            + (1 + process_counts[index]) * _PROCESS_MEMORY
            + counts["checker"] * history_memory // checker.node_count,
            disk_bytes=sum(counts[role] * size for role, size in disk_per_node.items()),
            store_disk_bytes=counts["server"]
            * totals.store_disk_bytes
            // max(len(spec.server_names), 1),
        )
        for index, (name, counts) in enumerate(zip(spec.machine_names, node_counts, strict=True))
    ]


def _estimate_server_overhead(scenario: Scenario) -> float:
    """Return the bytes that a server of the reference store needs besides its replicas."""
    segment_bytes = compute_segment_bytes(scenario, parse_options(scenario).server_count)
    real_bytes = _LOOP_DISK_OVERHEAD * has_disk_fault(scenario, "server", has_services=True)
    has_power_loss = "power_loss" in scenario.get_fault_actions("server")
    emulated_bytes = _UNDO_BYTES_PER_SEGMENT_BYTE * segment_bytes * has_power_loss
    fault_bytes = {"real": real_bytes, "emulated": emulated_bytes}.get(
        scenario.disk_faults, max(real_bytes, emulated_bytes)
    )
    return (
        2 * segment_bytes + fault_bytes + (RESERVED_SPACE_BYTES if scenario.workload.files else 0)
    )


def _estimate_generated_faults(scenario: Scenario, server_count: int, contract: Contract) -> int:
    if (settings := scenario.fault_generator) is None:
        return 0
    parallel_count = max(1, server_count // (contract.replica_count + 1))
    parallel_count = min(parallel_count, settings.max_parallel_sequences or parallel_count)
    outage = settings.max_outage or contract.heal_window
    period = 2 * outage + contract.heal_window + scenario.audit.interval + 1
    return parallel_count * settings.max_steps * math.ceil(scenario.duration / period)


def _estimate_load(scenario: Scenario) -> tuple[float, float]:
    """Return the number of block writes, and of journal records."""
    workload = scenario.workload
    phases = [Phase(), *workload.phases]
    ends = [*(phase.at for phase in workload.phases), scenario.duration]
    seconds = sum(
        (end - phase.at) * phase.rate_multiplier for phase, end in zip(phases, ends, strict=True)
    )
    blocks = seconds * (workload.block_writes_per_second or UNTHROTTLED_BLOCK_WRITES_PER_SECOND)
    requests = blocks / (sum(workload.write_blocks) / 2)
    records_per_read = 1 + sum(workload.read_blocks) / 2  # at most one result per block
    if workload.read_fraction == 1:
        return 0, requests * records_per_read
    reads = requests * workload.read_fraction / (1 - workload.read_fraction)
    return blocks, 2 * requests + reads * records_per_read


def describe_estimates(estimates: Estimates) -> list[str]:
    assumption = f", if the store takes {UNTHROTTLED_BLOCK_WRITES_PER_SECOND:,}/s"
    local, cluster = estimates.audit_on_one_machine, estimates.audit_on_cluster

    def describe_times(local_seconds: float, cluster_seconds: float) -> str:
        return (
            f"{format_duration(local_seconds)} on one machine, "
            f"{format_duration(cluster_seconds)} with one disk per server"
        )

    verification = "after the load"
    if local.verification_seconds or cluster.verification_seconds:
        times = describe_times(local.verification_seconds, cluster.verification_seconds)
        verification = f"in the last part of the load: {times}"
    heal_window = estimates.heal_window_seconds
    rows = {
        "Block writes": f"{estimates.block_write_count:,}"
        + (assumption if estimates.is_unthrottled else ""),
        "Faults": f"{estimates.fault_count:,}",
        "Processes": f"{estimates.process_count:,}",
        "Memory": format_size(estimates.memory_bytes),
        "History disk": f"{format_size(estimates.history_disk_bytes)} before compression",
        "Store disk": f"{format_size(estimates.store_disk_bytes)} of replica files"
        + (" and logs" if estimates.includes_store_logs else ", without the store's own logs"),
        "Prefill": describe_times(local.prefill_seconds, cluster.prefill_seconds),
        "Verification": verification,
        "Verdict": "after the load: "
        + describe_times(heal_window + local.scan_seconds, heal_window + cluster.scan_seconds),
        "Time": describe_times(estimates.seconds_on_one_machine, estimates.seconds_on_cluster),
        "": f"(load {format_duration(estimates.load_seconds)}, heal window "
        f"{format_duration(estimates.heal_window_seconds)}, prefill and audit at "
        f"{format_size(estimates.disk_bytes_per_second)}/s per disk)",
    }
    return ["Estimates, over all machines:", *(f"  {key:<14}{text}" for key, text in rows.items())]


def describe_machine_estimates(machines: list[MachineEstimates]) -> list[str]:
    """Return one line for each run of machines with the same estimates."""

    def describe_machine(item: MachineEstimates) -> str:
        nodes = ", ".join(f"{count} {role}" for role, count in item.node_counts.items())
        return (
            f"{nodes or 'no node'}; {item.process_count:,} process(es), "
            f"{format_size(item.memory_bytes)} of memory, {format_size(item.disk_bytes)} of disk"
            + f" and {format_size(item.store_disk_bytes)} in the store"
            * bool(item.store_disk_bytes)
        )

    lines = ["Estimates, per machine:"]
    for text, group in itertools.groupby(machines, describe_machine):
        first, *others = (item.name for item in group)
        names = f"{first} to {others[-1]} ({len(others) + 1:,})" if others else first
        lines.append(f"  {names}: {text}")
    return lines
