"""A run that the previous version stopped can be completed by this one."""

import tarfile

import pytest

from tests.support.namespaces import REPOSITORY
from tests.support.runs import Run

pytestmark = pytest.mark.slow

# Commit b78b5ee ran the reference store with scripted files, and got SIGTERM after 2 of 6 s.
ARCHIVE_PATH = REPOSITORY / "tests/stored_runs/stopped-in-load.tar.xz"


def test_resumed_run_passes(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    with Run(tmp_path).start("--resume") as run:
        run.wait_for_verdict("pass")
