"""A check of the journal's guarantees from what clients send and receive."""

from collections import Counter
from functools import partial

import numpy as np

from stamphunt.journal.errors import HistoryLostError
from stamphunt.model.records import RECORD_DTYPE


class LogChecker:
    """Each record names its writer, its append's number and size, and its index in the append."""

    def __init__(self, shard_count):
        self.logs = [{} for _ in range(shard_count)]  # what was confirmed or read, by position
        self.errors = []
        self._appended = Counter()  # by writer and shard
        self._confirmed = Counter()

    @property
    def confirmed_count(self):
        return self._confirmed.total()

    def append(self, client, writer, shard, count):
        number = self._appended[writer, shard] = self._appended[writer, shard] + 1
        records = np.zeros(count, RECORD_DTYPE)
        records["operation"], records["number"], records["content"] = writer, number, count
        records["address"] = np.arange(count)
        future = client.append(shard, records)
        future.add_done_callback(partial(self._confirm_append, writer, shard, number, records))
        return future

    def observe_records(self, shard, position, records):
        log = self.logs[shard]
        for offset, record in enumerate(records.tolist()):
            if log.setdefault(position + offset, record) != record:
                self.errors.append(f"position {position + offset} of shard {shard} changed")

    async def verify_logs(self, client, allow_gaps=False):
        """Read all shards to their ends, and return the number of gaps."""
        gap_count = 0
        for shard, log in enumerate(self.logs):
            position, records, gaps = 0, [], []
            end = await client.append(shard, np.zeros(0, RECORD_DTYPE))
            while position < end:
                try:
                    chunk = await client.read(shard, position, end - position)
                except HistoryLostError as error:
                    assert allow_gaps, f"shard {shard} lost position {position}"
                    assert error.resume_position > position
                    gaps.append(range(position, error.resume_position))
                    position = error.resume_position
                else:
                    self.observe_records(shard, position, chunk.records)
                    records += chunk.records.tolist()
                    position += len(chunk.records)
            assert max(log, default=-1) < end, f"shard {shard} ends at {end}, before known records"
            if not gaps:
                self._verify_order(shard, records)
            gap_count += len(gaps)
        assert not self.errors, self.errors[:5]
        assert self._confirmed == self._appended
        return gap_count

    def _confirm_append(self, writer, shard, number, records, future):
        self._confirmed[writer, shard] += 1
        if self._confirmed[writer, shard] != number:
            self.errors.append(f"append {number} of writer {writer} was confirmed out of order")
        self.observe_records(shard, future.result(), records)

    def _verify_order(self, shard, records):
        highest = Counter()
        index = 0
        while index < len(records):
            _, count, writer, number = records[index][:4]
            expected = [(offset, count, writer, number, 0, 0, 0) for offset in range(count)]
            assert records[index : index + count] == expected, f"torn append at position {index}"
            assert number <= highest[writer] + 1, f"writer {writer} has a gap before {number}"
            highest[writer] = max(highest[writer], number)
            index += count
        for (writer, appended_shard), count in self._appended.items():
            assert appended_shard != shard or highest[writer] == count
