"""Defects that last less than a journal commit, compared with the true times of every call."""

import tempfile
from collections import defaultdict
from pathlib import Path

import pytest

from stamphunt.model.layout import split_address
from tests.support.timed_store import TimedRun, find_contradicted_writes, find_illegal_reads


@pytest.fixture
def memory_directory():
    """On a busy disk, the store's calls outlast the window, so its defect does not occur."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def list_contents(reads):
    return [(*read.location, read.stamp) for read in reads]


def assert_stale_reads_are_reported(calls, reported):
    """The calls of one client's probe are ordered for certain. For other calls, a process that is
    descheduled between the store's timestamp and the checker's can hide the order.
    """
    stale_reads, calls_by_block = find_illegal_reads(calls), defaultdict(list)
    for call in sorted(calls, key=lambda call: call.begin):
        calls_by_block[call.location].append((call.writer, call.is_write))
    missed = [read for read in stale_reads if (*read.location, read.stamp) not in reported]
    probe_reads = {
        read
        for read in stale_reads
        if calls_by_block[read.location] == [(read.writer, kind) for kind in (True, True, False)]
    }
    print(f"{len(missed)} of {len(stale_reads)} stale reads were not reported")
    assert len(stale_reads) >= 100
    assert probe_reads.isdisjoint(missed)
    assert len(missed) <= 0.01 * len(stale_reads)


def assert_findings_are_true(run):
    """Two writes can overlap for their clients, although the store ran them one after the other.
    A stale read then puts them in the wrong order, and the newer write appears as the older one.
    Such a finding needs a stale read of its block, and must name that read as a possible cause.
    """
    calls = run.read_calls()
    illegal_reads = find_illegal_reads(calls)
    proven = set(list_contents(illegal_reads + find_contradicted_writes(calls)))
    reordered = set(list_contents(find_contradicted_writes(run.read_journaled_calls())))
    for finding in run.read_findings():
        content = *split_address(finding["address"]), finding["content"]
        if content not in proven:
            assert content in reordered and content[:2] in {item.location for item in illegal_reads}
            assert finding["fault_location"] == "unknown"
            assert "Either that read was stale" in finding["summary"]


def run_with_defect(directory, store_parent, settings, **options):
    with TimedRun(directory, store_parent, **options) as run:
        run.start_scenario(settings).wait_for_verdict("fail")
    reported = run.read_reported_contents()
    provable_contents = set(list_contents(find_illegal_reads(run.read_journaled_calls())))
    assert provable_contents
    assert provable_contents <= reported
    if options["defect"] == "stale_read":
        assert_findings_are_true(run)
    return run.read_calls(), reported


# Two thread switches can take longer than the shortest window, so no read would be stale.
@pytest.mark.parametrize(("window", "uses_threads"), [(0.0002, False), (0.002, True), (0.1, True)])
def test_stale_reads_are_reported_and_legal_reads_are_not(
    tmp_path, memory_directory, window, uses_threads
):
    settings = {"workload": {"probe_fraction": 0.25, "file_size": "16MiB"}}
    calls, reported = run_with_defect(
        tmp_path,
        memory_directory,
        settings,
        defect="stale_read",
        window_seconds=window,
        uses_threads=uses_threads,
    )
    assert_stale_reads_are_reported(calls, reported)


def test_dropped_second_write_is_reported(tmp_path, memory_directory):
    calls, reported = run_with_defect(
        tmp_path,
        memory_directory,
        {"duration": "12s", "workload": {"file_size": "16MiB"}},  # 25 stale reads per second
        defect="dropped_overwrite",
        window_seconds=0.002,
    )
    assert_stale_reads_are_reported(calls, reported)


@pytest.mark.parametrize("defect", ["late_zeros", "late_corruption"])
def test_wrong_content_after_the_timeout_is_reported(tmp_path, defect):
    settings = {
        "contract": {"consistency": "linearizable"},  # a running write excuses no mixed bytes
        "workload": {"operation_timeout": "0.5s", "phases": [{}, {"at": 2, "rate_multiplier": 0}]},
    }
    calls, reported = run_with_defect(tmp_path, tmp_path, settings, defect=defect)
    wrong = set(list_contents(find_illegal_reads(calls)))
    assert len(wrong) >= 10
    assert reported == wrong


def test_store_without_a_defect_passes(tmp_path):
    with TimedRun(tmp_path) as run:
        settings = {"workload": {"probe_fraction": 0.5, "zipf_exponent": 1.5}}
        run.start_scenario(settings | {"contract": {"consistency": "linearizable"}})
        run.wait_for_verdict("pass")
    assert find_illegal_reads(run.read_calls()) == []
