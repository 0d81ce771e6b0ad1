"""Whether a client has written yet. Before that, a server injects no bug and repairs no damage.

So the prefill is clean, and `verify` and a continued run see the replicas as they were left.
"""

import asyncio

from stamphunt.runtime.context import NodeContext

_MARKER_FILE = "filestore-client-load"  # outlives a restart of all servers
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
