"""Applies and undoes the faults of one node, which may overlap.

The node's state follows from the set of active faults: a process runs again only when no active
fault holds it down, and the disk is full as long as any fault fills it.
"""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Collection
from pathlib import Path

from stamphunt.faults.actions import partition
from stamphunt.faults.actions.filler import Filler, check_fill_target
from stamphunt.faults.actions.hooked_server import DOWN_ACTIONS, HookedServer
from stamphunt.faults.actions.loop_disk import LoopDisk, compute_image_size
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError, FaultOrder, ProcessControl
from stamphunt.faults.validation import has_real_disk, is_external
from stamphunt.model.output_files import (
    get_node_directory,
)
from stamphunt.model.process_names import format_name
from stamphunt.model.roles import Role
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import QUOTA_FILE


class NodeFaults:
    def __init__(
        self,
        context: NodeContext,
        role: Role,
        index: int,
        host_config: HostConfig,
        processes: ProcessControl,
        has_services: bool,
    ) -> None:
        spec = self._spec = context.spec
        self._run_directory = context.machine_directory
        self._directory = get_node_directory(context.machine_directory, format_name(role, index))
        self._processes = processes
        self._is_external = is_external(role, has_services)
        hooks = host_config.get_hooks(spec, role, index, self._is_external)
        self._server = HookedServer(hooks)
        self.uses_nftables = not hooks.has_hook("partition") and any(
            fault.role == role and fault.action == "partition" for fault in spec.scenario.faults
        )
        self._disk: LoopDisk | None = None
        self._fill_directory: Path | None = None
        if has_real_disk(spec, role, has_services):
            self._disk = LoopDisk(self._directory, compute_image_size(spec, role))
            self._fill_directory = self._directory
        elif hooks.table.fill_file_system and not hooks.has_hook("fill"):
            self._fill_directory = Path(hooks.table.fill_file_system)
        self._filler = self._fill_directory and Filler(self._fill_directory, self._run_directory)
        self._active: dict[str, FaultOrder] = {}
        self._lock = asyncio.Lock()

    def prepare_disk(self) -> None:
        """Block until the data directory is mounted and has no quota."""
        if self._disk:
            self._disk.mount()
        elif self._fill_directory and os.path.ismount(self._fill_directory):
            check_fill_target(self._fill_directory, self._run_directory)
        (self._directory / QUOTA_FILE).unlink(missing_ok=True)

    def release_disk(self) -> None:
        if self._disk:
            self._disk.unmount()

    def adopt_faults(self, orders: Collection[FaultOrder], is_wipe_unfinished: bool) -> None:
        """Take over the faults of a crashed agent, for `undo_fault`. Blocks."""
        self._server.assume_applied([order.settings for order in orders])
        if is_wipe_unfinished and not self._is_external:
            self._wipe_directory()  # a partly deleted directory is not a state that a disk has

    async def apply_fault(self, order: FaultOrder, table: str) -> None:
        """Raises FaultError or OSError. Call `undo_fault` afterwards in any case."""
        action = order.settings.action
        async with self._lock:
            self._active[order.id] = order
            if action in DOWN_ACTIONS:
                await self._processes.kill(self._get_names(order))
            elif action == "pause":
                self._processes.pause(self._get_names(order))
            await asyncio.to_thread(self._apply_to_system, order, table)

    async def undo_fault(self, order: FaultOrder, table: str) -> None:
        """Return when the node is back, as far as its other faults allow. May be repeated."""
        async with self._lock:
            self._active.pop(order.id, None)
            await asyncio.to_thread(self._undo_in_system, order, table)
        # Without the lock, because a process may need the end of another fault in order to start.
        names = self._get_names(order)
        if order.settings.action == "pause":
            paused = self._get_held_names(["pause"])
            self._processes.resume([name for name in names if name not in paused])
        elif order.settings.action in DOWN_ACTIONS:
            down = self._get_held_names(DOWN_ACTIONS)
            await self._processes.start([name for name in names if name not in down])
            self._processes.pause(sorted(self._get_held_names(["pause"]).intersection(names)))

    async def refill_disk(self) -> None:
        """Take the space that the node has freed since its disk was filled."""
        if self._filler:
            async with self._lock:
                with contextlib.suppress(FaultError, OSError):
                    await asyncio.to_thread(self._update_fill)

    def _get_names(self, order: FaultOrder) -> list[str]:
        fault = order.settings
        if fault.action in ("wipe_disk", "power_loss"):  # the scanner has files open too
            return self._processes.get_all_process_names(fault.role, order.index)
        names = self._processes.get_process_names(fault.role, order.index, fault.process)
        if fault.process == "client" and names:
            return [names[order.process_choice % len(names)]]
        return names

    def _get_held_names(self, actions: Collection[str]) -> set[str]:
        orders = [order for order in self._active.values() if order.settings.action in actions]
        return {name for order in orders for name in self._get_names(order)}

    def _apply_to_system(self, order: FaultOrder, table: str) -> None:
        action = order.settings.action
        if self._filler and action in ("wipe_disk", "power_loss"):
            self._filler.release()  # its open files would prevent an unmount
        self._server.apply_fault(order.settings)
        if action == "wipe_disk" and not self._is_external:
            self._wipe_directory()
        elif action == "power_loss" and self._disk:
            self._disk.lose_power()
        elif action == "partition" and self.uses_nftables:
            partition.load_ruleset(partition.build_ruleset(self._spec, order, table))
        self._update_fill()

    def _undo_in_system(self, order: FaultOrder, table: str) -> None:
        remaining = [other.settings for other in self._active.values()]
        if order.settings.action == "partition" and self.uses_nftables:
            partition.delete_table(table)
        if self._disk and not os.path.ismount(self._directory):
            self._disk.mount()  # a power loss failed halfway
        self._server.restore_storage(remaining)
        self._update_fill()
        self._server.restore_server(remaining)

    def _update_fill(self) -> None:
        actions = {order.settings.action for order in self._active.values()}
        is_full = "fill_disk" in actions
        if self._filler:
            if is_full and not (self._is_external and "power_loss" in actions):
                self._filler.fill()
            else:
                self._filler.release()
        elif not is_full:
            (self._directory / QUOTA_FILE).unlink(missing_ok=True)
        elif not self._is_external:
            self._directory.mkdir(parents=True, exist_ok=True)
            (self._directory / QUOTA_FILE).touch()

    def _wipe_directory(self) -> None:
        for path in list(self._directory.iterdir()) if self._directory.exists() else []:
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()
