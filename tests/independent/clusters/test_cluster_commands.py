"""On a cluster, the commands also account for the other machines' faults and for failed runs."""

import subprocess
import threading

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.independent.commands.test_leftover_faults import HOOKS, replicate_files
from tests.support.etcd import requires_etcd
from tests.support.machines import Machines
from tests.support.runs import COMMAND
from tests.support.unobserved import format_test_scenario

pytestmark = [pytest.mark.slow, requires_etcd]

PAUSE = {"faults": [{"at": "1s", "action": "pause", "nodes": [1], "duration": "1s"}]}


class MirroredCluster(Machines):
    """Server `b` copies the files of server `a`, unless the file `paused` exists."""

    def __init__(self, directory):
        super().__init__(directory, roles=[["checker", "server"]] * 2 + [["checker", "client"]])
        self.directory = directory
        (directory / "host.toml").write_text(HOOKS)
        for machine, server in zip(self.settings["machines"], "ab", strict=False):
            machine |= {"servers": [server], "host_config": str(directory / "host.toml")}

    def write_scenario(self, overrides):
        replicas = [str(self.directory / name) for name in ("store", "mirror")]
        defaults = {
            "target": {"servers": ["a", "b"], "replica_directories": replicas},
            "audit": {"final_timeout": "3s"},
            "workload": {"host_count": 1},
        }
        settings = merge_settings(create_posix_settings(replicas[0], "3s"), defaults)
        (path := self.directory / "scenario.toml").write_text(
            format_test_scenario(merge_settings(settings, overrides))
        )
        return path, f"--cluster={self.cluster_file}"

    def run_command(self, *arguments):
        return subprocess.run([*self.hub_prefix, *COMMAND, *arguments], cwd=self.directory)


@pytest.fixture
def cluster(tmp_path):
    for name in ("store", "mirror"):
        (tmp_path / name).mkdir()
    is_stopped = threading.Event()
    with MirroredCluster(tmp_path) as cluster:
        (thread := threading.Thread(target=replicate_files, args=(tmp_path, is_stopped))).start()
        yield cluster
        is_stopped.set()
        thread.join()


def test_cluster_campaign_stops_when_a_fault_was_not_undone(tmp_path, cluster):
    (tmp_path / "broken").touch()
    arguments = cluster.write_scenario(PAUSE)
    result = cluster.run_command("campaign", *arguments, "--seeds=1-2", "--output-directory=all")
    assert (tmp_path / "paused").exists()
    assert not (tmp_path / "all" / "seed-2").exists()
    assert result.returncode == 2
    (tmp_path / "broken").unlink()
    assert cluster.run_command("finish", "all/seed-1").returncode == 3
    assert not (tmp_path / "paused").exists()


def test_cluster_clean_deletes_nothing_while_a_fault_is_not_undone(tmp_path, cluster):
    (tmp_path / "broken").touch()
    result = cluster.run_command("run", *cluster.write_scenario(PAUSE), "--output-directory=run")
    assert result.returncode == 3
    assert cluster.run_command("clean", "run").returncode == 2
    (tmp_path / "broken").unlink()
    assert cluster.run_command("verify", "run").returncode == 0
    assert not (tmp_path / "paused").exists()
    assert cluster.run_command("clean", "run").returncode == 0


def test_cluster_status_keeps_the_failure_of_a_verification(tmp_path, cluster):
    result = cluster.run_command("run", *cluster.write_scenario({}), "--output-directory=run")
    assert result.returncode == 0
    (path,) = tmp_path.glob("store/*/f0")
    intact = path.read_bytes()
    path.write_bytes(bytes(len(intact)))
    assert cluster.run_command("verify", "run").returncode == 1
    path.write_bytes(intact)
    assert cluster.run_command("verify", "run").returncode == 0
    assert cluster.run_command("status", "run").returncode == 1
    assert cluster.run_command("status", cluster.cluster_file).returncode == 1
