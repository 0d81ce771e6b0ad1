"""A confirmation outlasts its caller, and the task that runs the pending ones."""

import asyncio
from unittest import mock

from stamphunt.audit.recheck import pending_confirmations
from stamphunt.audit.recheck.pending_confirmations import PendingConfirmations, UnknownExtentError
from stamphunt.model.accounting import UncheckedReason


async def cancel_after_start(coroutine, has_started):
    task = asyncio.create_task(coroutine)
    await has_started.wait()
    has_started.clear()
    task.cancel()
    await asyncio.wait([task])


def test_cancelled_call_is_finished_exactly_once():
    async def run_test():
        confirmations, results = PendingConfirmations(mock.Mock()), []
        has_started, has_answer = asyncio.Event(), asyncio.Event()

        async def confirm_read():
            has_started.set()
            await has_answer.wait()
            results.append("confirmed")

        await cancel_after_start(confirmations.run_call(confirm_read), has_started)
        await cancel_after_start(confirmations.run(), has_started)
        has_answer.set()
        await confirmations.finish_calls()
        await confirmations.finish_calls()
        return results

    assert asyncio.run(run_test()) == ["confirmed"]


def test_expired_call_is_counted_as_an_exemption(monkeypatch):
    context, count_exemption = mock.Mock(), mock.Mock()
    monkeypatch.setattr(pending_confirmations, "CONFIRMATION_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(pending_confirmations, "count_exemption", count_exemption)

    async def run_test():
        confirmations = PendingConfirmations(context)
        confirmations.add_call(asyncio.Event().wait)
        await confirmations.finish_calls()

    asyncio.run(run_test())
    count_exemption.assert_called_once_with(context, UncheckedReason.UNKNOWN_LOCATION)


def test_deferred_calls_are_limited_and_retried(monkeypatch):
    context, count_exemption = mock.Mock(), mock.Mock()
    monkeypatch.setattr(pending_confirmations, "_MAX_DEFERRED_CALL_COUNT", 1)
    monkeypatch.setattr(pending_confirmations, "PLACEMENT_RETRY_SECONDS", 0.0)
    monkeypatch.setattr(pending_confirmations, "count_exemption", count_exemption)
    calls = [mock.AsyncMock(side_effect=[UnknownExtentError, None]) for _ in range(4)]

    async def run_test():
        confirmations = PendingConfirmations(context)
        for call, block_key in zip(calls[:3], [7, 7, 8], strict=True):
            confirmations.defer_call(call, {block_key})
        await confirmations.finish_calls()
        confirmations.defer_call(calls[3], {7})
        await confirmations.finish_calls()

    asyncio.run(run_test())
    assert [call.await_count for call in calls] == [2, 0, 0, 2]
    count_exemption.assert_called_once_with(context, UncheckedReason.UNKNOWN_LOCATION)
