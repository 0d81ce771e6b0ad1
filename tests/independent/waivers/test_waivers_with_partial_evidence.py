"""A waiver's `action` after a read of a part of a file."""

import dataclasses

import pytest
from msgspec import structs

from stamphunt.findings.collector import FindingCollector
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.findings import ScriptEvidence, Stamp
from tests.findings.test_ledger import make_finding
from tests.findings.test_manifest import WAIVERS
from tests.support.audit import start_cluster

KILL = FaultEvent(
    id="0-0-0",
    action="kill",
    role="server",
    index=1,
    node="server-1",
    begin_seconds=0.0,
    heal_window_seconds=1.0,
)


def create_collector(cluster, continuation_index):
    spec = cluster.context.spec
    scenario = structs.replace(spec.scenario, waivers=WAIVERS)
    spec = structs.replace(spec, scenario=scenario, continuation_index=continuation_index)
    context = dataclasses.replace(cluster.context, spec=spec)
    return FindingCollector(
        context, cluster.history, cluster.journal, cluster.investigator.investigate
    )


def create_script_finding(source, step_number, faults):
    script = ScriptEvidence(
        offset=step_number, length=1, expected_bytes=b"x", expected_size=10, synced_step=9, steps=[]
    )
    script.copy_digests = [step_number] if source == "audit" else []
    return structs.replace(
        make_finding(7, server=KILL.node),
        source=source,
        script=script,
        expected_stamps=[Stamp(8000001, step_number)],
        faults=faults,
    )


@pytest.mark.parametrize("source", ["audit", "read"])
async def test_damage_of_a_scripted_file_after_its_verification_is_not_waived(tmp_path, source):
    async with start_cluster(tmp_path) as cluster:
        await create_collector(cluster, 0).report([create_script_finding(source, 9, [KILL])], [])
        verification = create_collector(cluster, 1)
        await verification.report([create_script_finding("audit", 9, [KILL])], [])
        await verification.record_complete_audit(5.0, {7: {9}})
        collector = create_collector(cluster, 1)
        await collector.report([create_script_finding("audit", 9, [])], [])
        assert not collector.ledger.has_final_failure()
        await collector.report([create_script_finding("audit", 2, [])], [])
    assert [finding.waiver for finding in collector.ledger.findings] == [None]
