"""Locating MooseFS chunks: with a scripted master on loopback, and with a real one."""

import asyncio
import os
import socket
import socketserver
import struct
import threading

import pytest

from stamphunt.model.placement import HOLE_EXTENT, UNKNOWN_EXTENT, ExtentLocation, ExtentState
from stamphunt.targets.moosefs.chunk_format import CHUNK_SIZE
from stamphunt.targets.moosefs.locator import ChunkLocator
from tests.support.moosefs_chunks import query_chunks
from tests.support.real_stores import STORE_DIRECTORY, call_store, enter_store

END_INDEX = 2000
NO_SUCH_CHUNK = b"\x0d"


class RequestHandler(socketserver.StreamRequestHandler):
    def handle(self):
        while header := self.rfile.read(8):
            packet_type, length = struct.unpack(">II", header)
            payload = self.rfile.read(length)
            reply = b"\0" if packet_type == 400 else self.server.answer_request(payload)
            if reply is None:
                return
            keepalive = bytes(8)
            self.wfile.write(keepalive + struct.pack(">II", packet_type + 1, len(reply)) + reply)


class ScriptedMaster(socketserver.ThreadingTCPServer):
    """Has one file. A reply of None in `chunks` closes the connection."""

    request_queue_size = 32

    def __init__(self, mount, major_version):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.mount, self.major_version = mount, major_version
        self.chunks, self.asked_indexes, self.count_reply = {}, [], b""
        self.locator, self.end_index = ChunkLocator(), END_INDEX
        (mount / "file").touch()
        address = socket.inet_aton("127.0.0.1"), self.server_address[1]
        (mount / ".masterinfo").write_bytes(struct.pack(">4sHIHH", *address, 1, major_version, 0))

    def set_chunk(self, index, chunk_id, statuses=(0,), part_number=0, version=11):
        suffix = bytes([part_number] * (self.major_version == 4))
        self.chunks[index] = struct.pack(">QI", chunk_id, version) + b"".join(
            bytes([10, 0, 0, number]) + struct.pack(">HB", 9422, status) + suffix
            for number, status in enumerate(statuses)
        )

    def answer_request(self, payload):
        if len(payload) == 8:
            counts = [len(self.chunks), *[0] * 10, self.end_index - len(self.chunks)]
            return payload[:4] + (self.count_reply or struct.pack(">12I", *counts))
        assert payload[4:-8] == b"\1" * (self.major_version == 4)
        self.asked_indexes.append(index := int.from_bytes(payload[-4:], "big"))
        reply = self.chunks.get(index, bytes(12) if index < self.end_index else NO_SUCH_CHUNK)
        return reply and payload[:4] + reply

    def locate_chunks(self, indexes=range(END_INDEX + 100)):
        self.asked_indexes.clear()
        return locate_chunks(self.locator, self.mount / "file", indexes)


def locate_chunks(locator, path, indexes):
    """Leave out the holes. Return None if the query failed."""
    chunks = asyncio.run(locator.locate_chunks(path.parent, {path: indexes})).get(path)
    return chunks and {index: chunks[index] for index in indexes if chunks[index] != HOLE_EXTENT}


@pytest.fixture(params=[3, 4])
def master(request, tmp_path):
    with ScriptedMaster(tmp_path, request.param) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def test_only_valid_copies_and_those_marked_for_removal_count(master):
    master.set_chunk(1, 26, statuses=[0, 1, 2, 3, 4])
    master.set_chunk(2, 27, statuses=[], version=1 << 31 | 1)
    master.set_chunk(3, 28, statuses=[4], version=1)
    servers = "10.0.0.0:9422", "10.0.0.1:9422"
    assert master.locate_chunks(range(5)) == {
        1: ExtentLocation(servers, ExtentState.PLACED, "000000000000001A_0000000B", 11),
        2: ExtentLocation((), ExtentState.LOST, "000000000000001B_00000001", 1),
        3: ExtentLocation((), ExtentState.LOST, "000000000000001C_00000001", 1),
    }
    assert master.asked_indexes == [0, 1, 2, 3, 4]


def test_unrecognized_reply_is_neither_a_hole_nor_a_loss(master):
    master.set_chunk(0, 26, statuses=[0, 5])
    master.chunks |= {1: NO_SUCH_CHUNK, 2: bytes(13)}
    if master.major_version == 4:
        master.set_chunk(3, 27, part_number=0x10)
        master.set_chunk(4, 28)
        master.chunks[4] += master.chunks[3][12:]  # a whole copy and an erasure-coded part
    for _ in range(2):
        assert master.locate_chunks() == dict.fromkeys(master.chunks, UNKNOWN_EXTENT)


def test_failed_query_is_not_taken_for_a_hole(master):
    master.chunks[1] = None
    assert master.locate_chunks(range(3)) == dict.fromkeys(range(3), UNKNOWN_EXTENT)
    master.count_reply = b"\3"
    assert master.locate_chunks() is None
    master.count_reply = b""
    (master.mount / "file").unlink()
    assert master.locate_chunks() is None


def test_holes_of_an_unchanged_file_are_not_asked_again(master):
    master.set_chunk(7, 26)
    master.set_chunk(1500, 27)
    assert master.locate_chunks().keys() == {7, 1500}
    assert len(master.asked_indexes) == END_INDEX
    master.set_chunk(7, 26, statuses=[])
    states = {index: location.state for index, location in master.locate_chunks().items()}
    assert states == {7: ExtentState.LOST, 1500: ExtentState.PLACED}
    assert master.asked_indexes == [7, 1500]


@pytest.mark.parametrize("removed_indexes", [[], [7]])
def test_new_chunk_in_a_known_hole_is_found(master, removed_indexes):
    master.set_chunk(7, 26)
    master.locate_chunks()
    master.set_chunk(900, 27)
    for index in removed_indexes:
        del master.chunks[index]
    for _ in range(2):
        assert master.locate_chunks().keys() == master.chunks.keys()
    assert master.asked_indexes == list(master.chunks)


def test_known_chunk_beyond_a_truncation_is_a_hole(master):
    master.set_chunk(1500, 26)
    master.locate_chunks()
    master.chunks, master.end_index = {}, 1000
    master.set_chunk(7, 27)
    assert master.locate_chunks().keys() == {7}


def test_holes_are_asked_only_if_a_chunk_is_not_expected(master):
    def list_chunks(expected):
        master.asked_indexes.clear()
        path = master.mount / "file"
        return asyncio.run(master.locator.list_chunks(master.mount, {path: expected})).get(path)

    master.set_chunk(7, 26)
    master.set_chunk(1500, 27, statuses=[])
    assert list_chunks([7, 8, 1500]) == [7, 1500]
    assert set(master.asked_indexes) == {7, 8, 1500}
    assert list_chunks([7, 8]) == [7, 1500]
    master.chunks[9] = None
    assert list_chunks([7, 8]) is None


@pytest.mark.slow
def test_locations_equal_those_of_mfsfileinfo(request):
    if not enter_store(request, "moosefs", SERVER_COUNT=3):
        return
    locator, path, indexes = ChunkLocator(), STORE_DIRECTORY / "A/file", range(4096)

    def write_chunk(index):
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"data", index * CHUNK_SIZE)
        os.fsync(descriptor)
        os.close(descriptor)

    def compare_locations():
        for _ in range(2):
            chunks = locate_chunks(locator, path, indexes)
            assert chunks == query_chunks([path])[path]
        return {index: len(location.servers) for index, location in chunks.items()}

    write_chunk(5)
    write_chunk(3000)
    assert compare_locations().keys() == {5, 3000}
    os.truncate(path, 2000 * CHUNK_SIZE)
    write_chunk(1000)
    assert compare_locations().keys() == {5, 1000}
    for number in range(3):
        call_store("hook_kill", number)
    call_store("wait_until", "sh", "-c", f"! mfsfileinfo {path} | grep -q VALID")
    assert compare_locations() == {5: 0, 1000: 0}
