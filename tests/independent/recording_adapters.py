"""Plugin adapters that log every request and reply, independently of the checker.

Each session appends JSON lines to its own file in RECORD_DIRECTORY, with one unbuffered write, so
a SIGKILL loses no line. A request is logged before the store gets it, and a reply before the
checker gets it. Times are CLOCK_MONOTONIC, which all processes of a machine share.
"""

import json
import os
import socket
import time
import uuid
from pathlib import Path

import msgspec
import numpy as np

from stamphunt.model.layout import split_address
from stamphunt.model.placement import Placement
from stamphunt.model.scenario import Contract
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.protocol import BlockStatus, Target
from stamphunt.targets.reference import ReferenceTarget
from stamphunt.targets.threaded import ThreadedSession, WriteRefusedError
from tests.independent.stamps import describe_block
from tests.independent.stores.protocol import receive_message, send_message
from tests.support.read_timeouts import READ_TIMEOUTS_VARIABLE, remove_read_timeouts

if READ_TIMEOUTS_VARIABLE in os.environ:
    remove_read_timeouts(setattr)


class EventLog:
    def __init__(self, session_id):
        path = Path(os.environ["RECORD_DIRECTORY"], f"{uuid.uuid4().hex}.jsonl")
        self._file = path.open("ab", buffering=0)
        self._session_id = session_id

    def append(self, event, **fields):
        fields.update(event=event, writer=self._session_id, time=time.monotonic())
        self._file.write(json.dumps(fields).encode() + b"\n")


class RecordingSession:
    def __init__(self, session, layout, client_index, session_id):
        self.max_outstanding_requests = session.max_outstanding_requests
        self._session = session
        self._layout = layout
        self._log = EventLog(session_id)
        self._log.append("open", client_index=client_index)
        self._request_count = 0
        self._callback_count = 0

    def submit(self, batch, on_complete):
        first_request = self._request_count
        self._request_count += len(batch.addresses)
        for index, is_write in enumerate(batch.is_write.tolist()):
            path, block = self._locate_request(batch, index)
            self._log.append(
                "request",
                request=first_request + index,
                sequence=int(batch.sequences[index]),
                file=path,
                block=block,
                block_count=int(batch.offsets[index + 1] - batch.offsets[index]),
                contents=self._describe_contents(batch, index) if is_write else None,
            )

        def record_replies(indexes):
            self._callback_count += 1
            for index in indexes.tolist():
                statuses = batch.statuses[batch.offsets[index] : batch.offsets[index + 1]]
                self._log.append(
                    "reply",
                    request=first_request + index,
                    callback=self._callback_count,
                    statuses=[BlockStatus(status).name for status in statuses.tolist()],
                    contents=self._describe_contents(batch, index),
                )
            on_complete(indexes)

        self._session.submit(batch, record_replies)

    async def fence_write(self, address, block_count, sequence):
        is_fenced = await self._session.fence_write(address, block_count, sequence)
        if is_fenced:
            self._log.append("fence", sequence=sequence)
        return is_fenced

    def close(self):
        self._log.append("close")
        self._session.close()

    def _locate_request(self, batch, index):
        file_index, block = split_address(int(batch.addresses[index]))
        return self._layout.get_path(file_index), block

    def _describe_contents(self, batch, index):
        path, block = self._locate_request(batch, index)
        size = self._layout.block_size
        first, end = batch.offsets[index : index + 2].tolist()
        blocks = batch.buffer[first * size : end * size].reshape(-1, size)
        return [
            describe_block(data.tobytes(), path, block + offset)
            for offset, data in enumerate(blocks)
        ]


class RecordedReferenceTarget(ReferenceTarget):
    async def open_session(self, client_index, session_id):
        session = await super().open_session(client_index, session_id)
        return RecordingSession(session, self.context.spec.layout, client_index, session_id)

    async def fence_session(self, session_id):
        is_fenced = await super().fence_session(session_id)
        if is_fenced:
            EventLog(session_id).append("fence", sequence=None)
        return is_fenced


class SocketClient:
    """The client of `store.DirectoryStore`: one connection per call."""

    def __init__(self, session_id):
        self._session_id = session_id

    def call(self, operation, path, offset, argument):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(os.environ["STORE_SOCKET"])
            send_message(connection, (operation, self._session_id, path, offset, argument))
            status, data = receive_message(connection)
        if status == "REFUSED":
            raise WriteRefusedError
        if status != "OK":
            raise TimeoutError(f"{operation} of {path} at offset={offset}")
        return data

    def write(self, path, offset, data):
        self.call("write", path, offset, bytes(data))
        return len(data)

    def read_into(self, path, offset, buffer):
        data = self.call("read", path, offset, len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def close(self):
        pass


class NoOptions(msgspec.Struct):
    pass


class RecordedDirectoryTarget(Target):
    options_type = NoOptions

    @classmethod
    def get_contract(cls, scenario):
        return Contract(consistency="linearizable", heal_window=3.0)

    @classmethod
    def get_server_names(cls, scenario):
        return ["replica-0", "replica-1", "replica-2"]

    async def create_files(self):
        layout = self.context.spec.layout
        for index in range(layout.file_count + 1):  # the last one is the probe file
            SocketClient(0).call("create", layout.get_path(index), 0, layout.file_size)

    async def get_placement(self):
        return Placement(
            replica_sets=[[0, 1, 2]],
            unit_blocks=self.context.spec.layout.file_blocks,
            units_per_file=1,
            table=np.zeros(1, np.int64),
        )

    async def open_session(self, client_index, session_id):
        layout = self.context.spec.layout
        session = ThreadedSession(SocketClient(session_id), layout)
        return RecordingSession(session, layout, client_index, session_id)

    def open_replica(self, server_index):
        return DirectoryReplicaReader(Path(os.environ["STORE_ROOT"], f"replica-{server_index}"))
