"""`stamphunt fault` explains a location that has no running run."""

from types import SimpleNamespace

import pytest

from stamphunt.deployment import announcement, queries
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import CAMPAIGN_FILE
from stamphunt.runtime.run_directory import lock_run_directory, write_spec
from tests.support.memory_store import MemoryStore
from tests.support.nodes import CREDENTIALS, create_spec


def test_cluster_is_queried_only_while_its_run_is_running(tmp_path, monkeypatch):
    store, spec = MemoryStore(), create_spec([])
    store.close = lambda: None
    cluster = SimpleNamespace(etcd=[], load_credentials=lambda: CREDENTIALS)
    monkeypatch.setattr(announcement, "open_etcd", lambda _: store)
    monkeypatch.setattr(queries, "load_cluster", lambda _: cluster)
    monkeypatch.setattr(queries, "query_run", lambda run, _: run.spec.layout.run_id)
    (cluster_file := tmp_path / "cluster.toml").touch()
    announcement.announce_run(cluster, spec, is_running=True)
    assert queries.record_fault(cluster_file, True, "0") == spec.layout.run_id
    announcement.announce_run(cluster, spec, is_running=False)
    with pytest.raises(ConfigurationError, match="is not running"):
        queries.record_fault(cluster_file, True, "0")


def test_error_for_a_campaign_names_its_running_run(tmp_path):
    (tmp_path / CAMPAIGN_FILE).touch()
    for name in "seed-1", "seed-2":
        (tmp_path / name).mkdir()
        write_spec(tmp_path / name, create_spec([]))
    with (
        lock_run_directory(tmp_path),
        lock_run_directory(tmp_path / "seed-2"),
        pytest.raises(ConfigurationError, match=f"running run: {tmp_path}/seed-2$"),
    ):
        queries.record_fault(tmp_path, True, "0")
    with pytest.raises(ConfigurationError, match=r"is a campaign's directory.*none is running"):
        queries.record_fault(tmp_path, True, "0")
