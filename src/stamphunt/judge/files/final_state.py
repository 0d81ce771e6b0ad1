"""Judges what the audit reads: each answer by the rule, and then the answers together."""

from collections import Counter
from collections.abc import Collection, Mapping
from functools import lru_cache
from itertools import pairwise

import numpy as np
from msgspec import structs

from stamphunt.judge.files.bounds import count_trusted_steps, get_final_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    FaultSpans,
    FileAnswer,
    FileQuery,
    KnownBytes,
    QueryKind,
    ScriptEntry,
)
from stamphunt.judge.files.observations import IllegalAnswer
from stamphunt.judge.files.protocol import ClientAnswers
from stamphunt.judge.files.rule import (
    FileViolation,
    StepBounds,
    ViolationKind,
    find_double_names,
    find_lost_name,
    list_inodes,
    list_unwritten_bytes,
    list_violations,
)
from stamphunt.judge.files.script import ZERO_STEP, Script
from stamphunt.model.content import SECTOR_SIZE
from stamphunt.model.scenario import Contract
from stamphunt.model.scripted_files import FileLocation

FileAnswers = dict[FileQuery, FileAnswer]

NO_STORED_SIZE = -1

_PAGE_SIZE = 4096
_MAX_READ_GAP = 1 << 20  # a larger hole is read only near its ends
_ALIAS_MODULI = (4 << 20, 64 << 20, 1 << 31, 1 << 32)  # by which a store may wrongly reduce offsets


@lru_cache(maxsize=256)
def list_read_queries(script: Script, name: str) -> list[FileQuery]:
    """Return page-aligned reads of all that `name` ever held and of a page more."""
    inodes = {state.inodes[name] for state in script.states if name in state.inodes}
    images = {state.get_image(inode) for state in script.states for inode in inodes}
    spans = {(run.start, run.end) for image in images for run in image.runs if run.step_number}
    spans |= {
        (start % modulus, start % modulus + end - start)
        for start, end in spans
        for modulus in _ALIAS_MODULI
    }
    merged = [range(_PAGE_SIZE)]
    for start, end in sorted(spans | {(image.size, image.size) for image in images}):
        span = range(start - start % _PAGE_SIZE - _PAGE_SIZE, end + -end % _PAGE_SIZE + _PAGE_SIZE)
        if span.start - merged[-1].stop > _MAX_READ_GAP:
            merged.append(span)
        else:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, span.stop))
    return [FileQuery(QueryKind.READ, name, span.start, len(span)) for span in merged]


@lru_cache(maxsize=64)
def list_client_queries(script: Script) -> list[FileQuery]:
    """The names that remain come first, because an error ends the queries."""
    names = sorted(script.list_names(), key=lambda name: name not in script.states[-1].inodes)
    queries = [item for name in names for item in _list_file_queries(script, name)]
    directories = [*script.list_names(is_directory=True), ""]
    return queries + [FileQuery(QueryKind.LIST, name) for name in directories]


def list_hole_queries(script: Script, name: str, location: FileLocation) -> list[FileQuery]:
    """Return a search of each range of the extent that `list_read_queries` leaves out."""
    start, end = location.offset, location.offset + (location.extent_size or script.get_max_size())
    spans = (
        range(max(first.offset + first.length, start), min(second.offset, end))
        for first, second in pairwise(list_read_queries(script, name))
    )
    return [FileQuery(QueryKind.SEARCH, name, span.start, len(span)) for span in spans if span]


def list_copy_queries(
    script: Script,
    bounds: StepBounds,
    name: str,
    location: FileLocation,
    page_offsets: Collection[int] = (),
) -> tuple[list[FileQuery], list[FileQuery]]:
    """Return the queries for the rule, and those of an extent's tail.

    An extent has no name and no size. Its tail lies between the smallest and largest legal size.
    It is read in parts that end with each size's page, so that an error can be located.
    The pages at `page_offsets`, which lie in holes, are read too.
    """
    reads = _list_copy_reads(script, name, page_offsets)
    if not location.key:
        return [*reads, FileQuery(QueryKind.STAT, name)] if location.servers else [], []
    sizes = _list_legal_sizes(script, bounds, name)
    start, extent_end = location.offset, location.offset + location.extent_size
    middle, end = (min(max(size, start), extent_end) for size in (min(sizes), max(sizes)))
    tail_start = middle - middle % _PAGE_SIZE if middle < end else end
    page_ends = {size + -size % _PAGE_SIZE for size in sizes}
    edges = [tail_start, *sorted(edge for edge in page_ends if tail_start < edge < end), end]
    tail_queries = [item for span in pairwise(edges) for item in _clip_reads(reads, *span)]
    return _clip_reads(reads, start, middle), tail_queries


def list_excess_searches(script: Script, name: str, location: FileLocation) -> list[FileQuery]:
    """Return a search of the extent's part after the last of `list_read_queries`."""
    last = list_read_queries(script, name)[-1]
    start = max(last.offset + last.length, location.offset)
    length = location.offset + location.extent_size - start
    return [FileQuery(QueryKind.SEARCH, name, start, length)] if length > 0 else []


def list_excess_queries(
    script: Script,
    bounds: StepBounds,
    name: str,
    location: FileLocation,
    page_offsets: Collection[int],
) -> list[FileQuery]:
    """Like `list_copy_queries`, from the page with the largest legal size to the extent's end."""
    size = max(_list_legal_sizes(script, bounds, name))
    start = max(size - size % _PAGE_SIZE, location.offset)
    reads = _list_copy_reads(script, name, page_offsets)
    return _clip_reads(reads, start, location.offset + location.extent_size)


def _list_copy_reads(script: Script, name: str, page_offsets: Collection[int]) -> list[FileQuery]:
    reads = [FileQuery(QueryKind.READ, name, offset, _PAGE_SIZE) for offset in page_offsets]
    return sorted(reads + list_read_queries(script, name), key=lambda item: item.offset)


def _list_legal_sizes(script: Script, bounds: StepBounds, name: str) -> list[int]:
    return [
        state.get_image(inode).size
        for inode in list_inodes(script, bounds, name)
        if inode is not None
        for state in script.states[bounds.size_step : bounds.last_step + 1]
    ] or [0]


def _clip_reads(reads: list[FileQuery], start: int, end: int) -> list[FileQuery]:
    return [
        structs.replace(item, offset=span.start, length=len(span))
        for item in reads
        if (span := range(max(item.offset, start), min(item.offset + item.length, end)))
    ]


def judge_read_back(
    content: ScriptContent, bounds: StepBounds, reply: ClientAnswers, client_index: int
) -> list[IllegalAnswer]:
    """Return the answers to `list_client_queries` that are illegal by themselves."""
    answers = dict(zip(list_client_queries(content.script), reply.answers, strict=False))
    illegal = _judge_answers(content, bounds, answers, is_tail=False)
    return [structs.replace(item, client_index=client_index) for item in illegal]


def count_checked_steps(
    content: ScriptContent,
    entry: ScriptEntry,
    contract: Contract,
    faults: FaultSpans,
    reply: ClientAnswers,
) -> int:
    """Return 0 if `reply` is legal only because a lost step would leave the content undefined."""
    bounds = get_final_bounds(content.script, entry, contract, faults)
    answers = dict(zip(list_client_queries(content.script), reply.answers, strict=False))
    strict, actual = (
        (len(judge_read_back(content, item, reply, 0)), find_double_names(content, item, answers))
        for item in (structs.replace(bounds, may_follow_lost_step=False), bounds)
    )
    return count_trusted_steps(entry, contract, faults) if strict == actual else 0


def list_unconfirmed_violations(
    content: ScriptContent, bounds: StepBounds, reply: ClientAnswers, client_index: int
) -> list[IllegalAnswer]:
    """Return a synced file that gave an error or had none of its names, and a file that had two.

    These count only if they persist, because a late rename may take effect between two queries.
    """
    script, queries = content.script, list_client_queries(content.script)
    items = []
    if reply.error:
        query = queries[len(reply.answers)]
        if None in list_inodes(script, bounds, query.name) if query.name else not bounds.name_step:
            return []
        items.append((ViolationKind.ERROR, query.name, query, FileAnswer(error=reply.error)))
    else:
        answers = dict(zip(queries, reply.answers, strict=True))
        if name := find_lost_name(script, bounds, {q.name for q in answers if answers[q].exists}):
            query = FileQuery(QueryKind.STAT, name)
            items.append((ViolationKind.ABSENT, name, query, FileAnswer(exists=False)))
        if names := find_double_names(content, bounds, answers):
            query = FileQuery(QueryKind.STAT, names[1])
            items.append((ViolationKind.SECOND_NAME, names[0], query, answers[query]))
    return [
        IllegalAnswer(
            violation=FileViolation(kind, name),
            bounds=bounds,
            query=query,
            answer=answer,
            client_index=client_index,
        )
        for kind, name, query, answer in items
    ]


def judge_copies(
    content: ScriptContent, bounds: StepBounds, copies: dict[int, FileAnswers], is_tail: bool
) -> dict[int, list[IllegalAnswer]]:
    """Return what is wrong with each server's copy of one extent.

    With `is_tail`, a result holds only if `is_within_file` does.
    """
    results = {
        server: _judge_answers(content, bounds, copies[server], is_tail)
        for server in sorted(copies)
    }
    references = [copies[server] for server, items in results.items() if not items]
    if is_tail and not references:
        references = [copies[server] for server in results]
    for read in (q for copy in references[:1] for q in copy if q.kind is QueryKind.READ):
        reads = [_drop_digest(copy[read]) for copy in references]
        common = max(reads, key=reads.count)
        for server, items in results.items():
            if (
                _drop_digest(answer := copies[server][read]) == common
                or answer.error
                or common.error
            ):
                continue
            violation = _compare_reads(content, read, answer, common)
            shorter_end = read.offset + min(answer.byte_count, common.byte_count)
            if not any(_explains_difference(item, violation.start, shorter_end) for item in items):
                illegal = IllegalAnswer(
                    violation=violation, bounds=bounds, query=read, answer=answer, is_tail=is_tail
                )
                items.append(illegal)
    return results


def judge_excess(
    content: ScriptContent, bounds: StepBounds, read: FileQuery, answers: dict[int, FileAnswer]
) -> dict[int, IllegalAnswer]:
    """Return the servers that differ from most past the largest legal size.

    A store may keep truncated bytes there, but they must not depend on the replica.
    """
    readable = {server: answers[server] for server in sorted(answers) if not answers[server].error}
    replies, results = list(map(_drop_digest, readable.values())), {}
    for server, answer in readable.items():
        if _drop_digest(answer) != (common := max(replies, key=replies.count)):
            item = _compare_reads(content, read, answer, common)
            if item.start >= max(_list_legal_sizes(content.script, bounds, read.name)):
                results[server] = IllegalAnswer(
                    violation=item, bounds=bounds, query=read, answer=answer
                )
    return results


def judge_stored_sizes(
    content: ScriptContent, bounds: StepBounds, query: FileQuery, answers: dict[int, FileAnswer]
) -> dict[int, IllegalAnswer]:
    """Return the servers whose extent is rejected, has an illegal size, or differs from most."""
    answers = {
        server: structs.replace(item, identity=None)
        for server, item in answers.items()
        if (item.size != NO_STORED_SIZE or item.attributes or item.rejection) and not item.error
    }
    violations = {
        server: violation
        for server, answer in answers.items()
        if answer.size != NO_STORED_SIZE
        for violation in list_violations(content, bounds, query, answer)
    }
    rejection = FileViolation(ViolationKind.DIVERGED, query.name, query.offset, query.offset)
    violations |= {server: rejection for server, answer in answers.items() if answer.rejection}
    legal = [answers[server] for server in sorted(answers.keys() - violations.keys())]
    for server, answer in answers.items():
        if server not in violations and answer != (common := max(legal, key=legal.count)):
            start, end = sorted((max(answer.size, 0), max(common.size, 0)))
            violations[server] = FileViolation(ViolationKind.DIVERGED, query.name, start, end)
    return {
        server: IllegalAnswer(violation=item, bounds=bounds, query=query, answer=answers[server])
        for server, item in violations.items()
    }


def find_shared_copies(
    bounds: StepBounds,
    query: FileQuery,
    answers: dict[int, FileAnswer],
    machines: Mapping[int, int],
) -> dict[int, IllegalAnswer]:
    """Return the servers whose copy is the same file as that of another server of their machine."""
    keys = {
        server: (machines[server], answer.identity)
        for server, answer in answers.items()
        if answer.identity
    }
    violation, counts = FileViolation(ViolationKind.SHARED_COPY, query.name), Counter(keys.values())
    return {
        server: IllegalAnswer(
            violation=violation, bounds=bounds, query=query, answer=answers[server]
        )
        for server, key in keys.items()
        if counts[key] > 1
    }


def _drop_digest(answer: FileAnswer) -> FileAnswer:
    """A difference beyond the pieces has no offset, so it may lie where any bytes are legal."""
    return structs.replace(answer, truncated_digest=0)


def _explains_difference(illegal: IllegalAnswer, offset: int, shorter_end: int) -> bool:
    """`offset` is the first at which a copy differs from the others."""
    match illegal.violation.kind:
        case ViolationKind.BYTES:
            return illegal.violation.start // SECTOR_SIZE <= offset // SECTOR_SIZE
        case ViolationKind.SIZE:
            return offset >= shorter_end
    return not illegal.answer.error


def has_only_zeros(copy: FileAnswers) -> bool:
    return all(item.pieces == [KnownBytes(item.byte_count, ZERO_STEP)] for item in copy.values())


def is_within_file(illegal: IllegalAnswer, file_size: int) -> bool:
    """An extent may hold anything beyond the end of its file. An error concerns whole pages."""
    if illegal.answer.error:
        return illegal.query.offset + illegal.query.length <= file_size + -file_size % _PAGE_SIZE
    return illegal.violation.start < file_size


def judge_under_replication(
    script: Script,
    bounds: StepBounds,
    name: str,
    location: FileLocation,
    copies: Collection[FileAnswers] = (),
) -> IllegalAnswer | None:
    """`location` lacks copies. That is legal if the file or the extent need not exist.

    After a failed rename either name is legal, so the remaining `copies` tell whether it exists.
    """
    is_stored = any(
        not has_only_zeros(copy) if location.key else any(item.byte_count for item in copy.values())
        for copy in copies
    )
    if (None in list_inodes(script, bounds, name) and not is_stored) or (
        location.extent_size and not needs_copies(script, bounds, name, location, is_stored)
    ):
        return None
    return IllegalAnswer(
        violation=FileViolation(ViolationKind.TOO_FEW_COPIES, name),
        bounds=bounds,
        query=FileQuery(QueryKind.STAT, name, location.offset),
        answer=FileAnswer(),
    )


def needs_copies(
    script: Script, bounds: StepBounds, name: str, location: FileLocation, exists: bool = False
) -> bool:
    """Return whether the file certainly has written bytes in the part that `location` describes."""
    start = location.offset
    end = start + (location.extent_size or script.get_max_size())
    inodes = [item for item in list_inodes(script, bounds, name) if item is not None or not exists]
    return bool(inodes) and all(
        inode is not None
        and any(run.step_number for run in state.get_image(inode).slice_runs(start, end))
        for inode in inodes
        for state in script.states[bounds.data_step : bounds.last_step + 1]
    )


def _list_file_queries(script: Script, name: str) -> list[FileQuery]:
    return [*list_read_queries(script, name), FileQuery(QueryKind.STAT, name)]


def _judge_answers(
    content: ScriptContent, bounds: StepBounds, answers: FileAnswers, is_tail: bool
) -> list[IllegalAnswer]:
    return [
        IllegalAnswer(violation=item, bounds=bounds, query=query, answer=answer, is_tail=is_tail)
        for query, answer in answers.items()
        for item in (list_unwritten_bytes if is_tail and not answer.error else list_violations)(
            content, bounds, query, answer
        )
    ]


def _compare_reads(content: ScriptContent, query: FileQuery, *answers: FileAnswer) -> FileViolation:
    offset, read_end = query.offset, query.offset + query.length
    first, second = (
        np.frombuffer(content.decode_range(offset, answer.pieces, offset, read_end), np.uint8)
        for answer in answers
    )
    shorter, longer = sorted((len(first), len(second)))
    offsets = np.flatnonzero(first[:shorter] != second[:shorter])
    start = int(offsets[0]) if len(offsets) else shorter
    end = int(offsets[-1]) + 1 if len(offsets) and shorter == longer else longer
    return FileViolation(ViolationKind.DIVERGED, query.name, offset + start, offset + end)
