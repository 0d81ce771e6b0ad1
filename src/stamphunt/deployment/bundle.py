"""`stamphunt bundle`: one archive with what a store's developer needs to trace the findings."""

import shutil
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path

from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError
from stamphunt.model import output_files as names
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import Finding
from stamphunt.report.finding_index import read_json_lines
from stamphunt.report.printable import make_printable
from stamphunt.report.summary import read_campaign
from stamphunt.report.wall_clock import describe_timed_faults, describe_timed_findings
from stamphunt.runtime.run_directory import read_verdict

# Only these are packed. An output directory also holds credentials, and gigabytes of data.
_PACKED_NAMES = (
    names.CAMPAIGN_FILE,
    names.SPEC_FILE,
    names.VERDICT_FILE,
    names.FINDINGS_FILE,
    names.SAMPLES_FILE,
    names.REPORT_FILE,
    names.REPLAY_FILE,
    names.LOGS_DIRECTORY,
)
_ROOT_NAME = Path("bundle")


def write_bundle(directory: Path, path: Path, host_config: HostConfig) -> list[str]:
    """Pack a run, or the runs of a campaign that did not pass, into `path`. Return warnings."""
    campaign = read_campaign(directory)
    run_names = (
        [run.directory for run in campaign.runs if run.verdict != "pass"] if campaign else [""]
    )
    warnings = []
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as temporary:
        generated = Path(temporary, _ROOT_NAME)
        for name in run_names:
            try:
                _write_texts(directory / name, generated / name)
            except ConfigurationError as error:
                if campaign is None:
                    raise
                warnings.append(str(error))
        if not path.parent.is_dir() or path.is_dir():
            raise ConfigurationError(f"--output = {path}: expected a file in an existing directory")
        (generated / "store-logs").mkdir(parents=True)
        try:
            host_config.collect_logs(generated / "store-logs")
        except FaultError as error:
            warnings.append(f"the store's logs may be incomplete: {error}")
        with tarfile.open(Path(temporary, "archive"), "w:gz", compresslevel=6) as archive:
            archive.add(generated, _ROOT_NAME)
            for name in dict.fromkeys(["", *run_names]):
                for packed in (Path(name, packed_name) for packed_name in _PACKED_NAMES):
                    if (directory / packed).exists():
                        archive.add(directory / packed, _ROOT_NAME / packed)
        shutil.copyfile(Path(temporary, "archive"), path)
    return warnings


def _write_texts(run_directory: Path, output_directory: Path) -> None:
    verdict = read_verdict(run_directory)
    findings = (item for _, item in read_json_lines(run_directory / names.FINDINGS_FILE, Finding))
    output_directory.mkdir(parents=True, exist_ok=True)
    _write_lines(output_directory / "findings.txt", describe_timed_findings(verdict, findings))
    _write_lines(output_directory / "faults.txt", describe_timed_faults(verdict, verdict.faults))


def _write_lines(path: Path, lines: Iterable[str]) -> None:
    with path.open("w", encoding="utf-8") as stream:
        stream.writelines(f"{make_printable(line)}\n" for line in lines)
