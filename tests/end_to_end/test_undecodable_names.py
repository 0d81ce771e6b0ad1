"""A name that is not UTF-8 reaches the history, and is judged."""

import os

from tests.support.runs import Run, run_command, wait_until
from tests.support.unobserved import format_test_scenario


def test_listed_name_that_is_not_utf8_is_a_finding(tmp_path):
    (store := tmp_path / "store").mkdir()
    settings = {
        "duration": "10min",
        "target": {"adapter": "posix", "mounts": [str(store)], "replica_directories": [str(store)]},
        "contract": {"heal_window": "1s"},
        "workload": {
            "client_count": 2,
            "file_count": 2,
            "file_size": "64KiB",
            "block_writes_per_second": 50,
            "operation_timeout": "30s",
            "files": {},
        },
    }
    (path := tmp_path / "scenario.toml").write_text(format_test_scenario(settings))
    with Run(tmp_path).start(path) as run:
        directory = wait_until(lambda: next(store.glob("*/s*-0"), None))
        (directory / os.fsdecode(b"7.\xe1")).touch()
        run.wait_for_load_seconds(2)
        run_command("finish", run.directory)
        run.wait_for_verdict("fail")
    findings = {(store / item["file"], item["kind"]) for item in run.read_findings()}
    assert findings == {(directory / "7.\\udce1", "unexpected_file")}
    assert run_command("check", run.directory).returncode == 1
