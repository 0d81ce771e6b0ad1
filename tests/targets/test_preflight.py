"""Each set-up error stops the run with its cause, and leaves nothing in the store."""

import os

import pytest

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.scenario import KIB, MIB
from stamphunt.targets.gluster import parse_graph
from stamphunt.targets.posix_client import PosixClient
from stamphunt.targets.registry import load_adapter
from tests.support.namespaces import enter_namespaces, mount_tmpfs, run_volume_function
from tests.support.targets import create_target_spec, start_target_rig


@pytest.fixture
def store(tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "empty").mkdir()
    return tmp_path / "store"


async def prepare_store(directory, mounts, adapter="posix", workload=None, **options):
    options["mounts"] = [str(mount) for mount in mounts]
    spec = create_target_spec(adapter, options, heal_window=0.2, **(workload or {}))
    async with start_target_rig(spec, directory) as harness:
        await harness.control.prepare()
        return await harness.control.get_placement()


async def check_refusal(expected, directory, mounts, **arguments):
    with pytest.raises(ConfigurationError, match=expected):
        await prepare_store(directory, mounts, **arguments)
    assert not [path for mount in mounts for path in mount.glob("stamphunt-*")]


async def test_store_without_replica_access_has_an_empty_replica_set(tmp_path, store):
    assert (await prepare_store(tmp_path, [store], servers=["a", "b"])).replica_sets == [[]]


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
    monkeypatch.setattr("stamphunt.targets.mounted._FSTAB_PATH", tmp_path / "fstab")
    await check_refusal("bare mount point", tmp_path, [store])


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
    with pytest.raises(ConfigurationError, match=r"gluster, memory, posix, reference"):
        load_adapter("absent")


def format_graph(replicate_option="", top_type="cluster/distribute"):
    clients = "".join(
        f"volume v-client-{index}\n    type protocol/client\n    option remote-host h{index}\n"
        f"    option remote-subvolume /data/brick\nend-volume\n\n"
        for index in (0, 1, 5)
    )
    return (
        f"{clients}volume v-replicate-0\n    type cluster/replicate\n{replicate_option}"
        "    subvolumes v-client-0 v-client-1 v-client-5\nend-volume\n\n"
        f"volume v\n    type {top_type}\n    subvolumes v-replicate-0\nend-volume\n"
    )


def test_arbiter_brick_is_no_replica():
    volume = parse_graph(format_graph("    option arbiter-count 1\n"))
    assert volume.bricks == ["h0:/data/brick", "h1:/data/brick", "h5:/data/brick"]
    assert volume.replica_sets == {"v-replicate-0": volume.bricks[:2]}


def test_sharded_volume_is_refused():
    with pytest.raises(ConfigurationError, match="sharded"):
        parse_graph(format_graph(top_type="features/shard"))
