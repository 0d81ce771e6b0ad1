"""When each fault of a scenario starts, and on which nodes. No I/O."""

import heapq
import itertools
import random
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from stamphunt.faults.actions.partition import is_local_run
from stamphunt.faults.protocol import FaultOrder
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import FaultSettings
from stamphunt.model.timeline import FaultEvent


class Occurrence(NamedTuple):
    seconds: float  # from the start of the phase
    fault_index: int  # in the scenario's `faults`
    number: int

    def get_event_id(self, slot: int) -> str:
        """Return the ID of the event on the occurrence's `slot`-th node."""
        return f"{self.fault_index}-{self.number}-{slot}"


def list_occurrences(spec: RunSpec, phase: str) -> Iterator[Occurrence]:
    """Yield in time order; without end if a fault has `every`, except during the load."""

    def repeat_fault(fault_index: int) -> Iterator[Occurrence]:
        fault = spec.scenario.faults[fault_index]
        period = fault.every or 0.0
        first = period if fault.at is None else fault.at
        for number in itertools.count() if period else [0]:
            seconds = first + number * period
            if number and phase == "load" and seconds >= spec.scenario.duration:
                return
            yield Occurrence(seconds, fault_index, number)

    faults = enumerate(spec.scenario.faults)
    return heapq.merge(*(repeat_fault(index) for index, fault in faults if fault.phase == phase))


def select_nodes(
    spec: RunSpec, occurrence: Occurrence, events: Sequence[FaultEvent], now: float
) -> list[int]:
    """Return the victims. They follow from the seed, except where a wipe would lose data."""
    fault = spec.scenario.faults[occurrence.fault_index]
    if fault.nodes:
        return list(dict.fromkeys(fault.nodes))
    if fault.action == "wipe_disk" and fault.role in ("server", "checker"):
        related = [event for event in events if event.role in (fault.role, "metadata")]
        if (index := find_unhealed_wipe(related, now)) is not None:
            return [index]
    generator = random.Random(f"{spec.scenario.seed}/{occurrence.fault_index}/{occurrence.number}")
    return generator.sample(range(spec.get_node_count(fault.role)), fault.count)


def find_unhealed_wipe(events: Sequence[FaultEvent], now: float) -> int | None:
    """Return the node of the last wipe, unless a whole heal window without faults has followed it.

    Until then some data may have one copy, so only that same node is safe to wipe. `events` are
    those of one role, in order of their begin.
    """
    wiped_index = None
    deadline = 0.0
    for event in events:
        if event.begin_seconds >= deadline:
            wiped_index = None
        if event.action == "wipe_disk":
            wiped_index = event.index
        deadline = max(deadline, event.heal_deadline_seconds)
    return wiped_index if now < deadline else None


def list_colocated_servers(spec: RunSpec, fault: FaultSettings, index: int) -> list[int]:
    """Return the other servers that `fault` on node `index` hits, because they share a machine."""
    if fault.action != "partition" or is_local_run(spec):
        return []
    machine = spec.machine_indexes[fault.role][index]
    return [
        server
        for server, owner in enumerate(spec.machine_indexes["server"])
        if owner == machine and (fault.role, index) != ("server", server)
    ]


def make_order(spec: RunSpec, event: FaultEvent) -> FaultOrder:
    """Return the order of a planned event, which its ID determines."""
    return FaultOrder(
        id=event.id,
        settings=spec.scenario.faults[int(event.id.partition("-")[0])],
        index=event.index,
        process_choice=random.Random(f"{spec.scenario.seed}/{event.id}").getrandbits(31),
    )
