"""A script: its steps, and the names, sizes and bytes after each of them.

Steps are numbered from 1, and state `k` follows step `k`. A name is relative to the directory that
the script shares with a few others. A file keeps its `inode`, an index, when it is renamed.
"""

from collections.abc import Iterator, Sequence
from enum import StrEnum
from typing import NamedTuple

DIRECTORY = -1  # in place of an inode
ZERO_STEP = 0  # in place of the step that wrote a byte


class StepKind(StrEnum):
    CREATE = "create"
    OPEN = "open"
    APPEND = "append"
    WRITE = "write"
    TRUNCATE = "truncate"
    PUNCH_HOLE = "punch_hole"
    READ = "read"
    SYNC = "sync"
    CLOSE = "close"
    RENAME = "rename"
    REPLACE = "replace"
    UNLINK = "unlink"
    MAKE_DIRECTORY = "make_directory"
    REMOVE_DIRECTORY = "remove_directory"
    SYNC_DIRECTORY = "sync_directory"


WRITE_STEPS = frozenset({StepKind.APPEND, StepKind.WRITE})
DATA_STEPS = WRITE_STEPS | {StepKind.TRUNCATE, StepKind.PUNCH_HOLE}  # made durable by SYNC
NAME_STEPS = frozenset(  # made durable by SYNC_DIRECTORY
    {
        StepKind.CREATE,
        StepKind.RENAME,
        StepKind.REPLACE,
        StepKind.UNLINK,
        StepKind.MAKE_DIRECTORY,
        StepKind.REMOVE_DIRECTORY,
    }
)


class ScriptStep(NamedTuple):
    kind: StepKind
    name: str = ""
    offset: int = 0
    length: int = 0
    size: int = 0  # of TRUNCATE
    new_name: str = ""

    @property
    def end(self) -> int:
        return self.offset + self.length


class ByteRun(NamedTuple):
    start: int
    end: int
    step_number: int  # of the write, or ZERO_STEP


class FileImage(NamedTuple):
    size: int = 0
    runs: tuple[ByteRun, ...] = ()  # they cover [0, size) in order

    def slice_runs(self, start: int, end: int) -> Iterator[ByteRun]:
        for run in self.runs:
            if max(run.start, start) < min(run.end, end):
                yield ByteRun(max(run.start, start), min(run.end, end), run.step_number)

    def resize_file(self, size: int) -> "FileImage":
        hole = [ByteRun(self.size, size, ZERO_STEP)] if size > self.size else []
        return FileImage(size, (*self.slice_runs(0, size), *hole))

    def overwrite_range(self, run: ByteRun) -> "FileImage":
        image = self.resize_file(run.start) if run.start > self.size else self
        runs = (*image.slice_runs(0, run.start), run, *image.slice_runs(run.end, image.size))
        return FileImage(max(image.size, run.end), runs)


class TreeState(NamedTuple):
    inodes: dict[str, int]  # by name
    images: tuple[FileImage, ...]  # by inode, also of the files that no longer have a name

    def get_image(self, inode: int) -> FileImage:
        """A file is empty until it is created."""
        return self.images[inode] if inode < len(self.images) else FileImage()


class Script:
    """One file is open at a time, and it is synced before it is closed."""

    def __init__(self, steps: Sequence[ScriptStep] = ()) -> None:
        self.steps: list[ScriptStep] = []
        self.states = [TreeState({}, ())]
        for step in steps:
            self.add_step(step)

    def add_step(self, step: ScriptStep) -> None:
        self.steps.append(step)
        state = self.states[-1]
        if step.kind in DATA_STEPS:
            inode, images = state.inodes[step.name], list(state.images)
            images[inode] = _change_image(images[inode], step, len(self.steps))
            state = TreeState(state.inodes, tuple(images))
        elif step.kind in NAME_STEPS:
            state = _change_names(state, step)
        self.states.append(state)

    def get_step(self, number: int) -> ScriptStep:
        return self.steps[number - 1]

    def find_last_step(self, kind: StepKind, step_count: int) -> int:
        """Return the number of the last step of `kind` among the first `step_count`, or 0."""
        return next((n for n in range(step_count, 0, -1) if self.steps[n - 1].kind is kind), 0)

    def list_names(self, is_directory: bool = False) -> list[str]:
        """Return every name that a file, or a directory, has after any step."""
        items = {item for state in self.states for item in state.inodes.items()}
        return sorted({name for name, inode in items if (inode == DIRECTORY) == is_directory})

    def get_max_size(self) -> int:
        return max((image.size for state in self.states for image in state.images), default=0)


def _change_image(image: FileImage, step: ScriptStep, number: int) -> FileImage:
    if step.kind is StepKind.TRUNCATE:
        return image.resize_file(step.size)
    if step.kind in WRITE_STEPS:
        return image.overwrite_range(ByteRun(step.offset, step.end, number))
    if step.offset >= image.size:
        return image
    return image.overwrite_range(ByteRun(step.offset, min(step.end, image.size), ZERO_STEP))


def _change_names(state: TreeState, step: ScriptStep) -> TreeState:
    inodes, images = dict(state.inodes), state.images
    match step.kind:
        case StepKind.CREATE:
            inodes[step.name], images = len(images), (*images, FileImage())
        case StepKind.MAKE_DIRECTORY:
            inodes[step.name] = DIRECTORY
        case StepKind.UNLINK | StepKind.REMOVE_DIRECTORY:
            del inodes[step.name]
        case _:
            for name in state.inodes:
                if f"{name}/".startswith(f"{step.name}/"):
                    inodes[step.new_name + name.removeprefix(step.name)] = inodes.pop(name)
    return TreeState(inodes, images)
