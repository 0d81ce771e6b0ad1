"""The metadata store protocol."""

from typing import Protocol

from msgspec import Struct

ABSENT = 0


class MetadataUnavailableError(Exception):
    """The store did not answer. A change may or may not have been applied, now or later."""


class TermEndedError(MetadataUnavailableError):
    """Another coordinator holds the lease. The change was refused, and so is each later one."""


class Entry(Struct, frozen=True, array_like=True):
    value: bytes  # at most 1,500 KiB after compression
    version: int  # positive; grows with every change of the key


class MetadataStore(Protocol):
    """A durable, linearizable key-value store. Every method may raise MetadataUnavailableError."""

    async def get(self, key: str) -> Entry | None: ...

    async def get_prefix(self, prefix: str) -> dict[str, Entry]:
        """Return a snapshot of the keys that start with `prefix`, in key order."""

    async def compare_and_swap(self, key: str, expected_version: int, value: bytes) -> int | None:
        """Return the new version, or None if the key's version is not `expected_version`.

        ABSENT as `expected_version` creates the key.
        """

    async def put(self, key: str, value: bytes) -> None: ...

    async def delete(self, key: str) -> None: ...

    async def delete_prefix(self, prefix: str) -> None: ...
