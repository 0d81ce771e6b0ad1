"""Defects that last less than a journal commit, compared with the true times of every call."""

import pytest

from tests.support.timed_store import TimedRun, find_contradicted_writes, find_illegal_reads


def list_contents(reads):
    return [(*read.location, read.stamp) for read in reads]


def run_with_defect(directory, settings, **options):
    with TimedRun(directory, **options) as run:
        run.start_scenario(settings).wait_for_verdict("fail")
    return run.read_calls(), run.read_reported_contents()


# Two thread switches can take longer than the shortest window, so no read would be stale.
@pytest.mark.parametrize(("window", "uses_threads"), [(0.0002, False), (0.002, True), (0.1, True)])
def test_stale_reads_are_reported_and_legal_reads_are_not(tmp_path, window, uses_threads):
    settings = {"workload": {"probe_fraction": 0.25}}
    calls, reported = run_with_defect(
        tmp_path, settings, defect="stale_read", window_seconds=window, uses_threads=uses_threads
    )
    stale = list_contents(find_illegal_reads(calls))
    reported_count = sum(content in reported for content in stale)
    print(f"{reported_count} of {len(stale)} stale reads were reported")
    assert len(stale) >= 100
    assert reported_count >= 0.99 * len(stale)
    assert reported <= {*stale, *list_contents(find_contradicted_writes(calls))}


def test_dropped_second_write_is_reported(tmp_path):
    calls, reported = run_with_defect(
        tmp_path, {}, defect="dropped_overwrite", window_seconds=0.002
    )
    stale = list_contents(find_illegal_reads(calls))
    assert len(stale) >= 20
    assert sum(content in reported for content in stale) >= 0.99 * len(stale)


@pytest.mark.parametrize("defect", ["late_zeros", "late_corruption"])
def test_wrong_content_after_the_timeout_is_reported(tmp_path, defect):
    settings = {
        "contract": {"consistency": "linearizable"},  # a running write excuses no mixed bytes
        "workload": {"operation_timeout": "0.5s", "phases": [{}, {"at": 2, "rate_multiplier": 0}]},
    }
    calls, reported = run_with_defect(tmp_path, settings, defect=defect)
    wrong = set(list_contents(find_illegal_reads(calls)))
    assert len(wrong) >= 10
    assert reported == wrong


def test_store_without_a_defect_passes(tmp_path):
    with TimedRun(tmp_path) as run:
        settings = {"workload": {"probe_fraction": 0.5, "zipf_exponent": 1.5}}
        run.start_scenario(settings | {"contract": {"consistency": "linearizable"}})
        run.wait_for_verdict("pass")
    assert find_illegal_reads(run.read_calls()) == []
