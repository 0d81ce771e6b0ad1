"""The steps from the start of the clients to the end of the drain."""

import asyncio

from stamphunt.coordinator.components import Components
from stamphunt.coordinator.early_stop import must_stop
from stamphunt.coordinator.finish_request import FinishRequest
from stamphunt.coordinator.lost_hosts import abandon_hosts, select_lost_hosts
from stamphunt.coordinator.own_pauses import record_own_pauses
from stamphunt.coordinator.state import CoordinatorState
from stamphunt.model.evidence import DrainEvidence
from stamphunt.model.placement import Placement
from stamphunt.targets.placement_cache import get_placement_cache
from stamphunt.workload.controller import LoadController

_TICK_SECONDS = 0.05


class LoadDriver:
    def __init__(
        self, components: Components, state: CoordinatorState, placement: Placement
    ) -> None:
        self._components = components
        self._context = context = components.context
        self._state = state
        self._finish_request = FinishRequest(context)
        self._controller = LoadController(
            context,
            get_placement_cache(context),
            components.timeline,
            components.auditor.list_held_blocks,
        )
        self._controller.expired_calls.by_writer |= components.recorder.statistics.expired_calls
        components.injector.load_override_callbacks = [
            self._controller.set_overrides,
            components.files.set_overrides,
        ]
        self.undrained_hosts: dict[int, str] = {}  # with the cause
        self.is_waiting_for_store = False  # to complete overdue calls, which has its own deadline

    async def run(self) -> None:
        """Serve the relays until cancelled."""
        components = self._components
        async with asyncio.TaskGroup() as group:
            group.create_task(self._controller.run())
            group.create_task(self._finish_request.wait_for_key())
            group.create_task(components.reaper.run())
            group.create_task(record_own_pauses(self._context.spec, components.timeline))
            group.create_task(components.files.follow_logs())
            await components.recorder.run(self._controller, lambda: self._state.phase == "load")

    async def wait_for_clients(self) -> None:
        await self._controller.wait_for_clients()
        await self._components.history.wait_for_judges()

    async def apply_load(self) -> None:
        """Return after the scenario's duration, or earlier for `finish` or `--stop-on-fail`."""
        components, scenario = self._components, self._context.spec.scenario

        def get_elapsed_seconds() -> float:
            return self._state.get_seconds_between("load", "drain", components.timeline.get_time())

        components.files.begin_load()
        needs_longer_load = components.injector.needs_longer_load
        while (elapsed := get_elapsed_seconds()) < scenario.duration or needs_longer_load():
            if self._finish_request.is_present() or must_stop(components):
                break
            is_lagging = components.watchdog.get_lag_seconds() > scenario.checker.max_judge_lag
            if plan := components.auditor.verification_plan:
                self._controller.set_first_file(plan.count_read_only_files(elapsed))
            self._controller.set_load(elapsed, is_lagging)
            components.injector.set_load_paused(is_lagging)
            await asyncio.sleep(_TICK_SECONDS)
            if is_lagging:
                components.recorder.add_paused_seconds(get_elapsed_seconds() - elapsed)
        self._controller.set_load(None, False)
        components.files.begin_drain()

    async def drain_hosts(self) -> DrainEvidence:
        """Return once every client host has journaled all of its results, or is lost."""
        timeline, files = self._components.timeline, self._components.files
        self._controller.begin_drain()
        files.begin_drain()
        while True:
            self.undrained_hosts = (
                files.get_undrained_hosts() | self._controller.get_undrained_hosts()
            )
            lost_hosts = await select_lost_hosts(self._context, timeline, self.undrained_hosts)
            is_drained = len(lost_hosts) == len(self.undrained_hosts)
            self.is_waiting_for_store = (
                is_drained and self._controller.is_waiting_for_overdue_calls(lost_hosts)
            )
            if is_drained and not self.is_waiting_for_store:
                break
            await asyncio.sleep(_TICK_SECONDS)
        # A host that is lost during the wait has already reported that it is drained.
        hosts = self._controller.count_overdue_calls().keys() - lost_hosts
        overdue_call_counts = self._controller.count_incomplete_calls(
            [*lost_hosts, *await select_lost_hosts(self._context, timeline, hosts)]
        )
        await abandon_hosts(timeline, lost_hosts)
        await self._components.recorder.save_statistics(self._controller)
        return DrainEvidence(overdue_call_counts=overdue_call_counts, lost_hosts=lost_hosts)
