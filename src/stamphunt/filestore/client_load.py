"""Whether a client has written yet. Until then no bug is injected, so the prefill is clean."""

import asyncio

from stamphunt.runtime.context import NodeContext

_MARKER_FILE = "filestore-client-load"  # for the bugs in a server's recovery
_FIRST_BULK_SESSION_ID = 1 << 32  # sessions of the preflight check, the prefill and the read-back


class ClientLoad:
    def __init__(self, context: NodeContext) -> None:
        self._marker_path = context.machine_directory / _MARKER_FILE
        self.has_started = asyncio.Event()
        if not context.is_verify and self._marker_path.exists():
            self.has_started.set()

    def observe_write(self, session_id: int) -> None:
        if session_id < _FIRST_BULK_SESSION_ID:
            self.observe_start()

    def observe_start(self) -> None:
        if not self.has_started.is_set():
            self._marker_path.touch()
            self.has_started.set()
