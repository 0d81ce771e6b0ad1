"""Exposes a copy of a local run's directory that lacks even one of the journal's commits.

While a run writes to an external store, each journal node counts its commits in the directory, then
in shared memory, and then in the user's state directory, if there is one. Only that last count is
always synced. After a crash, the directory's own count may be behind. So each mark also
identifies the bytes of the last commit, which are synced.
"""

import contextlib
import os
import shutil
import struct
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from stamphunt.model.output_files import COMMIT_MARKS_DIRECTORY
from stamphunt.model.run import RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import sync_directory

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
_COUNT_BYTES = 8
# The count, and the last commit's offset, size and checksum. Its file's relative path follows.
_MARK = struct.Struct("<QQQQ")


class CommittedWrite(NamedTuple):
    file_name: str
    offset: int
    data: bytes


class _MarkDirectories(NamedTuple):
    own: Path
    shared: Path
    durable: Path


class CommitMark:
    """It does nothing before `create_commit_marks`."""

    def __init__(self, context: NodeContext) -> None:
        self._count = 0
        self._path_prefix = f"{context.machine_directory}/"
        self._descriptors: list[int] = []
        # With such faults, the last commit may be destroyed, or in an unmounted disk image.
        self._syncs_own_count = bool(context.spec.scenario.get_fault_actions("checker"))
        if not context.is_verify:
            directories = _get_directories(context.machine_directory, context.spec)
            paths = [directory / context.name for directory in directories]
            with contextlib.suppress(OSError):
                self._count = _read_count(paths[0])
                for path in paths:
                    self._descriptors.append(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644))
                for directory in context.machine_directory, directories.own, directories.durable:
                    sync_directory(directory)

    def count_commit(self, directory: Path, write: CommittedWrite) -> None:
        """Call it before the commit is acknowledged. It blocks."""
        if not self._descriptors:
            return
        self._count += 1
        mark = _MARK.pack(self._count, write.offset, len(write.data), xxh3_64_intdigest(write.data))
        mark += os.fsencode(f"{directory}/{write.file_name}".removeprefix(self._path_prefix))
        with contextlib.suppress(OSError):  # on a full disk, a later count must not get ahead
            for descriptor in self._descriptors:
                os.pwrite(descriptor, mark, 0)
                if self._syncs_own_count and descriptor == self._descriptors[0]:
                    os.fdatasync(descriptor)
            if len(self._descriptors) == len(_MarkDirectories._fields):
                os.fdatasync(self._descriptors[-1])


def create_commit_marks(directory: Path, spec: RunSpec) -> None:
    with contextlib.suppress(OSError):
        for path in _get_directories(directory, spec):
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in (get_state_directory(), get_state_directory().parent):
            sync_directory(path)


def remove_commit_marks(directory: Path, spec: RunSpec) -> None:
    for path in reversed(_get_directories(directory, spec)):
        shutil.rmtree(path, ignore_errors=True)
    with contextlib.suppress(OSError):  # marks that came back would refuse the original
        sync_directory(get_state_directory())


def get_state_directory() -> Path:
    """It is outside the output directory, so that a restore of that does not roll it back."""
    return Path(
        os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "stamphunt"
    )


def list_generation_paths(lineage: str) -> list[Path]:
    """Return where earlier releases counted the changes of a lineage's files."""
    name = f"{lineage}.version"
    return [get_state_directory() / name, SHARED_MEMORY_DIRECTORY / f"stamphunt-{name}"]


def has_commit_marks(directory: Path, spec: RunSpec) -> bool:
    """Return whether the run has left marks on this machine, so that `lacks_commits` is exact."""
    return bool(_list_marks(directory, spec))


def _list_marks(directory: Path, spec: RunSpec) -> list[Path]:
    _, shared, durable = _get_directories(directory, spec)
    paths = list(shared.glob("*"))
    with contextlib.suppress(OSError):  # without a state directory, this user has no durable marks
        paths += durable.glob("*")
    return paths


def lacks_commits(directory: Path, spec: RunSpec) -> bool:
    own = _get_directories(directory, spec).own
    return any(
        _read_count(path) > _read_count(own / path.name) and not _has_last_commit(directory, path)
        for path in _list_marks(directory, spec)
    )


def _has_last_commit(directory: Path, mark_path: Path) -> bool:
    try:
        mark = mark_path.read_bytes()
        _, offset, size, checksum = _MARK.unpack_from(mark)
        with (directory / os.fsdecode(mark[_MARK.size :])).open("rb") as stream:
            return bool(xxh3_64_intdigest(os.pread(stream.fileno(), size, offset)) == checksum)
    except (OSError, struct.error):
        return False


def _get_directories(directory: Path, spec: RunSpec) -> _MarkDirectories:
    name = f"{spec.layout.directory}-commits-{spec.continuation_index}"
    return _MarkDirectories(
        directory / COMMIT_MARKS_DIRECTORY,
        SHARED_MEMORY_DIRECTORY / name,
        get_state_directory() / name,
    )


def _read_count(path: Path) -> int:
    try:
        return int.from_bytes(path.read_bytes()[:_COUNT_BYTES], "little")
    except FileNotFoundError:
        return 0
