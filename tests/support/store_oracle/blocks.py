"""What the clients' record proves about one data file. A digest stands for a block's content."""

import errno
import math

from tests.independent.oracle import Operation, contradicts_other_read, is_legal_content
from tests.support.store_oracle.calls import READS, SYNCS, find_sync_end
from tests.support.store_oracle.startup.sitecustomize import BLOCK_SIZE


class DataFileRecord:
    def __init__(self, calls):
        self._calls = calls
        self._syncs = [call for call in calls if call.name in SYNCS]
        self._transfers = [call for call in calls if call.name in (*READS, "pwrite")]

    def list_operations(self, block):
        """A write is acknowledged by the next sync of its descriptor."""
        operations = []
        for call in self._transfers:
            index, remainder = divmod(block * BLOCK_SIZE - call.offset, BLOCK_SIZE)
            if remainder or not 0 <= index < len(call.data):
                continue
            end, status, is_write = call.end, "OK", call.name == "pwrite"
            if is_write:
                end = find_sync_end(call, (s for s in self._syncs if s.handle == call.handle))
                if end == math.inf or call.result < (index + 1) * BLOCK_SIZE:
                    status = "REFUSED" if call.error == errno.ENOSPC else None
            digest = int(call.data[index])
            operations.append(
                Operation("", block, 0, 0, is_write, call.begin, digest, 0, end, status)
            )
        return operations

    def create_content_rule(self, block):
        """Return `is_legal(digest, begin, end)`, for a read of the block in that interval."""
        operations = self.list_operations(block)
        writes = [item for item in operations if item.is_write]
        reads = [item for item in operations if not item.is_write]
        return lambda digest, begin, end: (
            is_legal_content(writes, digest, 0, begin, end)
            and not contradicts_other_read(writes, reads, digest, begin)
        )

    def has_illegal_read(self, block, digest=None):
        """With `digest`, only a read that returned that content counts."""
        is_legal = self.create_content_rule(block)
        return any(
            not is_legal(item.stamp, item.begin, item.end)
            for item in self.list_operations(block)
            if not item.is_write and digest in (None, item.stamp)
        )

    def has_failed_read(self, block):
        return any(
            call.name in READS
            and not call.has_succeeded
            and call.offset <= block * BLOCK_SIZE < call.offset + call.length
            for call in self._transfers
        )

    def has_vanished(self):
        """Return whether a call got ENOENT after the file had been synced, written or read."""
        calls = self._syncs + self._transfers
        first_end = min((call.end for call in calls if call.has_succeeded), default=math.inf)
        return any(call.error == errno.ENOENT and call.begin > first_end for call in self._calls)

    def has_wrong_size(self):
        """The size of a data file is fixed, so all replies must agree on it."""
        sizes = {call.result for call in self._calls if call.name == "stat" and call.has_succeeded}
        reads = [call for call in self._transfers if call.name in READS and call.has_succeeded]
        data_ends = [call.offset + call.result for call in reads if call.result]
        end_offsets = [call.offset for call in reads if not call.result]
        return max([*sizes, *data_ends], default=0) > min([*sizes, *end_offsets], default=math.inf)
