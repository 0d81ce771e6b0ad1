"""Follows a cluster's run from any machine, and makes its output directory from etcd."""

import asyncio
import contextlib
import shlex
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from stamphunt.archive.saved_shard import remove_staged_shards
from stamphunt.archive.saving import HistorySaver
from stamphunt.archive.script_logs import save_script_log
from stamphunt.archive.service import ArchiveError
from stamphunt.audit.files.auditor import load_judged_position
from stamphunt.coordinator.finish_request import request_finish
from stamphunt.coordinator.phases import get_outage_timeout
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.shared_files import RESULT_FILES, SharedFiles
from stamphunt.coordinator.shared_status import load_shared_status
from stamphunt.deployment.announcement import run_requests
from stamphunt.deployment.cluster_file import Cluster
from stamphunt.deployment.machine import MachineRun, get_run_prefix, open_etcd
from stamphunt.deployment.owner_record import adopt_stored_token
from stamphunt.deployment.ownership import record_ownership
from stamphunt.deployment.queries import locate_announced_run, read_run_status
from stamphunt.deployment.stopped_run import mark_as_stopped
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import (
    CLUSTER_LINK,
    FINDINGS_FILE,
    SAMPLES_FILE,
    STATUS_FILE,
    VERDICT_FILE,
    VERIFY_DIRECTORY,
)
from stamphunt.model.run import RunSpec
from stamphunt.model.verdict import ARCHIVE_HAS_GAPS, Verdict
from stamphunt.report.files import write_reports
from stamphunt.runtime import run_directory as files
from stamphunt.runtime.disk import Disk

_POLL_INTERVAL_SECONDS = 1.0
_DOWNLOAD_TIMEOUT_SECONDS = 3600.0


def attach_run(
    cluster_file: Path, output_directory: Path, on_status: Callable[[Verdict], None]
) -> Verdict:
    """The new directory owns the run's files in the store until another one changes them."""
    directory = output_directory.absolute()
    run = replace(locate_announced_run(cluster_file)[0], directory=directory)
    status, _ = read_run_status(run)
    files.create_run_directory(directory)

    def record_status(status: Verdict) -> None:
        ResultFiles(directory, is_verify=False).write_status(status)
        on_status(status)

    with files.lock_run_directory(directory):
        record_ownership(directory)
        files.write_spec(directory, run.spec)
        files.write_json(directory / STATUS_FILE, status)
        (directory / CLUSTER_LINK).symlink_to(cluster_file.absolute())
        adopt_stored_token(directory, run.spec, run.cluster)
        status = _follow_run(run, record_status)
        adopt_stored_token(directory, run.spec, run.cluster)
        download_results(run)
        if not files.has_final_verdict(directory):
            files.write_json(directory / VERDICT_FILE, mark_as_stopped(status))
        write_reports(directory)
        if status.verdict == "fail" != files.read_verdict(directory).verdict:
            (directory / VERIFY_DIRECTORY).mkdir(exist_ok=True)  # only `verify` changes it later
            files.write_json(directory / VERIFY_DIRECTORY / VERDICT_FILE, status)
    return files.read_verdict(files.find_result_directory(directory))


def finish_announced_run(cluster_file: Path, on_status: Callable[[Verdict], None]) -> Verdict:
    """End the load of a cluster's running run, and return its verdict."""
    run, is_running = locate_announced_run(cluster_file)
    assert run.cluster is not None
    if is_running:
        send_finish_request(run.cluster, run.spec)
    if (status := _follow_run(run, on_status)).phase != "done" and not is_running:
        raise ConfigurationError(
            "the cluster's last run has stopped; name its output directory, or make one with "
            f"`stamphunt attach {shlex.quote(str(cluster_file))}`"
        )
    return status


def send_finish_request(cluster: Cluster, spec: RunSpec) -> None:
    with closing(open_etcd(cluster, get_run_prefix(spec))) as store:
        run_requests(cluster, lambda: request_finish(store, spec))


def download_results(run: MachineRun) -> None:
    """Bring the output directory up to date, with the history if the run has its verdict."""
    assert run.cluster is not None
    result_files = ResultFiles(run.directory, is_verify=False)
    with closing(open_etcd(run.cluster, get_run_prefix(run.spec))) as store:
        shared_files = SharedFiles(run.spec, store, run.directory)
        if status := run_requests(run.cluster, lambda: load_shared_status(store)):
            result_files.write_status(status)
        run_requests(
            run.cluster,
            lambda: shared_files.download_files(lambda name: name in RESULT_FILES),
            _DOWNLOAD_TIMEOUT_SECONDS,
        )
    for name in FINDINGS_FILE, SAMPLES_FILE:
        (run.directory / name).touch()
    if result_files.has_final_verdict() and run.spec.scenario.checker.copy_history:
        try:
            archive_error = "" if asyncio.run(_copy_history(run)) else ARCHIVE_HAS_GAPS
        except ArchiveError as error:
            archive_error = f"the history was not copied: {error}. `stamphunt finish` tries again"
        remove_staged_shards(run.directory)
        result_files.amend_verdict(run.spec, archive_error)


def _follow_run(run: MachineRun, on_status: Callable[[Verdict], None]) -> Verdict:
    """Return the status of the ended run. An outage of etcd only delays it."""
    status, is_running = read_run_status(run)
    while is_running:
        on_status(status)
        time.sleep(_POLL_INTERVAL_SECONDS)
        try:
            status, is_running = read_run_status(run)
        except ConfigurationError as error:
            status = structs.replace(status, sample=None, waiting_for=str(error))
    on_status(status)
    return status


async def _copy_history(run: MachineRun) -> bool:
    """Return False if any record is lost. Raises ArchiveError."""
    context = run.create_context("query-0", Disk(run.directory), None)
    journal = JournalClient(context)
    saver = HistorySaver(context, HistoryClient(context, journal), run.directory)

    async def copy_logs() -> bool:
        for shard in run.spec.layout.script_shards:
            position = await load_judged_position(context.metadata, shard)
            await save_script_log(journal, shard, position, run.directory)
        return await saver.save_history()

    task, timeout, byte_count = asyncio.create_task(copy_logs()), get_outage_timeout(run.spec), -1
    try:
        while byte_count != (byte_count := saver.count_bytes()):
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(asyncio.shield(task), timeout)
        raise ArchiveError(f"the history nodes made no progress for {timeout:.0f} s")
    finally:
        task.cancel()
        journal.close()
        context.network.close()
