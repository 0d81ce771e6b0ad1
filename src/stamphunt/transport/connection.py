"""One authenticated, ordered, symmetric RPC connection.

A frame is a 16-byte header (body length, frame kind, request ID, type ID) and a MessagePack body.
The type ID says how to decode the body: it names the method of a request, or the class of an error.
The first frame from the connecting side must carry the token, and a coordinator's has its term as
the type ID. A peer that sends anything else, a malformed frame or an oversized frame is logged and
disconnected.
"""

import asyncio
import hmac
import logging
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from inspect import isawaitable
from typing import Any, NamedTuple, cast

from msgspec import DecodeError, Struct

from stamphunt.transport.codec import ENCODER
from stamphunt.transport.method import (
    FutureReceiver,
    Method,
    Receiver,
    RemoteError,
    Request,
    Response,
    RpcError,
    RpcTimeoutError,
    StaleTermError,
    UnknownMethodError,
    get_error_type,
)

logger = logging.getLogger(__name__)

MAX_FRAME_BYTES = 128 << 20
HEADER = struct.Struct("<IIII")
HELLO, REQUEST, NOTIFICATION, RESPONSE, ERROR = range(0x53480101, 0x53480106)

_HEADER_SIZE = HEADER.size
_encode_message = ENCODER.encode

_MIN_GATHERED_BYTES = 1 << 16  # a smaller body is cheaper to copy behind its header
_MAX_HELLO_BYTES = 256
_MAX_WRITE_BUFFER_BYTES = 4 * MAX_FRAME_BYTES
_HELLO_TIMEOUT_SECONDS = 30
# Without this limit, retransmission backoff stalls a connection long after a partition ends.
_UNACKNOWLEDGED_TIMEOUT_MS = 5000

# Requests and notifications that this process has received, by method name.
REQUEST_COUNTS: defaultdict[str, int] = defaultdict(int)


class Handler(NamedTuple):
    method: Method[Any, Any]
    function: Callable[[Any, Any], Any]
    takes_reply: bool  # its second argument is a Receiver, not the connection


class _DeferredReply(Struct, gc=False):
    connection: "Connection"
    request_id: int | None  # None for a notification

    def set_result(self, result: object) -> None:
        if self.request_id is not None:
            self.connection._send(RESPONSE, self.request_id, 0, result)

    def set_exception(self, error: Exception) -> None:
        self.connection._send_error(self.request_id, error)


class Connection(asyncio.Protocol):
    """Requests reach their handlers in the order in which they were sent."""

    node_id = 0  # of this process, for link faults; sent as the request ID of the first frame
    term = 0  # of this process, if it coordinates a cluster
    admit_term: Callable[[int], bool] | None = None  # decides each request of a peer with a term

    def __init__(self, handlers: Mapping[int, Handler], token: bytes, peer: str | None) -> None:
        """`peer` is the name of the process that was dialled, or None for an accepted socket."""
        self._loop = asyncio.get_running_loop()
        self._handlers = handlers
        self._token = token
        self._authenticated = peer is not None
        self._chunks: list[bytes] = []
        self._buffered_bytes = 0
        self._required_bytes = HEADER.size
        self._last_request_id = self._peer_term = 0
        self._calls: dict[int, tuple[Receiver[Any], Method[Any, Any]]] = {}
        self._tasks: set[asyncio.Future[Any]] = set()
        self._close_callbacks: list[Callable[[], object]] = []
        self.peer = peer or ""
        self.is_closed = False
        self.traffic_bytes = 0  # sent and received

    def call(
        self, method: Method[Request, Response], request: Request, timeout: float | None
    ) -> asyncio.Future[Response]:
        """Send the request now. The future fails with RpcError."""
        receiver = FutureReceiver(self._loop.create_future())
        request_id = self.send_request(method, request, receiver)
        if timeout:
            receiver.timer = self._loop.call_later(timeout, self._expire_call, request_id, timeout)
        return receiver.future

    def send_request(
        self, method: Method[Request, Response], request: Request, receiver: Receiver[Response]
    ) -> int:
        """Return the request ID. `receiver` gets the response or an RpcError after this call."""
        request_id = self._last_request_id = (self._last_request_id + 1) & 0xFFFFFFFF
        self._send(REQUEST, request_id, method.id, request)
        self._calls[request_id] = receiver, method
        if self.is_closed:
            self._loop.call_soon(self._fail_call, request_id, RpcError, "connection is closed")
        return request_id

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
        self._transport.set_write_buffer_limits(_MAX_WRITE_BUFFER_BYTES)
        tcp = transport.get_extra_info("socket")
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS)
        tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30)
        tcp.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        if self._authenticated:
            header = HEADER.pack(len(self._token), HELLO, self.node_id, self.term)
            self._transport.write(header + self._token)
        else:
            self.peer = str(transport.get_extra_info("peername"))
            self._loop.call_later(_HELLO_TIMEOUT_SECONDS, self._expire_hello)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_closed = True
        for request_id in list(self._calls):
            self._fail_call(request_id, RpcError, "connection lost")
        for callback in self._close_callbacks:
            callback()

    def pause_writing(self) -> None:
        self._refuse_peer(f"over {_MAX_WRITE_BUFFER_BYTES} bytes are waiting to be sent")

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
        offset, size, required_bytes = 0, len(data), _HEADER_SIZE
        while size - offset >= _HEADER_SIZE and not self.is_closed:
            length, kind, request_id, type_id = HEADER.unpack_from(data, offset)
            is_usual = self._authenticated and HELLO < kind <= ERROR and length <= MAX_FRAME_BYTES
            if not is_usual and not self._check_header(length, kind):
                return
            end = offset + _HEADER_SIZE + length
            if end > size:
                required_bytes = end - offset
                break
            body = view[end - length : end]
            try:
                if kind == RESPONSE:
                    if call := self._calls.get(request_id):
                        response = call[1].decode_response(body)
                        del self._calls[request_id]
                        call[0].set_result(response)
                elif kind == REQUEST:
                    self._handle_request(request_id, type_id, body)
                elif kind == NOTIFICATION:
                    self._handle_request(None, type_id, body)
                elif kind == ERROR:
                    reason = str(body, "utf-8", "replace")
                    self._fail_call(request_id, get_error_type(type_id), reason)
                else:
                    self._check_token(body)
                    self._peer_term = type_id
            except DecodeError as error:
                self._refuse_peer(f"malformed frame: {error}")
            offset = end
        if offset < size:
            self._chunks = [data[offset:]]
            self._buffered_bytes = size - offset
            self._required_bytes = required_bytes

    def _check_header(self, length: int, kind: int) -> bool:
        if not self._authenticated and (kind != HELLO or length > _MAX_HELLO_BYTES):
            self._refuse_peer("its first frame does not carry credentials")
        elif not HELLO <= kind <= ERROR:
            self._refuse_peer(f"malformed frame: unknown frame kind {kind:#x}")
        elif length > MAX_FRAME_BYTES:
            self._refuse_peer(f"oversized frame: {length} bytes, limit {MAX_FRAME_BYTES}")
        return not self.is_closed

    def _check_token(self, token: memoryview) -> None:
        if hmac.compare_digest(token, self._token):
            self._authenticated = True
        else:
            self._refuse_peer("wrong credentials, or those of another run")

    def _handle_request(self, request_id: int | None, type_id: int, body: memoryview) -> None:
        if self._peer_term and self.admit_term and not self.admit_term(self._peer_term):
            self._send_error(request_id, StaleTermError(f"term {self._peer_term} has ended"))
            return
        if (handler := self._handlers.get(type_id)) is None:
            self._send_error(request_id, UnknownMethodError(f"method {type_id:#x} is not served"))
            return
        method, function, takes_reply = handler
        REQUEST_COUNTS[method.name] += 1
        request = method.decode_request(body)
        try:
            if takes_reply:
                function(request, _DeferredReply(self, request_id))
            elif (result := function(request, self)) is not None and isawaitable(result):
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

    def _send(self, kind: int, request_id: int, type_id: int, message: object) -> None:
        self._write_frame(kind, request_id, type_id, _encode_message(message))

    def _send_error(self, request_id: int | None, error: Exception) -> None:
        if not isinstance(error, RpcError):
            logger.error("handler failed for peer %s", self.peer, exc_info=error)
        if request_id is not None:
            body = (str(error) if isinstance(error, RpcError) else repr(error)).encode()
            type_id = error.type_id if isinstance(error, RemoteError) else 0
            self._write_frame(ERROR, request_id, type_id, body)

    def _write_frame(self, kind: int, request_id: int, type_id: int, body: bytes) -> None:
        if (length := len(body)) > MAX_FRAME_BYTES:
            raise ValueError(f"message of {length} bytes exceeds {MAX_FRAME_BYTES=}")
        if self.is_closed or self._transport.is_closing():
            return
        self.traffic_bytes += _HEADER_SIZE + length
        header = HEADER.pack(length, kind, request_id, type_id)
        if length < _MIN_GATHERED_BYTES:
            self._transport.write(header + body)
        else:
            self._transport.writelines((header, body))

    def _fail_call(self, request_id: int, error_type: type[RpcError], reason: str) -> None:
        if call := self._calls.pop(request_id, None):
            receiver, method = call
            receiver.set_exception(error_type(f"{method.name} at {self.peer}: {reason}"))

    def _expire_call(self, request_id: int, timeout: float) -> None:
        self._fail_call(request_id, RpcTimeoutError, f"no reply within {timeout} s")

    def _expire_hello(self) -> None:
        if not self._authenticated and not self.is_closed:
            self._refuse_peer(f"no credentials within {_HELLO_TIMEOUT_SECONDS} s")

    def _refuse_peer(self, reason: str) -> None:
        logger.warning("refused peer %s: %s", self.peer, reason)
        self.close()
