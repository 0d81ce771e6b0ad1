"""The coordinator: takes a run through its phases, and continues after a restart."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Coroutine
from typing import Any, Literal

from stamphunt.agent import protocol
from stamphunt.archive.saved import save_history
from stamphunt.audit.auditor import Auditor
from stamphunt.audit.worker.investigator import Investigator
from stamphunt.coordinator.monitor import MachineMonitor
from stamphunt.coordinator.placement_watch import wait_for_placement_change
from stamphunt.coordinator.publisher import Publisher
from stamphunt.coordinator.state import CoordinatorState, load_state, save_state
from stamphunt.coordinator.watchdog import CheckerUnavailableError, HistoryWatch
from stamphunt.coordinator.writers import WriterReaper
from stamphunt.faults.injector import FaultInjector
from stamphunt.faults.timeline import Timeline
from stamphunt.findings.collector import FindingCollector
from stamphunt.journal.client import JournalClient
from stamphunt.judge.client import HistoryClient
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import RunPhase
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.method import ConnectError, RemoteError
from stamphunt.workload.controller import LoadController
from stamphunt.workload.prefill.control import run_prefill

logger = logging.getLogger(__name__)

_TICK_SECONDS = 0.05
_STARTUP_TIMEOUT_SECONDS = 300.0
_JUDGE_STARTUP_SECONDS = 10.0
_DRAIN_MARGIN_SECONDS = 5.0


@contextlib.asynccontextmanager
async def _run_in_background(*coroutines: Coroutine[Any, Any, object]) -> AsyncIterator[None]:
    """Run `coroutines` for the length of the block. An exception in one of them ends the block."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        yield
        for task in tasks:
            task.cancel()


class Coordinator:
    def __init__(self, context: NodeContext, is_verify: bool) -> None:
        self._context = context
        self._spec = context.spec
        self._is_verify = is_verify
        self._journal = JournalClient(context)
        self._history = HistoryClient(context, self._journal)
        self._target = TargetControl(context)
        self._timeline = Timeline(context)
        self._is_loaded = asyncio.Event()
        self._state = CoordinatorState()
        self._watch = HistoryWatch(context, self._history)
        self._injector = FaultInjector(context, self._timeline)
        self._reaper = WriterReaper(context, self._history, self._target, self._timeline)
        investigator = Investigator(
            context, self._history, self._timeline, self._target.get_placement
        )
        self._collector = FindingCollector(
            context,
            self._history,
            self._journal,
            investigator.investigate,
            is_durable=not is_verify,
        )
        self._auditor = Auditor(
            context,
            self._history,
            self._collector,
            investigator,
            self._timeline,
            self._target.get_placement,
        )
        context.network.register(protocol.RECORD_FAULT, lambda item, _: self._record_fault(*item))

    async def run(self) -> None:
        await self._timeline.load()
        if self._is_verify:
            self._state.phase_begin_seconds["starting"] = self._timeline.get_time()
        else:
            self._state = await load_state(self._context.metadata)
        self._is_loaded.set()
        self._monitor = MachineMonitor(self._context, self._timeline)
        self._timeline.on_refresh = self._monitor.refresh
        self._publisher = Publisher(
            context=self._context,
            state=self._state,
            timeline=self._timeline,
            monitor=self._monitor,
            watch=self._watch,
            auditor=self._auditor,
            ledger=self._collector.ledger,
            is_verify=self._is_verify,
        )
        async with _run_in_background(
            self._timeline.run(), self._monitor.run(), self._publisher.run()
        ):
            await self._wait_for_machines()
            if self._state.phase == "starting":
                await self._wait_for_judges_to_listen()
            try:
                async with _run_in_background(self._watch.run()):
                    await (self._verify_store() if self._is_verify else self._qualify_store())
            except* CheckerUnavailableError:
                self._publisher.checker_failures.append(self._watch.failure)
        await self._publisher.write_verdict()

    async def _wait_for_machines(self) -> None:
        """A new run needs every machine. A run that continues has to do with those that are up."""
        is_new = self._state.phase == "starting" and not self._is_verify
        loop = asyncio.get_running_loop()
        deadline = loop.time() + (_STARTUP_TIMEOUT_SECONDS if is_new else 10)
        while self._monitor.errors and loop.time() < deadline:
            self._monitor.check_configuration()
            await asyncio.sleep(_TICK_SECONDS)
        self._monitor.check_configuration()
        if self._monitor.errors and is_new:
            problems = "; ".join(self._monitor.describe_unreachable()[:5])
            raise ConfigurationError(f"{problems}. Is `stamphunt node` running there?")
        self._monitor.is_starting = False

    async def _wait_for_judges_to_listen(self) -> None:
        """A refused connection would move a shard to another judge for the first seconds."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_JUDGE_STARTUP_SECONDS):
                for index in range(self._spec.get_node_count("checker")):
                    while not await self._is_listening(ProcessKind.JUDGE.get_name(index)):
                        self._monitor.check_configuration()
                        await asyncio.sleep(_TICK_SECONDS / 5)

    async def _is_listening(self, name: str) -> bool:
        with contextlib.suppress(ConnectError):
            await self._context.network.get_connection(name)
            return True
        return False

    async def _verify_store(self) -> None:
        await self._enter_phase("drain")
        # A store that stamphunt runs has just been restarted, and gets a heal window for that.
        has_audit = "final_audit" in (await load_state(self._context.metadata)).phase_begin_seconds
        has_services = bool(load_adapter(self._spec.scenario.target.adapter).services)
        await self._audit_store(is_settled=has_audit and not has_services)

    async def _qualify_store(self) -> None:
        async with _run_in_background(self._injector.run(), self._collector.run()):
            if self._state.phase == "starting":
                async with _run_in_background(self._watch_configuration()):
                    await self._target.prepare()
                await self._enter_phase("prefill")
            if self._state.phase == "prefill":
                async with _run_in_background(self._inject_faults("prefill")):
                    await run_prefill(
                        self._context, self._history, self._publisher.set_progress, self._timeline
                    )
            if self._state.phase in ("prefill", "load", "drain"):
                await self._run_load()
            await self._monitor.stop_clients()
            await self._reaper.settle_writers()
            async with _run_in_background(self._reaper.close_late_writers()):
                await self._audit_store()
            await self._injector.wait_until_idle()
            await self._collector.wait_until_caught_up(await self._history.wait_for_judges())
        await self._watch.refresh()
        await self._publisher.stop_timers()
        directory = self._context.machine_directory
        if not await save_history(self._context, self._history, self._journal, directory):
            self._watch.history_lost = True

    async def _run_load(self) -> None:
        scenario = self._spec.scenario
        placement = await self._target.get_placement()
        controller = LoadController(
            self._context, placement, self._timeline, self._auditor.get_unaudited_faults
        )

        async def watch_placement() -> None:
            if not self._spec.contract.confirms_fences:
                await wait_for_placement_change(
                    self._context, self._state, placement, self._target.get_placement
                )
                logger.warning("the placement changed; any server fault now delays all fences")
                controller.mark_placement_stale()

        async with _run_in_background(
            controller.run(),
            watch_placement(),
            self._reaper.run(),
            self._publisher.sample_load(controller),
        ):
            if self._state.phase == "prefill":
                await self._wait_for_clients(controller)
                await self._history.wait_for_judges()
                await self._enter_phase("load")
            if self._state.phase == "load":
                async with _run_in_background(
                    self._inject_faults("load"), self._auditor.run_rounds()
                ):
                    while (elapsed := self._get_phase_seconds("load")) < scenario.duration:
                        is_lagging = self._watch.get_lag_seconds() > scenario.checker.max_judge_lag
                        controller.set_load(elapsed, is_lagging)
                        await asyncio.sleep(_TICK_SECONDS)
                        if is_lagging:
                            tick_seconds = self._get_phase_seconds("load") - elapsed
                            self._state.paused_load_seconds += tick_seconds
                controller.set_load(None, False)
                await self._enter_phase("drain")
            await controller.drain(scenario.workload.operation_timeout + _DRAIN_MARGIN_SECONDS)
            await self._publisher.record_load(controller)

    async def _audit_store(self, is_settled: bool = False) -> None:
        await self._enter_phase("heal_window")

        async def follow_audit() -> None:
            while self._auditor.get_progress().is_waiting_for_heal_window:
                await asyncio.sleep(_TICK_SECONDS)
            await self._enter_phase("final_audit")
            if not self._is_verify:
                await self._inject_faults("final_audit")

        await self._injector.wait_until_idle()
        audit = asyncio.ensure_future(self._auditor.run_final(is_settled))
        await asyncio.sleep(0)
        async with _run_in_background(follow_audit()):
            await audit

    async def _wait_for_clients(self, controller: LoadController) -> None:
        try:
            async with asyncio.timeout(_STARTUP_TIMEOUT_SECONDS):
                async with _run_in_background(self._watch_configuration()):
                    await controller.wait_for_clients()
        except TimeoutError:
            # A client host that is down for good must not keep the others from running.
            logger.warning("starting the load although not every client is ready")

    async def _watch_configuration(self) -> None:
        """Before the load, a process that cannot start is the user's to fix, and not a fault."""
        while True:
            self._monitor.check_configuration()
            await asyncio.sleep(_TICK_SECONDS)

    async def _inject_faults(self, phase: RunPhase) -> None:
        await self._injector.run_phase(phase, lambda: self._get_phase_seconds(phase))

    def _get_phase_seconds(self, phase: RunPhase) -> float:
        return max(0.0, self._timeline.get_time() - self._state.phase_begin_seconds[phase])

    async def _enter_phase(self, phase: RunPhase) -> None:
        if phase in self._state.phase_begin_seconds:
            return
        logger.info("phase %s", phase)
        self._state.phase_begin_seconds[phase] = self._timeline.get_time()
        if not self._is_verify:
            await save_state(self._context.metadata, self._state)

    async def _record_fault(self, is_begin: bool, server: str) -> FaultEvent:
        """Enter another tool's fault. Repeating a request changes nothing."""
        await self._is_loaded.wait()
        names = self._spec.server_names
        if server.isdecimal() and int(server) < len(names):
            server = names[int(server)]
        if server not in names and server != "metadata":
            raise RemoteError(f"SERVER = {server!r} is not 'metadata', an index or one of {names}")
        role: Literal["server", "metadata"] = "server" if server in names else "metadata"
        index = names.index(server) if server in names else 0
        events = [
            event
            for event in self._timeline.get_events()
            if (event.action, event.role, event.index) == ("external", role, index)
        ]
        is_active = bool(events) and events[-1].end_seconds is None
        if is_begin and not is_active:
            return await self._timeline.begin_event(
                action="external", role=role, index=index, planned=False, confirmed=True
            )
        if not events:
            raise RemoteError(f"no fault has begun on {server}")
        if is_active and not is_begin:
            return await self._timeline.end_event(events[-1].id)
        return events[-1]
