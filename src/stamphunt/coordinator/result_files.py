"""The coordinator's files in the output directory, on a disk that may become full."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

from msgspec import structs

from stamphunt.findings.verdict import decide_verdict
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import RunEvidence
from stamphunt.model.output_files import (
    EVIDENCE_FILE,
    STATUS_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import ARCHIVE_HAS_GAPS, Verdict
from stamphunt.runtime.run_directory import (
    has_final_verdict,
    read_verdict,
    release_space,
    reserve_space,
    write_json,
)

_WAIT_INTERVAL_SECONDS = 1.0


class ResultFiles:
    def __init__(self, output_directory: Path, is_verify: bool) -> None:
        self.directory = output_directory / VERIFY_DIRECTORY if is_verify else output_directory

    def has_final_verdict(self) -> bool:
        return has_final_verdict(self.directory)

    def reserve_space(self) -> None:
        reserve_space(self.directory)

    def release_space(self) -> None:
        release_space(self.directory)

    def write_status(self, status: Verdict) -> None:
        """A run does not need its status, so it goes on without."""
        with contextlib.suppress(OSError):
            write_json(self.directory / STATUS_FILE, status, durable=False)

    def write_evidence(self, evidence: RunEvidence) -> None:
        write_json(self.directory / EVIDENCE_FILE, evidence)

    def write_verdict(self, verdict: Verdict) -> None:
        """`stamphunt run` itself turns the last status of an unfinished run into its verdict."""
        if verdict.phase == "done":
            write_json(self.directory / VERDICT_FILE, verdict)
        self.write_status(verdict)

    def amend_verdict(self, spec: RunSpec, archive_error: str) -> None:
        """Record in the final verdict whether the history was saved.

        Only saving reads all records again. If some are lost, the run cannot pass after all.
        """
        self.release_space()
        verdict = read_verdict(self.directory)
        if verdict.archive_error == archive_error:
            return
        verdict.archive_error = archive_error
        with contextlib.suppress(OSError):
            if archive_error == ARCHIVE_HAS_GAPS:
                evidence = read_json(self.directory / EVIDENCE_FILE, RunEvidence)
                evidence.checker_failures = sorted({archive_error, *evidence.checker_failures})
                verdict.verdict, verdict.reasons = decide_verdict(spec, evidence)
                self.write_evidence(evidence)
            self.write_verdict(verdict)

    async def show_wait(self, describe_wait: Callable[[], str]) -> None:
        """Keep the progress line current while the run's state cannot be loaded."""
        while True:
            await asyncio.sleep(_WAIT_INTERVAL_SECONDS)
            with contextlib.suppress(ConfigurationError):
                self.write_status(structs.replace(self._read_status(), waiting_for=describe_wait()))

    def add_reason(self, reason: str) -> None:
        status = self._read_status()
        self.write_status(structs.replace(status, reasons=[reason, *status.reasons]))

    def _read_status(self) -> Verdict:
        return read_json(self.directory / STATUS_FILE, Verdict)
