"""A scenario's `[[faults]]` and `[fault_generator]` tables, and their limits."""

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import Literal, get_args

from stamphunt.model.roles import Role
from stamphunt.model.settings import (
    MAX_SECONDS,
    Duration,
    Fraction,
    Section,
    Size,
    check_before_end,
    check_range,
)
from stamphunt.model.toml_file import InvalidValueError

FaultAction = Literal[
    "kill",
    "pause",
    "fill_disk",
    "wipe_disk",
    "partition",
    "power_loss",
    "corrupt_disk",
    "slow_disk",
    "command",
    "delay_link",
    "syscall_fault",
]
# "generator" marks a step of a template, which `[fault_generator]` starts on any free replica set.
FaultPhase = Literal["prefill", "load", "final_audit", "generator"]
Direction = Literal["both", "inbound", "outbound"]
PermanentDamage = Literal["flip", "zero", "roll_back", "fail"]
Damage = Literal[PermanentDamage, "transient"]  # the last is reverted when its fault ends
FaultLoad = Literal["steady", "burst", "pause", "idle_reader"]
CallEffect = Literal["kill", "delay", "EIO", "ENOSPC", "short_write"]

FAULT_ACTIONS: tuple[FaultAction, ...] = get_args(FaultAction)
DAMAGES: tuple[Damage, ...] = get_args(PermanentDamage)
CALL_EFFECTS: tuple[CallEffect, ...] = get_args(CallEffect)
LINK_ACTIONS: tuple[FaultAction, ...] = ("partition", "delay_link")
DISK_DAMAGE_ACTIONS: tuple[FaultAction, ...] = ("wipe_disk", "corrupt_disk")
# These may destroy a server's copies. What a command does is unknown: it may replace the disk.
DESTRUCTIVE_ACTIONS: tuple[FaultAction, ...] = (*DISK_DAMAGE_ACTIONS, "command")

MAX_SCHEDULED_FAULTS = 200_000
MAX_SEQUENCE_STEPS = 12
FIRST_GENERATED_SECONDS = 1.0  # a load of this length or less may get no generated fault
MAX_DAMAGED_BYTES = 64 << 20

_PROCESS_ROLES = {
    **dict.fromkeys(("relay", "client", "mount"), "client"),
    **dict.fromkeys(("journal", "judge"), "checker"),
}
_KEY_ACTIONS: dict[str, tuple[str, ...]] = {
    "direction": ("partition",),
    "sides": LINK_ACTIONS,
    "min_packet_size": ("delay_link",),
    "name": ("command",),
    "delay": ("slow_disk", "syscall_fault"),
    **dict.fromkeys(("damage", "file", "block", "block_count", "aim"), ("corrupt_disk",)),
    **dict.fromkeys(("effect", "call", "path", "ordinal", "call_count"), ("syscall_fault",)),
}
PREDECESSOR_KEYS = ("after_start_of", "after_end_of", "after_trigger_of", "after_heal_of")


class FaultSettings(Section, frozen=True, kw_only=True):
    id: str = ""  # what `after_start_of` and `after_end_of` of later tables refer to
    action: FaultAction = "kill"
    role: Role = "server"
    phase: FaultPhase = "load"
    # `at` counts from when that fault is in effect, or has ended; otherwise from the phase's start.
    after_start_of: str = ""
    after_end_of: str = ""
    after_trigger_of: str = ""  # its first held packet, or its first matched system call
    after_heal_of: str = ""  # its servers are healed or verified
    at: Duration | None = None
    every: Duration | None = None
    max_count: int | None = None  # of its occurrences
    nodes: list[int] = []  # empty means `count` random nodes
    count: int = 1
    duration: Duration | Literal["forever"] = 4.0
    heal_window: Duration | None = None
    # Node names, in place of `role` and `nodes`. A partition cuts the links between every two
    # sides. delay_link holds what the first side sends to the second.
    sides: list[list[str]] = []
    direction: Direction = "both"  # what a partition drops, seen from the node or the first side
    min_packet_size: Size = 0  # delay_link lets a connection pass until it has a packet this large
    # For kill and pause. "mount" is the store's process on a client host: a gateway or FUSE daemon.
    process: Literal["all", "relay", "client", "mount", "journal", "judge"] = "all"
    name: str = ""  # of a command
    delay: Duration = 0.1  # what slow_disk adds to each sync, and syscall_fault to a matched call
    damage: Damage = "flip"
    file: int | None = None  # with `block`: where the damage starts. None draws it from the seed
    block: int = 0
    block_count: int = 1
    aim: Literal["any", "recent"] = "any"  # "recent" moves the range to a recent write, if any
    effect: CallEffect = "kill"
    # Shell patterns for the class of a syscall_fault. Without both, the tracer first observes the
    # server, and then takes the class that its machine has hit least often.
    call: str = ""
    path: str = ""
    ordinal: int = 1  # of the first call of the class that gets the effect, over all threads
    call_count: int = 1  # of consecutive calls of the class that get it
    load: FaultLoad = "steady"  # on `sequence_servers`, around the fault
    guarded: bool = False  # waits for due audits and for the safety check, like a generated fault
    sequence_id: str = ""  # these two are copied to the fault's events
    sequence_class: str = ""
    sequence_servers: list[int] = []  # the sequence's replica set, with its primary first
    template: str = ""  # in a `replay.toml`: the `sequence_id` of the sequence's template

    @property
    def predecessor_id(self) -> str:
        return (
            self.after_start_of or self.after_end_of or self.after_trigger_of or self.after_heal_of
        )

    @property
    def destroys_copies(self) -> bool:
        return self.action in DISK_DAMAGE_ACTIONS and self.role in ("server", "checker")

    @property
    def node_count(self) -> int:
        return len(self.nodes) or self.count


class FaultGeneratorSettings(Section, frozen=True, kw_only=True):
    actions: list[FaultAction] | None = None  # None: all that the set-up can carry out
    commands: list[str] | None = None  # None: all of the adapter and the hooks
    omitted_action_fraction: Fraction = 0.0  # each seed leaves out this share of the actions
    max_outage: Duration | None = None  # None: the contract's heal_window
    wipe_heal_window: Duration | None = None  # None: the contract's heal_window
    max_steps: int = MAX_SEQUENCE_STEPS
    max_parallel_sequences: int | None = None
    prefer_uncovered: bool = True
    repeat: bool = False  # start the templates in turn until the load ends, and draw nothing
    patterns: list[str] | None = None  # None: all. Random steps are always drawn
    changes_load: bool = True  # sequences concentrate or pause the load on their replica sets


def list_first_seconds(faults: Sequence[FaultSettings]) -> list[float]:
    """Return when each fault first begins in its phase, if applying and undoing take no time."""
    times: list[float] = []
    indexes: dict[str, int] = {}
    for index, fault in enumerate(faults):
        seconds = fault.at if fault.at is not None else fault.every or 0.0
        if fault.predecessor_id:
            seconds += times[indexes[fault.predecessor_id]]
        if fault.after_end_of or fault.after_heal_of:
            duration = faults[indexes[fault.predecessor_id]].duration
            seconds += math.inf if duration == "forever" else duration
        times.append(seconds)
        indexes[fault.id] = index
    return times


def count_occurrences(fault: FaultSettings, first_seconds: float, end_seconds: float) -> int:
    """Count those that begin before `end_seconds`, by more than a rounding error if periodic."""
    count = int(first_seconds < end_seconds)
    if count and fault.every:
        count = max(1, math.ceil(round((end_seconds - first_seconds) / fault.every, 6)))
    return count if fault.max_count is None else min(count, fault.max_count)


def count_due_faults(faults: Sequence[FaultSettings], phase_seconds: Mapping[str, float]) -> int:
    """Count one per node and repetition that begins before the end of its phase."""
    count = 0
    for fault, first_seconds in zip(faults, list_first_seconds(faults), strict=True):
        end_seconds = phase_seconds.get(fault.phase, 0.0)
        count += fault.node_count * count_occurrences(fault, first_seconds, end_seconds)
    return count


def count_scheduled_faults(faults: Sequence[FaultSettings], load_duration: float) -> int:
    """Every phase is assumed to last as long as the load."""
    return count_due_faults(faults, dict.fromkeys(get_args(FaultPhase), load_duration))


def validate_faults(
    faults: Sequence[FaultSettings], load_duration: float, node_counts: Mapping[Role, int | None]
) -> None:
    """Raise InvalidValueError. A node count of None is not known yet."""
    earlier: dict[str, FaultSettings] = {}
    for index, fault in enumerate(faults):
        key = f"faults[{index}]"
        _check_times(key, fault)
        _check_references(key, fault, earlier)
        _check_nodes(key, fault, node_counts[fault.role])
        _check_action_keys(key, fault)
        _check_sides(key, fault)
        earlier[fault.id] = fault
    for index, seconds in enumerate(list_first_seconds(faults)):
        if faults[index].phase == "load" and faults[index].max_count != 0:
            name = "every" if faults[index].at is None and faults[index].every else "at"
            check_before_end(f"faults[{index}].{name}", seconds, load_duration)
    scheduled_count = count_scheduled_faults(faults, load_duration)
    check_range("the number of scheduled faults", scheduled_count, 0, MAX_SCHEDULED_FAULTS)


def validate_fault_generator(settings: FaultGeneratorSettings, load_duration: float) -> None:
    if load_duration <= FIRST_GENERATED_SECONDS:
        problem = f"[fault_generator] needs more than {FIRST_GENERATED_SECONDS:g} s"
        raise InvalidValueError("duration", load_duration, problem)
    if settings.actions == []:
        raise InvalidValueError("fault_generator.actions", [], "expected at least one action")
    for name, minimum, maximum, unit in (
        ("max_outage", 0.01, MAX_SECONDS, " s"),
        ("wipe_heal_window", 0, MAX_SECONDS, " s"),
        ("max_steps", 1, MAX_SEQUENCE_STEPS, ""),
        ("max_parallel_sequences", 1, math.inf, ""),
    ):
        check_range(f"fault_generator.{name}", getattr(settings, name), minimum, maximum, unit)


def validate_templates(
    faults: Sequence[FaultSettings], generator: FaultGeneratorSettings | None
) -> None:
    first_steps: dict[str, FaultSettings] = {}
    sequence_ids = {fault.id: fault.sequence_id for fault in faults}
    for index, fault in enumerate(faults):
        if fault.phase != "generator":
            continue
        servers = first_steps.setdefault(fault.sequence_id, fault).sequence_servers
        names = [f"{fault.role}-{node}" for node in fault.nodes]
        names += itertools.chain(*fault.sides)
        members = {f"server-{server}" for server in servers}
        if generator is None:
            problem = "needs [fault_generator]"
        elif not (fault.id and fault.sequence_id and servers and fault.guarded):
            problem = "needs `id`, `sequence_id`, `sequence_servers` and guarded = true"
        elif fault.every or fault.duration == "forever" or len(fault.nodes) > 1:
            problem = 'conflicts with `every`, duration = "forever" and more than one node'
        elif fault.predecessor_id and sequence_ids[fault.predecessor_id] != fault.sequence_id:
            problem = "needs a predecessor with the same `sequence_id`"
        elif not all(name in members or name.startswith(("client-", "metadata")) for name in names):
            problem = f"needs servers from sequence_servers = {servers}"
        else:
            continue
        raise InvalidValueError(f"faults[{index}].phase", fault.phase, problem)
    if generator and generator.repeat and not first_steps:
        problem = 'needs a [[faults]] table with phase = "generator"'
        raise InvalidValueError("fault_generator.repeat", True, problem)


def _check_times(key: str, fault: FaultSettings) -> None:
    if fault.at is None and fault.every is None and not fault.predecessor_id:
        raise InvalidValueError(f"{key}.action", fault.action, "the fault needs `at` or `every`")
    check_range(f"{key}.at", fault.at, 0, MAX_SECONDS, " s")
    check_range(f"{key}.every", fault.every, 0.1, MAX_SECONDS, " s")
    check_range(f"{key}.max_count", fault.max_count, 0, math.inf)
    check_range(f"{key}.heal_window", fault.heal_window, 0, MAX_SECONDS, " s")
    if fault.duration != "forever":
        check_range(f"{key}.duration", fault.duration, 0, MAX_SECONDS, " s")
    elif fault.role == "coordinator":
        raise InvalidValueError(
            f"{key}.duration", fault.duration, "a run cannot end without its coordinator"
        )


def _check_references(key: str, fault: FaultSettings, earlier: Mapping[str, FaultSettings]) -> None:
    if fault.id and fault.id in earlier:
        raise InvalidValueError(f"{key}.id", fault.id, "an earlier fault has the same id")
    if not fault.predecessor_id:
        return
    predecessor = earlier.get(fault.predecessor_id)
    name, *other_names = (name for name in PREDECESSOR_KEYS if getattr(fault, name))
    if other_names:
        problem = f"conflicts with {other_names[0]}"
    elif predecessor is None or predecessor.phase != fault.phase:
        problem = f'no earlier fault with phase = "{fault.phase}" has this id'
    elif fault.every or predecessor.every:
        problem = "neither of the two faults may have `every`"
    elif (fault.after_end_of or fault.after_heal_of) and predecessor.duration == "forever":
        problem = "that fault never ends"
    elif fault.after_trigger_of and predecessor.action not in ("delay_link", "syscall_fault"):
        problem = 'only "delay_link" and "syscall_fault" have a trigger'
    else:
        return
    raise InvalidValueError(f"{key}.{name}", fault.predecessor_id, problem)


def _check_nodes(key: str, fault: FaultSettings, node_count: int | None) -> None:
    limit = math.inf if node_count is None else node_count
    scope = "" if node_count is None else f"; the run has {node_count} {fault.role} nodes"
    if len(set(fault.nodes)) < len(fault.nodes) or not all(0 <= i < limit for i in fault.nodes):
        raise InvalidValueError(
            f"{key}.nodes", fault.nodes, f"expected distinct node indexes from 0{scope}"
        )
    if fault.nodes and fault.count not in (1, len(fault.nodes)):
        raise InvalidValueError(
            f"{key}.count", fault.count, f"conflicts with nodes = {fault.nodes}"
        )
    if not 1 <= fault.count <= limit:
        raise InvalidValueError(f"{key}.count", fault.count, f"expected 1 or more nodes{scope}")


def _check_action_keys(key: str, fault: FaultSettings) -> None:
    defaults = FaultSettings()
    for name, actions in _KEY_ACTIONS.items():
        value = getattr(fault, name)
        if value != getattr(defaults, name) and fault.action not in actions:
            expected = " or ".join(f'"{action}"' for action in actions)
            raise InvalidValueError(f"{key}.{name}", value, f"needs action = {expected}")
    role = _PROCESS_ROLES.get(fault.process)
    if role and (fault.role != role or fault.action not in ("kill", "pause")):
        raise InvalidValueError(
            f"{key}.process", fault.process, f'needs role = "{role}", and "kill" or "pause"'
        )
    if fault.action == "command" and not fault.name:
        raise InvalidValueError(f"{key}.action", fault.action, "the fault needs a `name`")
    if fault.action == "corrupt_disk" and fault.role != "server":
        raise InvalidValueError(f"{key}.action", fault.action, 'needs role = "server"')
    if fault.action == "slow_disk" and fault.role not in ("server", "checker"):
        raise InvalidValueError(f"{key}.action", fault.action, 'needs role = "server" or "checker"')
    if fault.action == "syscall_fault" and fault.role not in ("server", "metadata"):
        problem = 'needs role = "server" or "metadata"'
        raise InvalidValueError(f"{key}.action", fault.action, problem)
    is_store_node = fault.role in ("server", "metadata") or fault.process == "mount"
    if fault.guarded and not (is_store_node and (fault.nodes or fault.sides)):
        raise InvalidValueError(f"{key}.guarded", True, "needs `sides`, or `nodes` of the store")
    if fault.load != "steady" and not fault.sequence_servers:
        raise InvalidValueError(f"{key}.load", fault.load, "needs `sequence_servers`")
    if fault.block and fault.file is None:
        raise InvalidValueError(f"{key}.block", fault.block, "needs `file`")
    check_range(f"{key}.delay", fault.delay, 0.001, 3600, " s")
    check_range(f"{key}.ordinal", fault.ordinal, 1, 1e9)
    check_range(f"{key}.call_count", fault.call_count, 1, 1e9)
    check_range(f"{key}.min_packet_size", fault.min_packet_size, 0, 60_000, " bytes")


def _check_sides(key: str, fault: FaultSettings) -> None:
    if fault.action == "delay_link" and len(fault.sides) != 2:
        problem = "expected two sides: the senders and the receivers"
    elif not fault.sides:
        return
    elif len(fault.sides) < 2 or not all(fault.sides):
        problem = "expected two or more sides, each with a node"
    elif fault.role != "server" or fault.nodes or fault.count != 1:
        problem = "conflicts with `role`, `nodes` and `count`"
    else:
        return
    raise InvalidValueError(f"{key}.sides", fault.sides, problem)
