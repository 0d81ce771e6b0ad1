"""SIGKILL of clients, relays, history nodes and the whole run loses no result that was received."""

import contextlib
import math
import random
import time
from collections import defaultdict

import psutil
import pytest

from tests.support.runs import ENDLESS_LOAD, is_alive, wait_until
from tests.support.timed_store import TimedRun, find_illegal_reads

_VICTIMS = [
    ("client-0",),
    ("client-",),
    ("relay-1",),
    ("relay-", "client-"),
    ("journal-0", "journal-1", "relay-0", "client-2"),
    ("journal-", "judge-", "relay-", "client-"),
]


def select_processes(run, prefixes):
    processes = []
    for process in run.list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.name().startswith(prefixes):
                processes.append(process)
    return processes


def kill_processes(processes):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    wait_until(lambda: not any(map(is_alive, processes)))


def select_finished_calls(calls):
    """A client makes one call at a time here, so only its last call can have been interrupted."""
    by_writer = defaultdict(list)
    for call in sorted(calls, key=lambda call: call.begin):
        by_writer[call.writer].append(call)
    return [call for items in by_writer.values() for call in items[:-1]]


def assert_no_result_is_lost(run, verdict):
    calls, outcomes = run.read_calls(), run.read_write_outcomes()
    finished = select_finished_calls(calls)
    assert [call for call in calls if call.is_write and "invoke" not in outcomes[call.stamp]] == []
    assert [call for call in finished if call.is_write and "ok" not in outcomes[call.stamp]] == []
    returned = {call.stamp for call in calls if call.is_write and call.end < math.inf}
    assert verdict["counts"]["block_writes_acknowledged"] <= len(returned)
    assert verdict["counts"]["block_writes_unknown"] <= len(calls) - len(finished)
    read_counts = [sum(not call.is_write for call in items) for items in (finished, calls)]
    assert read_counts[0] <= verdict["counts"]["block_reads_judged"] <= read_counts[1]
    assert verdict["counts"]["operations_without_outcome"] == 0


@pytest.mark.parametrize("seed", [1, 2])
def test_kills_in_random_order_lose_only_running_calls(tmp_path, seed):
    generator = random.Random(seed)
    with TimedRun(tmp_path, uses_threads=False) as run:
        run.start_scenario(ENDLESS_LOAD).wait_for_load_seconds(1)
        for prefixes in generator.sample(2 * _VICTIMS, 2 * len(_VICTIMS)):
            processes = select_processes(run, prefixes)
            kill_processes(generator.sample(processes, len(processes)))
            time.sleep(generator.uniform(0, 1))
        load_seconds = run.read_status()["timings"]["load_seconds"]
        kill_processes([psutil.Process(run.process.pid), *run.list_processes()])
        run.process.wait()
        verdict = (
            run.start("--resume").finish_load(max(15, load_seconds + 3)).wait_for_verdict("pass")
        )
    assert len({call.writer for call in run.read_calls()}) > 4
    assert_no_result_is_lost(run, verdict)


def test_corrupt_reads_during_a_journal_outage_survive_the_death_of_their_host(tmp_path):
    with TimedRun(tmp_path, defect="corrupt_read", uses_threads=False) as run:
        (disarmed := run.store_root / "disarmed").touch()
        settings = ENDLESS_LOAD | {"contract": {"consistency": "linearizable"}}
        run.start_scenario(settings).wait_for_load_seconds(1)
        wait_until(run.read_calls)
        history_nodes = select_processes(run, ("journal-0", "journal-1", "judge-0", "judge-1"))
        for process in history_nodes:
            process.suspend()
        disarmed.unlink()
        wait_until(lambda: len(list(run.directory.glob("spools/*/*.payload"))) >= 100)
        disarmed.touch()
        kill_processes(select_processes(run, ("relay-", "client-")) + history_nodes)
        verdict = run.finish_load(8).wait_for_verdict("fail")
    corrupt_reads = find_illegal_reads(select_finished_calls(run.read_calls()))
    corrupt = {(*read.location, read.stamp) for read in corrupt_reads if read.stamp < 0}
    assert len(corrupt) >= 30
    assert corrupt <= run.read_reported_contents()
    assert_no_result_is_lost(run, verdict)
