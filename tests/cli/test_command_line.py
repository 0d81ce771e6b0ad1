"""Commands that need no running nodes."""

import json
import os
import subprocess
import sys

import pytest

from stamphunt.cli.scenarios import list_shipped_scenarios, resolve_scenario
from stamphunt.filestore.bugs import DEFAULT_PROBABILITIES
from tests.support.command_line import run_stamphunt
from tests.support.reports import HOSTILE_TEXT, make_layout, make_verdict, write_run

STALE_READ = [
    {"type": "invoke", "f": "write", "process": 7, "file": "größe", "block": 12, "value": 41},
    {"type": "ok", "f": "write", "process": 7, "file": "größe", "block": 12, "value": 41},
    {"type": "invoke", "f": "read", "process": 9, "file": "größe", "block": 12, "value": None},
    {"type": "ok", "f": "read", "process": 9, "file": "größe", "block": 12, "value": 0},
]


def run_main(setup, *arguments, exit_code=0):
    """Run the entry point after the statements in `setup`."""
    source = f"import sys\n{setup}\nfrom stamphunt.cli.main import main\nmain()"
    return run_stamphunt(*arguments, program=[sys.executable, "-c", source], exit_code=exit_code)


def block_imports(*modules):
    return f"sys.modules.update(dict.fromkeys({modules!r}))"


def test_help_imports_no_third_party_package():
    result = run_main(block_imports("msgspec", "numpy", "rich", "jinja2"), "--help")
    for command in ("run", "node", "status", "explain", "verify", "fault", "export", "check"):
        assert f"\n    {command} " in result.stdout


def test_status_imports_no_large_package(tmp_path):
    write_run(tmp_path, make_layout(), make_verdict())
    result = run_main(block_imports("numpy", "rich", "jinja2"), "status", tmp_path)
    assert "Verdict: pass" in result.stdout


def test_version_is_printed():
    assert run_stamphunt("--version").stdout.startswith("stamphunt 0.")


@pytest.mark.parametrize(
    "statement",
    [
        "raise RuntimeError",
        "raise BrokenPipeError",
        "sys.exit(0)",
        "sys.exit(1)",
        "import ctypes; ctypes.CDLL(None).exit(1)",
    ],
)
def test_crash_exits_with_4(statement):
    setup = (
        f"from stamphunt.cli import status\ndef crash(_): {statement}\nstatus.show_status = crash"
    )
    assert run_main(setup, "status", ".", exit_code=4).stdout == ""


def test_import_error_exits_with_4():
    assert "msgspec" in run_main(block_imports("msgspec"), "status", ".", exit_code=4).stderr


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("", "COMMAND"),
        ("runn", "invalid choice"),
        ("run --seed x", "--seed"),
        ("run quik", "did you mean 'quick'?"),
        ("run .", "Is a directory"),
        ("run --bug lost_hael", "did you mean 'lost_heal'?"),
        ("run --bug lost_heal=2", "--bug lost_heal = 2: expected float <= 1.0"),
        ("run --bug lost_heal=nan", "finite"),
        ("run gluster --bug lost_heal", "needs the reference store"),
        ("run --duration 5x", '--duration = "5x"'),
        ("run randomized --duration 1s", "leaves out every server fault"),
        ("run --resume", "--output-directory"),
        ("status missing", "missing"),
        ("explain missing f0 0", "missing"),
        ("verify missing", "missing"),
        ("fault missing begin server-0", "missing"),
        ("export missing", "missing"),
        ("check missing", "missing"),
        ("decode missing", "missing"),
        ("node missing a", "missing"),
        ("launch missing", "missing"),
        ("credentials missing", "missing"),
        ("scenario nighly", "did you mean 'nightly'?"),
    ],
)
def test_usage_error_exits_with_2_and_writes_nothing(tmp_path, arguments, expected):
    result = run_stamphunt(*arguments.split(), exit_code=2, cwd=tmp_path)
    assert expected in result.stderr
    assert "Traceback" not in result.stderr
    assert result.stdout == ""
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("outcome", "exit_code"), [("pass", 0), ("fail", 1), ("pending", 3), ("inconclusive", 3)]
)
def test_status_exits_with_its_verdict_also_on_a_closed_pipe(tmp_path, outcome, exit_code):
    write_run(tmp_path, make_layout(), make_verdict(verdict=outcome))
    result = run_stamphunt("status", tmp_path, "--json", exit_code=exit_code)
    assert json.loads(result.stdout)["verdict"] == outcome
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open(write_end, "wb") as pipe:
        assert run_stamphunt("status", tmp_path, exit_code=exit_code, stdout=pipe).stderr == ""


def test_result_that_cannot_be_written_is_an_internal_error(tmp_path):
    write_run(tmp_path, make_layout(), make_verdict())
    with open("/dev/full", "wb") as full:
        stderr = run_stamphunt("status", tmp_path, exit_code=4, stdout=full).stderr
    assert stderr.startswith("error: cannot write a file: No space")


def test_control_characters_are_escaped(tmp_path):
    write_run(tmp_path, make_layout(), make_verdict(reasons=[HOSTILE_TEXT]))
    environment = {**os.environ, "PYTHONIOENCODING": "ascii"}
    assert r"[bold red]\x1b[2J" in run_stamphunt("status", tmp_path, env=environment).stdout


@pytest.mark.parametrize("name", list_shipped_scenarios())
def test_printed_scenario_is_valid(tmp_path, name):
    with (tmp_path / "copy.toml").open("w") as stream:
        run_stamphunt("scenario", name, stdout=stream, stderr=subprocess.DEVNULL)
    result = json.loads(run_stamphunt("validate", tmp_path / "copy.toml", "--json").stdout)
    assert result["estimates"]["fault_count"] > 0
    assert result["estimates"]["seconds_on_cluster"] > result["scenario"]["duration"]


def test_full_scale_has_the_stated_size():
    workload = resolve_scenario("full-scale").workload
    assert workload.file_count * workload.file_size == 2 << 50
    assert workload.file_count * workload.file_size * workload.prefill_fraction > 2e15
    result = json.loads(run_stamphunt("validate", "full-scale", "--json").stdout)
    audit = result["estimates"]["audit_on_cluster"]
    assert audit["scan_seconds"] < 600 < audit["prefill_seconds"] < audit["verification_seconds"]
    assert "5,184,000,000" in run_stamphunt("validate", "full-scale").stdout


def test_options_override_the_scenario(capsys):
    bugs = ["lost_heal", "bit_rot=1e-3"]
    scenario = resolve_scenario("nightly", seed=0, duration="8m", bugs=bugs)
    assert (scenario.seed, scenario.duration) == (0, 480)
    assert scenario.target.options["bugs"] == {
        "lost_heal": DEFAULT_PROBABILITIES["lost_heal"],
        "bit_rot": 0.001,
    }
    assert [fault.role for fault in scenario.faults] == ["checker"]
    assert "leaves out 2 of the scenario's 3 faults" in capsys.readouterr().err


def test_check_prints_the_finding_with_its_lines(tmp_path):
    path = tmp_path / "history.jsonl"
    path.write_text("".join(json.dumps(event) + "\n" for event in STALE_READ))
    text = run_stamphunt("check", path, exit_code=1).stdout
    assert "lost_write in größe, block 12, at line 4" in text
    assert "Expected  41" in text
    result = json.loads(run_stamphunt("check", path, "--json", exit_code=1).stdout)
    assert (result["verdict"], len(result["findings"])) == ("fail", 1)
