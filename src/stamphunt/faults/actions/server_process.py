"""A process of the store that the host's file describes by `command` or `unit`. Methods block."""

import contextlib
import os
import select
import shlex
import shutil
import subprocess
import threading
import time
from pathlib import Path

import psutil

from stamphunt.faults.actions.exit_guards import ProcessStop
from stamphunt.faults.commands import run_command
from stamphunt.faults.host_config import Hooks
from stamphunt.faults.links.sockets import (
    NodeSockets,
    SocketTable,
    has_unix_listener,
    list_process_sockets,
    read_socket_table,
)
from stamphunt.faults.protocol import FaultError
from stamphunt.model.run import Endpoint
from stamphunt.runtime.libc import open_process_descriptor

_POLL_INTERVAL_SECONDS = 0.02
_RESTART_DELAY_SECONDS = 0.5
_REPORTED_OUTPUT_BYTES = 1000
_CONTAINER_CLIENTS = ("docker", "docker-compose", "podman", "nerdctl", "ctr")


class ServerProcess:
    """Signals go to the process and to its descendants. Methods raise FaultError or OSError."""

    def __init__(self, hooks: Hooks, log_path: Path = Path(os.devnull)) -> None:
        self._hooks = hooks
        self._unit = hooks.table.unit
        command = hooks.table.command or []
        try:
            self._arguments = shlex.split(command) if isinstance(command, str) else command
        except ValueError as error:
            raise FaultError(f"`command` cannot be split into arguments: {error}") from error
        self._log_path = log_path
        self._process: psutil.Process | None = None
        self._has_run = False
        self._stops: list[ProcessStop] = []
        self._listeners: list[Endpoint] = []  # kept while the process is down
        self._is_listener: bool | None = None  # on TCP or a Unix socket; None if it has not been up

    def check_description(self) -> None:
        """Raise FaultError unless this process can find, signal and start the server."""
        if bool(self._unit) == bool(self._arguments):
            raise FaultError("`command` is blank, or conflicts with `unit`")
        if self._arguments:
            program = self._arguments[0]
            if not shutil.which(self._hooks.resolve_path(program) if "/" in program else program):
                raise FaultError(f"the program {program!r} of `command` is not executable")
            matches = [] if self._hooks.has_hook("get_pid") else self._find_matches()
            if len(matches) > 1:
                pids = [process.pid for process in matches]
                raise FaultError(f"the processes {pids} all run `command`; add a `get_pid` hook")
        if not self._hooks.has_hook("get_pid"):
            for arguments in (self._arguments, *map(_read_arguments, self.list_pids())):
                if _is_container_client(arguments):
                    raise FaultError(
                        f"signals would reach only the client `{shlex.join(arguments[:2])}`, and "
                        "not its container; add a `get_pid` hook that prints the container's "
                        "process ID, such as `docker inspect --format '{{.State.Pid}}' NAME`"
                    )
        for pid in self.list_pids():
            if pid == os.getpid():
                raise FaultError("the described process is an ancestor of stamphunt")
            try:
                os.kill(pid, 0)
                os.listdir(f"/proc/{pid}/fd")
            except PermissionError as error:
                raise FaultError(f"this user may not signal and inspect process {pid}") from error
            except (ProcessLookupError, FileNotFoundError):
                continue

    def list_pids(self) -> list[int]:
        """Return the main process first. Empty if the server is down."""
        process = self._process
        if process is None or not _is_alive(process):
            process = self._process = self._find_process()
        self._has_run |= process is not None
        return _list_process_tree(process.pid) if process else []

    def record_listeners(self) -> None:
        """A link fault needs them while the server is down, and `start` to know when it is up."""
        self.list_sockets(read_socket_table())
        if pids := self.list_pids():
            self._is_listener = bool(
                self._is_listener or self._listeners or has_unix_listener(pids)
            )

    def list_sockets(self, table: SocketTable) -> NodeSockets:
        listeners, connections = list_process_sockets(self.list_pids(), table)
        self._listeners = listeners or self._listeners
        return NodeSockets(self._listeners, connections)

    def kill(self) -> None:
        """Return when every thread has exited, and so has closed its files and sockets."""
        pids = self.list_pids()
        for pid in pids:
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(pid).kill()
        self.resume()
        if self._unit:  # or systemd would start it again
            self._run_systemctl("stop")
        for pid in pids:
            if not wait_for_exit(pid, timeout := self._hooks.get_timeout()):
                raise FaultError(f"process {pid} did not exit within {timeout:g} s of SIGKILL")

    def start(self) -> None:
        """Start the server unless it runs. Return when it listens, unless it never does.

        A server that ran before is started until the timeout: it may refuse to start during another
        fault, such as one of the metadata service.
        """
        deadline = time.monotonic() + self._hooks.get_timeout()
        while True:
            try:
                return self._start_once(deadline)
            except FaultError:
                if not self._has_run or time.monotonic() + _RESTART_DELAY_SECONDS > deadline:
                    raise
            select.select([], [], [], _RESTART_DELAY_SECONDS)

    def pause(self) -> None:
        for pid in self.list_pids():
            with contextlib.suppress(ProcessLookupError):
                self._stops.append(ProcessStop(pid))

    def resume(self) -> None:
        while self._stops:
            self._stops.pop().close()

    def _start_once(self, deadline: float) -> None:
        launcher = None
        is_running = bool(self.list_pids())
        if self._unit and not is_running:
            with contextlib.suppress(FaultError):  # it fails for a unit that is not loaded
                self._run_systemctl("reset-failed")  # also resets the limit of starts
            self._run_systemctl("start")
        elif not is_running:
            launcher = self._launch_command()
        while not self._is_started():
            if launcher and launcher.returncode:
                problem = f"exited with code {launcher.returncode}"
            elif is_running and not self.list_pids():
                problem = "exited while it was starting"
            elif time.monotonic() > deadline and self._may_never_listen():
                return
            elif time.monotonic() > deadline:
                problem = f"gave no listening process within {self._hooks.get_timeout():g} s"
            else:
                select.select([], [], [], _POLL_INTERVAL_SECONDS)
                continue
            raise FaultError(f"`{'unit' if self._unit else 'command'}` {problem}{self._read_log()}")

    def _is_started(self) -> bool:
        if not (pids := self.list_pids()):
            return False
        if mount_point := self._hooks.mount_point:
            return os.path.ismount(mount_point)
        if list_process_sockets(pids, read_socket_table()).listeners:
            return True
        if self._listeners:  # an administration socket often opens before the recovery
            return False
        is_awaited = (
            not self._hooks.has_hook("ready") if self._is_listener is None else self._is_listener
        )
        return not is_awaited or has_unix_listener(pids)

    def _may_never_listen(self) -> bool:
        is_unknown = self._is_listener is None and not (self._listeners or self._hooks.mount_point)
        return is_unknown and bool(self.list_pids())

    def _launch_command(self) -> subprocess.Popen[bytes]:
        if mount_point := self._hooks.mount_point:
            _remove_dead_mount(mount_point)
        with self._log_path.open("ab") as log:
            launcher = subprocess.Popen(
                self._arguments,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self._hooks.directory,
                start_new_session=True,  # it outlives the run
            )
        threading.Thread(target=launcher.wait, daemon=True).start()
        return launcher

    def _read_log(self) -> str:
        if self._unit:
            return ""
        with self._log_path.open("a+b") as log:
            log.seek(max(0, self._log_path.stat().st_size - _REPORTED_OUTPUT_BYTES))
            return f": {log.read().decode(errors='replace').strip()}"

    def _run_systemctl(self, *arguments: str) -> str:
        command = ["systemctl", *arguments, str(self._unit)]
        return run_command(command, timeout_seconds=self._hooks.get_timeout())

    def _find_matches(self) -> list[psutil.Process]:
        return find_processes(self._arguments, self._hooks.resolve_path("."))

    def _find_process(self) -> psutil.Process | None:
        if self._hooks.has_hook("get_pid"):
            try:
                output = self._hooks.run_hook("get_pid").strip()
            except FaultError:  # as for a missing PID file
                return None
        elif self._unit:
            output = self._run_systemctl("show", "--property=MainPID", "--value").strip()
        else:
            matches = self._find_matches()
            return matches[0] if len(matches) == 1 else None  # two while a daemon forks
        if output and not output.isdecimal():
            raise FaultError(f"expected a process ID or no output, but got {output[:80]!r}")
        with contextlib.suppress(psutil.NoSuchProcess):
            if int(output or 0) > 1 and _is_alive(process := psutil.Process(int(output))):
                return process
        return None


def find_processes(arguments: list[str], directory: Path = Path()) -> list[psutil.Process]:
    """Return the processes with this command line, without their forks and other containers'.

    A relative path of the program is relative to `directory`.
    """
    matches = {}
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            actual = _read_arguments(pid)
            if _matches_command(pid, actual, arguments, directory) and os.path.samefile(
                f"/proc/{pid}/ns/pid", "/proc/self/ns/pid"
            ):
                process = psutil.Process(pid)
                matches[pid] = process, process.ppid()
    return [process for process, parent in matches.values() if parent not in matches]


def wait_for_exit(pid: int, timeout_seconds: float) -> bool:
    try:
        descriptor = open_process_descriptor(pid)
    except ProcessLookupError:
        return True
    try:
        poll = select.poll()
        poll.register(descriptor, select.POLLIN)
        return bool(poll.poll(timeout_seconds * 1000))
    finally:
        os.close(descriptor)


def _read_arguments(pid: int) -> list[str]:
    """Return the command line, which is empty if the process has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes()).split("\0")[:-1]
    return []


def _is_container_client(arguments: list[str]) -> bool:
    """The container of such a client is the descendant of a daemon or of a detached monitor."""
    is_client = bool(arguments) and Path(arguments[0]).name in _CONTAINER_CLIENTS
    return is_client and not {"run", "start", "up"}.isdisjoint(arguments)


def _list_process_tree(pid: int) -> list[int]:
    """psutil would read the status of every process of the machine."""
    pids = [pid]
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for child in (thread / "children").read_bytes().split():
                    pids += _list_process_tree(int(child))
    return pids


def _remove_dead_mount(mount_point: str) -> None:
    """A killed FUSE daemon leaves its mount behind."""
    try:
        os.statvfs(mount_point)
    except OSError:
        run_command(["umount", "--lazy", mount_point])
    if os.path.ismount(mount_point):
        raise FaultError(f"{mount_point} is mounted, but not by `command`; add a `get_pid` hook")


def _matches_command(pid: int, actual: list[str], arguments: list[str], directory: Path) -> bool:
    """The command line of a script starts with its interpreter, and at most one option."""
    offset = len(actual) - len(arguments)
    if not 0 <= offset <= 2 or actual[offset + 1 :] != arguments[1:]:
        return False
    if Path(actual[offset]).name != Path(arguments[0]).name:
        return False
    if "/" in arguments[0] and actual[offset] != arguments[0]:  # it may be another release
        paths = [Path(f"/proc/{pid}/exe"), Path(f"/proc/{pid}/cwd", actual[offset])]
        programs = {os.path.realpath(path).removesuffix(" (deleted)") for path in paths}
        if os.path.realpath(directory / arguments[0]) not in programs:
            return False
    if not offset:
        return True
    with Path(f"/proc/{pid}/cwd", actual[offset]).open("rb") as script:
        first_line = script.readline(256)
    return first_line.startswith(b"#!") and os.fsencode(Path(actual[0]).name) in first_line


def _is_alive(process: psutil.Process) -> bool:
    return process.is_running() and not wait_for_exit(process.pid, 0)
