"""One entry of the fault timeline.

Times are run seconds: a monotonic clock of the coordinator that stands still while the coordinator
is down. It never runs ahead of real time, so a window measured on it is never too short.
"""

import math
from collections.abc import Collection, Iterable
from typing import Literal

from msgspec import Struct

from stamphunt.model.roles import Role

# A "metadata" fault affects every replica set. A stall has the role "machine".
EventRole = Role | Literal["machine"]

STALL_ACTION = "stall"
RESTART_ACTION = "restart"  # of the coordinator, for `stamphunt update`
SEQUENCE_PREFIX = "s"  # followed by its number, in the ID of a generated sequence
COLOCATED_SUFFIX = "-colocated"
CHECKER_PROCESS_DETAIL = "one checker process"  # of a client host, whose mounts are not affected


class WallClockAnchor(Struct, frozen=True):
    """The coordinator's wall clock, for display only. It holds until the next anchor."""

    run_seconds: float
    unix_seconds: float


class FaultEvent(Struct, frozen=True, kw_only=True):
    id: str
    # A FaultAction, "crash", "unreachable", "metadata_outage", "external", "stall" or "restart".
    action: str
    role: EventRole
    index: int
    node: str  # display name
    begin_seconds: float
    applied_seconds: float | None = None  # when its machine reported the attempt to apply it
    triggered_seconds: float | None = None  # of the first held packet or matched system call
    # None while the fault lasts. A stall always has an end, which advances while it lasts.
    end_seconds: float | None = None
    heal_window_seconds: float
    # A history position just after the heal window. Only for an action that a waiver can name.
    healed_position: int | None = None
    planned: bool = True
    confirmed: bool = False  # the machine reported that the fault was applied
    skipped: bool = False  # it had nothing to act on, such as no spare server or no stored data
    block_writes: int = 0  # issued to the affected replica sets while it lasted
    is_late: bool = False  # its order had not reached its machine when its phase ended
    # Of the coordinator: a server's or a client's machine was out of contact around that time.
    may_hide_outage: bool = False
    error: str = ""  # why applying or undoing it failed, with hook output
    end_request_id: str = ""  # of the `stamphunt fault end` that ended it
    detail: str = ""  # a command's name, the kind of a corruption, or what was stalled
    sequence_id: str = ""  # shared by the events of one generated fault sequence
    sequence_class: str = ""  # its steps up to this one, as text, equal across runs
    # Of a link fault, which has one event for each server and client host in them. It has none for
    # the metadata service, which the other replica sets still reach.
    sides: tuple[tuple[str, ...], ...] = ()
    # Of a syscall_fault, once it has ended: each (call, path class, count) that it observed.
    observed_calls: tuple[tuple[str, str, int], ...] = ()
    # Of an outage of a server's machine: the servers that joined the run there, and share it.
    joined_servers: tuple[int, ...] = ()

    @property
    def node_indexes(self) -> tuple[int, ...]:
        return self.index, *self.joined_servers

    def affects_servers(self, servers: Collection[int]) -> bool:
        is_listed = any(index in servers for index in self.node_indexes)
        return self.role == "metadata" or (self.role == "server" and is_listed)

    @property
    def has_met_writes(self) -> bool:
        """`block_writes` counts from the order, so it proves nothing for a late fault."""
        return self.block_writes > 0 and not self.is_late

    @property
    def heal_deadline_seconds(self) -> float:
        """For display only: `ReplicaSetHealth.get_heal_deadline` also counts stalls."""
        return math.inf if self.end_seconds is None else self.end_seconds + self.heal_window_seconds


def get_table_index(event_id: str) -> int | None:
    """Return the index of the `[[faults]]` table that an event is from, if it is from one."""
    prefix = event_id.partition("-")[0]
    return int(prefix) if prefix.isdecimal() else None


def is_first_occurrence(event_id: str) -> bool:
    """Return whether an event is from a `[[faults]]` table, and not from a repetition of it."""
    return get_table_index(event_id) is not None and event_id.split("-")[1:2] == ["0"]


def count_begun_occurrences(events: Iterable[FaultEvent]) -> dict[int, int]:
    """Return the counts by table index. `events` must have each table's latest occurrence."""
    counts: dict[int, int] = {}
    for event in events:
        if (index := get_table_index(event.id)) is not None:
            counts[index] = max(counts.get(index, 0), int(event.id.split("-")[1]) + 1)
    return counts


def is_colocated(event: FaultEvent) -> bool:
    """Return whether `event` is a copy, for another node of a fault's sides or machine."""
    return COLOCATED_SUFFIX in event.id


def is_generated(event: FaultEvent) -> bool:
    """Return whether `event` is the first one of a fault of `[fault_generator]`."""
    return event.planned and not is_colocated(event) and get_table_index(event.id) is None


def collect_servers(events: Iterable[FaultEvent]) -> set[int]:
    return {index for event in events if event.role == "server" for index in event.node_indexes}
