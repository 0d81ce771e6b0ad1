"""One authenticated, ordered, symmetric RPC connection.

A frame is a 16-byte header (body length, frame kind, request ID, method ID) and a MessagePack body.
The first frame from the connecting side must carry the token. A peer that sends anything else, a
malformed frame or an oversized frame is logged and disconnected.
"""

import asyncio
import hmac
import logging
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, cast

from msgspec import DecodeError

from stamphunt.transport.codec import ENCODER
from stamphunt.transport.method import (
    Method,
    RemoteError,
    Request,
    Response,
    RpcError,
    RpcTimeoutError,
)

logger = logging.getLogger(__name__)

MAX_FRAME_BYTES = 128 << 20
HEADER = struct.Struct("<IIII")
HELLO, REQUEST, NOTIFICATION, RESPONSE, ERROR = range(0x53480101, 0x53480106)

_MAX_HELLO_BYTES = 256
_MAX_WRITE_BUFFER_BYTES = 4 * MAX_FRAME_BYTES
_HELLO_TIMEOUT_SECONDS = 30
# Without this limit, retransmission backoff stalls a connection long after a partition ends.
_UNACKNOWLEDGED_TIMEOUT_MS = 5000

# Requests and notifications that this process has received, by method name.
REQUEST_COUNTS: defaultdict[str, int] = defaultdict(int)

Handlers = Mapping[int, tuple[Method[Any, Any], Callable[[Any, "Connection"], Any]]]


class Connection(asyncio.Protocol):
    """Requests reach their handlers in the order in which they were sent."""

    def __init__(self, handlers: Handlers, token: bytes, peer: str | None) -> None:
        """`peer` is the name of the process that was dialled, or None for an accepted socket."""
        self._loop = asyncio.get_running_loop()
        self._handlers = handlers
        self._token = token
        self._authenticated = peer is not None
        self._chunks: list[bytes] = []
        self._buffered_bytes = 0
        self._required_bytes = HEADER.size
        self._last_request_id = 0
        self._calls: dict[int, tuple[asyncio.Future[Any], Method[Any, Any], Any]] = {}
        self._tasks: set[asyncio.Future[Any]] = set()
        self._close_callbacks: list[Callable[[], object]] = []
        self.peer = peer or ""
        self.is_closed = False
        self.traffic_bytes = 0  # sent and received

    def call(
        self, method: Method[Request, Response], request: Request, timeout: float | None
    ) -> asyncio.Future[Response]:
        """Send the request now. The future fails with RpcError."""
        future: asyncio.Future[Response] = self._loop.create_future()
        if self.is_closed:
            future.set_exception(RpcError(f"{method.name}: connection to {self.peer} is closed"))
            return future
        request_id = self._last_request_id = (self._last_request_id + 1) & 0xFFFFFFFF
        self._send(REQUEST, request_id, method.id, request)
        timer = timeout and self._loop.call_later(timeout, self._expire_call, request_id, timeout)
        self._calls[request_id] = future, method, timer
        return future

    def notify(self, method: Method[Request, Any], request: Request) -> None:
        """Send a request that gets no reply. It is dropped if the connection is closed."""
        self._send(NOTIFICATION, 0, method.id, request)

    def add_close_callback(self, callback: Callable[[], object]) -> None:
        if self.is_closed:
            self._loop.call_soon(callback)
        else:
            self._close_callbacks.append(callback)

    def close(self) -> None:
        """Discard unsent frames. Nothing is sent or handled after this call."""
        if not self.is_closed:
            self.is_closed = True
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        tcp = transport.get_extra_info("socket")
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        if self._authenticated:
            self._transport.write(HEADER.pack(len(self._token), HELLO, 0, 0) + self._token)
        else:
            self.peer = str(transport.get_extra_info("peername"))
            self._loop.call_later(_HELLO_TIMEOUT_SECONDS, self._expire_hello)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        for request_id in list(self._calls):
            self._fail_call(request_id, RpcError, "connection lost")
        for callback in self._close_callbacks:
            callback()

    def data_received(self, data: bytes) -> None:
        self.traffic_bytes += len(data)
        if self._chunks:
            self._chunks.append(data)
            self._buffered_bytes += len(data)
            if self._buffered_bytes < self._required_bytes:
                return
            data = b"".join(self._chunks)
            self._chunks = []
        view = memoryview(data)
        offset, size = 0, len(data)
        self._required_bytes = HEADER.size
        while size - offset >= HEADER.size and not self.is_closed:
            length, kind, request_id, method_id = HEADER.unpack_from(data, offset)
            if not self._check_header(length, kind):
                return
            end = offset + HEADER.size + length
            if end > size:
                self._required_bytes = end - offset
                break
            try:
                self._handle_frame(kind, request_id, method_id, view[offset + HEADER.size : end])
            except DecodeError as error:
                self._refuse_peer(f"malformed frame: {error}")
            offset = end
        if offset < size:
            self._chunks = [data[offset:]]
            self._buffered_bytes = size - offset

    def _check_header(self, length: int, kind: int) -> bool:
        if not self._authenticated and (kind != HELLO or length > _MAX_HELLO_BYTES):
            self._refuse_peer("its first frame does not carry credentials")
        elif not HELLO <= kind <= ERROR:
            self._refuse_peer(f"malformed frame: unknown frame kind {kind:#x}")
        elif length > MAX_FRAME_BYTES:
            self._refuse_peer(f"oversized frame: {length} bytes, limit {MAX_FRAME_BYTES}")
        return not self.is_closed

    def _handle_frame(self, kind: int, request_id: int, method_id: int, body: memoryview) -> None:
        if kind == RESPONSE:
            if call := self._calls.get(request_id):
                future, method, timer = call
                response = method.decode_response(body)
                del self._calls[request_id]
                if timer:
                    timer.cancel()
                if not future.done():
                    future.set_result(response)
        elif kind == ERROR:
            self._fail_call(request_id, RemoteError, str(body, "utf-8", "replace"))
        elif kind != HELLO:
            self._handle_request(request_id if kind == REQUEST else None, method_id, body)
        elif hmac.compare_digest(body, self._token):
            self._authenticated = True
        else:
            self._refuse_peer("wrong credentials, or those of another run")

    def _handle_request(self, request_id: int | None, method_id: int, body: memoryview) -> None:
        if method_id not in self._handlers:
            self._send_error(request_id, RemoteError(f"method {method_id:#x} is not served"))
            return
        method, handler = self._handlers[method_id]
        REQUEST_COUNTS[method.name] += 1
        request = method.decode_request(body)
        try:
            result = handler(request, self)
            if asyncio.iscoroutine(result) or isinstance(result, asyncio.Future):
                task = asyncio.ensure_future(result)
                self._tasks.add(task)
                task.add_done_callback(partial(self._finish_request, request_id))
            elif request_id is not None:
                self._send(RESPONSE, request_id, 0, result)
        except Exception as error:
            self._send_error(request_id, error)

    def _finish_request(self, request_id: int | None, task: asyncio.Future[Any]) -> None:
        self._tasks.discard(task)
        try:
            result = task.result()
            if request_id is not None:
                self._send(RESPONSE, request_id, 0, result)
        except asyncio.CancelledError:
            self._send_error(request_id, RemoteError("the handler was cancelled"))
        except Exception as error:
            self._send_error(request_id, error)

    def _send(self, kind: int, request_id: int, method_id: int, message: object) -> None:
        frame = bytearray(HEADER.size)
        ENCODER.encode_into(message, frame, HEADER.size)
        length = len(frame) - HEADER.size
        if length > MAX_FRAME_BYTES:
            raise ValueError(f"message of {length} bytes exceeds {MAX_FRAME_BYTES=}")
        HEADER.pack_into(frame, 0, length, kind, request_id, method_id)
        self._write_frame(frame)

    def _send_error(self, request_id: int | None, error: Exception) -> None:
        if not isinstance(error, RpcError):
            logger.error("handler failed for peer %s", self.peer, exc_info=error)
        if request_id is not None:
            body = (str(error) if isinstance(error, RpcError) else repr(error)).encode()
            self._write_frame(HEADER.pack(len(body), ERROR, request_id, 0) + body)

    def _write_frame(self, frame: bytes | bytearray) -> None:
        if self.is_closed or self._transport.is_closing():
            return
        self.traffic_bytes += len(frame)
        self._transport.write(frame)
        if self._transport.get_write_buffer_size() > _MAX_WRITE_BUFFER_BYTES:
            self._refuse_peer(f"over {_MAX_WRITE_BUFFER_BYTES} bytes are waiting to be sent")

    def _fail_call(self, request_id: int, error_type: type[RpcError], reason: str) -> None:
        if call := self._calls.pop(request_id, None):
            future, method, timer = call
            if timer:
                timer.cancel()
            if not future.done():
                future.set_exception(error_type(f"{method.name} at {self.peer}: {reason}"))

    def _expire_call(self, request_id: int, timeout: float) -> None:
        self._fail_call(request_id, RpcTimeoutError, f"no reply within {timeout} s")

    def _expire_hello(self) -> None:
        if not self._authenticated and not self.is_closed:
            self._refuse_peer(f"no credentials within {_HELLO_TIMEOUT_SECONDS} s")

    def _refuse_peer(self, reason: str) -> None:
        logger.warning("refused peer %s: %s", self.peer, reason)
        self.close()
