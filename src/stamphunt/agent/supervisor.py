"""Keeps the processes of one machine running, except those that a fault holds down."""

import asyncio
import logging
import signal
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import psutil

from stamphunt.agent.processes import Process
from stamphunt.agent.protocol import CpuUsage, Crash
from stamphunt.agent.spawner import (
    EXIT_TIMEOUT_SECONDS,
    Event,
    Exited,
    Failed,
    Ready,
    Signal,
    Spawner,
    Start,
    Started,
)
from stamphunt.model.content import WRITER_LIMIT
from stamphunt.model.errors import ConfigurationError, RunAbortedError
from stamphunt.model.exit_codes import EXIT_RESTART
from stamphunt.model.output_files import (
    get_log_path,
)
from stamphunt.model.roles import Role
from stamphunt.model.run import COORDINATOR
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.writer_ids import reserve_incarnations
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_MAX_RESTART_DELAY_SECONDS = 2.0
_MAX_COORDINATOR_FAILURES = 20  # and one more for each hour of the load
_INCARNATIONS_PER_RESERVATION = 4


@dataclass
class _Child:
    process: Process
    spawner: Spawner
    should_run: bool = False
    is_retired: bool = False  # never started again
    is_spawned: bool = False  # from Start until Exited
    is_killed: bool = False
    is_unkillable: bool = False
    is_ready: bool = False
    pid: int = 0
    writer: int = 0
    writer_count: int = 0
    failure: Failed | None = None
    failure_count: int = 0
    crash_count: int = 0
    last_error: str = ""
    changed: asyncio.Event = field(default_factory=asyncio.Event)


class Supervisor:
    """Implements `faults.executor.ProcessControl`."""

    def __init__(
        self, context: NodeContext, processes: Mapping[str, Process], spawners: Sequence[Spawner]
    ) -> None:
        self._context = context
        self._spawners = spawners
        self._children = {
            name: _Child(process, spawners[index % len(spawners)])
            for index, (name, process) in enumerate(processes.items())
        }
        self._nodes: dict[tuple[Role, int], list[Process]] = {}
        for process in processes.values():
            if process.kind != "metadata":
                self._nodes.setdefault((process.role, process.node_index), []).append(process)
        self._incarnations: dict[int, list[int]] = {}  # reserved, by client host
        self._writer_lock = asyncio.Lock()
        self._exited_cpu = CpuUsage()
        self._tasks = TaskSet()
        self.configuration_error = ""
        # Resolved when the coordinator has finished, or with the error that ends the run.
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        for spawner in spawners:
            spawner.start_reading(self._handle_event)

    def get_process_names(self, role: Role, index: int, process: str = "all") -> list[str]:
        return [
            item.name
            for item in self._nodes.get((role, index), [])
            if process in ("all", "mount" if item.is_service else item.kind)
            and item.kind != "scanner"
        ]

    def get_all_process_names(self, role: Role, index: int) -> list[str]:
        return [item.name for item in self._nodes.get((role, index), [])]

    async def start(self, names: Iterable[str]) -> None:
        children = [self._children[name] for name in names]
        for child in children:
            child.should_run = not child.is_retired
        for child in children:
            await self._spawn_child(child)
        for child in children:
            while child.should_run and not (child.is_ready or child.is_unkillable):
                await child.changed.wait()

    async def kill(self, names: Iterable[str]) -> None:
        """Wait for the exits. Those that do not come are in `list_unkillable_processes`."""
        children = [self._children[name] for name in names]
        for child in children:
            child.should_run = child.is_ready = False
            child.is_killed = child.is_spawned
            self._signal_child(child, signal.SIGKILL)
            _notify_waiters(child)
        try:
            for child in children:
                while child.is_killed:
                    async with asyncio.timeout(EXIT_TIMEOUT_SECONDS):
                        await child.changed.wait()
        except TimeoutError:
            for child in children:
                child.is_unkillable = child.is_killed
            logger.warning("still alive after SIGKILL: %s", self.list_unkillable_processes())

    def list_pids(self, names: Sequence[str]) -> list[int]:
        return [pid for name in names if (pid := self._children[name].pid)]

    def list_server_pids(self) -> list[int]:
        """Return the running servers of the store. Another thread may call it."""
        return [
            pid
            for child in self._children.values()
            if (pid := child.pid) and child.process.is_service and child.process.role == "server"
        ]

    def list_unkillable_processes(self) -> list[str]:
        return [name for name, child in self._children.items() if child.is_unkillable]

    def pause(self, names: Iterable[str]) -> None:
        for name in names:
            self._signal_child(self._children[name], signal.SIGSTOP)

    def resume(self, names: Iterable[str]) -> None:
        for name in names:
            self._signal_child(self._children[name], signal.SIGCONT)

    async def retire(self, names: Sequence[str]) -> None:
        """Kill the processes for good: the end of a fault does not start them again."""
        for name in names:
            self._children[name].is_retired = True
        await self.kill(names)

    def get_crashes(self) -> dict[str, Crash]:
        return {
            name: Crash(child.crash_count, child.last_error, child.should_run > child.is_ready)
            for name, child in self._children.items()
            if child.crash_count
        }

    def select_dead_writers(self, writers: Iterable[int]) -> list[int]:
        """`writers` come from the journal, so each of them has been started."""
        alive = {child.writer for child in self._children.values() if child.is_spawned}
        return [writer for writer in writers if writer not in alive]

    def get_cpu_usage(self) -> CpuUsage:
        usage = CpuUsage(self._exited_cpu.checker_seconds, self._exited_cpu.target_seconds)
        for pid in (psutil.Process().pid, *(spawner.pid for spawner in self._spawners)):
            usage.checker_seconds += _get_cpu_seconds(pid)
        for child in self._children.values():
            if child.pid:
                _add_cpu_seconds(usage, child, _get_cpu_seconds(child.pid))
        return usage

    def _signal_child(self, child: _Child, number: int) -> None:
        if child.is_spawned:
            child.spawner.send_command(Signal(child.process.name, number))

    async def _spawn_child(self, child: _Child, delay_seconds: float = 0.0) -> None:
        if delay_seconds:
            await asyncio.sleep(delay_seconds)
        writer = 0
        if child.process.kind == "client" and child.should_run and not child.is_spawned:
            writer = await self._allocate_writer(child)
        if child.should_run and not child.is_spawned:
            child.is_spawned, child.writer, child.failure = True, writer, None
            child.spawner.send_command(Start(child.process.name, writer))

    async def _allocate_writer(self, child: _Child) -> int:
        spec, host_index = self._context.spec, child.process.node_index
        incarnations = self._incarnations.setdefault(host_index, [])
        async with self._writer_lock:
            if len(incarnations) <= child.writer_count:
                count = _INCARNATIONS_PER_RESERVATION
                incarnations += await reserve_incarnations(self._context, host_index, count)
            writer = spec.make_client_writer(child.process.number, incarnations[child.writer_count])
            child.writer_count += 1
        if writer >= WRITER_LIMIT:
            raise ConfigurationError(f"the run has used all {WRITER_LIMIT} writer IDs")
        return writer

    def _handle_event(self, event: Event) -> None:
        if event.name not in self._children:
            assert isinstance(event, Failed)
            self._finish_run(RunAbortedError(event.error))
            return
        child = self._children[event.name]
        match event:
            case Started():
                child.pid = event.pid
            case Ready():
                child.is_ready = not child.is_killed
            case Failed():
                child.failure = event
            case Exited():
                was_killed = child.is_killed
                child.is_spawned = child.is_ready = child.is_killed = child.is_unkillable = False
                child.pid = 0
                _add_cpu_seconds(self._exited_cpu, child, event.cpu_seconds)
                is_planned = was_killed or (
                    child.process.kind == "coordinator" and event.exit_code == EXIT_RESTART
                )
                self._restart_child(child, None if is_planned else event.exit_code)
        _notify_waiters(child)

    def _restart_child(self, child: _Child, crash_exit_code: int | None) -> None:
        is_coordinator = child.process.name == COORDINATOR  # a standby ends a run itself
        if is_coordinator and crash_exit_code == 0:
            child.should_run = False
            self._finish_run(None)
            return
        delay = 0.0
        if crash_exit_code is not None:
            self._record_crash(child, crash_exit_code)
            delay = min(0.1 * child.crash_count, _MAX_RESTART_DELAY_SECONDS)
        # Without these processes, nothing else would end the run.
        is_essential = is_coordinator or child.process.kind == "metadata"
        if child.failure and child.failure.is_configuration_error:
            if is_essential:
                self._finish_run(ConfigurationError(child.failure.error))
            self.configuration_error = self.configuration_error or child.failure.error
        failure_limit = _MAX_COORDINATOR_FAILURES + self._context.spec.scenario.duration // 3600
        if is_essential and child.failure_count >= failure_limit:
            log_path = get_log_path(self._context.machine_directory, child.process.node_name)
            self._finish_run(
                RunAbortedError(
                    f"{child.process.name} crashed {child.failure_count} times, last with "
                    f"{child.last_error}; see {log_path}"
                )
            )
        self._tasks.start_task(self._respawn_child(child, delay))

    async def _respawn_child(self, child: _Child, delay_seconds: float) -> None:
        try:
            await self._spawn_child(child, delay_seconds)
        except ConfigurationError as error:
            self._finish_run(error)

    def _record_crash(self, child: _Child, exit_code: int) -> None:
        child.crash_count += 1
        child.failure_count += exit_code != -signal.SIGKILL
        child.last_error = child.failure.error if child.failure else f"exit code {exit_code}"
        logger.warning("%s crashed: %s", child.process.name, child.last_error)

    def _finish_run(self, error: Exception | None) -> None:
        if self.finished.done():
            return
        if error is None:
            self.finished.set_result(None)
        else:
            self.finished.set_exception(error)


def _notify_waiters(child: _Child) -> None:
    child.changed.set()
    child.changed.clear()


def _add_cpu_seconds(usage: CpuUsage, child: _Child, seconds: float) -> None:
    if child.process.is_service:
        usage.target_seconds += seconds
    else:
        usage.checker_seconds += seconds


def _get_cpu_seconds(pid: int) -> float:
    try:
        times = psutil.Process(pid).cpu_times()
    except psutil.NoSuchProcess:
        return 0.0
    return times.user + times.system
