"""Change tokens: evidence that a stored copy is still what it was when it was read."""

import contextlib
from functools import cache
from typing import cast

import numpy as np
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.arrays import Int64Array
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.extents import ExtentTarget, open_copy
from stamphunt.targets.protocol import (
    MEDIA_ERRORS,
    ReplicaReader,
    Target,
    TokenReplicaFile,
)
from stamphunt.targets.threaded import run_in_thread
from stamphunt.transport.method import Method, RemoteError

# Every other token is positive. Two negative ones prove nothing, even if they are equal.
UNSUPPORTED_TOKEN = -2  # the adapter has none
UNSETTLED_TOKEN = -1  # the copy has just changed, or cannot be opened
ABSENT_TOKEN = 0  # the server has no such copy


class TokenRequest(Struct, array_like=True):
    server_index: int
    copies: list[tuple[str, str]]  # the path and the key of each, as for `open_copy`


# Served by `scanner-N`. It fails if the server's storage as a whole is unavailable.
READ_TOKENS: Method[TokenRequest, Int64Array] = Method(
    "target.read_tokens", TokenRequest, Int64Array
)


def open_token_proof(context: NodeContext) -> StoredValue[bool]:
    """Whether the store's writes are known to change the tokens."""
    return StoredValue(context.metadata, "preflight/tokens", bool)


def serve_tokens(context: NodeContext, target: Target) -> None:
    open_replica = cache(target.open_replica)

    async def read_tokens(request: TokenRequest) -> Int64Array:
        if isinstance(target, ExtentTarget):
            await target.server_registry.load_indexes([request.server_index])
        try:
            reader = open_replica(request.server_index)
            tokens = await run_in_thread(lambda: [read_token(reader, *x) for x in request.copies])
        except Exception as error:
            raise RemoteError(f"the scan failed: {type(error).__name__}: {error}") from error
        return np.array(tokens, np.int64)

    context.network.register(READ_TOKENS, lambda request, _: read_tokens(request))


def read_token(reader: ReplicaReader, path: str, key: str) -> int:
    """Raises OSError and ReplicaUnavailableError."""
    try:
        with contextlib.closing(open_copy(reader, path, key)) as file:
            if not hasattr(file, "get_change_token"):
                return UNSUPPORTED_TOKEN
            token = cast(TokenReplicaFile, file).get_change_token()
    except (FileNotFoundError, NotADirectoryError):
        return ABSENT_TOKEN
    except OSError as error:
        if error.errno not in MEDIA_ERRORS:
            raise
        return UNSETTLED_TOKEN
    return UNSETTLED_TOKEN if token is None else xxh3_64_intdigest(token) >> 1 | 1
