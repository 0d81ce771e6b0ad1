"""`run --resume` repeats the last steps of a run whose final audit or closing probes gave up."""

from functools import partial
from pathlib import Path

from msgspec import structs

from stamphunt.deployment.commands import resume_run
from stamphunt.deployment.continuation import check_history_is_current
from stamphunt.deployment.execution import StatusCallback
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.evidence import RunEvidence
from stamphunt.model.output_files import EVIDENCE_FILE, METADATA_FILE, VERDICT_FILE
from stamphunt.model.stored_json import read_json
from stamphunt.model.verdict import Verdict
from stamphunt.runtime import run_directory as files


def retry_run(
    directory: Path,
    *,
    cluster_file: Path | None,
    host_config: Path | None,
    on_status: StatusCallback,
    is_detached: bool = False,
) -> Verdict:
    directory = directory.absolute()
    spec = files.read_spec(directory)
    has_node_data = len(spec.machine_names) > 1 or (directory / METADATA_FILE).exists()
    resume = partial(
        resume_run,
        directory,
        cluster_file=cluster_file,
        host_config=host_config,
        on_status=on_status,
        is_detached=is_detached,
    )
    if not (has_node_data and _has_unfinished_closing_steps(directory)):
        return resume()
    check_history_is_current(directory, spec)
    with files.lock_run_directory(directory):
        final = files.read_verdict(directory)
        stopped = structs.replace(final, phase="final_audit")
        files.write_json(directory / VERDICT_FILE, stopped)
    try:
        return resume()
    except ConfigurationError:
        with files.lock_run_directory(directory):
            if files.read_verdict(directory) == stopped:  # it was refused before it began
                files.write_json(directory / VERDICT_FILE, final)
        raise


def _has_unfinished_closing_steps(directory: Path) -> bool:
    """A failed store is left as it is, so that its damage can be inspected."""
    if not (files.has_final_verdict(directory) and (directory / EVIDENCE_FILE).exists()):
        return False
    if files.read_verdict(files.find_result_directory(directory)).verdict == "fail":
        return False
    evidence = read_json(directory / EVIDENCE_FILE, RunEvidence)
    if evidence.history is None or evidence.history.gaps:
        return False
    is_audited = evidence.audit is not None and not evidence.audit.pending_reasons
    return not is_audited or evidence.probes is None or bool(evidence.probes.failures)
