import pytest

from tests.support.read_timeouts import READ_TIMEOUTS_VARIABLE


@pytest.fixture
def disable_read_timeouts(monkeypatch):
    monkeypatch.setenv(READ_TIMEOUTS_VARIABLE, "1")
