"""Which output directory may write to a run's files in the store, or delete them.

Only one directory has the current history of those files. A copy of it cannot know what the
original has written since, so it would report false findings, or delete files that are in use.
"""

import contextlib
import os
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct, structs

from stamphunt.archive.saved_shard import has_saved_history
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.metadata.version_file import VersionFile
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import (
    CLUSTER_LINK,
    LOCK_FILE,
    METADATA_FILE,
    NODES_DIRECTORY,
    OWNER_FILE,
    SPEC_FILE,
)
from stamphunt.model.run import FORMAT_VERSION, RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import ARCHIVE_HAS_GAPS
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.commit_marks import (
    get_state_directory,
    lacks_commits,
    list_generation_paths,
    record_commit_marks,
    remove_commit_marks,
)
from stamphunt.runtime.disk import sync_directory
from stamphunt.targets.registry import list_store_services

_MOVED_HINT = "If no other directory uses the run's files in the store, pass --moved"


class _DirectoryIdentity(Struct, frozen=True):
    """A rename keeps the inode, and a copy does not."""

    path: bytes
    inode: int
    # A random name that continuations inherit, and how often they have begun or ceased to write.
    lineage: str = ""
    generation: int = 0
    format_version: int = FORMAT_VERSION
    # A restored copy often gets the inode of its deleted original. 0 if it is unknown.
    lock_birth_time: float = 0.0


def has_private_store(spec: RunSpec) -> bool:
    """Return whether the store's data is in the output directory, and so in each copy of it."""
    return len(spec.machine_names) == 1 and bool(list_store_services(spec.scenario))


def is_run_complete(directory: Path, spec: RunSpec) -> bool:
    """Return whether the run has written its verdict and saved its history."""
    if not files.has_final_verdict(directory):
        return False
    if files.read_verdict(directory).archive_error not in ("", ARCHIVE_HAS_GAPS):
        return False
    return has_saved_history(directory, spec) or not spec.scenario.checker.copy_history


def check_node_data(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError if a local run that has begun lacks the data of its nodes.

    Empty nodes would start the run again over its files, or save an empty history.
    """
    if (directory / CLUSTER_LINK).is_symlink():
        return
    missing = [name for name in (METADATA_FILE, NODES_DIRECTORY) if not (directory / name).exists()]
    if missing and read_recorded_status(directory, spec).phase != "starting":
        raise ConfigurationError(
            f"{directory} lacks {' and '.join(missing)}; name the run's complete output directory"
        )


def record_ownership(directory: Path, earlier_directory: Path | None = None) -> None:
    identity = _create_identity(directory)
    if earlier := earlier_directory and _load_identity(earlier_directory):
        identity = structs.replace(identity, lineage=earlier.lineage, generation=earlier.generation)
    files.write_json(directory / OWNER_FILE, identity)


def accept_moved_directory(directory: Path) -> None:
    """Take the user's word where a copy cannot be told from the run's current directory."""
    if (directory / LOCK_FILE).exists() and (directory / SPEC_FILE).exists():
        if not (identity := _read_identity(directory)):
            files.write_json(directory / OWNER_FILE, _load_identity(directory))
        elif files.get_running_pid(directory):
            return
        elif not _is_copy(directory, identity):
            # Its last commit may be in a disk image, or on a disk that a fault has wiped.
            check_ownership(directory, spec := files.read_spec(directory))
            remove_commit_marks(directory, spec)
        else:
            _transfer_ownership(directory)


def _transfer_ownership(directory: Path) -> None:
    """Make `directory` the original, so that its copies are refused, unless it is refused too."""
    spec = files.read_spec(directory)
    with contextlib.suppress(ConfigurationError):  # the command reports it, if it uses the store
        check_ownership(directory, spec)
        _check_not_outdated(directory, spec)
        record_ownership(directory, earlier_directory=directory)


@contextlib.contextmanager
def record_writes(directory: Path, spec: RunSpec) -> Iterator[None]:
    """Outdate every copy of `directory` that is made before the end of the block."""
    advance_generation(directory, spec)
    # On a cluster, the journal is not in the directory.
    has_marks = len(spec.machine_names) == 1 and not has_private_store(spec)
    with record_commit_marks(directory, spec) if has_marks else contextlib.nullcontext():
        try:
            yield
        finally:
            with contextlib.suppress(OSError):  # a full disk must not hide the result
                advance_generation(directory, spec)


def check_generation(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError if `directory` is outdated, or a copy that may be."""
    _check_not_outdated(directory, spec)
    if is_untracked_copy(directory, spec):
        raise ConfigurationError(
            f"{directory} is a copy of a run's directory, and may be outdated: "
            f"{get_state_directory()} has no current counter of that run. If no "
            "other copy has been resumed or continued since this one was made, pass --moved"
        )


def is_untracked_copy(directory: Path, spec: RunSpec) -> bool:
    """Return whether `directory` is a copy whose later states this user would not have recorded."""
    if has_private_store(spec) or not (identity := _read_identity(directory)):
        return False
    # A crash in `advance_generation` leaves the counter behind by one.
    is_tracked = _read_generation(identity) >= max(identity.generation - 1, 1)
    return not is_tracked and _is_copy(directory, identity)


def _is_copy(directory: Path, identity: _DirectoryIdentity) -> bool:
    current = _create_identity(directory)
    birth_times = {identity.lock_birth_time, current.lock_birth_time} - {0.0}
    return identity.inode != current.inode or len(birth_times) > 1


def _check_not_outdated(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError if this machine has seen a later state of `directory`."""
    identity = _load_identity(directory)
    if _read_generation(identity) > identity.generation:
        raise ConfigurationError(
            f"{directory} is outdated, as after a restore from a backup: the run's files in the "
            "store were changed through a later state or another copy of it"
        )
    if lacks_commits(directory, spec):
        raise ConfigurationError(
            f"{directory} is outdated, as after a restore from a backup: it lacks the journal's "
            "last commits. If it is the original, and its file system has crashed, pass --moved"
        )


def _read_generation(identity: _DirectoryIdentity) -> int:
    """Return the last generation of the lineage that this machine has recorded, or 0."""
    generation = 0
    for path in list_generation_paths(identity.lineage):
        with contextlib.suppress(NotADirectoryError, PermissionError):
            generation = max(generation, VersionFile(path).read_version())
    return generation


def advance_generation(directory: Path, spec: RunSpec) -> None:
    if has_private_store(spec):
        return
    identity = _load_identity(directory)
    lineage = identity.lineage or uuid.uuid5(uuid.uuid4(), os.fsencode(directory).hex()).hex
    identity = structs.replace(identity, lineage=lineage, generation=identity.generation + 1)
    files.write_json(directory / OWNER_FILE, identity)
    for path in list_generation_paths(lineage):
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            is_new, version_file = not path.exists(), VersionFile(path)
            version_file.record_version(identity.generation)
            version_file.sync_version()
            if is_new:
                sync_directory(path.parent)
            if version_file.read_version() == identity.generation:
                return


def _find_original(identity: _DirectoryIdentity, directory: Path) -> Path:
    """Return its recorded path, or its new name beside that path or beside `directory`."""
    recorded = Path(os.fsdecode(identity.path))
    for parent in (recorded.parent, directory.resolve().parent):
        with contextlib.suppress(OSError), os.scandir(parent) as entries:
            for path in (Path(item.path) for item in entries if item.inode() == identity.inode):
                if (other := _read_identity(path)) and other.path == identity.path:
                    return path
    return recorded


def _read_identity(directory: Path) -> _DirectoryIdentity | None:
    path = directory / OWNER_FILE
    return read_json(path, _DirectoryIdentity) if path.exists() else None


def _create_identity(directory: Path) -> _DirectoryIdentity:
    identity = _DirectoryIdentity(os.fsencode(directory.absolute()), directory.stat().st_ino)
    with contextlib.suppress(OSError, ValueError, subprocess.CalledProcessError):  # no GNU `stat`
        if (path := directory / LOCK_FILE).exists():
            return structs.replace(identity, lock_birth_time=_read_birth_time(path))
    return identity


def _load_identity(directory: Path) -> _DirectoryIdentity:
    """An earlier release wrote no OWNER_FILE. All copies of its directory share one lineage."""
    return _read_identity(directory) or structs.replace(
        _create_identity(directory), lineage=f"{files.read_spec(directory).layout.run_id:016x}"
    )


def _read_birth_time(path: Path) -> float:
    """`os.stat` lacks it on Linux. Return 0 if the file system does too."""
    command = ["stat", "--dereference", "--format=%.9W", str(path)]
    return float(subprocess.check_output(command, env=os.environ | {"LC_ALL": "C"}))


def _is_newer_than_its_run(directory: Path, spec: RunSpec) -> bool:
    """Recognize a copy of an earlier release's directory, which has no OWNER_FILE."""
    if creation_time := max(map(_read_birth_time, (directory, directory / LOCK_FILE))):
        modification_time = (directory / SPEC_FILE).stat().st_mtime
    else:  # a copy cannot keep change times, but a recursive `chown` resets them too
        entries = [path.lstat() for path in directory.iterdir()]
        creation_time = min(entry.st_ctime for entry in entries)
        modification_time = max(entry.st_mtime for entry in entries)
    # `cp -r` resets the modification time, and the first releases recorded no anchors.
    status = read_recorded_status(directory, spec)
    status_times = [
        anchor.unix_seconds + max(status.seconds - anchor.run_seconds, 0.0)
        for anchor in status.wall_clock_anchors[-1:]
    ]
    return creation_time > min([modification_time, *status_times])


def check_ownership(directory: Path, spec: RunSpec, may_have_moved: bool = True) -> None:
    """Raise ConfigurationError unless `directory` owns the files of the run `spec`.

    With `may_have_moved`, a copy whose original no longer exists counts as that original. An
    earlier release did not record where that is, so its copies need `accept_moved_directory`.
    """
    if not (directory / LOCK_FILE).exists():
        raise ConfigurationError(
            f"{directory} holds only results of a run; name the run's own output directory"
        )
    if has_private_store(spec):
        return
    if not (identity := _read_identity(directory)):
        if _is_newer_than_its_run(directory, spec):
            raise ConfigurationError(f"{directory} is a copy of a run's directory. {_MOVED_HINT}")
        return
    original = _find_original(identity, directory)
    problem = f"{directory} is a copy of {original}, which owns the run's files in the store"
    if original.exists() and original.stat().st_ino == identity.inode:
        if not original.samefile(directory):  # a copy on another device may have an equal inode
            raise ConfigurationError(f"{problem}; use that directory")
    elif identity.inode != directory.stat().st_ino and not may_have_moved:
        raise ConfigurationError(f"{problem}. {_MOVED_HINT}")
