"""Judges the saved logs of a run again, several shards at a time."""

import asyncio
import dataclasses
import os
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from threading import Event
from typing import NamedTuple

from stamphunt.archive.explain import open_log_reader
from stamphunt.archive.saved_shard import SavedShard
from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.content_store import ContentStore, DamagedFileError
from stamphunt.judge.events import EventLog
from stamphunt.judge.heal.reports import HealReport, build_report
from stamphunt.judge.heal.violations import ReplicaViolation
from stamphunt.judge.results import JudgeCounts
from stamphunt.judge.shard_judge import ShardJudge
from stamphunt.judge.snapshots import SnapshotStore
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Consistency

_SLICE_SECONDS = 1.0
_SNAPSHOT_RECORDS = 1 << 24  # seconds of work, so that the snapshots cost little
_MAX_THREADS = 4  # each has a judge, with a cache of up to 200 MiB


class Replay(NamedTuple):
    events: EventLog
    evidence_gaps: list[str]  # the reasons why the shard's history is incomplete
    operation_count: int
    heal_report: HealReport
    replica_violations: list[ReplicaViolation]


def replay_shards(
    spec: RunSpec, shards: list[SavedShard], consistency: Consistency, directory: Path
) -> list[Replay]:
    """The results keep their events in `directory`."""
    cancellation = Event()

    def replay_shard(saved: SavedShard) -> Replay:
        shard_directory = directory / str(saved.shard)
        get_reader = cache(lambda: open_log_reader(spec.layout, saved))
        store = ContentStore(shard_directory / "snapshots")
        store.directory.mkdir(parents=True)
        events = EventLog(ContentStore(shard_directory))
        judge = ShardJudge(
            SnapshotStore(spec.layout, consistency, store, shard_directory, _SLICE_SECONDS),
            events,
            lambda end_position: dataclasses.replace(get_reader(), end_position=end_position),
        )
        evidence_gaps = asyncio.run(_apply_log(spec, saved, judge, cancellation))
        operation_count = _count_operations(judge.ordered.counts)
        checker = judge.heal.checker
        violations = checker.state.violations.list_changes(0)
        return Replay(events, evidence_gaps, operation_count, build_report(checker), violations)

    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MAX_THREADS)) as executor:
        try:
            return list(executor.map(replay_shard, shards))
        finally:
            cancellation.set()


def _count_operations(counts: JudgeCounts) -> int:
    writes = counts.writes_acknowledged + counts.writes_unknown + counts.writes_refused
    return writes + counts.reads_judged + counts.reads_failed + counts.reads_abandoned


async def _apply_log(
    spec: RunSpec, saved: SavedShard, shard_judge: ShardJudge, cancellation: Event
) -> list[str]:
    """Return the reasons why the shard's history is incomplete."""
    evidence_gaps: list[str] = []
    judge, snapshots = shard_judge.ordered, shard_judge.snapshots
    try:
        for item in saved.read_log():
            if cancellation.is_set():
                break
            if not isinstance(item, HistoryLostError):
                async for _ in shard_judge.apply_records(item):
                    pass
                snapshots.delete_replaced_judges()
                if await snapshots.retain_state(judge, shard_judge.heal, _SNAPSHOT_RECORDS):
                    shard_judge.discard_expired_state()
                    snapshots.delete_unused_files()
                continue
            if not evidence_gaps:
                evidence_gaps.append(
                    f"records of shard {saved.shard} are lost or damaged, "
                    f"from position {judge.stage.log_position}"
                )
            judge.skip_gap(item.resume_position)
        checkpoint = saved.read_checkpoint()
    except (ConfigurationError, DamagedFileError) as error:
        return [str(error)]
    identity = checkpoint.run_id, checkpoint.shard, checkpoint.position
    if identity != (spec.layout.run_id, saved.shard, judge.stage.log_position):
        evidence_gaps.append(f"the log in {saved.directory} is not the one that this run saved")
    if judge.judge.history_lost and not evidence_gaps:
        evidence_gaps.append(f"records of a writer are missing in shard {saved.shard}")
    return evidence_gaps
