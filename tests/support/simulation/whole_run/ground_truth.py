"""What a simulated store really did, and which of it no correct store could have done.

It shares no code with the checker. A reply or a stored copy that differs from the correct store's
is a candidate. It is a breach only if no order of the concurrent calls explains it.
"""

import bisect
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from tests.support.simulation.whole_run.cases import (
    DATA_SERVERS,
    HEAL_WINDOW,
    OPERATION_TIMEOUT,
    REPLICA_COUNT,
)
from tests.support.simulation.whole_run.trees import (
    PAGE_SIZE,
    ZERO_PAGE,
    NameTree,
    get_page_range,
)

_BLIND_SECONDS = 0.002  # calls that are closer than this count as concurrent
_SCRIPT_BLIND_SECONDS = 0.03  # a script's writer learns of an observation through the network
_HOOK_SECONDS = 1.0  # a hook may return this long before its crash takes effect
_CRASH_ACTIONS = "kill", "power_loss", "wipe_disk"
_REPORT_SECONDS = 0.3  # between a fault's begin or end, and its entry in the timeline


class Breach(NamedTuple):
    """Something that the contract forbids."""

    source: str  # "reply", "listing" or "stored"
    # "garbage", "old_data", "bytes" (either of them), "size", "name", "unreadable" or "copy_count"
    symptom: str
    path: str
    page: int | None
    is_on_every_copy: bool
    servers: frozenset  # all that ever held the data
    write_time: float  # no later than the begin of the newest write that it concerns
    time: float


class FaultPeriod(NamedTuple):
    node: tuple[str, int]  # the role and the index
    action: str
    begin_time: float
    healed_time: float = math.inf


class _Reply(NamedTuple):
    call: object
    group: object
    tree: NameTree
    expected: NameTree
    path: str
    offset: int
    length: int | None  # 0 shows only the name, and None the size


class _FileStep(NamedTuple):
    call: object
    inode: int  # that it changes or syncs
    tree: NameTree | None  # after the step; None for a sync
    synced_tree: NameTree | None = None


class GroundTruth:
    def __init__(self, loop, case):
        self._loop = loop
        self._case = case
        self._block_writes = defaultdict(list)  # by (path, block): (call, page)
        self._file_steps = defaultdict(list)  # by group
        self._past_trees = defaultdict(list)  # by group: (time of its replacement, tree)
        self._replies = []
        self._damaged_names = defaultdict(set)  # the pages of each group that a defect has hit
        self._damaged_groups = set()  # when the final audit began
        self._accessed_breaches = []  # in those groups, just before a client accessed them
        self._host_loss_times = defaultdict(list)
        self.fault_periods = {}  # of the planned faults, by ID
        self.script_plans = {}  # by group name: a function that lists the trees after all steps
        self.ended_scripts = set()  # the names of those whose writer lived until their end
        self.audit_time = math.inf
        self.faulted_write_count = 0
        self.is_read_only = False

    def begin_audit(self, groups):
        self.audit_time = self._loop.time()
        self._damaged_groups = {group for group in groups if self._list_stored_breaches(group)}

    def is_after_load(self, call):
        return call.begin_time > self.audit_time

    def begin_fault(self, fault_id, node, action):
        self.fault_periods[fault_id] = FaultPeriod(
            node, action, self._loop.time() - _REPORT_SECONDS
        )

    def end_fault(self, fault_id):
        if period := self.fault_periods.get(fault_id):
            healed_time = self._loop.time() + HEAL_WINDOW + _REPORT_SECONDS
            # An outage of the checker delays the report, and a stall extends the heal window.
            healed_time += sum(fault.seconds for fault in self._case.list_unplanned_faults())
            healed_time += sum(
                fault["duration"] + HEAL_WINDOW
                for fault in self._case.planned_faults
                if fault["role"] == "coordinator"
            )
            self.fault_periods[fault_id] = period._replace(healed_time=healed_time)

    def record_host_loss(self, host):
        self._host_loss_times[host].append(self._loop.time())

    def record_block_write(self, call, path, pages):
        for block, page in pages.items():
            self._block_writes[path, block].append((call, page))

    def record_file_step(self, call, group, inode, tree):
        self._file_steps[group].append(_FileStep(call, inode, tree))

    def record_sync(self, call, group, inode):
        self._file_steps[group].append(_FileStep(call, inode, None, group.expected))

    def record_damage(self, group, concerns_whole_file=False):
        self._damaged_names[group.name].update(
            [None] if concerns_whole_file else group.pages or [None]
        )

    def is_damaged(self, path, block):
        pages = self._damaged_names[path.partition(".")[0]]
        return None in pages or block in pages

    def record_change(self, call, group, tree):
        self._past_trees[group].append((self._loop.time(), group.expected))
        # Concurrent steps take effect in any order, which decides the tree after each.
        steps = self._file_steps[group]
        if step := next((item for item in steps if item.call is call), None):
            steps.remove(step)
            steps.append(step._replace(tree=tree))

    def record_reply(self, call, group, tree, path, offset, length):
        if tree != group.expected:
            self._replies.append(_Reply(call, group, tree, group.expected, path, offset, length))

    def record_access(self, call, groups):
        """Damage that lasted until the final audit counts, even if the checker then repairs it."""
        if self.is_after_load(call):
            for group in groups:
                if group in self._damaged_groups:
                    self._damaged_groups.remove(group)
                    self._accessed_breaches += self._list_stored_breaches(group)

    def list_block_writes(self, path, block):
        return [call for call, _ in self._block_writes[path, block]]

    def list_past_trees(self, group):
        return [*(tree for _, tree in self._past_trees[group]), group.expected]

    def get_past_tree(self, group, time):
        index = bisect.bisect(self._past_trees[group], time, key=lambda item: item[0])
        return self.list_past_trees(group)[index]

    def list_breaches(self, groups):
        """Return the forbidden replies that were not lost, and what is stored wrongly now."""
        breaches = list(self._accessed_breaches)
        for reply in self._replies:
            if self._is_known(reply.call):
                call, source = reply.call, "listing" if reply.call.is_listing else "reply"
                for symptom, page in self._judge_reply(reply, call.begin_time, call.end_time):
                    arguments = reply.group, reply.path, page, call.begin_time
                    breaches.append(self._create_breach(source, symptom, *arguments, False))
        return breaches + [item for group in groups for item in self._list_stored_breaches(group)]

    def has_lost_breach(self):
        """Return whether a forbidden reply reached a host that was lost before it could report."""
        return any(
            self._judge_reply(reply, reply.call.begin_time, reply.call.end_time)
            for reply in self._replies
            if reply.call.end_time < math.inf and not self._is_known(reply.call)
        )

    def list_exposures(self, groups):
        """Identify the damage that is stored now, legal or not, to compare it between two runs."""
        return frozenset(
            (path, server, hash(repr((tree.get_content(path), group.expected.get_content(path)))))
            for group in groups
            for server in group.copies
            if (tree := group.get_settled_copy(server)) != group.expected
            for path in tree.inodes | group.expected.inodes
            if tree.get_content(path) != group.expected.get_content(path)
        )

    def _is_known(self, call):
        """Return whether the reply reached a client, and was not lost with its machine."""
        delay = math.inf if self._case.has_checker_faults else 1.0
        times = self._host_loss_times[call.host]
        return call.end_time < math.inf and not any(
            call.end_time <= time < call.end_time + delay for time in times
        )

    def _is_acknowledged(self, call):
        return call.is_acknowledged and self._is_known(call)

    def _create_breach(self, source, symptom, group, path, page, time, is_on_every_copy):
        if group.pages:
            calls = [call for call, _ in self._block_writes[path, page]]
            calls = [item for item in calls if self._is_acknowledged(item) and item.end_time < time]
        else:
            calls = [step.call for step in self._file_steps[group][:1]]
        write_time = max((call.begin_time for call in calls), default=0.0)
        is_whole_file = group.pages and symptom in ("name", "size") and source == "reply"
        servers = frozenset(DATA_SERVERS if is_whole_file else group.past_servers)
        return Breach(source, symptom, path, page, is_on_every_copy, servers, write_time, time)

    def _list_stored_breaches(self, group):
        now, expected, results = self._loop.time(), group.expected, []
        trees = [group.get_settled_copy(server) for server in group.copies]
        if group.pages and self._case.behavior.placement == "chunks":
            trees = [_pad_chunk(tree, group) for tree in trees]
        if len(trees) + group.is_moving < REPLICA_COUNT:
            for path in expected.list_files():
                if self._has_durable_data(group, path, now):
                    results.append(("copy_count", path, None, False))
        elif any(tree != expected for tree in trees):
            for path in sorted({item for tree in [expected, *trees] for item in tree.list_files()}):
                results += self._compare_copies(group, trees, path, now)
        return [
            self._create_breach("stored", symptom, group, path, page, now, is_on_every_copy)
            for symptom, path, page, is_on_every_copy in results
        ]

    def _has_durable_data(self, group, path, now):
        empty = group.expected.change_file(path, lambda content: content._replace(pages={}))
        reply = _Reply(None, group, empty, group.expected, path, 0, 1 << 62)
        return bool(self._judge_reply(reply, now, now))

    def _compare_copies(self, group, trees, path, now):
        """Copies that differ are wrong, even if the history allows each of them."""
        replies = [_Reply(None, group, tree, group.expected, path, 0, 1 << 62) for tree in trees]
        if all(tree.get_content(path) == trees[0].get_content(path) for tree in trees):
            results = self._judge_reply(replies[0], math.inf, now)
            return [(symptom, path, page, True) for symptom, page in results]
        results = dict.fromkeys(item for reply in replies for item in _list_differences(reply))
        return [(symptom, path, page, False) for symptom, page in results]

    def _judge_reply(self, reply, begin_time, end_time):
        """Return (symptom, page) for each part of `reply` that no legal state explains."""
        results = []
        for symptom, page in _list_differences(reply):
            if symptom == "unreadable":  # any call may fail, but stored data must be readable
                is_wrong = reply.call is None and (
                    reply.group.pages or self._has_durable_data(reply.group, reply.path, end_time)
                )
                symptom = is_wrong and symptom
            elif not reply.group.pages:
                symptom = self._judge_file(reply, symptom, page, begin_time, end_time)
            elif page is not None:
                symptom = self._judge_block(reply, page, begin_time, end_time)
            if symptom:
                results.append((symptom, page))
        return results

    def _judge_block(self, reply, block, begin_time, end_time):
        writes = self._block_writes[reply.path, block]
        newest_begin = max(
            (
                call.begin_time
                for call, _ in writes
                if self._is_acknowledged(call) and call.end_time + _BLIND_SECONDS < begin_time
            ),
            default=-math.inf,
        )
        legal_pages, has_open_write = [ZERO_PAGE] if newest_begin < 0 else [], False
        for call, page in writes:
            settle_time = self._get_settle_time(call) + _BLIND_SECONDS
            if call.begin_time < end_time + _BLIND_SECONDS and settle_time > newest_begin:
                has_open_write |= settle_time >= begin_time
                if not (call.is_refused and settle_time < begin_time):
                    legal_pages.append(page)
        found = reply.tree.get_content(reply.path).get_page(block)
        may_be_mixed = has_open_write and reply.call is not None
        if found in legal_pages or (may_be_mixed and _is_mix(found, legal_pages)):
            return None
        is_old = found == ZERO_PAGE or any(found == page for _, page in writes)
        return "old_data" if is_old else "garbage"

    def _get_settle_time(self, call):
        """Return from when the checker can know that a write will not take effect any more."""
        if (call.is_acknowledged or call.is_refused) and self._is_known(call):
            return call.end_time
        return math.inf if self._case.has_checker_faults else call.fence_time + 0.1

    def _judge_file(self, reply, symptom, page, begin_time, end_time):
        path, steps = reply.path, self._file_steps[reply.group]
        trees = self._list_legal_trees(reply, begin_time, end_time)
        if symptom == "name":
            is_legal = any((path in tree.inodes) == (path in reply.tree.inodes) for tree in trees)
            return None if is_legal or self._may_omit_name(reply) else symptom
        inodes = {tree.inodes[path] for tree in trees if path in tree.inodes}
        contents = [tree.get_inode_content(inode) for tree in trees for inode in inodes]
        found = reply.tree.get_content(path)
        if symptom == "size":
            sizes = [_clip_size(reply, content.size) for content in contents]
            is_legal = sizes and min(sizes) <= _clip_size(reply, found.size) <= max(sizes)
            return None if is_legal else symptom
        visible = _get_visible_slice(reply, page, found.size)
        data = found.get_page(page)[visible]
        if _is_mix(data, [content.get_page(page)[visible] for content in contents]):
            return None
        every_content = [item for s in steps if s.tree for item in s.tree.contents.values()]
        pages = [ZERO_PAGE, *(content.get_page(page) for content in every_content)]
        return "old_data" if _is_mix(data, [item[visible] for item in pages]) else "garbage"

    def _list_legal_trees(self, reply, begin_time, end_time):
        """Return the states from the last one that was synced as a whole to the last issued one."""
        synced_by = begin_time - self._case.behavior.cache_seconds - _SCRIPT_BLIND_SECONDS
        group, trees, open_trees = reply.group, [NameTree()], []
        unsynced_times, is_trusted = {}, True  # by inode, the begin of its first unsynced step
        for call, inode, tree, synced_tree in self._file_steps[group]:
            if call.begin_time > end_time + _SCRIPT_BLIND_SECONDS:
                continue
            if call is reply.call and not self._has_outage(reply):
                continue  # only a repeated request may meet its own result
            is_in_time = call.end_time < min(synced_by, call.begin_time + OPERATION_TIMEOUT)
            is_complete = is_in_time and self._is_acknowledged(call)
            if tree and not (call.is_refused and is_in_time and self._is_known(call)):
                trees.append(tree)
                open_trees += [] if call.is_acknowledged else [tree]
                unsynced_times.setdefault(inode, call.begin_time)
            elif synced_tree and is_complete:
                first_time = unsynced_times.pop(inode, call.begin_time)
                is_trusted &= not self._may_lose_steps(group, call.host, first_time, call.end_time)
                if is_trusted and not unsynced_times:
                    trees = [synced_tree, *open_trees]
        return trees + self._list_unissued_trees(group)

    def _list_unissued_trees(self, group):
        """Nobody knows how far a script got before its writer was killed, or its host was lost."""
        if not (steps := self._file_steps[group]):
            return []
        if group.name in self.ended_scripts and self._is_known(steps[-1].call):
            return []
        count = sum(bool(step.tree and step.call.is_acknowledged) for step in steps)
        return self.script_plans[group.name]()[count:]

    def _may_lose_steps(self, group, host, begin_time, end_time):
        """Return whether the contract exempts a sync, for a crash between a step and its end.

        The crash must hit the writer's host, or leave no holder that had no fault in the script.
        """
        if self._case.contract.get("sync_reports_loss"):
            return False
        crashed, absent = set(), set()
        for fault in self.fault_periods.values():
            if fault.begin_time < end_time and fault.action not in ("command", "slow_disk"):
                fault_end = fault.healed_time - HEAL_WINDOW
                crash_end = min(fault_end, fault.begin_time + 2 * _REPORT_SECONDS + _HOOK_SECONDS)
                if fault.action in _CRASH_ACTIONS and begin_time < crash_end:
                    crashed.add(fault.node)
                if self._file_steps[group][0].call.begin_time < fault_end:
                    absent.add(fault.node)
        # A store that lists only reachable servers does not say which ones held the file.
        servers = DATA_SERVERS if self._case.behavior.lists_only_reachable else group.past_servers
        holders = {("server", server) for server in servers}
        has_lost_holders = len(absent & holders) >= REPLICA_COUNT and bool(crashed & holders)
        return has_lost_holders or ("client", host) in crashed

    def _may_omit_name(self, reply):
        is_omission = reply.call and reply.call.is_listing and reply.path not in reply.tree.inodes
        return is_omission and self._has_outage(reply)

    def _has_outage(self, reply):
        """Return whether a fault on the call's own path, or its heal window, overlaps the call."""
        call = reply.call
        is_unlocated = call.is_listing or self._case.behavior.placement == "chunks"
        servers = DATA_SERVERS if is_unlocated else reply.group.past_servers
        nodes = {("client", call.host), *(("server", server) for server in servers)}
        return any(
            fault.begin_time < call.end_time and call.begin_time < fault.healed_time
            for fault in self.fault_periods.values()
            if fault.node in nodes or fault.action == "command"
        )


def _pad_chunk(tree, group):
    """An absent or short chunk stands for zeros."""
    pages = getattr(tree.get_content(group.name), "pages", {})
    return group.expected.change_file(group.name, lambda content: content._replace(pages=pages))


def _list_differences(reply):
    """Yield (symptom, page) for each visible difference from the correct store's reply."""
    found, expected = reply.tree.get_content(reply.path), reply.expected.get_content(reply.path)
    if found is None or expected is None:
        if found != expected:
            yield "name", None
        return
    if _clip_size(reply, found.size) != _clip_size(reply, expected.size):
        yield "size", None
    indexes = get_page_range(reply.offset, min(reply.offset + (reply.length or 0), found.size))
    pages = sorted(index for index in found.pages.keys() | expected.pages if index in indexes)
    if unreadable := [index for index in pages if found.get_page(index) is None]:
        yield "unreadable", unreadable[0]
        return
    for index in pages:
        visible = _get_visible_slice(reply, index, found.size)
        if found.get_page(index)[visible] != expected.get_page(index)[visible]:
            yield "bytes", index


def _clip_size(reply, size):
    """Return what a reply shows of a file's size."""
    return size if reply.length is None else min(max(size - reply.offset, 0), reply.length)


def _get_visible_slice(reply, page, size):
    start = page * PAGE_SIZE
    return slice(max(reply.offset - start, 0), min(reply.offset + reply.length, size) - start)


def _is_mix(data, alternatives):
    """Return whether each byte of `data` is at the same index in one of `alternatives`."""
    table = np.frombuffer(b"".join(alternatives), np.uint8).reshape(len(alternatives), len(data))
    return bool((table == np.frombuffer(data, np.uint8)).any(axis=0).all())
