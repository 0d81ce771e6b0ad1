"""The campaigns of docs/detection.md at a small size, and the scoring that they rely on."""

import json

import pytest

from benchmarks.campaign import run_trial
from benchmarks.support.campaign_scenarios import create_clean_scenario
from benchmarks.support.campaign_summary import format_summary
from benchmarks.support.injection_scoring import score_run
from benchmarks.support.read_oracle import replay_history
from stamphunt.model.records import FLAG_HAS_PAYLOAD, decode_server, encode_server
from tests.support.runs import Run


def write_json_lines(path, items):
    path.write_text("".join(json.dumps(item) + "\n" for item in items))


def test_random_bug_free_run_passes(tmp_path):
    result = run_trial({"campaign": "clean", "name": "clean"}, create_clean_scenario(1), tmp_path)
    assert (result["errors"], result["finding_count"]) == ([], 0)
    assert result["bytes_audited_under_load"] > 0
    assert "0 of 1 runs failed" in format_summary([result])


def test_scoring_accepts_a_run_and_rejects_altered_results(tmp_path):
    settings = {"faults": [{"at": "1s", "nodes": [2], "duration": "2s"}]}
    with Run(tmp_path).start_scenario(settings, "--bug", "torn_write=0.02") as run:
        run.wait_for_verdict("fail")
    score, findings = score_run(run.directory), run.read_findings()
    assert score["errors"] == []
    assert score["stored_reported_count"] == score["stored_count"] > 0
    assert score["forbidden_reported_count"] == score["forbidden_read_count"] > 0

    # The store names the server of every read that lies within one chunk.
    served = [finding for finding in findings if finding["served_by"]]
    injected = {(item["file"], item["block"], item["server"]) for item in run.read_injections()}
    assert served
    for finding in served:
        assert finding["source"] == "read"
        assert finding["served_by"] in [replica["server"] for replica in finding["replicas"]]
    assert any((item["file"], item["block"], item["served_by"]) in injected for item in served)

    write_json_lines(run.directory / "findings.jsonl", [findings[0] | {"block": 1 << 30}])
    score = score_run(run.directory)
    assert score["false_finding_count"] == 1
    assert score["reported_count"] == 0
    assert score["stored_reported_count"] == score["forbidden_reported_count"] == 0


def test_server_code_is_decoded_only_if_it_is_unambiguous():
    assert decode_server(encode_server(126) | FLAG_HAS_PAYLOAD, 127, [0, 1, 2]) == 126
    assert decode_server(encode_server(300), 400, [299, 300, 301]) == 300
    assert decode_server(encode_server(300), 400, [173, 300, 301]) is None
    assert decode_server(encode_server(-1), 9, [0, 1, 2]) is None


@pytest.mark.parametrize(
    ("history", "forbidden_values"),
    [
        ("w1 ok1 r =0", [0]),
        ("w1 r ok1 =0", []),
        ("w1 ok1 w2 ok2 r =1 r =1 r =2", [1, 1]),
        ("w1 w2 ok1 ok2 r =1 r =2", [2]),
        ("w1 r =1 r =0", [0]),
        ("w1 info1 w2 ok2 r =1", []),
        ("w1 info1 fence1 w2 ok2 r =1", [1]),
        ("w1 info1 fence1 r =0", []),
        ("w1 r =1 fail1 r =1", [1, 1]),
        ("r =7", [7]),
    ],
)
def test_oracle_lists_the_forbidden_reads(history, forbidden_values):
    def parse_event(word):
        name = word.rstrip("0123456789")
        value = int(word.removeprefix(name) or 0)
        is_read = name in ("r", "=")
        event = {"type": {"w": "invoke", "r": "invoke", "=": "ok"}.get(name, name), "value": value}
        event |= {"f": "read" if is_read else "write", "process": 0 if is_read else value}
        return json.dumps(event | {"file": "f0", "block": 0})

    blocks = replay_history(map(parse_event, history.split()))
    assert blocks["f0", 0].forbidden_values == forbidden_values
