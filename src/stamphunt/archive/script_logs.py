"""The saved logs of scripted files, in `history/scripts-N/`: saving, judging and explaining."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from stamphunt.archive.saved_shard import HISTORY_DIRECTORY
from stamphunt.archive.service import ArchiveError
from stamphunt.findings.ledger import FindingLedger
from stamphunt.findings.scripted_files import build_file_finding
from stamphunt.findings.waivers import WaiverState
from stamphunt.journal.archive import Archive, write_archive
from stamphunt.journal.client import HistoryLostError, JournalClient
from stamphunt.judge.files.bounds import get_final_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.description import describe_legal_states, list_step_records
from stamphunt.judge.files.entries import FaultSpans, LogMessage, ScriptEntry, ScriptOutcome
from stamphunt.judge.files.identity import ScriptPath
from stamphunt.judge.files.log import FrameDecoder
from stamphunt.judge.files.observations import (
    UNKNOWN_FAULTS,
    assume_outage,
    is_suspect,
    judge_observations,
)
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import Finding, FindingKind
from stamphunt.model.run import RunSpec
from stamphunt.model.scripted_files import ScriptExplanation


def _get_log_directory(run_directory: Path, shard: int) -> Path:
    return run_directory / HISTORY_DIRECTORY / f"scripts-{shard}"


async def save_script_log(
    journal: JournalClient, shard: int, end_position: int, run_directory: Path
) -> None:
    directory = _get_log_directory(run_directory, shard)
    try:
        await write_archive(journal, shard, end_position, directory)
    except OSError as error:
        raise ArchiveError(f"cannot write {directory}: {error.strerror}") from error


def _is_reported(ledger: FindingLedger, finding: Finding) -> bool:
    """The run knew the replicas and the faults, which decide the kind and the waiver."""
    pair, kinds = (np.array([finding.address]), np.array([finding.content])), [finding.kind]
    kinds += [FindingKind.LOST_WRITE] * (finding.kind == FindingKind.STALE_READ)
    return not all(ledger.select_new(kind, *pair, min(WaiverState), 0).all() for kind in kinds)


class SavedScriptLogs:
    def __init__(self, run_directory: Path, spec: RunSpec) -> None:
        self._run_directory = run_directory
        self._spec = spec
        self.gaps: dict[int, str] = {}  # by shard, as far as the logs have been read

    def judge_logs(self, ledger: FindingLedger) -> None:
        """Add the findings of all observations. A load's faults follow its entries in each log."""
        for shard in self._spec.layout.script_shards:
            suspects, spans = [], {}
            for message in self.read_log(shard):
                if isinstance(message, FaultSpans):
                    spans[message.continuation_index] = message
                else:
                    entries = message.entries + message.detached_entries
                    suspects += [item for item in entries if is_suspect(self._spec, item)]
            for entry in suspects:
                faults = spans.get(entry.continuation_index, UNKNOWN_FAULTS)
                if entry.observations[0].needs_audit_faults:  # a note has the run's decision
                    faults = assume_outage(faults)
                for illegal in judge_observations(self._spec, entry, faults):
                    finding = build_file_finding(self._spec.layout, entry, illegal, "read")
                    if not _is_reported(ledger, finding):
                        ledger.add_finding(finding)

    def explain_file(self, path: ScriptPath) -> ScriptExplanation:
        search = ScriptSearch(self._spec, path)
        for shard in self._spec.layout.script_shards:
            search.scan_messages(self.read_log(shard))
        return search.build_explanation(self.gaps.values())

    def read_log(self, shard: int) -> Iterator[LogMessage]:
        directory, decoder = _get_log_directory(self._run_directory, shard), FrameDecoder(0)
        try:
            archive = Archive(directory)
        except ConfigurationError as error:
            self.gaps[shard] = str(error)
            return
        is_damaged = False
        while decoder.next_position < archive.end_position:
            try:
                yield from decoder.decode_records(archive.read(decoder.next_position))
            except HistoryLostError as error:
                decoder, is_damaged = FrameDecoder(error.resume_position), True
        if is_damaged or decoder.skipped_count:
            self.gaps[shard] = f"records in {directory} are lost or damaged"


class ScriptSearch:
    """Finds the newest entry of one script, in a saved log or in the journal."""

    def __init__(self, spec: RunSpec, path: ScriptPath) -> None:
        self._spec = spec
        self._path = path
        self._entries: list[ScriptEntry] = []
        self._spans: dict[int, FaultSpans] = {}

    def scan_messages(self, messages: Iterable[LogMessage]) -> None:
        for message in messages:
            if isinstance(message, FaultSpans):
                self._spans[message.continuation_index] = message
            elif message.writer == self._path.writer:
                number = self._path.number
                self._entries += [
                    item for item in message.entries if item.script_id.number == number
                ]

    def build_explanation(self, gaps: Iterable[str] = ()) -> ScriptExplanation:
        spec, name = self._spec, self._path.name
        entry = max(
            self._entries,
            key=lambda item: (item.outcome is not ScriptOutcome.RUNNING, item.completed_count),
            default=None,
        )
        if entry is None:
            raise ConfigurationError("; ".join([f"the history has no script with {name!r}", *gaps]))
        content = ScriptContent(spec.layout.run_id, entry.script_id)
        spans = self._spans.get(entry.continuation_index, FaultSpans())
        contract = spec.get_script_contract(entry.continuation_index)
        bounds = get_final_bounds(content.script, entry, contract, spans)
        return ScriptExplanation(
            file=entry.script_id.get_path(spec.layout, name),
            host=f"client host {entry.client_index % spec.scenario.workload.host_count}",
            outcome=entry.outcome.value,
            error=entry.error,
            legal_states=describe_legal_states(content, bounds, name),
            steps=list_step_records(content, entry),
        )
