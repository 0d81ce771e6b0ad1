"""Runs a test beside a real store, which the script in `examples/` starts in private namespaces."""

import subprocess
import tomllib
from pathlib import Path

from tests.support.namespaces import REPOSITORY, enter_namespaces

STORE_DIRECTORY = Path("/run/store")
HOST_CONFIG_PATH = STORE_DIRECTORY / "hooks.toml"

_PROGRAMS = {
    "gluster": ["glusterd"],
    "moosefs": ["mfsmaster", "mfschunkserver", "mfsmount"],
    "cephfs": ["ceph-mon", "ceph-mgr", "ceph-osd", "ceph-mds", "ceph-fuse"],
}
STORE_NAMES = list(_PROGRAMS)
SHARDED = {"VOLUME_OPTIONS": "features.shard on features.shard-block-size 4MB"}


def enter_store(request, name, **variables):
    """Like `enter_namespaces`. `variables` are the settings of the store's script."""
    variables["TMPDIR"] = request.getfixturevalue("tmp_path")
    assignments = [f"{key}={value}" for key, value in variables.items()]
    launcher = ["env", *assignments, REPOSITORY / "examples" / name / "store.sh"]
    return enter_namespaces(request, "mkfs.xfs", *_PROGRAMS[name], launcher=launcher)


def read_example(store_name, scenario_name="healthy"):
    path = REPOSITORY / "examples" / store_name / f"{scenario_name}.toml"
    return tomllib.loads(path.read_text())


def call_store(*arguments):
    """Call a function of the store's script, and return its output."""
    command = [STORE_DIRECTORY / "bin/store", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
