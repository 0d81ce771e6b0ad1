"""The messages that the audit sends to the scanners, read-back processes and judges.

A scan or a tree lives in a slot of the process that serves it, until it is released, replaced or
expires. A request for one that is gone fails with RemoteError, and the auditor repeats the batch.
"""

from msgspec import Struct

from stamphunt.audit.scope import Ranges, Scope
from stamphunt.audit.tree import TreeKey
from stamphunt.judge.results import BlockStates
from stamphunt.model.arrays import Int64Array
from stamphunt.model.content import UNREADABLE
from stamphunt.model.stored_attributes import StoredAttributes
from stamphunt.transport.method import Method

MEDIA_ERROR = UNREADABLE - 8  # a content ID with the same defect, for a copy that was read


class Handle(Struct, frozen=True, array_like=True):
    slot: int
    nonce: int


class ScanOptions(Struct, frozen=True, kw_only=True, array_like=True):
    queue_depth: int = 1  # concurrent reads of a replica
    skip_holes: bool = False  # ask the file system where data is, outside the prefilled ranges
    keep_invalid_bytes: bool = False
    may_end_early: bool = False  # to bound its memory and time; needed unless the scope is small
    max_read_bytes: int | None = None  # another reason to end early
    reads_single_blocks: bool = False  # read-back: so that a failing block fails no other
    checks_file_sizes: bool = False  # read-back
    scan_id: str = ""  # read-back: hexadecimal digits for `late_reads.RELEASE_READS`
    bytes_per_second: float = 0.0  # if not 0, it reads in small, evenly spaced chunks


class ScanRequest(Struct, array_like=True):
    handle: Handle
    scope: Scope
    source_index: int  # the server to read, or the client whose route a read-back takes
    options: ScanOptions
    keys: list[str] = []  # of the extent of each of `scope.extent_group.numbers`, if any has one


class ScanStatus(Struct, array_like=True):
    read_bytes: int
    end: int | None  # None while it runs; then the scope is scanned below this address
    has_read_holes: bool  # the file system reports long ranges of zeros as data


class ContentsRequest(Struct, array_like=True):
    """The last request for a scan, which releases it."""

    handle: Handle
    addresses: Int64Array
    end: int  # `read_counts` covers the blocks below this address


class Contents(Struct, array_like=True):
    contents: Int64Array
    invalid_bytes: dict[int, bytes]  # by address; the memory for them is bounded
    read_counts: Int64Array  # the blocks that were read, for each of `scope.extent_group.numbers`
    file_defects: dict[int, int]  # read-back: content IDs with `Defect.FILE`, by address


class CachedReadRequest(Struct, array_like=True):
    """Ranges of blocks, each within one extent."""

    server_index: int
    addresses: Int64Array
    counts: Int64Array
    keys: list[str]  # of the extent of each range, if any has one
    extent_blocks: int
    max_seconds: float  # after which no further range is read
    # For blocks that are due. An adapter without cached reads reads past the page cache, and a
    # damaged medium gives MEDIA_ERROR.
    may_flush: bool = False


class CachedContents(Struct, array_like=True):
    contents: Int64Array  # of the first ranges
    invalid_bytes: dict[int, bytes] = {}  # by address; of the first few, and only with `may_flush`


class StoredCopy(Struct, frozen=True, array_like=True):
    """A whole file, or with a `key` the copy of one extent."""

    start_address: int
    block_count: int  # that it may hold
    key: str = ""
    end_block_count: int | None = None  # the extent's length, if the copy may have a trailer


class FilesRequest(Struct, array_like=True):
    server_index: int
    copies: list[StoredCopy]
    include_identities: bool


class Excess(Struct, array_like=True):
    """The part of a copy past its `block_count`."""

    file_size: int
    block: int  # its first block that is not a hole, or else its first block
    data: bytes  # that block, padded with zeros; empty if it is unreadable


class FileStatus(Struct, array_like=True):
    start_address: int
    identity: tuple[int, int] | None  # (device, inode)
    excess: Excess | None
    attributes: StoredAttributes = StoredAttributes()


class TreeRequest(Struct, array_like=True):
    handle: Handle
    key: TreeKey
    left_out: Int64Array
    root: Ranges


class RangesRequest(Struct, array_like=True):
    handle: Handle
    ranges: Ranges


class WrittenRequest(Struct, array_like=True):
    shard: int
    min_position: int
    scope: Scope
    limit: int
    include_addresses: bool
    extent_stride: int = 0  # if not 0, only blocks of `Geometry.select_extent_firsts` are found


class ChangedRequest(Struct, array_like=True):
    shard: int
    min_position: int
    scope: Scope
    positions: Int64Array  # for each of `scope.ranges`: earlier changes do not count


class WrittenBlocks(Struct, array_like=True):
    end: int  # the search is complete below this address
    addresses: Int64Array


class ExpectedRequest(Struct, array_like=True):
    handle: Handle
    shard: int
    start_generation: int  # committed before the scan
    end_generation: int  # committed after the scan
    scope: Scope
    key: TreeKey
    root: Ranges


class ExpectedTree(Struct, array_like=True):
    root: Int64Array
    left_out: Int64Array


class StatesRequest(Struct, array_like=True):
    shard: int
    min_position: int
    addresses: Int64Array


class ShardStates(Struct, array_like=True):
    states: BlockStates
    history_lost: bool


POLL_SECONDS = 2.0  # how long a start or a poll waits for its job to end

# Served by scanners and read-back processes.
START_SCAN: Method[ScanRequest, ScanStatus] = Method("audit.start_scan", ScanRequest, ScanStatus)
POLL_SCAN: Method[Handle, ScanStatus] = Method("audit.poll_scan", Handle, ScanStatus)
CANCEL_SCAN: Method[Handle, None] = Method("audit.cancel_scan", Handle, None)
GET_CONTENTS: Method[ContentsRequest, Contents] = Method(
    "audit.get_contents", ContentsRequest, Contents
)
BUILD_TREE: Method[TreeRequest, Int64Array] = Method("audit.build_tree", TreeRequest, Int64Array)

# Served by scanners. The reply leaves out the files with no identity, excess or attributes.
INSPECT_FILES: Method[FilesRequest, list[FileStatus]] = Method(
    "audit.inspect_files", FilesRequest, list[FileStatus]
)

# Served by scanners: the content IDs of the first ranges, as the page cache has them.
READ_CACHED: Method[CachedReadRequest, CachedContents] = Method(
    "audit.read_cached", CachedReadRequest, CachedContents
)

# Served by judges.
FIND_WRITTEN: Method[WrittenRequest, WrittenBlocks] = Method(
    "audit.find_written", WrittenRequest, WrittenBlocks
)
FIND_CHANGED: Method[ChangedRequest, WrittenBlocks] = Method(
    "audit.find_changed", ChangedRequest, WrittenBlocks
)
BUILD_EXPECTED_TREE: Method[ExpectedRequest, ExpectedTree] = Method(
    "audit.build_expected_tree", ExpectedRequest, ExpectedTree
)
GET_STATES: Method[StatesRequest, ShardStates] = Method(
    "audit.get_states", StatesRequest, ShardStates
)

# Served by all of them.
GET_NODES: Method[RangesRequest, Int64Array] = Method("audit.get_nodes", RangesRequest, Int64Array)
GET_ADDRESSES: Method[RangesRequest, Int64Array] = Method(
    "audit.get_addresses", RangesRequest, Int64Array
)
