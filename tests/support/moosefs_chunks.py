"""The chunks of files as `mfsfileinfo` prints them, independently of the adapter."""

import re
import subprocess

from stamphunt.model.placement import ExtentLocation, ExtentState

_CHUNK = re.compile(r"^\tchunk (\d+): (\w{16}_(\w{8})) .*\n((?:\t\t.*\n)*)", re.M)


def query_chunks(paths):
    """Return the locations by path and chunk index. A hole has no entry."""
    return {path: _query_file(path) for path in paths}


def _query_file(path):
    output = subprocess.run(["mfsfileinfo", path], capture_output=True, text=True, check=True)
    chunks = {}
    for index, key, version, copies in _CHUNK.findall(output.stdout):
        servers = tuple(sorted(re.findall(r"([\d.]+:\d+) [(; ]+status:VALID", copies)))
        state = ExtentState.PLACED if servers else ExtentState.LOST
        chunks[int(index)] = ExtentLocation(servers, state, key, int(version, 16))
    return chunks
