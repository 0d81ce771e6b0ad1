"""A selection of the stores. `python -m tests.independent.stores.runs DIR` runs all of them."""

import pytest

from tests.independent.stores.runs import check_store


@pytest.mark.parametrize(
    "name", ["BriefMoves", "RegularSectorWrites", "UnreliableQueries", "EndlessRebalanceOfFiles"]
)
def test_correct_store_passes(tmp_path, name):
    verdict, findings = check_store(tmp_path, name, {"workload": {"operation_timeout": "20s"}})
    assert (verdict["verdict"], findings) == ("pass", [])


@pytest.mark.parametrize(
    "name", ["LargeReadsDamageCopy", "MoveMissesConcurrentWrites", "LoadErasesCopyOfProbeFile"]
)
def test_defective_store_fails(tmp_path, name):
    assert check_store(tmp_path, name, {})[0]["verdict"] == "fail"


@pytest.mark.parametrize("name", ["OneExtentBecomesReadOnly", "DataFilesBecomeReadOnly"])
def test_store_that_stays_read_only_in_part_is_inconclusive(tmp_path, name):
    verdict, _ = check_store(tmp_path, name, {"verdict": {"max_error_fraction": 1.0}})
    assert verdict["verdict"] == "inconclusive"
    assert "closing probes" in verdict["reasons"][0]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "kinds"),
    [
        ("LastWritesCorruptCopy", {"corrupt_block"}),
        ("LastWritesZeroNextBlock", {"lost_write"}),
        ("LastWritesReachOneReplica", {"replica_mismatch"}),
        ("LastReadIsCorruptUnderOtherWaiver", {"corrupt_block"}),
        ("LastWritesReplicateLazily", set()),
    ],
)
def test_closing_probes_are_judged_and_audited(tmp_path, name, kinds):
    _, findings = check_store(tmp_path, name, {"duration": "1s"})
    assert {finding["kind"] for finding in findings} == kinds
