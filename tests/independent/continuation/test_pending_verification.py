"""Damage that appears after a run rules out `pass` for `verify` and for a continuation."""

import errno
import json
import shutil
import subprocess
import tomllib
from copy import deepcopy

import pytest

from stamphunt.model.layout import split_address
from stamphunt.model.output_files import OWNER_TOKENS_FILE
from stamphunt.runtime.run_directory import read_spec
from stamphunt.targets.owner_blocks import list_owner_addresses
from tests.independent.audit.test_late_store_changes import start_run
from tests.independent.audit.test_probe_file_gaps import (
    DATA_FILE_INDEX,
    PROBE_FILE_INDEX,
    SmallStore,
)
from tests.independent.stores.base import create_error
from tests.independent.stores.protocol import BLOCK_SIZE, SERVERS
from tests.support.runs import COMMAND
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

FAIL_EXIT_CODE, REFUSAL_EXIT_CODE, PENDING_EXIT_CODE = 1, 2, 3


class RepairingStore(SmallStore):
    """A client's read repairs every copy of its file. One server's directory can be absent."""

    absent_server = None
    unreadable_blocks = ()  # (path, offset)

    def get_copy_size(self, server, name):
        if server == self.absent_server:
            raise create_error(errno.ENODEV, name)
        return super().get_copy_size(server, name)

    def read(self, path, offset, length):
        if (path, offset) in self.unreadable_blocks:
            raise create_error(errno.EIO, path)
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


def replace_with_copy(directory):
    copy = shutil.copytree(directory, directory.with_name("copy"))
    shutil.rmtree(directory)
    return copy


@pytest.mark.parametrize("is_corrupt", [True, False])
@pytest.mark.parametrize("follow_up", ["verify", "continue", "changed_contract"])
def test_findings_of_a_refused_verification_count_once_the_owner_record_is_readable(
    tmp_path, follow_up, is_corrupt
):
    store = RepairingStore()
    with start_run(tmp_path, store) as run:
        run.wait_for_verdict("pass")
        copy = replace_with_copy(run.directory)
        if is_corrupt:
            store.corrupt_copy(DATA_FILE_INDEX)
        layout = read_spec(copy).layout
        store.unreadable_blocks = [
            (layout.get_path(layout.file_count), split_address(address)[1] * BLOCK_SIZE)
            for address in list_owner_addresses(layout)
        ]
        assert_exit_code(run, REFUSAL_EXIT_CODE, "verify", copy)
        assert_exit_code(run, 0, "status", copy)  # the findings may be another directory's writes
        store.unreadable_blocks = ()
        (scenario_path,) = tmp_path.glob("*.toml")
        options = "--continue-from", copy, "--output-directory", tmp_path / "second"
        command = ("verify", copy) if follow_up == "verify" else ("run", scenario_path, *options)
        if follow_up == "changed_contract":
            settings = tomllib.loads(scenario_path.read_text())
            settings.setdefault("contract", {})["heal_window"] = "4s"
            scenario_path.write_text(format_test_scenario(settings))
            if is_corrupt:
                assert_exit_code(run, REFUSAL_EXIT_CODE, *command)
                command = "verify", copy
        assert_exit_code(run, FAIL_EXIT_CODE * is_corrupt, *command)


def test_copy_that_needs_moved_is_refused_before_a_read_repairs_the_store(tmp_path):
    store = RepairingStore()
    with start_run(tmp_path, store) as run:
        run.wait_for_verdict("pass")
        copy = replace_with_copy(run.directory)
        tokens = json.loads((path := copy / OWNER_TOKENS_FILE).read_text())
        path.write_text(json.dumps(tokens | {"is_released": False}))  # as after `pending`
        store.corrupt_copy(DATA_FILE_INDEX)
        copies = deepcopy(store.copies)
        (scenario_path,) = tmp_path.glob("*.toml")
        options = "--continue-from", copy, "--output-directory", tmp_path / "second"
        for command in ("verify", copy), ("run", scenario_path, *options):
            assert_exit_code(run, REFUSAL_EXIT_CODE, *command)
        assert store.copies == copies
        assert_exit_code(run, FAIL_EXIT_CODE, "run", scenario_path, *options, "--moved")
