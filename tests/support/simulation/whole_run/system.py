"""Replaces everything through which the real machine could influence a run, for good.

Files are real. Each file operation of a simulated process is reported, and may be made to fail.
"""

import asyncio
import contextlib
import errno
import fcntl
import functools
import gc
import os
import random
import socket
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec import Struct, structs

from stamphunt.agent import supervisor
from stamphunt.runtime.call_pool import CallPool
from tests.support.simulation.loop import CURRENT_PROCESS, NumberedTask, SimulatedLoop

_START_SECONDS = 1000.0
_TICK_SECONDS = 1e-7
_UNIX_OFFSET_SECONDS = 1.7e9
_CPU_COUNT = 4
_ENTROPY_MODULES = {"random", "secrets", "uuid"}
_PATH_EVENTS = {"open", "os.rename", "os.link", "os.mkdir", "os.remove", "os.truncate"}
_DESCRIPTOR_FUNCTIONS = "fsync", "fdatasync", "pread", "pwrite", "posix_fallocate", "ftruncate"


class ProcessEnded(BaseException):
    """Unwinds the stack of a process that has died in the middle of a callback."""


class ThreadlessLoop(SimulatedLoop):
    """Runs the work of executors on the loop, after a random delay."""

    def __init__(self, generator):
        super().__init__()
        self._now = _START_SECONDS
        self._random = generator

    def create_task(self, coroutine, *, name=None, context=None):
        return NumberedTask(coroutine, loop=self, name=name, context=context)

    def run_in_executor(self, executor, function, *arguments):
        future, due_time = Future(), self._now + self._random.expovariate(2000)
        if executor is not None:  # it keeps the order of its work
            due_time = executor.due_time = max(due_time, getattr(executor, "due_time", 0))
        self.call_at(due_time, _run_work, future, function, *arguments)
        return asyncio.wrap_future(future, loop=self)

    def call_soon_threadsafe(self, callback, *arguments, context=None):
        return self.call_soon(callback, *arguments, context=context)

    def call_exception_handler(self, context):
        if not isinstance(context.get("exception"), ProcessEnded):
            super().call_exception_handler(context)

    def add_signal_handler(self, number, callback):
        pass

    def read_clock(self, elapsed_seconds=_TICK_SECONDS):
        """Reading a clock takes time, so that two readings differ."""
        self._now += elapsed_seconds
        return self._now

    def run_for(self, seconds):
        self.run_until_complete(asyncio.sleep(seconds))

    def _run_step(self):
        self._now += _TICK_SECONDS  # or a sleep below the resolution of a float would stop the time
        SimulatedLoop._run_step(self)

    def _cancel_tasks(self):
        pass  # the process ends with the run


def _run_work(future, function, *arguments):
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
    return future


def _deliver_outcome(receiver, future):
    if error := future.exception():
        receiver.set_exception(error)
    else:
        receiver.set_result(future.result())


def replace_system(loop, seed, directory, on_file_operation):
    _replace_clocks(loop)
    _replace_entropy(seed)
    _replace_threads(loop)
    _sort_directory_entries()
    os.cpu_count = lambda: _CPU_COUNT
    os.sched_getaffinity = lambda _: set(range(_CPU_COUNT))
    supervisor._get_cpu_seconds = lambda _: 0.0
    os.fsync = os.fdatasync = lambda _: None  # no run here loses power
    # A finalizer would run at a moment that the seed does not fix.
    gc.enable = gc.collect = lambda *_: None
    sys.addaudithook(_refuse_sockets)
    _release_locks_at_exit()
    _report_file_operations(str(directory), on_file_operation)


def _replace_clocks(loop):
    time.monotonic = time.perf_counter = loop.read_clock
    time.thread_time = time.process_time = loop.read_clock
    time.sleep = loop.read_clock
    time.time = lambda: loop.time() + _UNIX_OFFSET_SECONDS  # so a log line takes no time
    time.time_ns = lambda: int(time.time() * 1e9)
    time.clock_gettime_ns = time.monotonic_ns = lambda *_: int(loop.read_clock() * 1e9)


def _replace_entropy(seed):
    """Each module has its own stream, because Numba draws bytes only when its cache is cold."""
    get_generator = functools.cache(lambda module_name: random.Random(f"{seed} {module_name}"))

    def draw_bytes(count):
        frame = sys._getframe(1)
        while frame.f_globals["__name__"] in _ENTROPY_MODULES:
            frame = frame.f_back
        return get_generator(frame.f_globals["__name__"]).randbytes(count)

    os.urandom = random._urandom = draw_bytes
    random.seed(seed)


def _replace_threads(loop):
    ThreadPoolExecutor.submit = lambda _, *call: _run_work(Future(), *call)
    CallPool.start_call = lambda _, function, receiver: loop.run_in_executor(
        None, function
    ).add_done_callback(functools.partial(_deliver_outcome, receiver))
    CallPool.run_call = lambda _, function: loop.run_in_executor(None, function)
    start_thread = threading.Thread.start  # for the checks after the run
    threading.Thread.start = lambda thread: (
        loop.run_in_executor(None, thread.run) if CURRENT_PROCESS.get() else start_thread(thread)
    )


class _SortedEntries(contextlib.AbstractContextManager):
    def __init__(self, entries):
        self._entries = iter(sorted(entries, key=lambda entry: entry.name))

    def __iter__(self):
        return self

    def __next__(self):
        return next(self._entries)

    def __exit__(self, *_):
        pass

    close = __exit__


def _sort_directory_entries():
    list_directory, scan_directory = os.listdir, os.scandir
    os.listdir = lambda *arguments: sorted(list_directory(*arguments))
    os.scandir = lambda *arguments: _SortedEntries(scan_directory(*arguments))


def replace_address_hashes():
    """Make the hashes of all imported classes independent of memory addresses."""
    numbers = {}  # it keeps each object, so that no address is reused

    def get_number(instance):
        return numbers.setdefault(id(instance), (len(numbers), instance))[0]

    classes = [asyncio.tasks._GatheringFuture]
    for name, module in list(sys.modules.items()):
        if name.startswith(("stamphunt.", "tests.")):
            values = vars(module).values()
            classes += [
                item for item in values if isinstance(item, type) and item.__module__ == name
            ]
    for item in classes:
        if item.__hash__ is object.__hash__:
            item.__hash__ = get_number
        elif issubclass(item, Struct) and item.__struct_config__.frozen:
            item.__hash__ = _hash_fields


def _hash_fields(struct):
    """msgspec's hash includes the address of the class, and that of None is its address."""
    return hash(tuple(item for item in structs.astuple(struct) if item is not None))


def _refuse_sockets(event, arguments):
    """With a netlink socket, a link fault would change the real machine's packet rules."""
    if event == "socket.__new__" and arguments[1] != socket.AF_UNIX:  # `check` has a real loop
        raise PermissionError(errno.EPERM, "a simulated machine has no sockets")


def _release_locks_at_exit():
    lock_file = fcntl.flock

    def lock_until_exit(stream, operation):
        lock_file(stream, operation)
        if (process := CURRENT_PROCESS.get()) and operation & fcntl.LOCK_EX:
            descriptor = os.dup(stream if isinstance(stream, int) else stream.fileno())
            process.exit_callbacks.append(lambda: lock_file(descriptor, fcntl.LOCK_UN))

    fcntl.flock = lock_until_exit


def _report_file_operations(directory, on_file_operation):
    def report_operation(name):
        if process := CURRENT_PROCESS.get():
            on_file_operation(process, name)

    def audit_event(event, arguments):
        if event in _PATH_EVENTS and str(arguments[0]).startswith(directory):
            report_operation(event.removeprefix("os."))

    def wrap_function(name, function):
        def call_function(*arguments):
            report_operation(name)
            return function(*arguments)

        return call_function

    sys.addaudithook(audit_event)
    for name in _DESCRIPTOR_FUNCTIONS:
        setattr(os, name, wrap_function(name, getattr(os, name)))


def describe_callers():
    names, frame = [], sys._getframe()
    while (frame := frame.f_back) and frame.f_code.co_name != "run_until_complete":
        if frame.f_globals["__name__"].startswith("stamphunt."):
            names.append(frame.f_code.co_name)
    return " < ".join(name for name in names if name != "call_method")


def replace_function(function, replacement):
    """Replace `function` in every module of the product that has imported it."""
    for name, module in list(sys.modules.items()):
        if name.startswith("stamphunt.") and vars(module).get(function.__name__) is function:
            setattr(module, function.__name__, replacement)
