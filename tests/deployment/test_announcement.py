from datetime import datetime
from types import SimpleNamespace

from msgspec import structs

from stamphunt.deployment import announcement
from stamphunt.deployment.machine import compute_spec_checksum
from tests.support.memory_store import MemoryStore
from tests.support.nodes import create_spec


def test_nodes_compute_the_same_checksum_for_a_datetime_with_an_offset(monkeypatch):
    monkeypatch.setattr(announcement, "open_etcd", lambda _: MemoryStore())
    spec = create_spec([])
    options = {"snapshot_time": datetime.fromisoformat("2027-01-01T10:00:00+02:00")}
    target = structs.replace(spec.scenario.target, options=options)
    spec = structs.replace(spec, scenario=structs.replace(spec.scenario, target=target))
    announcer = announcement.Announcer(SimpleNamespace(etcd=[]))
    announcer.announce_run(spec, is_running=True)
    received_spec = announcer.read_spec(announcer.read_announcement())
    assert compute_spec_checksum(received_spec) == compute_spec_checksum(spec)
