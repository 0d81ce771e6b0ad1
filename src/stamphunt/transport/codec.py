"""MessagePack encoding of messages, with one-dimensional NumPy arrays as extension types."""

from typing import Any, TypeVar

import numpy as np
from msgspec import DecodeError, msgpack

from stamphunt.model.records import RECORD_DTYPE

T = TypeVar("T")

_DTYPES = [RECORD_DTYPE, *map(np.dtype, ("<i8", "<u8", "<i4", "<u4", "<u2", "u1", "?", "<f8"))]
_CODES = {dtype: code for code, dtype in enumerate(_DTYPES)}


def _encode_array(value: Any) -> Any:
    if isinstance(value, np.generic):
        return value.item()
    return msgpack.Ext(_CODES[value.dtype], np.ascontiguousarray(value).view(np.uint8).data)


def _decode_array(code: int, data: memoryview) -> Any:
    if not 0 <= code < len(_DTYPES) or len(data) % _DTYPES[code].itemsize:
        raise DecodeError(f"invalid array: type code {code}, {len(data)} bytes")
    # The copy is aligned and writable, so that kernels see one array type.
    return np.frombuffer(bytearray(data), _DTYPES[code])


ENCODER = msgpack.Encoder(enc_hook=_encode_array)


def create_decoder(message_type: type[T]) -> "msgpack.Decoder[T]":
    return msgpack.Decoder(message_type, ext_hook=_decode_array, dec_hook=lambda _, value: value)
