"""etcd refuses every change of a coordinator whose lease another one has taken."""

import pytest

from stamphunt.metadata.etcd import EtcdStore
from stamphunt.metadata.store import ABSENT, MetadataUnavailableError, TermEndedError
from stamphunt.metadata.version_file import MetadataDamagedError
from tests.metadata.test_store_contract import open_etcd
from tests.support.etcd import requires_etcd

pytestmark = requires_etcd


async def send_until_answered(send_request):
    while True:
        try:
            return await send_request()
        except MetadataUnavailableError as error:
            if isinstance(error, TermEndedError):
                raise


async def test_change_needs_the_version_of_the_lease(tmp_path):
    async with open_etcd(tmp_path) as (_, etcd):
        old, new = (EtcdStore(etcd.urls, "test/", tmp_path / "credentials") for _ in range(2))
        await send_until_answered(lambda: old.put("lease", b"old"))
        old.set_fence("lease", (await send_until_answered(lambda: old.get("lease"))).version)
        await send_until_answered(lambda: old.put("event", b"1"))
        await send_until_answered(lambda: new.put("lease", b"new"))
        for send_change in (
            lambda: old.put("event", b"2"),
            lambda: old.compare_and_swap("event2", ABSENT, b"2"),
            lambda: old.delete("event"),
            lambda: old.delete_prefix("event"),
        ):
            with pytest.raises(TermEndedError):
                await send_until_answered(send_change)
        entries = await send_until_answered(lambda: new.get_prefix("event"))
        assert {key: entry.value for key, entry in entries.items()} == {"event": b"1"}

        new.set_fence("lease", 1 << 40)  # as after a restore from a backup
        with pytest.raises(MetadataDamagedError):
            await send_until_answered(lambda: new.put("event", b"3"))
