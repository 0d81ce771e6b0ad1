"""Typed RPC methods, and the errors of a call."""

import asyncio
import zlib
from typing import Any, ClassVar, Generic, Protocol, TypeVar

from msgspec import Struct

from stamphunt.transport.codec import create_decoder

Request = TypeVar("Request")
Response = TypeVar("Response")
Result_contra = TypeVar("Result_contra", contravariant=True)


class RpcError(Exception):
    """The call gave no result. It may or may not have been executed."""


class ConnectError(RpcError):
    """No connection could be made, so the request was not sent."""


class RpcTimeoutError(RpcError):
    """No reply arrived in time. The request may still be executed."""


class RemoteError(RpcError):
    """The handler raised an exception. Raise it in a handler to reject a request unlogged.

    A subclass reaches the caller as the same class, so its constructor takes only the message.
    """

    type_id: ClassVar[int] = 0

    def __init_subclass__(cls) -> None:
        cls.type_id = zlib.crc32(cls.__name__.encode())
        _ERROR_TYPES[cls.type_id] = cls


_ERROR_TYPES: dict[int, type[RemoteError]] = {}


class UnknownMethodError(RemoteError):
    """The process has no handler for the method, or not yet."""


class StaleTermError(RemoteError):
    """The caller is a coordinator, and the process has seen a later term."""


def get_error_type(type_id: int) -> type[RemoteError]:
    """Return the subclass with `type_id`, or RemoteError if this process has not imported it."""
    return _ERROR_TYPES.get(type_id, RemoteError)


class Receiver(Protocol[Result_contra]):
    """Takes the outcome of one request, once. Unlike a future, it costs no event loop iteration."""

    def set_result(self, result: Result_contra, /) -> None: ...

    def set_exception(self, error: Exception, /) -> None: ...


class FutureReceiver(Struct):
    """A Receiver that completes `future`, unless it was cancelled."""

    future: asyncio.Future[Any]
    timer: asyncio.TimerHandle | None = None

    def set_result(self, result: object) -> None:
        if self.timer:
            self.timer.cancel()
        if not self.future.done():
            self.future.set_result(result)

    def set_exception(self, error: Exception) -> None:
        if self.timer:
            self.timer.cancel()
        if not self.future.done():
            self.future.set_exception(error)


class Method(Generic[Request, Response]):
    """Declare as `GET: Method[Key, Value] = Method("store.get", Key, Value)`."""

    def __init__(self, name: str, request_type: Any, response_type: Any) -> None:
        self.name = name
        self.id = zlib.crc32(name.encode())
        self.decode_request = create_decoder(request_type).decode
        self.decode_response = create_decoder(response_type).decode
