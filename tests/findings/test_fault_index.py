"""A finding names its cause however many faults follow, and whichever coordinator reports it."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.coordinator import waived_faults
from stamphunt.faults import timeline as timeline_module
from stamphunt.findings.attribution import is_server_cut_off, select_faults
from stamphunt.findings.fault_index import FaultIndex
from stamphunt.findings.table import extract_facts
from stamphunt.model.findings import ReplicaEvidence
from stamphunt.model.timing import OperationTiming
from tests.faults.test_archive import LongRun
from tests.findings.test_waivers import create_finding
from tests.support.nodes import wait_until

SECOND = 10**9


async def attribute_finding(run, index, write_seconds):
    states = ["correct", "wrong", "correct"]
    finding = structs.replace(
        create_finding(0, "kill", None),
        source="audit",
        seconds=run.now,
        write_seconds=write_seconds,
        replicas=[
            ReplicaEvidence(server=name, state=state)
            for name, state in zip(run.spec.server_names, states, strict=False)
        ],
    )
    finding.faults = select_faults(run.timeline.health, [0, 1, 2], finding)
    await index.update([finding])
    index.add_earlier_faults(finding)
    finding.faults = [e for e in finding.faults if is_server_cut_off(run.spec, e, finding)]
    return extract_facts(finding)


async def add_sequence(run, action, server, **fields):
    run.now += 100
    await run.add_event(action, server, sequence_id=f"s{len(run.events)}", **fields)


async def add_pauses(run, count):
    for _ in range(count):
        await add_sequence(run, "pause", 1)


@pytest.mark.parametrize("is_archived", [False, True])
async def test_cause_is_found_behind_hundreds_of_faults(tmp_path, monkeypatch, is_archived):
    if is_archived:
        monkeypatch.setattr(timeline_module, "RETAINED_EVENT_COUNT", 20)
        monkeypatch.setattr(timeline_module, "_ARCHIVE_BATCH_COUNT", 50)
    run = await LongRun(tmp_path).restart_coordinator()
    early_index = FaultIndex(run.spec, run.timeline)
    await add_pauses(run, 10)
    assert (await attribute_finding(run, early_index, 0.0)).actions == ("pause",)
    await add_sequence(run, "kill", 1, event_id="cause")
    write_seconds = run.now + 0.25
    await add_sequence(run, "power_loss", 0)
    await add_sequence(run, "kill", 1)
    await add_pauses(run, 300)
    await wait_until(lambda: (run.timeline.get_event("cause") is None) == is_archived)
    for index in early_index, FaultIndex(run.spec, run.timeline):
        facts = await attribute_finding(run, index, write_seconds)
        assert (facts.actions, facts.sequence_event_ids) == (("kill", "pause"), ("cause",))
    run.task.cancel()


async def test_partition_of_another_server_does_not_displace_the_cause(tmp_path):
    run = await LongRun(tmp_path).restart_coordinator()
    await add_sequence(run, "partition", 1, sides=(("server-1",), ("server-0", "server-2")))
    await add_sequence(run, "partition", 1, sides=(("server-3",), ("server-1",)))
    await add_pauses(run, 10)
    facts = await attribute_finding(run, FaultIndex(run.spec, run.timeline), None)
    assert facts.actions == ("partition", "pause")
    run.task.cancel()


async def test_time_of_a_write_omits_the_downtime_of_the_coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(waived_faults, "_INTERVAL_SECONDS", 0.001)
    run = await LongRun(tmp_path).restart_coordinator()

    async def run_coordinator(position, seconds):
        async def exchange_timestamps():
            return SimpleNamespace(reference_time=position)

        run.now, times = seconds, waived_faults.ReplyTimes(run.context, run.timeline)
        times._clock = SimpleNamespace(exchange_timestamps=exchange_timestamps)
        task = asyncio.create_task(times.sample_clocks())
        while (position, seconds) not in await times._stored_anchors.load_value():
            await asyncio.sleep(0.001)
        task.cancel()
        return times

    def estimate_write_seconds(times, position):
        finding = create_finding(0, "kill", None)
        finding.operations[0].begin = position
        finding.operations[0].timing = OperationTiming(
            clock_id="", issued_at=0, causal_begin=0, begin_epoch=0, issued_unix_seconds=0
        )
        times.add_times(finding)
        return finding.write_seconds

    await run_coordinator(1000 * SECOND, 2.0)
    successor = await run_coordinator(1100 * SECOND, 32.0)  # after a downtime of 70 s
    verification = waived_faults.ReplyTimes(run.context, run.timeline)
    await verification.load_anchors()
    for times in successor, verification:
        estimates = [estimate_write_seconds(times, item * SECOND) for item in (1020, 1090)]
        assert estimates == [22.0, 32.0]
    run.task.cancel()
