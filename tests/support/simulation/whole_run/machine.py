"""The real commands, agent and processes of a local run, on the simulated loop and network."""

import asyncio
import contextlib
import contextvars
import inspect
import io
import logging
import os
import signal
import subprocess
import sys
from typing import NamedTuple

import uvloop

from stamphunt.agent.spawner import Exited, Start
from stamphunt.agent.stall_monitor import StallMonitor
from stamphunt.cli.main import run_command_line
from stamphunt.deployment import entry_points, machine_agent, owner_storage, plan
from stamphunt.deployment import machine as deployment_machine
from stamphunt.deployment.live_report import LiveReport
from stamphunt.runtime.metrics import Metrics
from tests.support.simulation.loop import CURRENT_PROCESS, Process
from tests.support.simulation.network import Fabric, SimulatedNetwork
from tests.support.simulation.whole_run.system import ProcessEnded, replace_function

_MAX_COMMAND_SECONDS = 900.0
_CRASH_MESSAGE = "the simulated machine crashed"


class CommandResult(NamedTuple):
    exit_code: int
    output: bytes
    messages: str

    @property
    def has_crashed(self):
        return _CRASH_MESSAGE in self.messages


class ObservedNetwork(SimulatedNetwork):
    """Reports each request once its handler has run, before the reply is sent."""

    def __init__(self, fabric, process, on_request):
        super().__init__(fabric, process)
        self._on_request = on_request
        process.network = self
        process.exit_callbacks.append(lambda: self.shut_down(notify_peers=True))

    def register(self, method, handler):
        async def await_reply(awaitable):
            reply = await awaitable
            self._on_request(self.process, method.name)
            return reply

        def handle_request(request, connection):
            reply = handler(request, connection)
            if inspect.isawaitable(reply):
                return await_reply(reply)
            self._on_request(self.process, method.name)
            return reply

        super().register(method, handle_request)

    def register_deferred(self, method, handler):
        def handle_request(request, receiver):
            handler(request, receiver)
            self._on_request(self.process, method.name)

        super().register_deferred(method, handle_request)

    def drop_connections(self, notify_peers):
        for socket in list(self.sockets):
            socket.abort(notify_peers)


class SimulatedMachine:
    """It is also the agent's fork server."""

    pid = os.getpid()

    def __init__(self, loop, generator, on_request):
        self._loop = loop
        self.fabric = Fabric(generator)
        self._descriptions = {}
        self._partitioned_nodes = set()
        self._stall_monitor = None
        self.processes = {}  # the newest of each name
        deployment_machine.Network = lambda *_: ObservedNetwork(
            self.fabric, CURRENT_PROCESS.get(), on_request
        )
        Metrics.start_server = LiveReport.update = lambda *_: None
        for name in [name for name in vars(StallMonitor) if name.startswith("watch_")]:
            # Each starts a real thread.
            setattr(
                StallMonitor, name, lambda probe, *_, **__: setattr(self, "_stall_monitor", probe)
            )
        plan._find_free_ports = lambda _: 2000  # a port that is in use would change the run
        machine_agent.Spawner = self._create_spawner
        machine_agent.configure_logging = lambda *_: None
        uvloop.run = lambda coroutine: loop.run_until_complete(self._run_agent(coroutine))
        self._replace_process_functions()
        self._owner_tokens = []
        replace_function(owner_storage.exchange_stored_token, self._exchange_owner_token)

    def run_command(self, *arguments):
        """Run `stamphunt` with `arguments`."""
        logging.info("stamphunt %s", " ".join(map(str, arguments)))
        with (
            contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO())) as output,
            contextlib.redirect_stderr(io.StringIO()) as messages,
        ):
            exit_code = run_command_line([*map(str, arguments)])
        logging.info("exit code %d: %s", exit_code, messages.getvalue())
        return CommandResult(exit_code, output.buffer.getvalue(), messages.getvalue())

    def _exchange_owner_token(self, _directory, _spec, _cluster, known, new_token, _timeout):
        """The real function forks, so the store in memory would not keep its writes."""
        if new_token is not None and all(token in known for token in self._owner_tokens):
            self._owner_tokens = [new_token]
        return self._owner_tokens

    def _replace_process_functions(self):
        exit_for_real, run_for_real, wait_for_real = os._exit, subprocess.run, os.waitpid

        def exit_process(exit_code):
            if (process := CURRENT_PROCESS.get()) is None:
                exit_for_real(exit_code)
            self.kill_process(process.name, exit_code)
            raise ProcessEnded

        def run_subprocess(command, **options):
            if command[:4] == [sys.executable, "-P", "-m", "stamphunt"]:
                exit_code = self.run_command(*command[4:]).exit_code
                return subprocess.CompletedProcess(command, exit_code)
            return run_for_real(["true"] if command[0] == "sync" else command, **options)

        os._exit, subprocess.run = exit_process, run_subprocess
        os.waitpid = lambda pid, flags: (pid, 0) if pid == self.pid else wait_for_real(pid, flags)

    async def _run_agent(self, coroutine):
        agent, is_killed = Process(self._loop, "agent-0"), self._loop.create_future()
        self.processes = {agent.name: agent}
        agent.exit_callbacks.append(lambda: is_killed.set_result(True))
        task = self._loop.create_task(coroutine, context=agent.context.copy())
        try:
            async with asyncio.timeout(_MAX_COMMAND_SECONDS):
                await asyncio.wait([task, is_killed], return_when=asyncio.FIRST_COMPLETED)
            if is_killed.done():
                raise ProcessEnded(_CRASH_MESSAGE)
            return task.result()
        finally:
            for name in self.processes:
                self.kill_process(name)

    def _create_spawner(self, run_process, _):
        self._run, self._descriptions = run_process.args
        return self

    def close(self):
        pass

    def start_reading(self, on_event):
        agent = self.processes["agent-0"]
        self._send_event = lambda event: agent.call_at(self._loop.time() + 0.001, on_event, event)

    def send_command(self, command):
        if isinstance(command, Start):
            process = self.processes[command.name] = Process(self._loop, command.name)
            main = entry_points._run_until_exit(
                self._run, self._descriptions[command.name], command.writer, self._send_event
            )
            self._loop.create_task(main, context=process.context.copy())
        elif command.number == signal.SIGKILL:
            self.kill_process(command.name)
        elif command.number == signal.SIGSTOP:
            self.processes[command.name].is_paused = True
        else:
            self.processes[command.name].resume()

    def kill_process(self, name, exit_code=-signal.SIGKILL):
        process = self.processes.get(name)
        if process and process.is_alive:
            process.is_alive = False
            for callback in process.exit_callbacks:
                callback()
            if name in self._descriptions:
                self._send_event(Exited(name, exit_code, 0.0))

    def pause_process(self, name, seconds):
        if process := self.processes.get(name):
            process.is_paused = True
            self._loop.call_later(seconds, process.resume, context=contextvars.Context())

    def hang_and_kill_process(self, name, seconds):
        """Unlike after a pause, the requests that arrive meanwhile are lost."""
        self.pause_process(name, seconds + 1)
        self._loop.call_later(seconds, self.kill_process, name, context=contextvars.Context())

    def set_partition(self, node_name, is_partitioned):
        """Cut a node off from all others. Like the real fault, it leaves the agent reachable."""
        nodes = self._partitioned_nodes
        (nodes.add if is_partitioned else nodes.discard)(node_name)
        owners = {
            name: "" if item.kind == "metadata" else item.node_name
            for name, item in self._descriptions.items()
        }
        self.fabric.blocked_links = {
            (sender, receiver)
            for sender in owners
            for receiver in owners
            if owners[sender] != owners[receiver] and nodes & {owners[sender], owners[receiver]}
        }

    def report_stall(self, seconds):
        """Make the agent measure a stall of its machine."""
        operation = contextlib.ExitStack()
        operation.enter_context(self._stall_monitor._time_operation("disk", 0.0))
        self._loop.call_later(seconds, operation.close, context=contextvars.Context())
