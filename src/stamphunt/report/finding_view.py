"""What the report draws for one finding: its operations, sector maps and hex diff."""

import itertools
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import numpy as np

from stamphunt.model.arrays import ByteArray
from stamphunt.model.content import SECTOR_SIZE, make_stamp
from stamphunt.model.fault_event import WallClockAnchor
from stamphunt.model.findings import Finding, Operation, SectorRun, Stamp
from stamphunt.model.layout import Layout
from stamphunt.report import finding_text as text
from stamphunt.report.wall_clock import convert_to_run_seconds, format_run_clock
from stamphunt.stamp.blocks import generate_block

DIAGRAM_WIDTH = 640

_MAX_OPERATIONS = 14
_MAX_CELLS = 128
_MAX_CANDIDATES = 16
_ROW_BYTES = 16
_MAX_DIFF_REGIONS = 3
_REGION_ROWS = 3
_SECTOR_STYLES = ("expected", "zeros", "other", "misdirected", "foreign", "corrupt")  # worst last
_HEADER_NOTES = {0: "magic, file, run ID", _ROW_BYTES: "offset, stamp"}


@dataclass(frozen=True)
class OperationBar:
    label: str
    interval: str  # of log positions
    time: str  # of the call on the run's clock, if it was measured
    style: str
    note: str
    begin_x: float
    end_x: float
    possible_end_x: float | None  # until when an unknown or open write may land
    is_fenced: bool


@dataclass(frozen=True)
class SectorMap:
    label: str
    state: str
    cells: list[tuple[str, int]]  # style, cell count
    description: str


@dataclass(frozen=True)
class HexRow:
    offset: int
    follows_gap: bool
    expected: list[tuple[bool, str]]  # whether the bytes differ, and their hex digits
    found: list[tuple[bool, str]]
    note: str


@dataclass(frozen=True)
class HexDiff:
    stamp: str
    wrong_byte_count: int
    first_byte: int
    last_byte: int
    rows: list[HexRow]


@dataclass(frozen=True)
class FindingView:
    finding: Finding
    bars: list[OperationBar]
    position_x: float
    cell_count: int
    sector_maps: list[SectorMap]
    diff: HexDiff | None


def build_finding_view(
    layout: Layout, finding: Finding, anchors: Sequence[WallClockAnchor] = ()
) -> FindingView:
    operations = text.select_operations(finding, _MAX_OPERATIONS)
    positions = {finding.position}
    for operation in operations:
        ends = (operation.begin, operation.end, operation.fence)
        positions.update(position for position in ends if position is not None)
    # Only the order of journal positions has a meaning, so they are spaced evenly.
    step = DIAGRAM_WIDTH / len(positions)
    xs = {
        position: round(step * (rank + 0.5), 1) for rank, position in enumerate(sorted(positions))
    }
    sector_count = layout.block_size // SECTOR_SIZE
    return FindingView(
        finding=finding,
        bars=[_build_bar(finding, operation, xs, anchors) for operation in operations],
        position_x=xs[finding.position],
        cell_count=min(sector_count, _MAX_CELLS),
        sector_maps=_build_sector_maps(finding, sector_count),
        diff=_build_script_diff(finding) if finding.script else _build_diff(layout, finding),
    )


def _build_bar(
    finding: Finding, operation: Operation, xs: dict[int, float], anchors: Sequence[WallClockAnchor]
) -> OperationBar:
    style: str = "read" if operation.type == "read" else operation.outcome
    note, possible_end_x = "", None
    if finding.is_violating_read(operation):
        style, note = "violation", "violation"
    elif operation in text.list_ordering_reads(finding):
        note = "sets the order"
    elif operation.type == "write":
        stamp = text.get_stamp(operation)
        if stamp in finding.expected_stamps:
            note = "expected"
        elif any(r.state == "valid" and text.get_stamp(r) == stamp for r in finding.found_stamps):
            note = "found"
        if operation.outcome in ("unknown", "open"):
            possible_end_x = DIAGRAM_WIDTH if operation.fence is None else xs[operation.fence]
    time = ""
    if anchors and operation.timing:
        seconds = convert_to_run_seconds(anchors, operation.timing.issued_unix_seconds)
        time = format_run_clock(seconds)
    return OperationBar(
        time=time,
        label=text.describe_operation(operation),
        interval=text.format_interval(operation),
        style=style,
        note=note,
        begin_x=xs[operation.begin],
        end_x=xs[operation.begin if operation.end is None else operation.end],
        possible_end_x=possible_end_x,
        is_fenced=operation.fence is not None,
    )


def _build_sector_maps(finding: Finding, sector_count: int) -> list[SectorMap]:
    expected = set(finding.expected_stamps)
    rows = [
        (item.server, str(item.state), item.found_stamps, item.error) for item in finding.replicas
    ]
    if finding.source != "audit" or not rows:
        rows.insert(0, ("returned" if rows else "found", "wrong", finding.found_stamps, ""))
    return [
        SectorMap(
            label,
            state,
            _build_cells(runs, expected, sector_count, state == "overwritten") if runs else [],
            ": ".join(filter(None, [text.describe_sector_runs(runs), error])),
        )
        for label, state, runs, error in rows
    ]


def _build_cells(
    runs: Sequence[SectorRun], expected: Collection[Stamp], sector_count: int, is_newer: bool
) -> list[tuple[str, int]]:
    """A cell that stands for several sectors shows the worst of them."""
    cell_sectors = max(1, sector_count // _MAX_CELLS)
    severities = [0] * (sector_count // cell_sectors)
    for run in runs:
        style: str = "other" if run.state == "valid" else run.state
        if run.state in ("valid", "zeros") and text.get_stamp(run) in expected:
            style = "expected"
        last_sector = min(run.first_sector + run.sector_count, sector_count) - 1
        for cell in range(run.first_sector // cell_sectors, last_sector // cell_sectors + 1):
            severities[cell] = max(severities[cell], _SECTOR_STYLES.index(style))
    styles = (_SECTOR_STYLES[severity] for severity in severities)
    return [
        ("newer" if is_newer and style == "other" else style, len(list(cells)))
        for style, cells in itertools.groupby(styles)
    ]


def _build_diff(layout: Layout, finding: Finding) -> HexDiff | None:
    """Compare the found bytes with the most similar expected content that differs from them."""
    if len(finding.found_bytes) != layout.block_size:
        return None
    found = np.frombuffer(finding.found_bytes, np.uint8)
    seen = set(map(text.get_stamp, finding.found_stamps))
    candidates = []
    for stamp in sorted(finding.expected_stamps, key=lambda item: item not in seen)[
        :_MAX_CANDIDATES
    ]:
        data = generate_block(layout, finding.address, make_stamp(stamp.writer, stamp.sequence))
        block = np.frombuffer(data, np.uint8)
        if count := int(np.count_nonzero(block != found)):
            candidates.append((count, stamp, block))
    if not candidates:
        return None
    _, stamp, expected = min(candidates, key=lambda candidate: candidate[0])
    return _compare_bytes(stamp, expected, found, 0)


def _build_script_diff(finding: Finding) -> HexDiff | None:
    """Offsets count from the start of the file."""
    assert finding.script is not None
    parts = finding.script.expected_bytes, finding.found_bytes
    expected, found = (np.frombuffer(part[: min(map(len, parts))], np.uint8) for part in parts)
    if np.array_equal(expected, found):
        return None
    return _compare_bytes(finding.expected_stamps[-1], expected, found, finding.script.offset)


def _compare_bytes(stamp: Stamp, expected: ByteArray, found: ByteArray, offset: int) -> HexDiff:
    differs = expected != found
    return HexDiff(
        stamp=text.format_stamp(stamp),
        wrong_byte_count=int(np.count_nonzero(differs)),
        first_byte=offset + int(differs.argmax()),
        last_byte=offset + len(differs) - 1 - int(differs[::-1].argmax()),
        rows=_build_hex_rows(expected, found, offset),
    )


def _build_hex_rows(expected: ByteArray, found: ByteArray, first_offset: int) -> list[HexRow]:
    """Show the start of the first few damaged regions, each after one intact row."""
    wrong_rows = np.unique(np.flatnonzero(expected != found) // _ROW_BYTES)
    starts = wrong_rows[np.diff(wrong_rows, prepend=-_REGION_ROWS - 1) > _REGION_ROWS]
    indexes = sorted(
        {
            index
            for start in starts[:_MAX_DIFF_REGIONS].tolist()
            for index in range(max(0, start - 1), start + _REGION_ROWS)
            if index * _ROW_BYTES < len(found)
        }
    )
    rows = []
    for index in indexes:
        offset = index * _ROW_BYTES
        left, right = (bytes(block[offset : offset + _ROW_BYTES]) for block in (expected, found))
        rows.append(
            HexRow(
                offset=first_offset + offset,
                follows_gap=index != indexes[0] and index - 1 not in indexes,
                expected=_split_hex(left, right),
                found=_split_hex(right, left),
                note=_HEADER_NOTES.get((first_offset + offset) % SECTOR_SIZE, ""),
            )
        )
    return rows


def _split_hex(shown: bytes, other: bytes) -> list[tuple[bool, str]]:
    groups = itertools.groupby(zip(shown, other, strict=True), lambda pair: pair[0] != pair[1])
    return [(differs, bytes(pair[0] for pair in pairs).hex(" ")) for differs, pairs in groups]
