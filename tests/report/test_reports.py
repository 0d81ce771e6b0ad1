import json
import os
import re
import shutil
import subprocess
from html import unescape
from pathlib import Path
from xml.etree import ElementTree

import msgspec
import pytest
from msgspec import structs

from stamphunt.coordinator.status_metrics import collect_status_metrics
from stamphunt.model.fault_event import WallClockAnchor
from stamphunt.model.findings import FindingKind, Operation, Stamp
from stamphunt.model.scenario import Waiver
from stamphunt.model.timing import OperationTiming
from stamphunt.model.verdict import Counts
from stamphunt.report.files import MAX_SHOWN_FINDINGS, write_reports
from stamphunt.report.finding_index import MAX_INCIDENT_EXAMPLES, index_findings
from stamphunt.report.finding_text import describe_finding, select_operations
from stamphunt.report.finding_view import build_finding_view
from stamphunt.report.printable import abbreviate_names
from stamphunt.report.timeline_chart import PLOT_HEIGHT, build_timeline
from stamphunt.report.verdict_text import describe_verdict, format_fraction
from tests.support.reports import (
    HOSTILE_TEXT,
    make_faults,
    make_finding,
    make_layout,
    make_samples,
    make_verdict,
    write_run,
)

LAYOUT = make_layout()
MAX_REPORT_SIZE = 2 << 20

# The report forbids scripts, so a second page inspects it in a frame.
INSPECTION_PAGE = """<iframe src="report.html" width="1200" height="900" onload="
  const page = this.contentDocument, all = (selector) => [...page.querySelectorAll(selector)];
  document.querySelector('pre').textContent = JSON.stringify({
    heading: page.querySelector('h1').innerText,
    text: page.body.innerText,
    foreign_element_count: all('script, img, link, iframe').length,
    overflow: page.documentElement.scrollWidth - page.documentElement.clientWidth,
    line_widths: all('#timeline .line.acknowledged').map((item) => item.getBBox().width),
    sector_widths: all('#finding-1 .sectors i').map((item) => item.offsetWidth),
    broken_links: all('a').filter((item) => !page.querySelector(item.hash)).length,
  });
"></iframe><pre></pre>"""


def render_run(directory, findings=(), samples=(), layout=LAYOUT, **changes):
    write_run(directory, layout, make_verdict(findings, **changes), findings, samples)
    write_reports(directory)
    return (directory / "report.html").read_text(), ElementTree.parse(directory / "junit.xml")


def render_hostile_run(directory):
    fault = structs.replace(make_faults(1, 30)[0], node=HOSTILE_TEXT, error=HOSTILE_TEXT)
    texts = {"file": HOSTILE_TEXT, "summary": HOSTILE_TEXT, "served_by": HOSTILE_TEXT}
    findings = [
        make_finding(LAYOUT, server=HOSTILE_TEXT, faults=[fault], **texts),
        make_finding(LAYOUT, FindingKind.LOST_WRITE, waiver=HOSTILE_TEXT),
    ]
    return render_run(
        directory,
        findings,
        make_samples(25),
        reasons=[HOSTILE_TEXT],
        warnings=[HOSTILE_TEXT],
        faults=[fault],
        waivers=[Waiver(kind=FindingKind.LOST_WRITE, reason=HOSTILE_TEXT)],
        scenario={HOSTILE_TEXT: HOSTILE_TEXT},
    )


def test_names_and_messages_stay_text(tmp_path):
    html, junit = render_hostile_run(tmp_path)
    assert "&lt;script&gt;" in html
    assert not re.search("<script|<img|[\x00\x1b\u202e]", html)
    assert "<script>alert(1)</script>" in junit.find(".//failure").get("message")


@pytest.mark.slow
def test_chromium_renders_the_report(tmp_path):
    if not (chromium := shutil.which("chromium")):
        pytest.skip("chromium is not on PATH")
    render_hostile_run(tmp_path)
    (tmp_path / "inspect.html").write_text(INSPECTION_PAGE)
    flags = (
        "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
        "--disable-component-update --disable-sync --allow-file-access-from-files --dump-dom"
    )
    command = [chromium, *flags.split(), f"--user-data-dir={tmp_path / 'profile'}"]
    command += ["--no-sandbox"] if os.geteuid() == 0 else []
    command.append((tmp_path / "inspect.html").as_uri())
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    page = json.loads(unescape(re.search("<pre>(.*)</pre>", output, re.DOTALL)[1]))
    assert page["heading"] == "FAIL"
    assert "<script>alert(1)</script>" in page["text"]
    assert page["foreign_element_count"] == page["overflow"] == page["broken_links"] == 0
    assert page["line_widths"][0] > 600
    # The returned block and the wrong replica are half expected, and half another write.
    assert page["sector_widths"] == [192, 192, 384, 192, 192]


def test_report_of_72_hours_and_10000_findings_is_bounded(tmp_path):
    seconds = 72 * 3600
    template = make_finding(LAYOUT)
    findings = [structs.replace(template, seconds=index * 20.0) for index in range(9_000)]
    findings += [make_finding(LAYOUT, server=f"server-{index}") for index in range(999)]
    findings.append(make_finding(LAYOUT, FindingKind.CORRUPT_BLOCK, block=777))
    faults = make_faults(10_000, seconds, 400)
    html, _ = render_run(tmp_path, findings, make_samples(seconds), seconds=seconds, faults=faults)
    assert len(html) < MAX_REPORT_SIZE
    assert html.count('class="evidence"') == MAX_SHOWN_FINDINGS
    assert "block 777" in html, "a rare kind must not be crowded out"


def test_blocks_of_one_fault_sequence_are_one_incident(tmp_path):
    first, second = make_faults(10, 30)[1], make_faults(10, 30, 8)[9]
    findings = [make_finding(LAYOUT, block=block, faults=[first]) for block in (*range(5, 60), 70)]
    findings.append(make_finding(LAYOUT, block=80, faults=[first, second], seconds=3725.5))
    html, _ = render_run(tmp_path, findings)
    rows = re.search('(?s)id="incidents".*?</section>', html)[0].split("<tr>")[2:]
    assert len(rows) == 2
    assert "f3: 5-59, 70" in rows[0] and "fill_disk on server-1 from 0:00:03.150" in rows[0]
    assert "1:02:05.500" in rows[1] and "kill on server-1 from 0:00:19.950" in rows[1]
    assert html.count('class="evidence"') == MAX_INCIDENT_EXAMPLES + 1


def test_timeline_of_a_long_run_has_the_archived_faults(tmp_path):
    faults = make_faults(3000, 72 * 3600, 400)
    (tmp_path / "faults.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(faults))
    html, _ = render_run(tmp_path, seconds=72 * 3600, faults=faults[-50:])
    assert sum(map(int, re.findall(r"<title>(\d+) of ", html))) == len(faults)


def test_calls_have_the_time_axis_of_the_faults():
    timing = OperationTiming(
        clock_id="c", issued_at=0, causal_begin=0, begin_epoch=0, issued_unix_seconds=1102.25
    )
    finding = make_finding(LAYOUT)
    finding.operations[0].timing = timing
    anchors = [WallClockAnchor(0, 1000), WallClockAnchor(70, 1100)]
    assert build_finding_view(LAYOUT, finding, anchors).bars[0].time == "0:01:12.250"


def test_report_with_large_blocks_is_bounded(tmp_path):
    layout = make_layout(1 << 20)
    finding = make_finding(layout)
    alternating = [
        structs.replace(finding.found_stamps[index % 2], first_sector=index, sector_count=1)
        for index in range(2048)
    ]
    stamps = [Stamp(7, 41), *(Stamp(8, sequence) for sequence in range(5000))]
    finding = structs.replace(finding, found_stamps=alternating, expected_stamps=stamps)
    html, _ = render_run(tmp_path, [finding] * 8, layout=layout)
    assert len(html) < MAX_REPORT_SIZE / 10
    assert "from byte 524,312" in html


def test_run_that_stopped_at_once_has_a_report(tmp_path):
    changes = {"seconds": 0.0, "faults": [], "phase_begin_seconds": {}, "phase": "starting"}
    html, junit = render_run(tmp_path, verdict="inconclusive", **changes)
    assert '<h1 id="verdict">inconclusive</h1>' in html
    assert junit.getroot().get("errors") == "1"


def test_incomplete_last_line_is_skipped(tmp_path):
    findings = [make_finding(LAYOUT, block=block) for block in range(3)]
    write_run(tmp_path, LAYOUT, make_verdict(findings), findings)
    path = tmp_path / "findings.jsonl"
    os.truncate(path, path.stat().st_size - 10)
    assert index_findings(path, [], 10).examples == findings[:2]


def test_downsampling_keeps_a_stall_of_one_second():
    samples = make_samples(100_000)
    samples[50_000] = structs.replace(
        samples[50_000], block_writes_per_second=0.0, write_latency_p99_ms=10_000.0
    )
    chart = build_timeline(make_verdict(seconds=100_000.0), samples, [])
    heights = {
        line.label: [float(y) for y in re.findall(r" ([\d.]+)", line.path)]
        for plot in chart.plots
        for line in plot.lines
    }
    assert len(heights["acknowledged"]) < 500
    assert heights["lowest second"].count(PLOT_HEIGHT) == 1
    assert heights["write p99"].count(0) == 1


def test_hex_diff_marks_exactly_the_wrong_byte():
    finding = make_finding(LAYOUT, FindingKind.CORRUPT_BLOCK)
    view = build_finding_view(LAYOUT, finding)
    assert (view.diff.wrong_byte_count, view.diff.first_byte, view.diff.last_byte) == (1, 300, 300)
    marked = [(row.offset, text) for row in view.diff.rows for wrong, text in row.found if wrong]
    assert marked == [(288, finding.found_bytes[300:301].hex())]
    assert view.sector_maps[0].cells == [("corrupt", 1), ("expected", 7)]


def test_one_wrong_sector_of_a_large_block_is_visible():
    layout = make_layout(1 << 20)
    view = build_finding_view(layout, make_finding(layout, FindingKind.CORRUPT_BLOCK))
    assert view.sector_maps[0].cells == [("corrupt", 1), ("expected", 127)]


def test_finding_without_bytes_has_no_diff():
    finding = make_finding(LAYOUT, FindingKind.MISSING_REPLICA)
    assert build_finding_view(LAYOUT, finding).diff is None


def test_proof_is_kept_among_many_operations():
    finding = make_finding(LAYOUT, FindingKind.LOST_WRITE)
    finding.operations += [
        Operation(type="read", writer=3, sequence=index, begin=69, outcome="open")
        for index in range(100)
    ]
    assert [item.begin for item in select_operations(finding, 3)] == [3, 35, 60]


def test_finding_text_names_file_block_stamps_bytes_and_replicas():
    finding = make_finding(LAYOUT)
    text = "\n".join(describe_finding(finding))
    assert f"torn_block in {finding.file}, block 12" in text
    assert "write 7:41 in sectors 0-3, write 5:12 in sectors 4-7" in text
    assert f"from 2072: {finding.found_bytes[2072:2080].hex()}" in text
    assert "server-1 wrong" in text


@pytest.mark.parametrize(
    ("outcome", "failures", "errors"), [("pass", 0, 0), ("pending", 0, 1), ("inconclusive", 0, 1)]
)
def test_junit_blocks_every_verdict_but_pass(tmp_path, outcome, failures, errors):
    root = render_run(tmp_path, verdict=outcome)[1].getroot()
    assert (int(root.get("failures")), int(root.get("errors"))) == (failures, errors)
    assert int(root.get("skipped")) == (0 if outcome == "pass" else len(FindingKind))


@pytest.mark.parametrize("pending_count", [0, 5])
def test_junit_fails_found_kinds_and_skips_waived_ones(tmp_path, pending_count):
    findings = [make_finding(LAYOUT), make_finding(LAYOUT, FindingKind.LATE_WRITE, waiver="known")]
    _, junit = render_run(tmp_path, findings, counts=Counts(replica_blocks_pending=pending_count))
    results = {case.get("name"): [item.tag for item in case] for case in junit.iter("testcase")}
    assert results["verdict"] == results["no_torn_block"] == ["failure"]
    assert results["no_late_write"] == ["skipped"]
    assert results["no_lost_write"] == (["skipped"] if pending_count else [])


def test_only_full_coverage_is_shown_as_100_percent():
    assert [format_fraction(value) for value in (1, 0.99999, 0.57)] == ["100.0%", "99.9%", "57.0%"]


def test_many_causes_do_not_hide_the_other_reasons():
    findings = [make_finding(LAYOUT, server=f"server-{index}") for index in range(50)]
    verdict = make_verdict([*findings, make_finding(LAYOUT, FindingKind.LATE_WRITE, waiver="old")])
    *causes, waived = (group.describe_cause() for group in verdict.finding_groups)
    verdict.reasons = [*causes, "history was lost", f"waived: {waived} (old)"]
    assert describe_verdict(verdict)[:5] == [
        "Verdict: fail",
        "  50 torn_block on server-0, server-1, server-2, server-3 and 46 more",
        "  history was lost",
        "  waived: 1 late_write on server-1 (old)",
        "",
    ]


def test_long_server_names_get_distinct_labels():
    names = [f"192.0.2.1:/run/store/disk{index}/brick" for index in range(12)]
    labels = abbreviate_names([*names, "client-0"], 20)
    assert len(set(labels.values())) == 13 and max(map(len, labels.values())) <= 20
    assert labels["client-0"] == "client-0"


def test_shipped_alerts_name_exported_metrics():
    status = make_verdict(sample=make_samples(30)[0])
    exported = {family.name for family in collect_status_metrics(status)}
    alerts = (Path(__file__).parents[2] / "examples/monitoring/alerts.yml").read_text()
    assert set(re.findall(r"stamphunt_\w+", alerts)) - exported == {"stamphunt_judge_lag_seconds"}
