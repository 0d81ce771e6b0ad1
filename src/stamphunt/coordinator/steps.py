"""The I/O of each step and each activity. `phases.py` decides when they run, and for how long."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Coroutine
from functools import partial
from typing import Any

from stamphunt.archive.saving import HistorySaver
from stamphunt.archive.service import ArchiveError
from stamphunt.audit.timeouts import MAX_FAULT_RESTARTS
from stamphunt.coordinator.accounting import count_journaled_outcomes
from stamphunt.coordinator.closing_progress import ClosingProgress
from stamphunt.coordinator.components import Components
from stamphunt.coordinator.evidence import EvidenceCollector
from stamphunt.coordinator.final_reads import FinalReads
from stamphunt.coordinator.late_outcomes import LateOutcomeAudit
from stamphunt.coordinator.load import LoadDriver
from stamphunt.coordinator.lost_hosts import is_host_loss_undecided
from stamphunt.coordinator.phases import Activity, PhaseMachine, Step, StepProgress
from stamphunt.coordinator.probe_file_audit import ProbeFileAudit
from stamphunt.coordinator.probes import ClosingProbes, add_neighbors
from stamphunt.coordinator.publisher import Publisher
from stamphunt.coordinator.startup import compare_journal_with_archive
from stamphunt.coordinator.unfenced_writes import UnfencedWrites
from stamphunt.coordinator.waived_faults import record_healed_positions
from stamphunt.findings.probe_file import build_probe_file_finding
from stamphunt.findings.table import AuditStage
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.output_files import VERIFY_NOTES_DIRECTORY
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.verdict import ARCHIVE_HAS_GAPS, RunPhase
from stamphunt.report.verdict_text import join_limited
from stamphunt.runtime.tasks import gather_results
from stamphunt.targets.registry import list_store_services
from stamphunt.transport.method import ConnectError, Method, RpcError
from stamphunt.workload.prefill.control import run_prefill

_LATE_WRITE_WAIT = "the end of late_write_window, and another audit"
_POLL_INTERVAL_SECONDS = 0.02
_MAX_LISTED_CAUSES = 5
_SHUTDOWN_TIMEOUT_SECONDS = 60.0


@contextlib.asynccontextmanager
async def run_in_background(*coroutines: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Run `coroutines` for the length of the block. An exception in one of them ends the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


class StepRunner:
    def __init__(
        self,
        components: Components,
        machine: PhaseMachine,
        evidence: EvidenceCollector,
        publisher: Publisher,
        is_store_settled: bool,
        session: bytes,
    ) -> None:
        """`is_store_settled` says that a heal window has passed since the last write."""
        self._is_store_settled = is_store_settled
        self._components = components
        self._context = components.context
        self._machine = machine
        self._evidence = evidence
        self._publisher = publisher
        self._probes = ClosingProbes(self._context, components.timeline, self._record_killed_probe)
        self._final_reads = FinalReads(components, self._probes)
        self._late_outcomes = LateOutcomeAudit(
            self._context, components.history, components.auditor
        )
        self._unfenced_writes = UnfencedWrites(components)
        self._probe_file_audit = ProbeFileAudit(self._context, components.timeline)
        service_monitor = components.watchdog.service_monitor
        components.auditor.is_checker_unavailable = service_monitor.is_restarting_timeouts
        self._probe_file_audit.is_checker_unavailable = components.auditor.is_checker_unavailable
        self._closing = ClosingProgress(components, machine.state, session)
        self._audit_started = asyncio.Event()
        self._audit_ended = asyncio.Event()
        self._audit_wait = ""  # what the step JUDGE or JUDGE_PROBES waits for, besides the judges
        self._saver = HistorySaver(
            self._context, components.history, self._context.machine_directory
        )
        self._load: LoadDriver  # from the step GET_PLACEMENT on

    async def run_step(self, step: Step) -> DrainEvidence | None:
        components = self._components
        match step:
            case Step.CONTACT_MACHINES:
                await components.monitor.wait_for_machines()
            case Step.CONTACT_JUDGES:
                async with run_in_background(components.monitor.watch_startup()):
                    await self._wait_for_judges_to_listen()
            case Step.CHECK_JOURNAL:
                await compare_journal_with_archive(self._context, components.journal)
            case Step.CREATE_FILES:
                async with run_in_background(components.monitor.watch_startup()):
                    wrong_contents = await components.target.prepare()
                if self._context.spec.continuation_index:
                    directory = self._context.machine_directory / VERIFY_NOTES_DIRECTORY
                    await components.collector.import_notes(directory)
                if wrong_contents:
                    build_finding = partial(build_probe_file_finding, self._context.spec)
                    await components.collector.report(list(map(build_finding, wrong_contents)), [])
            case Step.PREFILL:
                await components.watchdog.reader.load_baselines()
                async with run_in_background(self._inject_faults("prefill")):
                    await run_prefill(
                        self._context,
                        components.history,
                        self._publisher.set_prefill_fraction,
                        components.timeline,
                    )
            case Step.GET_PLACEMENT:
                placement = await components.target.get_placement()
                self._load = LoadDriver(components, self._machine.state, placement)
            case Step.CONNECT_CLIENTS:
                await components.heal_accounts.begin_period()
                async with run_in_background(components.monitor.watch_startup()):
                    await self._load.wait_for_clients()
            case Step.LOAD:
                components.injector.set_verification(await components.auditor.plan_verification())
                verification = components.auditor.verify_files(self._get_load_seconds)
                async with run_in_background(self._inject_faults("load"), verification):
                    await self._load.apply_load()
            case Step.END_LOAD_FAULTS | Step.END_AUDIT_FAULTS:
                await components.injector.wait_until_idle()
            case Step.DRAIN:
                components.auditor.killed_call_deadline = math.inf  # unknown until CLOSE_WRITERS
                return await self._load.drain_hosts()
            case Step.CLOSE_WRITERS:
                await self._unfenced_writes.record_killed_writers()
                await self._update_killed_call_deadline()
                await components.monitor.stop_clients()
                await components.reaper.settle_writers()
                await self._unfenced_writes.record_close_times()
                await components.files.finish_judging()
                if (drain := self._machine.state.drain) and drain.lost_hosts:
                    await self._late_outcomes.record_start()
            case Step.HEAL:
                await self._audit_started.wait()
                while (audit := components.auditor.get_progress()).is_waiting_for_heal_window:
                    await asyncio.sleep(
                        min(max(audit.seconds_left or 0, _POLL_INTERVAL_SECONDS), 1)
                    )
            case Step.AUDIT:
                async with run_in_background(self._inject_faults("final_audit")):
                    await self._audit_ended.wait()
                self._evidence.record_audit()
                if not self._closing.is_restored:
                    await components.files.audit_files()
                if self._evidence.is_audited() and components.files.is_audited():
                    await self._closing.record_audit()
                if self._machine.job == "run":
                    await self._record_complete_audit()
            case Step.JUDGE | Step.JUDGE_PROBES:
                await components.heal_accounts.end_period()
                await components.auditor.flush_violations()
                await components.files.judge_late_entries()
                await self._judge_last_records()
                if step == Step.JUDGE_PROBES or self._machine.job == "verify":
                    await self._finish_audit()
                if step == Step.JUDGE_PROBES:
                    await components.fault_log.flush()
            case Step.PROBE:
                await self._probe_store()
            case Step.AUDIT_PROBES:
                await self._audit_probed_blocks()
            case Step.WRITE_VERDICT:
                await self._publisher.write_verdict()
            case Step.ARCHIVE:
                await gather_results([self._save_history(), self._shut_down_store()])
        return None

    async def run_activity(self, activity: Activity) -> None:
        components = self._components
        match activity:
            case Activity.WATCHDOG:
                comparisons = components.files.journal_comparisons()
                async with run_in_background(components.heal_accounts.run(), comparisons):
                    await components.watchdog.run()
            case Activity.FAULTS_AND_FINDINGS:
                positions = record_healed_positions(components.timeline, components.history)
                samples = components.reply_times.sample_clocks()
                async with run_in_background(components.collector.run(), positions, samples):
                    await components.injector.run()
            case Activity.FAULT_LOG:
                await components.fault_log.run()
            case Activity.LOAD_CONTROL:
                await self._load.run()
            case Activity.RECHECKS:
                await components.auditor.follow_heals()
            case Activity.LATE_WRITERS:
                await components.reaper.close_late_writers()
            case Activity.FINAL_AUDIT:
                probed = self._probes.unaudited_addresses
                is_settled = self._is_store_settled and not await probed.load_value()
                await self._update_killed_call_deadline()
                components.collector.audit_stage = AuditStage.FINAL_AUDIT
                is_restored = await self._closing.restore_audit()
                self._audit_started.set()
                if not is_restored:
                    await components.auditor.run_final(is_settled)
                self._audit_ended.set()

    def get_progress(self, step: Step) -> StepProgress:
        components, timeline = self._components, self._components.timeline
        finding_count = components.collector.ledger.count
        match step:
            case Step.CONTACT_MACHINES:
                return _list_causes(components.monitor.describe_unreachable())
            case Step.PREFILL:
                return StepProgress(marker=self._publisher.prefill_fraction)
            case Step.LOAD:
                return StepProgress(marker=timeline.get_time())
            case Step.END_LOAD_FAULTS | Step.END_AUDIT_FAULTS:
                events = timeline.get_open_events()
                return _list_causes([f"{event.action} on {event.node}" for event in events])
            case Step.DRAIN if self._load.is_waiting_for_store:
                return StepProgress(marker=timeline.get_time())
            case Step.DRAIN:
                hosts = sorted(self._load.undrained_hosts.items())
                return _list_causes([f"client host {host}: {cause}" for host, cause in hosts])
            case Step.HEAL | Step.AUDIT | Step.AUDIT_PROBES:
                audit = self._publisher.audit_progress
                files_marker = components.files.get_progress_marker()
                # Waiting out the heal window of an ended fault is progress, however long it is.
                healed_seconds = timeline.health.get_heal_deadline(None, ended_only=True)
                counts = audit.fraction, audit.blocks_read_back, files_marker, finding_count
                marker = counts, min(timeline.get_time(), healed_seconds)
                return _list_causes(
                    [*filter(None, [audit.waiting_for]), *audit.pending_reasons]
                )._replace(marker=marker)
            case Step.JUDGE | Step.JUDGE_PROBES if self._audit_wait:
                # The audit has its own deadline.
                waiting_for = self._publisher.audit_progress.waiting_for
                subject = _LATE_WRITE_WAIT if self._audit_wait == _LATE_WRITE_WAIT else ""
                return StepProgress(waiting_for or self._audit_wait, timeline.get_time(), subject)
            case Step.JUDGE | Step.JUDGE_PROBES:
                return StepProgress(marker=finding_count)
            case Step.PROBE:
                errors = [f"{subject}: {error}" for subject, error in self._probes.errors.items()]
                # The store's time does not run while the probes wait for the checker itself.
                is_suspended = components.auditor.is_checker_unavailable() or (
                    is_host_loss_undecided(timeline)
                )
                call_count = self._probes.completed_count + self._probe_file_audit.round_count
                page_count = self._final_reads.page_count
                progress = call_count, page_count, is_suspended and timeline.get_time()
                return _list_causes(errors)._replace(marker=progress)
            case Step.CLOSE_WRITERS | Step.WRITE_VERDICT:
                return StepProgress(marker=timeline.read_record_count)
            case Step.ARCHIVE:
                return StepProgress(marker=self._saver.count_bytes())
        return StepProgress()

    async def _wait_for_judges_to_listen(self) -> None:
        """A refused connection would move a shard to another judge for the first seconds."""
        for index in range(self._context.spec.get_node_count("checker")):
            while True:
                with contextlib.suppress(ConnectError):
                    await self._context.network.get_connection(ProcessKind.JUDGE.get_name(index))
                    break
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _update_killed_call_deadline(self) -> None:
        deadline = await self._unfenced_writes.load_call_deadline()
        self._components.auditor.killed_call_deadline = deadline

    async def _record_killed_probe(self) -> None:
        await self._unfenced_writes.record_killed_call()
        await self._update_killed_call_deadline()

    def has_read_only_files(self) -> bool:
        plan = self._components.auditor.verification_plan
        return bool(plan and plan.count_read_only_files(self._get_load_seconds()))

    def _get_load_seconds(self) -> float:
        now = self._components.timeline.get_time()
        return self._machine.state.get_seconds_between("load", "drain", now)

    async def _inject_faults(self, phase: RunPhase) -> None:
        state, timeline = self._machine.state, self._components.timeline
        if self._machine.job == "run":
            await self._components.injector.run_phase(
                phase, lambda: state.get_seconds_between(phase, "done", timeline.get_time())
            )

    async def _record_complete_audit(self) -> None:
        if self._evidence.is_audited() and self._components.files.is_audited():
            begin_seconds = self._machine.state.phase_begin_seconds["heal_window"]
            digests = self._components.files.get_copy_digests()
            await self._components.collector.record_complete_audit(begin_seconds, digests)

    async def _judge_last_records(self) -> None:
        """Repeat while outcomes arrive, as from a lost client host that has come back."""
        components, watchdog = self._components, self._components.watchdog
        previous = None
        while previous != (outcomes := count_journaled_outcomes(watchdog.shards)):
            previous, generation = outcomes, await components.history.wait_for_judges()
            if self._machine.job == "run":
                await components.collector.wait_until_caught_up(generation)
            await watchdog.refresh_shards()
        self._evidence.record_history()
        await self._evidence.record_exemptions()

    async def _probe_store(self) -> None:
        """Leave the damage of a failed run as it is, so that it can be inspected."""
        components = self._components
        if probes := self._closing.probes:
            self._evidence.record_probes(probes)
            return
        if self._evidence.can_pass() and await self._final_reads.repeat_reads():
            await self._judge_last_records()
        if self._evidence.can_pass():
            await self._audit_probe_file()
        if self._evidence.can_pass():
            placement = await components.target.get_placement()
            addresses = components.recorder.statistics.failed_write_addresses
            ledger = components.collector.ledger
            is_kept = ledger.count > ledger.waived_count and not self._context.spec.probe_on_fail
            select_damaged = ledger.select_damaged if is_kept else None
            plan = await components.auditor.plan_verification()
            first_file = plan.count_read_only_files(self._get_load_seconds()) if plan else 0
            probes = await self._probes.run(placement, addresses, select_damaged, first_file)
            self._evidence.record_probes(probes)
            await self._closing.record_probes(probes)

    async def _audit_probe_file(self) -> None:
        await self._components.collector.report(await self._probe_file_audit.run(), [])
        self._evidence.add_pending_reasons(self._probe_file_audit.pending_reasons)

    async def _audit_probed_blocks(self) -> None:
        components, stored = self._components, self._probes.unaudited_addresses
        if self._evidence.is_audited() and (addresses := await stored.load_value()):
            await components.reaper.settle_closing_writers(addresses)
            ranges = add_neighbors(self._context.spec.layout, addresses)
            await components.auditor.audit_probed_ranges(ranges)
            self._evidence.record_audit()
            if self._evidence.is_audited():
                await stored.save_value([])

    async def _finish_audit(self) -> None:
        """Audit everything again if an unknown write can land after the last read of its block.

        Waiting before the first audit instead would extend the heal window of all other blocks.
        """
        components, writes = self._components, self._unfenced_writes
        if self._machine.job == "run":
            await writes.record_close_times()  # of the closing probes' writers
        components.collector.audit_stage = AuditStage.LAST_COMPARISON
        deadline = await writes.compute_deadline()
        read_seconds = await self._closing.begin_comparison("comparison")
        if not self._context.spec.contract.compare_replicas:
            read_seconds = self._machine.state.phase_begin_seconds.get("final_audit", read_seconds)
        await self._repeat_audit()
        if deadline > read_seconds and self._evidence.can_pass():
            self._audit_wait = _LATE_WRITE_WAIT
            await self._closing.audit_late_writes(writes.wait_for_deadline)
            self._audit_wait = ""
            self._evidence.record_audit()
            if self._evidence.is_audited():
                await self._closing.begin_comparison("late_comparison")
            await self._repeat_audit()
        if self._evidence.can_pass():
            await self._record_complete_audit()

    async def _repeat_audit(self) -> None:
        """The read-back, the closing probes, a move or a fault may have changed any replica."""
        components, auditor = self._components, self._components.auditor
        for _ in range(MAX_FAULT_RESTARTS):
            if not self._evidence.can_pass():
                return
            has_new_fault, self._audit_wait = auditor.has_unaudited_fault(), "the last comparison"
            if self._machine.job == "run":
                await self._late_outcomes.audit_changed_blocks()
            await auditor.repeat_final_audit(self._closing.take_comparison_checkpoint())
            self._evidence.record_audit()
            if self._evidence.can_pass():
                await components.files.compare_copies_again()
            if (has_new_fault or self._machine.job == "verify") and self._evidence.can_pass():
                await self._audit_probe_file()
            self._audit_wait = ""
            await self._judge_last_records()
            await components.timeline.refresh()
            # The read-back that followed a fault needs one more comparison.
            if has_new_fault or auditor.has_unaudited_fault():
                continue
            if self._machine.job != "run" or not len(
                await self._late_outcomes.list_changed_blocks()
            ):
                return
        if self._evidence.can_pass():
            cause = f"faults or late outcomes followed each of {MAX_FAULT_RESTARTS} repetitions"
            self._evidence.add_pending_reasons([f"the last comparison is outdated: {cause}"])

    async def _shut_down_store(self) -> None:
        """A store that is only killed replays its log at the start of `verify`, and that repairs
        damage before the audit. A node that is still in a fault stays as it is.
        """
        spec, network = self._context.spec, self._context.network
        faulty = {(item.role, item.index) for item in self._components.timeline.get_open_events()}

        async def shut_down_process(name: str, method: Method[None, None]) -> None:
            with contextlib.suppress(RpcError):
                await network.call(name, method, None, _SHUTDOWN_TIMEOUT_SECONDS)

        await gather_results(
            shut_down_process(f"{service.name}-{index}", service.shutdown_method)
            for service in list_store_services(spec.scenario)
            for index in range(spec.get_node_count(service.role))
            if service.shutdown_method and (service.role, index) not in faulty
        )

    async def _save_history(self) -> None:
        try:
            await self._components.files.save_logs()
            is_complete = await self._saver.save_history()
        except ArchiveError as error:
            self._publisher.amend_verdict(
                f"the history was not saved: {error}. `stamphunt finish` tries again"
            )
        else:
            self._publisher.amend_verdict("" if is_complete else ARCHIVE_HAS_GAPS)


def _list_causes(causes: list[str]) -> StepProgress:
    return StepProgress(join_limited(causes, _MAX_LISTED_CAUSES, "; "))
