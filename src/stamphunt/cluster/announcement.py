"""The etcd key through which the machines of a cluster learn which run to take part in."""

import asyncio

from msgspec import Struct, msgpack

from stamphunt.cluster.cluster_file import Cluster
from stamphunt.cluster.machine import open_etcd
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec

ANNOUNCEMENT_KEY = "current"

_TIMEOUT_SECONDS = 15.0


class Announcement(Struct):
    spec: RunSpec
    # After the run, machines keep only the history nodes up, which answer `explain`.
    is_running: bool
    is_verify: bool = False


def read_announcement(cluster: Cluster) -> Announcement | None:
    """Return the cluster's current or last run. Leaves no thread behind."""
    value = _exchange_value(cluster, None)
    return None if value is None else msgpack.decode(value, type=Announcement)


def write_announcement(cluster: Cluster, announcement: Announcement) -> None:
    _exchange_value(cluster, msgpack.encode(announcement))


def _exchange_value(cluster: Cluster, new_value: bytes | None) -> bytes | None:
    store = open_etcd(cluster)
    last_error = "no reply"

    async def exchange_once() -> bytes | None:
        nonlocal last_error
        try:
            if new_value is not None:
                await store.put(ANNOUNCEMENT_KEY, new_value)
                return new_value
            entry = await store.get(ANNOUNCEMENT_KEY)
        except MetadataUnavailableError as error:
            last_error = str(error)
            raise
        return entry.value if entry else None

    try:
        return asyncio.run(asyncio.wait_for(retry_until_available(exchange_once), _TIMEOUT_SECONDS))
    except TimeoutError:
        raise ConfigurationError(f"etcd = {cluster.etcd} is unavailable: {last_error}") from None
    finally:
        store.close()
