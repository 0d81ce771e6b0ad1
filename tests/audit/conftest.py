import pytest

from tests.support.read_timeouts import remove_read_timeouts


@pytest.fixture
def disable_read_timeouts(monkeypatch):
    remove_read_timeouts(monkeypatch.setattr)
