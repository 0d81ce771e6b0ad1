import io

from msgspec import structs
from rich.console import Console

from stamphunt.cli.live_view import render_status
from stamphunt.cli.progress import ProgressLog
from stamphunt.model.verdict import Sample
from stamphunt.report.verdict_text import CHECKER_LIMIT_WARNING
from tests.support.reports import HOSTILE_TEXT, make_faults, make_verdict

SAMPLE = Sample(
    seconds=5.0,
    offered_block_writes_per_second=2000.0,
    block_writes_per_second=1500.0,
    judge_lag_ms=6000.0,
    checker_limits_load=True,
)
[ENDED_FAULT] = make_faults(1, 4)
ACTIVE_FAULT = structs.replace(ENDED_FAULT, end_seconds=None)


def make_status(**changes):
    load = {"verdict": "pending", "phase": "load", "sample": SAMPLE, "faults": [ACTIVE_FAULT]}
    return make_verdict(**{**load, "phase_fraction": 0.25, "phase_seconds_left": 9.0, **changes})


def test_live_view_shows_the_load_and_keeps_text_literal():
    console = Console(file=io.StringIO(), width=120, force_terminal=True)
    console.print(render_status(make_status(reasons=[HOSTILE_TEXT]), [SAMPLE]))
    output = console.file.getvalue()
    for expected in (
        "load 25%, 9 s left",
        "1,500 of 2,000 block writes/s",
        "judge lag 6,000 ms",
        "kill server-0",
        "98,304 replica blocks verified",
        CHECKER_LIMIT_WARNING,
        r"[bold red]\x1b[2J",
    ):
        assert expected in output


def test_log_reports_each_change_once_and_rates_at_intervals():
    lines, now = [], 0.0
    log = ProgressLog(lines.append, lambda: now)

    def get_new_lines(**changes):
        lines.clear()
        log.update(make_status(seconds=now, **changes))
        return [line.partition("] ")[2] for line in lines]

    fault, progress, warning = get_new_lines()
    assert fault == "fault: kill on server-0 since 1.4 s"
    assert "1,500 of 2,000 block writes/s" in progress
    assert warning == f"warning: {CHECKER_LIMIT_WARNING}"
    now = 1.0
    assert get_new_lines() == []
    assert get_new_lines(faults=[ENDED_FAULT]) == ["fault: kill on server-0 from 1.4 s to 3.4 s"]
    now = 2.0
    assert get_new_lines() == [progress]
    assert get_new_lines(phase="final_audit")[0].startswith("final audit 25%")
