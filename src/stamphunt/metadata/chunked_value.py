"""One typed value of any size in the metadata store."""

from functools import partial
from typing import Generic, TypeVar

import zstandard
from xxhash import xxh3_128_hexdigest

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.transport.codec import ENCODER, create_decoder

Value = TypeVar("Value")

_CHUNK_BYTES = 512 << 10  # etcd accepts requests of 1.5 MiB by default


class ChunkedValue(Generic[Value]):
    """Like `StoredValue`, whose value under `key` it returns until one is saved here.

    Chunks are stored under their digests, and saving their list replaces the value atomically.
    """

    def __init__(self, metadata: MetadataStore, key: str, value_type: type[Value]) -> None:
        self._metadata = metadata
        self._prefix = f"{key}/chunks/"
        self._value_type = value_type
        self._digests = StoredValue(metadata, f"{key}/digests", list[str])
        self._unchunked = StoredValue(metadata, key, value_type)

    async def load_value(self) -> Value:
        if not (digests := await self._digests.load_value()):
            return await self._unchunked.load_value()
        chunks = []
        for digest in digests:
            entry = await retry_until_available(partial(self._metadata.get, self._prefix + digest))
            assert entry is not None, f"{self._prefix}{digest} is listed, but absent"
            chunks.append(entry.value)
        value: Value = create_decoder(self._value_type).decode(
            zstandard.decompress(b"".join(chunks))
        )
        return value

    async def save_value(self, value: Value) -> None:
        """Old chunks stay, because a delayed deletion could remove one that is listed again."""
        data, digests = zstandard.compress(ENCODER.encode(value)), []
        for start in range(0, len(data), _CHUNK_BYTES):
            chunk = data[start : start + _CHUNK_BYTES]
            digests.append(xxh3_128_hexdigest(chunk))
            await retry_until_available(
                partial(self._metadata.put, self._prefix + digests[-1], chunk)
            )
        await self._digests.save_value(digests)
