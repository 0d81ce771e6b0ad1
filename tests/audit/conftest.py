import pytest

from stamphunt.audit.observer import reader, shard

_TIMEOUT_SECONDS = 1000.0


@pytest.fixture
def disable_read_timeouts(monkeypatch):
    """Observers wait for every running scanner, so a stalled thread leaves no copy unread."""
    initialize = shard.ShardObserver.__init__

    def initialize_without_timeouts(observer, *arguments):
        initialize(observer, *arguments)
        observer._wait_seconds = observer._query_timeout = _TIMEOUT_SECONDS

    monkeypatch.setattr(shard.ShardObserver, "__init__", initialize_without_timeouts)
    for name in "_CALL_TIMEOUT_SECONDS", "_MAX_READ_SECONDS":
        monkeypatch.setattr(reader, name, _TIMEOUT_SECONDS)
    monkeypatch.setattr(reader, "_MAX_CALLS_PER_SERVER", (1000, 1000))
