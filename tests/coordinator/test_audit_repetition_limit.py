"""The last comparison is repeated a limited number of times."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from stamphunt.audit.timeouts import MAX_FAULT_RESTARTS
from stamphunt.coordinator.steps import StepRunner


@pytest.mark.parametrize("change_count", [MAX_FAULT_RESTARTS - 1, MAX_FAULT_RESTARTS])
async def test_blocks_that_change_after_the_last_repetition_are_pending(change_count):
    runner = AsyncMock(_evidence=Mock(), _closing=Mock(), _machine=SimpleNamespace(job="run"))
    runner._components.auditor.has_unaudited_fault = lambda: False
    runner._late_outcomes.list_changed_blocks.side_effect = [[7]] * change_count + [[]]
    await StepRunner._repeat_audit(runner)
    assert runner._evidence.add_pending_reasons.called == (change_count == MAX_FAULT_RESTARTS)
