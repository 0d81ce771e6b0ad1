"""A run's trials have every finding, also those that did not keep their bytes."""

from msgspec import structs

from stamphunt.coordinator.status import create_verdict
from stamphunt.findings import sample
from stamphunt.findings.ledger import FindingLedger
from stamphunt.model.evidence import RunEvidence
from stamphunt.release.trials import collect_trials
from stamphunt.runtime import run_directory as files
from tests.findings.test_waivers import SPEC, create_finding


def test_sequence_whose_findings_are_beyond_the_sample_has_them(tmp_path, monkeypatch):
    monkeypatch.setattr(sample, "MAX_DETAILED_FINDINGS", 10)
    ledger, (fault,) = FindingLedger(SPEC.layout), create_finding(0, "kill", None).faults
    faults = [structs.replace(fault, id=f"s{i}-0", sequence_id=f"s{i}") for i in range(3)]
    for block in range(50):
        finding = create_finding(block, "kill", None)
        ledger.add_finding(structs.replace(finding, faults=[faults[block // 30]], seconds=2.0))
    assert {item.faults[0].id for item in ledger.findings} == {"s0-0"}
    result = {"phase": "done", "finding_groups": ledger.get_groups()}
    counts = ledger.list_sequence_counts()
    evidence = RunEvidence(run_id="1", command="run", sequence_counts=counts, **result)
    verdict = structs.replace(create_verdict(SPEC), faults=faults, **result)
    files.write_spec(tmp_path, SPEC)
    files.write_json(tmp_path / "evidence.json", evidence)
    files.write_json(tmp_path / "verdict.json", verdict)
    ledger.write_jsonl(tmp_path / "findings.jsonl")
    run = collect_trials(tmp_path)
    assert [[item.count for item in trial.findings] for trial in run.trials[:3]] == [[30], [20], []]
    assert run.truncated_kinds == []
