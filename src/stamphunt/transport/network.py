"""A process's RPC server and its connections to other processes, by name."""

import asyncio
import contextlib
import ipaddress
import logging
import os
import socket
import ssl
from collections.abc import Awaitable, Callable, Mapping

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import Endpoint
from stamphunt.transport.connection import Connection, Handler
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.links import FilteredConnection, LinkFilter
from stamphunt.transport.method import ConnectError, Method, Receiver, Request, Response
from stamphunt.transport.task_set import TaskSet

logger = logging.getLogger(__name__)

_CONNECT_TIMEOUT_SECONDS = 5.0
_TLS_HANDSHAKE_TIMEOUT_SECONDS = 30.0
_PACED_HANDSHAKE_INTERVAL_SECONDS = 0.01  # one takes about 3 ms of the event loop's time
_MAX_HANDSHAKES_PER_STEP = 16  # of the event loop, for accepted connections
_TCP_ESTABLISHED = 1  # the first byte of TCP_INFO
_IP_BIND_ADDRESS_NO_PORT = 24  # ip(7); the socket module names it from Python 3.12


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def resolve_listen_address(host: str) -> str:
    """Debian maps a machine's own name to 127.0.1.1, where no other machine could reach it."""
    address = socket.gethostbyname(host)
    return "0.0.0.0" if is_loopback(address) and not is_loopback(host) else address


async def _connect_socket(tcp: socket.socket, endpoint: Endpoint) -> None:
    """Like `loop.sock_connect`, which in uvloop starts four resolver threads for any address."""
    loop = asyncio.get_running_loop()
    # Given a socket type, uvloop parses a numeric address without a thread.
    addresses = await loop.getaddrinfo(
        endpoint.host, endpoint.port, family=tcp.family, type=socket.SOCK_STREAM
    )
    with contextlib.suppress(BlockingIOError):
        tcp.connect(addresses[0][4])
    is_writable = asyncio.Event()
    loop.add_writer(tcp.fileno(), is_writable.set)
    try:
        await is_writable.wait()
    finally:
        loop.remove_writer(tcp.fileno())
    if number := tcp.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(number, os.strerror(number))


def _accept_live_peers(
    listener: socket.socket, tcp: socket.socket, address: object
) -> list[tuple[socket.socket, object]]:
    """Return `tcp` and further waiting connections, without those whose peer has given up.

    A busy process that spent a handshake on each of those would never reach a live one.
    """
    accepted = []
    with contextlib.suppress(OSError):  # the queue is empty, or the caller gets the error next
        while True:
            if tcp.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED:
                accepted.append((tcp, address))
            else:
                tcp.close()
            if len(accepted) == _MAX_HANDSHAKES_PER_STEP:
                break
            tcp, address = listener.accept()
    return accepted


class Network:
    def __init__(
        self,
        endpoints: Mapping[str, Endpoint],
        credentials: Credentials,
        source_host: str | None = None,
    ) -> None:
        """`source_host` is the local address of outgoing connections, which partitions match."""
        self.endpoints = endpoints
        self.credentials = credentials
        self.links: LinkFilter | None = None  # only in a process of the store under test
        self.term = 0  # this and the next are as in Connection
        self.admit_term: Callable[[int], bool] | None = None
        self._source_host = source_host
        self._handlers: dict[int, Handler] = {}
        self._shared: dict[str, asyncio.Task[Connection]] = {}
        self._connections: set[Connection] = set()
        self._tasks = TaskSet()
        self._pacing_lock = asyncio.Lock()

    def register(
        self,
        method: Method[Request, Response],
        handler: Callable[[Request, Connection], Response | Awaitable[Response]],
    ) -> None:
        """Serve `method` on every connection, accepted or dialled.

        A handler returns the response, a future or a coroutine. A plain function runs at once, so
        it sees requests strictly in order and costs no task.
        """
        self._handlers[method.id] = Handler(method, handler, takes_reply=False)

    def register_deferred(
        self,
        method: Method[Request, Response],
        handler: Callable[[Request, Receiver[Response]], None],
    ) -> None:
        """Like `register`, for a handler that either raises or replies through its receiver."""
        self._handlers[method.id] = Handler(method, handler, takes_reply=True)

    def listen(self, name: str) -> None:
        """Start accepting connections on the endpoint of process `name`."""
        endpoint = self.endpoints[name]
        context = self._get_tls_context(endpoint, server_side=True)
        address = resolve_listen_address(endpoint.host), endpoint.port
        listener = socket.create_server(address, backlog=4096)
        listener.setblocking(False)
        self._tasks.start_task(self._accept_connections(listener, context))

    async def connect(self, name: str, timeout: float = _CONNECT_TIMEOUT_SECONDS) -> Connection:
        """Open a new connection that the caller owns. Raises ConnectError."""
        endpoint = self.endpoints[name]
        context = self._get_tls_context(endpoint, server_side=False)
        loop = asyncio.get_running_loop()
        tcp = socket.socket()
        try:
            tcp.setblocking(False)
            if self._source_host:
                tcp.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
                tcp.bind((self._source_host, 0))
            async with asyncio.timeout(timeout):
                await _connect_socket(tcp, endpoint)
                _, connection = await loop.create_connection(
                    lambda: self._create_connection(name),
                    sock=tcp,
                    ssl=context,
                    server_hostname="" if context else None,
                )
        except BaseException as error:
            tcp.close()
            if not isinstance(error, OSError):
                raise
            address = f"{endpoint.host}:{endpoint.port}"
            raise ConnectError(f"cannot connect to {name} at {address}: {error!r}") from error
        self._track_connection(connection)
        return connection

    async def get_connection(self, name: str) -> Connection:
        """Return the shared connection to `name`, and open it first if necessary."""
        if self._lacks_connection(name):
            self._start_connecting(name)
        task = self._shared[name]
        return task.result() if task.done() else await asyncio.shield(task)

    async def pace_handshake(self, name: str) -> None:
        """Start the shared TLS connection to `name`, if it is missing, at a limited rate.

        Await this before each call of a wide fan-out. Hundreds of simultaneous handshakes would
        block the event loop for seconds.
        """
        if self.credentials.directory and self._lacks_connection(name):
            async with self._pacing_lock:
                if self._lacks_connection(name):
                    self._start_connecting(name)
                    await asyncio.sleep(_PACED_HANDSHAKE_INTERVAL_SECONDS)

    async def call(
        self, name: str, method: Method[Request, Response], request: Request, timeout: float | None
    ) -> Response:
        """Call once over the shared connection. Connecting and the reply get `timeout` each."""
        if not self._lacks_connection(name) and (task := self._shared[name]).done():
            return await task.result().call(method, request, timeout)
        try:
            async with asyncio.timeout(timeout):
                connection = await self.get_connection(name)
        except TimeoutError:
            raise ConnectError(f"cannot connect to {name} within {timeout} s") from None
        return await connection.call(method, request, timeout)

    def close(self) -> None:
        for task in (*self._tasks, *self._shared.values()):
            task.cancel()
        self._shared.clear()
        for connection in list(self._connections):
            connection.close()

    def _lacks_connection(self, name: str) -> bool:
        task = self._shared.get(name)
        return task is None or (task.done() and bool(task.exception() or task.result().is_closed))

    def _start_connecting(self, name: str) -> None:
        task = self._shared[name] = asyncio.create_task(self.connect(name))
        task.add_done_callback(lambda done: done.cancelled() or done.exception())

    def _create_connection(self, peer: str | None) -> Connection:
        if self.links is None:
            connection = Connection(self._handlers, self.credentials.token, peer)
        else:
            connection = FilteredConnection(
                self.links, self._handlers, self.credentials.token, peer
            )
        connection.term, connection.admit_term = self.term, self.admit_term
        return connection

    def _get_tls_context(self, endpoint: Endpoint, server_side: bool) -> ssl.SSLContext | None:
        if is_loopback(endpoint.host):
            return None
        if self.credentials.directory is None:
            raise ConfigurationError(f"address {endpoint.host} is not loopback and requires TLS")
        return self.credentials.get_tls_context(server_side)

    async def _accept_connections(
        self, listener: socket.socket, context: ssl.SSLContext | None
    ) -> None:
        loop = asyncio.get_running_loop()
        with listener:
            while True:
                try:
                    tcp, address = await loop.sock_accept(listener)
                except OSError as error:
                    logger.warning("accept failed: %r", error)
                    await asyncio.sleep(0.1)
                    continue
                accepted = [(tcp, address)]
                if context is not None:
                    accepted = _accept_live_peers(listener, tcp, address)
                for tcp, address in accepted:
                    self._tasks.start_task(self._serve_socket(tcp, address, context))

    async def _serve_socket(
        self, tcp: socket.socket, address: object, context: ssl.SSLContext | None
    ) -> None:
        connection = self._create_connection(None)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: connection,
                tcp,
                ssl=context,
                ssl_handshake_timeout=_TLS_HANDSHAKE_TIMEOUT_SECONDS if context else None,
            )
        except OSError as error:
            logger.warning("refused peer %s: TLS handshake failed: %r", address, error)
        else:
            self._track_connection(connection)

    def _track_connection(self, connection: Connection) -> None:
        self._connections.add(connection)
        connection.add_close_callback(lambda: self._connections.discard(connection))
