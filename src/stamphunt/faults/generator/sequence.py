"""One fault sequence: up to four steps on one replica set. No I/O.

A step draws only the timing of the next one, because its own duration must allow for that. The
next step's action and victim are drawn when it is due, from those that are possible and safe then.
"""

import math
import random
from collections import deque
from dataclasses import dataclass, field
from typing import Any, get_args

from stamphunt.faults.generator.safety import is_survivable
from stamphunt.faults.generator.state import PlannedFault, ServerSet, StoreState
from stamphunt.faults.generator.steps import StepWeights, get_last_action, list_steps
from stamphunt.model.fault_coverage import (
    SequenceClass,
    StepClass,
    Timing,
    describe_sequence_class,
)
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.fault_settings import Direction, FaultAction, FaultSettings
from stamphunt.model.run import RunSpec
from stamphunt.model.settings import MIB

END_MARGIN_SECONDS = 0.5  # no step starts this close to the end of the load

_MIN_DELAY_SECONDS = 0.001
_MIN_OUTAGE_SECONDS = 0.01
_OVERLAP_SECONDS = 0.1  # by which a fault outlasts the planned start of a step during it
_RETURN_FRACTION = 0.01  # of the heal window: the longest delay of an "at_return" step
_MAX_DAMAGED_BYTES = 4 * MIB
# These have little effect when they are short. The store notices a silent server only after a
# timeout, and a full or slow disk matters most when it meets another fault.
_LONG_ACTIONS = ("pause", "partition", "fill_disk", "slow_disk")
_LONG_PROBABILITY = 0.85
# The open faults of a server under which an action cannot be carried out.
_BLOCKING_ACTIONS = {
    "command": {"kill", "pause", "wipe_disk", "power_loss", "partition", "command", "fill_disk"},
    "corrupt_disk": {"wipe_disk", "power_loss"},
    "pause": {"kill", "pause", "wipe_disk", "power_loss"},
    "kill": {"kill", "wipe_disk", "power_loss"},
    "power_loss": {"wipe_disk", "power_loss"},
    "wipe_disk": {"wipe_disk"},
    "fill_disk": {"fill_disk"},
    "slow_disk": {"slow_disk"},
}


@dataclass(frozen=True, kw_only=True)
class SequenceContext:
    """What the sequences of one run share."""

    spec: RunSpec
    actions: tuple[FaultAction, ...]
    max_outage: float
    wipe_heal_window: float | None
    weights: StepWeights
    # The times from the end of a fault until the store called its replica set healed.
    heal_times: deque[float] = field(default_factory=lambda: deque(maxlen=50))


class FaultSequence:
    def __init__(
        self,
        context: SequenceContext,
        sequence_id: str,
        servers: ServerSet,
        step_count: int,
        start_seconds: float,
    ) -> None:
        self._context = context
        self._id = sequence_id
        self._random = random.Random(f"{context.spec.scenario.seed}/{sequence_id}")
        self._step_count = step_count
        self._steps: SequenceClass = ()
        self._hit_servers: set[int] = set()
        self._start_seconds = start_seconds
        # The next step starts `_delay` after the moment of this fault that `_timing` names.
        self._previous: PlannedFault | None = None
        self._timing: Timing = "first"
        self._delay = 0.0
        self._healed_seconds = -math.inf  # when the store first called the set healed again
        self.servers = servers
        self.is_finished = False  # no further step starts

    def needs_status(self, state: StoreState) -> bool:
        return not self.is_finished or not self._is_healed(state)

    def observe_status(self, state: StoreState) -> None:
        latest = state.statuses.get(self.servers)
        if self._steps and latest and latest.status.is_healed and not self._is_healed(state):
            seconds = latest.queried_seconds - state.health.get_last_fault_end(self.servers)
            if seconds > 0:
                self._healed_seconds = latest.queried_seconds
                self._context.heal_times.append(seconds)

    def get_due_time(self, state: StoreState) -> float:
        """Return when the next step starts: infinity while the event that times it is ahead."""
        if self._previous is None:
            return self._start_seconds
        event = self._get_previous_event(state)
        if self._timing == "after_heal":
            healed_seconds = self._healed_seconds if self._is_healed(state) else math.inf
            return min(healed_seconds, state.health.get_heal_deadline(self.servers)) + self._delay
        seconds = event.applied_seconds if self._timing == "during_fault" else event.end_seconds
        return math.inf if seconds is None else seconds + self._delay

    def plan_step(self, state: StoreState) -> list[PlannedFault]:
        """Return the faults of the step that is due. Without a possible step, finish."""
        seconds_left = self._context.spec.scenario.duration - state.phase_seconds
        if self._timing == "during_fault" and self._get_previous_event(state).end_seconds:
            self._timing = "at_return"
        options = self._list_options(state)
        if not options or seconds_left < END_MARGIN_SECONDS:
            self.is_finished = True
            return []
        step = self._draw_step(list(options))
        victims = options[step] if step.relation == "all" else [self._random.choice(options[step])]
        start_keys = self._get_start_keys(state)
        self._steps += (step,)
        self._context.weights.count_last_step(self._steps)
        self._hit_servers.update(victims)
        self.is_finished = len(self._steps) == self._step_count
        if not self.is_finished:
            self._draw_timing(state)
        faults = []
        shared_duration = self._draw_duration(step) if self._random.random() < 0.5 else None
        for server in victims:
            event_id = f"{self._id}-{len(self._steps)}-{server}"
            duration = shared_duration or self._draw_duration(step)
            settings = FaultSettings(
                id=event_id,
                nodes=[server],
                duration=round(min(duration, seconds_left - END_MARGIN_SECONDS / 2), 3),
                guarded=True,
                sequence_id=self._id,
                sequence_class=describe_sequence_class(self._steps),
                **start_keys,
                **self._draw_action_keys(step.action, server, state),
            )
            faults.append(PlannedFault(event_id, settings, server))
        self._previous = self._random.choice(faults)
        return faults

    def _is_healed(self, state: StoreState) -> bool:
        return self._healed_seconds > state.health.get_last_fault_end(self.servers)

    def _get_previous_event(self, state: StoreState) -> FaultEvent:
        assert self._previous is not None
        event = state.health.get_event(self._previous.event_id)
        assert event is not None
        return event

    def _get_primary(self, state: StoreState) -> int | None:
        latest = state.statuses.get(self.servers)
        return latest.status.primary if latest else None

    def _list_next_steps(self, state: StoreState) -> list[StepClass]:
        has_primary = self._get_primary(state) is not None
        return list(list_steps(self._context.actions, get_last_action(self._steps), has_primary))

    def _list_options(self, state: StoreState) -> dict[StepClass, list[int]]:
        """Return the steps that can start now, each with its possible victims."""
        if self._previous and self._get_previous_event(state).error:
            return {}
        victims: dict[str, set[int]] = {action: set() for action in self._context.actions}
        open_events = [e for e in state.health.get_open_events() if e.affects_servers(self.servers)]
        for server in self.servers:
            open_actions = {e.action for e in open_events if e.affects_servers([server])}
            for action in self._context.actions:
                if (
                    server in state.capabilities
                    and action in state.capabilities[server].actions
                    and "unreachable" not in open_actions
                    and open_actions.isdisjoint(_BLOCKING_ACTIONS.get(action, ()))
                    and is_survivable(action, server, self._context.spec.contract, state)
                ):
                    victims[action].add(server)
        related = self._get_related_servers(state)
        return {
            step: sorted(candidates)
            for step in self._list_next_steps(state)
            if step.timing == self._timing
            and (candidates := victims[step.action] & related[step.relation])
            and (step.relation != "all" or len(candidates) > 1)
        }

    def _get_related_servers(self, state: StoreState) -> dict[str, set[int]]:
        members = set(self.servers)
        same = {self._previous.node_index} if self._previous else set()
        spared = members - self._hit_servers
        return {
            "any": members,
            "all": members,
            "same": same,
            "peer": members - same,
            "primary": members & {self._get_primary(state)},
            "last_up": spared if len(spared) == 1 else set(),
        }

    def _draw_step(self, steps: list[StepClass]) -> StepClass:
        weights = [self._context.weights.get_weight(self._steps, step) for step in steps]
        return self._random.choices(steps, weights)[0]

    def _draw_timing(self, state: StoreState) -> None:
        context, window = self._context, self._context.spec.contract.heal_window
        self._timing = self._draw_step(self._list_next_steps(state)).timing
        if self._timing == "during_fault":
            self._delay = self._draw_outage() / 2
        elif self._timing == "at_return":
            self._delay = self._draw_log_uniform(_MIN_DELAY_SECONDS, window * _RETURN_FRACTION)
        elif self._timing == "after_heal":
            self._delay = self._draw_log_uniform(_MIN_DELAY_SECONDS, context.max_outage / 2)
        elif context.heal_times and self._random.random() < 0.75:
            self._delay = self._random.choice(context.heal_times) * self._random.random()
        else:
            self._delay = self._draw_log_uniform(window * _RETURN_FRACTION, window / 2)

    def _draw_duration(self, step: StepClass) -> float:
        if step.action == "command":  # the fault lasts for as long as the command runs
            duration = 0.0
        elif step.action in _LONG_ACTIONS and self._random.random() < _LONG_PROBABILITY:
            duration = self._random.uniform(0.5, 1) * self._context.max_outage
        else:
            duration = self._draw_outage()
        if not self.is_finished and self._timing == "during_fault":
            duration += self._delay + _OVERLAP_SECONDS
        return duration

    def _draw_outage(self) -> float:
        """Half are log-uniform, to find races. The others are long enough to miss many writes."""
        if self._random.random() < 0.5:
            return self._draw_log_uniform(_MIN_OUTAGE_SECONDS, self._context.max_outage)
        return self._random.uniform(_MIN_OUTAGE_SECONDS, self._context.max_outage)

    def _draw_log_uniform(self, low: float, high: float) -> float:
        low = max(low, _MIN_DELAY_SECONDS)
        return math.exp(self._random.uniform(math.log(low), math.log(max(low, high))))

    def _get_start_keys(self, state: StoreState) -> dict[str, Any]:
        """Return the keys of FaultSettings that say when the step starts, for `replay.toml`."""
        if self._previous is None:
            return {"at": round(state.phase_seconds, 3)}
        event = self._get_previous_event(state)
        if event.end_seconds is None:
            key, seconds = "after_start_of", event.applied_seconds or event.begin_seconds
        else:
            key, seconds = "after_end_of", event.end_seconds
        return {key: event.id, "at": round(state.now_seconds - seconds, 3)}

    def _draw_action_keys(self, action: str, server: int, state: StoreState) -> dict[str, Any]:
        context, capabilities = self._context, state.capabilities[server]
        keys: dict[str, Any] = {"action": action}
        match action:
            case "partition":
                keys["direction"] = self._random.choice(get_args(Direction))
            case "wipe_disk":
                keys["heal_window"] = context.wipe_heal_window
            case "command":
                keys["name"] = self._random.choice(capabilities.commands)
                keys["heal_window"] = context.wipe_heal_window
            case "slow_disk":  # up to beyond the timeout, so that writes land after it
                timeout = context.spec.scenario.workload.operation_timeout
                longest = min(
                    1.5 * timeout, context.max_outage, context.spec.contract.heal_window / 4
                )
                keys["delay"] = round(self._draw_log_uniform(longest / 50, longest), 3)
            case "corrupt_disk":
                assert state.placement is not None  # the safety check needs it
                keys["damage"] = self._random.choice(capabilities.damages)
                block_count = _MAX_DAMAGED_BYTES // context.spec.layout.block_size
                # A large range meets reads, writes and heals. A roll-back needs the writes.
                if keys["damage"] != "roll_back" and self._random.random() < 0.5:
                    block_count = round(self._draw_log_uniform(1, block_count))
                keys |= state.placement.draw_range([self.servers], block_count, self._random)
        return keys
