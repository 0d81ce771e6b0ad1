"""A copy misses its heal deadline, and nothing has affected its own server."""

import asyncio
import contextlib
from functools import partial

import pytest

from stamphunt.model.health import ReplicaSetHealth
from tests.audit.recheck.test_recheck_queue import (
    EARLY,
    WINDOW,
    list_held_blocks,
    wait_for_generations,
)
from tests.coordinator.test_simulated_known_limits import mark_open_defect, run_damaging_case
from tests.independent.heal.test_temporary_replica_states import (
    SparseLoadCase,
    limit_damage_duration,
)
from tests.support.audit import start_cluster
from tests.support.nodes import wait_until
from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    StoreDefect,
    TimedFault,
)


class RareScrubCase(SparseLoadCase):
    def build_scenario(self):
        return super().build_scenario() | {"audit": {"interval": "2m"}}


def run_with_late_heal(case_type, timed_faults=()):
    case = case_type(
        0,
        defect=StoreDefect("blocks", "roll_back", "one", "write", "load", 2.1),
        load_seconds=18.0,
        has_files=False,
        timed_faults=timed_faults,
    )
    variant = partial(limit_damage_duration, 1, 4 * HEAL_WINDOW, delays_reply=False)
    return run_damaging_case(case, variant)


@pytest.mark.slow
@pytest.mark.parametrize("case_type", [SparseLoadCase, RareScrubCase])
def test_late_heal_fails_with_any_audit_interval(case_type):
    report = run_with_late_heal(case_type)
    assert report.outcome == "fail", report


@pytest.mark.slow
@mark_open_defect("a deadline that no scanner could check is not counted")
def test_late_heal_does_not_pass_while_the_scanners_are_paused():
    pauses = (TimedFault("damage", 0.8, "pause", f"scanner-{index}") for index in DATA_SERVERS)
    report = run_with_late_heal(SparseLoadCase, tuple(pauses))
    assert report.outcome != "pass", report


async def skip_write_on_server_1(cluster):
    await cluster.start_rechecks()
    await cluster.write(7, servers=[0, 2])
    await wait_until(lambda: list_held_blocks(cluster) == [7])
    await wait_for_generations(cluster)


async def check_mismatch_after_window(cluster, unread_servers=()):
    cluster.faults.advance(WINDOW)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(20):
            await wait_until(lambda: cluster.ledger.count)
    assert cluster.list_findings() == [("replica_mismatch", 7, [1, *unread_servers])]
    states = [replica.state for replica in cluster.ledger.findings[0].replicas]
    assert states[len(states) - len(unread_servers) :] == ["unreachable"] * len(unread_servers)
    assert states.count("wrong") == 1


@pytest.mark.parametrize("is_stalled", [False, True])
async def test_stall_of_a_machine_without_a_copy_postpones_no_deadline(tmp_path, is_stalled):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        faults = cluster.faults
        faults.health = ReplicaSetHealth(WINDOW, {"server": [1, 2, 3]})
        await skip_write_on_server_1(cluster)
        if is_stalled:  # on machine 0
            faults.add_stall(faults.get_time(), faults.get_time() + WINDOW / 2)
        await check_mismatch_after_window(cluster)


async def test_stale_copy_is_reported_while_the_scanner_of_a_peer_is_down(tmp_path):
    async with start_cluster(tmp_path, **EARLY) as cluster:
        await skip_write_on_server_1(cluster)
        cluster.stop_process("scanner-0")
        await check_mismatch_after_window(cluster, unread_servers=[0])
