"""The files of a saved run.

`history/shard-N/` holds `log/`, the shard's archive; `files/`, the judge's last checkpoint; and
`checkpoint.json`, which lists those files and is written last.
"""

from collections.abc import Iterator
from pathlib import Path

from stamphunt.journal.archive import Archive
from stamphunt.journal.client import HistoryLostError
from stamphunt.judge.content_store import ContentStore
from stamphunt.judge.protocol import Checkpoint
from stamphunt.model.arrays import RecordArray
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import SPEC_FILE, VERDICT_FILE
from stamphunt.model.run import RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict

HISTORY_DIRECTORY = "history"


class SavedShard:
    def __init__(self, run_directory: Path, shard: int) -> None:
        self.shard = shard
        self.directory = run_directory / HISTORY_DIRECTORY / f"shard-{shard}"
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


def open_saved_run(run_directory: Path) -> tuple[RunSpec, list[SavedShard]]:
    """Raises ConfigurationError unless the run has saved its history."""
    spec = read_json(run_directory / SPEC_FILE, RunSpec)
    shards = [SavedShard(run_directory, shard) for shard in range(spec.layout.shard_count)]
    if not all(shard.checkpoint_path.exists() for shard in shards):
        verdict_path = run_directory / VERDICT_FILE
        is_finished = verdict_path.exists() and read_json(verdict_path, Verdict).phase == "done"
        if not is_finished or not (run_directory / HISTORY_DIRECTORY).exists():
            raise ConfigurationError(
                f"the run in {run_directory} has no saved history, which a run writes at its end; "
                "wait for it, or finish it with "
                f"`stamphunt run --resume --output-directory {run_directory}`"
            )
    return spec, shards
