"""What the coordinator asks of an agent, and what the agent asks of its processes."""

from collections.abc import Sequence
from typing import Annotated, Literal, Protocol

from msgspec import Meta, Struct

from stamphunt.model.fault_settings import CallEffect, Damage, FaultAction, FaultSettings
from stamphunt.model.roles import Role
from stamphunt.model.run import Endpoint
from stamphunt.model.sides import Node
from stamphunt.transport.method import Method

# "stuck": undoing the fault failed, so the node may still be affected.
FaultState = Literal["applying", "active", "ended", "stuck"]

POLL_SECONDS = 5.0


class FaultOrder(Struct, frozen=True, kw_only=True):
    """One listed or generated fault, applied to one node or to the links between its sides."""

    id: Annotated[str, Meta(pattern=r"\A[a-z0-9-]{1,64}\Z")]
    settings: FaultSettings
    index: int  # of the node
    seed: int = 0  # for the agent's draws, such as which client process to kill


class FaultStatus(Struct, frozen=True, kw_only=True):
    state: FaultState = "applying"
    confirmed: bool = False
    skipped: bool = False
    error: str = ""
    triggered: bool = False  # a packet was held, or a system call matched
    needs_trigger: bool = False  # its mechanism sees, and reports, everything that it acts on
    detail: str = ""  # the effect and the class of that call
    observed_calls: tuple[tuple[str, str, int], ...] = ()  # as in FaultEvent


class FaultAges(Struct, frozen=True):
    """The seconds since an agent had applied a fault, and since it had undone it."""

    applied_seconds: float
    ended_seconds: float


class ServerCapabilities(Struct, frozen=True, kw_only=True):
    """What the fault generator may do to one server, metadata node, or client host's mount."""

    actions: tuple[FaultAction, ...]
    commands: tuple[str, ...] = ()
    damages: tuple[Damage, ...] = ()
    link_actions: tuple[FaultAction, ...] = ()  # those in whose `sides` the node can be
    call_effects: tuple[CallEffect, ...] = ()  # of a syscall_fault
    obstacles: dict[FaultAction, str] = {}  # why each other action is not possible


class ReplicaSetStatus(Struct, frozen=True):
    """What the store says about a replica set. It times faults, and never decides a verdict."""

    primary: int | None = None
    is_healed: bool | None = None


# Starts the order unless its ID is known. Replies once the status differs from the given one, or
# after POLL_SECONDS.
RUN_FAULT: Method[tuple[FaultOrder, FaultStatus | None], FaultStatus] = Method(
    "faults.run", tuple[FaultOrder, FaultStatus | None], FaultStatus
)
# The request is the ID of an ended fault. The reply is None if the agent has restarted since.
GET_FAULT_AGES: Method[str, FaultAges | None] = Method("faults.get_ages", str, FaultAges | None)
# Returns whether a fault on the machine is not undone, be it one of an earlier agent.
HAS_UNFINISHED_FAULTS: Method[None, bool] = Method("faults.has_unfinished", None, bool)
# From an agent to another. A node that is down keeps its last listeners.
GET_LISTENERS: Method[Node, list[Endpoint]] = Method("faults.get_listeners", Node, list[Endpoint])
# From a process of the store to its agent. The request is the fault's ID.
REPORT_TRIGGER: Method[str, None] = Method("faults.report_trigger", str, None)
# The reply is by node index. The actions of the role "client" are those with process = "mount".
GET_CAPABILITIES: Method[Role, dict[int, ServerCapabilities]] = Method(
    "faults.get_capabilities", Role, dict[int, ServerCapabilities]
)
# Ends every fault on the machine now, and each later one as soon as it is applied.
END_FAULTS: Method[None, None] = Method("faults.end_all", None, None)
GET_SET_STATUS: Method[list[int], ReplicaSetStatus] = Method(
    "faults.get_set_status", list[int], ReplicaSetStatus
)


class FaultError(Exception):
    """A fault could not be applied or undone. The message goes to `FaultEvent.error`."""


class ProgressCallback(Protocol):
    def __call__(self, fault_id: str, **changes: object) -> None:
        """`changes` are fields of FaultStatus."""


class FaultMechanism(Protocol):
    """Carries out the faults of one node, or of a machine's links. Raises FaultError or OSError."""

    async def apply_fault(self, order: FaultOrder) -> bool:
        """Return whether there was anything to act on. Call `undo_fault` afterwards in any case."""

    async def maintain_fault(self, order: FaultOrder) -> None:
        """Keep the fault in effect. Called several times a second while it lasts."""

    async def undo_fault(self, order: FaultOrder) -> None:
        """Return when the victim is back, as far as its other faults allow. May be repeated."""


class ProcessControl(Protocol):
    """The processes of one machine."""

    def get_process_names(self, role: Role, index: int, process: str = "all") -> list[str]:
        """Return the node's processes of kind `process`, never its scanner."""

    def get_all_process_names(self, role: Role, index: int) -> list[str]: ...

    def list_pids(self, names: Sequence[str]) -> list[int]:
        """Return the IDs of those that run. Another thread may call it."""

    async def kill(self, names: Sequence[str]) -> None:
        """Return when the processes are dead. They stay down until `start`."""

    async def start(self, names: Sequence[str]) -> None:
        """Return when the processes listen, or when a later `kill` has overridden this call."""

    def pause(self, names: Sequence[str]) -> None: ...

    def resume(self, names: Sequence[str]) -> None: ...
