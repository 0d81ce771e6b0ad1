"""The oracle of the real stores must reject invented findings, and confirm true ones."""

import shutil
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.support.scenarios import run_scenario
from stamphunt.model.findings import FindingKind
from stamphunt.model.scripted_files import ALL_FILE_OPERATIONS
from tests.support.store_oracle.disks import Disks, Sample
from tests.support.store_oracle.oracle import start_oracle

# A and B are separate directories, like two mounts of which one never sees the other's changes.
PROGRAM = """
import contextlib, os, sys
os.chdir(sys.argv[1])
root = {mount: f"{os.getcwd()}/{mount}/stamphunt-1" for mount in "AB"}
for name in "f0", "s1-0/1.a", "s1-0/2.a", "s1-0/3.a":
    descriptor = os.open(f"{root['A']}/{name}", os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"n" * 4096, 0)
    if sys.argv[2] == "True":
        os.fsync(descriptor)
        os.fsync(os.open(f"{root['A']}/s1-0", os.O_RDONLY))
    with contextlib.suppress(FileNotFoundError):
        descriptor = os.open(f"{root['B']}/{name}", os.O_RDONLY)
        os.preadv(descriptor, [bytearray(4096)], 0)
"""


def invent_finding(kind, file, source="read", block=0, server=""):
    script = {"offset": 0, "length": 1 << 18} if "/s" in file else None
    replicas = [{"server": server, "state": "wrong"}] if server else []
    fields = {"kind": kind, "file": file, "source": source, "block": block, "script": script}
    return fields | {"replicas": replicas, "found_bytes": "", "summary": ""}


def test_no_finding_is_confirmed_on_a_correct_file_system(tmp_path):
    (store := tmp_path / "A").mkdir()
    (tmp_path / "B").symlink_to(store)
    settings = {
        "duration": "5s",
        "target": {"adapter": "posix", "mounts": [str(store), str(tmp_path / "B")]},
        "contract": {"heal_window": "1s", "compare_replicas": False},
        "workload": {
            "client_count": 4,
            "file_count": 1,
            "file_size": "64KiB",
            "block_writes_per_second": 50,
            "files": {},
        },
    }
    with start_oracle(tmp_path / "calls", tmp_path) as oracle:
        run_scenario(settings, tmp_path / "run")
        verdict = oracle.confirm_verdict(tmp_path / "run")
        assert len(verdict["coverage"]["file_operations"]) > len(ALL_FILE_OPERATIONS) / 2
        scripts = [path.name.replace("_", "/") for path in tmp_path.glob("calls/*_s*_*")]
        assert scripts
        for script in scripts:
            assert oracle.read_record(f"{script}.a").list_violations() == [], script
        file = f"{scripts[0].partition('/')[0]}/f0"
        assert oracle.read_record(file).list_operations(0)
        findings = [
            invent_finding(kind, file, block=block) for kind in FindingKind for block in range(16)
        ]
        assert oracle.select_unconfirmed(findings, 1) == findings


@pytest.mark.parametrize("is_synced", [False, True])
def test_old_reply_is_confirmed_only_after_a_sync_and_in_its_own_respect(tmp_path, is_synced):
    for mount in "AB":
        (tmp_path / mount / "stamphunt-1/s1-0").mkdir(parents=True)
    for name, size in ("f0", 4096), ("s1-0/1.a", 4096), ("s1-0/2.a", 0):
        (tmp_path / "B/stamphunt-1" / name).write_bytes(bytes(size))
    expected = {
        ("f0", "stale_read"),
        ("s1-0/1.a", "stale_read"),
        ("s1-0/2.a", "wrong_size"),
        ("s1-0/3.a", "missing_file"),
    }
    findings = [
        invent_finding(kind, f"stamphunt-1/{name}")
        for name, _ in expected
        for kind in ("stale_read", "wrong_size", "missing_file")
    ]
    with start_oracle(tmp_path / "calls", tmp_path) as oracle:
        subprocess.run([sys.executable, "-c", PROGRAM, tmp_path, str(is_synced)], check=True)
        unconfirmed = oracle.select_unconfirmed(findings, 1)
    confirmed = {
        (item["file"].removeprefix("stamphunt-1/"), item["kind"])
        for item in findings
        if item not in unconfirmed
    }
    # Zeros in place of appended bytes are in no state, whether or not those are synced.
    assert confirmed == (expected if is_synced else {("s1-0/1.a", "stale_read")})


# The adapter creates its files through a file object, which does not call `os.open`.
CREATION_PROGRAM = """
import contextlib, os, sys
for step in sys.argv[2:]:
    if step == "create":
        with open(f"{sys.argv[1]}/A/stamphunt-1/f0", "ab") as stream:
            os.fsync(stream.fileno())
    else:
        with contextlib.suppress(FileNotFoundError):
            os.open(f"{sys.argv[1]}/{step}/stamphunt-1/f0", os.O_RDWR)
"""


@pytest.mark.parametrize(
    ("steps", "is_confirmed"),
    [(["create", "B"], True), (["B", "create"], False), (["create", "A"], False)],
)
def test_missing_unwritten_file_is_confirmed_only_after_its_creation(tmp_path, steps, is_confirmed):
    """A step other than "create" opens the file through that mount."""
    for mount in "AB":
        (tmp_path / mount / "stamphunt-1").mkdir(parents=True)
    findings = [invent_finding("missing_file", "stamphunt-1/f0")]
    with start_oracle(tmp_path / "calls", tmp_path) as oracle:
        subprocess.run([sys.executable, "-c", CREATION_PROGRAM, tmp_path, *steps], check=True)
        assert oracle.select_unconfirmed(findings, 1) == ([] if is_confirmed else findings)


def test_copy_of_a_scripted_file_is_confirmed_only_if_it_differs_from_the_replay(tmp_path):
    for mount in "AB":
        (tmp_path / mount / "stamphunt-1/s1-0").mkdir(parents=True)
    with start_oracle(tmp_path / "calls", tmp_path) as oracle:
        subprocess.run([sys.executable, "-c", PROGRAM, tmp_path, "True"], check=True)
        for server in range(3):
            shutil.copytree(tmp_path / "A", tmp_path / f"disk{server}/brick")
        directory = tmp_path / "disk1/brick/stamphunt-1/s1-0"
        (directory / "1.a").write_bytes(b"o" * 4096)
        (directory / "2.a").write_bytes(b"n" * 4096 + b"\0")
        (directory / "3.a").unlink()
        findings = {
            (name, kind, server): invent_finding(
                kind, f"stamphunt-1/s1-0/{name}", "audit", server=f"host:/disk{server}/brick"
            )
            for name in ("1.a", "2.a", "3.a")
            for kind in ("lost_write", "wrong_size", "missing_replica")
            for server in range(3)
        }
        unconfirmed = oracle.select_unconfirmed(findings.values(), 1)
    assert [key for key, finding in findings.items() if finding not in unconfirmed] == [
        ("1.a", "lost_write", 1),
        ("2.a", "wrong_size", 1),
        ("3.a", "missing_replica", 1),
    ]


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ("........", False),
        ("..wwww..", True),
        ("..www...", False),
        ("..aaaa..", True),
        (".wwdww..", False),
        (".......w", True),
        (".......d", False),
    ],
)
def test_copy_is_overdue_after_a_window_on_a_running_server(tmp_path, states, expected):
    """One state of server 0 per second: wrong, absent, or wrong while it is down."""
    disks = Disks(tmp_path, tmp_path)
    for seconds, state in enumerate(states):
        copies = {server: (0, np.array([7])) for server in range(3)}
        copies[0] = 0, np.array([7 if state == "." else 6])
        if state == "a":
            del copies[0]
        running_servers = {1, 2} if state == "d" else {0, 1, 2}
        disks.samples.append(Sample(seconds, seconds, running_servers, [[0, 1, 2]], {"f": copies}))
    results = [
        disks.has_overdue_copy("f", 0, server, lambda digest, *_: digest == 7, 5)
        for server in range(3)
    ]
    assert results == [expected, False, False]
