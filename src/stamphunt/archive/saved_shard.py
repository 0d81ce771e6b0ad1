"""The files of a saved run.

`history/shard-N/` holds `log/`, the shard's archive; `files/`, the judge's last checkpoint; and
`checkpoint.json`, which lists those files. The directory gets its name once it is complete.
"""

import contextlib
import shlex
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from stamphunt.journal.archive import Archive
from stamphunt.journal.client import HistoryLostError
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.protocol import Checkpoint
from stamphunt.model.arrays import RecordArray
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import FINDINGS_TEXT_FILE
from stamphunt.model.run import RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.runtime.disk import sync_directory
from stamphunt.runtime.run_directory import read_updated_spec

HISTORY_DIRECTORY = "history"

_STAGING_SUFFIX = ".partial"


class SavedShard:
    def __init__(self, run_directory: Path, shard: int, suffix: str = "") -> None:
        self.run_directory = run_directory
        self.shard = shard
        self.directory = run_directory / HISTORY_DIRECTORY / f"shard-{shard}{suffix}"
        self.log_directory = self.directory / "log"
        self.checkpoint_path = self.directory / "checkpoint.json"
        self.store = ContentStore(self.directory / "files")

    def read_checkpoint(self) -> Checkpoint:
        if not self.checkpoint_path.exists():
            raise ConfigurationError(
                f"the saved history is damaged: {self.checkpoint_path} is missing"
            )
        return read_json(self.checkpoint_path, Checkpoint)

    def read_log(self) -> Iterator[RecordArray | HistoryLostError]:
        """Yield the records in order, and an error in place of each lost or damaged range."""
        archive = Archive(self.log_directory)
        position = 0
        while position < archive.end_position:
            try:
                records = archive.read(position)
            except HistoryLostError as error:
                position = error.resume_position
                yield error
            else:
                position += len(records)
                yield records


@contextlib.contextmanager
def stage_shard(saved: SavedShard, writer_name: str) -> Iterator[SavedShard]:
    """Yield an empty shard that replaces `saved` at the end. After an error it is removed."""
    staged = SavedShard(saved.run_directory, saved.shard, f".{writer_name}{_STAGING_SUFFIX}")
    subdirectories = staged.log_directory, staged.store.directory
    shutil.rmtree(staged.directory, ignore_errors=True)
    try:
        for directory in subdirectories:
            directory.mkdir(parents=True)
        yield staged
        for directory in (*subdirectories, staged.directory):
            sync_directory(directory)
        if _lacks_saved_records(staged, saved):
            backup = tempfile.mkdtemp(prefix=f"replaced-{saved.shard}-", dir=saved.directory.parent)
            saved.directory.rename(backup)
        shutil.rmtree(saved.directory, ignore_errors=True)
        staged.directory.rename(saved.directory)
        for directory in (saved.directory.parent, saved.run_directory):
            sync_directory(directory)
    finally:
        shutil.rmtree(staged.directory, ignore_errors=True)


def _lacks_saved_records(staged: SavedShard, saved: SavedShard) -> bool:
    """Return whether `saved` may be the only copy of records that the journal has lost since."""
    try:
        old, new = Archive(saved.log_directory), Archive(staged.log_directory)
    except ConfigurationError:
        return False
    return new.has_gaps() or new.end_position < old.end_position


def remove_staged_shards(run_directory: Path) -> None:
    """Free the space of what killed processes were saving."""
    for directory in (run_directory / HISTORY_DIRECTORY).glob(f"*{_STAGING_SUFFIX}"):
        shutil.rmtree(directory, ignore_errors=True)


def has_saved_history(run_directory: Path, spec: RunSpec) -> bool:
    shards = range(spec.layout.shard_count)
    return all(SavedShard(run_directory, shard).directory.exists() for shard in shards)


def open_saved_run(run_directory: Path) -> tuple[RunSpec, list[SavedShard]]:
    """Raises ConfigurationError unless the run has saved its history."""
    spec = read_updated_spec(run_directory)
    shards = [SavedShard(run_directory, shard) for shard in range(spec.layout.shard_count)]
    if any(shard.directory.exists() for shard in shards):
        return spec, shards
    if not spec.scenario.checker.copy_history:
        raise ConfigurationError(
            f"the run in {run_directory} has checker.copy_history = false; copy "
            f"{HISTORY_DIRECTORY}/ there from the data directory of each history node"
        )
    if (run_directory / FINDINGS_TEXT_FILE).exists():
        raise ConfigurationError(
            f"{run_directory} is a bundle, which has no history; name the run's output directory"
        )
    raise ConfigurationError(
        f"the run in {run_directory} has no saved history, which a run writes at its end; "
        f"wait for it, or end it with `stamphunt finish {shlex.quote(str(run_directory))}`"
    )
