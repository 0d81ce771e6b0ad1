"""Each set-up error stops the run with its cause, and leaves nothing in the store."""

import itertools
import os
import random
import shutil
import subprocess
import sys
import threading
import time

import pytest

from stamphunt.findings.probe_file import build_probe_file_finding
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import KIB, MIB
from stamphunt.targets.posix_client import PosixClient
from stamphunt.targets.preflight import Preflight
from stamphunt.targets.registry import load_adapter
from stamphunt.testing.harness import start_harness
from tests.support.namespaces import enter_namespaces, mount_tmpfs, run_volume_function
from tests.support.real_stores import SHARDED, STORE_DIRECTORY, enter_store, read_example
from tests.support.targets import create_target_spec


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "empty").mkdir()
    return tmp_path / "store"


async def prepare_store(directory, mounts, adapter="posix", workload=None, **options):
    options["mounts"] = [str(mount) for mount in mounts]
    spec = create_target_spec(adapter, options, heal_window=0.2, **(workload or {}))
    async with start_harness(spec, directory) as harness:
        await harness.control.prepare()
        return await harness.control.get_placement()


async def check_refusal(expected, directory, mounts, **arguments):
    with pytest.raises(ConfigurationError, match=expected):
        await prepare_store(directory, mounts, **arguments)
    assert not [path for mount in mounts for path in mount.glob("stamphunt-*")]


async def test_store_without_replica_access_has_an_empty_replica_set(tmp_path, store):
    assert (await prepare_store(tmp_path, [store], servers=["a", "b", "c"])).replica_sets == [[]]


async def test_template_names_the_replica_directories(tmp_path, store):
    options = {"servers": ["store"], "replica_template": f"{tmp_path}/{{server}}"}
    assert (await prepare_store(tmp_path, [store], **options)).replica_sets == [[0]]


async def test_more_hosts_than_blocks(tmp_path, store):
    workload = {"host_count": 5, "file_size": 8 * KIB}
    await prepare_store(tmp_path, [store] * 2, workload=workload, replica_directories=[str(store)])
    assert len(list(store.glob("stamphunt-*/*"))) == 13


async def test_different_directories_are_refused_before_any_write(tmp_path, store):
    await check_refusal("do not show the same files", tmp_path, [store, tmp_path / "empty"])
    await check_refusal("absent is not an accessible", tmp_path, [store, tmp_path / "absent"])


async def test_mount_point_of_fstab_must_be_mounted(tmp_path, store, monkeypatch):
    (tmp_path / "fstab").write_text(f"# comment\nserver:/v {store} nfs defaults 0 0\n")
    monkeypatch.setattr("stamphunt.targets.mount_table._FSTAB_PATH", tmp_path / "fstab")
    await check_refusal("bare mount point", tmp_path, [store])


@pytest.mark.slow
async def test_bare_mount_point_is_never_written(request, tmp_path, store):
    if not enter_namespaces(request):
        return
    bare, mounted = store, mount_tmpfs(tmp_path / "mounted", "64m")
    modification_time = bare.stat().st_mtime_ns
    workload = {"host_count": 1}
    expected = f"mount {bare} lacks"
    await check_refusal(expected, tmp_path, [bare, mounted], workload=workload, direct_io=False)
    assert bare.stat().st_mtime_ns == modification_time


async def test_client_cache_is_refused(tmp_path, store, monkeypatch):
    cache, read_into = {}, PosixClient.read_into

    def read_cached(client, path, offset, buffer):
        if (client, offset) not in cache:
            cache[client, offset] = bytes(buffer[: read_into(client, path, offset, buffer)])
        buffer[:] = cache[client, offset]
        return len(buffer)

    monkeypatch.setattr(PosixClient, "read_into", read_cached)
    await check_refusal("a client cache hides acknowledged writes", tmp_path, [store])


@pytest.mark.slow
async def test_gluster_mount_with_its_default_caches_is_refused(request, tmp_path):
    if not enter_namespaces(request, "glusterd", "mkfs.xfs"):
        return
    run_volume_function(
        tmp_path,
        "start_volume; gluster volume reset v; mkdir $WORK/C $WORK/D;"
        "for name in C D; do glusterfs -s 192.0.2.1 --volfile-id v $WORK/$name; done",
    )
    mounts = [tmp_path / "C", tmp_path / "D"]
    options = {"adapter": "gluster", "direct_io": False, "sync": "none"}
    await check_refusal("a client cache hides", tmp_path, mounts, **options)
    await check_refusal("bare mount point", tmp_path, [mounts[0], tmp_path], adapter="gluster")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("empty", "replica path of server .*empty does not match.*is missing"),
        ("absent", "absent cannot read its replica"),
        ("link", "one copy and not two"),
    ],
)
async def test_wrong_replica_path_is_refused(tmp_path, store, name, expected):
    (tmp_path / "link").symlink_to(store)
    directories = [str(store), str(tmp_path / name)]
    await check_refusal(expected, tmp_path, [store], replica_directories=directories)


async def test_too_little_space_is_refused(tmp_path, store):
    usage = os.statvfs(store)
    workload = {"file_size": (usage.f_blocks * usage.f_frsize // MIB + 1) * MIB}
    await check_refusal("too little space", tmp_path, [store], workload=workload)


def test_unknown_adapter_lists_the_installed_ones():
    with pytest.raises(
        ConfigurationError, match=r"cephfs, gluster, memory, moosefs, posix, reference"
    ):
        load_adapter("absent")


def test_plugin_keeps_the_name_of_a_built_in_adapter(tmp_path, monkeypatch):
    (metadata := tmp_path / "plugin-1.dist-info").mkdir()
    (metadata / "entry_points.txt").write_text("[stamphunt.adapters]\nmoosefs = plugin:Plugin\n")
    (tmp_path / "plugin.py").write_text("from stamphunt.targets.posix import PosixTarget as Plugin")
    monkeypatch.setattr("sys.path", [*sys.path, str(tmp_path)])
    assert load_adapter.__wrapped__("moosefs") is load_adapter("posix")


async def test_client_that_splits_blocks_is_refused(tmp_path, store, monkeypatch):
    write = PosixClient.write

    def write_in_parts(client, path, offset, data):
        for start in range(0, len(data), 16 * KIB):
            time.sleep(random.random() / 100)
            write(client, path, offset + start, data[start : start + 16 * KIB])
        return len(data)

    monkeypatch.setattr(PosixClient, "write", write_in_parts)
    expected = "block_size = 64 KiB is larger than what the store writes atomically"
    await check_refusal(expected, tmp_path, [store], workload={"block_size": 64 * KIB})


@pytest.mark.parametrize(("store_name", "limit"), [("gluster", 128), ("moosefs", 64)])
@pytest.mark.slow
async def test_block_above_the_request_size_is_refused(request, tmp_path, store_name, limit):
    if not enter_store(request, store_name, SERVER_COUNT=3 if store_name == "gluster" else 5):
        return
    target = read_example(store_name)["target"] | {"mounts": [STORE_DIRECTORY / "A"]}
    for options in (target, {"mounts": target["mounts"]}):
        workload = {"block_size": 2 * limit * KIB}
        await check_refusal(f"splits calls at {limit} KiB", tmp_path, workload=workload, **options)
    await prepare_store(tmp_path, workload={"block_size": limit * KIB}, **target)


@pytest.mark.parametrize("variables", [{"SERVER_COUNT": 6}, {"SERVER_COUNT": 3, **SHARDED}])
@pytest.mark.slow
async def test_posix_is_refused_on_bricks_without_whole_files(request, tmp_path, variables):
    if not enter_store(request, "gluster", **variables):
        return
    bricks = [f"{STORE_DIRECTORY}/disk{index}/brick" for index in range(3)]
    for file_size in (MIB, 4 * MIB, 8 * MIB, 16 * MIB):
        await check_refusal(
            "must hold whole files",
            tmp_path,
            [STORE_DIRECTORY / "A"],
            workload={"file_size": file_size, "file_count": 32},
            replica_directories=bricks,
        )


@pytest.mark.slow
async def test_distributed_shards_need_a_mount_that_shows_them(request, tmp_path):
    if not enter_store(request, "gluster", **SHARDED):
        return
    mounts = [STORE_DIRECTORY / "A"]
    for options in ({}, {"shard_mount": f"{STORE_DIRECTORY}/B"}):
        await check_refusal("--client-pid=-1", tmp_path, mounts, adapter="gluster", **options)


@pytest.mark.slow
async def test_wrong_chunkserver_directories_are_refused(request, tmp_path):
    if not enter_store(request, "moosefs"):
        return
    chunkservers = read_example("moosefs")["target"]["chunkservers"]
    first, second, *_ = chunkservers
    swapped = chunkservers | {first: chunkservers[second], second: chunkservers[first]}
    options = {"adapter": "moosefs", "chunkservers": swapped}
    await check_refusal("does not list for it", tmp_path, [STORE_DIRECTORY / "A"], **options)
    await check_refusal("bare mount point", tmp_path, [tmp_path / "bare"], **options)


@pytest.mark.slow
async def test_file_size_above_the_limit_of_ext4_is_refused(request, tmp_path, store):
    if not enter_namespaces(request, "mkfs.ext4"):
        return
    subprocess.run(["mkfs.ext4", "-q", tmp_path / "image", "64M"], check=True)
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", store], check=True)
    workload = {"file_size": 4 << 50, "prefill_fraction": 0}
    await check_refusal("file_size = 4 PiB: File too large", tmp_path, [store], workload=workload)


async def list_preflight_findings(directory, store, replicas=(), **workload):
    options = {"mounts": [str(store)], "direct_io": False}
    options["replica_directories"] = [str(path) for path in (store, *replicas)]
    spec = create_target_spec("posix", options, heal_window=0.2, **workload)
    async with start_harness(spec, directory) as harness:
        return [build_probe_file_finding(spec, item) for item in await harness.control.prepare()]


async def test_lost_updates_within_a_page_are_findings(tmp_path, store, monkeypatch):
    def rewrite_page(client, path, offset, data):
        with (store / path).open("r+b", buffering=0) as stream:
            page = bytearray(os.pread(stream.fileno(), 4 * KIB, offset - offset % (4 * KIB)))
            time.sleep(0.002)
            page[offset % len(page) : offset % len(page) + len(data)] = data
            os.pwrite(stream.fileno(), page, offset - offset % len(page))
            time.sleep(0.002)
        return len(data)

    monkeypatch.setattr(PosixClient, "write", rewrite_page)
    findings = await list_preflight_findings(tmp_path, store, block_size=512, host_count=4)
    assert {(item.kind, item.may_be_lost) for item in findings} == {("stale_read", True)}


async def test_one_corrupt_read_is_a_finding_with_its_bytes(tmp_path, store, monkeypatch):
    read_into, counter = PosixClient.read_into, itertools.count()

    def corrupt_one_read(client, path, offset, buffer):
        count = read_into(client, path, offset, buffer)
        if offset == 0 and next(counter) == 10:
            buffer[100] ^= 1
        return count

    monkeypatch.setattr(PosixClient, "read_into", corrupt_one_read)
    (finding,) = await list_preflight_findings(tmp_path, store)
    assert (finding.kind, finding.first_wrong_byte) == ("corrupt_block", 100)
    assert finding.file.endswith("/probe") and finding.request.host == "client host 0"


async def test_one_damaged_copy_is_a_finding(tmp_path, store, monkeypatch):
    write, replica = PosixClient.write, tmp_path / "empty"

    def write_both_copies(client, path, offset, data):
        count = write(client, path, offset, data)
        if offset >= 8 * KIB:  # one of the writes that are compared on the replicas
            shutil.copytree(store, replica, dirs_exist_ok=True)
            with (replica / path).open("r+b") as stream:
                os.pwrite(stream.fileno(), b"changed", 100)
        return count

    monkeypatch.setattr(PosixClient, "write", write_both_copies)
    (finding,) = await list_preflight_findings(tmp_path, store, [replica], file_size=32 * KIB)
    assert (finding.kind, finding.block, finding.source) == ("corrupt_block", 0, "audit")
    assert [item.server.endswith("empty") for item in finding.replicas] == [True]


async def test_reader_pinned_to_a_lagging_replica_has_no_cache(tmp_path, store, monkeypatch):
    write, read_into, replica = PosixClient.write, PosixClient.read_into, tmp_path / "empty"
    writers, lagging_blocks = set(), {}

    def replicate_and_write(client, path, offset, data):
        """The replica gets block 0 with its writer's next write, and the other blocks at once."""
        with lock:
            shutil.copytree(store, replica, dirs_exist_ok=True)
            count = write(client, path, offset, data)
            if offset:
                shutil.copytree(store, replica, dirs_exist_ok=True)
                lagging_blocks.pop(client, None)
                with (replica / path).open("r+b") as stream:
                    stream.writelines(lagging_blocks.values())
            else:
                writers.add(client)
                lagging_blocks.clear()
                lagging_blocks[client] = (replica / path).read_bytes()[: len(data)]
        return count

    def read_pinned(client, path, offset, buffer):
        if offset or client in writers or not writers:
            return read_into(client, path, offset, buffer)
        with lock, (replica / path).open("rb") as stream:
            return stream.readinto(buffer)

    lock = threading.Lock()
    monkeypatch.setattr(PosixClient, "write", replicate_and_write)
    monkeypatch.setattr(PosixClient, "read_into", read_pinned)
    findings = await list_preflight_findings(tmp_path, store, [replica], file_size=32 * KIB)
    assert {item.kind for item in findings} == {"stale_read"}


@pytest.mark.parametrize("is_wrong", [False, True])
async def test_wrong_size_of_the_probe_file_is_saved(tmp_path, store, monkeypatch, is_wrong):
    if is_wrong:
        monkeypatch.setattr(PosixClient, "get_size", lambda *_: 7)
    spec = create_target_spec("posix", {"mounts": [str(store)]}, heal_window=0.2)
    async with start_harness(spec, tmp_path) as harness:
        await harness.control.prepare()
        reads = await Preflight(harness.coordinator).list_host_reads(0)
    findings = [build_probe_file_finding(spec, read) for read in reads]
    assert [(item.kind, item.found_size) for item in findings] == [("wrong_size", 7)] * is_wrong
