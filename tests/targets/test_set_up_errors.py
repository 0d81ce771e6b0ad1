"""Set-ups that once hid a copy, or turned a correct store into findings or a refusal."""

import errno
import os
import resource
import shutil
import subprocess
from types import SimpleNamespace

import pytest

from stamphunt.model.errors import ConfigurationError
from stamphunt.targets import mounted
from stamphunt.targets.cephfs import cluster
from stamphunt.targets.cephfs.target import CephFsOptions, CephFsTarget
from stamphunt.targets.directory import DirectoryReplicaFile
from stamphunt.targets.file_checks import is_missing_file_error
from stamphunt.targets.gluster.volume import parse_graph
from stamphunt.targets.moosefs.target import MooseFsOptions, MooseFsTarget
from stamphunt.targets.mount_table import MountEntry
from stamphunt.targets.posix_client import PosixClient
from stamphunt.targets.protocol import ReplicaUnavailableError
from stamphunt.testing.harness import start_harness
from tests.support.namespaces import enter_namespaces, mount_tmpfs
from tests.support.targets import create_target_spec
from tests.targets.test_gluster import format_graph


@pytest.fixture
def store(tmp_path):
    (directory := tmp_path / "store").mkdir()
    return directory


def start_posix(tmp_path, mounts, **workload_keys):
    options = {"mounts": [*map(str, mounts)], "replica_directories": [str(mounts[0])]}
    spec = create_target_spec("posix", options | {"direct_io": False}, **workload_keys)
    return start_harness(spec, tmp_path)


def create_target(target_type, server_names, options):
    target = target_type(
        SimpleNamespace(spec=SimpleNamespace(server_names=server_names, machine_indexes={}))
    )
    target.options = options
    return target


def raise_einval(*_):
    raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))


def test_osds_must_not_share_a_directory(store):
    options = CephFsOptions(mounts=["/mnt"], osd_template=str(store))
    with pytest.raises(ConfigurationError, match="same replica directory"):
        create_target(CephFsTarget, ["osd.0", "osd.1"], options).open_server("osd.1")


def test_chunkservers_must_not_share_any_directory(tmp_path, store):
    chunkservers = {f"192.0.2.1:{port}": [f"{tmp_path}/{port}", str(store)] for port in (1, 2)}
    options = MooseFsOptions(mounts=["/mnt"], chunkservers=chunkservers)
    with pytest.raises(ConfigurationError, match="same replica directory"):
        create_target(MooseFsTarget, list(chunkservers), options).open_server("192.0.2.1:2")


async def test_mount_beyond_the_client_count_is_checked(request, tmp_path, store):
    if not enter_namespaces(request):
        return
    mounts = [mount_tmpfs(tmp_path / name, 64 << 20) for name in ("first", "second")]
    async with start_posix(tmp_path, mounts, client_count=1, host_count=1) as harness:
        with pytest.raises(ConfigurationError, match="do not show the same files"):
            await harness.control.prepare()


async def test_unmounted_replica_disk_is_unavailable(request, tmp_path):
    if not enter_namespaces(request):
        return
    disk = mount_tmpfs(tmp_path / "a disk", 64 << 20)
    async with start_posix(tmp_path, [disk]) as harness:
        await harness.control.prepare()
        layout, target = harness.spec.layout, harness.server_targets[0]
        shutil.rmtree(disk / layout.directory)
        with pytest.raises(FileNotFoundError):
            target.open_replica(0).open_file(layout.get_path(0))
        subprocess.run(["umount", "--lazy", disk], check=True)
        with pytest.raises(ReplicaUnavailableError, match="nothing is mounted"):
            target.open_replica(0).open_file(layout.get_path(0))


@pytest.mark.parametrize(
    ("name", "is_missing"),
    [("/mnt/run/f1", True), (b"run/f1", True), ("/mnt/run", True), ("/mnt/run/lease", False)],
)
def test_enoent_for_another_file_of_the_run_is_no_missing_file(name, is_missing):
    error = FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), name)
    assert is_missing_file_error(error, "run/f1") == is_missing


def test_ceph_fuse_splits_requests_above_128_kib():
    assert MountEntry("fuse.ceph-fuse", "ceph-fuse", ["rw"]).get_max_request_size() == 128 << 10


def test_file_on_a_read_only_file_system_is_readable(request, tmp_path):
    if not enter_namespaces(request):
        return
    (mount := mount_tmpfs(tmp_path / "mount", 1 << 20)).joinpath("file").write_bytes(b"data")
    subprocess.run(["mount", "-o", "remount,ro", mount], check=True)
    assert PosixClient(mount, "none", False).read_into("file", 0, memoryview(bytearray(9))) == 4


def test_client_writes_a_file_that_it_has_read(store):
    (store / "file").write_bytes(b"old")
    client, buffer = PosixClient(store, "fsync", False), memoryview(bytearray(3))
    assert client.read_into("file", 0, buffer) == client.write("file", 0, memoryview(b"new")) == 3
    assert (client.read_into("file", 0, buffer), bytes(buffer)) == (3, b"new")
    client.close()


def test_idle_descriptors_stay_within_a_low_file_limit(store, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (256, 256))
    client, open_count = PosixClient(store, "none", False), len(os.listdir("/proc/self/fd"))
    for index in range(300):
        (store / str(index)).touch()
        client.write(str(index), 0, memoryview(b"x"))
    assert len(os.listdir("/proc/self/fd")) - open_count <= 32
    client.close()


@pytest.mark.parametrize("call", ["statfs", "directory fsync"])
async def test_store_without_an_optional_call_is_accepted(tmp_path, store, monkeypatch, call):
    if call == "statfs":
        monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result([0] * 10))
    else:
        monkeypatch.setattr(mounted, "sync_directory", raise_einval)
    async with start_posix(tmp_path, [store]) as harness:
        assert await harness.control.prepare() == []


def test_replica_without_seek_data_is_all_data(store, monkeypatch):
    (store / "file").write_bytes(bytes(8192))
    file = DirectoryReplicaFile(store / "file")
    monkeypatch.setattr(os, "lseek", raise_einval)
    assert (file.find_data(4096), file.find_data(8192)) == ((4096, 8192), None)
    file.close()


def test_snapshot_daemon_is_no_brick():
    snapd = (
        "volume v-snapd-client\n    type protocol/client\n    option remote-host h0\n"
        "    option remote-subvolume snapd-v\nend-volume\n"
    )
    assert parse_graph(format_graph() + snapd).bricks == parse_graph(format_graph()).bricks


def test_osd_map_with_an_infinite_score_and_a_renamed_pool(monkeypatch):
    def run_program(name, *arguments):
        if name == "ceph":
            with open(arguments[-1], "w") as stream:
                stream.write(arguments[-3] if arguments[-3].isdecimal() else "40")
            return ""
        with open(arguments[0]) as stream:
            epoch = int(stream.read())
        return (
            f"epoch {epoch}\nfsid 1\npool 7 '{'data' if epoch < 35 else 'renamed'}' replicated "
            "size 1 min_size 1 crush_rule 0 object_hash rjenkins pg_num 1 read_balance_score inf\n"
        )

    monkeypatch.setattr(cluster, "run_program", run_program)
    osd_map = cluster.query_osd_map()
    assert cluster.resolve_pool(cluster.FileLayout(1, 1, "data", ""), osd_map).pool == "7"
    with pytest.raises(OSError, match="no OSD map has the pool 'other'"):
        cluster.resolve_pool(cluster.FileLayout(1, 1, "other", ""), osd_map)
