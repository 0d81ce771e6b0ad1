"""Judges what the audit reads: each answer by the rule, and then the answers together."""

from collections.abc import Iterator

import numpy as np

from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import FileAnswer, FileQuery, QueryKind
from stamphunt.judge.files.observations import IllegalAnswer
from stamphunt.judge.files.rule import (
    FileViolation,
    StepBounds,
    ViolationKind,
    find_lost_name,
    judge_answer,
    list_inodes,
)
from stamphunt.judge.files.script import DATA_STEPS, NAME_STEPS, Script
from stamphunt.model.scripted_files import FileLocation

FileAnswers = dict[FileQuery, FileAnswer]  # the first query of a name reads it from offset 0


def judge_read_back(
    content: ScriptContent, bounds: StepBounds, answers: FileAnswers, client_index: int
) -> list[IllegalAnswer]:
    """`answers` covers every name of the script."""
    violations = list(_iterate_violations(content, bounds, answers))
    found_names = {query.name for query, answer in answers.items() if answer.exists}
    if not violations and (name := find_lost_name(content.script, bounds, found_names)):
        violations = [(FileQuery(QueryKind.STAT, name), FileViolation(ViolationKind.ABSENT, name))]
    return [
        IllegalAnswer(
            violation=violation,
            bounds=bounds,
            query=query,
            answer=answers[query],
            client_index=client_index,
        )
        for query, violation in violations
    ]


def judge_copies(
    content: ScriptContent,
    bounds: StepBounds,
    location: FileLocation,
    copies: dict[int, FileAnswers],
    replica_count: int,
) -> dict[int, IllegalAnswer | None]:
    """Return what is wrong with each server's copy of one name, if anything."""
    script, servers = content.script, sorted(copies)
    query = next(iter(copies[servers[0]]))
    # An extent has no name and no size, so the rule applies only if there is one legal state.
    name_steps = script.steps[bounds.name_step : bounds.last_step]
    data_steps = script.steps[bounds.size_step : bounds.last_step]
    is_certain = not (
        any(step.kind in NAME_STEPS for step in name_steps)
        or any(step.kind in DATA_STEPS for step in data_steps)
    )
    violations = {
        server: item
        for server in (servers if is_certain or not location.key else ())
        if (item := next(_iterate_violations(content, bounds, copies[server]), None))
    }
    if not violations:
        reads = [copies[server][query] for server in servers]
        common = max(reads, key=reads.count)
        violations = {
            server: (query, _compare_reads(content, query, answer, common))
            for server, answer in zip(servers, reads, strict=True)
            if answer != common
        }
    must_exist = None not in list_inodes(script, bounds, query.name)
    if not violations and must_exist and len(set(location.servers)) < replica_count:
        violation = FileViolation(ViolationKind.TOO_FEW_COPIES, query.name)
        violations = {servers[0]: (query, violation)}
    return dict.fromkeys(servers) | {
        server: IllegalAnswer(violation=item, bounds=bounds, query=key, answer=copies[server][key])
        for server, (key, item) in violations.items()
    }


def needs_copies(script: Script, bounds: StepBounds, name: str, location: FileLocation) -> bool:
    """Return whether the file certainly has written bytes in the part that `location` describes."""
    end = location.extent_size or script.get_max_size()
    return all(
        inode is not None
        and any(run.step_number for run in state.get_image(inode).slice_runs(0, end))
        for inode in list_inodes(script, bounds, name)
        for state in script.states[bounds.data_step : bounds.last_step + 1]
    )


def _iterate_violations(
    content: ScriptContent, bounds: StepBounds, answers: FileAnswers
) -> Iterator[tuple[FileQuery, FileViolation]]:
    for query, answer in answers.items():
        if violation := judge_answer(content, bounds, query, answer):
            yield query, violation


def _compare_reads(content: ScriptContent, query: FileQuery, *answers: FileAnswer) -> FileViolation:
    first, second = (
        np.frombuffer(content.decode_range(0, answer.pieces, 0, query.length), np.uint8)
        for answer in answers
    )
    shorter, longer = sorted((len(first), len(second)))
    offsets = np.flatnonzero(first[:shorter] != second[:shorter])
    start = int(offsets[0]) if len(offsets) else shorter
    end = int(offsets[-1]) + 1 if len(offsets) and shorter == longer else longer
    return FileViolation(ViolationKind.DIVERGED, query.name, start, end)
