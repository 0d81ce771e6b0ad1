"""For tests that expect the exact state of every copy in a finding."""

from stamphunt.audit.observer import reader, shard

READ_TIMEOUTS_VARIABLE = "STAMPHUNT_TEST_NO_READ_TIMEOUTS"  # for the processes of a recorded run
_TIMEOUT_SECONDS = 1000.0


def remove_read_timeouts(set_attribute):
    """Observers wait for every running scanner, so a stalled thread leaves no copy unread."""
    initialize = shard.ShardObserver.__init__

    def initialize_without_timeouts(observer, *arguments):
        initialize(observer, *arguments)
        observer._wait_seconds = observer._query_timeout = _TIMEOUT_SECONDS

    set_attribute(shard.ShardObserver, "__init__", initialize_without_timeouts)
    for name in "_CALL_TIMEOUT_SECONDS", "_MAX_READ_SECONDS":
        set_attribute(reader, name, _TIMEOUT_SECONDS)
    set_attribute(reader, "_MAX_CALLS_PER_SERVER", (1000, 1000))
