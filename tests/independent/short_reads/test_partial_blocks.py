"""A short read has wrong bytes in its last, partial block, which is then read again."""

import errno
import threading

import pytest

from stamphunt.targets.threaded import ThreadedSession
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.plugins.test_plugin_guarantees import SmallStore
from tests.independent.stores import runs
from tests.independent.stores.adapters import RemoteExtentTarget
from tests.independent.stores.base import ReplicatedStore, create_error
from tests.independent.stores.protocol import BLOCK_SIZE

# A short read has corrupt bytes in its last, partial block. The repeated read is correct.
CORRUPT_BYTES = b"\xa5" * 1024


class CorruptsFirstReadAtOffset(ReplicatedStore):
    """The load's first read at each offset begins with CORRUPT_BYTES."""

    has_short_reads = True

    def start_load(self):
        self.read_offsets = set()

    def read(self, path, offset, length):
        data = self.load_bytes(path, offset, length)
        is_load = self.current_call.session_id < FIRST_BULK_SESSION
        if not (data and is_load) or (path, offset) in self.read_offsets:
            return data
        self.read_offsets.add((path, offset))
        self.mark_range(path, offset, len(CORRUPT_BYTES))
        return CORRUPT_BYTES + (b"" if self.has_short_reads else data[len(CORRUPT_BYTES) :])


@pytest.mark.slow
@pytest.mark.parametrize("has_short_reads", [False, True])
def test_corrupt_partial_block_is_a_finding(tmp_path, monkeypatch, has_short_reads):
    name = CorruptsFirstReadAtOffset.__name__
    monkeypatch.setitem(runs.STORES, name, CorruptsFirstReadAtOffset)
    monkeypatch.setattr(CorruptsFirstReadAtOffset, "has_short_reads", has_short_reads)
    verdict, _ = runs.check_store(tmp_path, name, {"duration": "3s"})
    assert verdict["verdict"] == "fail"


# A short read returns corrupt bytes, and the repeated read of that block fails.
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


# A short read returns zeros for a written block, and the repeated read of that block fails.
class ShortReplyErrorClient:
    """A process's first read of a written block returns half of it. The repetition fails."""

    has_replied = False

    def __init__(self, client, is_stale):
        self._client, self._is_stale = client, is_stale
        self._failing_threads = set()
        self.write, self.get_size, self.close = client.write, client.get_size, client.close

    def read_into(self, path, offset, buffer):
        if (thread := threading.get_ident()) in self._failing_threads:
            self._failing_threads.remove(thread)
            raise create_error(errno.EIO)
        count = self._client.read_into(path, offset, buffer)
        is_written = any(buffer[: min(count, BLOCK_SIZE)]) and not path.endswith("probe")
        if not is_written or self.has_replied:
            return count
        type(self).has_replied = True
        self._failing_threads.add(thread)
        if self._is_stale:
            buffer[:count] = bytes(count)
        return BLOCK_SIZE // 2


class LoadErrorTarget(RemoteExtentTarget):
    phase, is_stale = "load", True

    async def open_session(self, client_index, session_id):
        phase = "read_back" if session_id >= FIRST_BULK_SESSION else "closing_probes"
        if self.phase != ("load" if self.context.name.startswith("client") else phase):
            return await super().open_session(client_index, session_id)
        client = ShortReplyErrorClient(self.create_client(session_id), self.is_stale)
        return ThreadedSession(client, self.context.spec.layout)


class CorrectLoadErrorTarget(LoadErrorTarget):
    is_stale = False


class ReadBackErrorTarget(LoadErrorTarget):
    phase = "read_back"


class CorrectReadBackErrorTarget(ReadBackErrorTarget):
    is_stale = False


class ClosingProbeErrorTarget(LoadErrorTarget):
    phase = "closing_probes"


class ErrorTolerantStore(SmallStore):
    settings = SmallStore.settings | {"verdict": {"max_error_fraction": 1}}


@pytest.mark.parametrize(
    ("target", "expected"),
    [
        (LoadErrorTarget, "fail"),
        (ReadBackErrorTarget, "fail"),
        (ClosingProbeErrorTarget, "fail"),
        (CorrectLoadErrorTarget, "pass"),
        (CorrectReadBackErrorTarget, "pass"),
    ],
)
def test_piece_before_an_error_is_judged(tmp_path, monkeypatch, target, expected):
    monkeypatch.setitem(harness.ADAPTERS, SmallStore.adapter, f"{__name__}:{target.__name__}")
    with start_run(tmp_path, ErrorTolerantStore()) as run:
        run.wait_for_verdict(expected)
        assert "unreadable_block" not in {finding["kind"] for finding in run.read_findings()}
