"""What a request gets from a judge that is behind the log."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from stamphunt.judge import follower
from stamphunt.judge.protocol import WatermarkPendingError


async def test_lagging_judge_keeps_its_client_only_if_it_advances(monkeypatch):
    monkeypatch.setattr(follower, "_MAX_WATERMARK_WAIT_SECONDS", -1.0)
    monkeypatch.setattr(follower, "_POLL_SECONDS", 0.0)
    for name in "ContentStore", "CheckpointReplicator":
        monkeypatch.setattr(follower, name, MagicMock())
    lagging = follower.ShardFollower(*[MagicMock()] * 4, shard=0)
    lagging._caught_up_at, lagging.committed_position = -math.inf, 100
    lagging.state = SimpleNamespace(
        judge=SimpleNamespace(failure=None, position=5),
        ordered=SimpleNamespace(position=5),
        shard_judge=SimpleNamespace(is_in_replay=False),
    )
    request = asyncio.create_task(lagging.get_state(min_position=10))
    for _ in range(20):
        await asyncio.sleep(0)
    assert not request.done()  # the client's timeout then selects another judge
    lagging.state.judge.position = 6
    with pytest.raises(WatermarkPendingError):
        await request
