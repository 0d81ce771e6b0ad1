"""`stamphunt bundle`: one archive with what a store's developer needs to trace the findings."""

import shutil
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path

from stamphunt.deployment.campaign_status import add_later_results
from stamphunt.deployment.status_query import read_latest_verdict
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError
from stamphunt.model import output_files as names
from stamphunt.model.errors import ConfigurationError
from stamphunt.report.finding_index import read_findings
from stamphunt.report.printable import make_printable
from stamphunt.report.signature_pages import SignaturePages
from stamphunt.report.summary import read_campaign
from stamphunt.report.wall_clock import describe_timed_faults, describe_timed_findings
from stamphunt.runtime.run_directory import (
    find_result_directory,
    has_final_verdict,
    list_failed_verifications,
)

# Only these are packed. An output directory also holds credentials, and gigabytes of data.
_PACKED_NAMES = (
    names.CAMPAIGN_FILE,
    names.SPEC_FILE,
    names.VERDICT_FILE,
    names.FINDINGS_FILE,
    names.FAULTS_FILE,
    names.SAMPLES_FILE,
    names.REPORT_FILE,
    names.REPLAY_FILE,
    names.STORE_DESCRIPTION_FILE,
    names.MINIMAL_FILE,
    names.WAIVER_CHECKS_DIRECTORY,
    names.LOGS_DIRECTORY,
    names.STORE_LOGS_DIRECTORY,
)
_ROOT_NAME = Path("bundle")


def write_bundle(directory: Path, path: Path, host_config: HostConfig) -> list[str]:
    """Pack a run, or the runs of a campaign that did not pass, into `path`. Return warnings."""
    campaign = read_campaign(directory)
    runs = (
        {run.directory: run.verdict != "pass" for run in campaign.all_runs}
        if campaign
        else {"": True}
    )
    if campaign:
        later = add_later_results(campaign, directory)
        runs |= {name: True for name, status in later.items() if status.verdict == "fail"}
    sources = {
        Path(name, path): source
        for name, is_packed in runs.items()
        if is_packed or list_failed_verifications(directory / name)
        for source, path in _map_result_directories(directory / name).items()
    }
    warnings, pages = [], SignaturePages()
    with tempfile.TemporaryDirectory(prefix="stamphunt-") as temporary:
        generated = Path(temporary, _ROOT_NAME)
        for run_path, source in sources.items():
            try:
                _write_texts(source, generated / run_path, str(run_path), pages)
            except ConfigurationError as error:
                if campaign is None:
                    raise
                warnings.append(str(error))
            if (source / names.LOCK_FILE).exists() and not has_final_verdict(source):
                warnings.append(
                    f"the run in {source} has not finished, so it has no {names.REPLAY_FILE}; "
                    "`stamphunt finish` writes that"
                )
        for page_name, lines in pages.render_pages().items():
            _write_lines(generated / "signatures" / page_name, lines)
        if not path.parent.is_dir() or path.is_dir():
            raise ConfigurationError(f"--output = {path}: expected a file in an existing directory")
        if path.is_file() and path.stat().st_size and not tarfile.is_tarfile(path):
            raise ConfigurationError(f"--output = {path}: the file exists, and is not an archive")
        (generated / names.STORE_LOGS_DIRECTORY).mkdir(parents=True)
        try:
            host_config.collect_logs(generated / names.STORE_LOGS_DIRECTORY)
        except FaultError as error:
            warnings.append(f"the store's logs may be incomplete: {error}")
        with tarfile.open(Path(temporary, "archive"), "w:gz", compresslevel=6) as archive:
            archive.add(generated, _ROOT_NAME)
            for run_path, source in ({Path(): directory} | sources).items():
                for name in _PACKED_NAMES:
                    if (source / name).exists():
                        archive.add(source / name, _ROOT_NAME / run_path / name)
        shutil.copyfile(Path(temporary, "archive"), path)
    return warnings


def _map_result_directories(run_directory: Path) -> dict[Path, str]:
    """Return the path in the archive of each result. The current verdict is at the top."""
    paths = {item: item.name for item in list_failed_verifications(run_directory)}
    return {run_directory: "before-verify"} | paths | {find_result_directory(run_directory): ""}


def _write_texts(
    run_directory: Path, output_directory: Path, run_name: str, pages: SignaturePages
) -> None:
    verdict = read_latest_verdict(run_directory)
    findings = sorted(read_findings(run_directory), key=lambda item: item.waiver is not None)
    for finding in findings:
        pages.add_finding(run_name, verdict, finding)
    heading = f"{len(findings):,} of {verdict.finding_count:,} findings were kept in detail."
    lines = [heading, "", *describe_timed_findings(verdict, findings)]
    _write_lines(output_directory / names.FINDINGS_TEXT_FILE, lines)
    _write_lines(output_directory / "faults.txt", describe_timed_faults(verdict, verdict.faults))


def _write_lines(path: Path, lines: Iterable[str]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", encoding="utf-8") as stream:
        stream.writelines(f"{make_printable(line)}\n" for line in lines)
