"""Asks the MooseFS master about files, with the programs of the package moosefs-client."""

import re
from collections.abc import Sequence
from pathlib import Path

from stamphunt.model.placement import ExtentLocation, ExtentState
from stamphunt.targets.store_queries import run_program

CHUNK_SIZE = 64 << 20

_CHUNK = re.compile(r"^\tchunk (\d+): ([0-9A-F]{16})_([0-9A-F]{8}) .*\n((?:\t\t.*\n)*)", re.M)
# A copy on a disk that is marked for removal is still written and read.
_CURRENT_COPY = re.compile(r"copy \d+: ([\d.]+:\d+)\b.*status:(?:VALID|MARKED FOR REMOVAL)")

FileChunks = dict[int, ExtentLocation]  # by chunk index; a hole has no entry


def query_goal(directory: Path) -> int | None:
    """Return the number of copies for new files, or None for a storage class with a name."""
    goal = run_program("mfsgetsclass", str(directory)).rpartition(": ")[2].strip()
    return int(goal) if goal.isdecimal() else None


def query_chunks(paths: Sequence[Path]) -> dict[Path, FileChunks]:
    """A file whose query failed has no entry. Raises OSError if all of them failed."""
    output = run_program("mfsfileinfo", *map(str, paths), exit_codes=(0, 1))
    if not (files := parse_file_info(output, paths)):
        raise OSError(f"mfsfileinfo failed: {output[-500:]!r}")
    return files


def parse_file_info(output: str, paths: Sequence[Path]) -> dict[Path, FileChunks]:
    """Parse the output of `mfsfileinfo`, which omits the holes at the end of a file.

    An error is another line that begins with the path, and may follow some of the file's chunks.
    """
    names = "|".join(re.escape(str(path)) for path in paths)
    sections = re.findall(rf"^({names})([: ].*)\n((?:\t.*\n)*)", output, re.M)
    failed_names = {name for name, suffix, _ in sections if suffix != ":"}
    return {
        Path(name): _parse_chunks(body)
        for name, _, body in sections
        if body and name not in failed_names
    }


def _parse_chunks(text: str) -> FileChunks:
    chunks = {}
    for index, chunk_id, version, copies in _CHUNK.findall(text):
        servers = tuple(sorted(_CURRENT_COPY.findall(copies)))
        state = ExtentState.PLACED if servers else ExtentState.LOST
        chunks[int(index)] = ExtentLocation(
            servers, state, f"{chunk_id}_{version}", int(version, 16)
        )
    return chunks
