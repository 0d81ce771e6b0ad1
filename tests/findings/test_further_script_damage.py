"""A verification finds a scripted file wrong from an earlier offset than its run did."""

import dataclasses

import pytest
from msgspec import structs

from stamphunt.findings.collector import FindingCollector
from tests.independent.test_waivers_with_partial_evidence import (
    KILL,
    create_collector,
    create_script_finding,
)
from tests.support.audit import start_cluster

KNOWN_BY_SCRIPT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known damage is identified by its script alone"
)


def create_finding(offset):
    finding = create_script_finding("audit", offset, [structs.replace(KILL, end_seconds=1.0)])
    return structs.replace(finding, script_begin_seconds=0.5)


@pytest.mark.parametrize(
    ("offset", "expected"), [(9, "known"), pytest.param(2, None, marks=KNOWN_BY_SCRIPT)]
)
async def test_verification_waives_only_the_audited_script_damage(tmp_path, offset, expected):
    async with start_cluster(tmp_path) as cluster:
        run = create_collector(cluster, 0)
        await run.report([create_finding(9)], [])
        await run.record_complete_audit(begin_seconds=5.0)
        context = dataclasses.replace(cluster.context, spec=run._spec)
        services = cluster.history, cluster.journal, cluster.investigator.investigate
        verification = FindingCollector(context, *services, tmp_path / "notes")
        await verification.report([create_finding(offset)], [])
    assert [finding.waiver for finding in verification.ledger.findings] == [expected]
