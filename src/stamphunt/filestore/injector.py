"""Draws bug injections, and logs every block that one affects. Only scoring reads the log."""

import hashlib
import random
import secrets
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec import DecodeError, json

from stamphunt.filestore.bugs import BugName
from stamphunt.filestore.client_load import ClientLoad
from stamphunt.filestore.messages import Write
from stamphunt.filestore.options import parse_options
from stamphunt.filestore.topology import get_server_name
from stamphunt.model.layout import FILE_SHIFT, split_address
from stamphunt.runtime.context import NodeContext

_LOG_DIRECTORY = "injections"


class Injector:
    def __init__(self, context: NodeContext, client_load: ClientLoad) -> None:
        self._has_client_load = client_load.has_started
        scenario = context.spec.scenario
        self._layout = context.spec.layout
        self._server_index = context.index
        self._path = context.machine_directory / _LOG_DIRECTORY / f"{context.name}.jsonl"
        options = parse_options(scenario)
        self._probabilities = {bug: p for bug, p in options.bugs.items() if p}
        self.bug_window = options.bug_window
        self.random = random.Random(f"{scenario.seed}/{context.name}")
        self.has_bugs = bool(self._probabilities)

    def is_active(self, *bugs: BugName) -> bool:
        return self._has_client_load.is_set() and any(bug in self._probabilities for bug in bugs)

    def should_inject(self, bug: BugName, address: int) -> bool:
        """Draw for one eligible block."""
        is_probe_file = address >> FILE_SHIFT == self._layout.file_count
        if not self.is_active(bug) or is_probe_file:
            return False
        return self.random.random() < self._probabilities[bug]

    def log_injection(
        self, bug: BugName, blocks: Iterable[Write], server_index: int | None = None
    ) -> str:
        """Log the wrong content of each block, and return the ID of the injection."""
        injection_id = secrets.token_hex(8)
        server = get_server_name(self._server_index if server_index is None else server_index)
        entries = []
        for address, content in blocks:
            file_index, block = split_address(address)
            entries.append(
                {
                    "bug": bug,
                    "file": self._layout.get_path(file_index),
                    "block": block,
                    "server": server,
                    "injection": injection_id,
                    "time": time.time(),
                    "sha256": hashlib.sha256(content).hexdigest(),
                }
            )
        self._append_entries(entries)
        return injection_id

    def retract_injection(self, injection_id: str) -> None:
        """Record that an injection, which had to be logged in advance, has had no effect."""
        self._append_entries([{"retracted": injection_id}])

    def _append_entries(self, entries: Iterable[object]) -> None:
        self._path.parent.mkdir(exist_ok=True)
        with self._path.open("ab") as stream:
            # The leading newline ends a line that a killed process left incomplete.
            stream.write(b"".join(b"\n" + json.encode(entry) for entry in entries))


def read_injections(machine_directory: Path) -> bytes:
    """Return the injections of this machine's servers as JSON Lines, without retracted ones."""
    entries = []
    for path in sorted((machine_directory / _LOG_DIRECTORY).glob("*.jsonl")):
        for line in path.read_bytes().splitlines():
            try:
                entries.append(json.decode(line))
            except DecodeError:
                continue
    retracted = {entry["retracted"] for entry in entries if "retracted" in entry}
    effective = [e for e in entries if "injection" in e and e["injection"] not in retracted]
    return json.Encoder().encode_lines(sorted(effective, key=lambda entry: entry["time"]))
