"""The rule against a model that enumerates every state that a correct file system can show.

The model's unit is a cell of one sector, which holds the number of the step that wrote it.
"""

import itertools
import random
from collections import Counter

import pytest

from stamphunt.judge.files.bounds import get_final_bounds, get_observation_bounds
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    FileAnswer,
    FileQuery,
    KnownBytes,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    TimeSpan,
)
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import NO_FAULTS
from stamphunt.judge.files.rule import judge_answer
from stamphunt.judge.files.script import Script, ScriptStep, StepKind
from stamphunt.model.scenario import Contract

CELL_SIZE = 512
MAX_CELLS = 3
NAMES = ("a", "b")
SCRIPT_ID = ScriptId(1, 0, 0)
CONTRACT = Contract(heal_window=1, metadata_cache_window=0)


def draw_script(generator):
    steps, sizes = [], {}
    while len(steps) < 9:
        name, other = generator.sample(NAMES, 2)
        choice = generator.random()
        if name not in sizes:
            sizes[name] = 0
            steps.append(ScriptStep(StepKind.CREATE, name))
        elif choice < 0.3:
            kind = StepKind.REPLACE if other in sizes else StepKind.RENAME
            steps.append(ScriptStep(kind, name, new_name=other))
            sizes[other], name = sizes.pop(name), other
        elif choice < 0.45:
            del sizes[name]
            steps.append(ScriptStep(StepKind.UNLINK, name))
        if generator.random() < 0.6:
            steps.append(ScriptStep(StepKind.SYNC_DIRECTORY))
        if name in sizes:
            for _ in range(generator.randint(1, 4)):
                steps.append(draw_data_step(generator, name, sizes))
            steps.append(ScriptStep(StepKind.SYNC, name))
    return steps


def draw_data_step(generator, name, sizes):
    kind = StepKind(generator.choice(["append", "append", "write", "truncate", "punch_hole"]))
    start = sizes[name] if kind == "append" else generator.randrange(MAX_CELLS)
    if kind == "truncate" or start == MAX_CELLS:
        sizes[name] = generator.randint(0, MAX_CELLS)
        return ScriptStep(StepKind.TRUNCATE, name, size=sizes[name] * CELL_SIZE)
    end = generator.randint(start + 1, MAX_CELLS)
    if kind != "punch_hole":
        sizes[name] = max(sizes[name], end)
    return ScriptStep(kind, name, start * CELL_SIZE, (end - start) * CELL_SIZE)


def apply_data_step(cells, step, number, is_ordered):
    """Return every partial result of `step` on the tuple `cells`. The last one is complete."""
    start, end, size = step.offset // CELL_SIZE, step.end // CELL_SIZE, step.size // CELL_SIZE
    if step.kind == "append" and is_ordered:
        return [cells + (number,) * count for count in range(end - start + 1)]
    sizes, indexes, value = [len(cells)], range(start, end), 0
    if step.kind == "truncate":
        sizes, indexes = [len(cells), size], range(size, MAX_CELLS)
    elif step.kind != "punch_hole":
        sizes, value = range(len(cells), max(len(cells), end) + 1), number
    padded = cells + (0,) * (MAX_CELLS - len(cells))
    choices = [(old, value) if index in indexes else (old,) for index, old in enumerate(padded)]
    return [result[:size] for size in sizes for result in itertools.product(*choices)]


def enumerate_states(steps, completed_count, has_crash):
    """Return what each name may lead to, and what each file may hold, after `steps` were issued."""
    inodes, files = dict.fromkeys(NAMES), []
    possible_inodes, possible_cells = {name: {None} for name in NAMES}, []
    for number, step in enumerate(steps, 1):
        inode = inodes.get(step.name)
        if step.kind == "create":
            inodes[step.name] = len(files)
            files.append(())
            possible_cells.append({()})
        elif step.kind in ("unlink", "rename", "replace"):
            inodes |= {step.new_name or step.name: inode} | {step.name: None}
        elif step.kind == "sync_directory":
            if number <= completed_count:
                possible_inodes = {name: set() for name in NAMES}
        elif step.kind == "sync":
            if number <= completed_count:
                possible_cells[inode] = {files[inode]}
        else:
            for cells in list(possible_cells[inode]) if has_crash else [files[inode]]:
                possible_cells[inode].update(apply_data_step(cells, step, number, not has_crash))
            files[inode] = apply_data_step(files[inode], step, number, True)[-1]
        for name in NAMES:
            possible_inodes[name].add(inodes[name])
    return possible_inodes, possible_cells


def can_read(states, cells):
    """A read is not atomic: it gets each cell, and the end of the file, at another moment."""
    return min(map(len, states)) <= len(cells) and all(
        any(state[index : index + 1] == (cell,) for state in states)
        for index, cell in enumerate(cells)
    )


def enumerate_answers(steps, possible_inodes, possible_cells):
    """Yield every query and answer, with whether the model allows it."""
    writes = [number for number, step in enumerate(steps, 1) if step.kind in ("append", "write")]
    for name, inodes in possible_inodes.items():
        files = [possible_cells[inode] for inode in inodes - {None}]
        stat = FileQuery(QueryKind.STAT, name)
        read = FileQuery(QueryKind.READ, name, 0, (MAX_CELLS + 1) * CELL_SIZE)
        yield stat, FileAnswer(exists=False), None in inodes
        for size in range(MAX_CELLS + 1):
            is_legal = any(len(cells) == size for states in files for cells in states)
            yield stat, FileAnswer(size=size * CELL_SIZE), is_legal
            for cells in itertools.product([0, *writes], repeat=size):
                pieces = [KnownBytes(CELL_SIZE, cell) for cell in cells]
                answer = FileAnswer(byte_count=size * CELL_SIZE, pieces=pieces)
                yield read, answer, any(can_read(states, cells) for states in files)
    for listed in ([], ["a"], ["b"], ["a", "b"]):
        is_legal = all(
            len(inodes) > 1 or (name in listed) == (None not in inodes)
            for name, inodes in possible_inodes.items()
        )
        yield FileQuery(QueryKind.LIST, ""), FileAnswer(names=listed), is_legal


def draw_case(generator, script):
    """Return the rule's bounds, and the arguments of the model for the same situation."""
    steps = script.steps
    count = generator.randrange(len(steps))
    outcome = ScriptOutcome(generator.choice(["running", "failed", "refused", "finished"]))
    entry = ScriptEntry(SCRIPT_ID, 0, 0, outcome, count)
    if outcome == "finished":  # an observation without a fault, from `count` to `issued_count`
        issued_count = generator.randint(count, min(count + 4, len(steps)))
        query, span = FileQuery(QueryKind.READ, ""), TimeSpan(0, 1)
        item = ScriptObservation(query, FileAnswer(), 0, count, count, issued_count, False, span)
        entry.completed_count = len(steps)
        bounds = get_observation_bounds(script, entry, item, CONTRACT, NO_FAULTS)
        return bounds, (steps[:issued_count], count, False)
    has_no_effect = outcome == "refused" and steps[count].kind in ("append", "write")
    issued = steps if outcome == "running" else steps[: count + (not has_no_effect)]
    return get_final_bounds(script, entry, CONTRACT, NO_FAULTS), (issued, count, True)


@pytest.mark.parametrize("seed", range(4))
def test_rule_equals_the_exhaustive_model(seed):
    generator, counts = random.Random(seed), Counter()
    for _ in range(500):
        script = Script(draw_script(generator))
        content = ScriptContent(7, SCRIPT_ID, script)
        bounds, arguments = draw_case(generator, script)
        for query, answer, is_legal in enumerate_answers(
            script.steps, *enumerate_states(*arguments)
        ):
            violation = judge_answer(content, bounds, query, answer)
            assert (violation is None) == is_legal, (arguments, bounds, query, answer)
            counts[violation and violation.kind] += 1
    assert len(counts) == 5 and min(counts.values()) > 100, counts
