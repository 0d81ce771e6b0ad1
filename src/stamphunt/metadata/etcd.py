"""etcd as the metadata store, through its HTTP gateway. A key's version is its mod_revision."""

import asyncio
import base64
import secrets
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import urlsplit

from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from stamphunt.metadata.store import Entry, MetadataUnavailableError
from stamphunt.transport.credentials import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE

_TIMEOUT_SECONDS = 2.0
_THREAD_COUNT = 8
_COMPACTION_SECONDS = 60.0


class EtcdStore:
    """Talks to one member until it fails. Reads then try the others; a change is sent once."""

    def __init__(self, urls: Sequence[str], key_prefix: str, tls_directory: Path | None) -> None:
        self._clients = [_create_client(url, tls_directory) for url in urls]
        self._member_index = secrets.randbelow(len(urls))
        self._key_prefix = key_prefix
        self._executor = ThreadPoolExecutor(_THREAD_COUNT)

    async def get(self, key: str) -> Entry | None:
        return (await self._read_range({"key": self._encode_key(key)})).get(key)

    async def get_prefix(self, prefix: str) -> dict[str, Entry]:
        return await self._read_range(self._encode_range(prefix))

    async def compare_and_swap(self, key: str, expected_version: int, value: bytes) -> int | None:
        # An absent key has mod_revision 0, which is ABSENT.
        comparison = {
            "key": self._encode_key(key),
            "target": "MOD",
            "result": "EQUAL",
            "mod_revision": expected_version,
        }
        change = {"request_put": self._encode_put(key, value)}
        reply = await self._post("/kv/txn", {"compare": [comparison], "success": [change]})
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    async def put(self, key: str, value: bytes) -> None:
        await self._post("/kv/put", self._encode_put(key, value))

    async def delete(self, key: str) -> None:
        await self._post("/kv/deleterange", {"key": self._encode_key(key)})

    async def delete_prefix(self, prefix: str) -> None:
        await self._post("/kv/deleterange", self._encode_range(prefix))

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

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        for client in self._clients:
            client.session.close()

    def _encode_key(self, key: str) -> str:
        return base64.b64encode((self._key_prefix + key).encode()).decode()

    def _encode_range(self, prefix: str) -> dict[str, str]:
        return {
            "key": self._encode_key(prefix),
            "range_end": self._encode_key(prefix + "\U0010ffff"),
        }

    def _encode_put(self, key: str, value: bytes) -> dict[str, str]:
        return {"key": self._encode_key(key), "value": base64.b64encode(value).decode()}

    async def _read_range(self, request: dict[str, str]) -> dict[str, Entry]:
        reply = await self._post("/kv/range", request, attempt_count=len(self._clients))
        return {
            base64.b64decode(item["key"]).decode().removeprefix(self._key_prefix): Entry(
                base64.b64decode(item.get("value", "")), int(item["mod_revision"])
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
    if tls_directory is not None:
        client.session.verify = str(tls_directory / AUTHORITY_FILE)
        client.session.cert = str(tls_directory / CERTIFICATE_FILE), str(tls_directory / KEY_FILE)
    return client
