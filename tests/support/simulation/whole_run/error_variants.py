"""Each function makes calls on scripted files fail or block, for the whole process."""

import asyncio
import errno
import itertools

from tests.support.simulation.whole_run.adapter import SimulatedChunkReader, SimulatedReplicaReader
from tests.support.simulation.whole_run.run import SimulatedRun
from tests.support.simulation.whole_run.sessions import SimulatedFileHandle, SimulatedFileSession
from tests.support.simulation.whole_run.store import BLOCK_FILE_INODE
from tests.support.simulation.whole_run.trees import create_error


def wrap_method(name, before_call):
    """`before_call` gets the store and the number of the call, and may raise or wait."""
    owner = SimulatedFileHandle if hasattr(SimulatedFileHandle, name) else SimulatedFileSession
    method, numbers = getattr(owner, name), itertools.count(1)

    async def call_method(instance, *arguments):
        await before_call(getattr(instance, "store", None) or instance._store, next(numbers))
        return await method(instance, *arguments)

    setattr(owner, name, call_method)


def block_second_call(name, seconds):
    async def block_call(_, number):
        await asyncio.sleep(seconds * (number == 2))

    wrap_method(name, block_call)


def fail_calls(name, error_number, period, is_in_fault=None):
    """Fail each `period`th call of the load, with `is_in_fault` only in or outside of faults."""

    async def fail_call(store, number):
        now, periods = store.loop.time(), store.truth.fault_periods.values()
        is_selected = is_in_fault in (None, any(now < item.healed_time for item in periods))
        if is_selected and number % period == 0 and now < store.truth.audit_time:
            raise create_error(error_number)

    wrap_method(name, fail_call)


def refuse_directory_syncs_of_scripts():
    sync_directory = SimulatedFileSession.sync_directory

    async def sync_or_refuse(session, path):
        if "/" in path:
            raise create_error(errno.EOPNOTSUPP)
        await sync_directory(session, path)

    SimulatedFileSession.sync_directory = sync_or_refuse


def give_identities_to_copies(shared_name):
    """All servers have the same inode for the files of the script `shared_name`."""
    open_file = SimulatedReplicaReader.open_file

    def open_with_identity(reader, path):
        file = open_file(reader, path)
        file.get_identity = lambda: (1, 0 if f"/{shared_name}." in path else 1 + reader._server)
        return file

    SimulatedReplicaReader.open_file = open_with_identity


def give_identities_to_extents(shared_index):
    """All servers have the same inode for extent `shared_index` of each scripted file."""
    open_extent = SimulatedChunkReader.open_extent

    def open_with_identity(reader, key):
        file, (_, index, inode) = open_extent(reader, key), reader._parse_key(key)
        is_shared = index == shared_index and inode != BLOCK_FILE_INODE
        file.get_identity = lambda: (1, 0 if is_shared else 1 + reader._server)
        return file

    SimulatedChunkReader.open_extent = open_with_identity


def corrupt_reads_of_a_host_that_returns_after_the_drain(host):
    """The host's first read of some bytes gets its reply just after the host has been cut off."""
    read_file, begin_phase = SimulatedFileSession.read_file, SimulatedRun._begin_phase
    numbers = itertools.count()

    async def read_and_corrupt(session, *arguments):
        data = await read_file(session, *arguments)
        if not data or session._host != host or next(numbers):
            return data
        while not session.store.truth.fault_periods:
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.5)
        return b"?" * len(data)

    def begin_and_reconnect(run, phase):
        if phase == "final_audit":
            run._machine.set_partition(f"client-{host}", False)
        begin_phase(run, phase)

    SimulatedFileSession.read_file = read_and_corrupt
    SimulatedRun._begin_phase = begin_and_reconnect


def show_zeros_for_unsynced_appends(does_append_fail):
    """An append first extends the file with zeros. It fails or completes 0.3 s later."""
    write = SimulatedFileHandle.write

    async def extend_and_write(handle, offset, data):
        if offset == handle._group.expected.get_inode_content(handle._inode).size > 0:
            await handle.truncate(offset + len(data))
            await asyncio.sleep(0.3)
            if does_append_fail:
                raise create_error(errno.EIO)
        await write(handle, offset, data)

    SimulatedFileHandle.write = extend_and_write
