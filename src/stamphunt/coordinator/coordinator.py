"""The coordinator: carries out the steps that the phase machine selects."""

import asyncio
import logging
import time

from stamphunt.agent import protocol
from stamphunt.coordinator.components import Components
from stamphunt.coordinator.early_stop import SKIPPED_REASON, end_faults, is_step_skipped, must_stop
from stamphunt.coordinator.ended_load import announce_end_of_load
from stamphunt.coordinator.evidence import EvidenceCollector
from stamphunt.coordinator.external_faults import record_external_fault
from stamphunt.coordinator.fault_log import ClockSampler
from stamphunt.coordinator.notifier import Notifier
from stamphunt.coordinator.phases import (
    Activity,
    Job,
    PhaseMachine,
    StallLimit,
    Step,
)
from stamphunt.coordinator.publisher import Publisher
from stamphunt.coordinator.result_files import ResultFiles
from stamphunt.coordinator.shared_files import SharedFiles
from stamphunt.coordinator.startup import load_coordinator_state, record_takeover, wait_for_metadata
from stamphunt.coordinator.state import STATE_KEY, CoordinatorState
from stamphunt.coordinator.steps import StepRunner, run_in_background
from stamphunt.coordinator.updater import ScenarioUpdater
from stamphunt.faults.timeline import Timeline
from stamphunt.metadata.rollback import RollbackDetector
from stamphunt.metadata.stored_value import StoredValue
from stamphunt.metadata.version_file import VersionFile
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.output_files import FAULTS_FILE, HEARTBEAT_VERSION_FILE, STATE_VERSION_FILE
from stamphunt.model.timeline import FaultEvent
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.election import Claim
from stamphunt.runtime.run_directory import read_verdict
from stamphunt.targets.registry import list_store_services

logger = logging.getLogger(__name__)

_TICK_SECONDS = 0.25


class Coordinator:
    def __init__(
        self,
        context: NodeContext,
        is_verify: bool,
        shared_files: SharedFiles | None = None,
        claim: Claim | None = None,
        session: bytes = b"",
    ) -> None:
        """A cluster's run has `shared_files` and a `claim`."""
        self._context = context
        self._shared_files = shared_files
        self._claim = None if is_verify else claim
        self._session = b"" if is_verify else session
        self._is_verify = is_verify
        self._files = ResultFiles(context.machine_directory, is_verify)
        self._timeline = Timeline(context)
        if shared_files:
            self._timeline.share_archive = lambda: shared_files.upload_files([FAULTS_FILE])
        self._stall_limit = StallLimit()
        self._is_loaded = asyncio.Event()
        version_file = VersionFile(context.machine_directory / STATE_VERSION_FILE)
        self._stored_state = StoredValue(
            context.metadata, STATE_KEY, CoordinatorState, version_file
        )
        self._rollback_detector = RollbackDetector(
            context.metadata, context.machine_directory / HEARTBEAT_VERSION_FILE
        )
        self._updater = ScenarioUpdater(context, self._timeline)
        self._activities: dict[Activity, asyncio.Task[None]] = {}
        context.network.register(protocol.RECORD_FAULT, lambda item, _: self._record_fault(item))

    async def run(self) -> None:
        if not await wait_for_metadata(self._context, self._files, self._load_run):
            return
        services = self._timeline.run(), self._components.monitor.run(), self._publisher.run()
        endings = [self._components.injector.end_undone_events()] if self._is_verify else []
        ledger, add_warning = self._components.collector.ledger, self._add_warning
        notifier = Notifier(self._context, self._timeline, ledger, add_warning)
        notifying = [] if self._is_verify else [notifier.run()]
        async with (
            run_in_background(*services, *endings, self._rollback_detector.run()),
            run_in_background(self._components.files.save_expired_calls(), *notifying),
            asyncio.TaskGroup() as group,
        ):
            while step := self._machine.step:
                await self._updater.wait_until_idle()
                await self._run_step(step, group)
            self._update_activities(group)
            if notifying and self._files.has_final_verdict():
                await notifier.announce_verdict(read_verdict(self._files.directory))

    def _add_warning(self, text: str) -> None:
        self._machine.warnings.append(text)

    async def _load_run(self) -> None:
        context = self._context
        await self._rollback_detector.check_store()
        await self._updater.apply_stored_updates()
        state = await load_coordinator_state(context, self._stored_state, self._is_verify)
        await self._timeline.load()
        if self._claim and (self._claim.is_takeover or context.index):
            await record_takeover(self._timeline)
        self._components = components = Components(context, self._timeline, self._is_verify)
        components.fault_log.sampler = context.get_singleton(ClockSampler)
        if self._claim and self._claim.is_same_session:
            components.monitor.skip_lost_machines(self._claim.silent_machine)
        job: Job = "archive" if self._files.has_final_verdict() else "run"
        is_store_settled = False
        if self._is_verify:
            # A store that stamphunt runs has just been restarted, and gets a heal window for that.
            has_services = bool(list_store_services(context.spec.scenario))
            is_store_settled = "final_audit" in state.phase_begin_seconds and not has_services
            job = "verify"
            state = CoordinatorState(phase_begin_seconds={"starting": self._timeline.get_time()})
        else:
            await components.recorder.load_statistics()
            await components.files.load_expired_calls()
        self._machine = machine = PhaseMachine(context.spec, job, state)
        if state.phase in ("heal_window", "final_audit"):
            announce_end_of_load(context, self._timeline)
        evidence = EvidenceCollector(components, machine, self._updater.updates)
        self._publisher = Publisher(components, machine, evidence, self._files, self._shared_files)
        self._runner = StepRunner(
            components, machine, evidence, self._publisher, is_store_settled, self._session
        )
        self._updater.accept_requests(machine, components.monitor, self._runner.has_read_only_files)
        self._is_loaded.set()

    async def _run_step(self, step: Step, group: asyncio.TaskGroup) -> None:
        machine, monitor = self._machine, self._components.watchdog.service_monitor
        if self._skip_step(step):
            return
        logger.info("step %s", step.name)
        must_save = machine.begin_step(self._timeline.get_time(), time.time())
        self._update_activities(group)

        async def save_and_run() -> DrainEvidence | None:
            if must_save:
                await self._stored_state.save_value(machine.state)
            if step in (Step.END_LOAD_FAULTS, Step.END_AUDIT_FAULTS) and must_stop(
                self._components
            ):
                await end_faults(self._context)
            return await self._runner.run_step(step)

        task = asyncio.create_task(save_and_run())
        try:
            while not (await asyncio.wait([task], timeout=_TICK_SECONDS))[0]:
                if self._skip_step(step):
                    return
                now = self._timeline.get_time()
                failure = monitor.failure or self._describe_excessive_stalls(now)
                if failure and Activity.WATCHDOG in self._activities:
                    machine.give_up(failure)
                    return
                if machine.advance_time(now, self._runner.get_progress(step)):
                    logger.warning("gave up %s", machine.describe_wait(0))
                    machine.expire_step()
                    if step == Step.ARCHIVE:
                        self._publisher.amend_verdict(machine.warnings[-1])
                    return
            machine.complete_step(task.result())
        finally:
            task.cancel()

    def _describe_excessive_stalls(self, now: float) -> str:
        health = self._timeline.health
        phase = self._machine.state.phase
        is_waiting = phase == "heal_window" or (
            phase == "final_audit" and now < health.get_heal_deadline(None, ended_only=True)
        )
        return self._stall_limit.describe_excess(now, health.get_stall_seconds(), is_waiting)

    def _skip_step(self, step: Step) -> bool:
        if is_skipped := is_step_skipped(self._components, step):
            self._machine.complete_step()
            self._machine.state.expired_steps[Step.AUDIT.name] = SKIPPED_REASON
        return is_skipped

    def _update_activities(self, group: asyncio.TaskGroup) -> None:
        required = self._machine.get_activities()
        for activity in Activity:
            if activity in required and activity not in self._activities:
                self._activities[activity] = group.create_task(self._runner.run_activity(activity))
            elif activity not in required and activity in self._activities:
                self._activities.pop(activity).cancel()

    async def _record_fault(self, request: protocol.FaultRequest) -> FaultEvent:
        await self._is_loaded.wait()
        return await record_external_fault(self._context, self._timeline, request)
