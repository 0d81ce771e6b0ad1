"""The fault generator: runs fault sequences on many replica sets at once. No I/O.

After a sequence, each server is free once it is verified. No sequence starts on one that has a
suspect copy, which needs a heal window without faults to become a finding.
"""

import math
import random
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec import structs

from stamphunt.faults.generator.aiming import get_load_lead
from stamphunt.faults.generator.builder import SequenceOptions
from stamphunt.faults.generator.composer import SequenceComposer
from stamphunt.faults.generator.safety import (
    is_awaiting_verification,
    is_survivable,
    may_lose_copies,
    needs_intact_peers,
)
from stamphunt.faults.generator.schedule import FaultSchedule
from stamphunt.faults.generator.sequence import FaultSequence
from stamphunt.faults.generator.state import PlannedFault, ServerSet, SourceRequests, StoreState
from stamphunt.faults.generator.steps import StepWeights, list_possible_actions
from stamphunt.faults.generator.templates import TemplateQueue
from stamphunt.faults.protocol import ServerCapabilities
from stamphunt.model.fault_coverage import FaultCoverage, parse_sequence_class
from stamphunt.model.fault_event import SEQUENCE_PREFIX
from stamphunt.model.fault_settings import (
    DESTRUCTIVE_ACTIONS,
    FAULT_ACTIONS,
    FaultAction,
    FaultSettings,
)
from stamphunt.model.obligations import ObligationAccount
from stamphunt.model.placement_index import PlacementIndex
from stamphunt.model.run import RunSpec

_END_MARGIN_SECONDS = 0.5  # no step starts this close to the end of the load
_SCAN_INTERVAL_SECONDS = 0.1
_POLL_INTERVAL_SECONDS = 0.05  # of a sequence that waits for anything but its own events
_MAX_SCANNED_SETS = 500
_STATUS_TIMEOUT_SECONDS = 0.25  # after it, a sequence starts without knowing the primary
_FULL_WINDOW_PROBABILITY = 0.1  # for damage that comes after the copies have matched
_MIN_LOAD_WINDOWS = 5  # in a shorter load, only the final audit waits for a whole window
_MAX_SEQUENCE_HOSTS = 4
# Of the load. An earlier power loss would find few acknowledged writes and synced files to lose.
_WARM_UP_FRACTION = 0.1
_MAX_WARM_UP_SECONDS = 20.0
_NO_CAPABILITIES = ServerCapabilities(actions=())


@dataclass(eq=False)
class _Reservation:
    servers: ServerSet
    begin_seconds: float
    keeps_window: bool  # a whole heal window without faults follows the sequence
    locked_servers: set[int]  # no other sequence starts on these
    schedule: FaultSchedule | None = None  # None until the sequence is drawn
    damaged_servers: set[int] = field(default_factory=set)  # by any step, even a future one
    wake_seconds: float = -math.inf  # until then, the schedule's last results hold
    requests: SourceRequests | None = None
    is_finished: bool = False


class FaultGenerator:
    """Implements FaultSource for `[fault_generator]`."""

    def __init__(self, spec: RunSpec, coverage: FaultCoverage, first_number: int = 1) -> None:
        """`coverage` has the sequences so far. `first_number` continues their numbering."""
        assert spec.scenario.fault_generator is not None
        self._spec = spec
        self._settings = spec.scenario.fault_generator
        self._weights = StepWeights(coverage, self._settings.prefer_uncovered)
        self._composer = SequenceComposer(self._weights)
        self._templates = TemplateQueue(spec.scenario)
        self._random = random.Random(f"{spec.scenario.seed}/generator/{first_number}")
        self._next_number = first_number
        self._reservations: list[_Reservation] = []
        self._heal_times: deque[float] = deque(maxlen=50)
        self._running: dict[str, _Reservation] = {}  # by sequence ID
        self._health_revision = 0
        self._possible_actions: tuple[int, list[FaultAction]] = 0, []  # of that many servers
        self._next_scan_seconds = -math.inf
        self._repeated_at: dict[str, ObligationAccount] = {}  # an action's heals at its last repeat
        self.wait_seconds = 0.0

    def select_next_faults(self, state: StoreState) -> list[PlannedFault]:
        """Return at most one fault, so that the safety check of the next one sees it."""
        seconds_left = self._spec.scenario.duration - state.phase_seconds
        self.wait_seconds = _SCAN_INTERVAL_SECONDS
        if seconds_left < _END_MARGIN_SECONDS:
            self._reservations.clear()
            return []
        if state.now_seconds >= self._next_scan_seconds and state.placement and state.capabilities:
            self._next_scan_seconds = state.now_seconds + _SCAN_INTERVAL_SECONDS
            self._release_sets(state)
            if not state.is_load_paused:  # a fault would meet no write, and add to the judges' lag
                self._reserve_sets(state, state.placement)
        for event in state.health.list_changes(self._health_revision):
            if event.sequence_id in self._running:
                self._running[event.sequence_id].wake_seconds = -math.inf
        self._health_revision, now = state.health.revision, state.now_seconds
        for item in [item for item in self._reservations if item.wake_seconds <= now]:
            is_overdue = now > item.begin_seconds + _STATUS_TIMEOUT_SECONDS
            if item.schedule is None and (is_overdue or item.servers in state.statuses):
                self._start_sequence(item, state)
            if item.schedule is not None and (faults := _advance_sequence(item, state)):
                self.wait_seconds, limit = 0.0, round(seconds_left - _END_MARGIN_SECONDS / 2, 3)
                return [_limit_duration(fault, limit) for fault in faults]
        wake_times = [item.wake_seconds for item in self._reservations if item.schedule]
        self.wait_seconds = min(self.wait_seconds, min(wake_times, default=math.inf) - now)
        return []

    def add_requests(self, requests: SourceRequests, state: StoreState) -> None:
        for item in self._reservations:
            if item.schedule is None:
                requests.status_sets.append(item.servers)
            elif not item.is_finished:
                if item.requests is None:
                    item.requests = SourceRequests()
                    item.schedule.add_requests(item.requests, state)
                requests.status_sets += item.requests.status_sets
                requests.aimed_servers += item.requests.aimed_servers
                requests.load_overrides += item.requests.load_overrides

    def _release_sets(self, state: StoreState) -> None:
        for sequence_id, item in list(self._running.items()):
            if item.schedule is None or not item.is_finished:
                continue
            get_deadline = state.health.get_heal_deadline
            if not (item.keeps_window and state.now_seconds < get_deadline(item.servers)):
                item.locked_servers.clear()
            if not (item.locked_servers or self._is_awaited(item.damaged_servers, state)):
                self._reservations.remove(self._running.pop(sequence_id))
                self._count_steps(item.schedule.list_unstarted_faults(state), -1)

    def _is_awaited(self, servers: Iterable[int], state: StoreState) -> bool:
        return any(is_awaiting_verification(server, self._spec, state) for server in servers)

    def _reserve_sets(self, state: StoreState, placement: PlacementIndex) -> None:
        if len(self._reservations) == self._settings.max_parallel_sequences:
            return
        reserved = {server for item in self._reservations for server in item.locked_servers}
        is_long = self._spec.scenario.duration > _MIN_LOAD_WINDOWS * self._spec.contract.heal_window
        candidates = placement.sample_sets(_MAX_SCANNED_SETS, self._random)
        # In order from a random set on: neighbors in that order overlap most, so more sets fit.
        for servers in sorted(candidates, key=lambda servers: (servers < candidates[0], servers)):
            if len(self._reservations) == self._settings.max_parallel_sequences:
                return
            if (
                reserved.isdisjoint(servers)
                and not state.capabilities.keys().isdisjoint(servers)
                and not state.health.has_suspects(servers)
                and not self._is_awaited(servers, state)
            ):
                reserved.update(servers)
                keeps_window = is_long and self._random.random() < _FULL_WINDOW_PROBABILITY
                self._reservations.append(
                    _Reservation(servers, state.now_seconds, keeps_window, set(servers))
                )

    def _start_sequence(self, item: _Reservation, state: StoreState) -> None:
        spec, sequence_id = self._spec, f"{SEQUENCE_PREFIX}{self._next_number}"
        self._next_number += 1
        generator = random.Random(f"{spec.scenario.seed}/{sequence_id}")
        latest = state.statuses.get(item.servers)
        primary = latest.status.primary if latest else None
        servers = sorted(item.servers, key=lambda server: (server != primary, generator.random()))
        host_count = spec.scenario.workload.host_count
        first_host = generator.randrange(host_count)
        hosts = [(first_host + offset) % host_count for offset in range(host_count)]
        options = self._create_options(servers, hosts, primary is not None, state)
        sequence = self._templates.take_sequence(partial(_can_start, options, len(servers)))
        if not sequence and (sequence := self._repeat_action(options, generator, state)):
            item.keeps_window = True
        sequence = sequence or self._composer.draw_sequence(options, generator)
        leads = [get_load_lead(fault, spec.contract.heal_window) for fault in sequence.faults[:1]]
        start_seconds = state.phase_seconds + sum(leads)
        if any(fault.action == "power_loss" for fault in sequence.faults[:1]):
            warm_up = min(_WARM_UP_FRACTION * spec.scenario.duration, _MAX_WARM_UP_SECONDS)
            start_seconds = max(start_seconds, warm_up)
        faults = sequence.instantiate(sequence_id, servers, hosts, start_seconds)
        item.damaged_servers = {fault.nodes[0] for fault in faults if may_lose_copies(fault)}
        if state.placement and any(needs_intact_peers(fault, spec) for fault in faults):
            is_known = state.placement.is_complete
            sets = state.placement.get_sets(item.damaged_servers)
            item.locked_servers.update(*sets, () if is_known else state.capabilities)
        item.schedule = FaultSchedule(spec, "load", faults, self._heal_times)
        self._running[sequence_id] = item
        self._count_steps(faults, 1)

    def _repeat_action(
        self, options: SequenceOptions, generator: random.Random, state: StoreState
    ) -> FaultSequence | None:
        """Return one fault of an action whose heals were all superseded or unobserved."""
        for action, heals in state.heals.items():
            if not heals.observed_count and heals != self._repeated_at.get(action):
                sequence = self._composer.draw_single_fault(options, generator, action)
                if sequence.faults:
                    self._repeated_at[action] = heals
                    return sequence
        return None

    def _count_steps(self, faults: list[FaultSettings], count: int) -> None:
        for steps in {parse_sequence_class(fault.sequence_class) for fault in faults} - {()}:
            self._weights.count_last_step(steps, count)

    def _create_options(
        self, servers: list[int], hosts: list[int], has_primary: bool, state: StoreState
    ) -> SequenceOptions:
        spec = self._spec
        damaged = {server for item in self._reservations for server in item.damaged_servers}
        omitted = self._draw_omitted_actions(self._list_possible_actions(state))
        ended = self._list_ended_actions(state)
        capabilities = {}
        for role, by_index, indexes in (
            ("server", state.capabilities, servers),
            ("client", state.client_capabilities, hosts[:_MAX_SEQUENCE_HOSTS]),
            ("metadata", state.metadata_capabilities, range(spec.get_node_count("metadata"))),
        ):
            # A fault of the metadata service would restart the heal window of every suspect.
            is_spared = role == "metadata" and state.health.has_suspects(state.capabilities)
            excluded = omitted | ended if role == "server" else omitted
            for number, index in enumerate(indexes):
                item = by_index.get(index, _NO_CAPABILITIES)
                capabilities[f"{role}-{number}"] = structs.replace(
                    item,
                    actions=tuple(a for a in item.actions if not (a in excluded or is_spared)),
                    link_actions=tuple(a for a in item.link_actions if a not in omitted),
                )

        results: dict[tuple[int, bool, bool, bool], bool] = {}

        def is_member_survivable(fault: FaultSettings) -> bool:
            server, needs_peers = servers[fault.nodes[0]], needs_intact_peers(fault, spec)
            key = server, needs_peers, may_lose_copies(fault), fault.destroys_copies
            if key not in results:
                locks = (item.locked_servers for item in self._reservations if needs_peers)
                victims = damaged | set[int]().union(*locks).difference(servers)
                results[key] = is_survivable(fault, server, spec, state, victims)
            return results[key] and fault.action not in ended

        return SequenceOptions(
            spec=spec,
            capabilities=capabilities,
            has_primary=has_primary,
            is_survivable=is_member_survivable,
            heal_times=self._heal_times,
        )

    def _list_ended_actions(self, state: StoreState) -> set[FaultAction]:
        """After these, an incremental audit would have to read the whole server again."""
        if (plan := state.verification) is None:
            return set()
        heal_window = self._spec.contract.heal_window
        windows = dict.fromkeys(DESTRUCTIVE_ACTIONS, self._settings.wipe_heal_window or heal_window)
        windows["power_loss"] = heal_window
        return {
            action
            for action, window in windows.items()
            if state.phase_seconds >= plan.get_last_damage_time(window)
        }

    def _list_possible_actions(self, state: StoreState) -> list[FaultAction]:
        """Each server's capabilities are loaded once."""
        if self._possible_actions[0] != (count := len(state.capabilities)):
            self._possible_actions = count, list_possible_actions(state.capabilities.values())
        return self._possible_actions[1]

    def _draw_omitted_actions(self, possible: list[FaultAction]) -> set[FaultAction]:
        """The result depends only on the seed, and leaves at least one of `possible`."""
        generator = random.Random(f"{self._spec.scenario.seed}/actions")
        fraction = self._settings.omitted_action_fraction
        omitted = {action for action in FAULT_ACTIONS if generator.random() < fraction}
        if possible and omitted.issuperset(possible):
            omitted.remove(generator.choice(possible))
        return omitted


def _advance_sequence(item: _Reservation, state: StoreState) -> list[PlannedFault]:
    assert item.schedule is not None
    faults, item.requests = item.schedule.select_next_faults(state), None
    item.wake_seconds = now = state.now_seconds
    if item.schedule.wait_seconds:
        item.is_finished = item.schedule.is_finished(state)
        idle_seconds = item.schedule.get_idle_seconds(state)
        poll_seconds = _POLL_INTERVAL_SECONDS - now % _POLL_INTERVAL_SECONDS  # all poll together
        item.wake_seconds += min(item.schedule.wait_seconds, idle_seconds or poll_seconds)
    return faults


def _can_start(options: SequenceOptions, member_count: int, template: FaultSequence) -> bool:
    metadata = options.capabilities.get("metadata-0", _NO_CAPABILITIES)
    # A template may come from a set that was under-replicated when its sequence was drawn.
    return template.member_count <= member_count and all(
        metadata.actions if fault.role == "metadata" else options.is_survivable(fault)
        for fault in template.faults
        if fault.role == "metadata" or (fault.role == "server" and fault.nodes)
    )


def _limit_duration(fault: PlannedFault, max_seconds: float) -> PlannedFault:
    duration = min(float(fault.settings.duration), max_seconds)
    return fault._replace(settings=structs.replace(fault.settings, duration=duration))
