"""etcd as the metadata store, through its HTTP gateway. A key's version is its mod_revision."""

import asyncio
import base64
import math
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, NoReturn
from urllib.parse import urlsplit

import zstandard
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from stamphunt.metadata.machine_changes import MachineChanges
from stamphunt.metadata.store import ABSENT, Entry, MetadataUnavailableError, TermEndedError
from stamphunt.metadata.version_file import MetadataDamagedError
from stamphunt.model.errors import ConfigurationError
from stamphunt.transport.credentials import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
from stamphunt.transport.task_set import TaskSet

_TIMEOUT_SECONDS = 2.0
_THREAD_COUNT = 8
_FIRST_PAGE_KEYS = 32
_MAX_PAGE_KEYS = 1024
_PAGE_SIZE = 4 << 20
_COMPACTION_SECONDS = 60.0
_MIN_BATCH_INTERVAL_SECONDS = 0.02
# By default, etcd accepts 128 operations, nested ones included, and 1.5 MiB in one request.
_MAX_BATCH_CHANGES = 64
_MAX_BATCH_SIZE = 512 << 10
_MAX_VALUE_SIZE = 1500 << 10
_COMPRESSED_PREFIX = b"\xc1zstd"  # neither MessagePack nor JSON starts with this byte


class _Change(NamedTuple):
    key: str
    size: int
    operation: dict[str, Any]
    version: asyncio.Future[int | None]


class EtcdStore:
    """Talks to one member until it fails. Reads then try the others; a change is sent once.

    A request costs over a millisecond of CPU time, so concurrent changes share a transaction.
    """

    def __init__(
        self,
        urls: Sequence[str],
        key_prefix: str,
        tls_directory: Path | None,
        changes: MachineChanges | None = None,
    ) -> None:
        """With `changes`, a change raises MetadataDamagedError if etcd has lost an earlier one."""
        self._changes = changes
        self._clients = [_create_client(url, tls_directory) for url in urls]
        self._member_index = secrets.randbelow(len(urls))
        self._key_prefix = key_prefix
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)
        self._tasks = TaskSet()
        self._open_batch: list[_Change] = []
        self._last_batch_time = -math.inf
        self._fence: tuple[str, int] | None = None

    def set_fence(self, key: str, version: int) -> None:
        """From now on, a change raises TermEndedError unless `key` still has `version`."""
        self._fence = key, version

    async def get(self, key: str) -> Entry | None:
        reply = await self._read_range({"key": self._encode_key(key)})
        return self._decode_entries(reply).get(key)

    async def get_prefix(self, prefix: str) -> dict[str, Entry]:
        """Read pages of one revision, because a large reply exceeds the request timeout."""
        request: dict[str, Any] = {**self._encode_range(prefix), "limit": _FIRST_PAGE_KEYS}
        entries: dict[str, Entry] = {}
        while True:
            reply = await self._read_range(request)
            entries |= (page := self._decode_entries(reply))
            if not reply.get("more"):
                return entries
            request.setdefault("revision", reply["header"]["revision"])
            request["key"] = self._encode_key(max(page) + "\0")
            page_size = sum(len(item["key"]) + len(item.get("value", "")) for item in reply["kvs"])
            request["limit"] = min(len(page) * _PAGE_SIZE // page_size, _MAX_PAGE_KEYS)

    async def compare_and_swap(self, key: str, expected_version: int, value: bytes) -> int | None:
        value = _encode_value(key, value)
        comparison = self._encode_comparison(key, "EQUAL", expected_version)
        change = {"request_put": self._encode_put(key, value)}
        transaction = {"compare": [comparison], "success": [change]}
        return await self._submit_change(key, len(value), {"request_txn": transaction})

    async def put(self, key: str, value: bytes) -> None:
        value = _encode_value(key, value)
        await self._submit_change(key, len(value), {"request_put": self._encode_put(key, value)})

    async def delete(self, key: str) -> None:
        await self._submit_change(key, 0, {"request_delete_range": {"key": self._encode_key(key)}})

    async def delete_prefix(self, prefix: str) -> None:
        await self._commit_operations([{"request_delete_range": self._encode_range(prefix)}])

    async def run_compactions(self, interval_seconds: float = _COMPACTION_SECONDS) -> NoReturn:
        """Discard the revisions of earlier intervals, which etcd would otherwise keep forever."""
        revision = 0
        while True:
            with suppress(MetadataUnavailableError):  # also if etcd has compacted further itself
                reply = await self._post("/kv/range", {"key": self._encode_key("")})
                previous_revision, revision = revision, int(reply["header"]["revision"])
                if previous_revision:
                    await self._post("/kv/compaction", {"revision": previous_revision})
            await asyncio.sleep(interval_seconds)

    @contextmanager
    def watch_key(self, key: str) -> Iterator[int]:
        """Block until etcd confirms. Yield a descriptor that is readable after `key` changes."""
        client = self._clients[self._member_index]
        request = {"create_request": {"key": self._encode_key(key)}}
        with client.session.post(
            client.get_url("/watch"), json=request, stream=True, timeout=_TIMEOUT_SECONDS
        ) as response:
            response.raise_for_status()
            descriptor, lines = response.raw.fileno(), response.iter_lines()
            if b'"created"' not in (line := next(lines, b"")):
                raise OSError(f"etcd does not watch {key=}: {line!r}")
            yield descriptor

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        for client in self._clients:
            client.session.close()

    def _submit_change(
        self, key: str, size: int, operation: dict[str, Any]
    ) -> asyncio.Future[int | None]:
        """A transaction must not change a key twice."""
        batch = self._open_batch
        if (
            not 0 < len(batch) < _MAX_BATCH_CHANGES
            or size + sum(change.size for change in batch) > _MAX_BATCH_SIZE
            or any(change.key == key for change in batch)
        ):
            batch = self._open_batch = []
            self._tasks.start_task(self._commit_batch(batch))
        batch.append(_Change(key, size, operation, asyncio.get_running_loop().create_future()))
        return batch[-1].version

    async def _commit_batch(self, batch: list[_Change]) -> None:
        try:
            await asyncio.sleep(
                self._last_batch_time + _MIN_BATCH_INTERVAL_SECONDS - time.monotonic()
            )
        finally:
            if self._open_batch is batch:
                self._open_batch = []
        # A cancelled change could overwrite the next change of its key, which is in a later batch.
        if not (batch := [change for change in batch if not change.version.cancelled()]):
            return
        self._last_batch_time = time.monotonic()
        try:
            reply = await self._commit_operations([item.operation for item in batch])
            for change, response in zip(batch, reply["responses"][: len(batch)], strict=True):
                is_swapped = response.get("response_txn", {}).get("succeeded")
                if not change.version.done():
                    change.version.set_result(
                        int(reply["header"]["revision"]) if is_swapped else None
                    )
        except Exception as error:
            for change in batch:
                if not change.version.done():
                    change.version.set_exception(error)

    async def _commit_operations(self, operations: list[dict[str, Any]]) -> Any:
        changes, fence, version = self._changes, self._fence, ABSENT
        transaction: dict[str, list[Any]] = {"compare": [], "success": [*operations]}
        if changes:
            version = changes.read_version()
            transaction["compare"] += [self._encode_comparison(changes.key, "GREATER", version - 1)]
            transaction["success"] += [{"request_put": self._encode_put(changes.key, b"")}]
        if fence:
            transaction["compare"] += [self._encode_comparison(fence[0], "EQUAL", fence[1])]
            transaction["failure"] = [{"request_range": {"key": self._encode_key(fence[0])}}]
        reply = await self._post("/kv/txn", transaction)
        if not reply.get("succeeded"):
            if fence:
                _check_fence(*fence, self._decode_entries(reply["responses"][0]["response_range"]))
            assert changes is not None
            raise changes.create_error(version)
        if changes:
            await changes.record_version(int(reply["header"]["revision"]))
        return reply

    def _encode_comparison(self, key: str, result: str, version: int) -> dict[str, Any]:
        """An absent key has mod_revision 0, which is ABSENT."""
        return {
            "key": self._encode_key(key),
            "target": "MOD",
            "result": result,
            "mod_revision": version,
        }

    def _encode_key(self, key: str) -> str:
        return base64.b64encode((self._key_prefix + key).encode()).decode()

    def _encode_range(self, prefix: str) -> dict[str, str]:
        return {
            "key": self._encode_key(prefix),
            "range_end": self._encode_key(prefix + "\U0010ffff"),
        }

    def _encode_put(self, key: str, value: bytes) -> dict[str, str]:
        return {"key": self._encode_key(key), "value": base64.b64encode(value).decode()}

    async def _read_range(self, request: dict[str, Any]) -> Any:
        return await self._post("/kv/range", request, attempt_count=len(self._clients))

    def _decode_entries(self, reply: Any) -> dict[str, Entry]:
        return {
            base64.b64decode(item["key"]).decode().removeprefix(self._key_prefix): Entry(
                _decode_value(base64.b64decode(item.get("value", ""))), int(item["mod_revision"])
            )
            for item in reply.get("kvs", [])
        }

    async def _post(self, path: str, request: dict[str, Any], attempt_count: int = 1) -> Any:
        errors = []
        for _ in range(attempt_count):
            member_index = self._member_index
            client = self._clients[member_index]
            try:
                return await asyncio.get_running_loop().run_in_executor(
                    self._executor, _send_request, client, path, request
                )
            except (Etcd3Exception, OSError) as error:
                self._member_index = (member_index + 1) % len(self._clients)
                errors.append(f"{client.base_url}: {getattr(error, 'detail_text', error)}")
        raise MetadataUnavailableError(f"an etcd request failed: {'; '.join(errors)}")


def _check_fence(key: str, version: int, entries: dict[str, Entry]) -> None:
    found_version = entries[key].version if key in entries else ABSENT
    if found_version > version:
        raise TermEndedError("another coordinator has taken over the run")
    if found_version < version:
        cause = f"it has lost changes: it lacks {version=} of {key=}"
        raise MetadataDamagedError("the metadata store", cause)


def _encode_value(key: str, value: bytes) -> bytes:
    """Compress a large value. Raises ConfigurationError if etcd would still refuse it."""
    if len(value) <= _MAX_BATCH_SIZE and not value.startswith(_COMPRESSED_PREFIX):
        return value
    compressed = _COMPRESSED_PREFIX + zstandard.compress(value)
    if len(compressed) > _MAX_VALUE_SIZE:
        raise ConfigurationError(
            f"the value of {key=} has {len(compressed):,} bytes after compression, "
            f"but etcd accepts at most {_MAX_VALUE_SIZE:,}"
        )
    return compressed


def _decode_value(value: bytes) -> bytes:
    if value.startswith(_COMPRESSED_PREFIX):
        return zstandard.decompress(value.removeprefix(_COMPRESSED_PREFIX))
    return value


def _send_request(client: Etcd3Client, path: str, request: dict[str, Any]) -> Any:
    return client.post(client.get_url(path), json=request)


def _create_client(url: str, tls_directory: Path | None) -> Etcd3Client:
    parts = urlsplit(url)
    client = Etcd3Client(
        parts.hostname or "",
        parts.port or 2379,
        parts.scheme,
        timeout=_TIMEOUT_SECONDS,
        api_path="/v3/",
    )
    client.session.trust_env = False  # proxy and CA variables must not redirect cluster traffic
    # With client certificates, etcd logs a warning for each gateway request that has this header.
    del client.session.headers["Accept"]
    if tls_directory is not None:
        client.session.verify = str(tls_directory / AUTHORITY_FILE)
        client.session.cert = str(tls_directory / CERTIFICATE_FILE), str(tls_directory / KEY_FILE)
    return client
