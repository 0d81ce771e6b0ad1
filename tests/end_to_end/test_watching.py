"""What the owner of a running run sees: hooks, metrics and the report so far."""

import json
import sys
import urllib.request
from collections import Counter

from prometheus_client.parser import text_string_to_metric_families

from tests.support.command_line import run_stamphunt
from tests.support.runs import Run, wait_until

HOOKS = """
on_event = 'echo "$STAMPHUNT_EVENT|$STAMPHUNT_VERDICT|$STAMPHUNT_MESSAGE" >>events.txt'
collect_logs = 'cp store.log "$STAMPHUNT_OUTPUT_DIRECTORY"'
"""
# On an overloaded machine, the pause after a report without the finding would last minutes.
WITHOUT_REPORT_PAUSE = """
import sys
from stamphunt.cli.main import main
from stamphunt.deployment import live_report
live_report._PAUSE_FACTOR = 0
del sys.argv[1 : sys.argv.index("run")]
main()
"""


def scrape_coordinator(run):
    host, port = json.loads((run.directory / "run.json").read_text())["endpoints"]["coordinator-0"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{host}:{port + 1}/metrics").read().decode()
    return {
        (sample.name, *sorted(sample.labels.values())): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_owner_learns_of_a_finding_while_the_load_runs(tmp_path):
    (tmp_path / "hooks.toml").write_text(HOOKS)
    (tmp_path / "store.log").write_text("before the rotation")
    events_path = tmp_path / "events.txt"
    arguments = "--bug=torn_write=0.002", "--host-config", tmp_path / "hooks.toml"
    run = Run(tmp_path, [sys.executable, "-c", WITHOUT_REPORT_PAUSE])
    with run.start_scenario({"duration": "1h"}, *arguments):
        wait_until(events_path.exists)
        wait_until(
            lambda: any(path.read_text() for path in run.directory.glob("store-logs/*/store.log"))
        )
        (tmp_path / "store.log").write_text("after the rotation")
        run.wait_for_status(lambda status: status["verdict"] == "fail" and status["sample"])
        metrics = scrape_coordinator(run)
        report_path = run.directory / "report.html"
        wait_until(lambda: report_path.exists() and 'id="incidents"' in report_path.read_text())
        assert "So far, at 0:" in report_path.read_text()
        run_stamphunt("finish", run.directory, exit_code=1)
        run.process.wait()

    assert "So far" not in report_path.read_text()
    assert metrics["stamphunt_phase", "load"] == metrics["stamphunt_verdict", "fail"] == 1
    assert metrics["stamphunt_verdict", "pass"] == 0
    assert metrics["stamphunt_findings_by_kind", "false", "torn_block"] > 0
    assert metrics["stamphunt_findings_by_kind", "false", "missing_file"] == 0
    assert ("stamphunt_latency_seconds", "99", "write") in metrics
    assert min(run.directory.glob("store-logs/*/store.log")).read_text() == "before the rotation"
    *findings, last = [line.split("|") for line in events_path.read_text().splitlines()]
    assert last[:2] == ["verdict", "fail"]
    assert {(event, verdict) for event, verdict, _ in findings} == {("finding", "fail")}
    signatures = Counter(message.partition(":")[0] for *_, message in findings)
    assert max(signatures.values()) == 1
    assert any(signature.startswith("torn_block") for signature in signatures)
