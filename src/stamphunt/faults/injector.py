"""The coordinator's side: starts the listed and the generated faults, and accounts for them."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Mapping

from stamphunt.faults.archive import select_replayed_records
from stamphunt.faults.coverage import compute_coverage
from stamphunt.faults.follower import FaultFollower
from stamphunt.faults.generator.generator import FaultGenerator
from stamphunt.faults.generator.schedule import FaultSchedule, needs_placement
from stamphunt.faults.generator.state import FaultSource, SourceRequests
from stamphunt.faults.generator.steps import list_possible_actions
from stamphunt.faults.replay import format_replay
from stamphunt.faults.store_watch import StoreWatch
from stamphunt.faults.timeline import Timeline
from stamphunt.faults.totals import FaultTotals
from stamphunt.judge.client import HistoryClient
from stamphunt.model.evidence import FaultEvidence
from stamphunt.model.fault_coverage import FaultCoverage
from stamphunt.model.fault_event import count_begun_occurrences, is_generated
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.obligations import HealsByAction
from stamphunt.model.verification import VerificationPlan
from stamphunt.runtime.context import NodeContext
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import load_adapter

_MAX_WAIT_SECONDS = 0.05
_OVERRIDES_PER_SECOND = 4000  # collected at most, however often events change
_MIN_WAIT_SECONDS = 0.001  # the resolution of the event loop's timers


class FaultInjector:
    def __init__(
        self,
        context: NodeContext,
        timeline: Timeline,
        history: HistoryClient,
        get_heals: Callable[[], HealsByAction] = dict,
    ) -> None:
        self._spec = context.spec
        self._scenario = context.spec.scenario
        self._timeline = timeline
        self._follower = FaultFollower(context, timeline)
        self._watch = StoreWatch(context, timeline, history, get_heals)
        self._schedule = FaultSchedule(self._spec, "load")  # of the current phase
        self.load_override_callbacks: list[Callable[[list[LoadOverride]], None]] = []

    async def run(self) -> None:
        """Follow the faults that an earlier coordinator started, and raise any task's error."""
        async with asyncio.TaskGroup() as group:
            if self._scenario.fault_generator is not None:
                group.create_task(self._watch.load_capabilities())
            await self._follower.run()

    async def run_phase(self, phase: str, get_elapsed_seconds: Callable[[], float]) -> None:
        """Run until cancelled. A fault that has been recorded runs to its end nevertheless."""
        begun_counts = count_begun_occurrences(self._timeline.get_events())
        self._schedule = schedule = FaultSchedule(self._spec, phase, begun_counts=begun_counts)
        sources: list[FaultSource] = [schedule]
        async with asyncio.TaskGroup() as group:
            if has_generator := phase == "load" and self._scenario.fault_generator is not None:
                sources.append(self._create_generator())
            group.create_task(self._timeline.archive_events())
            group.create_task(self._watch.poll_statuses())
            group.create_task(self._watch.poll_recent_writes())
            faults = (fault for fault in self._scenario.faults if fault.phase == phase)
            if has_generator or any(map(needs_placement, faults)):
                group.create_task(self._watch.poll_placement())
            request_seconds = 0.0
            while True:
                schedule.set_order_wait(self._follower.get_order_wait())
                for source in sources:
                    state = self._watch.get_state(get_elapsed_seconds())
                    self._follower.start_faults(source.select_next_faults(state))
                if state.now_seconds >= request_seconds:
                    self._watch.requests = requests = SourceRequests()
                    for source in sources:
                        source.add_requests(requests, state)
                    overrides = list(dict.fromkeys(requests.load_overrides))
                    for set_overrides in self.load_override_callbacks:
                        set_overrides(overrides)
                    request_seconds = state.now_seconds + len(overrides) / _OVERRIDES_PER_SECOND
                timeout = min(_MAX_WAIT_SECONDS, *(source.wait_seconds for source in sources))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout and max(timeout, _MIN_WAIT_SECONDS)):
                        await self._follower.wait_for_change()

    def set_verification(self, plan: VerificationPlan | None) -> None:
        """The generator then ends the faults early that would make verified copies unverified."""
        self._watch.verification = plan

    def set_load_paused(self, is_paused: bool) -> None:
        self._watch.is_load_paused = is_paused

    def needs_longer_load(self) -> bool:
        """Return whether an outage has postponed listed faults beyond the scenario's duration."""
        return not self._schedule.has_reached(self._scenario.duration)

    async def wait_until_idle(self) -> None:
        """Return when each fault has ended, or will stay open in the timeline."""
        await self._follower.wait_until_idle()

    async def end_undone_events(self) -> None:
        """For `verify`: end the events that the run left open, once their faults are undone."""
        await self._follower.end_undone_events()

    def get_evidence(
        self, phase_seconds: Mapping[str, float], has_many_lost_outcomes: bool = False
    ) -> FaultEvidence:
        """`phase_seconds` has the real length of each phase that has faults."""
        totals = self._compute_totals()
        return totals.build_evidence(self._scenario, phase_seconds, has_many_lost_outcomes)

    def get_coverage(self) -> FaultCoverage:
        """Return the coverage of this run alone."""
        adapter = load_adapter(self._scenario.target.adapter)
        return self._compute_totals().coverage + compute_coverage(
            (),
            list_possible_actions(self._watch.capabilities["server"].values()),
            has_primary=adapter.get_primary is not Target.get_primary,
        )

    async def format_replay(self, failing_sequence_ids: Collection[str] = ()) -> str:
        """Return the content of `replay.toml`. Raises OSError."""
        records = await asyncio.to_thread(
            select_replayed_records, self._timeline.iterate_records(), failing_sequence_ids
        )
        generated = [settings for event, settings in records if settings and is_generated(event)]
        return format_replay(self._scenario, generated)

    def _compute_totals(self) -> FaultTotals:
        return self._timeline.archived_totals.add_events(self._timeline.get_events())

    def _create_generator(self) -> FaultGenerator:
        """After a restart, the sequences that were under way get no further steps."""
        totals = self._compute_totals()
        coverage = self._spec.earlier_coverage + totals.coverage
        return FaultGenerator(self._spec, coverage, totals.last_sequence_number + 1)
