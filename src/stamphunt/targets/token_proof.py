"""The preflight check's proof that the store's writes change the tokens of their copies.

A store through `mmap` changes ctime only at the first write to a clean page, so one block is
written several times. No copy is read meanwhile, because a direct read would clean that page.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from stamphunt.model.placement import LocatedExtent
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.verification import plan_verification
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.server_registry import ServerRegistry
from stamphunt.targets.tokens import (
    ABSENT_TOKEN,
    READ_TOKENS,
    UNSETTLED_TOKEN,
    UNSUPPORTED_TOKEN,
    TokenRequest,
)
from stamphunt.transport.method import RpcError

logger = logging.getLogger(__name__)

_WRITE_COUNT = 3
_POLL_SECONDS = 0.02
_CALL_TIMEOUT_SECONDS = 10.0
# For a write to reach all copies. A failed proof costs little where the audit is short anyway.
_FULL_AUDIT_TIMEOUT_SECONDS = 0.5
_INCREMENTAL_AUDIT_TIMEOUT_SECONDS = 10.0


class TokenProof:
    def __init__(self, context: NodeContext, registry: ServerRegistry) -> None:
        self._network = context.network
        self._registry = registry
        self._path = context.spec.layout.get_path(context.spec.layout.file_count)
        self._timeout = _FULL_AUDIT_TIMEOUT_SECONDS
        if plan_verification(context.spec):
            self._timeout = _INCREMENTAL_AUDIT_TIMEOUT_SECONDS

    async def run(
        self,
        locate_block: Callable[[], Awaitable[LocatedExtent]],
        write_block: Callable[[], Awaitable[object]],
    ) -> bool:
        """Return whether _WRITE_COUNT consecutive writes have each changed all copies' tokens."""
        previous: dict[int, int] = {}
        for index in range(_WRITE_COUNT + 1):
            if index:
                await write_block()
            if not (previous := await self._wait_for_new_tokens(locate_block, previous)):
                logger.warning("the change tokens are unproven after %d write(s)", index)
                return False
        return True

    async def _wait_for_new_tokens(
        self, locate_block: Callable[[], Awaitable[LocatedExtent]], previous: dict[int, int]
    ) -> dict[int, int]:
        """Return the tokens by server once all differ from `previous`, or none at the timeout."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + self._timeout
        while True:
            is_last_attempt, location = loop.time() > deadline, await locate_block()
            values = await gather_results(
                self._read_token(server, location.key) for server in location.servers
            )
            tokens = dict(zip(location.servers, values, strict=True))
            if tokens and all(ABSENT_TOKEN < tokens[item] != previous.get(item) for item in tokens):
                return tokens
            if is_last_attempt or UNSUPPORTED_TOKEN in values:
                return {}
            await asyncio.sleep(_POLL_SECONDS)

    async def _read_token(self, server: int, key: str) -> int:
        if (scanner_index := self._registry.get_scanner_index(server)) is None:
            return UNSUPPORTED_TOKEN
        name = ProcessKind.SCANNER.get_name(scanner_index)
        request = TokenRequest(server, [(self._path, key)])
        try:
            tokens = await self._network.call(name, READ_TOKENS, request, _CALL_TIMEOUT_SECONDS)
        except RpcError:
            return UNSETTLED_TOKEN
        return int(tokens[0])
