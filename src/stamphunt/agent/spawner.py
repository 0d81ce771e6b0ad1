"""A fork server: a single-threaded process that starts, signals and reaps the processes of a run.

Forking from a loaded parent takes milliseconds and shares its memory. Only the parent signals its
children, so a recycled process ID is never hit. When the agent's socket closes, for whatever
reason, the fork server kills its children and exits.
"""

import asyncio
import contextlib
import ctypes
import gc
import os
import select
import signal
import socket
import time
import traceback
from collections import deque
from collections.abc import Callable
from typing import NoReturn

from msgspec import Struct, msgpack

# A process in uninterruptible sleep, as on a hung mount, outlives SIGKILL. A wait for killed
# processes ends when none of them has exited for this long.
EXIT_TIMEOUT_SECONDS = 10.0

_MAX_MESSAGE_BYTES = 8192
_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_LIBC = ctypes.CDLL(None)


class Start(Struct, tag=True):
    name: str
    writer: int


class Signal(Struct, tag=True):
    name: str
    number: int


class Started(Struct, tag=True):
    name: str
    pid: int


class Ready(Struct, tag=True):
    name: str


class Failed(Struct, tag=True):
    """Sent by a process that is about to exit because of an exception."""

    name: str
    error: str
    is_configuration_error: bool


class Exited(Struct, tag=True):
    name: str
    exit_code: int  # negative for a signal
    cpu_seconds: float


Event = Started | Ready | Failed | Exited
ChildMain = Callable[[Start, Callable[[Event], None]], int]

_COMMAND_DECODER = msgpack.Decoder(Start | Signal)
_EVENT_DECODER = msgpack.Decoder(Event)


def set_parent_death_signal(number: int) -> None:
    _LIBC.prctl(_PR_SET_PDEATHSIG, number, 0, 0, 0)


class Spawner:
    """The agent's handle. Create it before any thread or event loop exists."""

    def __init__(self, run_child: ChildMain, siblings: "list[Spawner]") -> None:
        self._socket, server_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._unsent: deque[bytes] = deque()
        gc.freeze()  # a collection in a child would otherwise copy every inherited page
        self.pid = os.fork()
        if self.pid == 0:
            for spawner in (self, *siblings):
                spawner._socket.close()
            _exit_with(lambda: _ForkServer(server_socket, run_child).serve_commands())
        server_socket.close()
        self._socket.setblocking(False)

    def start_reading(self, on_event: Callable[[Event], None]) -> None:
        def read_events() -> None:
            with contextlib.suppress(BlockingIOError):
                while data := self._socket.recv(_MAX_MESSAGE_BYTES):
                    on_event(_EVENT_DECODER.decode(data))
                asyncio.get_running_loop().remove_reader(self._socket.fileno())
                on_event(Failed("", f"fork server {self.pid} exited", False))

        asyncio.get_running_loop().add_reader(self._socket.fileno(), read_events)

    def send_command(self, command: Start | Signal) -> None:
        self._unsent.append(msgpack.encode(command))
        if len(self._unsent) == 1:
            self._flush_commands()

    def close(self) -> None:
        """Make the fork server kill its children and exit. Call it after the event loop ended."""
        self._socket.close()

    def _flush_commands(self) -> None:
        try:
            while self._unsent:
                self._socket.send(self._unsent[0])
                self._unsent.popleft()
        except BlockingIOError:
            asyncio.get_running_loop().call_later(0.005, self._flush_commands)
        except BrokenPipeError:
            self._unsent.clear()


class _ForkServer:
    def __init__(self, agent_socket: socket.socket, run_child: ChildMain) -> None:
        self._socket = agent_socket
        self._run_child = run_child
        self._pids: dict[str, int] = {}
        self._names: dict[int, str] = {}
        self._wakeup_reader, self._wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def serve_commands(self) -> int:
        os.setsid()  # Ctrl-C must reach only the agent, which undoes the faults first
        _LIBC.prctl(_PR_SET_NAME, b"fork-server", 0, 0, 0)
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, signal.SIG_DFL)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(self._wakeup_writer, warn_on_full_buffer=False)
        with contextlib.suppress(ConnectionError):
            while self._serve_next():
                pass
        for pid in self._names:
            os.kill(pid, signal.SIGKILL)
        deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
        while self._names and time.monotonic() < deadline:
            if pid := os.waitpid(-1, os.WNOHANG)[0]:
                del self._names[pid]
                deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
            else:
                time.sleep(0.002)
        return 0

    def _serve_next(self) -> bool:
        readable, _, _ = select.select([self._socket.fileno(), self._wakeup_reader], [], [])
        if self._wakeup_reader in readable:
            os.read(self._wakeup_reader, 65536)
            self._reap_children()
        if self._socket.fileno() in readable:
            if not (data := self._socket.recv(_MAX_MESSAGE_BYTES)):
                return False
            command = _COMMAND_DECODER.decode(data)
            if isinstance(command, Start):
                self._start_child(command)
            elif command.name in self._pids:
                os.kill(self._pids[command.name], command.number)
        return True

    def _start_child(self, command: Start) -> None:
        try:
            pid = os.fork()
        except OSError as error:
            self._send_event(Failed(command.name, f"fork failed: {error.strerror}", True))
            self._send_event(Exited(command.name, 1, 0.0))
            return
        if pid == 0:
            set_parent_death_signal(signal.SIGKILL)
            _LIBC.prctl(_PR_SET_NAME, command.name.encode(), 0, 0, 0)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            os.close(self._wakeup_reader)
            os.close(self._wakeup_writer)
            _exit_with(lambda: self._run_child(command, self._send_event))
        self._pids[command.name], self._names[pid] = pid, command.name
        self._send_event(Started(command.name, pid))

    def _reap_children(self) -> None:
        while self._names:
            pid, status, usage = os.wait4(-1, os.WNOHANG)
            if pid == 0:
                return
            name = self._names.pop(pid)
            del self._pids[name]
            exit_code = os.waitstatus_to_exitcode(status)
            self._send_event(Exited(name, exit_code, usage.ru_utime + usage.ru_stime))

    def _send_event(self, event: Event) -> None:
        self._socket.send(msgpack.encode(event))


def _exit_with(function: Callable[[], int]) -> NoReturn:
    """Run the rest of a forked process, which must never return into its parent's stack."""
    exit_code = 4
    try:
        exit_code = function()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)
