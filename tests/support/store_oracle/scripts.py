"""Replays the recorded changes of one script, and finds the replies that no state explains.

A reply may show any state from the last change that was synced, or made through the same mount,
to the last change that had begun. Names, sizes and bytes may each come from another state.
"""

import errno
import math
import os
from collections import defaultdict
from pathlib import PurePosixPath
from typing import NamedTuple

import numpy as np

from tests.support.store_oracle.calls import READS, SYNCS, find_sync_end

_NAME_CHANGES = ("rename", "unlink", "mkdir", "rmdir")
_DATA_CHANGES = ("pwrite", "write", "truncate", "ftruncate", "fallocate", "copy_file_range")
_NAME_ERRORS = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.EISDIR, errno.ENOTDIR)
_KEEP_SIZE, _PUNCH_HOLE = 1, 2


class Image(NamedTuple):
    size: int = 0
    ranges: tuple = ()  # (start, end, data), the oldest first. Without data, zeros

    def read_bytes(self, offset, length):
        """Return zeros beyond the size."""
        result = np.zeros(length, np.uint8)
        for start, end, data in self.ranges:
            if (first := max(start, offset)) < (last := min(end, offset + length)):
                part = np.frombuffer(data, np.uint8)[first - start : last - start] if data else 0
                result[first - offset : last - offset] = part
        return result

    def write_bytes(self, offset, data):
        end = offset + len(data)
        return Image(max(self.size, end), (*self.ranges, (offset, end, data)))


class State(NamedTuple):
    change: object  # the Call that led to it
    inode: object  # whose data that call changed
    sync_end: float
    names: dict  # the inode by path. An inode is the ID of the call that created it
    images: dict  # by inode


class Violation(NamedTuple):
    respect: str  # "name", "size" or "bytes"
    call: object


class ScriptRecord:
    def __init__(self, calls, directory_calls):
        """`directory_calls` are those on the directory that the script shares with others."""
        self._calls = sorted(calls + directory_calls, key=lambda call: call.begin)
        self._opens = {call.id: call for call in self._calls if call.name == "open"}
        self._syncs = [call for call in self._calls if call.name in SYNCS]
        self._directories = {call.id for call in calls if call.name == "mkdir"}
        self._inodes = {}  # by handle, as of its `open`
        self.states = [State(None, None, -math.inf, {}, {})]
        self._paths = {path for call in calls for path in (call.path, call.new_path) if path}
        for call in calls:
            if not call.error:
                self._apply_call(call)
        self.states[1:] = [s._replace(sync_end=self._find_sync_end(s)) for s in self.states[1:]]

    def _apply_call(self, call):
        names, images = dict(self.states[-1].names), dict(self.states[-1].images)
        inode = self._inodes.get(call.handle) or names.get(call.path)
        if call.name == "open":
            self._inodes[call.id] = inode or (call.id if call.flags & os.O_CREAT else None)
        if call.name == "mkdir" or (call.name == "open" and call.flags & os.O_CREAT and not inode):
            names[call.path], images[call.id] = call.id, Image()
        elif call.name in _NAME_CHANGES:
            inode = None
            for path in [path for path in names if f"{path}/".startswith(f"{call.path}/")]:
                moved_inode = names.pop(path)
                if call.new_path:
                    names[call.new_path + path.removeprefix(call.path)] = moved_inode
        elif inode and (call.name in _DATA_CHANGES or self._is_truncation(call)):
            images[inode] = self._change_image(call, images, images[inode])
        else:
            return
        self.states.append(State(call, inode, math.inf, names, images))

    @staticmethod
    def _is_truncation(call):
        return "truncate" in call.name or (call.name == "open" and call.flags & os.O_TRUNC)

    def _change_image(self, call, images, image):
        if self._is_truncation(call):
            return Image(call.offset or 0, (*image.ranges, (call.offset or 0, math.inf, b"")))
        if call.name == "fallocate":
            end = call.offset + call.length
            hole = [(call.offset, end, b"")] if call.flags & _PUNCH_HOLE else []
            size = image.size if call.flags & _KEEP_SIZE else max(image.size, end)
            return Image(size, (*image.ranges, *hole))
        if call.name == "copy_file_range":
            source = images[self._inodes[call.source[0]]]
            data = source.read_bytes(call.source[1], call.result or 0).tobytes()
        else:
            data = call.data[: call.result]
        return image.write_bytes(image.size if call.offset is None else call.offset, data)

    def _find_sync_end(self, state):
        call = state.change
        if state.inode:
            syncs = (sync for sync in self._syncs if self._inodes.get(sync.handle) == state.inode)
        else:
            parent = str(PurePosixPath(call.new_path or call.path).parent)
            syncs = (sync for sync in self._syncs if sync.path == parent)
        return find_sync_end(call, syncs)

    def _list_states(self, inode, mount, begin, end):
        """Return the legal states of the data of `inode`, or with None those of the names."""
        begun = [state for state in self.states if not state.change or state.change.begin < end]
        settled_indexes = (
            index
            for index, state in enumerate(begun[1:], 1)
            if state.inode == inode
            if (state.change.end if state.change.mount == mount else state.sync_end) < begin
        )
        return begun[max(settled_indexes, default=0) :]

    def list_violations(self):
        contradictions = defaultdict(set)  # respects, by a reader's handle and a possible inode
        return [
            Violation(respect, call)
            for call in self._calls
            for respect in self._judge_call(call, contradictions)
        ]

    def _judge_call(self, call, contradictions):
        """Return the respects in which the reply is wrong."""
        opening = self._opens.get(call.handle, call)
        is_writer = opening.flags & os.O_ACCMODE or call.name in _NAME_CHANGES + _DATA_CHANGES
        if is_writer and call.error in _NAME_ERRORS:  # every step of a script is valid
            return {"name"}
        window = call.mount, (call if is_writer else opening).begin, call.end
        if call.name == "listdir" and call.has_succeeded:
            return {"name"} if self._is_wrong_listing(call, window) else set()
        if call.path not in self._paths or call.name not in ("open", "stat", *READS):
            return set()
        inodes = {state.names.get(call.path) for state in self._list_states(None, *window)}
        if is_writer and call.handle:
            inodes = {self._inodes[call.handle]}
        if not call.has_succeeded:
            is_lost = call.error in (errno.ENOENT, errno.ENOTDIR) and None not in inodes
            return {"name"} if is_lost else set()
        if inodes == {None}:
            return {"name"}
        if call.name == "open" or not inodes.isdisjoint(self._directories):
            return set()
        reader, results = call.id if is_writer else opening.id, []
        for inode in inodes - {None}:  # one of them must explain all replies of a descriptor
            contradictions[reader, inode].update(self._judge_data(call, inode, window))
            results.append(contradictions[reader, inode])
        return set().union(*results) if all(results) else set()

    def _is_wrong_listing(self, call, window):
        states = self._list_states(None, *window)
        if len({state.names.get(call.path) for state in states}) > 1:
            return False  # the directory itself has changed its name
        return any(
            all((path in state.names) != (name in call.result) for state in states)
            for path in self._paths
            for parent, _, name in [path.rpartition("/")]
            if parent == call.path
        )

    def _judge_data(self, call, inode, window):
        """While a file grows or shrinks, each size in between is legal."""
        states = self._list_states(inode, *window)
        sizes = [state.images.get(inode, Image()).size for state in states]
        end = call.result + (call.offset or 0)
        is_upper_bound = call.name == "stat" or not call.result
        is_lower_bound = call.name == "stat" or call.result
        if (is_upper_bound and end < min(sizes)) or (is_lower_bound and end > max(sizes)):
            yield "size"
        data = np.frombuffer(call.data, np.uint8)
        if not self._mark_legal_bytes(inode, states, call.offset or 0, data).all():
            yield "bytes"

    def _mark_legal_bytes(self, inode, states, offset, data):
        """A range may show zeros while it is truncated, or while a concurrent write passes it."""
        is_legal = np.zeros(len(data), np.bool_)
        images = [state.images.get(inode, Image()) for state in states]
        for index, image in enumerate(images):
            end, later = max(image.size, images[max(index - 1, 0)].size), states[index + 1 :][:2]
            if len(later) == 2 and later[1].change.begin < later[0].change.end:
                end = max(end, images[index + 1].size)
            count = max(0, end - offset)
            is_legal[:count] |= (image.read_bytes(offset, len(data)) == data)[:count]
        return is_legal

    def list_final_images(self, path):
        """Return the legal contents of `path` after the script. None means that it is absent."""
        window = None, math.inf, math.inf
        inodes = {state.names.get(path) for state in self._list_states(None, *window)}
        return [
            state.images.get(inode)
            for inode in inodes
            for state in self._list_states(inode, *window)
        ]
