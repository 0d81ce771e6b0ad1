"""Stores the later decisions of a run beside its first verdict, which they never replace."""

from pathlib import Path

from msgspec import json, structs
from xxhash import xxh3_64_hexdigest

from stamphunt.model.output_files import WAIVER_CHECKS_DIRECTORY
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.model.waiver_check import WaiverCheck
from stamphunt.runtime.disk import sync_directory
from stamphunt.runtime.run_directory import write_json


def save_waiver_check(run_directory: Path, check: WaiverCheck) -> None:
    """A repetition with the same waivers and result keeps the first record. Raises OSError."""
    name = xxh3_64_hexdigest(json.encode(structs.replace(check, unix_seconds=0.0)))
    if not (path := run_directory / WAIVER_CHECKS_DIRECTORY / f"{name}.json").exists():
        path.parent.mkdir(exist_ok=True)
        sync_directory(run_directory)
        write_json(path, check)


def describe_waiver_checks(run_directory: Path) -> list[str]:
    """Return one line for each decision, those that passed first, and then the latest first."""
    paths = (run_directory / WAIVER_CHECKS_DIRECTORY).glob("[!.]*.json")
    checks = [read_json(path, WaiverCheck) for path in paths]
    checks.sort(key=lambda item: (item.verdict != "pass", -item.unix_seconds))
    return [check.describe_decision() for check in checks]


def add_waiver_checks(run_directory: Path, verdict: Verdict) -> Verdict:
    """Return `verdict` as reports show it: the run's later decisions are its first warnings."""
    warnings = [*describe_waiver_checks(run_directory), *verdict.warnings]
    return structs.replace(verdict, warnings=warnings)
