"""Runs a test beside a real store, which the script in `examples/` starts in private namespaces."""

import contextlib
import subprocess
import tomllib
from pathlib import Path

from tests.support.namespaces import REPOSITORY, enter_namespaces
from tests.support.store_oracle.oracle import start_oracle

STORE_DIRECTORY = Path("/run/store")
HOST_CONFIG_PATH = STORE_DIRECTORY / "hooks.toml"

_PROGRAMS = {
    "gluster": ["glusterd"],
    "moosefs": ["mfsmaster", "mfschunkserver", "mfsmount"],
    "cephfs": ["ceph-mon", "ceph-mgr", "ceph-osd", "ceph-mds", "ceph-fuse"],
}
STORE_NAMES = list(_PROGRAMS)
SHARDED = {"VOLUME_OPTIONS": "features.shard on features.shard-block-size 4MB"}

_oracle = None  # a process in the namespaces runs one test


def enter_store(request, name, **variables):
    """Like `enter_namespaces`. `variables` are the settings of the store's script."""
    global _oracle
    variables["TMPDIR"] = directory = request.getfixturevalue("tmp_path")
    assignments = [f"{key}={value}" for key, value in variables.items()]
    launcher = ["env", *assignments, REPOSITORY / "examples" / name / "store.sh"]
    if not enter_namespaces(request, "mkfs.xfs", *_PROGRAMS[name], launcher=launcher):
        return False
    request.addfinalizer((stack := contextlib.ExitStack()).close)
    _oracle = stack.enter_context(start_oracle(directory / "calls", STORE_DIRECTORY))
    return True


def confirm_verdict(run_directory):
    """See `StoreOracle.confirm_verdict`. Call it before the test changes the store."""
    return _oracle.confirm_verdict(run_directory)


def confirm_run(run):
    """Wait for the end of a `Run`, and return its confirmed verdict."""
    run.process.wait()
    assert (run.directory / "verdict.json").exists(), run.log_path.read_text()
    return run.wait_for_verdict(confirm_verdict(run.directory)["verdict"])


def confirm_command(result, run_directory):
    """Like `confirm_run`, for the result of `run_command`."""
    assert result.returncode in (0, 1, 3), result.stdout + result.stderr
    verdict = confirm_verdict(run_directory)
    assert result.returncode == {"pass": 0, "fail": 1}.get(verdict["verdict"], 3)
    return verdict


def read_example(store_name, scenario_name="healthy"):
    path = REPOSITORY / "examples" / store_name / f"{scenario_name}.toml"
    return tomllib.loads(path.read_text())


def call_store(*arguments):
    """Call a function of the store's script, and return its output."""
    command = [STORE_DIRECTORY / "bin/store", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
