"""Installs the example of `docs/adapters.md`, exactly as the page shows it."""

import os
import re
import subprocess
import sys

from tests.support.namespaces import REPOSITORY


def install_example_adapter(directory, appended_code=""):
    """Write the page's files to `directory`, and return an environment that has the adapter."""
    page = (REPOSITORY / "docs/adapters.md").read_text()
    for name, text in re.findall(r'^```\w+ title="(.+?)"\n(.*?)^```', page, re.M | re.S):
        text += appended_code if name == "mirror_adapter.py" else ""
        (directory / name).write_text(text.replace("/tmp/mirror", f"{directory}/mirror"))
    options = ["--no-index", "--no-deps", "--no-build-isolation", "--target", directory / "site"]
    subprocess.run([sys.executable, "-m", "pip", "install", "-q", *options, directory], check=True)
    return {**os.environ, "PYTHONPATH": str(directory / "site")}
