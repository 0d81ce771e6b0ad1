"""A waiver's `max_count` limits only that waiver, and only one run's findings."""

import pytest

from benchmarks.support.scenarios import merge_settings
from tests.end_to_end.test_release_cycle import create_posix_settings, create_run
from tests.independent.campaigns.test_gate_decisions import ADAPTER, WAIVER
from tests.support.command_line import run_stamphunt
from tests.support.plugins import install_adapters
from tests.support.unobserved import format_test_scenario

pytestmark = pytest.mark.slow

SETTINGS = {
    "duration": "2s",
    "target": {"bugs": {"stale_replica": 0.1}},
    "contract": {"heal_window": "2s"},
}
LOST_WRITE_WAIVER = {"kind": "lost_write", "reason": "an unproven stale read"}


def create_settings(*limits):
    waivers = [{"kind": "stale_read", "reason": "known", **item} for item in limits]
    return SETTINGS | {"waivers": [*waivers, LOST_WRITE_WAIVER]}


def test_exceeded_waiver_leaves_its_findings_to_the_next_one(tmp_path):
    settings = create_settings({"max_count": 1}, {"max_count": 1_000_000})
    with create_run(tmp_path, "first").start_scenario(settings) as run:
        assert run.wait_for_verdict("pass")["waived_finding_count"] > 1


def test_continuation_counts_only_its_own_findings(tmp_path):
    (store := tmp_path / "store").mkdir()
    environment = install_adapters(tmp_path, selectable=ADAPTER)
    target = {"adapter": "selectable"}
    overrides = {"target": target, "waivers": [WAIVER | {"max_count": 1}]}
    settings = merge_settings(create_posix_settings(store, "2s"), overrides)
    settings["workload"]["write_blocks"] = [1, 1]
    arguments = []
    for block in (1, 2):
        settings["target"]["corrupt_block"] = block
        (path := tmp_path / f"{block}.toml").write_text(format_test_scenario(settings))
        directory = path.with_suffix("")
        run_stamphunt("run", path, "--output-directory", directory, *arguments, env=environment)
        arguments = ["--continue-from", directory]
