"""What `check --waivers` records, and which inputs it refuses."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from stamphunt.model.findings import FindingKind
from tests.support.command_line import run_stamphunt

STORED_RUN = Path(__file__).parents[1] / "stored_runs" / "history-2"
REASON = "<b>ticket 7</b>"
WAIVERS = "".join(f'[[waivers]]\nkind = "{kind}"\nreason = "{REASON}"\n' for kind in FindingKind)
DECISION = "`stamphunt check --waivers` decided this run again"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(STORED_RUN, tmp_path / "run")


def check_with_waivers(directory, text, *options, exit_code=2):
    (path := directory.parent / "waivers.toml").write_text(text)
    return run_stamphunt("check", directory, "--waivers", path, *options, exit_code=exit_code)


@pytest.mark.slow
def test_every_report_shows_the_decision_beside_the_first_verdict(directory, tmp_path):
    """The stored run failed in an earlier release, which then skipped its last checks."""
    first_verdict = (directory / "verdict.json").read_bytes()
    for text in WAIVERS, f'duration = "1h"\n{WAIVERS}':
        result = check_with_waivers(directory, text, "--json", exit_code=3)
    decision = json.loads(result.stdout)
    assert {group["waiver"] for group in decision["finding_groups"]} == {REASON}
    assert any("skipped checks" in reason for reason in decision["reasons"])
    assert (directory / "verdict.json").read_bytes() == first_verdict
    (record,) = (directory / "waiver-checks").iterdir()

    for name in "report.html", "junit.xml":
        text = (directory / name).read_text()
        assert (DECISION in text, "ticket 7" in text, REASON in text) == (True, True, False)
    for arguments in ["status"], ["status", "--json"], ["check"]:
        assert DECISION in run_stamphunt(*arguments, directory, exit_code=1).stdout, arguments
    assert DECISION in run_stamphunt("compare", directory, directory).stdout
    run_stamphunt("bundle", directory, "--output", tmp_path / "a.tar.gz")
    with tarfile.open(tmp_path / "a.tar.gz") as archive:
        assert f"bundle/waiver-checks/{record.name}" in archive.getnames()


@pytest.mark.parametrize(
    ("text", "options", "expected"),
    [
        ('[[waiver]]\nkind = "stale_read"\nreason = "a"', [], "waiver"),
        ('[[waivers]]\nkind = "stale_read"\nreason = " "', [], "waivers[0].reason"),
        (WAIVERS, ["--consistency=regular"], "not allowed with"),
    ],
    ids=["key", "reason", "consistency"],
)
def test_invalid_request_records_nothing(directory, text, options, expected):
    result = check_with_waivers(directory, text, *options)
    assert expected in result.stderr
    assert not (directory / "waiver-checks").exists()


def test_history_file_has_no_waivers(directory):
    result = check_with_waivers(directory / "findings.jsonl", WAIVERS)
    assert "needs a run's output directory" in result.stderr


@pytest.mark.slow
def test_decision_that_cannot_be_recorded_is_not_printed(directory):
    (directory / "waiver-checks").touch()
    result = check_with_waivers(directory, WAIVERS)
    assert result.stdout == ""
    assert "must record its decision" in result.stderr
