"""The geometry of the report's timeline. Its size does not depend on the length of the run."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from stamphunt.model.timeline import FaultEvent
from stamphunt.model.units import format_duration
from stamphunt.model.verdict import Sample, Verdict
from stamphunt.report.printable import abbreviate_names
from stamphunt.report.verdict_text import describe_fault, format_count

PLOT_WIDTH = 940
PLOT_HEIGHT = 110

_BUCKET_COUNT = 470
_FINDING_BUCKET_COUNT = 235
_MAX_LANES = 14
_MAX_DRAWN_FAULTS = 1000
_FAULT_BUCKET_COUNT = 94
_MAX_LABEL_LENGTH = 20
_MIN_SPAN_WIDTH = 2.0
_MAX_GAP_SECONDS = 5.0
_TICK_SECONDS = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200)


@dataclass
class Span:
    x: float
    width: float
    style: str
    title: str
    count: int = 1
    opacity: float = 1.0


@dataclass(frozen=True)
class Line:
    label: str
    style: str
    path: str


@dataclass(frozen=True)
class Plot:
    title: str
    lines: list[Line]
    ticks: list[tuple[float, str]]  # y, label


@dataclass(frozen=True)
class TimelineChart:
    ticks: list[tuple[float, str]]  # x, label
    phases: list[Span]
    plots: list[Plot]
    checker_limits: list[Span]
    lanes: dict[str, list[Span]]
    has_fault_counts: bool  # the lanes show how many faults began, and not each fault
    lane_labels: dict[str, str]
    findings: list[Span]
    bucket_seconds: float


def build_timeline(
    verdict: Verdict,
    samples: Iterable[Sample],
    finding_seconds: Sequence[float],
    older_faults: Iterable[FaultEvent] = (),
) -> TimelineChart:
    duration = max(verdict.seconds, 1.0)

    def get_x(seconds: float) -> float:
        return round(min(max(seconds / duration, 0.0), 1.0) * PLOT_WIDTH, 1)

    buckets: dict[int, list[Sample]] = {}
    for sample in samples:
        buckets.setdefault(_get_bucket(sample.seconds, duration, _BUCKET_COUNT), []).append(sample)
    groups = [buckets[index] for index in sorted(buckets)]
    step = next((step for step in _TICK_SECONDS if duration / step <= 10), 86400 * 3)
    phase_ends = [*list(verdict.phase_begin_seconds.values())[1:], duration]
    faults = itertools.chain(older_faults, verdict.faults)
    first_faults = list(itertools.islice(faults, _MAX_DRAWN_FAULTS + 1))
    is_dense = len(first_faults) > _MAX_DRAWN_FAULTS
    if is_dense:
        lanes = _count_faults(itertools.chain(first_faults, faults), duration)
    else:
        lanes = _build_lanes(first_faults, get_x)
    return TimelineChart(
        ticks=[(get_x(tick), format_duration(tick)) for tick in range(0, int(duration) + 1, step)],
        phases=[
            Span(get_x(begin), get_x(end) - get_x(begin), phase, phase.replace("_", " "))
            for (phase, begin), end in zip(
                verdict.phase_begin_seconds.items(), phase_ends, strict=False
            )
            if phase != "done"
        ],
        plots=_build_plots(groups, get_x, duration) if groups else [],
        checker_limits=_merge_spans(
            _make_span(get_x(group[0].seconds - 1), get_x(group[-1].seconds), "limited", "")
            for group in groups
            if any(sample.checker_limits_load for sample in group)
        ),
        lanes=lanes,
        has_fault_counts=is_dense,
        lane_labels=abbreviate_names(list(lanes), _MAX_LABEL_LENGTH),
        findings=_build_findings(finding_seconds, duration),
        bucket_seconds=duration / _BUCKET_COUNT,
    )


def _get_bucket(seconds: float, duration: float, bucket_count: int) -> int:
    return min(max(int(seconds / duration * bucket_count), 0), bucket_count - 1)


def _build_plots(
    groups: Sequence[list[Sample]], get_x: Callable[[float], float], duration: float
) -> list[Plot]:
    """A bucket shows its mean and lowest rate and its highest latency, so a stall stays visible."""

    def reduce_field(name: str, reduce: Callable[[list[float]], float]) -> list[float]:
        return [reduce([getattr(sample, name) for sample in group]) for group in groups]

    def get_mean(values: list[float]) -> float:
        return sum(values) / len(values)

    def draw_path(ys: Iterable[float | None]) -> str:
        parts, previous = [], -math.inf
        for group, y in zip(groups, ys, strict=True):
            if y is not None:
                gap = group[0].seconds - previous
                point = f"{get_x(group[-1].seconds):g} {y:.1f}"
                is_gap = gap > max(_MAX_GAP_SECONDS, duration / _BUCKET_COUNT)
                parts.append(f"M{point}h0" if is_gap else f"L{point}")
            previous = -math.inf if y is None else group[-1].seconds
        return "".join(parts)

    rates = {
        "offered": reduce_field("offered_block_writes_per_second", get_mean),
        "acknowledged": reduce_field("block_writes_per_second", get_mean),
        "unknown": reduce_field("unknown_block_writes_per_second", max),
        "refused": reduce_field("refused_block_writes_per_second", max),
    }
    if any(len(group) > 1 for group in groups):
        rates = {"lowest second": reduce_field("block_writes_per_second", min), **rates}
    latencies = {
        "journal wait p99": reduce_field("journal_wait_p99_ms", max),
        "judge lag": reduce_field("judge_lag_ms", max),
        "write p50": reduce_field("write_latency_p50_ms", max),
        "write p99": reduce_field("write_latency_p99_ms", max),
    }
    return [
        _build_plot("Block writes/s", rates, draw_path, _create_linear_scale),
        _build_plot("Latency", latencies, draw_path, _create_logarithmic_scale),
    ]


# From a value to a height between 0 and 1, or None if it has none; and the labeled values.
Scale = tuple[Callable[[float], float | None], dict[float, str]]


def _build_plot(
    title: str,
    series: dict[str, list[float]],
    draw_path: Callable[[Iterable[float | None]], str],
    create_scale: Callable[[list[float]], Scale],
) -> Plot:
    get_height, ticks = create_scale([value for values in series.values() for value in values])

    def get_y(value: float) -> float | None:
        height = get_height(value)
        return None if height is None else round((1 - height) * PLOT_HEIGHT, 1)

    return Plot(
        title,
        [
            Line(label, label.replace(" ", "-"), draw_path(map(get_y, values)))
            for label, values in series.items()
        ],
        [(get_y(value) or 0.0, label) for value, label in ticks.items()],
    )


def _create_linear_scale(values: list[float]) -> Scale:
    highest = max(2.0, *values)
    magnitude = 10 ** math.floor(math.log10(highest))
    top = next(f * magnitude for f in (1, 1.2, 1.6, 2, 3, 4, 6, 8, 10) if f * magnitude >= highest)
    return lambda value: value / top, {tick: f"{tick:,.0f}" for tick in (0, top / 2, top)}


def _create_logarithmic_scale(values_ms: list[float]) -> Scale:
    positive = [value for value in values_ms if value > 0] or [1.0]
    low = max(-1, math.floor(math.log10(min(positive))))
    high = max(low + 1, math.ceil(math.log10(max(positive))))

    def get_height(value: float) -> float | None:
        return max(0.0, math.log10(value) - low) / (high - low) if value > 0 else None

    ticks = (10.0**exponent for exponent in range(low, high + 1))
    return get_height, {tick: format_duration(tick / 1000) for tick in ticks}


def _make_span(begin_x: float, end_x: float, style: str, title: str) -> Span:
    return Span(begin_x, round(max(end_x - begin_x, _MIN_SPAN_WIDTH), 1), style, title)


def _merge_spans(spans: Iterable[Span]) -> list[Span]:
    merged: list[Span] = []
    for span in sorted(spans, key=lambda span: span.x):
        if merged and span.x <= merged[-1].x + merged[-1].width:
            last = merged[-1]
            last.width = round(max(last.width, span.x + span.width - last.x), 1)
            last.count += 1
        else:
            merged.append(span)
    return merged


def _build_lanes(
    faults: Sequence[FaultEvent], get_x: Callable[[float], float]
) -> dict[str, list[Span]]:
    """Each node has a lane, and so do the stalls. With too many nodes, each action has one."""
    by_node = len({event.node for event in faults}) <= _MAX_LANES
    lanes: dict[str, dict[str, list[Span]]] = {}
    for event in faults:
        name = event.node if by_node and event.role != "machine" else event.action
        lane = lanes.setdefault(name, {"heal": [], "fault": []})
        end_x = get_x(math.inf if event.end_seconds is None else event.end_seconds)
        span = _make_span(get_x(event.begin_seconds), end_x, "fault", describe_fault(event))
        lane["fault"].append(span)
        if event.end_seconds is not None and event.role in ("server", "metadata"):
            title = f"heal window of {format_duration(event.heal_window_seconds)}"
            lane["heal"].append(
                _make_span(end_x, get_x(event.heal_deadline_seconds), "heal", title)
            )
    return {
        name: [span for spans in lane.values() for span in _merge_spans(spans)]
        for name, lane in lanes.items()
    }


def _count_faults(faults: Iterable[FaultEvent], duration: float) -> dict[str, list[Span]]:
    """Each action has a lane, which is darkest where most of its faults began."""
    counts: dict[str, Counter[int]] = defaultdict(Counter)
    for event in faults:
        if not event.skipped:
            counts[event.action][
                _get_bucket(event.begin_seconds, duration, _FAULT_BUCKET_COUNT)
            ] += 1
    width = PLOT_WIDTH / _FAULT_BUCKET_COUNT
    return {
        action: [
            Span(
                index * width,
                width,
                "fault",
                f"{count:,} of {action}",
                1,
                round(0.2 + 0.8 * count / max(buckets.values()), 2),
            )
            for index, count in sorted(buckets.items())
        ]
        for action, buckets in sorted(counts.items())
    }


def _build_findings(finding_seconds: Sequence[float], duration: float) -> list[Span]:
    counts = Counter(_get_bucket(item, duration, _FINDING_BUCKET_COUNT) for item in finding_seconds)
    width = PLOT_WIDTH / _FINDING_BUCKET_COUNT
    return [
        Span(index * width, width, "finding", format_count(count, "finding"), count)
        for index, count in sorted(counts.items())
    ]
