"""The heal rule's violations are reported in batches, but each was read at its own position."""

from stamphunt.audit.evidence.violations import report_wrong_copies
from stamphunt.judge.heal.copies import BlockState
from stamphunt.judge.heal.records import BlockObservation
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.model.content import PREFILL_STAMP
from stamphunt.model.findings import FindingKind
from stamphunt.model.placement import LocatedExtent
from stamphunt.model.records import RecordKind
from tests.support.audit import start_cluster

SERVERS = (0, 1, 2)
RACED_ADDRESS, LOST_ADDRESS = 7, 8


async def create_violation(cluster, address, content, expected):
    position = (await cluster.history.wait_for_judges())[cluster.layout.get_shard(address)]
    found = BlockObservation(address, LocatedExtent(SERVERS), (content,) * len(SERVERS))
    return ReplicaViolation(found, BlockState([expected], 0), SERVERS, SERVERS, 0, position)


async def test_write_after_the_observation_does_not_make_a_stale_read_a_lost_write(tmp_path):
    async with start_cluster(tmp_path, consistency="linearizable") as cluster:
        first, second = [await cluster.write(RACED_ADDRESS, outcome=None) for _ in range(2)]
        for stamp in first, second:
            await cluster.append_record(RecordKind.WRITE_ACKNOWLEDGED, RACED_ADDRESS, stamp)
        await cluster.record_read(RACED_ADDRESS, first)
        raced = await create_violation(cluster, RACED_ADDRESS, second, first)
        await cluster.write(RACED_ADDRESS)
        stamp = await cluster.write(LOST_ADDRESS, servers=[])
        lost = await create_violation(cluster, LOST_ADDRESS, PREFILL_STAMP, stamp)
        reporter = cluster.auditor._environment.reporter
        await report_wrong_copies(reporter, cluster.layout, [raced, lost], is_healed=False)
    assert {item.address: (item.kind, item.position) for item in cluster.ledger.findings} == {
        RACED_ADDRESS: (FindingKind.STALE_READ, raced.position),
        LOST_ADDRESS: (FindingKind.LOST_WRITE, lost.position),
    }
