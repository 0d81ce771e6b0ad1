"""`report.html`: one file with no script and no external resource, and of bounded size."""

import json
import shlex
from collections.abc import Iterable

from jinja2 import Environment, PackageLoader, StrictUndefined, Template
from markupsafe import Markup

from stamphunt.model.fault_event import STALL_ACTION, FaultEvent
from stamphunt.model.run import RunSpec
from stamphunt.model.units import format_duration, format_size
from stamphunt.model.verdict import Sample, Verdict
from stamphunt.report import finding_text, finding_view, timeline_chart, verdict_text, wall_clock
from stamphunt.report.causes import summarize_kinds
from stamphunt.report.coverage_matrix import build_coverage_matrix
from stamphunt.report.finding_index import FindingIndex, get_group_cause
from stamphunt.report.incidents import Cause, get_cause
from stamphunt.report.printable import make_printable, shorten_text

_MAX_TEXT_LENGTH = 2000
_MAX_SCENARIO_LINES = 1000


def render_report(
    spec: RunSpec,
    verdict: Verdict,
    index: FindingIndex,
    samples: Iterable[Sample],
    older_faults: Iterable[FaultEvent],
) -> str:
    first_examples: dict[Cause, int] = {}
    first_of_kind: dict[str, int] = {}
    for number, finding in enumerate(index.examples, 1):
        first_of_kind.setdefault(finding.kind, number)
        first_examples.setdefault(get_cause(finding), number)
    numbers = {offset: number for number, offset in enumerate(index.example_offsets, 1)}
    scenario_lines = json.dumps(verdict.scenario, indent=2, ensure_ascii=False).split("\n")
    return load_template("report.html").render(
        spec=spec,
        verdict=verdict,
        groups=[
            (group, first_examples.get(get_group_cause(group)))
            for group in verdict_text.sort_groups(verdict.finding_groups)
        ],
        kinds=summarize_kinds(verdict.finding_groups, index.sequence_counts),
        views=[
            finding_view.build_finding_view(spec.layout, item, verdict.wall_clock_anchors)
            for item in index.examples
        ],
        incidents=[(item, numbers.get(item.offsets[0])) for item in index.incidents],
        first_of_kind=first_of_kind,
        detailed_count=len(index.seconds),
        chart=timeline_chart.build_timeline(verdict, samples, index.seconds, older_faults),
        faults=sorted(
            (event for event in verdict.faults if event.action != STALL_ACTION),
            key=lambda event: (not event.error, event.planned),
        ),
        audited=sorted(verdict.coverage.audited_bytes_by_server.items(), key=lambda item: item[1]),
        scenario_lines=verdict_text.limit_lines(scenario_lines, _MAX_SCENARIO_LINES),
    )


def load_template(name: str) -> Template:
    environment = Environment(
        loader=PackageLoader("stamphunt.report"),
        autoescape=True,
        finalize=_finalize_value,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        clock=wall_clock.format_run_clock,
        count=verdict_text.format_count,
        duration=format_duration,
        number="{:,}".format,
        percent=verdict_text.format_fraction,
        quote=shlex.quote,
        shorten=shorten_text,
        size=format_size,
    )
    environment.globals.update(
        build_coverage_matrix=build_coverage_matrix,
        finding_text=finding_text,
        verdict_text=verdict_text,
        wall_clock=wall_clock,
        DIAGRAM_WIDTH=finding_view.DIAGRAM_WIDTH,
        PLOT_HEIGHT=timeline_chart.PLOT_HEIGHT,
        PLOT_WIDTH=timeline_chart.PLOT_WIDTH,
    )
    return environment.get_template(name)


def _finalize_value(value: object) -> object:
    if isinstance(value, str) and not isinstance(value, Markup):
        return make_printable(shorten_text(value, _MAX_TEXT_LENGTH))
    return round(value, 3) if isinstance(value, float) else value
