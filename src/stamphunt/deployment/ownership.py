"""Tells the output directory that a run created from its copies.

A copy cannot know what the original will write, so it would report false findings, or delete files
that are in use. `owner_record` decides whether a copy whose original is gone is current.
"""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Literal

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
    lacks_commits,
    list_generation_paths,
    remove_commit_marks,
)
from stamphunt.targets.registry import list_store_services

_MOVED_HINT = "If no other directory uses the run's files in the store, pass --moved"


class _DirectoryIdentity(Struct, frozen=True):
    """A rename keeps the inode, and a copy does not."""

    path: bytes
    inode: int
    # Of earlier releases, which counted the changes of the files in the user's state directory.
    lineage: str = ""
    generation: int = 0
    format_version: int = FORMAT_VERSION
    # A restored copy often gets the inode of its deleted original. 0 if it is unknown.
    lock_birth_time: float = 0.0
    is_moved: bool = False  # `--moved` has made a copy the owner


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


def record_ownership(directory: Path) -> None:
    files.write_json(directory / OWNER_FILE, _create_identity(directory))


def get_directory_origin(directory: Path) -> Literal["original", "moved", "copy"]:
    """Call it after `check_ownership`, which refuses the copies without an OWNER_FILE."""
    identity = _read_identity(directory)
    if identity and _is_copy(directory, identity):
        return "copy"
    return "moved" if identity and identity.is_moved else "original"


def accept_moved_directory(directory: Path) -> None:
    """Take the user's word where a copy cannot be told from the run's current directory."""
    if (directory / LOCK_FILE).exists() and (directory / SPEC_FILE).exists():
        if not (identity := _read_identity(directory)):
            is_moved = _is_newer_than_its_run(directory, files.read_spec(directory))
            identity = structs.replace(_load_identity(directory), is_moved=is_moved)
            files.write_json(directory / OWNER_FILE, identity)
        elif files.get_running_pid(directory):
            return
        elif not _is_copy(directory, identity):
            # Its last commit may be in a disk image, or on a disk that a fault has wiped.
            check_ownership(directory, spec := files.read_spec(directory))
            if not identity.is_moved:  # only the marks prove that a moved directory is complete
                remove_commit_marks(directory, spec)
        else:
            _transfer_ownership(directory, identity)


def _transfer_ownership(directory: Path, earlier: _DirectoryIdentity) -> None:
    """Make `directory` the original, so that its copies are refused, unless it is refused too."""
    spec = files.read_spec(directory)
    with contextlib.suppress(ConfigurationError):  # the command reports it, if it uses the store
        check_ownership(directory, spec)
        check_not_outdated(directory, spec)
        identity = structs.replace(
            _create_identity(directory),
            lineage=earlier.lineage,
            generation=earlier.generation,
            is_moved=True,
        )
        files.write_json(directory / OWNER_FILE, identity)


def _is_copy(directory: Path, identity: _DirectoryIdentity) -> bool:
    current = _create_identity(directory)
    birth_times = {identity.lock_birth_time, current.lock_birth_time} - {0.0}
    return identity.inode != current.inode or len(birth_times) > 1


def check_not_outdated(directory: Path, spec: RunSpec) -> None:
    """Raise ConfigurationError if this machine has seen a later state of `directory`."""
    identity = _load_identity(directory)
    if identity.lineage and _read_generation(identity) > identity.generation:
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
    """Return the last generation of the lineage that an earlier release has recorded, or 0."""
    generation = 0
    for path in list_generation_paths(identity.lineage):
        with contextlib.suppress(NotADirectoryError, PermissionError):
            generation = max(generation, VersionFile(path).read_version())
    return generation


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
