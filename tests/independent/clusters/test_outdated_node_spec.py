"""A node that has missed the end of a command must use the next command's scenario.

Found by an independent tester (a model).
"""

import os
import shutil
import signal
import subprocess

import pytest

from tests.independent.clusters.test_cluster_commands import MirroredCluster
from tests.support.etcd import requires_etcd
from tests.support.runs import COMMAND, wait_until

pytestmark = [pytest.mark.slow, requires_etcd]


def write_scenario(cluster, mount):
    overrides = {
        "target": {"mounts": [str(mount)], "servers": [], "replica_directories": []},
        "contract": {"compare_replicas": False},
        "audit": {"final_timeout": "60s"},
    }
    return cluster.write_scenario(overrides)


def kill_verification(cluster, empty_mount):
    """The verification cannot end before the SIGKILL, because `empty_mount` has no store."""
    arguments = *write_scenario(cluster, empty_mount), "--continue-from=first"
    command = [*cluster.hub_prefix, *COMMAND, "run", *arguments, "--output-directory=second"]
    log_path = cluster.directory / "second" / "logs" / "coordinator-0.log"
    with subprocess.Popen(command, cwd=cluster.directory, start_new_session=True) as process:
        try:
            wait_until(lambda: log_path.exists() and "step AUDIT" in log_path.read_text())
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_verify_does_not_use_the_mounts_of_a_killed_continuation(tmp_path):
    store, other_mount = tmp_path / "store", tmp_path / "other"
    store.mkdir()
    other_mount.mkdir()
    with MirroredCluster(tmp_path) as cluster:
        arguments = *write_scenario(cluster, store), "--output-directory=first"
        cluster.run_command("run", *arguments).check_returncode()
        kill_verification(cluster, other_mount)
        shutil.copytree(store, other_mount, dirs_exist_ok=True)
        (path,) = store.glob("*/f0")
        path.write_bytes(bytes(path.stat().st_size))
        assert cluster.run_command("verify", "first").returncode == 1
