"""The coordinator's side: starts the listed and the generated faults, and accounts for them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Mapping

from stamphunt.faults.coverage import compute_coverage
from stamphunt.faults.follower import FaultFollower, is_colocated
from stamphunt.faults.generator.generator import (
    SEQUENCE_PREFIX,
    FaultGenerator,
    list_possible_actions,
)
from stamphunt.faults.generator.schedule import FaultSchedule, get_table_index, needs_placement
from stamphunt.faults.generator.state import FaultSource
from stamphunt.faults.replay import format_replay
from stamphunt.faults.store_watch import StoreWatch
from stamphunt.faults.timeline import Timeline
from stamphunt.model.evidence import FaultEvidence
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import count_due_faults
from stamphunt.model.placement import Placement
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.control import TargetControl
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import load_adapter

_MAX_WAIT_SECONDS = 0.05
_MIN_WAIT_SECONDS = 0.001  # the resolution of the event loop's timers
# A client machine holds the outcomes of about this long that are not journaled yet.
_UNCONFIRMED_OUTCOME_SECONDS = 5.0


class FaultInjector:
    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        query_placement: Callable[[], Awaitable[Placement]] | None = None,
    ) -> None:
        self._spec = context.spec
        self._scenario = context.spec.scenario
        self._timeline = timeline
        self._follower = FaultFollower(context, timeline)
        self._watch = StoreWatch(
            context, timeline, query_placement or TargetControl(context).query_placement
        )

    async def run(self) -> None:
        """Follow the faults that an earlier coordinator started, and raise any task's error."""
        async with asyncio.TaskGroup() as group:
            if self._scenario.fault_generator is not None:
                group.create_task(self._watch.load_capabilities())
            await self._follower.run()

    async def run_phase(self, phase: str, get_elapsed_seconds: Callable[[], float]) -> None:
        """Run until cancelled. A fault that has been recorded runs to its end nevertheless."""
        sources: list[FaultSource] = [FaultSchedule(self._spec, phase)]
        async with asyncio.TaskGroup() as group:
            if has_generator := phase == "load" and self._scenario.fault_generator is not None:
                sources.append(generator := self._create_generator())
                group.create_task(self._watch.poll_statuses(lambda: generator.watched_sets))
            faults = (fault for fault in self._scenario.faults if fault.phase == phase)
            if has_generator or any(map(needs_placement, faults)):
                group.create_task(self._watch.poll_placement())
            while True:
                for source in sources:
                    state = self._watch.get_state(get_elapsed_seconds())
                    self._follower.start_faults(source.select_next_faults(state))
                timeout = min(_MAX_WAIT_SECONDS, *(source.wait_seconds for source in sources))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout and max(timeout, _MIN_WAIT_SECONDS)):
                        await self._follower.wait_for_change()

    async def wait_until_idle(self) -> None:
        """Return when each fault has ended, or will stay open in the timeline."""
        await self._follower.wait_until_idle()

    def get_evidence(
        self, phase_seconds: Mapping[str, float], has_many_lost_outcomes: bool = False
    ) -> FaultEvidence:
        """`phase_seconds` has the real length of each phase that has faults."""
        events = self._timeline.get_events()
        ordered = [event for event in events if event.planned and not is_colocated(event)]
        generated = self._list_generated_events()
        listed_count = count_due_faults(self._scenario.faults, phase_seconds)
        client_losses = [
            event.begin_seconds
            for event in events
            if event.role == "client"
            and (
                event.action in ("unreachable", "power_loss", "wipe_disk")
                or event.end_seconds is None
            )
        ]
        unobserved_ids = {
            event.id
            for event in events
            if _is_unobserved(event, client_losses, has_many_lost_outcomes)
        }
        errors = [f"fault {e.action} on {e.node} failed: {e.error}" for e in events if e.error]
        if self._scenario.fault_generator is not None and not generated:
            errors.append("[fault_generator] started no fault")
        return FaultEvidence(
            planned_count=max(listed_count, len(ordered) - len(generated))
            + sum(not event.skipped for event in generated),
            carried_out_count=sum(event.confirmed for event in ordered),
            effective_count=sum(_has_effect(e) and e.id not in unobserved_ids for e in events),
            unobserved_count=len(unobserved_ids),
            expects_effect=bool(self._scenario.get_fault_actions("server")),
            errors=errors,
            stall_seconds=self._timeline.health.get_stall_seconds(),
        )

    def get_coverage(self) -> FaultCoverage:
        """Return the coverage of this run alone."""
        adapter = load_adapter(self._scenario.target.adapter)
        return compute_coverage(
            self._timeline.get_events(),
            list_possible_actions(self._watch.capabilities.values()),
            has_primary=adapter.get_primary is not Target.get_primary,
        )

    def format_replay(self) -> str:
        """Return the content of `replay.toml`."""
        settings = (self._timeline.get_settings(e.id) for e in self._list_generated_events())
        return format_replay(self._scenario, list(filter(None, settings)))

    def _list_generated_events(self) -> list[FaultEvent]:
        return [
            event
            for event in self._timeline.get_events()
            if event.planned and not is_colocated(event) and get_table_index(event.id) is None
        ]

    def _create_generator(self) -> FaultGenerator:
        """After a restart, the sequences that were under way get no further steps."""
        numbers = (
            int(event.sequence_id.removeprefix(SEQUENCE_PREFIX))
            for event in self._list_generated_events()
        )
        coverage = self._spec.earlier_coverage + self.get_coverage()
        return FaultGenerator(self._spec, coverage, max(numbers, default=0) + 1)


def _has_effect(event: FaultEvent) -> bool:
    return event.role in ("server", "metadata") and event.confirmed and event.block_writes > 0


def _is_unobserved(
    event: FaultEvent, client_loss_times: Collection[float], has_many_lost_outcomes: bool
) -> bool:
    """A client machine that is lost with a server takes along the acknowledgements at risk."""
    is_exposed = has_many_lost_outcomes or event.action in ("power_loss", "wipe_disk")
    return (
        _has_effect(event)
        and is_exposed
        and any(
            abs(seconds - event.begin_seconds) <= _UNCONFIRMED_OUTCOME_SECONDS
            for seconds in client_loss_times
        )
    )
