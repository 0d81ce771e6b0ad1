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
        # Far shorter than the heal window, so that only a read can observe buffered data.
        self.write_back_seconds = min(options.bug_window, context.spec.contract.heal_window / 8)
        self.random = random.Random(f"{scenario.seed}/{context.name}")
        self.has_bugs = bool(self._probabilities)

    def is_active(self, *bugs: BugName) -> bool:
        return self._has_client_load.is_set() and any(bug in self._probabilities for bug in bugs)

    def should_inject(self, bug: BugName, address: int) -> bool:
        """Draw for one eligible block."""
        is_probe_file = address >> FILE_SHIFT == self._layout.file_count
        return not is_probe_file and self.draw_injection(bug)

    def draw_injection(self, bug: BugName) -> bool:
        return self.is_active(bug) and self.random.random() < self._probabilities[bug]

    def log_injection(
        self, bug: BugName, blocks: Iterable[Write], server_index: int | None = None
    ) -> str:
        """Log the wrong content of each block, and return the ID of the injection."""
        entries = []
        for address, content in blocks:
            file_index, block = split_address(address)
            path, digest = self._layout.get_path(file_index), hashlib.sha256(content).hexdigest()
            entries.append({"file": path, "block": block, "sha256": digest})
        return self._log_entries(bug, entries, server_index)

    def log_file_injection(self, bug: BugName, path: str, offset: int = 0) -> str:
        """Log a file that is wrong from about `offset`, and return the ID of the injection."""
        return self._log_entries(bug, [{"file": path, "block": offset // self._layout.block_size}])

    def retract_injection(self, injection_id: str) -> None:
        """Record that an injection, which had to be logged in advance, has had no effect."""
        self._append_entries([{"retracted": injection_id}])

    def _log_entries(
        self, bug: BugName, entries: list[dict[str, object]], server_index: int | None = None
    ) -> str:
        injection_id = secrets.token_hex(8)
        server = get_server_name(self._server_index if server_index is None else server_index)
        shared = {"bug": bug, "server": server, "injection": injection_id, "time": time.time()}
        self._append_entries(shared | entry for entry in entries)
        return injection_id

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
