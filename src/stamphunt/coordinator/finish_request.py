"""The request of `stamphunt finish` to end the load: a file, and on a cluster also a key."""

import asyncio

from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.store import MetadataStore
from stamphunt.model.output_files import FINISH_REQUEST_FILE
from stamphunt.model.run import RunSpec
from stamphunt.runtime.context import NodeContext

_POLL_INTERVAL_SECONDS = 1.0


def _get_key(spec: RunSpec) -> str:
    return f"results/{spec.continuation_index}/finish"


async def request_finish(metadata: MetadataStore, spec: RunSpec) -> None:
    await retry_until_available(lambda: metadata.put(_get_key(spec), b""))


class FinishRequest:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._has_key = False

    def is_present(self) -> bool:
        return self._has_key or (self._context.machine_directory / FINISH_REQUEST_FILE).exists()

    async def wait_for_key(self) -> None:
        metadata, spec = self._context.metadata, self._context.spec
        while len(spec.machine_names) > 1 and not self._has_key:
            self._has_key = bool(await retry_until_available(lambda: metadata.get(_get_key(spec))))
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
