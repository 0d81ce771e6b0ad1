"""A node's data directory as an ext4 file system in a sparse image. All functions block."""

import contextlib
import fcntl
import os
import struct
import tempfile
import time
from functools import cache
from pathlib import Path

from stamphunt.faults.commands import run_command
from stamphunt.faults.protocol import FaultError
from stamphunt.model.records import RECORD_DTYPE
from stamphunt.model.roles import Role
from stamphunt.model.run import RunSpec

_GIB = 1 << 30
_BYTES_PER_INODE = 65536
_FILE_STEP_BYTES = {"server": 8192, "checker": 256}  # per step of a scripted file, at most
_BASE_IMAGE_BYTES = 4 * _GIB  # logs, checkpoints and preallocated segments
_MAX_IMAGE_BYTES = 8192 * _GIB
_UNTHROTTLED_BLOCK_WRITES_PER_SECOND = 500_000
_SLACK_FACTOR = 4  # an image is sparse, so unused space costs nothing

# FS_IOC_SHUTDOWN with FS_SHUTDOWN_FLAGS_NOLOGFLUSH: ioctl_xfs_goingdown(2), which ext4 shares.
_SHUTDOWN_REQUEST = 0x8004587D
_FLUSH_NOTHING = struct.pack("I", 2)
_UNMOUNT_RETRY_COUNT = 20
_UNMOUNT_RETRY_SECONDS = 0.1


def compute_image_size(spec: RunSpec, role: Role) -> int:
    """Return a size that the node's data stays below, so that only `fill_disk` fills it."""
    scenario, layout = spec.scenario, spec.layout
    workload = scenario.workload
    multiplier = workload.max_rate_multiplier
    rate = workload.block_writes_per_second * multiplier or _UNTHROTTLED_BLOCK_WRITES_PER_SECOND
    block_writes = rate * scenario.duration
    data_bytes = 0.0
    if role == "server":
        blocks = layout.file_count * layout.prefill_blocks + block_writes
        data_bytes = min(blocks, layout.file_count * layout.file_blocks) * layout.block_size
        data_bytes += layout.file_count * _BYTES_PER_INODE
    elif role == "checker":
        block_operations = block_writes / max(1 - workload.read_fraction, 0.01)
        data_bytes = 2 * block_operations * RECORD_DTYPE.itemsize
    if workload.files:
        step_count = workload.files.steps_per_second * scenario.duration
        data_bytes += step_count * _FILE_STEP_BYTES.get(role, 0)
    size = _BASE_IMAGE_BYTES + int(_SLACK_FACTOR * data_bytes)
    return min(size // _GIB * _GIB, _MAX_IMAGE_BYTES)


@cache
def find_loop_disk_obstacle() -> str:
    """Return why this process cannot use loop file systems, or "" after a successful trial."""
    if os.geteuid() != 0:
        return "it needs root"
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as directory:
        image_path = Path(directory, "trial.img")
        try:
            _create_image(image_path, 16 << 20)
            run_command(["unshare", "--mount", "mount", "-o", "loop", str(image_path), directory])
        except (FaultError, OSError) as error:
            return str(error)
    return ""


class LoopDisk:
    def __init__(self, directory: Path, size: int) -> None:
        self._directory = directory
        self._image_path = directory.with_suffix(".img")
        self._size = size

    def mount(self) -> None:
        """Create the image unless an earlier start of the run did, and mount it."""
        self.unmount()
        self._directory.mkdir(parents=True, exist_ok=True)
        is_new = not self._image_path.exists()
        if is_new:
            _create_image(self._image_path, self._size)
        options = "loop,noatime,noinit_itable"
        run_command(["mount", "-o", options, str(self._image_path), str(self._directory)])
        if is_new:
            (self._directory / "lost+found").rmdir()
        # Fails with EIO if another mount kept the file system in its shut-down state.
        os.utime(self._directory)

    def unmount(self) -> None:
        if os.path.ismount(self._directory):
            try:
                run_command(["umount", str(self._directory)])
            except FaultError:
                run_command(["umount", "--lazy", str(self._directory)])

    def lose_power(self) -> None:
        """Discard every unsynced change, and mount what is left. No file may be open."""
        if not os.path.ismount(self._directory):  # the request would hit the parent file system
            raise FaultError(f"{self._image_path} is not mounted on {self._directory}")
        descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.ioctl(descriptor, _SHUTDOWN_REQUEST, _FLUSH_NOTHING)
        finally:
            os.close(descriptor)
        # A child that another thread has forked shares `descriptor` until its exec.
        for _ in range(_UNMOUNT_RETRY_COUNT):
            with contextlib.suppress(FaultError):
                run_command(["umount", str(self._directory)])
                break
            time.sleep(_UNMOUNT_RETRY_SECONDS)
        else:
            run_command(["umount", str(self._directory)])
        self.mount()


def _create_image(path: Path, size: int) -> None:
    temporary_path = path.with_suffix(".new")
    with temporary_path.open("wb") as stream:
        stream.truncate(size)
    options = f"-q -F -m 0 -b 4096 -i {_BYTES_PER_INODE}"
    options += " -E lazy_itable_init=1,lazy_journal_init=1,nodiscard"
    run_command(["mkfs.ext4", *options.split(), str(temporary_path)])
    temporary_path.replace(path)
