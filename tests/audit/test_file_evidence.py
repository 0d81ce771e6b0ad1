"""The replicas in the finding of a scripted file."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from stamphunt.audit.files.inspection import UNLISTED_SERVER, FileExtent, ScriptInspection
from stamphunt.audit.files.reporter import FileReporter
from stamphunt.judge.files.entries import (
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    TimeSpan,
)
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import NO_FAULTS, judge_observations
from stamphunt.judge.files.rule import FileViolation, ViolationKind
from stamphunt.model.health import ReplicaSetHealth
from stamphunt.model.scripted_files import FileLocation
from tests.findings.test_waivers import SPEC


@pytest.mark.parametrize(("source", "expected"), [("read", "correct"), ("read_back", "wrong")])
def test_legal_copy_that_differs_is_wrong_only_after_its_script(source, expected):
    query, answer = FileQuery(QueryKind.STAT, "0.a"), FileAnswer(size=1)
    observation = ScriptObservation(query, answer, 0, 0, 0, 0, False, TimeSpan(1, 2))
    entry = ScriptEntry(ScriptId(1, 0, 255), 0, 0, observations=[observation])
    (illegal,) = judge_observations(SPEC, entry, NO_FAULTS)
    diverged = structs.replace(illegal, violation=FileViolation(ViolationKind.DIVERGED, "0.a"))
    extent = FileExtent("0.a", 0)
    inspection = ScriptInspection(
        {extent: FileLocation((0, 1, 2))},
        {(extent, 0): [], (extent, 1): [diverged], (extent, 2): [diverged, illegal]},
    )
    faults = SimpleNamespace(health=ReplicaSetHealth.from_spec(SPEC, []))
    inspector = SimpleNamespace(registry=SimpleNamespace(get_name=str))
    reporter = FileReporter(SPEC, None, faults, inspector)
    finding = reporter.build_finding(entry, illegal, source, inspection)
    assert [replica.state for replica in finding.replicas] == ["correct", expected, "wrong"]


def test_each_copy_that_an_extent_lacks_has_a_digest():
    extent, query = FileExtent("a", 0), FileQuery(QueryKind.STAT, "a")
    copies = {(extent, UNLISTED_SERVER): [SimpleNamespace(query=query, answer=FileAnswer())]}
    one, two = (
        ScriptInspection(copies=copies, unlisted_counts={extent: count}).compute_digests((1, 2))
        for count in (1, 2)
    )
    assert one < two
