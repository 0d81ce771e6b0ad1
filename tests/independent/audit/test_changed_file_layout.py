"""An operator changes how a correct store lays out new files. Existing files keep their layout."""

import os

import pytest
import tomli_w

from stamphunt.model.findings import FindingKind
from stamphunt.testing.harness import start_harness
from tests.support.real_stores import (
    SHARDED,
    STORE_DIRECTORY,
    call_store,
    confirm_command,
    enter_store,
    read_example,
)
from tests.support.runs import run_command
from tests.support.targets import create_target_spec

pytestmark = pytest.mark.slow


def write_scenario(directory, store_name, operation):
    settings = read_example(store_name) | {"duration": "3s", "contract": {"heal_window": "2s"}}
    settings["workload"] |= {
        "client_count": 2,
        "file_count": 1,
        "file_size": "1MiB",
        "block_writes_per_second": 30,
        "files": {"operations": [operation], "steps_per_second": 60},
    }
    settings["waivers"] = [
        {"kind": kind.value, "source": "read", "reason": "ceph-fuse has races in buffered reads"}
        for kind in FindingKind
    ]
    (path := directory / "scenario.toml").write_text(tomli_w.dumps(settings))
    return path


def confirm_scenario(scenario, directory, *arguments):
    result = run_command("run", scenario, "--output-directory", directory, *arguments)
    confirm_command(result, directory)


def test_continuation_passes_with_a_new_cephfs_layout(request, tmp_path):
    if not enter_store(request, "cephfs", SERVER_COUNT=3):
        return
    scenario = write_scenario(tmp_path, "cephfs", "append")
    confirm_scenario(scenario, tmp_path / "first")
    os.setxattr(STORE_DIRECTORY / "A", "ceph.dir.layout.pool_namespace", b"second")
    confirm_scenario(scenario, tmp_path / "second", "--continue-from", tmp_path / "first")


@pytest.mark.parametrize("enables_shards", [False, True])
def test_unsharded_files_pass_after_sharding_is_enabled(request, tmp_path, enables_shards):
    if not enter_store(request, "gluster", SERVER_COUNT=3):
        return
    scenario = write_scenario(tmp_path, "gluster", "sparse_write")
    confirm_scenario(scenario, tmp_path / "run")
    if enables_shards:
        call_store("run_gluster", "volume", "set", "v", "features.shard", "on")
        for mount_name in "AB":
            graph_path = STORE_DIRECTORY / mount_name / ".meta/graphs/active/volfile"
            call_store("wait_until", "grep", "-q", "features/shard", graph_path)
    confirm_command(run_command("verify", tmp_path / "run"), tmp_path / "run/verify")


async def test_deleted_file_of_a_sharded_volume_is_not_read_as_a_shard(request, tmp_path):
    """An absent shard reads as zeros, which would be a loss if the name may still exist."""
    if not enter_store(request, "gluster", SERVER_COUNT=3, **SHARDED):
        return
    spec = create_target_spec("gluster", {"mounts": [f"{STORE_DIRECTORY}/A"]}, file_count=1)
    async with start_harness(spec, tmp_path) as harness:
        await harness.control.prepare()
        target, path = harness.client_targets[0], f"{spec.layout.directory}/scripted"
        (file := STORE_DIRECTORY / "A" / path).write_bytes(b"data")
        assert (await target.locate_file(path)).key == path
        file.unlink()
        location = await target.locate_file(path)
        assert (location.servers, location.key) == ((0, 1, 2), "")
