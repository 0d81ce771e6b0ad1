"""The rule: the name, the size and each byte must each come from a step within the bounds."""

import posixpath
from collections.abc import Collection, Iterable, Iterator, Mapping
from enum import StrEnum

import numpy as np
from msgspec import Struct, structs

from stamphunt.judge.files.content import ScriptContent, locate_pieces
from stamphunt.judge.files.entries import FileAnswer, FileQuery, KnownBytes, QueryKind
from stamphunt.judge.files.script import (
    CONTENT_STEPS,
    DIRECTORY,
    PATH_STEPS,
    TRUNCATE_STEPS,
    ZERO_STEP,
    ByteRun,
    Script,
    StepKind,
)
from stamphunt.judge.files.step_errors import ABSENCE_ERRORS, explains_error

_APPEND_STEPS = (StepKind.APPEND, StepKind.PEER_APPEND)
_UNDEFINED_STEP = -1  # in place of the step that wrote a byte, if any value is legal


class StepBounds(Struct, frozen=True, kw_only=True):
    """The oldest states that an answer may show, and the newest."""

    name_step: int
    size_step: int  # at most `data_step`
    data_step: int
    last_step: int
    is_append_atomic: bool = False  # an append's size never shows before its bytes
    has_outage: bool = False  # a listing may be incomplete, and an open file may become invalid
    may_follow_lost_step: bool = False  # the script went on after a loss that it did not notice
    has_crash: bool = False  # after `size_step`, so an extension may have been stored in part


class ViolationKind(StrEnum):
    ABSENT = "absent"
    PRESENT = "present"
    SIZE = "size"
    BYTES = "bytes"
    DUPLICATE = "duplicate"  # in a listing
    ERROR = "error"  # an errno that no legal state explains
    # The audit adds these three, which concern the replicas together.
    SHARED_COPY = "shared_copy"  # several servers have the same inode
    DIVERGED = "diverged"
    TOO_FEW_COPIES = "too_few_copies"
    SECOND_NAME = "second_name"  # the read-back found the same file under the query's name too


class FileViolation(Struct, frozen=True):
    kind: ViolationKind
    name: str
    start: int = 0  # of BYTES and DIVERGED: from the first wrong byte to after the last one
    end: int = 0
    inode: int | None = None  # of SIZE and BYTES: the file that the answer was compared with
    has_unknown_bytes: bool = False  # of BYTES: they are neither zeros nor those of a step


def judge_answer(
    content: ScriptContent, bounds: StepBounds, query: FileQuery, answer: FileAnswer
) -> FileViolation | None:
    return next(iter(list_violations(content, bounds, query, answer)), None)


def list_violations(
    content: ScriptContent, bounds: StepBounds, query: FileQuery, answer: FileAnswer
) -> list[FileViolation]:
    """Return every kind of violation, so that a waiver for one cannot hide another."""
    if answer.error:
        is_legal = query.kind is QueryKind.STEP and _is_legal_error(content.script, bounds, answer)
        return [] if is_legal else [FileViolation(ViolationKind.ERROR, query.name)]
    if query.kind is QueryKind.LIST:
        return list(_judge_listing(content.script, bounds, query.name, answer.names))
    inodes = list_inodes(content.script, bounds, query.name)
    if not answer.exists:
        return [] if None in inodes else [FileViolation(ViolationKind.ABSENT, query.name)]
    if inodes == [None]:
        unwritten = list_unwritten_bytes(content, bounds, query, answer)
        return [FileViolation(ViolationKind.PRESENT, query.name), *unwritten]
    if bounds.may_follow_lost_step and len(set(inodes) - {None}) > 1:
        # After a lost replacement, later steps have changed the old file.
        return list_unwritten_bytes(content, bounds, query, answer)
    candidates = []
    for inode in (item for item in reversed(inodes) if item is not None):
        if not (violations := _judge_file(content, bounds, inode, query, answer)):
            return []
        candidates.append([structs.replace(item, inode=inode) for item in violations])
    # Report the file whose size fits and whose wrong ranges are shortest, or else the newest.
    return min(
        candidates,
        key=lambda items: (
            items[0].kind is ViolationKind.SIZE,
            sum(item.end - item.start for item in items),
        ),
    )


def list_unwritten_bytes(
    content: ScriptContent, bounds: StepBounds, query: FileQuery, answer: FileAnswer
) -> list[FileViolation]:
    """Whichever steps took effect, a byte is zero or equals what some step writes at its offset."""
    script, end = content.script, query.offset + answer.byte_count
    numbers = _list_undefined_steps(script, bounds, min(bounds.name_step, bounds.size_step))
    runs = [ByteRun(0, end, ZERO_STEP), *_iterate_undefined_runs(script, numbers, 0, end)]
    runs += (
        ByteRun(step.offset, step.end, number)
        for number, step in enumerate(script.steps, 1)
        if step.kind in CONTENT_STEPS
    )
    return _judge_bytes(content, query, answer, sorted(runs))


def list_inodes(script: Script, bounds: StepBounds, name: str) -> list[int | None]:
    """Return what `name` may lead to, the oldest first. None means that it may be absent."""
    states = script.states[bounds.name_step : bounds.last_step + 1]
    return list(dict.fromkeys(state.find_inode(name) for state in states))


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


def find_double_names(
    content: ScriptContent, bounds: StepBounds, answers: Mapping[FileQuery, FileAnswer]
) -> tuple[str, str] | None:
    """Return an earlier and a later name of one file, if `answers` show the file under both.

    A rename is atomic. If another file may have one of the names, only the content identifies it.
    """
    states = content.script.states[bounds.name_step : bounds.last_step + 1]
    links = dict.fromkeys(item for state in states for item in state.inodes.items())
    absent_names = {query.name for query, item in answers.items() if item.error or not item.exists}

    def list_matching_inodes(name: str, inodes: set[int]) -> list[int]:
        pairs = [pair for pair in answers.items() if pair[0].name == name]
        return [i for i in inodes if not any(_judge_file(content, bounds, i, *p) for p in pairs)]

    for inode in sorted({item for _, item in links} - {DIRECTORY}):
        names = [name for name, item in links if item == inode]
        inodes = {item for name, item in links if name in names}
        found_names = [name for name in names if name not in absent_names]
        if len(found_names) > 1 and len(inodes) > 1:
            if bounds.may_follow_lost_step:  # later steps may have written to the other file
                continue
            found_names = [n for n in found_names if list_matching_inodes(n, inodes) == [inode]]
        if len(found_names) > 1:
            return found_names[0], found_names[-1]
    return None


def _is_legal_error(script: Script, bounds: StepBounds, answer: FileAnswer) -> bool:
    step, expected = script.get_step(bounds.last_step), script.states[bounds.last_step - 1]
    if answer.error in ABSENCE_ERRORS and (
        bounds.may_follow_lost_step or (bounds.has_outage and step.kind not in PATH_STEPS)
    ):
        return True
    # After an outage a client may send a request again, and meet the result of its first attempt.
    states = script.states[bounds.name_step : bounds.last_step + bounds.has_outage]
    return any(explains_error(state, expected, step, answer.error) for state in states)


def _judge_listing(
    script: Script, bounds: StepBounds, directory: str, listed: list[str]
) -> Iterator[FileViolation]:
    """POSIX leaves open whether a listing has a name that changes meanwhile."""
    found = {posixpath.join(directory, name) for name in listed}
    for name in sorted(found | script.states[bounds.last_step].inodes.keys()):
        inodes = list_inodes(script, bounds, name)
        # A cache may hold a file that was replaced before the listing, but under the same name.
        first_step = bounds.name_step if None in inodes else max(bounds.name_step, bounds.data_step)
        states = script.states[first_step : bounds.last_step + 1]
        if posixpath.dirname(name) != directory or len({s.inodes.get(name) for s in states}) > 1:
            continue
        if name not in states[0].inodes:
            yield FileViolation(ViolationKind.PRESENT, name)
        elif name not in found and not bounds.has_outage:
            yield FileViolation(ViolationKind.ABSENT, name)
        elif listed.count(posixpath.basename(name)) > 1 and not bounds.has_outage:
            yield FileViolation(ViolationKind.DUPLICATE, name)


def _judge_file(
    content: ScriptContent, bounds: StepBounds, inode: int, query: FileQuery, answer: FileAnswer
) -> list[FileViolation]:
    script, end = content.script, query.offset + answer.byte_count
    numbers = _list_undefined_steps(script, bounds, bounds.data_step)
    numbers = [number for number in numbers if script.find_step_inode(number) == inode]
    sizes = _list_size_ranges(script, bounds, inode)
    min_size, max_size = min(legal[0] for legal in sizes), max(legal[-1] for legal in sizes)
    if numbers:
        max_size += sum(script.get_step(number).length for number in numbers)
        sizes.append(range(min_size, max_size + 1))
    if query.kind is QueryKind.STAT:
        is_legal = any(answer.size in legal for legal in sizes)
        return [] if is_legal else [FileViolation(ViolationKind.SIZE, query.name)]
    # A truncation during a read can end it anywhere, so its end only bounds the size.
    is_too_long = answer.byte_count and end > max_size
    is_too_short = answer.byte_count < query.length and end < min_size
    runs = set(_iterate_legal_runs(script, bounds, inode))
    runs.update(_iterate_undefined_runs(script, numbers, min_size, end))
    if is_too_long:
        runs.add(ByteRun(max_size, end, ZERO_STEP))
    violations = _judge_bytes(content, query, answer, sorted(runs))
    if is_too_long or is_too_short:
        violations.insert(0, FileViolation(ViolationKind.SIZE, query.name))
    return violations


def _judge_bytes(
    content: ScriptContent, query: FileQuery, answer: FileAnswer, legal_runs: list[ByteRun]
) -> list[FileViolation]:
    """Return one violation for the old bytes and one for the unknown bytes, at most."""
    wrong_ranges: dict[bool, list[range]] = {}
    for start, end, piece in locate_pieces(query.offset, answer.pieces):
        if not _is_covered(start, piece, legal_runs) and (
            wrong := _find_wrong_range(content, start, end, piece, legal_runs)
        ):
            wrong_ranges.setdefault(isinstance(piece, bytes), []).append(wrong)
    return [
        FileViolation(
            ViolationKind.BYTES, query.name, ranges[0].start, ranges[-1].stop, None, is_unknown
        )
        for is_unknown, ranges in wrong_ranges.items()
    ]


def _list_undefined_steps(script: Script, bounds: StepBounds, synced_step: int) -> list[int]:
    """Return the steps that took their bytes or their offset from an unknown state."""
    numbers = script.dependent_steps if bounds.may_follow_lost_step else ()
    return [number for number in numbers if synced_step < number <= bounds.last_step]


def _iterate_undefined_runs(
    script: Script, numbers: list[int], min_size: int, end: int
) -> Iterator[ByteRun]:
    """A copy changes only its own range, and an append only what follows `min_size`."""
    for step in map(script.get_step, numbers):
        start, stop = (step.offset, step.end) if step.source_name else (min_size, end)
        yield ByteRun(start, stop, _UNDEFINED_STEP)


def _list_size_ranges(script: Script, bounds: StepBounds, inode: int) -> list[range]:
    """A write extends a file in parts, and also if an extension before it was lost.

    A truncation does so only on the disk: XFS logs the end of the old last block first.
    """
    min_size = script.states[bounds.size_step].get_image(inode).size
    ranges = [range(min_size, min_size + 1)]
    for number in range(bounds.size_step + 1, bounds.last_step + 1):
        if script.find_step_inode(number) != inode:
            continue
        step = script.get_step(number)
        if bounds.is_append_atomic:  # then no step was lost or reordered
            min_size = script.states[number - 1].get_image(inode).size
        if step.kind in TRUNCATE_STEPS:
            min_size = min(min_size, step.size)
            ranges.append(range(min_size if bounds.has_crash else step.size, step.size + 1))
        elif (step.kind in CONTENT_STEPS or step.kind is StepKind.ALLOCATE) and step.end > min_size:
            ranges.append(range(min_size, step.end + 1))
    return ranges


def _iterate_legal_runs(script: Script, bounds: StepBounds, inode: int) -> Iterator[ByteRun]:
    for state in script.states[bounds.data_step : bounds.last_step + 1]:
        yield from state.get_image(inode).runs
    for number in range(bounds.size_step + 1, bounds.last_step + 1):
        old_size = script.states[number - 1].get_image(inode).size
        new_size = script.states[number].get_image(inode).size
        is_atomic = bounds.is_append_atomic and script.get_step(number).kind in _APPEND_STEPS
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
            part = slice(first - start, last - start)
            if run.step_number == _UNDEFINED_STEP:
                is_wrong[part] = False
            else:
                legal = content.generate_bytes(ByteRun(first, last, run.step_number))
                is_wrong[part] &= found[part] != np.frombuffer(legal, np.uint8)
    wrong = np.flatnonzero(is_wrong)
    return range(start + int(wrong[0]), start + int(wrong[-1]) + 1) if len(wrong) else range(0)
