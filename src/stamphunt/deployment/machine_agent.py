"""Turns the calling process into the agent of one machine."""

import os
import resource
import signal
from collections.abc import Awaitable, Callable, Collection
from functools import partial

import uvloop

from stamphunt.agent.agent import serve_machine
from stamphunt.agent.metadata_monitor import OutageCounter
from stamphunt.agent.processes import Process, get_machine_index, list_processes, list_standbys
from stamphunt.agent.spawner import Spawner
from stamphunt.deployment.entry_points import configure_logging, run_process
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.warmup import load_all_kernels
from stamphunt.faults.host_config import HostConfig
from stamphunt.model.output_files import (
    LOGS_DIRECTORY,
    get_log_path,
)
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.roles import ROLES, Role
from stamphunt.model.run import METADATA_PROCESS
from stamphunt.runtime.allocator import collapse_heap_pages
from stamphunt.runtime.disk import Disk
from stamphunt.targets.registry import load_adapter

_PROCESSES_PER_SPAWNER = 400
_MIN_PROCESSES_FOR_HUGE_PAGES = 200  # with fewer, the forks gain too little to wait for compaction


def run_agent(
    run: MachineRun,
    host_config: HostConfig,
    watch_run: Callable[[], Awaitable[None]],
    roles: Collection[Role] = ROLES,
    node_outages: OutageCounter | None = None,
) -> bool:
    """Run the machine's processes of `roles`, and return whether the coordinator finished.

    The agent also stops when `watch_run` returns, and on a stop signal. The calling process
    must have a single thread, because it forks.
    """
    # Ctrl-Z would suspend only the agent, which counts as a stall and extends heal windows.
    signal.signal(signal.SIGTSTP, signal.SIG_IGN)
    adapter = load_adapter(run.spec.scenario.target.adapter)
    load_all_kernels()
    adapter.load_kernels()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    (run.directory / LOGS_DIRECTORY).mkdir(exist_ok=True)
    configure_logging(
        get_log_path(run.directory, ProcessKind.AGENT), ProcessKind.AGENT.get_name(run.index)
    )

    processes = {} if run.cluster else {METADATA_PROCESS: Process("metadata", 0, "coordinator", 0)}
    for process in *list_processes(run.spec), *([] if run.is_verify else list_standbys(run.spec)):
        is_idle = run.is_verify and process.kind in ("client", "relay")
        is_local = get_machine_index(run.spec, process) == run.index
        if is_local and process.role in roles and not is_idle:
            processes[process.name] = process
    spawners: list[Spawner] = []

    async def serve_run() -> bool:
        name = ProcessKind.AGENT.get_name(run.index)
        context = run.create_context(name, Disk(run.directory), name)
        is_cluster = run.cluster is not None
        return await serve_machine(
            context,
            host_config,
            processes,
            spawners,
            watch_run,
            is_cluster,
            run.incarnation,
            node_outages,
        )

    if len(processes) >= _MIN_PROCESSES_FOR_HUGE_PAGES:
        collapse_heap_pages()
    try:
        for _ in range(min(1 + len(processes) // _PROCESSES_PER_SPAWNER, os.cpu_count() or 1)):
            spawners.append(Spawner(partial(run_process, run, processes), spawners))
        return uvloop.run(serve_run())
    finally:
        for spawner in spawners:
            spawner.close()
        for spawner in spawners:
            os.waitpid(spawner.pid, 0)
