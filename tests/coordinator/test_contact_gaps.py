"""A crash of the coordinator excuses scripted replies only if a machine was out of contact."""

import asyncio
import multiprocessing
from types import SimpleNamespace

import pytest

from stamphunt.agent import metadata_monitor
from stamphunt.agent.protocol import Crash
from stamphunt.faults.timeline import Timeline
from stamphunt.judge.files.entries import TimeSpan
from stamphunt.judge.files.excuses import count_excused_reply
from stamphunt.judge.files.fault_scope import compute_fault_spans, has_outage
from stamphunt.judge.files.observations import judge_observations
from stamphunt.model.obligations import ObligationAccount, UnobservedReason
from tests.coordinator.test_monitor import Machines
from tests.judge.files.test_excuses import create_empty_listing
from tests.judge.files.test_file_log import HOLDERS, SPEC
from tests.support.simulation.loop import SimulatedLoop


def compute_crash_spans(directory, tokens, machine_indexes=()):
    """`tokens` has each machine's contact token after the crash, or None if it does not answer."""

    async def crash_coordinator():
        machines = Machines(directory, script_shard_count=1)
        machines._spec.machine_indexes.update(machine_indexes)
        await machines.start()
        machines.kill_coordinator()
        machines.change_report(0, crashes={"coordinator-0": Crash(1, "killed", is_down=False)})
        for index, token in enumerate(tokens):
            if token is None:
                machines.fabric.blocked_links.add((f"agent-{index}", "coordinator-0"))
            else:
                machines.change_report(index, contact_token=token)
        start = asyncio.create_task(machines.start_coordinator())
        await asyncio.sleep(10)
        start.cancel()  # as at the timeout of the step CONTACT_MACHINES
        await asyncio.sleep(5)
        await (successor := Timeline(machines._create_context("reader", 0))).load()
        return compute_fault_spans(machines._spec, successor.get_events, 3.5)

    return SimulatedLoop().run_until_complete(crash_coordinator())


def is_crash_excused(*arguments):
    return has_outage(compute_crash_spans(*arguments), TimeSpan(1, 1), [0], None)


@pytest.mark.parametrize(
    ("tokens", "expected"),
    [
        pytest.param(["0", "0", "0"], False, id="no_gap"),
        pytest.param(["1", "0", "0"], True, id="ended_gap_of_own_machine"),
        pytest.param(["0", "0", "1"], True, id="ended_gap"),
        pytest.param(["0", "0", ""], True, id="open_gap"),
        pytest.param(["0", "0", None], True, id="no_answer"),
    ],
)
def test_coordinator_crash_is_an_outage_only_with_a_contact_gap(tmp_path, tokens, expected):
    assert is_crash_excused(tmp_path, tokens) == expected


@pytest.mark.parametrize(
    ("role", "expected"), [("metadata", True), ("client", True), ("checker", False)]
)
def test_gap_counts_only_on_a_machine_of_the_store_or_its_clients(tmp_path, role, expected):
    machine_indexes = {"server": [0, 1, 1], "checker": [2, 2, 2], role: [2, 2, 2]}
    assert is_crash_excused(tmp_path, ["0", "0", "1"], machine_indexes) == expected


def test_gap_of_the_only_machine_with_clients_and_scanners_counts(tmp_path):
    assert is_crash_excused(tmp_path, ["0", "0", "1"], {"server": [2, 2, 2], "client": [2, 2, 2]})


@pytest.mark.parametrize(
    "tokens", [["1", "1", "1"], ["0", "0", "1"]], ids=["outage_of_etcd", "outage_of_a_server"]
)
def test_reply_during_a_contact_gap_is_unobserved(tmp_path, tokens):
    """Only an outage of a server permits the reply, but one of etcd leaves a gap too."""
    entry = create_empty_listing(TimeSpan(1, 1))
    for name in "gap", "no_gap":
        (tmp_path / name).mkdir()
    assert any(judge_observations(SPEC, entry, compute_crash_spans(tmp_path / "no_gap", ["0"] * 3)))
    spans = compute_crash_spans(tmp_path / "gap", tokens)
    assert not any(judge_observations(SPEC, entry, spans))
    replies = count_excused_reply(SPEC, entry, spans, [HOLDERS]).replies
    assert replies == ObligationAccount(unobserved={UnobservedReason.FAULT_ON_PATH: 1})


def test_contact_token_changes_with_a_gap_that_another_process_has_counted(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: seconds)
    monkeypatch.setattr(metadata_monitor, "time", clock)
    counter, tokens = metadata_monitor.OutageCounter(), []
    seconds = 0.0
    for interval in (0.0, 1.9, 2.1):
        seconds += interval
        tokens.append(counter.get_contact_token())
        process = multiprocessing.get_context("fork").Process(target=counter.record_answer)
        process.start()
        process.join()
        tokens.append(counter.get_contact_token())
    assert tokens[:5] == [tokens[0]] * 4 + [""]
    assert len(set(tokens)) == 3
