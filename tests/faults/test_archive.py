"""A timeline that archives its events must give the answers of one that keeps them all."""

import asyncio
import itertools
import math
import random
import tomllib
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.audit.files.environment import FileAuditEnvironment
from stamphunt.coordinator.shared_files import SharedFiles
from stamphunt.faults import archive
from stamphunt.faults import timeline as timeline_module
from stamphunt.faults.archive import FaultRecord, select_replayed_records
from stamphunt.faults.coverage import compute_coverage
from stamphunt.faults.generator.schedule import FaultSchedule
from stamphunt.faults.generator.state import StoreState
from stamphunt.faults.injector import FaultInjector
from stamphunt.faults.timeline import Timeline
from stamphunt.faults.totals import FaultTotals
from stamphunt.judge.files import fault_scope
from stamphunt.judge.files.entries import FaultSpans, NodeSpans, TimeSpan
from stamphunt.judge.files.fault_scope import compute_fault_spans, limit_spans
from stamphunt.model.fault_settings import FaultSettings
from stamphunt.model.health import ReplicaSetHealth
from tests.support.fault_simulation import create_event
from tests.support.faults import create_fault_spec
from tests.support.memory_store import MemoryStore
from tests.support.nodes import create_context

RETAINED_COUNT = 20


class CrashingStore(MemoryStore):
    """Raises CancelledError in the archiving task, once it has made `request_limit` requests."""

    request_limit = math.inf

    async def compare_and_swap(self, key, *arguments):
        if key == "timeline/archive":
            assert arguments[1].count(b"timeline/events") < 65
            self._count_request()
        return await super().compare_and_swap(key, *arguments)

    async def delete(self, key):
        self._count_request()
        await super().delete(key)

    def _count_request(self):
        self.request_limit -= 1
        if self.request_limit < 0:
            raise asyncio.CancelledError


class LongRun:
    def __init__(self, directory, *faults):
        self.spec = create_fault_spec(*faults, duration=1e6)
        self.context = create_context(self.spec, "coordinator-0", directory)
        self.store = self.context.metadata = CrashingStore()
        self.path = directory / "faults.jsonl"
        self.events = []
        self.now = 0.0
        self.task = None
        self._random = random.Random(1)
        self._numbers = itertools.count(1)

    async def restart_coordinator(self):
        if self.task:
            self.task.cancel()
        self.timeline = Timeline(self.context)
        await self.timeline.load()
        self.timeline.get_time = lambda: self.now
        self.task = asyncio.create_task(self.timeline.archive_events())
        return self

    async def add_event(self, action, index, role="server", **fields):
        self.now += 1
        self.events.append(
            await self.timeline.begin_event(
                action=action, role=role, index=index, end_seconds=self.now + 0.5, **fields
            )
        )
        await asyncio.sleep(0)

    async def add_sequences(self, count):
        generator = self._random
        for number in itertools.islice(self._numbers, count):
            self.now += 100
            steps = []
            if generator.random() < 0.3:
                await self.add_event("unreachable", 0, "client", planned=False)
            for index in range(generator.randint(1, 3)):
                action = generator.choice(["kill", "power_loss", "pause"] * 9 + ["wipe_disk"])
                steps.append(f"{action} peer at_return" if index else f"{action} any")
                fields = {"sequence_id": f"s{number}", "sequence_class": " > ".join(steps)}
                # The events of server 2 are rare, so they stay longer than their neighbors.
                event_id, (server,) = f"s{number}-{index}", generator.choices(range(3), (9, 9, 1))
                await self.add_event(
                    action,
                    server,
                    event_id=event_id,
                    settings=FaultSettings(action=action, id=event_id, at=self.now, **fields),
                    confirmed=generator.random() < 0.9,
                    block_writes=generator.randrange(3),
                    error="no hook" * (generator.random() < 0.02),
                    **fields,
                )

    async def assert_nothing_is_lost(self):
        timeline, expected = self.timeline, FaultTotals().add_events(self.events)
        totals = timeline.archived_totals.add_events(timeline.get_events())
        assert totals.counts == expected.counts
        assert sorted(totals.errors) == sorted(expected.errors) != []
        assert totals.counts["near_client_loss"] > totals.counts["data_loss_near_client_loss"] > 0
        assert totals.coverage == compute_coverage(self.events, (), has_primary=False)
        assert f"s{totals.last_sequence_number}" == self.events[-1].sequence_id
        assert timeline.effective_count == expected.counts["effective"]
        health = ReplicaSetHealth.from_spec(self.spec, self.events)
        for server in range(3):
            assert describe_server(timeline.health, server) == describe_server(health, server)
        await timeline.complete_archive()
        saved = (record.event for record in archive.read_records(self.path))
        assert sorted(saved, key=lambda event: event.begin_seconds) == self.events


def describe_server(health, server):
    return (
        health.get_last_events([server], 8),
        health.get_heal_deadline([server]),
        health.get_damage_deadline(server),
        health.get_last_damage("server"),
    )


@pytest.fixture(autouse=True)
def use_small_limits(monkeypatch):
    async def call_function(function, *arguments):
        return function(*arguments)

    monkeypatch.setattr(timeline_module, "RETAINED_EVENT_COUNT", RETAINED_COUNT)
    monkeypatch.setattr(timeline_module, "_ARCHIVE_BATCH_COUNT", 10)
    monkeypatch.setattr(archive, "_MAX_EXPIRED_COUNT", 60)
    monkeypatch.setattr(asyncio, "to_thread", call_function)


async def test_memory_and_metadata_stay_bounded(tmp_path):
    run = await LongRun(tmp_path).restart_coordinator()
    for _ in range(3):
        await run.add_sequences(100)
        assert len(run.timeline.get_events()) < len(run.store.entries) < 80
        assert len(run.timeline.health.list_changes(0)) == len(run.timeline.get_events())
        assert run.timeline.get_latest_events(RETAINED_COUNT) == run.events[-RETAINED_COUNT:]
        await run.assert_nothing_is_lost()
        await run.restart_coordinator()
        await run.assert_nothing_is_lost()


@pytest.mark.parametrize("request_limit", [0, 1, 2, 5])
async def test_crash_during_a_move_counts_each_event_once(tmp_path, request_limit):
    run = await LongRun(tmp_path).restart_coordinator()
    await run.add_sequences(100)
    for _ in range(3):
        run.store.request_limit = request_limit
        while not run.task.done():
            await run.add_sequences(1)
        await run.restart_coordinator()
        await run.assert_nothing_is_lost()
    run.store.request_limit = math.inf
    await run.add_sequences(20)
    assert len(run.store.entries) == len(run.timeline.get_events()) + 1


async def test_successor_without_the_file_gets_the_archive_from_the_metadata_store(tmp_path):
    run = LongRun(tmp_path)
    for request_limit in 0, 3, 0, 1:
        run.path.unlink(missing_ok=True)
        shared_files = SharedFiles(run.spec, run.store, tmp_path)
        await shared_files.download_files(lambda _: True)
        await run.restart_coordinator()
        run.timeline.share_archive = partial(shared_files.upload_files, [run.path.name])
        run.store.request_limit = math.inf
        await run.add_sequences(100)
        await run.assert_nothing_is_lost()
        run.store.request_limit = request_limit
        while not run.task.done():
            await run.add_sequences(1)


async def test_events_stay_while_the_file_cannot_be_written(tmp_path):
    run = await LongRun(tmp_path).restart_coordinator()
    run.path.mkdir()
    await run.add_sequences(100)
    assert run.timeline.get_events() == run.events
    run.path.rmdir()
    await run.add_sequences(20)
    assert len(run.timeline.get_events()) < 80
    await run.assert_nothing_is_lost()


async def test_restart_repeats_no_listed_fault(tmp_path):
    run = await LongRun(tmp_path, {"at": 1}, {"at": 2, "every": 1e5}).restart_coordinator()
    for event_id in "0-0-0", "1-0-0":
        await run.add_event("kill", 0, event_id=event_id)
    await run.add_sequences(100)
    await run.restart_coordinator()
    schedule = FaultSchedule(run.spec, "load")
    state = StoreState(now_seconds=run.now, phase_seconds=run.now, health=run.timeline.health)
    assert [schedule.select_next_faults(state) for _ in range(3)] == [[], [], []]


async def test_archived_faults_are_no_fault_free_window_for_a_wipe(tmp_path):
    run = await LongRun(tmp_path, {"action": "wipe_disk", "every": 1}).restart_coordinator()
    await run.add_event("wipe_disk", 2, planned=False)
    for _ in range(800):
        await run.add_event("crash", 0, planned=False)
    await run.restart_coordinator()
    assert run.timeline.archived_totals.event_count > 100
    schedule, health = FaultSchedule(run.spec, "load"), run.timeline.health
    states = (StoreState(now_seconds=run.now, phase_seconds=i, health=health) for i in range(1, 20))
    assert {schedule.select_next_faults(state)[0].node_index for state in states} == {2}


async def test_replay_has_the_first_faults_and_the_failing_sequences(tmp_path, monkeypatch):
    run = await LongRun(tmp_path).restart_coordinator()
    await run.add_sequences(100)

    async def list_replayed_ids():
        text = await FaultInjector(run.context, run.timeline, None).format_replay({"s70"})
        return [table["id"] for table in tomllib.loads(text)["faults"]]

    assert await list_replayed_ids() == [event.id for event in run.events if event.planned]
    monkeypatch.setattr(archive, "MAX_REPLAYED_FAULTS", 30)
    replayed_ids = await list_replayed_ids()
    sequence_ids = {"s70", *(item.partition("-")[0] for item in replayed_ids[:30])}
    assert set(replayed_ids) >= {e.id for e in run.events if e.sequence_id in sequence_ids}
    assert 30 < len(replayed_ids) <= 35


async def test_scripted_files_are_judged_with_archived_faults_or_have_a_gap(tmp_path):
    run = await LongRun(tmp_path).restart_coordinator()
    await run.add_sequences(100)
    assert not run.spec.contract.sync_reports_loss

    def create_environment():
        return FileAuditEnvironment(run.context, SimpleNamespace(ledger=None), run.timeline, 3.5)

    environment, expected = (
        create_environment(),
        compute_fault_spans(run.spec, run.events.copy, 3.5),
    )
    assert structs.astuple(await environment.compute_load_spans()) == structs.astuple(expected)
    assert not environment.gaps
    run.path.unlink()
    environment = create_environment()
    assert environment.get_recent_spans(0.0).losses
    assert "faults.jsonl has lost" in environment.gaps[0]


def test_replayed_syscall_fault_names_the_class_that_it_hit():
    fields = {"sequence_id": "s1", "triggered_seconds": 1.5, "detail": "EIO at fdatasync wal-#"}
    event = create_event(0, 1, 2, "syscall_fault", id="s1-1-0", **fields)
    record = FaultRecord(event, FaultSettings(action="syscall_fault", effect="EIO"))
    [(_, settings)] = select_replayed_records([record], [])
    assert (settings.effect, settings.call, settings.path) == ("EIO", "fdatasync", "wal-#")


async def test_old_observations_that_are_judged_in_the_drain_get_no_false_outage(tmp_path):
    run = await LongRun(tmp_path).restart_coordinator()
    await run.add_sequences(100)
    assert run.timeline.archived_totals.event_count
    environment = FileAuditEnvironment(run.context, SimpleNamespace(ledger=None), run.timeline, 3.5)
    contract = structs.replace(run.spec.contract, sync_reports_loss=True)
    environment.spec = structs.replace(run.spec, contract=contract)
    expected = compute_fault_spans(run.spec, run.events.copy, 3.5)
    assert structs.astuple(await environment.compute_load_spans()) == structs.astuple(expected)
    assert environment.get_recent_spans(0.0).outages == expected.outages


def test_spans_are_bounded_while_events_are_read_and_still_cover_every_fault(tmp_path, monkeypatch):
    events = [create_event(index % 3, 1000 * index, 1000 * index + 1) for index in range(300)]
    counts = []

    def count_and_limit_spans(spans, max_count):
        counts.append(sum(len(node.faults) for node in spans.servers.values()))
        return limit_spans(spans, max_count)

    monkeypatch.setattr(fault_scope, "MAX_SPAN_COUNT", 60)
    monkeypatch.setattr(fault_scope, "limit_spans", count_and_limit_spans)
    spans = compute_fault_spans(LongRun(tmp_path).spec, events.copy, 3.5)
    assert 0 < max(counts) < 60
    for event in events:
        span = TimeSpan(event.begin_seconds, event.begin_seconds)
        assert fault_scope.overlaps_any(span, spans.servers[event.index].crashes)


def test_span_limit_closes_the_shortest_gaps_of_each_node():
    crashes = [TimeSpan(begin, begin + 1) for begin in (0, 2, 50, 53)]
    spans = FaultSpans(servers={0: NodeSpans(crashes), 1: NodeSpans(crashes[:2])})
    assert limit_spans(spans, 6) is spans
    assert limit_spans(spans, 3).servers == {
        0: NodeSpans([TimeSpan(0, 3), TimeSpan(50, 54)]),
        1: NodeSpans([TimeSpan(0, 3)]),
    }
