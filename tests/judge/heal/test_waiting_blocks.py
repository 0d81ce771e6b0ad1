"""Blocks that were right too late wait for the fault watermark, at a bounded cost per update."""

from unittest.mock import patch

from stamphunt.judge.heal.obligation import BlockObligation
from stamphunt.judge.heal.records import BlockObservation
from tests.support.heal_logs import LOCATION, NEW, OLD, HealLog

BLOCK_COUNT = 1000


def test_update_retries_few_waiting_blocks_until_the_watermark_decides_them_all():
    log = HealLog()
    log.set_state(1, [NEW])
    for seconds, content in (2, OLD), (20, NEW):
        contents = NEW, NEW, content
        log.observe(seconds, [BlockObservation(i, LOCATION, contents) for i in range(BLOCK_COUNT)])
    decide_result = BlockObligation.decide_result
    with patch.object(BlockObligation, "decide_result", autospec=True) as mock:
        mock.side_effect = decide_result
        log.update(21, watermark_seconds=5)
    assert 0 < mock.call_count <= 2 * 128  # HealLog has two checkers
    assert len(log.checker.state.closed_blocks) == BLOCK_COUNT
    log.update(22)
    assert not log.checker.state.closed_blocks and len(log.results) == BLOCK_COUNT
