"""The owner record, on a real directory store. Nothing outside the store links the directories."""

import dataclasses
import itertools
import os
import shutil
import threading
from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.coordinator.status import create_verdict
from stamphunt.deployment import announcement, commands, owner_record
from stamphunt.deployment.cleaning import clean_machine, clean_run, record_continuation
from stamphunt.deployment.continuation import check_history_is_current
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.owner_record import check_owner_record, inherit_tokens, record_writes
from stamphunt.deployment.ownership import accept_moved_directory, record_ownership
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.layout import split_address
from stamphunt.model.output_files import METADATA_FILE, NODES_DIRECTORY
from stamphunt.runtime import commit_marks
from stamphunt.runtime import run_directory as files
from stamphunt.targets.control_protocol import ProbeFileCopy, ProbeFileScan
from stamphunt.targets.directory import DirectoryReplicaReader
from stamphunt.targets.owner_blocks import list_owner_addresses
from stamphunt.targets.posix import PosixTarget
from stamphunt.targets.posix_client import PosixClient
from stamphunt.targets.probe_file_scan import scan_probe_file
from stamphunt.transport.credentials import Credentials
from tests.support.memory_store import MemoryStore
from tests.support.targets import create_target_spec


class StoredRun:
    """A run in its load, with an output directory and a probe file."""

    def __init__(self, root, cluster=None):
        self.root, self.store, self.cluster = root, root / "store", cluster
        self.store.mkdir(parents=True)
        options = {"mounts": [str(self.store)], "replica_directories": [str(self.store)]}
        self.spec = create_target_spec("posix", options)
        layout = self.spec.layout
        self.probe_file = self.store / layout.get_path(layout.file_count)
        self.probe_file.parent.mkdir()
        self.probe_file.write_bytes(bytes(layout.file_size))
        addresses = list_owner_addresses(layout)
        self.offsets = [split_address(item)[1] * layout.block_size for item in addresses]
        self.directory = self.create_directory("first", self.spec)

    def create_directory(self, name, spec):
        files.create_run_directory(directory := self.root / name)
        record_ownership(directory)
        files.write_spec(directory, spec)
        status = structs.replace(create_verdict(spec), phase="load")
        files.write_json(directory / "status.json", status)
        return directory

    def change_files(self, directory, spec=None):
        with record_writes(directory, spec or self.spec, self.cluster):
            pass

    def continue_run(self):
        spec = structs.replace(self.spec, continuation_index=1)
        inherit_tokens(self.directory, following := self.create_directory("next", spec))
        self.change_files(following, spec)
        return following

    def copy_directory(self, name="backup"):
        return shutil.copytree(self.directory, self.root / name)

    def check_directory(self, directory):
        check_owner_record(directory, self.spec, self.cluster)

    def check_moved_directory(self, directory):
        shutil.rmtree(self.directory, ignore_errors=True)
        accept_moved_directory(directory)
        self.check_directory(directory)

    def overwrite_bytes(self, offset, data):
        with self.probe_file.open("r+b") as stream:
            os.pwrite(stream.fileno(), data, offset)


@pytest.fixture
def run(tmp_path):
    (run := StoredRun(tmp_path)).change_files(run.directory)
    return run


@pytest.mark.parametrize("is_cluster", [False, True])
@pytest.mark.parametrize("has_record", [True, False], ids=["this_release", "earlier_release"])
def test_copy_is_accepted_until_the_run_is_continued(tmp_path, monkeypatch, has_record, is_cluster):
    (etcd := MemoryStore()).close = lambda: None
    monkeypatch.setattr(announcement, "open_etcd", lambda _: etcd)
    run = StoredRun(tmp_path, SimpleNamespace(etcd=[]) if is_cluster else None)
    if has_record:
        run.change_files(run.directory)
        run.check_directory(run.copy_directory("current"))
    else:
        with pytest.raises(ConfigurationError, match="pass --moved"):
            run.check_directory(run.copy_directory("current"))
    backup = run.copy_directory()
    following = run.continue_run()
    with pytest.raises(ConfigurationError, match="is outdated"):
        run.check_directory(run.directory)
    for _ in range(2):
        with pytest.raises(ConfigurationError, match="is outdated"):
            run.check_moved_directory(backup)
    with pytest.raises(ConfigurationError, match="is outdated"):
        run.change_files(backup)
    run.check_directory(shutil.copytree(following, tmp_path / "copy"))


def test_outdated_copy_is_refused_before_a_client_reads_the_store(run, monkeypatch):
    backup, following = run.copy_directory(), run.continue_run()
    monkeypatch.setattr(PosixTarget, "open_session", None)
    commands._check_before_verification(shutil.copytree(following, run.root / "current"), None)
    with pytest.raises(ConfigurationError, match="is outdated"):
        commands._check_before_verification(backup, None)


def test_node_refuses_to_clean_for_a_directory_that_was_restored_with_etcd(run):
    (directory := run.root / "node").mkdir()
    first = MachineRun(
        spec=run.spec, index=0, directory=directory, credentials=Credentials(b""), cluster=None
    )
    following = dataclasses.replace(first, spec=structs.replace(run.spec, continuation_index=1))
    for machine_run in following, first:  # the restored run may be announced again
        record_continuation(machine_run)
    with pytest.raises(ConfigurationError, match="belong to its continuation 1"):
        clean_machine(first)
    assert run.probe_file.exists()
    clean_machine(following)
    assert not run.probe_file.exists()
    assert list(directory.iterdir()) == []


def test_copy_from_during_a_run_is_outdated_by_its_end(run):
    with record_writes(run.directory, run.spec, None):
        snapshot = run.copy_directory()
        with pytest.raises(ConfigurationError, match="pass --moved"):
            run.check_directory(snapshot)
    with pytest.raises(ConfigurationError, match="is outdated"):
        run.check_moved_directory(snapshot)


def move_running_directory(run, monkeypatch, has_marks=False, is_stopped=False):
    """Return a copy from during a run that writes no last token, and whose directory is lost."""
    (run.directory / METADATA_FILE).touch()
    (run.directory / NODES_DIRECTORY).mkdir(exist_ok=True)
    monkeypatch.setattr(owner_record, "_release_files", lambda *_: None)
    monkeypatch.setattr(commit_marks, "SHARED_MEMORY_DIRECTORY", run.root)
    with record_writes(run.directory, run.spec, None):
        if has_marks:
            (directory,) = run.root.glob("*-commits-*")
            (directory / "journal-0").touch()
        if is_stopped:
            files.write_json(run.directory / "verdict.json", create_verdict(run.spec))
        snapshot = run.copy_directory()
    run.check_moved_directory(snapshot)
    accept_moved_directory(snapshot)  # a repeated `--moved` must change nothing
    return snapshot


def test_moved_copy_from_during_a_run_is_refused_on_another_machine(run, monkeypatch):
    snapshot = move_running_directory(run, monkeypatch)
    with pytest.raises(ConfigurationError, match="may lack the last writes"):
        commands.finish_run(snapshot, cluster_file=None, host_config=None, on_status=None)
    clean_run(snapshot, discard_history=True, may_have_moved=True)
    assert not run.probe_file.exists()


@pytest.mark.parametrize("proof", ["has_marks", "is_stopped"])
def test_moved_copy_is_accepted_with_a_proof_of_its_last_commit(run, monkeypatch, proof):
    check_history_is_current(move_running_directory(run, monkeypatch, **{proof: True}), run.spec)


@pytest.mark.parametrize("damage", ["zeros", "garbage", "rollback", "truncation", "deletion"])
def test_only_the_original_is_accepted_without_a_valid_record(run, damage):
    old_content = run.probe_file.read_bytes()
    run.change_files(run.directory)
    backup, following = run.copy_directory(), run.continue_run()
    size = len(old_content)
    contents = {"zeros": bytes(size), "garbage": b"X" * size, "rollback": old_content}
    run.probe_file.write_bytes(contents.get(damage, b""))
    if damage == "deletion":
        run.probe_file.unlink()
    run.check_directory(following)
    with pytest.raises(ConfigurationError, match="missing, unreadable or damaged"):
        run.check_moved_directory(backup)


@pytest.mark.parametrize("index", [0, 1])
def test_one_damaged_block_changes_no_decision_and_is_kept_as_evidence(run, index):
    backup = run.copy_directory()
    run.overwrite_bytes(run.offsets[index], b"damage")
    run.change_files(run.directory)
    assert run.probe_file.read_bytes()[run.offsets[index] :].startswith(b"damage")
    run.check_directory(run.copy_directory("current"))
    with pytest.raises(ConfigurationError, match="is outdated"):
        run.check_moved_directory(backup)


def test_continuation_does_not_start_without_its_record(run):
    run.probe_file.write_bytes(b"")
    run.change_files(run.directory)
    with pytest.raises(ConfigurationError, match="cannot write the owner record"):
        run.continue_run()


def test_store_that_hangs_refuses_only_a_copy(run, monkeypatch):
    monkeypatch.setattr(PosixClient, "read_into", lambda *_: threading.Event().wait())
    for name in "_OPTIONAL_TIMEOUT_SECONDS", "_REQUIRED_TIMEOUT_SECONDS":
        monkeypatch.setattr(owner_record, name, 0.1)
    run.check_directory(run.directory)
    with pytest.raises(ConfigurationError, match="no reply within"):
        run.check_moved_directory(run.copy_directory())


@pytest.mark.parametrize("step", range(12))
def test_crash_at_any_step_leaves_one_usable_directory(run, monkeypatch, step):
    """The steps are the writes to the directory, and each half of a block write to the store."""
    backup, log = run.copy_directory(), run.root / "steps"
    write_json = owner_record.write_json
    log.touch()

    def count_step():
        with log.open("ab") as stream:  # the adapter runs in another process
            stream.write(b".")
        return log.stat().st_size <= step

    def write_file(*arguments):
        if not count_step():
            raise SystemExit
        write_json(*arguments)

    def write_halves(client, path, offset, data):
        for start, end in itertools.pairwise([0, len(data) // 2, len(data)]):
            if not count_step():
                os._exit(1)
            run.overwrite_bytes(offset + start, data[start:end])
        return len(data)

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(owner_record, "write_json", write_file)
        patch.setattr(PosixClient, "write", write_halves)
        run.change_files(run.directory)
        raise SystemExit  # a failed write of the last token is no error
    assert log.stat().st_size > step
    layout = run.spec.layout
    scan = ProbeFileScan(0, [ProbeFileCopy("", 0, layout.file_blocks)])
    assert not scan_probe_file(layout, DirectoryReplicaReader(run.store), scan).addresses
    run.check_directory(run.directory)
    run.check_moved_directory(moved := run.copy_directory("moved"))
    run.change_files(moved)
    with pytest.raises(ConfigurationError, match="is outdated"):
        run.check_moved_directory(backup)
