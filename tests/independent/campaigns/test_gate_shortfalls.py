"""A campaign's result must cover every shortfall and failure of its runs."""

import pytest

from tests.independent.campaigns import test_gate_decisions
from tests.independent.campaigns.test_gate_decisions import ADAPTER, CORRUPT, WAIVER
from tests.support.command_line import run_stamphunt
from tests.support.plugins import install_adapters

pytestmark = pytest.mark.slow

run_campaign = test_gate_decisions.run_campaign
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
