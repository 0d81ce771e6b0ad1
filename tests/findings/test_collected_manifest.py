"""The collector saves a manifest whatever the waivers are, and later commands apply it."""

import dataclasses

import pytest
from msgspec import structs

from stamphunt.findings.collector import FindingCollector
from stamphunt.findings.table import AuditStage
from tests.audit.scheduler.test_moving_extents import CHUNKS, WINDOW
from tests.findings.test_ledger import make_finding
from tests.independent.waivers.test_waivers_with_partial_evidence import KILL, create_collector
from tests.support.audit import start_cluster
from tests.support.finding_notes import read_journaled_table

ENDED_KILL = structs.replace(KILL, end_seconds=1.0)


def create_finding(address, faults=(ENDED_KILL,)):
    return structs.replace(make_finding(address, server=KILL.node), faults=list(faults))


def create_verification(cluster, directory):
    context = dataclasses.replace(cluster.context, spec=create_collector(cluster, 0)._spec)
    services = cluster.history, cluster.journal, cluster.investigator.investigate
    return FindingCollector(context, *services, directory / "notes")


def get_waivers(collector):
    return {item.address: item.waiver for item in collector.ledger.findings}


@pytest.mark.parametrize("has_manifest", [True, False])
async def test_verification_waives_only_the_damage_in_the_manifest(tmp_path, has_manifest):
    """The run has no waiver. An earlier release saved the audit's time without a manifest."""
    async with start_cluster(tmp_path) as cluster:
        run = cluster.collector
        run.audit_stage = AuditStage.FINAL_AUDIT
        await run.report([create_finding(7)])
        if has_manifest:
            await run.record_complete_audit(5.0, {})
        else:
            await run._stored_verified_seconds.save_value(5.0)
        verification = create_verification(cluster, tmp_path)
        await verification.report([create_finding(7), create_finding(8)])
    assert get_waivers(verification) == {7: "known" if has_manifest else None, 8: None}


async def test_restarted_coordinator_saves_the_damage_of_a_resumed_audit(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        first, second = create_collector(cluster, 0), create_collector(cluster, 0)
        await first.report([create_finding(7), create_finding(8)])
        first.audit_stage = second.audit_stage = AuditStage.FINAL_AUDIT
        await first.report([create_finding(7)])
        await second.record_complete_audit(5.0, {})
        continuation = create_collector(cluster, 1)
        await continuation.report([create_finding(7, ()), create_finding(8, ())])
    assert second.ledger.count == 2
    assert get_waivers(continuation) == {7: "known", 8: None}


@pytest.mark.slow
@pytest.mark.parametrize("is_restored", [False, True])
async def test_manifest_has_a_missing_copy_only_if_the_last_comparison_finds_it(
    tmp_path, is_restored
):
    async with start_cluster(tmp_path, heal_window=WINDOW, **CHUNKS) as cluster:
        run, auditor = cluster.collector, cluster.auditor
        await cluster.investigator.locator.cache.refresh()
        cluster.faults.begin_fault(2)
        cluster.store.remove_copy(7, 2)
        cluster.faults.end_faults()
        run.audit_stage = AuditStage.FINAL_AUDIT
        await cluster.run_until_done(cluster.start_task(cluster.run_final()))
        if is_restored:
            cluster.store.add_copy(7, 4)
        run.audit_stage = AuditStage.LAST_COMPARISON
        await cluster.run_until_done(cluster.start_task(auditor.repeat_final_audit()))
        await run.record_complete_audit(5.0, {})
        (finding,) = run.ledger.findings
        continuation = create_collector(cluster, 1)
        await continuation.report([structs.replace(finding, faults=[])])
        table = await read_journaled_table(cluster.history)
    (facts,) = (row.facts for row in table.iterate_rows() if row.facts.continuation_index == 1)
    assert finding.kind == "missing_replica"
    assert facts.inherited_actions == (() if is_restored else ("kill",))
