"""The choice of an audit worker, on virtual time."""

import asyncio
from types import SimpleNamespace

from stamphunt.audit.scheduler.worker_pool import WorkerPool
from stamphunt.audit.worker.protocol import START_COMPARISON
from stamphunt.audit.worker.sources import ReadStatistics
from stamphunt.transport.method import RpcError
from tests.support.simulation.loop import SimulatedLoop


def test_lost_worker_gets_no_comparison_until_it_answers_again():
    async def call(name, method, _, timeout):
        if method is START_COMPARISON:
            worker_names.append(name)
        if name in lost_names:
            await asyncio.sleep(timeout)
            raise RpcError("no reply")
        await asyncio.sleep(1)
        return SimpleNamespace(statistics=ReadStatistics(), failure=None, result=True)

    async def run_comparisons():
        worker_names.clear()
        for _ in range(60):
            await pool.run_comparison(SimpleNamespace(plan=SimpleNamespace(is_read_back=False)))
        return worker_names.count("judge-0")

    async def lose_and_restore_worker():
        assert await run_comparisons() == 1
        lost_names.clear()
        assert await run_comparisons() > 20

    worker_names, lost_names = [], {"judge-0"}
    spec = SimpleNamespace(get_node_count=lambda _: 3)
    pool = WorkerPool(SimpleNamespace(network=SimpleNamespace(call=call), spec=spec))
    SimulatedLoop().run_until_complete(lose_and_restore_worker())
