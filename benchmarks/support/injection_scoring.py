"""Scores the findings of a finished run of the reference store against its injections."""

import asyncio
import base64
import hashlib
import subprocess
import sys
from collections import defaultdict

import msgspec
import numpy as np

from benchmarks.support.read_oracle import replay_history
from benchmarks.support.scenarios import read_json_lines
from stamphunt.archive.saved_shard import open_saved_run
from stamphunt.filestore.membership import MembershipTable
from stamphunt.filestore.topology import GroupTopology, get_server_name
from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.model.layout import make_address, split_address
from stamphunt.model.output_files import METADATA_FILE
from stamphunt.model.records import RecordKind
from stamphunt.model.run import RunSpec
from stamphunt.stamp.blocks import identify_bytes


def list_reported_entries(findings, entries):
    """An injection counts as reported only if a finding shows its exact bytes."""
    digests = defaultdict(set)
    for finding in findings:
        digests[_get_block(finding)] |= _get_digests(finding)
    return [entry for entry in entries if entry["sha256"] in digests[_get_block(entry)]]


def list_false_findings(findings, entries):
    injected_blocks = set(map(_get_block, entries))
    return [item for item in findings if _get_block(item) not in injected_blocks]


def score_run(directory):
    """Return counts, and under "errors" every false finding and every miss that is not allowed."""
    findings = read_json_lines(directory / "findings.jsonl")
    entries = read_json_lines(directory / "injections.jsonl")
    export = [sys.executable, "-m", "stamphunt", "export", directory]
    histories = replay_history(
        subprocess.run(export, capture_output=True, check=True).stdout.splitlines()
    )

    reported = list_reported_entries(findings, entries)
    replicas = _Replicas(directory)
    stored = [entry for entry in entries if _is_still_stored(entry, replicas, histories)]
    missed = [entry for entry in stored if entry not in reported]

    injected_blocks = set(map(_get_block, entries))
    false_findings = list_false_findings(findings, entries)
    forbidden = [
        (block, value) for block, history in histories.items() for value in history.forbidden_values
    ]
    forbidden += _list_invalid_reads(directory) - set(forbidden)
    reported_contents = {(_get_block(finding), finding["content"]) for finding in findings}
    unreported_reads = [read for read in forbidden if read not in reported_contents]
    false_findings += [
        finding
        for finding in findings
        if finding["source"] == "read"
        and _get_block(finding) in injected_blocks
        and (_get_block(finding), finding["content"]) not in forbidden
    ]
    write_counts = [history.write_count for history in histories.values()]
    return {
        "injection_count": _count_injections(entries),
        "reported_count": _count_injections(reported),
        "stored_count": _count_injections(stored),
        "stored_reported_count": _count_injections(stored) - _count_injections(missed),
        "forbidden_read_count": len(forbidden),
        "forbidden_reported_count": len(forbidden) - len(unreported_reads),
        "false_finding_count": len(false_findings),
        "hottest_block_write_count": max(write_counts),
        "errors": [
            *(f"false finding on {_get_block(item)}: {item['summary']}" for item in false_findings),
            *(f"stored but not reported: {entry}" for entry in missed),
            *(f"forbidden read not reported: {read}" for read in set(unreported_reads)),
        ],
    }


class _Replicas:
    """The servers' files as the run left them, a heal window after its last write and fault."""

    def __init__(self, directory):
        spec = msgspec.json.decode((directory / "run.json").read_bytes(), type=RunSpec)
        self.layout = spec.layout
        self._directory = directory
        self._topology = GroupTopology(spec)
        table = MembershipTable(SqliteStore(directory / METADATA_FILE), self._topology)
        self._groups = [item.servers for item in asyncio.run(table.load_memberships())]

    def get_address(self, entry):
        return make_address(int(entry["file"].rpartition("/f")[2]), entry["block"])

    def read_block(self, entry):
        size = self.layout.block_size
        copies = []
        for index in self._groups[self._topology.get_group_index(self.get_address(entry))]:
            path = self._directory / "nodes" / get_server_name(index) / "files" / entry["file"]
            with path.open("rb") as stream:
                stream.seek(entry["block"] * size)
                copies.append(stream.read(size))
        return copies


def _is_still_stored(entry, replicas, histories):
    """Return whether a replica holds the injected bytes, and they are wrong.

    They are not wrong if, for example, the write that the injection lost was never acknowledged.
    """
    copies = replicas.read_block(entry)
    injected = [data for data in copies if hashlib.sha256(data).hexdigest() == entry["sha256"]]
    if len(injected) < len(copies):
        return bool(injected)
    content = identify_bytes(replicas.layout, replicas.get_address(entry), injected[0])
    history = histories.get(_get_block(entry))
    return content < 0 or (history is not None and history.is_forbidden(content))


def _list_invalid_reads(directory):
    """Read them from the journal, because the export has only those that the judge reported."""
    spec, shards = open_saved_run(directory)
    reads = set()
    for records in (records for shard in shards for records in shard.read_log()):
        is_read = np.isin(records["kind"], (RecordKind.READ_RESULT, RecordKind.READ_LATE))
        for address, content, *_ in records[is_read & (records["content"] < 0)].tolist():
            file_index, block = split_address(address)
            reads.add(((spec.layout.get_path(file_index), block), content))
    return reads


def _get_block(item):
    return item["file"], item["block"]


def _get_digests(finding):
    encoded = [item["found_bytes"] for item in (finding, *finding["replicas"])]
    return {hashlib.sha256(base64.b64decode(text)).hexdigest() for text in encoded if text}


def _count_injections(entries):
    return len({entry["injection"] for entry in entries})
