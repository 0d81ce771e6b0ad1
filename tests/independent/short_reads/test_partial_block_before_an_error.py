"""A short read returns corrupt bytes, and the repeated read of that block fails."""

import errno

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.short_reads.test_discarded_partial_block import CORRUPT_BYTES
from tests.independent.stores.base import ReplicatedStore, create_error

CORRUPT_REPLY_COUNT = 3


class CorruptShortReplyStore(ReplicatedStore):
    """With `does_repetition_fail`, the load's later reads at a corrupt reply's offset fail."""

    settings = {"duration": "3s", "verdict": {"max_error_fraction": 1}}

    def __init__(self, does_repetition_fail):
        super().__init__()
        self._does_repetition_fail, self._corrupt_calls = does_repetition_fail, set()

    def read(self, path, offset, length):
        session_id, data = self.current_call.session_id, self.load_bytes(path, offset, length)
        if not data or session_id >= FIRST_BULK_SESSION or self.is_read_back_begun:
            return data
        if (key := (session_id, path, offset)) in self._corrupt_calls:
            if self._does_repetition_fail:
                raise create_error(errno.EIO)
        elif len(self._corrupt_calls) < CORRUPT_REPLY_COUNT:
            self._corrupt_calls.add(key)
            return CORRUPT_BYTES
        return data


@pytest.mark.slow
@pytest.mark.parametrize("does_repetition_fail", [False, True])
def test_corrupt_partial_block_before_an_error_is_a_finding(tmp_path, does_repetition_fail):
    with start_run(tmp_path, CorruptShortReplyStore(does_repetition_fail)) as run:
        run.wait_for_verdict("fail")
