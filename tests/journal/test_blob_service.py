"""When a journal node reads the keys of all blobs."""

import asyncio
from types import SimpleNamespace

from stamphunt.journal.blob_service import BlobService
from stamphunt.journal.settings import Settings
from stamphunt.metadata.store import Entry
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import SimulatedLoop


class CountingMetadata:
    listing_count = 0
    repair_request = None

    async def get(self, key):
        return self.repair_request

    async def get_prefix(self, prefix):
        self.listing_count += 1
        return {}


def test_blobs_are_reviewed_only_for_a_cause():
    async def count_reviews():
        cluster, metadata = SimulatedCluster(1), CountingMetadata()
        context = SimpleNamespace(
            metadata=metadata,
            network=SimpleNamespace(register=lambda *_: None),
            spec=SimpleNamespace(get_node_count=lambda _: 3),
        )
        service = BlobService(context, cluster.disks[0], cluster.nodes[0].peers, Settings())
        repairs = asyncio.create_task(service.run_repairs())
        await asyncio.sleep(60)
        assert metadata.listing_count == 1
        metadata.repair_request = Entry(b"", 1)
        await asyncio.sleep(20)
        assert metadata.listing_count == 2
        cluster.kill_node(1)
        await asyncio.sleep(10)
        assert metadata.listing_count > 2
        repairs.cancel()

    SimulatedLoop().run_until_complete(count_reviews())
