"""An unknown write that only the read-back has returned must not be reverted."""

import pytest

from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.records import RecordKind
from tests.support.audit import start_cluster

ADDRESS = 7


@pytest.mark.parametrize(
    ("consistency", "is_fenced", "is_reverted", "has_finding"),
    [
        ("linearizable", False, True, True),
        ("linearizable", True, True, True),
        ("linearizable", False, False, False),
        ("regular", False, True, False),
    ],
)
async def test_second_read_back_finds_a_reverted_write(
    tmp_path, consistency, is_fenced, is_reverted, has_finding
):
    async with start_cluster(tmp_path, consistency=consistency) as cluster:
        stamp = await cluster.write(ADDRESS, outcome=RecordKind.WRITE_UNKNOWN)
        if is_fenced:
            await cluster.append_record(RecordKind.WRITE_FENCED, ADDRESS, stamp)
        await cluster.run_final()
        assert cluster.list_findings() == []
        if is_reverted:
            cluster.store.apply_write(ADDRESS, PREFILL_STAMP)
        cluster.start_coordinator(is_durable=False)
        progress = await cluster.run_final()
    assert progress.is_complete
    assert {item.address for item in cluster.ledger.findings} == (
        {ADDRESS} if has_finding else set()
    )
