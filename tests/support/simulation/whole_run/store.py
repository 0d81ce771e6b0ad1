"""A correct store in memory, with three copies and the legal behaviors of `cases.StoreBehavior`.

Its unit of placement is a replica group: one extent of a block file, or all names of one script.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.support.simulation.loop import CURRENT_PROCESS, Process
from tests.support.simulation.whole_run.cases import DATA_SERVERS, HEAL_WINDOW, REPLICA_COUNT
from tests.support.simulation.whole_run.trees import NameTree, SparseContent, create_error

logger = logging.getLogger("store")

EXTENT_BLOCKS = 8
BLOCK_FILE_INODE = 1

_QUORUM = 2
_DEGRADED_ERROR_PROBABILITY = 0.15
_HOOK_STATES = {
    "kill": ("down", True),
    "restart": ("down", False),
    "power_loss": ("unpowered", True),
    "power_on": ("unpowered", False),
    "pause": ("paused", True),
    "resume": ("paused", False),
    "partition": ("partitioned", True),
    "reconnect": ("partitioned", False),
    "fill": ("full", True),
    "unfill": ("full", False),
    "slow_disk": ("slow", True),
    "restore_disk": ("slow", False),
}
HOOK_NAMES = *_HOOK_STATES, "wipe"


@dataclass(eq=False)
class StoreCall:
    """One call of a client, with the times at which that client saw it."""

    host: int
    begin_time: float
    end_time: float = math.inf  # when the reply reached the client
    is_mutation: bool = False
    is_listing: bool = False
    needs_space: bool = False
    is_acknowledged: bool = False
    is_refused: bool = False
    is_fenced: bool = False
    fence_time: float = math.inf
    has_failed: bool = False
    reply_delay: float = 0.0


class RecordedCopies(dict):
    """A tree by server. `states` has the whole dictionary as of each of `times`."""

    def __init__(self, loop, servers, tree):
        super().__init__(dict.fromkeys(servers, tree))
        self._loop = loop  # a test may change a copy between two commands, while it is stopped
        self.times, self.states = [-math.inf], [dict(self)]

    def __setitem__(self, server, tree):
        super().__setitem__(server, tree)
        self._record_state()

    def __delitem__(self, server):
        super().__delitem__(server)
        self._record_state()

    def _record_state(self):
        self.times.append(self._loop.time())
        self.states.append(dict(self))


class ReplicaGroup:
    def __init__(self, loop, name, servers, tree, pages):
        self.name = name  # the path of a block file, or the prefix of a script's paths
        self.pages = pages  # of an extent; None for a script
        self.expected = tree  # what a store without a defect holds
        self.copies = RecordedCopies(loop, servers, tree)
        self.backlogs = defaultdict(list)  # by server: the changes that it has not applied yet
        self.past_servers = set(servers)
        self.inode_numbers = itertools.count(BLOCK_FILE_INODE + 1)
        self.version = 1
        self.is_moving = False
        self.scan_count = 0

    def get_settled_copy(self, server):
        tree = self.copies[server]
        for change in self.backlogs[server]:
            tree = change(tree)
        return tree

    def apply_backlog(self, server):
        if server in self.copies:
            self.copies[server] = self.get_settled_copy(server)
            self.backlogs[server].clear()

    def change_copy(self, server, change):
        if self.backlogs[server]:
            self.backlogs[server].append(change)
        else:
            self.copies[server] = change(self.copies[server])


class SimulatedStore:
    def __init__(self, loop, generator, behavior, truth):
        self.loop = loop
        self.behavior = behavior
        self.truth = truth
        self.defect = None  # a DefectInjector
        self.on_closing_write = lambda: None  # called for each write after the load
        self.groups = {}  # by (path, extent index), or by (script prefix, None)
        self.directories = set()  # those that scripts share
        self.set_versions = Counter()  # by sorted servers
        self.states = defaultdict(set)  # by server: the values of _HOOK_STATES
        self.placement_outage_end = 0.0
        self.reader_outage_ends = defaultdict(float)  # by server
        self._random = generator
        self._process = Process(loop, "store")
        self._stalled_seconds = self._stall_end = 0.0
        self._closing_write_count = 0
        self._waiting_calls = []
        if behavior.moves:
            self.call_later(1.0, self._move_periodically)

    def call_later(self, seconds, function, *arguments):
        """Like the loop's method, on a clock that stops during stalls."""
        stalled_seconds = self._stalled_seconds

        def call_when_due():
            if self._stalled_seconds > stalled_seconds:
                remaining = self._stalled_seconds - stalled_seconds - self.get_stall_remainder()
                self.call_later(max(remaining, 0), function, *arguments)
            else:
                function(*arguments)

        due_time = self.loop.time() + self.get_stall_remainder() + seconds
        self._process.call_at(due_time, call_when_due)

    def get_stall_remainder(self):
        return max(0.0, self._stall_end - self.loop.time())

    def stall_servers(self, seconds):
        self._stalled_seconds += seconds
        self._stall_end = self.loop.time() + seconds

    # Placement.

    def create_block_file(self, path, size, block_count):
        tree = NameTree({path: BLOCK_FILE_INODE}, {BLOCK_FILE_INODE: SparseContent(size)})
        for index, first in enumerate(range(0, block_count, EXTENT_BLOCKS)):
            self._add_group(path, index, tree, range(first, first + EXTENT_BLOCKS))

    def get_script_group(self, path):
        run_directory, directory, name, *_ = path.split("/")
        prefix = f"{run_directory}/{directory}/{name.partition('.')[0]}"
        return self._add_group(prefix, None, NameTree(), None)

    def list_file_groups(self, name):
        return [group for group in self.groups.values() if group.name == name]

    def _add_group(self, name, index, tree, pages):
        if (name, index) not in self.groups:
            servers = self._random.sample(DATA_SERVERS, REPLICA_COUNT)
            self.groups[name, index] = ReplicaGroup(self.loop, name, servers, tree, pages)
        return self.groups[name, index]

    def check_placement_service(self):
        if self.loop.time() < self.placement_outage_end:
            raise create_error(errno.ETIMEDOUT)

    def list_servers(self, group):
        """Return the servers that the store names for `group`."""
        return tuple(
            server
            for server in sorted(group.copies)
            if not (self.behavior.lists_only_reachable and not self.is_available(server))
        )

    def move_groups(self, fraction, source=None):
        for group in list(self.groups.values()):
            if self._random.random() < fraction and source in (None, *group.copies):
                self._move_copy(group, source)

    def _move_periodically(self):
        self.move_groups(0.1)
        self.call_later(self._random.uniform(0.5, 3), self._move_periodically)

    def _move_copy(self, group, source):
        source = self._random.choice(sorted(group.copies)) if source is None else source
        destination = self._random.choice(sorted(set(DATA_SERVERS) - group.copies.keys()))
        if group.is_moving or not all(map(self.is_available, [*group.copies, destination])):
            return

        def add_copy():
            self._set_copy(group, destination, self._select_source(group))
            group.is_moving = False
            self.defect.handle_event("move", group, server=destination)

        logger.info("moving %s %s from %d to %d", group.name, group.pages, source, destination)
        group.is_moving = True
        self._set_copy(group, source, None)
        if self.behavior.move_seconds:
            self.call_later(self.behavior.move_seconds, add_copy)
        else:
            add_copy()

    def move_during_scan(self, group, server):
        """Move a copy away and back, so that only its version shows the move afterwards."""
        others = sorted(set(DATA_SERVERS) - group.copies.keys())
        if group.is_moving or server not in group.copies or not self.is_available(server):
            return

        def move_copy(source, destination):
            self._set_copy(group, destination, group.get_settled_copy(source))
            self._set_copy(group, source, None)
            group.is_moving = destination != server

        move_copy(server, others[0])
        self.call_later(1e-4, move_copy, others[0], server)

    def _set_copy(self, group, server, tree):
        self.set_versions[self.list_servers(group)] += 1
        group.backlogs.pop(server, None)
        if tree is None:
            del group.copies[server]
        else:
            group.copies[server] = tree
            group.past_servers.add(server)
        group.version += 1
        self.set_versions[self.list_servers(group)] += 1

    def drop_copy(self, group, server):
        self._set_copy(group, server, None)

    # Faults and heals.

    def is_available(self, server):
        return self.states[server] <= {"full", "slow"}

    def run_hook(self, name, server):
        logger.info("hook %s on server %d", name, server)
        if name == "wipe":
            for group in self.groups.values():
                if server in group.copies:
                    source = self._select_source(group, excluded=server)
                    group.copies[server] = NameTree()
                    group.backlogs[server] = [lambda _, source=source: source]
            return
        state, is_set = _HOOK_STATES[name]
        if self.behavior.lists_only_reachable:
            for group in self.groups.values():
                group.version += server in group.copies
        if is_set:
            self.states[server].add(state)
            if name == "power_loss":
                self.states[server].discard("paused")
            return
        self.states[server].discard(state)
        self.call_later(self.behavior.heal_seconds, self._heal_server, server)
        while self._waiting_calls:
            self.call_later(self._draw_delay(), self._waiting_calls.pop(0))

    def _heal_server(self, server):
        for group in list(self.groups.values()):
            if self.is_available(server) and group.backlogs.get(server):
                group.apply_backlog(server)
                self.defect.handle_event("heal", group, server=server)

    def _select_source(self, group, excluded=None):
        trees = [group.get_settled_copy(item) for item in group.copies if item != excluded]
        if not trees or (self.behavior.repairs and group.expected in trees):
            return group.expected
        return self._random.choice(trees)

    # Calls of clients.

    def start_call(self, call, groups, operation):
        """Return a future of the result of `operation`, which the store runs at most once."""
        client, future = CURRENT_PROCESS.get(), self.loop.create_future()

        def deliver_reply(result):
            call.end_time, call.is_acknowledged = self.loop.time(), not isinstance(result, OSError)
            if not future.done():
                (future.set_result if call.is_acknowledged else future.set_exception)(result)

        def execute_call():
            states = {state for item in groups for s in item.copies for state in self.states[s]}
            self.truth.faulted_write_count += bool(states and call.is_mutation and groups[0].pages)
            if "paused" in states and self._random.random() < 0.1:
                self._waiting_calls.append(execute_call)
                return
            try:
                self._inject_error(call, groups, states, operation)
                self.truth.record_access(call, self._list_accessed_groups(groups))
                result = operation()
            except OSError as error:
                result = error
            delay = self._draw_delay() + call.reply_delay + 0.05 * ("slow" in states)
            client.call_at(self.loop.time() + delay, deliver_reply, result)

        self.call_later(self._draw_delay(), execute_call)
        return future

    def _inject_error(self, call, groups, states, operation):
        """Raise OSError if the call fails. A failed mutation may take effect, now or later."""

        def apply_failed_call():
            if not call.is_fenced or self.defect.ignores_fence():
                with contextlib.suppress(OSError):
                    operation()

        if call.is_fenced or (call.is_mutation and self.defect.is_read_only()):
            raise create_error(errno.EIO)
        if call.needs_space and "full" in states and self._random.random() < 0.3:
            call.is_refused = True
            if self.defect.applies_refused_write():
                apply_failed_call()
            raise create_error(errno.ENOSPC)
        is_degraded = not states <= {"full", "slow"}
        counts = [sum(map(self.is_available, group.copies)) for group in groups]
        if is_degraded and min(counts) < _QUORUM:
            raise create_error(errno.EIO)
        call.has_failed = is_degraded and self._random.random() < _DEGRADED_ERROR_PROBABILITY
        if call.is_mutation and self.truth.is_after_load(call):
            self.on_closing_write()
            self._closing_write_count += 1
            call.has_failed |= self._closing_write_count <= self.behavior.idle_failure_count
        if not call.has_failed:
            return
        if call.is_mutation and self._random.random() < 0.7:
            delay = self._random.uniform(0, 0.9 * HEAL_WINDOW) * self.behavior.has_late_writes
            self.call_later(delay, apply_failed_call)
        raise create_error(errno.EIO)

    def _list_accessed_groups(self, groups):
        if self.behavior.repairs != "file":
            return groups
        names = dict.fromkeys(group.name for group in groups)
        return [group for name in names for group in self.list_file_groups(name)]

    def serve_tree(self, group):
        """Return the copy from which a call is answered. The access may repair other copies."""
        if self.behavior.repairs:
            for item in self._list_accessed_groups([group]):
                self._repair_copies(item)
        return self._select_source(group)

    def _repair_copies(self, group):
        settled = {server: group.get_settled_copy(server) for server in group.copies}
        if group.expected in settled.values():
            for server, tree in settled.items():
                if tree != group.expected:
                    logger.info("repairing %s %s on %d", group.name, group.pages, server)
                    group.change_copy(server, lambda _, tree=group.expected: tree)

    def apply_change(self, call, group, change):
        """Apply `change`, a function of a NameTree, to a quorum now and to the others later."""
        before, after = group.expected, change(group.expected)
        if call.is_fenced or call.is_refused:  # only a defect applies those
            self.truth.record_damage(group)
        else:
            self.truth.record_change(call, group, after)
            group.expected = after

        def change_tree(tree):
            return after if tree is before else change(tree)

        servers = sorted(group.copies, key=lambda _: self._random.random())
        servers.sort(key=lambda item: (not self.is_available(item), bool(group.backlogs[item])))
        for rank, server in enumerate(servers):
            is_current = not group.backlogs[server]
            group.backlogs[server].append(change_tree)
            if not self.is_available(server):
                continue
            if rank < _QUORUM or (is_current and not self.behavior.lag_seconds):
                group.apply_backlog(server)
            elif is_current:
                self.call_later(self.behavior.lag_seconds, self._update_lazy_copy, group, server)

    def _update_lazy_copy(self, group, server):
        if self.is_available(server):
            group.apply_backlog(server)

    async def fence_calls(self, calls):
        await asyncio.sleep(self._draw_delay())
        for call in calls:
            call.is_fenced, call.fence_time = True, self.loop.time()
        return True

    def _draw_delay(self):
        return self._random.expovariate(500)
