"""The verdict so far, as the machines of a cluster read it from etcd."""

from msgspec import msgpack

from stamphunt.agent.protocol import STATUS_KEY
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.model.verdict import Verdict


async def load_shared_status(metadata: MetadataStore) -> Verdict | None:
    entry = await retry_until_available(lambda: metadata.get(STATUS_KEY))
    return msgpack.decode(entry.value, type=Verdict) if entry else None


async def share_status(metadata: MetadataStore, status: Verdict) -> None:
    await retry_until_available(lambda: metadata.put(STATUS_KEY, msgpack.encode(status)))
