"""The computed placement and the object reader, against a real Ceph cluster."""

import asyncio
import json
import os
import shutil
import subprocess

import pytest

from stamphunt.targets.cephfs.cluster import FileLayout, Pool, advance_osd_map, query_osd_map
from stamphunt.targets.cephfs.monitor import MonitorConnection
from stamphunt.targets.cephfs.objects import ObjectReader
from stamphunt.targets.cephfs.target import locate_objects
from stamphunt.targets.protocol import ReplicaUnavailableError, allocate_buffer
from stamphunt.targets.store_queries import run_program
from tests.independent.real_stores.test_gluster_absent_files import run_scenario
from tests.support.real_stores import STORE_DIRECTORY, call_store, confirm_command, enter_store


@pytest.mark.slow
def test_map_is_decoded_without_the_json_dump_that_can_abort(request, tmp_path, monkeypatch):
    if not enter_store(request, "cephfs", SERVER_COUNT=3):
        return
    run_program("ceph", "osd", "pool", "create", "coded", "4", "4", "erasure")
    run_program("ceph", "osd", "set", "noup")
    run_program("ceph", "osd", "down", "0", "1", "2")
    run_program("ceph", "osd", "out", "2")
    expected = json.loads(run_program("ceph", "osd", "dump", "--format=json"))
    (program := tmp_path / "osdmaptool").write_text(
        f'#!/bin/sh\n[ "$2" != --dump ] && exec {shutil.which("osdmaptool")} "$@"'
    )
    program.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    osd_map = query_osd_map(expected["epoch"])
    assert (osd_map.epoch, osd_map.cluster_id) == (expected["epoch"], expected["fsid"])
    assert (len(osd_map.osd_names), osd_map.unused_osd_names) == (3, ["osd.2"])
    assert osd_map.acting_sets[f"{osd_map.pools['data'].pool_id}.0"] == ()
    for pool in expected["pools"]:
        values = [pool[key] for key in ("pool", "pool_name", "size", "min_size", "pg_num")]
        assert osd_map.pools[pool["pool_name"]] == Pool(*values, pool["pool_name"] != "coded")


@pytest.mark.slow
def test_objects_are_located_and_read_as_ceph_has_them(request):
    if not enter_store(request, "cephfs", SERVER_COUNT=3):
        return
    run_program("ceph", "osd", "pool", "create", "odd", "11")  # not a power of two
    osd_map = query_osd_map()
    for namespace, length in [("", 11), ("", 12), ("", 20), ("", 23), ("", 24), ("a_1.b", 20)]:
        name = f"{length:0{length}}"
        layout = FileLayout(4 << 20, 1, "odd", namespace)
        _, location = locate_objects(osd_map, layout, ["another.length", name])
        arguments = ["odd", name, *filter(None, [namespace]), "--format=json"]
        expected = json.loads(run_program("ceph", "osd", "map", *arguments))
        assert location.key.startswith(f"{expected['pgid']}_head/")
        assert location.servers == tuple(f"osd.{number}" for number in expected["acting"])

    reader = ObjectReader(STORE_DIRECTORY / "disk1")
    assert reader.list_extents([location.key]) == []
    for size in (0, 4096, 100_000, 10):  # faster than the kernel's attribute cache expires
        command = ["rados", "--pool=odd", f"--namespace={namespace}", "put", name, "-"]
        subprocess.run(command, input=b"x" * size, check=True)
        file, buffer = reader.open_extent(location.key), allocate_buffer(1 << 17)
        assert file.get_size() == file.read_into(0, buffer) == file.read_into(0, buffer) == size
        assert reader.read_cached_extent(location.key, 5, 4096) == (b"x" * size)[5:4101]

    before = asyncio.run(advance_osd_map(None))
    for size in ("2", "3"):  # the groups of this pool lose a server, and get it back
        run_program("ceph", "osd", "pool", "set", "odd", "size", size)
    after = asyncio.run(advance_osd_map(before, MonitorConnection(osd_map.cluster_id)))
    moved = [group for group, version in after.versions.items() if version > before.versions[group]]
    prefix = f"{after.pools['odd'].pool_id}."
    assert moved == [group for group in after.versions if group.startswith(prefix)]

    with pytest.raises(OSError, match=f"reaches cluster {osd_map.cluster_id}, not other"):
        MonitorConnection("other")

    call_store("hook_kill", 1)
    with pytest.raises(ReplicaUnavailableError):
        reader.list_extents([location.key])
    subprocess.run(["umount", STORE_DIRECTORY / "disk1/fuse"], check=True)
    with pytest.raises(ReplicaUnavailableError):
        reader.open_extent(location.key)
    call_store("hook_restart", 1)
    assert reader.list_extents([location.key]) == [location.key]


@pytest.mark.slow
def test_osd_that_is_down_and_out_needs_no_storage(request, tmp_path):
    if not enter_store(request, "cephfs", SERVER_COUNT=4):
        return
    call_store("hook_kill", 1)
    run_program("ceph", "osd", "down", "1")
    run_program("ceph", "osd", "out", "1")
    target = {"adapter": "cephfs", "osd_template": f"{STORE_DIRECTORY}/disk{{id}}"}
    result = run_scenario(tmp_path, {"target": target})
    confirm_command(result, tmp_path / "run")
