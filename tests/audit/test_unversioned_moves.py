"""Without placement versions, a copy that always moves away during a read looks like a lost one."""

import threading

from tests.support.audit import start_cluster
from tests.support.chunk_store import ChunkStore


def move_copy_during_reads(store, has_versions):
    def move_copy(source, destination):
        store.move_copy(7, source, destination)
        store.version += has_versions

    class MovingReader:
        def __init__(self, name):
            self.reader, self.server = ChunkStore.open_server(store, name), int(name[-1])

        def __getattr__(self, name):
            method = getattr(self.reader, name)

            def call_during_move(*arguments):
                with lock:
                    if self.server == 2 and 2 in store.get_servers(7):
                        move_copy(2, 9)
                    try:
                        return method(*arguments)
                    finally:
                        if 9 in store.get_servers(7):
                            move_copy(9, 2)

            return call_during_move

    async def locate_between_moves(extents):
        with lock:
            return await ChunkStore.locate_extents(store, extents)

    lock = threading.Lock()
    store.open_server, store.locate_extents = MovingReader, locate_between_moves


async def list_findings(directory, change_store):
    directory.mkdir()
    async with start_cluster(directory, store_type=ChunkStore, unit_blocks=32) as cluster:
        change_store(cluster.store)
        await cluster.run_final()
    return cluster.list_findings()


async def test_unversioned_moves_during_every_read_give_the_findings_of_a_lost_copy(tmp_path):
    lost = await list_findings(tmp_path / "lost", lambda store: store.get_chunk_path(2, 7).unlink())
    moved = await list_findings(tmp_path / "moved", lambda s: move_copy_during_reads(s, False))
    assert moved == lost != []


async def test_versioned_moves_during_every_read_cause_no_finding(tmp_path):
    assert await list_findings(tmp_path / "run", lambda s: move_copy_during_reads(s, True)) == []
