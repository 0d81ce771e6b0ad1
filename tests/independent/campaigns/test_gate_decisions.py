"""Results of whole campaigns, on a directory store whose defects the scenario selects."""

import errno
import json
import os
from pathlib import Path

import pytest

from benchmarks.support.scenarios import merge_settings
from stamphunt.targets.posix import PosixOptions, PosixTarget
from stamphunt.targets.registry import get_options
from stamphunt.targets.threaded import ThreadedSession
from tests.end_to_end.test_release_cycle import create_posix_settings
from tests.independent.oracle import FIRST_BULK_SESSION
from tests.support.command_line import run_stamphunt
from tests.support.plugins import install_adapters
from tests.support.unobserved import format_test_scenario

ADAPTER = "tests.independent.campaigns.test_gate_decisions:SelectableTarget"
BLOCK_SIZE = 4096
CORRUPT = {"target": {"corrupt_block": 1}}
WAIVER = {"kind": "corrupt_block", "reason": "known"}


class SelectableOptions(PosixOptions, frozen=True, kw_only=True):
    corrupt_block: int = -1  # of f0, in the replies to the load
    becomes_read_only: bool = False  # with the first read-back


class SelectableTarget(PosixTarget):
    options_type = SelectableOptions

    async def open_session(self, client_index, session_id):
        spec = self.context.spec
        client = SelectableClient(get_options(spec.scenario), session_id >= FIRST_BULK_SESSION)
        return ThreadedSession(client, spec.layout)


class SelectableClient:
    def __init__(self, options, is_bulk):
        self._options, self._is_bulk = options, is_bulk
        self._root = Path(options.replica_directories[0])

    def write(self, path, offset, data):
        if self._get_marker(path, "read-only").exists():
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        if not self._is_bulk:
            self._get_marker(path, "loaded").touch()
        with (self._root / path).open("r+b") as stream:
            return os.pwrite(stream.fileno(), data, offset)

    def read_into(self, path, offset, buffer):
        with (self._root / path).open("rb") as stream:
            count = os.preadv(stream.fileno(), [buffer], offset)
        is_read_back = self._is_bulk and self._get_marker(path, "loaded").exists()
        if self._options.becomes_read_only and is_read_back:
            self._get_marker(path, "read-only").touch()
        start = self._options.corrupt_block * BLOCK_SIZE - offset
        if path.endswith("f0") and 0 <= start < count and not self._is_bulk:
            buffer[start : start + BLOCK_SIZE] = b"X" * BLOCK_SIZE
        return count

    def close(self):
        pass

    def _get_marker(self, path, name):
        return self._root.parent / f"{Path(path).parent.name}.{name}"


@pytest.fixture
def run_campaign(tmp_path):
    (store := tmp_path / "store").mkdir()
    environment = install_adapters(tmp_path, selectable=ADAPTER)
    workload = {"write_blocks": [1, 1], "operation_timeout": "3s"}
    overrides = {"target": {"adapter": "selectable"}, "workload": workload}
    defaults = merge_settings(create_posix_settings(store, "2s"), overrides)

    def run_campaign(name, settings, *arguments, exit_code, seeds="1"):
        (path := tmp_path / f"{name}.toml").write_text(
            format_test_scenario(merge_settings(defaults, settings))
        )
        options = ["--json", "--extra-runs=0", f"--seeds={seeds}", f"--output-directory={name}"]
        keywords = {"exit_code": exit_code, "env": environment, "cwd": tmp_path}
        return json.loads(run_stamphunt("campaign", path, *options, *arguments, **keywords).stdout)

    return run_campaign


def test_known_finding_does_not_hide_a_store_that_refuses_all_writes(run_campaign):
    run_campaign("old", CORRUPT, exit_code=1)
    settings = merge_settings(CORRUPT, {"target": {"becomes_read_only": True}})
    run_campaign("new", settings, "--baseline=old", exit_code=3)


def test_gate_does_not_pass_findings_that_may_be_outside_their_waiver(run_campaign):
    # Without replicas, no finding has a fault location.
    settings = {
        "contract": {"compare_replicas": False},
        "waivers": [WAIVER | {"fault_location": "stored_bytes"}],
    }
    run_campaign("old", settings, seeds="1-2", exit_code=0)
    settings["randomize"] = [{"choices": [{}, CORRUPT]}]
    run_campaign("new", settings, "--baseline=old", seeds="1-2", exit_code=3)


def test_second_baseline_accepts_the_defect_that_it_found(run_campaign):
    run_campaign("old", {}, exit_code=0)
    run_campaign("found", CORRUPT, "--baseline=old", exit_code=3)
    run_campaign("new", CORRUPT, "--baseline=old", "--baseline=found", exit_code=0)


def test_waiver_accepts_a_defect_that_the_baseline_lacks(run_campaign):
    run_campaign("old", {}, exit_code=0)
    run_campaign("new", CORRUPT | {"waivers": [WAIVER]}, "--baseline=old", exit_code=0)


def test_finish_of_a_campaign_fails_after_a_failed_verification(tmp_path):
    (store := tmp_path / "store").mkdir()
    (path := tmp_path / "scenario.toml").write_text(
        format_test_scenario(create_posix_settings(store, "1s"))
    )
    directory = tmp_path / "campaign"
    run_stamphunt("campaign", path, "--seeds=1", "--keep-files", "--output-directory", directory)
    with next(store.glob("*/f0")).open("r+b") as stream:
        stream.write(b"XXXX")
    run_stamphunt("verify", directory / "seed-1", exit_code=1)
    run_stamphunt("status", directory, exit_code=1)
    run_stamphunt("finish", directory, exit_code=1)


def test_stopped_baseline_run_does_not_excuse_a_store_that_refuses_all_writes(run_campaign):
    run_campaign("complete", {}, seeds="1-2", exit_code=0)
    run_campaign("stopped", CORRUPT, "--stop-on-fail", seeds="3", exit_code=1)
    settings = {"randomize": [{"choices": [{}, {"target": {"becomes_read_only": True}}]}]}
    baselines = "--baseline=complete", "--baseline=stopped"
    run_campaign("new", settings, *baselines, seeds="1-2", exit_code=3)


def test_gate_refuses_a_baseline_of_another_adapter(tmp_path, run_campaign):
    run_campaign("old", {"duration": "6s"}, exit_code=0)
    arguments = "--baseline=old", "--seeds=1", "--extra-runs=0"
    run_stamphunt("campaign", *arguments, exit_code=2, cwd=tmp_path)


# A campaign's result must cover every shortfall and failure of its runs.
READ_ONLY = {"target": {"becomes_read_only": True}}


def test_known_shortfall_does_not_hide_a_failed_upgrade(tmp_path, run_campaign):
    upgrade = {"faults": [{"at": "0.5s", "action": "command", "name": "upgrade", "duration": "1s"}]}
    settings = {
        "contract": {"compare_replicas": False},  # so no finding has a fault location
        "waivers": [WAIVER | {"fault_location": "stored_bytes"}],
        "randomize": [{"choices": [{}, CORRUPT | upgrade]}],
    }
    (path := tmp_path / "host.toml").write_text('hooks.commands.upgrade = "true"')
    option = f"--host-config={path}"
    run_campaign("old", settings, option, seeds="1-2", exit_code=3)
    path.write_text('hooks.commands.upgrade = "false"')
    run_campaign("new", settings, option, "--baseline=old", seeds="1-2", exit_code=3)


def test_campaign_fails_after_its_resumed_run_has_failed(tmp_path, run_campaign):
    run_campaign("campaign", READ_ONLY, exit_code=3)
    with next(tmp_path.glob("store/*/f0")).open("r+b") as stream:
        stream.write(b"XXXX")
    (plugin_directory := tmp_path / "resume").mkdir()
    environment = install_adapters(plugin_directory, selectable=ADAPTER)
    arguments = "--resume", "--output-directory", tmp_path / "campaign" / "seed-1"
    run_stamphunt("run", *arguments, exit_code=1, env=environment)
    run_stamphunt("status", tmp_path / "campaign", exit_code=1)
