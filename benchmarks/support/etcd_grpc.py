"""etcd's native gRPC Put with almost no client cost: prebuilt HTTP/2 frames, one call at a time."""

import asyncio
import struct

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_DATA, _HEADERS, _RESET, _SETTINGS, _PING, _GO_AWAY, _WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
_END_STREAM, _ACKNOWLEDGE, _END_HEADERS = 1, 1, 4
_FRAME_HEADER = struct.Struct(">IBI")  # length << 8 | type, flags, stream
_FIELDS = [
    (b":path", b"/etcdserverpb.KV/Put"),
    (b":authority", b"etcd"),
    (b"content-type", b"application/grpc"),
    (b"te", b"trailers"),
]
# HPACK: ":method POST" and ":scheme http" are static. The first request adds the other fields to
# the dynamic table, and later requests refer to them by index.
_FIRST_HEADERS = b"\x83\x86" + b"".join(
    bytes([0x40, len(name)]) + name + bytes([len(value)]) + value for name, value in _FIELDS
)
_LATER_HEADERS = b"\x83\x86" + bytes(0x80 | 61 + index for index in range(len(_FIELDS), 0, -1))


def _encode_frame(kind, flags, stream, payload):
    return _FRAME_HEADER.pack(len(payload) << 8 | kind, flags, stream) + payload


def _encode_field(number, value):
    """Encode a protobuf field of fewer than 16,384 bytes."""
    return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value


class EtcdPutConnection(asyncio.Protocol):
    def connection_made(self, transport):
        self._transport = transport
        self._buffer = b""
        self._stream = -1
        window = _encode_frame(_WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4, "big"))
        transport.write(_PREFACE + _encode_frame(_SETTINGS, 0, 0, b"") + window)

    def put(self, key, value):
        self._stream += 2
        self._has_response = False
        self._future = asyncio.get_running_loop().create_future()
        message = _encode_field(1, key) + _encode_field(2, value)
        headers = _FIRST_HEADERS if self._stream == 1 else _LATER_HEADERS
        body = b"\0" + len(message).to_bytes(4, "big") + message
        self._transport.write(
            _encode_frame(_HEADERS, _END_HEADERS, self._stream, headers)
            + _encode_frame(_DATA, _END_STREAM, self._stream, body)
        )
        return self._future

    def data_received(self, data):
        data = self._buffer + data
        while len(data) >= _FRAME_HEADER.size:
            length_and_kind, flags, _ = _FRAME_HEADER.unpack_from(data)
            end = _FRAME_HEADER.size + (length_and_kind >> 8)
            if len(data) < end:
                break
            self._handle_frame(length_and_kind & 0xFF, flags, data[_FRAME_HEADER.size : end])
            data = data[end:]
        self._buffer = data

    def _handle_frame(self, kind, flags, payload):
        if kind in (_SETTINGS, _PING) and not flags & _ACKNOWLEDGE:
            echo = payload if kind == _PING else b""
            self._transport.write(_encode_frame(kind, _ACKNOWLEDGE, 0, echo))
        elif kind == _DATA:
            self._has_response = True
        elif kind == _HEADERS and flags & _END_STREAM and self._has_response:
            self._future.set_result(0)
        elif kind in (_RESET, _GO_AWAY) or (kind == _HEADERS and flags & _END_STREAM):
            self._future.set_exception(RuntimeError(f"etcd refused a put: {payload!r}"))
