"""A client process's connection to its host's gateway."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from stamphunt.filestore.messages import (
    COMPLETE,
    SUBMIT,
    WAIT_UNTIL_CONNECTED,
    Result,
    Status,
    StoreOperation,
)
from stamphunt.model.process_names import format_name
from stamphunt.transport.connection import Connection
from stamphunt.transport.method import ConnectError, RpcError
from stamphunt.transport.network import Network

_CONNECT_ATTEMPT_COUNT = 20
_CONNECT_RETRY_SECONDS = 0.1
_WARM_UP_TIMEOUT_SECONDS = 60.0
_MAX_MESSAGE_BYTES = 4 << 20

ResultCallback = Callable[[list[Result]], None]


class GatewayClient:
    """Gives every operation exactly one result. It is UNKNOWN if the gateway is lost."""

    def __init__(self, network: Network, host_index: int, on_results: ResultCallback) -> None:
        self._network = network
        self._gateway_name = format_name("gateway", host_index)
        self._on_results = on_results
        self._connection: Connection | None = None
        self._connect_task: asyncio.Task[None] | None = None
        self._unsent: list[StoreOperation] = []
        self._sent_ids: set[int] = set()
        network.register(COMPLETE, _dispatch_results)

    async def connect(self) -> None:
        """Return once the gateway has connected to the servers, or seems to be down.

        Call it before `submit`, or not at all: `submit` connects whenever it has to.
        """
        self._connect_task = asyncio.create_task(self._connect())
        await self._connect_task
        if self._connection is not None:
            with suppress(RpcError):
                await self._connection.call(WAIT_UNTIL_CONNECTED, None, _WARM_UP_TIMEOUT_SECONDS)

    def submit(self, operations: list[StoreOperation]) -> None:
        if self._connection is not None:
            self._send_operations(self._connection, operations)
            return
        self._unsent += operations
        if self._connect_task is None:
            self._connect_task = asyncio.create_task(self._connect())

    def close(self) -> None:
        if self._connect_task is not None:
            self._connect_task.cancel()
        if self._connection is not None:
            self._connection.close()

    def _send_operations(self, connection: Connection, operations: list[StoreOperation]) -> None:
        start = size = 0
        for index, operation in enumerate(operations):
            self._sent_ids.add(operation.id)
            size += len(operation.data)
            if size >= _MAX_MESSAGE_BYTES or index == len(operations) - 1:
                connection.notify(SUBMIT, operations[start : index + 1])
                start, size = index + 1, 0

    async def _connect(self) -> None:
        try:
            for _ in range(_CONNECT_ATTEMPT_COUNT):
                try:
                    connection = self._connection = await self._network.connect(self._gateway_name)
                except ConnectError:
                    await asyncio.sleep(_CONNECT_RETRY_SECONDS)
                    continue
                _RECEIVERS[connection] = self._receive_results
                connection.add_close_callback(partial(self._abandon_connection, connection))
                self._send_operations(connection, self._unsent)
                self._unsent = []
                return
        finally:
            self._connect_task = None
            unsent, self._unsent = self._unsent, []
            if unsent:
                self._on_results([Result(operation.id, Status.UNKNOWN) for operation in unsent])

    def _receive_results(self, results: list[Result]) -> None:
        self._sent_ids.difference_update([result.id for result in results])
        self._on_results(results)

    def _abandon_connection(self, connection: Connection) -> None:
        del _RECEIVERS[connection]
        self._connection = None
        self._receive_results([Result(sent_id, Status.UNKNOWN) for sent_id in self._sent_ids])


# A network has one handler per method, and a process may have several clients.
_RECEIVERS: dict[Connection, ResultCallback] = {}


def _dispatch_results(results: list[Result], connection: Connection) -> None:
    _RECEIVERS[connection](results)
