"""The coordinator's side of `stamphunt update`.

It saves the update and exits. Its successor builds everything from the updated scenario, as after
any crash, so an update has the same effect at once, after `--resume` and on another machine.
"""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from typing import NoReturn

from stamphunt.agent.protocol import UPDATE_SCENARIO, UpdateRequest
from stamphunt.coordinator.monitor import MachineMonitor
from stamphunt.coordinator.phases import PhaseMachine, Step
from stamphunt.coordinator.update_rules import RunProgress, plan_update
from stamphunt.faults.checked_faults import CHECK_FAULTS
from stamphunt.faults.timeline import Timeline
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.exit_codes import EXIT_RESTART
from stamphunt.model.fault_event import RESTART_ACTION, count_begun_occurrences
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_update import ScenarioUpdate, apply_updates
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.stored_updates import open_stored_updates
from stamphunt.runtime.tasks import gather_results
from stamphunt.transport.method import RemoteError, RpcError

logger = logging.getLogger(__name__)

_CHECK_TIMEOUT_SECONDS = 40.0  # less than the command waits


class ScenarioUpdater:
    def __init__(self, context: NodeContext, timeline: Timeline) -> None:
        self._context = context
        self._first_spec = context.spec
        self._timeline = timeline
        self._stored = open_stored_updates(context)
        self._is_accepting = asyncio.Event()
        self._saving: asyncio.Task[NoReturn] | None = None
        self.updates: list[ScenarioUpdate] = []
        context.network.register(UPDATE_SCENARIO, lambda item, _: self._handle_request(item))

    async def apply_stored_updates(self) -> None:
        """Replace `context.spec`. Call it before anything has read the scenario."""
        self.updates = await self._stored.load_value()
        self._context.spec = apply_updates(self._first_spec, self.updates)

    def accept_requests(
        self,
        machine: PhaseMachine,
        monitor: MachineMonitor,
        has_read_only_files: Callable[[], bool],
    ) -> None:
        self._has_read_only_files = has_read_only_files
        self._machine, self._monitor = machine, monitor
        self._is_accepting.set()

    async def wait_until_idle(self) -> None:
        """No step may begin once an update is accepted. The process then exits in this call."""
        if self._saving:
            await asyncio.shield(self._saving)

    async def _handle_request(self, request: UpdateRequest) -> ScenarioUpdate | None:
        """The caller repeats an accepted request, and gets its reply from the successor."""
        await self._is_accepting.wait()
        for stored in self.updates:
            if stored.id == request.request_id:
                return stored
        await self.wait_until_idle()
        update = self._plan_update(request)
        if update and update.needs_fault_check:
            await self._check_machines(request.scenario)
            await self.wait_until_idle()
            update = self._plan_update(request)  # the run has gone on
        if update:
            self._saving = asyncio.create_task(self._save_and_exit(update))
            await self.wait_until_idle()
        return None

    def _plan_update(self, request: UpdateRequest) -> ScenarioUpdate | None:
        machine, now = self._machine, self._timeline.get_time()
        if machine.job != "run" or machine.step in (Step.WRITE_VERDICT, Step.ARCHIVE, None):
            raise RemoteError("the run has reached its verdict")
        progress = RunProgress(
            load_seconds=machine.state.get_seconds_between("load", "drain", now),
            has_load_ended="drain" in machine.state.phase_begin_seconds,
            begun_counts=count_begun_occurrences(self._timeline.get_events()),
            has_read_only_files=self._has_read_only_files(),
        )
        record = ScenarioUpdate(
            id=request.request_id,
            seconds=round(now, 3),
            unix_seconds=round(time.time(), 3),
            load_seconds=progress.load_seconds,
            changes=[],
        )
        try:
            return plan_update(self._first_spec, self.updates, request.scenario, progress, record)
        except ConfigurationError as error:
            raise RemoteError(str(error)) from error

    async def _check_machines(self, scenario: Scenario) -> None:
        """A machine that is down checks the faults before it carries out the first of them."""

        async def check_machine(index: int, name: str) -> None:
            agent = ProcessKind.AGENT.get_name(index)
            try:
                problem = await self._context.network.call(
                    agent, CHECK_FAULTS, scenario, _CHECK_TIMEOUT_SECONDS
                )
            except RpcError as error:
                problem = f"it did not check the faults: {error}"
            if problem:
                raise RemoteError(f"machine {name}: {problem}")

        await gather_results(
            check_machine(index, name)
            for index, name in enumerate(self._first_spec.machine_names)
            if index or not self._context.index  # a standby does without machine 0
            if index not in self._monitor.errors or self._monitor.is_starting
        )

    async def _save_and_exit(self, update: ScenarioUpdate) -> NoReturn:
        logger.info("restarting for update %s: %s", update.id, "; ".join(update.changes))
        await self._stored.save_value([*self.updates, update])
        await self._timeline.begin_event(
            action=RESTART_ACTION, role="coordinator", index=0, planned=False, detail="update"
        )
        os._exit(EXIT_RESTART)
