"""The process that attaches to a server with ptrace, for one fault.

It reads a TraceRequest from its input, and writes a TraceReport per line. It exits when its input
closes, so also when the agent dies. However it exits, the kernel detaches and resumes the server.
"""

import contextlib
import ctypes
import errno
import os
import select
import signal
import struct
import sys
import time
from collections import Counter
from fnmatch import fnmatchcase

from msgspec import Struct, json

from stamphunt.faults.syscalls.classes import (
    CallClass,
    classify_call,
    get_target_argument_index,
    shorten_write,
)

_POKEUSER, _SYSCALL = 6, 24
_SEIZE, _INTERRUPT, _LISTEN, _GET_SYSCALL_INFO = 0x4206, 0x4207, 0x4208, 0x420E
_OPTIONS = 0x1 | 0x8 | 0x10  # TRACESYSGOOD, TRACECLONE, TRACEEXEC
_SYSCALL_STOP, _EVENT_STOP, _WAIT_ALL = signal.SIGTRAP | 0x80, 128, 0x40000000
_RESULT_OFFSET, _ARGUMENT_OFFSETS = 80, (112, 104, 96, 56)  # of RAX; of RDI, RSI, RDX and R10
_SYSCALL_INFO = struct.Struct("B3xI16xQ6Q")  # type of stop, architecture, call, arguments
_ENTRY_STOP, _X86_64 = 1, 0xC000003E
_TICK_SECONDS = 0.005
_MAX_CLASS_COUNT = 200

_LIBC = ctypes.CDLL(None, use_errno=True)
_LIBC.ptrace.argtypes = [ctypes.c_long] * 4


class TraceRequest(Struct, kw_only=True):
    """The fields from `effect` on are those of FaultSettings."""

    pids: list[int]
    directory: str  # the data directory; empty if it is unknown
    observation_seconds: float  # before a class is selected, without `call` and `path`
    hit_classes: list[tuple[CallClass, int]] = []  # of earlier faults, with their counts
    effect: str
    call: str = ""
    path: str = ""
    ordinal: int = 1
    call_count: int = 1
    delay: float = 0.0


class TraceReport(Struct, omit_defaults=True):
    """The first one says that the tracer has attached, or why not. The last has the counts."""

    error: str = ""
    hit_class: CallClass | None = None
    observed_calls: list[tuple[CallClass, int]] = []


class CallSelector:
    """Decides which calls get the effect.

    Without patterns, classes become eligible one by one after the observation, over the same time
    again: the least hit first, and among those the rarest. The first eligible call fixes the class.
    So a rare class is preferred, but one that does not recur does not waste the fault.
    """

    def __init__(self, request: TraceRequest) -> None:
        self._request = request
        self._hit_counts = Counter(dict(request.hit_classes))
        self._selected: CallClass | None = None
        self._match_count = 0
        self.counts: Counter[CallClass] = Counter()

    @property
    def is_exhausted(self) -> bool:
        return self._match_count >= self._request.ordinal + self._request.call_count - 1

    def select_call(self, call_class: CallClass, elapsed_seconds: float) -> bool:
        if call_class in self.counts or len(self.counts) < _MAX_CLASS_COUNT:
            self.counts[call_class] += 1
        if self.is_exhausted or not self._matches_class(call_class, elapsed_seconds):
            return False
        self._match_count += 1
        return self._match_count >= self._request.ordinal

    def _matches_class(self, call_class: CallClass, elapsed_seconds: float) -> bool:
        request, (name, path) = self._request, call_class
        if request.call or request.path:
            return fnmatchcase(name, request.call or "*") and fnmatchcase(path, request.path or "*")
        waited_seconds = elapsed_seconds - request.observation_seconds
        if self._selected is None and waited_seconds >= 0:
            own = self._hit_counts[call_class], self.counts[call_class]
            rank = sum((self._hit_counts[key], count) < own for key, count in self.counts.items())
            if rank * request.observation_seconds <= waited_seconds * len(self.counts):
                self._selected = call_class
        return call_class == self._selected


class Tracer:
    def __init__(self, request: TraceRequest) -> None:
        self._request = request
        self._selector = CallSelector(request)
        self._start_seconds = time.monotonic()
        self._info = ctypes.create_string_buffer(_SYSCALL_INFO.size)
        self._resume_times: dict[int, float] = {}  # of delayed threads
        self._exit_registers: dict[int, dict[int, int]] = {}  # by thread ID and register offset
        self._is_frozen = False  # no thread gets past another call, until the agent kills them

    def attach_threads(self) -> None:
        """Raises PermissionError. New threads of an attached thread are attached by the kernel."""
        for pid in self._request.pids:
            seen_ids: set[int] = set()
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                while new_ids := set(map(int, os.listdir(f"/proc/{pid}/task"))) - seen_ids:
                    seen_ids |= new_ids
                    for thread_id in new_ids:
                        if _call_ptrace(_SEIZE, thread_id, 0, _OPTIONS):
                            _call_ptrace(_INTERRUPT, thread_id)
                        elif thread_id == self._request.pids[0]:
                            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

    def trace_calls(self) -> None:
        status, next_tick = ctypes.c_int(), 0.0
        signal.signal(signal.SIGALRM, lambda *_: None)  # interrupts waitpid
        signal.setitimer(signal.ITIMER_REAL, _TICK_SECONDS, _TICK_SECONDS)
        while not self._is_finished():
            if (thread_id := _LIBC.waitpid(-1, ctypes.byref(status), _WAIT_ALL)) > 0:
                if os.WIFSTOPPED(status.value):
                    self._handle_stop(thread_id, status.value)
                else:
                    self._exit_registers.pop(thread_id, None)
            elif ctypes.get_errno() == errno.ECHILD:
                break
            if (now := time.monotonic()) >= next_tick:
                next_tick = now + _TICK_SECONDS / 2
                is_failing = any(_RESULT_OFFSET in item for item in self._exit_registers.values())
                if not is_failing and select.select([0], [], [], 0)[0]:
                    break
                for thread_id in [key for key, due in self._resume_times.items() if due <= now]:
                    del self._resume_times[thread_id]
                    _call_ptrace(_SYSCALL, thread_id)
        signal.setitimer(signal.ITIMER_REAL, 0)
        _write_report(TraceReport(observed_calls=list(self._selector.counts.items())))

    def _is_finished(self) -> bool:
        is_busy = self._is_frozen or self._resume_times or self._exit_registers
        return self._selector.is_exhausted and not is_busy

    def _handle_stop(self, thread_id: int, status: int) -> None:
        signal_number, event = os.WSTOPSIG(status), status >> 16
        if signal_number == _SYSCALL_STOP:
            if not self._is_frozen:
                self._handle_call(thread_id)
            if not self._is_frozen and thread_id not in self._resume_times:
                _call_ptrace(_SYSCALL, thread_id)
        elif event == _EVENT_STOP and signal_number != signal.SIGTRAP:  # the server is paused
            _call_ptrace(_LISTEN, thread_id)
        else:
            _call_ptrace(_SYSCALL, thread_id, 0, 0 if event else signal_number)

    def _handle_call(self, thread_id: int) -> None:
        address, request = ctypes.addressof(self._info), self._request
        if not _call_ptrace(_GET_SYSCALL_INFO, thread_id, _SYSCALL_INFO.size, address):
            return
        stop_type, architecture, number, *arguments = _SYSCALL_INFO.unpack(self._info.raw)
        if stop_type != _ENTRY_STOP or architecture != _X86_64:
            for offset, value in self._exit_registers.pop(thread_id, {}).items():
                _call_ptrace(_POKEUSER, thread_id, offset, value)
            return
        call_class = classify_call(thread_id, number, arguments, request.effect, request.directory)
        now = time.monotonic()
        if not (call_class and self._selector.select_call(call_class, now - self._start_seconds)):
            return
        if request.effect == "kill":
            self._is_frozen = True
        elif request.effect == "delay":
            self._resume_times[thread_id] = now + request.delay
        elif request.effect == "short_write":
            count = shorten_write(call_class[0], arguments[2])
            self._replace_argument(thread_id, arguments, 2, count)
        else:  # the call keeps its number, because a seccomp filter may kill for any other
            self._replace_argument(thread_id, arguments, get_target_argument_index(number), -1)
            self._exit_registers[thread_id][_RESULT_OFFSET] = -getattr(errno, request.effect)
        _write_report(TraceReport(hit_class=call_class))

    def _replace_argument(
        self, thread_id: int, arguments: list[int], index: int, value: int
    ) -> None:
        """The exit stop restores the register, which a system call must preserve."""
        self._exit_registers[thread_id] = {_ARGUMENT_OFFSETS[index]: arguments[index]}
        _call_ptrace(_POKEUSER, thread_id, _ARGUMENT_OFFSETS[index], value)


def _call_ptrace(request: int, thread_id: int, address: int = 0, data: int = 0) -> bool:
    """Return False if the request failed, as when the thread has exited."""
    return bool(_LIBC.ptrace(request, thread_id, address, data) >= 0)


def _write_report(report: TraceReport) -> None:
    sys.stdout.buffer.write(json.encode(report) + b"\n")
    sys.stdout.buffer.flush()


def run_tracer() -> None:
    if not (line := sys.stdin.buffer.readline()):  # the server was down until the fault's end
        return
    tracer = Tracer(json.decode(line, type=TraceRequest))
    try:
        tracer.attach_threads()
    except OSError as error:
        _write_report(TraceReport(error=f"ptrace: {error.strerror}"))
    else:
        _write_report(TraceReport())
        tracer.trace_calls()


if __name__ == "__main__":
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    run_tracer()
    os._exit(0)  # the server's threads wait for the exit
