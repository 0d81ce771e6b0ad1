"""A cluster's coordinator process: gets the lease, restores the result files, and coordinates.

The candidate beside the output directory takes the lease whenever it starts. The others are
standbys on the history nodes. A candidate whose term has ended exits, and its agent restarts it.
"""

import asyncio
import contextlib
import logging
import os
from typing import NoReturn

from stamphunt.coordinator.coordinator import Coordinator
from stamphunt.coordinator.fault_log import ClockSampler
from stamphunt.coordinator.publisher import shorten_lists
from stamphunt.coordinator.recorded_findings import read_recorded_status
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.shared_files import LOG_FILES, SharedFiles
from stamphunt.coordinator.shared_status import load_shared_status, share_status
from stamphunt.coordinator.startup import wait_for_metadata
from stamphunt.deployment.announcement import end_announced_run, is_run_announced
from stamphunt.deployment.machine import MachineRun, get_run_prefix, open_etcd
from stamphunt.metadata.etcd import EtcdStore
from stamphunt.metadata.store import TermEndedError
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.exit_codes import EXIT_RESTART
from stamphunt.model.output_files import EVIDENCE_FILE, FINDINGS_FILE, VERDICT_FILE
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.election import LEASE_KEY, Claim, LeaseCandidate, renew_lease
from stamphunt.runtime.tasks import gather_results

logger = logging.getLogger(__name__)

_DOWNLOAD_INTERVAL_SECONDS = 60.0
_LAST_UPLOAD_TIMEOUT_SECONDS = 10.0
_MAX_STANDBY_FAILURES = 20


class CandidateProcess:
    def __init__(self, run: MachineRun, context: NodeContext) -> None:
        assert run.cluster is not None
        if context.index:
            context.machine_directory /= f"results-{run.spec.continuation_index}"
            context.machine_directory.mkdir(exist_ok=True)
        self._run = run
        self._context = context
        self._prefix = get_run_prefix(run.spec)
        self._cluster_store = open_etcd(run.cluster)
        self._renewal_store = open_etcd(run.cluster)
        self._candidate = LeaseCandidate(run.spec, context.metadata, context.index)
        self._files = ResultFiles(context.machine_directory, run.is_verify)
        self._shared_files = SharedFiles(run.spec, context.metadata, context.machine_directory)

    async def run(self) -> None:
        await (self._run_standby() if self._context.index else self._run_primary())

    async def _run_primary(self) -> None:
        claims = []

        async def claim_lease() -> None:
            if await self._is_announced():  # otherwise a standby has ended the run meanwhile
                claims.append(await self._candidate.preempt_lease(self._run.session))

        if await wait_for_metadata(self._context, self._files, claim_lease) and claims:
            await self._hold_lease(claims[0])

    async def _run_standby(self) -> None:
        downloads = asyncio.create_task(self._download_logs())
        sampling = asyncio.create_task(
            self._context.get_singleton(ClockSampler).sample_as_standby()
        )
        claim = await self._candidate.wait_for_lease()
        downloads.cancel()
        sampling.cancel()
        if await self._is_announced():
            await self._hold_lease(claim)
        await asyncio.Event().wait()  # until its node reads that the run has ended

    async def _download_logs(self) -> NoReturn:
        """Keep the download of a takeover short, however long the run is."""
        while True:
            await asyncio.sleep(_DOWNLOAD_INTERVAL_SECONDS)
            with contextlib.suppress(OSError):
                await self._shared_files.download_files(lambda name: name in LOG_FILES)

    async def _is_announced(self) -> bool:
        return await is_run_announced(self._cluster_store, self._run.spec, self._run.is_verify)

    async def _hold_lease(self, claim: Claim) -> None:
        context = self._context
        logger.info("coordinating in term %d", claim.term)
        assert isinstance(context.metadata, EtcdStore)
        context.network.term = claim.term
        context.metadata.set_fence(LEASE_KEY, claim.lease_version)
        for store in self._cluster_store, self._renewal_store:
            store.set_fence(self._prefix + LEASE_KEY, claim.lease_version)
        # In a thread, because a step that blocks the event loop would block each successor too.
        renewal = asyncio.to_thread(asyncio.run, renew_lease(self._renewal_store, self._prefix))
        work = self._coordinate_as_standby(claim) if context.index else self._coordinate(claim)
        tasks = map(asyncio.ensure_future, (renewal, self._cluster_store.run_compactions(), work))
        done, _ = await asyncio.wait(list(tasks), return_when=asyncio.FIRST_COMPLETED)
        try:
            await gather_results(done)
        except TermEndedError as error:  # no crash: the successor has recorded its takeover
            logger.info("term %d has ended: %s", claim.term, error)
            os._exit(EXIT_RESTART)

    async def _coordinate(self, claim: Claim) -> None:
        context, shared_files = self._context, None if self._run.is_verify else self._shared_files
        if shared_files and not await wait_for_metadata(context, self._files, self._restore_files):
            return
        await Coordinator(context, self._run.is_verify, shared_files, claim, claim.session).run()
        if shared_files and self._files.has_final_verdict():  # with its `archive_error`
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LAST_UPLOAD_TIMEOUT_SECONDS):
                    await shared_files.upload_files([EVIDENCE_FILE, VERDICT_FILE])

    async def _restore_files(self) -> None:
        if is_standby := self._context.index > 0:  # `run --resume` may have withdrawn it
            (self._files.directory / VERDICT_FILE).unlink(missing_ok=True)
        await self._shared_files.download_files(
            lambda name: name != FINDINGS_FILE if is_standby else name in LOG_FILES
        )
        recorded = read_recorded_status(self._files.directory, self._run.spec)
        status = await load_shared_status(self._context.metadata)
        if status and (is_standby or status.finding_count > recorded.finding_count):
            self._files.write_status(status)

    async def _coordinate_as_standby(self, claim: Claim) -> None:
        """Also end the run, which `stamphunt run` does for the first candidate."""
        context = self._context
        try:
            await self._coordinate(claim)
        except TermEndedError:
            raise
        except Exception as error:
            logger.exception("the coordinator failed")
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            if isinstance(error, ConfigurationError):
                self._files.add_reason(str(error))
            elif (count := await self._count_failure(claim)) >= _MAX_STANDBY_FAILURES:
                self._files.add_reason(f"{context.name} crashed {count} times, last with {error!r}")
            else:
                raise
        status = read_recorded_status(self._files.directory, self._run.spec)
        await share_status(context.metadata, shorten_lists(status))
        await end_announced_run(self._cluster_store, self._run.spec, is_verify=False)

    async def _count_failure(self, claim: Claim) -> int:
        key = f"coordinator/failures/{claim.session.hex()}"
        stored = StoredValue(self._context.metadata, key, int)
        await stored.save_value(count := await stored.load_value() + 1)
        return count
