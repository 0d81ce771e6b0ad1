"""Build scenario files from dictionaries, and run them."""

import json
import subprocess
import sys
from pathlib import Path

# 4 KiB single-block requests, half of them reads, Zipf 0.99 over shared files.
STANDARD_MIX = {
    "block_size": "4KiB",
    "disk_faults": "emulated",
    "workload": {
        "write_blocks": [1, 1],
        "read_blocks": [1, 1],
        "read_fraction": 0.5,
        "zipf_exponent": 0.99,
    },
}


def merge_settings(base, overrides):
    merged = dict(base)
    for key, value in overrides.items():
        is_table = isinstance(value, dict) and isinstance(merged.get(key), dict)
        merged[key] = merge_settings(merged[key], value) if is_table else value
    return merged


def format_scenario(settings):
    """Return `settings` as TOML, with inline tables."""
    return "".join(f"{key} = {_format_value(value)}\n" for key, value in settings.items())


def _format_value(value):
    if isinstance(value, dict):
        items = (f"{json.dumps(key)} = {_format_value(item)}" for key, item in value.items())
        return "{" + ", ".join(items) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return json.dumps(value)


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def run_scenario(settings, directory: Path, *arguments):
    """Run in `directory`, which must not exist, and return the contents of verdict.json."""
    directory.parent.mkdir(parents=True, exist_ok=True)
    path = directory.with_suffix(".toml")
    path.write_text(format_scenario(settings))
    command = [sys.executable, "-m", "stamphunt", "run", path, "--output-directory", directory]
    result = subprocess.run([*command, *arguments], capture_output=True, text=True)
    if result.returncode not in (0, 1, 3):
        raise RuntimeError(f"{path}: exit code {result.returncode}: {result.stderr[-2000:]}")
    return json.loads((directory / "verdict.json").read_text())
