"""Applies and undoes the faults of one node, which may overlap.

The node's state follows from the set of active faults: a process runs again only when no active
fault holds it down, and the disk is full as long as any fault fills it.
"""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Callable, Collection
from pathlib import Path

from stamphunt.faults.actions import partition
from stamphunt.faults.actions.corruption import ReplicaCorrupter
from stamphunt.faults.actions.filler import Filler, check_fill_target
from stamphunt.faults.actions.hooked_server import DOWN_ACTIONS, HookedServer, get_sync_delay
from stamphunt.faults.actions.loop_disk import LoopDisk, compute_image_size
from stamphunt.faults.host_config import HostConfig
from stamphunt.faults.protocol import FaultError, FaultOrder, ProcessControl
from stamphunt.faults.validation import has_real_disk, is_external, needs_volatile_disk
from stamphunt.model.output_files import get_node_directory, get_spool_directory
from stamphunt.model.process_names import format_name
from stamphunt.model.roles import Role
from stamphunt.runtime import disk_faults
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import QUOTA_FILE
from stamphunt.targets.protocol import Target

_RESTART_TIMEOUT_SECONDS = 30.0  # for each attempt to undo a fault
# Long enough that a write is in progress at most power losses, also at ten writes per second.
_SYNC_STALL_SECONDS = 0.1
_SLOW_SYNC_DELAY_SECONDS = 0.04
_SLOW_SYNC_COUNT = 3


class NodeFaults:
    def __init__(
        self,
        context: NodeContext,
        role: Role,
        index: int,
        host_config: HostConfig,
        processes: ProcessControl,
        has_services: bool,
        get_target: Callable[[], Target],
    ) -> None:
        spec = self._spec = context.spec
        self._run_directory = context.machine_directory
        self._directory = get_node_directory(context.machine_directory, format_name(role, index))
        self._processes = processes
        self._is_external = is_external(role, has_services)
        self._get_target = get_target
        self._emulates_power_loss = needs_volatile_disk(spec, role, has_services)
        self._corrupter = ReplicaCorrupter(spec.layout, self._directory)
        hooks = self._hooks = host_config.get_hooks(spec, role, index, self._is_external)
        self._server = HookedServer(hooks)
        self._uses_nftables = not hooks.has_hook("partition")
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
        """Block until the data directory is mounted, and has no emulated fault."""
        if self._disk:
            self._disk.mount()
        elif self._fill_directory and os.path.ismount(self._fill_directory):
            check_fill_target(self._fill_directory, self._run_directory)
        disk_faults.clear_disk_faults(self._directory)

    def release_disk(self) -> None:
        if self._disk:
            self._disk.unmount()

    def adopt_faults(self, orders: Collection[FaultOrder], is_wipe_unfinished: bool) -> None:
        """Take over the faults of a crashed agent, for `undo_fault`. Blocks."""
        self._server.assume_applied([order.settings for order in orders])
        if is_wipe_unfinished and not self._is_external:
            self._wipe_directory()  # a partly deleted directory is not a state that a disk has

    async def apply_fault(self, order: FaultOrder, table: str) -> bool:
        """Return whether there was anything to act on. Call `undo_fault` afterwards in any case.

        Raises FaultError or OSError.
        """
        action = order.settings.action
        async with self._lock:
            self._active[order.id] = order
            if action == "power_loss" and self._emulates_power_loss:
                await self._stop_syncs()
            if action in DOWN_ACTIONS:
                await self._processes.kill(self._get_names(order))
            elif action == "pause":
                self._processes.pause(self._get_names(order))
            await asyncio.to_thread(self._apply_to_system, order, table)
            if action == "corrupt_disk":
                return await asyncio.to_thread(self._corrupt_replica, order)
        # Without the lock, because other faults must be able to end during a long command.
        return action != "command" or await self._run_command(order)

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
            await self._start_processes(names)
            self._processes.pause(sorted(self._get_held_names(["pause"]).intersection(names)))

    async def refill_disk(self) -> None:
        """Take the space that the node has freed since its disk was filled."""
        if self._filler:
            async with self._lock:
                with contextlib.suppress(FaultError, OSError):
                    await asyncio.to_thread(self._update_fill)

    async def _stop_syncs(self) -> None:
        """Slow the syncs down first, or the power would never fail between two in a row."""
        delay = get_sync_delay([order.settings for order in self._active.values()])
        delay = max(delay, _SLOW_SYNC_DELAY_SECONDS)
        await asyncio.to_thread(disk_faults.set_sync_delay, self._directory, delay)
        await asyncio.sleep(_SLOW_SYNC_COUNT * _SLOW_SYNC_DELAY_SECONDS)
        await asyncio.to_thread(disk_faults.stall_syncs, self._directory)
        await asyncio.sleep(_SYNC_STALL_SECONDS)

    async def _start_processes(self, names: list[str]) -> None:
        """Raise FaultError if they do not come up although no other fault is in their way."""
        while True:
            was_faulty, down = bool(self._active), self._get_held_names(DOWN_ACTIONS)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RESTART_TIMEOUT_SECONDS):
                    return await self._processes.start([name for name in names if name not in down])
            if not (was_faulty or self._active):
                raise FaultError(f"its processes did not start in {_RESTART_TIMEOUT_SECONDS:g} s")

    async def _run_command(self, order: FaultOrder) -> bool:
        name, timeout = order.settings.name, self._hooks.get_timeout()
        if name in self._hooks.table.commands:
            await asyncio.to_thread(self._hooks.run_named_command, name)
            return True
        try:
            async with asyncio.timeout(timeout):
                return await self._get_target().run_command(name, order.index)
        except TimeoutError as error:
            raise FaultError(f"command {name} did not finish within {timeout:g} s") from error

    def _corrupt_replica(self, order: FaultOrder) -> bool:
        fault, layout = order.settings, self._spec.layout
        if fault.file is None:  # the placement has no block on this server
            return False
        if not self._is_external:
            return self._corrupter.begin_damage(order)
        self._hooks.run_hook(
            "corrupt",
            file=layout.get_path(fault.file),
            offset=fault.block * layout.block_size,
            length=fault.block_count * layout.block_size,
            damage=fault.damage,
        )
        return True

    def _get_names(self, order: FaultOrder) -> list[str]:
        fault = order.settings
        if fault.action in ("wipe_disk", "power_loss"):  # the scanner has files open too
            return self._processes.get_all_process_names(fault.role, order.index)
        names = self._processes.get_process_names(fault.role, order.index, fault.process)
        if fault.process == "client" and names:
            return [names[order.seed % len(names)]]
        return names

    def _get_held_names(self, actions: Collection[str]) -> set[str]:
        orders = [order for order in self._active.values() if order.settings.action in actions]
        return {name for order in orders for name in self._get_names(order)}

    def _apply_to_system(self, order: FaultOrder, table: str) -> None:
        action = order.settings.action
        if self._filler and action in ("wipe_disk", "power_loss"):
            self._filler.release()  # its open files would prevent an unmount
        if order.settings.role == "client" and action in ("wipe_disk", "power_loss"):
            shutil.rmtree(get_spool_directory(self._run_directory, order.index), ignore_errors=True)
        self._server.apply_fault(order.settings)
        if action == "wipe_disk" and not self._is_external:
            self._wipe_directory()
        elif action == "power_loss" and self._disk:
            self._disk.lose_power()
        elif action == "power_loss" and self._emulates_power_loss:
            disk_faults.lose_power(self._directory, order.seed)
        elif action == "partition" and self._uses_nftables:
            partition.load_ruleset(partition.build_ruleset(self._spec, order, table))
        self._update_sync_delay(action)
        self._update_fill()

    def _undo_in_system(self, order: FaultOrder, table: str) -> None:
        remaining = [other.settings for other in self._active.values()]
        if order.settings.action == "partition" and self._uses_nftables:
            partition.delete_table(table)
        if self._disk and not os.path.ismount(self._directory):
            self._disk.mount()  # a power loss failed halfway
        self._server.restore_storage(remaining)
        self._corrupter.finish_damage(order)
        self._update_fill()
        self._update_sync_delay(order.settings.action)
        self._server.restore_server(remaining)

    def _update_sync_delay(self, changed_action: str) -> None:
        """A wipe and a power loss remove the delay too, so set it again after every change."""
        delay = get_sync_delay([order.settings for order in self._active.values()])
        if not self._is_external and (delay or changed_action == "slow_disk"):
            disk_faults.set_sync_delay(self._directory, delay)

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
