"""Asks the MooseFS master about files, with the programs of the package moosefs-client."""

import logging
import re
from collections.abc import Sequence
from functools import lru_cache
from pathlib import Path

from stamphunt.model.placement import UNKNOWN_EXTENT, ExtentLocation, ExtentState
from stamphunt.targets.store_queries import run_program

logger = logging.getLogger(__name__)

_CHUNK_SECTION = re.compile(r"^\t(.*)\n((?:\t\t.*\n)*)", re.M)
_CHUNK = re.compile(r"chunk (\d+): ([0-9A-F]{16}_([0-9A-F]{8})) / .*")
_HOLE = re.compile(r"chunk \d+: empty|no chunks - empty file")
# MooseFS 3 prints the status in parentheses, and MooseFS 4 after a semicolon.
_COPY = re.compile(r"copy \d+: ([\d.]+:\d+) (?:\(|; )status:([A-Z ,]+)\)?")
# A copy on a disk that is marked for removal is still written and read.
_CURRENT_STATUSES = ("VALID", "MARKED FOR REMOVAL")
_OUTDATED_STATUSES = ("INVALID", "WRONG VERSION", "WRONG VERSION , MARKED FOR REMOVAL")
_LOSS_LINES = ("no valid copies !!!", "missing data copies / data parts - unrecoverable")

FileChunks = dict[int, ExtentLocation]  # by chunk index; a hole has no entry


def query_goal(directory: Path) -> int | None:
    """Return the number of copies for new files, or None if their storage class has several."""
    name = run_program("mfsgetsclass", str(directory)).rpartition(": ")[2].strip("'\n")
    return parse_goal(run_program("env", f"--chdir={directory}", "mfsscadmin", "list", "-l"), name)


def parse_goal(output: str, class_name: str) -> int | None:
    """Parse the output of `mfsscadmin list -l`. In MooseFS 4, a class with labels gives None."""
    name, inherited = re.escape(class_name), r"_labels: not defined.*\n"
    match = re.search(rf"^{name} : (\d+) ; ", output, re.M) or re.search(
        rf"^name: {name}\n(?:\t.*\n)*?\tcreate{inherited}\tkeep_labels: (\d+)\*\n\tarch{inherited}",
        output,
        re.M,
    )
    return int(match[1]) if match else None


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
        Path(name): chunks
        for name, _, body in sections
        if body and name not in failed_names and (chunks := _parse_chunks(body)) is not None
    }


def _parse_chunks(text: str) -> FileChunks | None:
    """Return None after an unrecognized line, whose chunk would otherwise count as a hole."""
    chunks = {}
    for header, copies in _CHUNK_SECTION.findall(text):
        if match := _CHUNK.fullmatch(header):
            chunks[int(match[1])] = _parse_copies(copies, match[2], int(match[3], 16))
        elif not _HOLE.fullmatch(header):
            _log_unrecognized(re.sub(r"\d+", "N", header))
            return None
    return chunks


def _parse_copies(text: str, key: str, version: int) -> ExtentLocation:
    """A chunk with an unrecognized line, such as a part of an erasure code, is UNKNOWN."""
    servers = []
    for line in map(str.strip, text.splitlines() or [""]):
        match = _COPY.fullmatch(line)
        if match and match[2] in _CURRENT_STATUSES:
            servers.append(match[1])
        elif not (match and match[2] in _OUTDATED_STATUSES) and line not in _LOSS_LINES:
            _log_unrecognized(re.sub(r"\d+", "N", line))
            return UNKNOWN_EXTENT
    state = ExtentState.PLACED if servers else ExtentState.LOST
    return ExtentLocation(tuple(sorted(servers)), state, key, version)


@lru_cache
def _log_unrecognized(pattern: str) -> None:
    logger.warning("mfsfileinfo printed %r, so the copies of a chunk are unknown", pattern)
