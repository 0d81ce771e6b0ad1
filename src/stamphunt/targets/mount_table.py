"""What this machine's mount tables say about a file system."""

import os
import re
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

_FSTAB_PATH = Path("/etc/fstab")
_MOUNTINFO_PATH = Path("/proc/self/mountinfo")
_LOCAL_TYPES = frozenset(
    {"autofs", "btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs", "tmpfs", "xfs", "zfs"}
)
# Different servers or programs have these types, and may give equal inode numbers to their files.
_GENERIC_TYPES = frozenset({"9p", "cifs", "fuse", "fuse.sshfs", "nfs", "nfs4", "smb3", "virtiofs"})
_SIZE_OPTIONS = ("max_read", "rsize", "wsize")  # of FUSE, NFS, SMB and the CephFS kernel client
_FUSE_REQUEST_SIZE = 128 << 10  # unless the client negotiates more pages
_MOOSEFS_BLOCK_SIZE = 64 << 10
_CACHE_MARGIN_SECONDS = 1.0  # a timeout starts when the reply arrives, and some caches round it


@dataclass(frozen=True)
class MountCaches:
    """What a mount's caches disclaim of POSIX."""

    timeout_seconds: float = 0.0  # of sizes and names, summed over the caches on the way
    reorders_writes: bool = False

    @property
    def window_seconds(self) -> float:
        return self.timeout_seconds + _CACHE_MARGIN_SECONDS if self.timeout_seconds else 0.0


@dataclass(frozen=True)
class MountEntry:
    type: str  # such as "xfs" or "fuse.glusterfs"
    source: str
    options: list[str]

    @property
    def is_local(self) -> bool:
        """A directory on such a file system may be a bare mount point, even as a bind mount."""
        return self.type in _LOCAL_TYPES

    @property
    def is_nfs(self) -> bool:
        return self.type in ("nfs", "nfs4")

    def get_max_request_size(self) -> int | None:
        """Return the size above which the client is known to split a call into several requests."""
        pairs = [option.partition("=") for option in self.options]
        sizes = [int(value) for name, _, value in pairs if name in _SIZE_OPTIONS]
        if self.type in ("fuse.glusterfs", "fuse.ceph-fuse"):
            sizes.append(_FUSE_REQUEST_SIZE)
        if self.store_type == "fuse.mfs":
            sizes.append(_MOOSEFS_BLOCK_SIZE)
        return min(sizes, default=None)

    @property
    def store_type(self) -> str:
        """MooseFS may have the plain type `fuse`."""
        return "fuse.mfs" if self.source.startswith("mfs#") else self.type


class RemoteFile(NamedTuple):
    """Two names of a file that do not depend on the machine or the mount. Either may be empty."""

    location: str = ""  # the mount's type and source, and the path within the source
    inode: str = ""  # the mount's type and the inode number, for a store with several addresses

    def is_same_file(self, other: "RemoteFile") -> bool:
        return any(
            name and name == other_name for name, other_name in zip(self, other, strict=True)
        )


def find_mount_entry(device: int) -> MountEntry | None:
    """Return the mounted file system whose files have `st_dev == device`. See proc(5)."""
    for line in _MOUNTINFO_PATH.read_text(errors="replace").splitlines():
        mount_fields, _, superblock_fields = line.partition(" - ")
        _, _, device_numbers, *_ = mount_fields.split()
        if device_numbers == f"{os.major(device)}:{os.minor(device)}":
            type_name, source, options = superblock_fields.split(" ", 2)
            return MountEntry(type_name, source.replace("\\043", "#"), options.split(","))
    return None


def is_mount_point(path: Path) -> bool:
    """Unlike `os.path.ismount`, this knows bind mounts. `path` must be resolved."""
    return _find_mount_root(path) is not None


def identify_remote_file(path: Path) -> RemoteFile:
    """A file on a local file system has neither name. Raises OSError."""
    path, status = path.resolve(), path.stat()
    entry = find_mount_entry(status.st_dev)
    if entry is None or entry.is_local or os.major(status.st_dev):  # the last is a block device
        return RemoteFile()
    inode = "" if entry.store_type in _GENERIC_TYPES else f"{entry.store_type} {status.st_ino}"
    for parent in path.parents if entry.source != "/dev/fuse" else ():
        if root := _find_mount_root(parent):
            location = os.path.normpath(f"{entry.source}/{root}/{path.relative_to(parent)}")
            return RemoteFile(f"{entry.type} {location}", inode)
    return RemoteFile(inode=inode)


def _find_mount_root(path: Path) -> str | None:
    """Return the directory of its file system that was last mounted at `path`, if any was."""
    escaped = re.sub(rb"[ \t\n\\]", lambda match: b"\\%03o" % ord(match[0]), os.fsencode(path))
    rows = (line.split(b" ") for line in reversed(_MOUNTINFO_PATH.read_bytes().splitlines()))
    return next((os.fsdecode(row[3]) for row in rows if row[4] == escaped), None)


def read_fstab_mount_points() -> list[Path]:
    try:
        rows = [line.split() for line in _FSTAB_PATH.read_text(errors="replace").splitlines()]
    except OSError:
        return []
    return [
        Path(mount_point.replace("\\040", " ")).resolve()
        for device, mount_point, *_ in (row for row in rows if len(row) > 1)
        if not device.startswith("#") and mount_point.startswith("/")
    ]
