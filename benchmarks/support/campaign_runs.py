"""A run that is stopped at its first finding."""

import json
import shutil
import subprocess
import sys
import time

_POLL_SECONDS = 0.25


def run_until_finding(environment, directory, *arguments):
    """Start a new run in `directory`. Return its first status with a finding, or its verdict."""
    shutil.rmtree(directory, ignore_errors=True)
    log_path, status_path = directory.with_suffix(".log"), directory / "status.json"
    command = [sys.executable, "-m", "stamphunt", "run", "--output-directory", directory]
    with (
        log_path.open("wb") as log,
        subprocess.Popen([*command, *arguments], env=environment, stdout=log, stderr=log) as run,
    ):
        while run.poll() is None:
            time.sleep(_POLL_SECONDS)
            status = json.loads(status_path.read_text()) if status_path.exists() else {}
            if status.get("finding_count"):
                run.terminate()
                return status
    if not (verdict_path := directory / "verdict.json").exists():
        raise RuntimeError(log_path.read_text()[-1000:])
    return json.loads(verdict_path.read_text())
