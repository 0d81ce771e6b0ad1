"""The journal's messages. A position counts records in a shard, an offset in a segment."""

from msgspec import Struct

from stamphunt.model.process_names import ProcessKind
from stamphunt.transport.method import Method

BLOCK_RECORDS = 4096  # the unit of compression
LOCATE_WAIT_SECONDS = 1.0

SegmentId = tuple[int, int]  # shard, epoch
CommitAges = list[tuple[int, float]]  # ascending positions, and the seconds since their commit


def get_node_name(node: int) -> str:
    return ProcessKind.JOURNAL.get_name(node)


def list_nodes_from(first: int, node_count: int) -> list[int]:
    """Return all node indexes in ring order."""
    return [(first + step) % node_count for step in range(node_count)]


class _JournalMessage(Struct, frozen=True, array_like=True, gc=False):
    pass


class LocateRequest(_JournalMessage, frozen=True):
    shard: int
    minimum_epoch: int
    committed_position: int  # the highest that the client has seen; exposes old disks


class AppendRequest(_JournalMessage, frozen=True):
    shard: int
    epoch: int
    data: bytes


class ReadRequest(_JournalMessage, frozen=True):
    shard: int
    position: int
    max_records: int
    wait_seconds: float


class ReadResponse(_JournalMessage, frozen=True):
    data: bytes
    committed_position: int
    age_seconds: float = 0.0
    resume_position: int | None = None  # set if the requested records are lost


class NodeStatus(_JournalMessage, frozen=True):
    incarnation: int  # random, new at each start of the process
    is_writable: bool
    commit_seconds: float  # see `Replica.get_commit_seconds`
    epochs: list[int]  # the highest known, by shard
    led_shards: list[int]
    supported_shards: list[int]  # whose leader this node hears as a neighbor


class ReplicateRequest(_JournalMessage, frozen=True):
    segment: SegmentId
    incarnation: int  # of the receiver, when the segment was opened
    offset: int
    committed_offset: int
    data: bytes  # whole appends
    blocks: dict[int, bytes]  # by offset: blocks that `data` completes, already compressed


class LockRequest(_JournalMessage, frozen=True):
    segment: SegmentId
    incarnation: int  # of the receiver, when the segment was opened
    committed_offset: int


class LockResponse(_JournalMessage, frozen=True):
    length: int  # durable here, and the end of an append
    committed_offset: int
    is_continuous: bool  # the process has run since the segment was opened
    is_intact: bool  # nothing shows that the copy is damaged, old or from another disk


class FetchRequest(_JournalMessage, frozen=True):
    segment: SegmentId
    offset: int
    max_records: int


class StoreRequest(_JournalMessage, frozen=True):
    segment: SegmentId
    offset: int  # the start of a chunk
    boundary: int
    data: bytes


# Clients to nodes. LOCATE waits until the node leads the shard, and returns the epoch or None.
LOCATE: Method[LocateRequest, int | None] = Method("journal.locate", LocateRequest, int | None)
APPEND: Method[AppendRequest, int] = Method("journal.append", AppendRequest, int)
READ: Method[ReadRequest, ReadResponse] = Method("journal.read", ReadRequest, ReadResponse)

# Between nodes.
GET_STATUS: Method[None, NodeStatus] = Method("journal.get_status", None, NodeStatus)
REPLICATE: Method[ReplicateRequest, None] = Method("journal.replicate", ReplicateRequest, None)
LOCK_SEGMENT: Method[LockRequest, LockResponse] = Method("journal.lock", LockRequest, LockResponse)
GET_COMMIT_AGES: Method[int, CommitAges] = Method("journal.get_commit_ages", int, CommitAges)
FETCH: Method[FetchRequest, bytes] = Method("journal.fetch", FetchRequest, bytes)
STORE: Method[StoreRequest, None] = Method("journal.store", StoreRequest, None)
HAS_SEGMENT: Method[SegmentId, bool] = Method("journal.has_segment", SegmentId, bool)
