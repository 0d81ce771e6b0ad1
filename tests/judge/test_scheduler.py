import asyncio
import time

from stamphunt.judge.scheduler import QueryScheduler, yield_to_requests

STEP_SECONDS = 0.003  # longer than a quantum


async def run_query(scheduler, steps, name):
    while True:
        await scheduler.wait_for_turn()
        time.sleep(STEP_SECONDS)
        steps.append(name)


async def test_concurrent_queries_take_turns_and_let_other_tasks_run():
    scheduler, steps = QueryScheduler(), []
    queries = [asyncio.create_task(run_query(scheduler, steps, name)) for name in range(16)]
    while len(steps) < 32:
        step_count = len(steps)
        await yield_to_requests()
        assert len(steps) <= step_count + 1
    assert steps[:32] == [*range(16), *range(16)]
    for query in queries:
        query.cancel()


async def test_a_backlog_of_records_does_not_starve_queries():
    scheduler = QueryScheduler()
    with scheduler.defer_queries():
        turn = asyncio.create_task(scheduler.wait_for_turn())
        await asyncio.wait_for(turn, 60)
    assert turn.done()
