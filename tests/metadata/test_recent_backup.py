"""A backup of etcd is refused if it lacks one change, however recent that change is."""

import asyncio

import pytest

from stamphunt.metadata.etcd import EtcdStore
from stamphunt.metadata.machine_changes import MachineChanges
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.version_file import MetadataDamagedError
from tests.metadata.test_store_contract import open_etcd
from tests.support.etcd import requires_etcd

pytestmark = [pytest.mark.slow, requires_etcd]


async def test_etcd_backup_from_after_the_last_heartbeat_is_refused(tmp_path, monkeypatch):
    async def put_value(process_name, key):
        changes = MachineChanges(tmp_path, "h1", process_name)
        client = EtcdStore(etcd.urls, "test/", tmp_path / "credentials", changes)
        await retry_until_available(lambda: client.put(key, b"2"))

    monkeypatch.setattr("stamphunt.metadata.machine_changes._MAX_SYNC_WAIT_SECONDS", None)
    agent_changes = MachineChanges(tmp_path, "h1", "agent-1")
    async with open_etcd(tmp_path) as (store, etcd):
        await asyncio.gather(*(put_value(f"judge-{index}", "heartbeat") for index in range(8)))
        etcd.save_backup()
        etcd.restore_backup()
        await agent_changes.check_store(store)
        await put_value("files-0", "files/last_writer")
        etcd.restore_backup()
        for _ in range(20):  # etcd's revision passes that of the lost change
            await retry_until_available(lambda: store.put("other", b""))
        with pytest.raises(MetadataDamagedError):
            await put_value("judge-0", "later")
        with pytest.raises(MetadataDamagedError):
            await agent_changes.check_store(store)
        assert await retry_until_available(lambda: store.get("later")) is None
