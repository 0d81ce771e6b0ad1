"""Looks up a block's operations and legal contents in a saved run."""

import asyncio
import os
import tempfile
from pathlib import Path

import numpy as np

from stamphunt.archive.saved_shard import SavedShard, open_saved_run
from stamphunt.journal.archive import Archive
from stamphunt.journal.errors import HistoryLostError
from stamphunt.judge.content_store import DamagedFileError
from stamphunt.judge.operation_index.index import OperationIndex
from stamphunt.judge.operation_index.log_reader import LogReader
from stamphunt.judge.operation_index.operations import OperationFinder
from stamphunt.judge.snapshots import restore_judge, restore_stage
from stamphunt.model.arrays import RecordArray
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.explanation import BlockExplanation
from stamphunt.model.layout import Layout


def open_log_reader(layout: Layout, saved: SavedShard) -> LogReader:
    checkpoint, archive = saved.read_checkpoint(), Archive(saved.log_directory)

    async def read_records(position: int, max_records: int) -> RecordArray:
        if position >= archive.end_position:
            raise HistoryLostError(checkpoint.position)
        return archive.read(position, max_records)

    return LogReader(
        index=OperationIndex(layout, saved.store, checkpoint.index_files),
        end_position=checkpoint.position,
        read_records=read_records,
    )


def explain_saved_block(run_directory: Path, address: int) -> BlockExplanation:
    """Answer from the saved checkpoint and a few pages of the log."""
    spec, shards = open_saved_run(run_directory)
    saved = shards[spec.layout.get_shard(address)]
    checkpoint, reader = saved.read_checkpoint(), open_log_reader(spec.layout, saved)
    snapshot = checkpoint.get_snapshot()
    try:
        with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
            model = spec.layout, spec.contract.consistency
            judge = restore_judge(
                *model, snapshot, saved.store, Path(directory), os.symlink, address
            )
            state = judge.get_block_states(np.array([address], np.int64))
        position = restore_stage(spec.layout, snapshot, saved.store).position
        if checkpoint.heal_file:
            saved.store.read_bytes(checkpoint.heal_file)  # verifies it
        finder = OperationFinder(reader)
        result = asyncio.run(finder.explain_block(spec.layout, state, position, judge.history_lost))
    except (DamagedFileError, OSError) as error:
        raise ConfigurationError(f"the saved history is damaged: {error}") from error
    if reader.has_missed_records and not checkpoint.history_lost:
        raise ConfigurationError(
            f"the saved history is damaged: {saved.log_directory} lacks the records that concern "
            "this block"
        )
    return result
