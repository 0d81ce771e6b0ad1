"""Saves and restores the state of a shard's rules, and retains earlier states for replays.

Snapshots only save work: a replay from the start of the log has the same results.
"""

import asyncio
import os
import secrets
import shutil
from collections.abc import Callable
from concurrent.futures import Executor
from pathlib import Path
from typing import NamedTuple, NoReturn

import zstandard

from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.heal.consumer import HealConsumer
from stamphunt.judge.judge import Judge
from stamphunt.judge.ordering.ordered_judge import OrderedJudge
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.protocol import JudgeUnavailableError, RuleSnapshot, StoredFile
from stamphunt.judge.rule.checkpoint import CapturedCheckpoint
from stamphunt.model.layout import Layout
from stamphunt.model.scenario import Consistency

MIN_SNAPSHOT_RECORDS = 1 << 18  # between two retained snapshots


class GuardedJudge(Judge):
    """After a failure, it sends each caller to another judge."""

    def _raise_failure(self, error: BaseException) -> NoReturn:
        raise JudgeUnavailableError(repr(error)) from error


def restore_judge(
    layout: Layout,
    consistency: Consistency,
    snapshot: RuleSnapshot,
    store: ContentStore,
    directory: Path,
    link: Callable[[Path, Path], None] = os.link,
    only_address: int | None = None,
    judge_class: type[Judge] = GuardedJudge,
) -> Judge:
    """Give the snapshot's files their names in the empty `directory`, and open them."""
    paths = [directory / Path(name).name for name, _ in snapshot.judge_files]
    for path, (_, file) in zip(paths, snapshot.judge_files, strict=True):
        link(store.get_path(file.digest).absolute(), path)
    return judge_class.restore(layout, consistency, directory, paths, only_address=only_address)


def restore_stage(layout: Layout, snapshot: RuleSnapshot, store: ContentStore) -> OrderingStage:
    if snapshot.ordering_file is None:
        return OrderingStage(layout, snapshot.log_position)
    data = zstandard.decompress(store.read_bytes(snapshot.ordering_file))
    return OrderingStage.decode_checkpoint(layout, data)


class CapturedState(NamedTuple):
    log_position: int
    watermark: int
    judge: CapturedCheckpoint
    ordering_data: bytes  # not compressed yet
    heal_data: bytes


class SnapshotStore:
    def __init__(
        self,
        layout: Layout,
        consistency: Consistency,
        store: ContentStore,
        directory: Path,
        slice_seconds: float,
        merge_executor: Executor | None = None,
    ) -> None:
        """Each judge gets a subdirectory of `directory`. A live one has a `merge_executor`."""
        self._model = layout, consistency
        self.store = store
        self._directory = directory
        self._slice_seconds = slice_seconds
        self._merge_executor = merge_executor
        self.retained: list[RuleSnapshot] = []  # ascending
        self._judge_files: dict[str, StoredFile] = {}  # of the last snapshot, by name
        self._judges: list[tuple[Judge, Path]] = []  # the last one is in use

    def open_rules(self, snapshot: RuleSnapshot | None) -> tuple[OrderedJudge, HealConsumer]:
        """Without `snapshot`, they are at the start of the log."""
        (directory := self._directory / f"judge-{secrets.token_hex(4)}").mkdir()
        layout, heal_data = self._model[0], None
        judge_class = GuardedJudge if self._merge_executor else Judge
        if snapshot:
            judge = restore_judge(
                *self._model, snapshot, self.store, directory, judge_class=judge_class
            )
            stage = restore_stage(layout, snapshot, self.store)
            heal_data = self.store.read_bytes(snapshot.heal_file) if snapshot.heal_file else None
            self._judge_files = dict(snapshot.judge_files)
        else:
            judge, stage = judge_class(*self._model, directory), OrderingStage(layout)
        if self._merge_executor:
            judge.set_merge_executor(self._merge_executor)
        self._judges.append((judge, directory))
        ordered = OrderedJudge(judge, stage, self._slice_seconds)
        return ordered, HealConsumer(ordered, heal_data)

    def capture_state(self, ordered: OrderedJudge, heal: HealConsumer) -> CapturedState:
        """The result is valid until the judge's next checkpoint."""
        stage, judge = ordered.stage, ordered.judge.capture_checkpoint()
        data = stage.encode_checkpoint(), heal.encode_checkpoint()
        return CapturedState(stage.log_position, stage.watermark, judge, *data)

    def save_state(self, state: CapturedState) -> RuleSnapshot:
        """Compress `state` into files of the store. It blocks, so call it on a thread."""
        files = [
            (path.name, self._judge_files.get(path.name) or self.store.add_link(path))
            for path in state.judge.write_manifest()
        ]
        self._judge_files = dict(files)
        ordering_data = zstandard.compress(state.ordering_data, 1)
        data_files = map(self.store.add_bytes, (ordering_data, state.heal_data))
        return RuleSnapshot(state.log_position, state.watermark, files, *data_files)

    def retain_snapshot(self, snapshot: RuleSnapshot) -> None:
        """The gaps between retained snapshots grow with their age, so few are retained."""
        if not self._is_due(snapshot.log_position, MIN_SNAPSHOT_RECORDS):
            return
        retained, end = [*self.retained, snapshot], snapshot.log_position
        for index in range(len(retained) - 2, 0, -1):
            previous, following = retained[index - 1].log_position, retained[index + 1].log_position
            if following - previous <= end - following:
                del retained[index]
        self.retained = retained

    async def retain_state(
        self, ordered: OrderedJudge, heal: HealConsumer, record_count: int
    ) -> bool:
        """Retain a snapshot if the last one is `record_count` records behind, and say so."""
        if is_due := self._is_due(ordered.stage.log_position, record_count):
            state = self.capture_state(ordered, heal)
            self.retain_snapshot(await asyncio.to_thread(self.save_state, state))
        return is_due

    def discard_after(self, time: int) -> RuleSnapshot | None:
        """Return the last snapshot that has no event from `time` on, and discard later ones."""
        self.retained = [item for item in self.retained if item.watermark <= time]
        return self.retained[-1] if self.retained else None

    def discard_before(self, time: int) -> int:
        """No replay will start before `time`. Return the time from which one may read the log."""
        count = sum(item.watermark <= time for item in self.retained)
        del self.retained[: max(count - 1, 0)]
        return self.retained[0].watermark if count else 0

    def list_files(self) -> list[StoredFile]:
        files = (file for snapshot in self.retained for file in snapshot.get_files())
        return [*files, *self._judge_files.values()]

    def delete_replaced_judges(self) -> None:
        """Call it while no replay runs, and no captured state waits for `save_state`."""
        while len(self._judges) > 1:
            judge, directory = self._judges.pop(0)
            if self._merge_executor:
                self._merge_executor.submit(int).result()  # after the judge's last merge step
            judge.close()
            shutil.rmtree(directory)

    def delete_unused_files(self) -> None:
        """For a store that holds nothing but snapshots."""
        used = {file.digest for file in self.list_files()}
        self.store.delete_files(set(os.listdir(self.store.directory)) - used)

    def close_judges(self) -> None:
        for judge, _ in self._judges:
            judge.close()

    def _is_due(self, log_position: int, record_count: int) -> bool:
        last_position = self.retained[-1].log_position if self.retained else 0
        return log_position >= last_position + record_count
