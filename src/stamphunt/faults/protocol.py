"""What the coordinator asks of an agent, and what the agent asks of its processes."""

from collections.abc import Sequence
from typing import Annotated, Literal, Protocol

from msgspec import Meta, Struct

from stamphunt.model.fault_settings import Damage, FaultAction, FaultSettings
from stamphunt.model.roles import Role
from stamphunt.transport.method import Method

# "stuck": undoing the fault failed, so the node may still be affected.
FaultState = Literal["applying", "active", "ended", "stuck"]

POLL_SECONDS = 5.0


class FaultOrder(Struct, frozen=True, kw_only=True):
    """One listed or generated fault, applied to one node."""

    id: Annotated[str, Meta(pattern=r"\A[a-z0-9-]{1,64}\Z")]
    settings: FaultSettings
    index: int  # of the node
    seed: int = 0  # for the agent's draws, such as which client process to kill


class FaultStatus(Struct, frozen=True, kw_only=True):
    state: FaultState = "applying"
    confirmed: bool = False
    skipped: bool = False
    error: str = ""


class ServerCapabilities(Struct, frozen=True, kw_only=True):
    """What the fault generator may do to one server."""

    actions: tuple[FaultAction, ...]
    commands: tuple[str, ...] = ()
    damages: tuple[Damage, ...] = ()


class ReplicaSetStatus(Struct, frozen=True):
    """What the store says about a replica set. It times faults, and never decides a verdict."""

    primary: int | None = None
    is_healed: bool | None = None


# Starts the order unless its ID is known. Replies once the status differs from the given one, or
# after POLL_SECONDS.
RUN_FAULT: Method[tuple[FaultOrder, FaultStatus], FaultStatus] = Method(
    "faults.run", tuple[FaultOrder, FaultStatus], FaultStatus
)
# The reply is by server index.
GET_CAPABILITIES: Method[None, dict[int, ServerCapabilities]] = Method(
    "faults.get_capabilities", None, dict[int, ServerCapabilities]
)
GET_SET_STATUS: Method[list[int], ReplicaSetStatus] = Method(
    "faults.get_set_status", list[int], ReplicaSetStatus
)


class FaultError(Exception):
    """A fault could not be applied or undone. The message goes to `FaultEvent.error`."""


class ProcessControl(Protocol):
    """The processes of one machine."""

    def get_process_names(self, role: Role, index: int, process: str = "all") -> list[str]:
        """Return the node's processes of kind `process`, never its scanner."""

    def get_all_process_names(self, role: Role, index: int) -> list[str]: ...

    async def kill(self, names: Sequence[str]) -> None:
        """Return when the processes are dead. They stay down until `start`."""

    async def start(self, names: Sequence[str]) -> None:
        """Return when the processes listen, or when a later `kill` has overridden this call."""

    def pause(self, names: Sequence[str]) -> None: ...

    def resume(self, names: Sequence[str]) -> None: ...
