"""Access to a metadata store that another process owns."""

from stamphunt.metadata.store import Entry, MetadataStore, MetadataUnavailableError
from stamphunt.transport.method import Method, Request, Response, RpcError
from stamphunt.transport.network import Network

_TIMEOUT_SECONDS = 5.0

_GET: Method[str, Entry | None] = Method("metadata.get", str, Entry | None)
_GET_PREFIX: Method[str, dict[str, Entry]] = Method("metadata.get_prefix", str, dict[str, Entry])
_SWAP: Method[tuple[str, int, bytes], int | None] = Method(
    "metadata.compare_and_swap", tuple[str, int, bytes], int | None
)
_PUT: Method[tuple[str, bytes], None] = Method("metadata.put", tuple[str, bytes], None)
_DELETE: Method[str, None] = Method("metadata.delete", str, None)
_DELETE_PREFIX: Method[str, None] = Method("metadata.delete_prefix", str, None)


def serve_metadata(network: Network, store: MetadataStore) -> None:
    network.register(_GET, lambda key, _: store.get(key))
    network.register(_GET_PREFIX, lambda prefix, _: store.get_prefix(prefix))
    network.register(_SWAP, lambda arguments, _: store.compare_and_swap(*arguments))
    network.register(_PUT, lambda arguments, _: store.put(*arguments))
    network.register(_DELETE, lambda key, _: store.delete(key))
    network.register(_DELETE_PREFIX, lambda prefix, _: store.delete_prefix(prefix))


class RemoteStore:
    def __init__(self, network: Network, owner_name: str) -> None:
        self._network = network
        self._owner_name = owner_name

    async def get(self, key: str) -> Entry | None:
        return await self._call_owner(_GET, key)

    async def get_prefix(self, prefix: str) -> dict[str, Entry]:
        return await self._call_owner(_GET_PREFIX, prefix)

    async def compare_and_swap(self, key: str, expected_version: int, value: bytes) -> int | None:
        return await self._call_owner(_SWAP, (key, expected_version, value))

    async def put(self, key: str, value: bytes) -> None:
        await self._call_owner(_PUT, (key, value))

    async def delete(self, key: str) -> None:
        await self._call_owner(_DELETE, key)

    async def delete_prefix(self, prefix: str) -> None:
        await self._call_owner(_DELETE_PREFIX, prefix)

    async def _call_owner(self, method: Method[Request, Response], request: Request) -> Response:
        try:
            return await self._network.call(self._owner_name, method, request, _TIMEOUT_SECONDS)
        except RpcError as error:
            raise MetadataUnavailableError(str(error)) from error
