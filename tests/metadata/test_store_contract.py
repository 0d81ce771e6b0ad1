"""One contract for every metadata store."""

import asyncio
import contextlib
import select

import pytest

from stamphunt.metadata.etcd import EtcdStore
from stamphunt.metadata.retry import retry_until_available
from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError
from stamphunt.transport.certificates import create_credentials
from tests.support.etcd import EtcdCluster, requires_etcd
from tests.support.nodes import create_context, create_spec, start_metadata_store

every_store = pytest.mark.parametrize(
    "kind", ["sqlite", "remote", pytest.param("etcd", marks=requires_etcd)]
)


@contextlib.asynccontextmanager
async def open_etcd(directory):
    etcd = EtcdCluster(directory, use_tls=True)
    create_credentials(directory / "credentials", [etcd.host, "127.0.0.1"])
    etcd.start()
    try:
        store = EtcdStore(etcd.urls, "test/", directory / "credentials")
        await asyncio.wait_for(retry_until_available(lambda: store.get("")), 60)
        yield store, etcd
    finally:
        etcd.kill()


@contextlib.asynccontextmanager
async def open_store(kind, directory):
    if kind == "sqlite":
        yield SqliteStore(directory / "metadata.sqlite")
    elif kind == "remote":
        spec = create_spec([])
        with contextlib.closing(start_metadata_store(spec, directory)):
            yield create_context(spec, "user-0", directory).metadata
    else:
        async with open_etcd(directory) as (store, _):
            yield store


@every_store
async def test_compare_and_swap_needs_the_current_version(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        assert await store.get("key") is None
        first = await store.compare_and_swap("key", ABSENT, b"one")
        assert await store.compare_and_swap("key", ABSENT, b"two") is None
        second = await store.compare_and_swap("key", first, b"")
        assert second > first
        assert await store.compare_and_swap("key", first, b"three") is None
        entry = await store.get("key")
        assert (entry.value, entry.version) == (b"", second)


@every_store
async def test_version_is_not_reused_after_delete(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        first = await store.compare_and_swap("key", ABSENT, b"one")
        await store.delete("key")
        assert await store.get("key") is None
        assert await store.compare_and_swap("key", first, b"two") is None
        assert await store.compare_and_swap("key", ABSENT, b"two") > first


@every_store
async def test_delete_prefix_keeps_other_keys(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        for key in ("a/1", "a/é", "a0", "a"):
            await store.put(key, b"")
        await store.delete_prefix("a/")
        assert list(await store.get_prefix("a")) == ["a", "a0"]


@requires_etcd
async def test_compaction_keeps_the_size_of_etcd_flat(tmp_path):
    async with open_etcd(tmp_path) as (store, _):

        async def get_used_bytes():
            return int((await store._post("/maintenance/status", {}))["dbSizeInUse"])

        for _ in range(200):
            await retry_until_available(lambda: store.put("status", bytes(50_000)))
        assert await get_used_bytes() > 5_000_000
        compactions = asyncio.create_task(store.run_compactions(interval_seconds=0.2))
        async with asyncio.timeout(60):
            while await retry_until_available(get_used_bytes) > 1_000_000:
                await retry_until_available(lambda: store.put("clock", b"1"))
        compactions.cancel()
        assert len((await store.get("status")).value) == 50_000


@every_store
async def test_get_prefix_returns_matching_keys_in_order(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        for key in ("a/2", "a/é", "a0", "a/1", "b/1", "a"):
            await store.put(key, key.encode())
        entries = await store.get_prefix("a/")
        assert [(key, entry.value.decode()) for key, entry in entries.items()] == [
            (key, key) for key in ("a/1", "a/2", "a/é")
        ]


@every_store
async def test_one_of_many_concurrent_swaps_succeeds(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        swaps = [store.compare_and_swap("key", ABSENT, b"%d" % index) for index in range(20)]
        versions = await asyncio.gather(*swaps)
        (winner,) = [index for index, version in enumerate(versions) if version is not None]
        assert (await store.get("key")).value == b"%d" % winner


async def test_sqlite_keeps_entries_across_reopening(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    version = await store.compare_and_swap("key", ABSENT, b"value")
    store.close()
    entry = await SqliteStore(tmp_path / "metadata.sqlite").get("key")
    assert (entry.value, entry.version) == (b"value", version)


@requires_etcd
async def test_etcd_survives_its_leader_and_answers_nothing_without_quorum(tmp_path):
    async with open_etcd(tmp_path) as (store, etcd):
        await store.put("key", b"value")
        leader = etcd.find_leader()
        etcd.kill([leader])
        assert (await retry_until_available(lambda: store.get("key"))).value == b"value"
        etcd.kill([(leader + 1) % 3])
        with pytest.raises(MetadataUnavailableError):
            await store.get("key")
        etcd.start([leader])
        assert (await retry_until_available(lambda: store.get("key"))).value == b"value"


@requires_etcd
async def test_requests_add_no_warning_to_the_log_of_etcd(tmp_path):
    async with open_etcd(tmp_path) as (store, _):
        await store.put("key", b"value")
        assert (await store.get("key")).value == b"value"
    log = "".join(path.read_text() for path in tmp_path.glob("etcd-*.log"))
    assert "became leader" in log
    assert "ignoring common name" not in log


@requires_etcd
async def test_etcd_refuses_the_credentials_of_another_cluster(tmp_path):
    async with open_etcd(tmp_path) as (_, etcd):
        other = tmp_path / "other"
        create_credentials(other, [etcd.host])
        (other / "authority.pem").write_bytes((tmp_path / "credentials/authority.pem").read_bytes())
        with pytest.raises(MetadataUnavailableError):
            await EtcdStore(etcd.urls, "test/", other).get("key")


@every_store
async def test_get_prefix_returns_all_pages_in_key_order(kind, tmp_path):
    values = {f"a/{index:02}": bytes([index]) * (index % 3 * 200_000) for index in range(70)}
    async with open_store(kind, tmp_path) as store:
        for key, value in values.items():
            await store.put(key, value)
        entries = await store.get_prefix("a/")
    assert [(key, entry.value) for key, entry in entries.items()] == list(values.items())


@every_store
async def test_concurrent_changes_of_different_keys_have_their_own_results(kind, tmp_path):
    async with open_store(kind, tmp_path) as store:
        keys = [f"key-{index:03}" for index in range(300)]
        await asyncio.gather(*(store.put(key, bytes(20_000)) for key in keys[::2]))
        versions = await asyncio.gather(*(store.compare_and_swap(key, ABSENT, b"") for key in keys))
        assert versions[::2] == [None] * 150
        await asyncio.gather(*map(store.delete, keys[::2]))
        entries = await store.get_prefix("key-")
        assert list(entries) == keys[1::2]
        assert [entry.version for entry in entries.values()] == versions[1::2]


@requires_etcd
async def test_etcd_watch_becomes_readable_only_for_its_key(tmp_path):
    async with open_store("etcd", tmp_path) as store:
        await store.put("key", b"old")
        with store.watch_key("key") as descriptor:
            await store.put("other", b"")
            assert not select.select([descriptor], [], [], 0.3)[0]
            await store.put("key", b"new")
            assert select.select([descriptor], [], [], 30)[0]
        assert (await store.get("key")).value == b"new"


@requires_etcd
async def test_change_that_is_cancelled_before_its_request_is_not_sent(tmp_path):
    """It would race with the next change of its key, which is in another transaction."""
    async with open_etcd(tmp_path) as (store, _):
        cancelled, kept = (asyncio.create_task(store.put(key, b"")) for key in ("a/0", "a/1"))
        await asyncio.sleep(0)
        cancelled.cancel()
        await kept
        assert list(await store.get_prefix("a/")) == ["a/1"]
