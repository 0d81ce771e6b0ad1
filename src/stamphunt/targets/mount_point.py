"""Tells a file that a mounted store has lost from a store that is not mounted."""

import errno
import os
from collections.abc import Callable
from pathlib import Path, PurePosixPath

# A directory on one of these may be a bare mount point, also if it is a bind mount.
_LOCAL_FILE_SYSTEMS = frozenset(
    {"autofs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs", "tmpfs", "xfs", "zfs"}
)


class NotMountedError(OSError):
    """The directory does not show the store, so an absent file proves nothing."""


class MountPoint:
    """Methods raise FileNotFoundError only if that answer came from the store."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._store_identity: tuple[int, int] | None = None  # of `root`, when it last had a file

    def open_file(self, path: str, flags: int) -> int:
        return self._look_up(path, lambda root: os.open(path, flags, dir_fd=root))

    def get_size(self, path: str) -> int:
        return self._look_up(path, lambda root: os.stat(path, dir_fd=root).st_size)

    def _look_up(self, path: str, operation: Callable[[int], int]) -> int:
        # One descriptor for all calls, so that a remount between them cannot mix their answers.
        try:
            root = os.open(self._root, os.O_PATH | os.O_DIRECTORY)
        except FileNotFoundError as error:
            raise NotMountedError(errno.ENOTCONN, f"mount {self._root} does not exist") from error
        try:
            status = os.fstat(root)
            try:
                result = operation(root)
            except FileNotFoundError as error:
                if (
                    (status.st_dev, status.st_ino) == self._store_identity
                    or os.access(PurePosixPath(path).parts[0], os.F_OK, dir_fd=root)
                    or _is_remote_file_system(status.st_dev)
                ):
                    raise
                raise NotMountedError(
                    errno.ENOTCONN, f"no store is mounted at {self._root}"
                ) from error
            self._store_identity = status.st_dev, status.st_ino
            return result
        finally:
            os.close(root)


def get_file_system_type(device: int) -> str | None:
    """Return the type of the mounted file system with `st_dev == device`, such as "fuse.mfs"."""
    for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines():
        mount_fields, _, superblock_fields = line.partition(" - ")
        _, _, numbers, *_ = mount_fields.split()
        if numbers == f"{os.major(device)}:{os.minor(device)}":
            return superblock_fields.split()[0]
    return None


def _is_remote_file_system(device: int) -> bool:
    name = get_file_system_type(device)
    return device != os.stat("/").st_dev and name is not None and name not in _LOCAL_FILE_SYSTEMS
