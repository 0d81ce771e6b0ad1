"""Decides a run on a real store by evidence that does not come from stamphunt.

Those stores break their contracts now and then, so no test may demand `pass`. It demands that the
clients' own record or the servers' disks confirm each finding, and `pass` if there is none.
"""

import base64
import contextlib
import functools
import json
import os
import subprocess
from unittest import mock

import numpy as np

from benchmarks.support.scenarios import read_json_lines
from tests.support.store_oracle.blocks import DataFileRecord
from tests.support.store_oracle.calls import get_recording_variables, read_calls
from tests.support.store_oracle.disks import REPLICA_COUNT, Disks, get_server_number
from tests.support.store_oracle.scripts import ScriptRecord
from tests.support.store_oracle.startup.sitecustomize import (
    BLOCK_SIZE,
    compute_digests,
    is_data_file,
)
from tests.support.unobserved import OVERLOAD, assert_passed_unless_unobserved

_WRONG_STATES = ("wrong", "minority", "missing", "unreadable")
_ABSENCE_KINDS = ("missing_file", "missing_replica")
_RESPECTS = {"missing_file": "name", "unexpected_file": "name", "wrong_size": "size"}
_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.file-size"
_SHARD_SIZE_ATTRIBUTE = "trusted.glusterfs.shard.block-size"


@contextlib.contextmanager
def start_oracle(directory, disk_root, store_path=None):
    """Record the child processes that start in the block. See `Disks` for the other arguments."""
    directory.mkdir()
    with (
        mock.patch.dict(os.environ, get_recording_variables(directory)),
        Disks(disk_root, store_path or disk_root) as disks,
    ):
        yield StoreOracle(directory, disks)


class StoreOracle:
    def __init__(self, directory, disks):
        self._directory, self._disks = directory, disks

    def confirm_verdict(self, run_directory):
        """Return the verdict of an ended run, after asserting that it follows from the evidence."""
        verdict = json.loads((run_directory / "verdict.json").read_text())
        findings = read_json_lines(run_directory / "findings.jsonl")
        assert bool(findings) or not verdict["finding_count"]
        unconfirmed = self.select_unconfirmed(findings, verdict["heal_window_seconds"])
        assert not unconfirmed, "\n".join(
            f"{item['kind']} of the {item['source']} in {item['file']}, block {item['block']}, "
            f"replicas {[(copy['server'], copy['state']) for copy in item['replicas']]}: "
            f"{item['summary']}"
            for item in unconfirmed[:10]
        )
        if any(not item["waiver"] for item in findings):
            assert verdict["verdict"] == "fail", verdict["reasons"]
        else:
            assert_passed_unless_unobserved(verdict, OVERLOAD)
        return verdict

    def select_unconfirmed(self, findings, heal_window):
        self._disks.add_sample()
        read_record = functools.lru_cache(64)(self.read_record)

        def is_confirmed(finding):
            record = read_record(finding["file"])
            servers = [
                get_server_number(item["server"])
                for item in finding["replicas"]
                if item["state"] in _WRONG_STATES
            ]
            if finding["source"] != "audit":
                is_script = isinstance(record, ScriptRecord)
                return (_has_wrong_script_reply if is_script else _has_wrong_reply)(record, finding)
            if None in servers:
                return False
            return all(
                self._has_wrong_copy(record, finding, server, heal_window)
                for server in servers or [None]
            )

        return [finding for finding in findings if not is_confirmed(finding)]

    def read_record(self, path):
        calls = read_calls(self._directory, path)
        if is_data_file(path):
            return DataFileRecord(calls)
        return ScriptRecord(calls, read_calls(self._directory, "/".join(path.split("/")[:2])))

    def _has_wrong_copy(self, record, finding, server, heal_window):
        file, block, script = finding["file"], finding["block"], finding["script"]
        offset = script["offset"] if script else block * BLOCK_SIZE
        if not script:
            is_legal = record.create_content_rule(block)
            if self._disks.has_overdue_copy(file, block, server, is_legal, heal_window):
                return True
        paths, position = self._disks.find_copies(file, offset)
        if "the chunk file" in finding["summary"]:
            return server in paths and _is_rejected_by_moosefs(paths[server])
        if not script:
            return False
        images = record.list_final_images(file)
        if finding["kind"] in _ABSENCE_KINDS or server not in paths:
            is_absent = server not in paths and len(paths) < REPLICA_COUNT and all(images)
            return is_absent and finding["kind"] in _ABSENCE_KINDS
        return not any(images) or _has_wrong_content(finding, images, paths[server], position)


def _is_rejected_by_moosefs(path):
    return subprocess.run(["mfschunktool", path], capture_output=True).returncode != 0


def _has_wrong_reply(record, finding):
    match finding["kind"]:
        case "missing_file":
            return record.has_vanished()
        case "wrong_size":
            return record.has_wrong_size()
        case "unreadable_block":
            return record.has_failed_read(finding["block"])
    digests = compute_digests(base64.b64decode(finding["found_bytes"] or "")).tolist()
    return record.has_illegal_read(finding["block"], *digests)


def _has_wrong_script_reply(record, finding):
    """The path of a reply is not compared, because an open file may have been renamed."""
    respect, script = _RESPECTS.get(finding["kind"], "bytes"), finding["script"]
    return any(
        respect != "bytes"
        or item.call.offset <= script["offset"] < item.call.offset + len(item.call.data)
        for item in record.list_violations()
        if item.respect == respect
    )


def _has_wrong_content(finding, images, path, position):
    """Of a sharded file, only the recorded size and the first shard are read."""
    script, size = finding["script"], path.stat().st_size
    if _SIZE_ATTRIBUTE in os.listxattr(path):
        size = int.from_bytes(os.getxattr(path, _SIZE_ATTRIBUTE)[:8])
        shard_size = int.from_bytes(os.getxattr(path, _SHARD_SIZE_ATTRIBUTE))
        if finding["kind"] != "wrong_size" and position >= shard_size:
            return False
    if finding["kind"] == "wrong_size":
        return size not in {image.size for image in images if image}
    with path.open("rb") as stream:
        data = os.pread(stream.fileno(), script["length"], position).ljust(script["length"], b"\0")
    legal = [image.read_bytes(script["offset"], len(data)) for image in images if image]
    return not (np.array(legal) == np.frombuffer(data, np.uint8)).any(axis=0).all()
