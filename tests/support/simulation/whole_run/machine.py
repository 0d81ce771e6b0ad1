"""The real agent and the real processes of a local run, on the simulated loop and network."""

import asyncio
import contextvars
import inspect
import os
import signal

from stamphunt.agent.agent import serve_machine
from stamphunt.agent.processes import Process as ProcessDescription
from stamphunt.agent.processes import list_processes
from stamphunt.agent.spawner import Exited, Start
from stamphunt.agent.stall_probe import StallProbe
from stamphunt.deployment import entry_points
from stamphunt.deployment import machine as deployment_machine
from stamphunt.deployment.machine import MachineRun
from stamphunt.faults.host_config import load_host_config
from stamphunt.model.run import METADATA_PROCESS
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.metrics import Metrics
from stamphunt.transport.credentials import Credentials
from tests.support.simulation.loop import CURRENT_PROCESS, Process
from tests.support.simulation.network import Fabric, SimulatedNetwork
from tests.support.simulation.whole_run.system import ProcessEnded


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

    def __init__(self, loop, generator, spec, directory, on_request):
        self._loop = loop
        self._run = MachineRun(
            spec=spec, index=0, directory=directory, credentials=Credentials(b""), cluster=None
        )
        self._descriptions = {METADATA_PROCESS: ProcessDescription("metadata", 0, "coordinator", 0)}
        self._descriptions |= {item.name: item for item in list_processes(spec)}
        self.processes = {}  # the newest of each name
        fabric = Fabric(generator)
        deployment_machine.Network = lambda *_: ObservedNetwork(
            fabric, CURRENT_PROCESS.get(), on_request
        )
        Metrics.start_server = lambda *_: None
        for name in [name for name in vars(StallProbe) if name.startswith("watch_")]:
            setattr(StallProbe, name, lambda *_, **__: None)  # each starts a real thread
        exit_for_real = os._exit

        def exit_process(exit_code):
            if (process := CURRENT_PROCESS.get()) is None:
                exit_for_real(exit_code)
            self.kill_process(process.name, exit_code)
            raise ProcessEnded

        os._exit = exit_process

    async def run_agent(self):
        """Return whether the coordinator finished, or False if the agent was killed."""

        async def serve_run():
            context = self._run.create_context("agent-0", Disk(self._run.directory), "agent-0")
            arguments = load_host_config(None), self._descriptions, [self], asyncio.Event().wait
            return await serve_machine(context, *arguments, False)

        agent, is_killed = Process(self._loop, "agent-0"), self._loop.create_future()
        self.processes = {agent.name: agent}
        agent.exit_callbacks.append(lambda: is_killed.set_result(True))
        task = self._loop.create_task(serve_run(), context=agent.context.copy())
        await asyncio.wait([task, is_killed], return_when=asyncio.FIRST_COMPLETED)
        try:
            return not is_killed.done() and task.result()
        finally:
            for name in self.processes:
                self.kill_process(name)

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
