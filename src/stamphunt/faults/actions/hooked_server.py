"""Moves a server between states with its host's hooks. All methods block."""

from collections.abc import Collection

from stamphunt.faults.host_config import HookName, Hooks
from stamphunt.model.fault_settings import FaultSettings

DOWN_ACTIONS = ("kill", "wipe_disk", "power_loss")

_DISK_FLAGS = {"fill_disk": "full", "slow_disk": "slow"}


def get_sync_delay(faults: Collection[FaultSettings]) -> float:
    return max((fault.delay for fault in faults if fault.action == "slow_disk"), default=0.0)


class HookedServer:
    """Overlapping faults share one state, so each hook sees the server that it expects.

    A flag is set before its hook runs, and cleared after the undoing hook has succeeded. So a hook
    that fails halfway is undone too, and undoing can be repeated.
    """

    def __init__(self, hooks: Hooks) -> None:
        self._hooks = hooks
        self._flags: set[str] = set()  # "down", "unpowered", "paused", "full", "slow", "unhealed"
        self._directions: set[str] = set()

    def assume_applied(self, faults: Collection[FaultSettings]) -> None:
        """Take over the state that a crashed agent left."""
        actions = {fault.action for fault in faults}
        self._flags = _get_flags(faults) | ({"unpowered"} if "power_loss" in actions else set())
        self._flags.add("unhealed")
        self._directions = _get_directions(faults)

    def apply_fault(self, fault: FaultSettings) -> None:
        self._flags.add("unhealed")
        match fault.action:
            case "power_loss" if "unpowered" not in self._flags:
                self._flags = self._flags - {"paused"} | {"down"}
                self._set_flag("unpowered", "power_loss")
            case "kill" | "wipe_disk":
                self._clear_flag("paused", "resume")
                self._set_flag("down", "kill")
                if fault.action == "wipe_disk":
                    self._clear_flag("unpowered", "power_on")
                    self._hooks.run_hook("wipe")
            case "pause" if "down" not in self._flags:
                self._set_flag("paused", "pause")
            case "fill_disk" if "unpowered" not in self._flags:
                self._set_flag("full", "fill")
            case "slow_disk" if "unpowered" not in self._flags:
                self._set_flag("slow", "slow_disk", delay_seconds=fault.delay)
            case "partition" if fault.direction not in self._directions:
                self._directions.add(fault.direction)
                self._hooks.run_hook("partition", direction=fault.direction)

    def restore_storage(self, remaining: Collection[FaultSettings]) -> None:
        """Undo what affects the disk, unless the `remaining` faults need it."""
        if not any(fault.action == "power_loss" for fault in remaining):
            self._clear_flag("unpowered", "power_on")
        if "unpowered" not in self._flags:
            if "full" in _get_flags(remaining):
                self._set_flag("full", "fill")
            else:
                self._clear_flag("full", "unfill")
            if delay := get_sync_delay(remaining):
                self._set_flag("slow", "slow_disk", delay_seconds=delay)
            else:
                self._clear_flag("slow", "restore_disk")

    def restore_server(self, remaining: Collection[FaultSettings]) -> None:
        """Undo what affects the server's process, unless the `remaining` faults need it."""
        flags = _get_flags(remaining)
        for direction in sorted(self._directions - _get_directions(remaining)):
            self._hooks.run_hook("reconnect", direction=direction)
            self._directions.remove(direction)
        if "down" not in flags:
            self._clear_flag("down", "restart")
        if "paused" in flags:
            self._set_flag("paused", "pause")
        else:
            self._clear_flag("paused", "resume")
        if not remaining:
            self._clear_flag("unhealed", "heal")

    def _set_flag(self, flag: str, hook: HookName, **values: object) -> None:
        if flag not in self._flags:
            self._flags.add(flag)
            self._hooks.run_hook(hook, **values)

    def _clear_flag(self, flag: str, hook: HookName) -> None:
        if flag in self._flags:
            self._hooks.run_hook(hook)
            self._flags.remove(flag)


def _get_flags(faults: Collection[FaultSettings]) -> set[str]:
    actions = {fault.action for fault in faults}
    flags = {flag for action, flag in _DISK_FLAGS.items() if action in actions}
    if actions.intersection(DOWN_ACTIONS):
        return flags | {"down"}
    return flags | {"paused"} if "pause" in actions else flags


def _get_directions(faults: Collection[FaultSettings]) -> set[str]:
    return {fault.direction for fault in faults if fault.action == "partition"}
