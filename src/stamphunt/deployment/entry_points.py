"""The body of each forked process."""

import asyncio
import contextlib
import faulthandler
import logging
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NoReturn

import uvloop

from stamphunt.agent.processes import Process
from stamphunt.agent.spawner import Event, Failed, Ready, Start
from stamphunt.archive.service import ArchiveService
from stamphunt.audit.expected.service import serve_expected_trees
from stamphunt.audit.files.copies import serve_file_copies
from stamphunt.audit.files.worker import ScriptLogWorker
from stamphunt.audit.observer.service import ObserverService
from stamphunt.audit.scanner.readback import serve_readback
from stamphunt.audit.scanner.replica import serve_scanner
from stamphunt.audit.worker.service import AuditWorker
from stamphunt.clock.reference import run_reference_clock
from stamphunt.coordinator.coordinator import Coordinator
from stamphunt.deployment.machine import MachineRun
from stamphunt.faults.links.emulated import install_link_filter
from stamphunt.faults.validation import needs_volatile_disk
from stamphunt.journal.node import run_journal
from stamphunt.judge.service import JudgeService
from stamphunt.metadata.remote import serve_metadata
from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import (
    METADATA_FILE,
    get_log_path,
    get_node_directory,
)
from stamphunt.model.process_names import ProcessKind
from stamphunt.runtime.allocator import limit_malloc_arenas
from stamphunt.runtime.context import NodeContext, start_listening
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.control import serve_replica_probe, serve_target_control
from stamphunt.targets.registry import list_store_services, load_adapter
from stamphunt.workload.client import run_client
from stamphunt.workload.closing_calls import ClosingCallService
from stamphunt.workload.files.process import run_scripted_files
from stamphunt.workload.prefill.control import serve_prefill
from stamphunt.workload.relay import run_relay

logger = logging.getLogger(__name__)

_MAX_ERROR_CHARACTERS = 1800
_MAX_CLIENTS_AT_NORMAL_PRIORITY = 256  # on a machine with a history node


def configure_logging(log_path: Path, process_name: str) -> None:
    logging.raiseExceptions = False  # a full disk would print a traceback for each record
    logging.basicConfig(
        filename=log_path,
        level=logging.INFO,
        format=f"%(asctime)s {process_name} %(levelname)s %(name)s: %(message)s",
        force=True,
    )


def run_process(
    run: MachineRun,
    processes: Mapping[str, Process],
    command: Start,
    send_event: Callable[[Event], None],
) -> int:
    process = processes[command.name]
    log_path = get_log_path(run.directory, process.node_name)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    log_descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    os.dup2(log_descriptor, 1)
    os.dup2(log_descriptor, 2)
    faulthandler.enable(2)
    configure_logging(log_path, process.name)
    if process.kind in (ProcessKind.JUDGE, ProcessKind.FILES):  # their threads free large buffers
        limit_malloc_arenas()  # before the event loop, whose tasks start threads
    if process.kind == ProcessKind.CLIENT and _has_client_majority(run):
        with contextlib.suppress(OSError):  # a sandbox may forbid it
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    uvloop.run(_run_until_exit(run, process, command.writer, send_event))


def _has_client_majority(run: MachineRun) -> bool:
    """Return whether a judge would get a fraction of a core while the machine's clients are busy.

    Linux divides the time by process. See journal/timeout-storm.md.
    """
    indexes = run.spec.machine_indexes
    client_count = indexes["client"].count(run.index) * run.spec.clients_per_host
    return run.index in indexes["checker"] and client_count > _MAX_CLIENTS_AT_NORMAL_PRIORITY


async def _run_until_exit(
    run: MachineRun, process: Process, writer: int, send_event: Callable[[Event], None]
) -> NoReturn:
    """Exit from inside the event loop: an orderly shutdown would wait for hung threads."""
    try:
        context = _create_context(run, process)
        task = asyncio.create_task(_run_kind(run, process, context, writer))
        await asyncio.sleep(0)  # the task registers its handlers
        if not task.done():
            if process.name in run.spec.endpoints:
                start_listening(context)
            send_event(Ready(process.name))
        await task
    except Exception as error:
        logger.exception("exiting")
        cause = _get_first_cause(error)
        is_user_error = isinstance(cause, ConfigurationError)
        text = str(cause) if is_user_error else repr(cause)
        send_event(Failed(process.name, text[:_MAX_ERROR_CHARACTERS], is_user_error))
        os._exit(4)
    os._exit(0)


def _get_first_cause(error: BaseException) -> BaseException:
    return _get_first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


def _create_context(run: MachineRun, process: Process) -> NodeContext:
    spec = run.spec
    directory = get_node_directory(run.directory, process.node_name)
    directory.mkdir(parents=True, exist_ok=True)
    has_services = bool(list_store_services(spec.scenario))
    disk = Disk(directory, needs_volatile_disk(spec, process.role, has_services))
    source_name = (
        ProcessKind.RELAY.get_name(process.node_index) if process.kind == "client" else process.name
    )
    return run.create_context(process.name, disk, source_name)


async def _run_kind(run: MachineRun, process: Process, context: NodeContext, writer: int) -> None:
    adapter = load_adapter(run.spec.scenario.target.adapter)
    if process.is_service:
        service = next(item for item in adapter.services if item.name == process.kind)
        install_link_filter(context)
        await service.run(context)
        return
    match process.kind:
        case "coordinator" if run.cluster:
            from stamphunt.deployment.candidate import CandidateProcess  # imports etcd's client

            await CandidateProcess(run, context).run()
            return
        case "coordinator":
            await Coordinator(context, run.is_verify, session=run.session).run()
            return
        case "metadata":
            serve_metadata(context.network, SqliteStore(run.directory / METADATA_FILE))
        case "journal":
            await run_journal(context)
        case "clock":
            await run_reference_clock(context)
        case "judge":
            judges = JudgeService(context)
            serve_expected_trees(context, judges)
            AuditWorker(context)
            ScriptLogWorker(context)
            ArchiveService(context)
            await gather_results([judges.run(), ObserverService(context, judges).run()])
        case "relay":
            await run_relay(context)
        case "client":
            await run_client(context, adapter(context), writer)
        case "files":
            await run_scripted_files(context, adapter(context))
        case "bulk":
            target = adapter(context)
            serve_target_control(context, target)
            serve_prefill(context, target, ClosingCallService(context, target).record_observation)
            serve_readback(context, target)
        case "scanner":
            target = adapter(context)
            serve_replica_probe(context, target)
            serve_scanner(context, target)
            serve_file_copies(context, target)
    await asyncio.Event().wait()
