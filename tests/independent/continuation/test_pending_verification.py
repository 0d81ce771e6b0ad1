"""Damage that appears after a run rules out `pass` for `verify` and for a continuation."""

import errno
import subprocess

import pytest

from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.audit.test_probe_file_gaps import (
    DATA_FILE_INDEX,
    PROBE_FILE_INDEX,
    SmallStore,
)
from tests.independent.stores.base import create_error
from tests.independent.stores.protocol import BLOCK_SIZE, SERVERS
from tests.support.runs import COMMAND

pytestmark = pytest.mark.slow

FAIL_EXIT_CODE, PENDING_EXIT_CODE = 1, 3


class RepairingStore(SmallStore):
    """A client's read repairs every copy of its file. One server's directory can be absent."""

    absent_server = None

    def get_copy_size(self, server, name):
        if server == self.absent_server:
            raise create_error(errno.ENODEV, name)
        return super().get_copy_size(server, name)

    def read(self, path, offset, length):
        self.store_bytes(path, 0, self.load_bytes(path, 0, self.sizes[path]))
        return super().read(path, offset, length)


def assert_exit_code(run, expected, *arguments):
    command = [*COMMAND, *arguments]
    result = subprocess.run(command, env=run.environment, capture_output=True, text=True)
    assert result.returncode == expected, result.stdout + result.stderr


@pytest.mark.parametrize("file_index", [DATA_FILE_INDEX, PROBE_FILE_INDEX])
def test_pending_verification_leaves_a_corrupt_copy_for_the_next_one(tmp_path, file_index):
    store = RepairingStore()
    with start_run(tmp_path, store) as run:
        run.wait_for_verdict("pass")
        store.corrupt_copy(file_index)
        store.absent_server = SERVERS[1]
        assert_exit_code(run, PENDING_EXIT_CODE, "verify", run.directory)
        store.absent_server = None
        assert_exit_code(run, FAIL_EXIT_CODE, "verify", run.directory)


@pytest.mark.parametrize("block", [0, 1, 50])
def test_continuation_reports_a_corrupt_copy_of_the_probe_file(tmp_path, block):
    store = RepairingStore()
    with start_run(tmp_path, store) as run:
        run.wait_for_verdict("pass")
        extent = store.get_extent(PROBE_FILE_INDEX, 0)
        store.copies[store.placement[extent][2]][extent][block * BLOCK_SIZE + 100] ^= 1
        (scenario_path,) = tmp_path.glob("*.toml")
        options = "--continue-from", run.directory, "--output-directory", tmp_path / "second"
        assert_exit_code(run, FAIL_EXIT_CODE, "run", scenario_path, *options)
