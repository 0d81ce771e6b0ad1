"""A verification or a continuation finds a scripted file wrong from a lower offset."""

import dataclasses

import pytest
from msgspec import structs

from stamphunt.findings.collector import FindingCollector
from tests.independent.waivers.test_waivers_with_partial_evidence import (
    KILL,
    create_collector,
    create_script_finding,
)
from tests.support.audit import start_cluster
from tests.support.finding_notes import read_journaled_table

ENDED_KILL = structs.replace(KILL, end_seconds=1.0)


def create_finding(offset, source="audit", faults=(ENDED_KILL,)):
    finding = create_script_finding(source, offset, list(faults))
    return structs.replace(finding, script_begin_seconds=0.5)


async def list_inherited_actions(cluster):
    """Return those of the last journaled observation."""
    table = await read_journaled_table(cluster.history)
    return list(table.get_facts(len(table) - 1).inherited_actions)


async def list_verified_waivers(directory, run_findings, verified_finding):
    async with start_cluster(directory) as cluster:
        run = create_collector(cluster, 0)
        for finding in run_findings:
            await run.report([finding], [])
        await run.record_complete_audit(begin_seconds=5.0)
        context = dataclasses.replace(cluster.context, spec=run._spec)
        services = cluster.history, cluster.journal, cluster.investigator.investigate
        verification = FindingCollector(context, *services, directory / "notes")
        await verification.report([verified_finding], [])
    return [finding.waiver for finding in verification.ledger.findings]


@pytest.mark.parametrize(
    ("audited_offsets", "offset", "expected"),
    [([9], 9, "known"), ([9], 2, None), ([9, 2], 2, "known"), ([9, 2], 1, None)],
)
async def test_verification_waives_only_the_audited_script_damage(
    tmp_path, audited_offsets, offset, expected
):
    findings = map(create_finding, audited_offsets)
    assert await list_verified_waivers(tmp_path, findings, create_finding(offset)) == [expected]


async def test_verification_waives_script_damage_that_a_later_fault_may_have_extended(tmp_path):
    later_kill = structs.replace(KILL, id="later", end_seconds=4.0)
    finding = create_finding(2, faults=[ENDED_KILL, later_kill])
    assert await list_verified_waivers(tmp_path, [create_finding(9)], finding) == ["known"]


async def test_further_script_damage_after_the_first_wrong_byte_is_not_waived(tmp_path):
    finding = create_finding(2)
    finding.script.length = 8
    assert await list_verified_waivers(tmp_path, [create_finding(2)], finding) == [None]


def create_digest_finding(digest, source="audit", faults=(ENDED_KILL,)):
    finding = create_finding(2, source, faults)
    finding.script.copy_digests = [digest] if source == "audit" else []
    return finding


@pytest.mark.parametrize(
    ("later_finding", "digest", "expected"),
    [
        (None, 1, ["kill"]),
        (None, 2, []),
        ((1, "audit"), 2, []),
        ((2, "audit"), 2, ["kill"]),
        ((2, "read"), 2, ["kill"]),
    ],
)
async def test_copy_digests_limit_a_waiver_until_a_run_reports_other_damage(
    tmp_path, later_finding, digest, expected
):
    async with start_cluster(tmp_path) as cluster:
        run = create_collector(cluster, 0)
        await run.report([create_digest_finding(1)], [])
        await run.record_script_damage({1})
        if later_finding:
            await create_collector(cluster, 1).report([create_digest_finding(*later_finding)], [])
        finding = create_digest_finding(digest, faults=[])
        await create_collector(cluster, 2).report([finding], [])
        assert await list_inherited_actions(cluster) == expected


@pytest.mark.parametrize(
    ("has_digests", "wrong_server", "expected"),
    [(True, KILL.node, ["kill"]), (False, KILL.node, []), (True, "other", []), (True, None, [])],
)
@pytest.mark.parametrize("is_explained", [True, False], ids=["stored", "read_path"])
async def test_read_back_of_a_second_wrong_copy_inherits_the_action(
    tmp_path, has_digests, wrong_server, expected, is_explained
):
    async with start_cluster(tmp_path) as cluster:
        run = create_collector(cluster, 0)
        await run.report([create_digest_finding(1)], [])
        if has_digests:
            await run.record_script_damage({1})
        finding = create_finding(9, "read_back", faults=[])
        [wrong_copy] = (item for item in finding.replicas if item.server == KILL.node)
        finding.replicas = (
            [structs.replace(wrong_copy, server=wrong_server)] if wrong_server else []
        )
        finding.script.copy_digests = [1] if is_explained else []
        await create_collector(cluster, 1).report([finding], [])
        assert await list_inherited_actions(cluster) == (expected if is_explained else [])


@pytest.mark.parametrize(
    ("audited_offsets", "offset", "expected"),
    [([5], 5, "known"), ([5], 7, "known"), ([5], 2, None), ([5, 2], 2, "known"), ([], 2, "known")],
)
async def test_audit_after_a_read_limits_the_waiver_in_a_continuation(
    tmp_path, audited_offsets, offset, expected
):
    async with start_cluster(tmp_path) as cluster:
        run = create_collector(cluster, 0)
        for finding in (create_finding(9, "read"), *map(create_finding, audited_offsets)):
            await run.report([finding], [])
        assert run.ledger.count == 1
        continuation = create_collector(cluster, 1)
        await continuation.report([create_finding(offset, faults=[])], [], is_imported=True)
    assert [finding.waiver for finding in continuation.ledger.findings] == [expected]
