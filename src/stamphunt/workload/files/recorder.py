"""Journals the entries of one host's scripts in batches."""

import asyncio

from msgspec import structs

from stamphunt.journal.client import JournalClient
from stamphunt.judge.files.entries import EntryBatch, ScriptEntry
from stamphunt.judge.files.log import encode_frame
from stamphunt.runtime.context import NodeContext

_BATCH_SECONDS = 0.1


class EntryRecorder:
    def __init__(self, context: NodeContext, writer: int) -> None:
        shards = context.spec.layout.script_shards
        self._journal = JournalClient(context)
        self._shard = shards[context.index % len(shards)]
        self._host_index = context.index
        self._writer = writer
        self._sequence = 0
        self._entries: dict[int, ScriptEntry] = {}  # by the script's number
        self._last_append: asyncio.Future[int] | None = None
        self._batch_sent = asyncio.Event()

    def add_entry(self, entry: ScriptEntry) -> None:
        """`entry` supersedes the script's unsent one, and takes over its observations."""
        if not self._entries:
            asyncio.get_running_loop().call_later(_BATCH_SECONDS, self.send_entries)
        if previous := self._entries.get(entry.script_id.number):
            failed_count = previous.failed_observation_count + entry.failed_observation_count
            entry = structs.replace(
                entry,
                observations=previous.observations + entry.observations,
                failed_observation_count=failed_count,
            )
        self._entries[entry.script_id.number] = entry

    def send_entries(self) -> None:
        if entries := list(self._entries.values()):
            self._entries.clear()
            self._sequence += 1
            batch = EntryBatch(self._host_index, self._writer, self._sequence, entries)
            self._last_append = self._journal.append(self._shard, encode_frame(batch))
            self._batch_sent.set()
            self._batch_sent = asyncio.Event()

    async def wait_until_committed(self) -> None:
        """Return once every entry so far is durable."""
        if self._entries:
            await self._batch_sent.wait()
        if self._last_append:
            await asyncio.shield(self._last_append)

    def is_committed(self) -> bool:
        return not self._entries and (self._last_append is None or self._last_append.done())
