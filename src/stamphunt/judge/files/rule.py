"""The rule: the name, the size and each byte must each come from a step within the bounds."""

import posixpath
from collections.abc import Collection, Iterable, Iterator
from enum import StrEnum

import numpy as np
from msgspec import Struct

from stamphunt.judge.files.content import ScriptContent, locate_pieces
from stamphunt.judge.files.entries import FileAnswer, FileQuery, KnownBytes, QueryKind
from stamphunt.judge.files.script import (
    DIRECTORY,
    WRITE_STEPS,
    ZERO_STEP,
    ByteRun,
    Script,
    StepKind,
)


class StepBounds(Struct, frozen=True, kw_only=True):
    """The oldest states that an answer may show, and the newest."""

    name_step: int
    size_step: int  # at most `data_step`
    data_step: int
    last_step: int
    is_append_atomic: bool = False  # an append's size never shows before its bytes
    may_cache_names: bool = False  # a name may still lead to a file that was replaced
    is_listing_complete: bool = True
    may_follow_lost_step: bool = False  # the script went on after a loss that it did not notice


class ViolationKind(StrEnum):
    ABSENT = "absent"
    PRESENT = "present"
    SIZE = "size"
    BYTES = "bytes"
    DUPLICATE = "duplicate"  # in a listing
    # The audit adds these two, which concern the replicas together.
    DIVERGED = "diverged"
    TOO_FEW_COPIES = "too_few_copies"


class FileViolation(Struct, frozen=True):
    kind: ViolationKind
    name: str
    start: int = 0  # of BYTES and DIVERGED: from the first wrong byte to after the last one
    end: int = 0


def judge_answer(
    content: ScriptContent, bounds: StepBounds, query: FileQuery, answer: FileAnswer
) -> FileViolation | None:
    if query.kind is QueryKind.LIST:
        return _judge_listing(content.script, bounds, query.name, answer.names)
    inodes = list_inodes(content.script, bounds, query.name)
    if not answer.exists:
        is_legal = None in inodes or (bounds.may_cache_names and len(inodes) > 1)
        return None if is_legal else FileViolation(ViolationKind.ABSENT, query.name)
    if bounds.may_follow_lost_step and len(set(inodes) - {None}) > 1:
        return None  # after a lost replacement, later steps have changed the old file
    violation: FileViolation | None = FileViolation(ViolationKind.PRESENT, query.name)
    for inode in inodes:
        if inode is not None and violation is not None:
            violation = _judge_file(content, bounds, inode, query, answer)
    return violation


def list_inodes(script: Script, bounds: StepBounds, name: str) -> list[int | None]:
    """Return what `name` may lead to, the oldest first. None means that it may be absent."""
    states = script.states[bounds.name_step : bounds.last_step + 1]
    return list(dict.fromkeys(state.inodes.get(name) for state in states))


def find_lost_name(script: Script, bounds: StepBounds, found_names: Collection[str]) -> str | None:
    """Return the synced name of a file that no step deletes, and that has none of its names.

    A rename is atomic. But the loss of an unsynced step on a directory can take a file with it.
    """
    steps = script.steps[bounds.name_step : bounds.last_step]
    if any(step.kind in (StepKind.MAKE_DIRECTORY, StepKind.REMOVE_DIRECTORY) for step in steps):
        return None
    states = script.states[bounds.name_step : bounds.last_step + 1]
    for synced_name, inode in states[0].inodes.items():
        names = [name for state in states for name in state.inodes if state.inodes[name] == inode]
        if inode != DIRECTORY and len(names) == len(states) and set(names).isdisjoint(found_names):
            return synced_name
    return None


def _judge_listing(
    script: Script, bounds: StepBounds, directory: str, listed: list[str]
) -> FileViolation | None:
    """POSIX leaves open whether a listing has a name that changes meanwhile."""
    found = {posixpath.join(directory, name) for name in listed}
    for name in sorted(found | script.states[bounds.last_step].inodes.keys()):
        inodes = list_inodes(script, bounds, name)
        if posixpath.dirname(name) != directory or len(inodes) > 1:
            continue
        if inodes == [None]:
            return FileViolation(ViolationKind.PRESENT, name)
        if name not in found and bounds.is_listing_complete:
            return FileViolation(ViolationKind.ABSENT, name)
        if listed.count(posixpath.basename(name)) > 1 and bounds.is_listing_complete:
            return FileViolation(ViolationKind.DUPLICATE, name)
    return None


def _judge_file(
    content: ScriptContent, bounds: StepBounds, inode: int, query: FileQuery, answer: FileAnswer
) -> FileViolation | None:
    script, last_state = content.script, content.script.states[bounds.last_step]
    sizes = _list_size_ranges(script, bounds, inode)
    # A store with cached names frees a deleted file, although other clients may still reach it.
    is_freed = (
        bounds.may_cache_names
        and inode < len(last_state.images)
        and inode not in last_state.inodes.values()
    )
    if is_freed:
        sizes.append(range(1))
    if query.kind is QueryKind.STAT:
        is_legal = any(answer.size in legal for legal in sizes)
        return None if is_legal else FileViolation(ViolationKind.SIZE, query.name)
    # A truncation during a read can end it anywhere, so its end only bounds the size.
    end = query.offset + answer.byte_count
    is_too_long = answer.byte_count and end > max(legal[-1] for legal in sizes)
    is_too_short = answer.byte_count < query.length and end < min(legal[0] for legal in sizes)
    if is_too_long or is_too_short:
        return FileViolation(ViolationKind.SIZE, query.name)
    runs = set(_iterate_legal_runs(script, bounds, inode))
    if is_freed:
        runs.add(ByteRun(0, end, ZERO_STEP))
    legal_runs = sorted(runs)
    wrong_ranges = [
        wrong
        for start, piece_end, piece in locate_pieces(query.offset, answer.pieces)
        if not _is_covered(start, piece, legal_runs)
        if (wrong := _find_wrong_range(content, start, piece_end, piece, legal_runs))
    ]
    if not wrong_ranges:
        return None
    start, end = wrong_ranges[0].start, wrong_ranges[-1].stop
    return FileViolation(ViolationKind.BYTES, query.name, start, end)


def _list_size_ranges(script: Script, bounds: StepBounds, inode: int) -> list[range]:
    """A write extends a file in parts, and also if an extension before it was lost."""
    min_size = script.states[bounds.size_step].get_image(inode).size
    ranges = [range(min_size, min_size + 1)]
    for number in range(bounds.size_step + 1, bounds.last_step + 1):
        step, state = script.get_step(number), script.states[number]
        if state.inodes.get(step.name) != inode:
            continue
        if bounds.is_append_atomic:  # then no step was lost or reordered
            min_size = script.states[number - 1].get_image(inode).size
        if step.kind is StepKind.TRUNCATE:
            ranges.append(range(step.size, step.size + 1))
            min_size = min(min_size, step.size)
        elif step.kind in WRITE_STEPS and step.end > min_size:
            ranges.append(range(min_size, step.end + 1))
    return ranges


def _iterate_legal_runs(script: Script, bounds: StepBounds, inode: int) -> Iterator[ByteRun]:
    for state in script.states[bounds.data_step : bounds.last_step + 1]:
        yield from state.get_image(inode).runs
    for number in range(bounds.size_step + 1, bounds.last_step + 1):
        old_size = script.states[number - 1].get_image(inode).size
        new_size = script.states[number].get_image(inode).size
        is_atomic = bounds.is_append_atomic and script.get_step(number).kind is StepKind.APPEND
        if new_size < old_size:
            yield ByteRun(new_size, old_size, ZERO_STEP)
        elif new_size > old_size and number > bounds.data_step and not is_atomic:
            yield ByteRun(old_size, new_size, ZERO_STEP)


def _is_covered(start: int, piece: KnownBytes | bytes, sorted_runs: Iterable[ByteRun]) -> bool:
    if isinstance(piece, bytes):
        return False
    position = start
    for run in sorted_runs:
        if run.step_number == piece.step_number and run.start <= position < run.end:
            position = run.end
    return position >= start + piece.length


def _find_wrong_range(
    content: ScriptContent, start: int, end: int, piece: KnownBytes | bytes, runs: list[ByteRun]
) -> range:
    """Compare values, because a few bytes can equal those of several steps."""
    found = np.frombuffer(content.decode_range(start, [piece], start, end), np.uint8)
    is_wrong = np.ones(len(found), np.bool_)
    for run in runs:
        if (first := max(start, run.start)) < (last := min(end, run.end)):
            legal = content.generate_bytes(ByteRun(first, last, run.step_number))
            part = slice(first - start, last - start)
            is_wrong[part] &= found[part] != np.frombuffer(legal, np.uint8)
    wrong = np.flatnonzero(is_wrong)
    return range(start + int(wrong[0]), start + int(wrong[-1]) + 1) if len(wrong) else range(0)
