"""A short read returns zeros for a written block, and the repeated read of that block fails."""

import errno
import threading

import pytest

from stamphunt.targets.threaded import ThreadedSession
from tests.independent import harness
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.independent.plugins.test_plugin_guarantees import SmallStore
from tests.independent.stores.adapters import RemoteExtentTarget
from tests.independent.stores.base import create_error
from tests.independent.stores.protocol import BLOCK_SIZE

pytestmark = pytest.mark.slow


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
