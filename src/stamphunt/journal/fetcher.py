"""Reading a segment from whichever node has it."""

from stamphunt.journal.catalog import Segment
from stamphunt.journal.peers import Peers
from stamphunt.journal.protocol import FETCH, FetchRequest, list_nodes_from
from stamphunt.journal.settings import Settings
from stamphunt.model.records import RECORD_SIZE
from stamphunt.transport.method import RpcError


def rank_holders(segment: Segment, node_count: int) -> list[int]:
    """Return all nodes, in the order in which they are preferred as holders of `segment`."""
    members = [member.node for member in segment.members]
    return list(dict.fromkeys([*members, *list_nodes_from(members[0], node_count)]))


class Fetcher:
    def __init__(self, peers: Peers, settings: Settings) -> None:
        self._peers = peers
        self._settings = settings

    async def fetch_records(self, segment: Segment, offset: int, max_records: int) -> bytes | None:
        """Return some records, None if only a silent node may have them, or b"" if lost."""
        request = FetchRequest(segment.id, offset, max_records)
        nodes = rank_holders(segment, self._peers.node_count)
        # Surplus copies move towards the front of the ranking, so a second round finds a copy
        # that moved past the first one.
        is_uncertain = False
        for node in (self._peers.own_index, *nodes, *reversed(nodes)):
            try:
                if data := await self._peers.call(node, FETCH, request):
                    return data
            except (RpcError, OSError):
                is_uncertain |= self._peers.get_silent_seconds(node) < self._settings.loss_seconds
        return None if is_uncertain else b""

    async def fetch_chunk(self, segment: Segment, offset: int) -> bytes:
        """Return the chunk that starts at `offset`, up to its first lost record.

        Raises RpcError if a part of it may be on a silent node only.
        """
        end = min(offset + self._settings.chunk_records, segment.length)
        parts = []
        while offset < end:
            data = await self.fetch_records(segment, offset, end - offset)
            if data is None:
                raise RpcError(f"no reachable node has {offset=} of segment {segment.id}")
            if not data:
                break
            parts.append(data)
            offset += len(data) // RECORD_SIZE
        return b"".join(parts)
