"""Whole runs with scripted files, on the reference store and on a plain directory."""

import json
import shutil

import pytest

from benchmarks.scripted_files import get_script_key
from benchmarks.support.scenarios import read_json_lines
from stamphunt.filestore.tree.messages import ORPHAN_SUFFIX
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS
from tests.support.runs import ENDLESS_LOAD, Run, list_effective_faults, run_command
from tests.support.unobserved import format_test_scenario
from tests.support.verdicts import create_fault

FILES = {"block_writes_per_second": 200, "files": {"steps_per_second": 600}}
SERVER_FAULTS = [
    create_fault("server", "kill", [0], "2s", "2s"),
    create_fault("server", "power_loss", [1], "5s", "2s"),
    create_fault("server", "kill", [2], "8s", "3s"),
]
REFERENCE = {
    "duration": "10s",
    "target": {"server_count": 3},
    "workload": FILES,
    "faults": SERVER_FAULTS,
}
# A script's later steps erase most damage, so the faults begin once many scripts have ended.
# No step may time out, because that leaves both its old and its new state legal.
BUG_SETTINGS = REFERENCE | {
    "duration": "18s",
    "workload": FILES | {"operation_timeout": "30s"},
    "faults": [
        create_fault("server", "kill", [0], "8s", "2s"),
        create_fault("server", "power_loss", [1], "12s", "2s"),
        create_fault("server", "kill", [2], "16s", "4s"),
    ],
}

MIN_INJECTION_COUNT = 10  # a stalled machine runs so few steps that a bug may hardly strike
# These bugs damage one replica, and the store's own heals may repair all that they did.
REPLICA_STATES = {
    "lost_rename": lambda _: None,
    "lost_truncation": lambda path: path.stat().st_size,
}


def check_stored_damage(run, get_state):
    """Require a finding for each script whose replicas differ in a name, or in `get_state`.

    Return whether one has no unknown step. After such a step, either state may be the legal one.
    """
    trees = [
        {
            (str(path.relative_to(root)), get_state(path))
            for path in root.glob("*/s*/**/*")
            if path.is_file() and not path.name.endswith(ORPHAN_SUFFIX)
        }
        for root in run.directory.glob("nodes/server-*/files")
    ]
    assert len(trees) == 3 and all(trees)
    damaged = {get_script_key(path) for path, _ in set.union(*trees) - set.intersection(*trees)}
    steps = {get_script_key(item["file"]): item["script"]["steps"] for item in run.read_findings()}
    assert damaged <= steps.keys()
    return any(all(step["outcome"] == "acknowledged" for step in steps[key]) for key in damaged)


def check_run(directory):
    return json.loads(run_command("check", directory, "--json").stdout)


def start_posix_run(directory, store, files, *arguments):
    directory.mkdir()
    settings = {
        "duration": "3s",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s", "metadata_cache_window": "0s", "atomic_append": True},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "64KiB",
            "block_writes_per_second": 50,
            "operation_timeout": "30s",
            **({} if files is None else {"files": files}),
        },
    }
    (path := directory / "scenario.toml").write_text(format_test_scenario(settings))
    return Run(directory).start(path, *arguments)


@pytest.mark.parametrize(
    ("bug", "expected_kinds"),
    [
        ("size_before_data", {"stale_read"}),
        ("lost_truncation", {"wrong_size"}),
        ("resurrected_file", {"unexpected_file"}),
        ("lost_rename", {"missing_file", "missing_replica"}),
        ("stale_merge", {"stale_read", "lost_write"}),
    ],
)
def test_bug_is_found_only_in_the_files_that_it_hit(tmp_path, bug, expected_kinds):
    for attempt in range(4):
        (directory := tmp_path / str(attempt)).mkdir()
        with Run(directory).start_scenario(BUG_SETTINGS, "--bug", bug) as run:
            run.process.wait()
        findings = run.read_findings()
        paths = [item["file"] for item in run.read_injections()]
        assert {get_script_key(item["file"]) for item in findings} <= set(
            map(get_script_key, paths)
        )
        # A resurrected file brings its directory back, and a directory has no replicas.
        expected = [
            item
            for item in findings
            if item["kind"] in expected_kinds
            and not any(path.startswith(f"{item['file']}/") for path in paths)
        ]
        if bug in REPLICA_STATES:
            must_be_found = check_stored_damage(run, REPLICA_STATES[bug])
        else:
            must_be_found = bug != "resurrected_file" or len(paths) >= MIN_INJECTION_COUNT
        if expected or must_be_found:
            break
    verdict = run.wait_for_verdict("fail")
    finding = expected[0]
    assert len(finding["replicas"]) == 3
    if "stale_read" in expected_kinds:
        assert finding["expected_stamps"] and finding["script"]["length"]
        assert finding["found_bytes"] not in ("", finding["script"]["expected_bytes"])
    explanation = run_command("explain", run.directory, finding["file"], finding["block"]).stdout
    assert "May hold" in explanation
    # A finding from a running script also lists steps that may never have been issued.
    actions = [s["action"] for s in finding["script"]["steps"] if s["outcome"] == "acknowledged"]
    assert actions and all(action in explanation for action in actions)
    assert 'class="script-steps"' in (run.directory / "report.html").read_text()
    assert check_run(run.directory)["finding_count"] == verdict["finding_count"]


def test_correct_store_passes_while_the_checker_is_killed_too(tmp_path):
    faults = [
        *SERVER_FAULTS[:2],
        create_fault("server", "fill_disk", [0, 1, 2], "8s", "1s"),
        create_fault("client", "kill", [0], "2.5s", "0.5s"),
        create_fault("checker", "kill", [0], "3s", "2s"),
        create_fault("coordinator", "kill", [0], "5.5s", "1s"),
    ]
    with Run(tmp_path).start_scenario(REFERENCE | ENDLESS_LOAD | {"faults": faults}) as run:
        run.wait_for_load_seconds(11)
        run.wait_for_status(list_effective_faults)
        explanation = run_command("explain", run.directory, "s1-0/0.a", 0)
        load_seconds = run.read_status()["timings"]["load_seconds"]
        run.kill()
        run.start("--resume").wait_for_load_seconds(load_seconds + 4)
        run.wait_for_status(lambda status: status["counts"]["file_steps_acknowledged"] > 1000)
        verdict = run.finish_load().wait_for_verdict("pass")
    assert "create 0.a" in explanation.stdout, explanation.stderr
    counts = verdict["counts"]
    assert counts["file_steps_acknowledged"] > 1000 and counts["file_steps_failed"]
    assert verdict["coverage"]["file_operations"] == list(ALL_FILE_OPERATIONS)
    assert check_run(run.directory)["verdict"] == "pass"
    next(run.directory.glob("history/scripts-*/*.chunk")).unlink()
    assert check_run(run.directory)["verdict"] == "inconclusive"


def test_continued_runs_and_verify_audit_the_files_of_earlier_runs(tmp_path):
    (store := tmp_path / "store").mkdir()
    files = {"steps_per_second": 500, "operations": ["append", "unlink"]}
    arguments, verdicts = [], []
    for name, settings in (("first", None), ("second", files), ("third", None)):
        with start_posix_run(tmp_path / name, store, settings, *arguments) as run:
            verdicts.append(run.wait_for_verdict("pass"))
        arguments = ["--continue-from", run.directory]
    assert "scripted files tested these operations: append, unlink" in verdicts[1]["reasons"]
    audited_counts = [item["counts"]["file_scripts_audited"] for item in verdicts]
    assert audited_counts[0] == 0 < audited_counts[1] == audited_counts[2]
    assert verdicts[2]["counts"]["file_steps_acknowledged"] == 0

    paths = [path for path in sorted(store.glob("*/s*/*.a")) if path.stat().st_size > 1024]
    longer, corrupt, misdirected, missing = paths[:4]
    (directory,) = store.iterdir()
    prefixes = sorted(path.name.removesuffix("0") for path in directory.glob("s*-0"))
    names = (directory / f"{prefix}{n // 8}/{n}.a" for n in range(16) for prefix in prefixes)
    returned = next(path for path in names if not path.exists())
    longer.write_bytes(longer.read_bytes() + b"\0")
    corrupt.write_bytes(b"?" + corrupt.read_bytes()[1:])
    misdirected.write_bytes((directory / "f0").read_bytes()[:512] + misdirected.read_bytes()[512:])
    shutil.move(missing, returned)
    assert run_command("verify", run.directory).returncode == 1
    findings = read_json_lines(run.directory / "verify/findings.jsonl")
    assert {store / item["file"]: item["kind"] for item in findings} == {
        longer: "wrong_size",
        corrupt: "corrupt_block",
        misdirected: "misdirected_block",
        missing: "missing_file",
        returned: "unexpected_file",
    }
    assert run_command("clean", run.directory).returncode == 0
    assert list(store.iterdir()) == []


def test_adapter_without_file_operations_passes_unless_they_are_listed(tmp_path):
    path = tmp_path / "scenario.toml"
    for files, exit_code in (({}, 0), ({"operations": ["append"]}, 2)):
        workload = {"client_count": 2, "file_count": 2, "file_size": "1MiB", "files": files}
        settings = {"duration": "2s", "target": {"adapter": "memory"}, "workload": FILES | workload}
        path.write_text(format_test_scenario(settings))
        result = run_command("run", path, "--output-directory", tmp_path / str(exit_code))
        assert result.returncode == exit_code, result.stdout + result.stderr
        assert "supports no file operation" in result.stdout + result.stderr


@pytest.mark.parametrize(
    "files", [{"operations": ["mmap"]}, {"operations": []}, {"steps_per_second": 0}]
)
def test_invalid_settings_are_refused(tmp_path, files):
    with start_posix_run(tmp_path / "run", tmp_path, files) as run:
        assert run.process.wait() == 2
    assert f"workload.files.{next(iter(files))}" in run.log_path.read_text()
