"""The package works outside the checkout. Dependencies come from the environment of the tests."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest

from tests.support.command_line import run_stamphunt

pytestmark = pytest.mark.slow

ROOT = Path(__file__).parents[2]


def run_tool(*command, **options):
    subprocess.run(list(map(str, command)), check=True, **options)


def install_package(directory, requirement):
    """Return the installed command, and the files of the package."""
    venv.create(directory, symlinks=True)
    [site_packages] = directory.glob("lib/python*/site-packages")
    (site_packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    options = "--quiet --no-deps --no-index --no-build-isolation --ignore-installed --no-compile"
    pip = (sys.executable, "-m", "pip", "--python", directory / "bin/python")
    run_tool(*pip, "install", *options.split(), requirement)
    package = site_packages / "stamphunt"
    files = (path for path in package.rglob("*") if path.is_file())
    return directory / "bin/stamphunt", {
        str(path.relative_to(package)): path.read_bytes() for path in files
    }


def list_file_modes(directory):
    """Return whether each file is executable."""
    paths = (path for path in directory.rglob("*.*") if "__pycache__" not in path.parts)
    return {path.relative_to(directory): os.access(path, os.X_OK) for path in paths}


def test_wheel_and_git_url_install_a_package_that_runs_the_default_job(tmp_path):
    if not shutil.which("git"):
        pytest.skip("git is not on PATH")
    source = tmp_path / "source"
    for name in ("src", "scenarios", "examples"):
        shutil.copytree(ROOT / name, source / name, ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(ROOT / name, source)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "Source", "--no-gpg-sign"]):
        run_tool("git", *identity, *arguments, cwd=source)
    run_tool(sys.executable, "-m", "build", "--no-isolation", "-o", tmp_path / "dist", source)
    [wheel] = (tmp_path / "dist").glob("*.whl")
    command, wheel_files = install_package(tmp_path / "from-wheel", wheel)
    git_command, git_files = install_package(tmp_path / "from-git", f"git+{source.as_uri()}")
    shutil.rmtree(source)
    assert git_files == wheel_files

    work = tmp_path / "work"
    work.mkdir()
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"}
    options = {"cwd": work, "env": environment}
    run_stamphunt("examples", program=[command], **options)
    assert list_file_modes(work / "examples") == list_file_modes(ROOT / "examples")
    refused = run_stamphunt("examples", program=[command], exit_code=2, **options)
    assert "examples already exists" in refused.stderr
    output = run_stamphunt("run", "--bug", "torn_write", program=[command], exit_code=1, **options)
    [directory] = (work / "stamphunt-runs").iterdir()
    assert "Findings by cause:" in output.stdout
    assert "torn_block" in (directory / "report.html").read_text()

    _, *explain = shlex.split(re.search("^Next: +(.*)", output.stdout, re.MULTILINE)[1])
    assert "May hold: " in run_stamphunt(*explain, program=[command], **options).stdout
    status = run_stamphunt(
        "status", directory, "--json", program=[git_command], exit_code=1, **options
    )
    assert json.loads(status.stdout)["finding_count"] > 0
