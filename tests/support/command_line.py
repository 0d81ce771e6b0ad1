"""Runs the command line as a user does, and checks its exit code."""

import subprocess

from tests.support.runs import COMMAND


def run_stamphunt(*arguments, exit_code=0, program=COMMAND, **options):
    options = {"text": True, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options}
    result = subprocess.run([*map(str, program), *map(str, arguments)], check=False, **options)
    assert result.returncode == exit_code, f"{result.stdout}\n{result.stderr}"
    return result
