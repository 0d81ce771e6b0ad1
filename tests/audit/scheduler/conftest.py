import pytest

from stamphunt.audit.scheduler.part import Part


@pytest.fixture
def without_closing_sample(monkeypatch):
    """For tests that count reads: in a small store, the sample is all of the data."""
    monkeypatch.setattr(Part, "_needs_sample", lambda _: False)
