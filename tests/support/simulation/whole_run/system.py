"""Replaces the clocks, the entropy, the threads and the file locks of this process for good.

Files are real. Each file operation of a simulated process is reported, and may be made to fail.
"""

import asyncio
import fcntl
import os
import random
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from tests.support.simulation.loop import CURRENT_PROCESS, SimulatedLoop

_START_SECONDS = 1000.0
_UNIX_OFFSET_SECONDS = 1.7e9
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

    def read_clock(self, elapsed_seconds=1e-7):
        """Reading a clock takes time, so that two readings differ."""
        self._now += elapsed_seconds
        return self._now

    def _cancel_tasks(self):
        pass  # the process ends with the run


def _run_work(future, function, *arguments):
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
    return future


def replace_system(loop, generator, directory, on_file_operation):
    time.monotonic = time.perf_counter = loop.read_clock
    time.thread_time = time.process_time = loop.read_clock
    time.sleep = loop.read_clock
    time.time = lambda: loop.read_clock() + _UNIX_OFFSET_SECONDS
    time.time_ns = lambda: int(time.time() * 1e9)
    time.clock_gettime_ns = time.monotonic_ns = lambda *_: int(loop.read_clock() * 1e9)
    os.urandom = random._urandom = generator.randbytes
    random.seed(generator.random())
    ThreadPoolExecutor.submit = lambda _, *call: _run_work(Future(), *call)
    start_thread = threading.Thread.start  # for the checks after the run
    threading.Thread.start = lambda thread: (
        loop.run_in_executor(None, thread.run) if CURRENT_PROCESS.get() else start_thread(thread)
    )
    os.fsync = os.fdatasync = lambda _: None  # no run here loses power
    _release_locks_at_exit()
    _report_file_operations(str(directory), on_file_operation)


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
            on_file_operation(process, f"{name} in {_describe_callers()}")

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


def _describe_callers():
    names, frame = [], sys._getframe()
    while frame := frame.f_back:
        if frame.f_globals["__name__"].startswith("stamphunt."):
            names.append(frame.f_code.co_name)
    return " < ".join(name for name in names if name != "call_method")
