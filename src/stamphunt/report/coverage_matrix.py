"""Fault coverage as a matrix: a row for each previous action, a column for each next action."""

from dataclasses import dataclass

from stamphunt.model.fault_coverage import FaultCoverage, TransitionCount


@dataclass(frozen=True)
class MatrixCell:
    covered_count: int
    gaps: list[str]  # the combinations of victim and timing that never took effect


@dataclass(frozen=True)
class CoverageMatrix:
    actions: list[str]
    rows: dict[str, dict[str, MatrixCell]]  # a pair that cannot be generated has no cell


def build_coverage_matrix(coverage: FaultCoverage) -> CoverageMatrix:
    pairs: dict[tuple[str, str], list[TransitionCount]] = {}
    for item in coverage.transitions:
        pairs.setdefault((item.previous_action, item.step.action), []).append(item)
    rows: dict[str, dict[str, MatrixCell]] = {}
    for (previous_action, action), items in sorted(pairs.items()):
        gaps = [f"{item.step.relation} {item.step.timing}" for item in items if not item.count]
        rows.setdefault(previous_action, {})[action] = MatrixCell(len(items) - len(gaps), gaps)
    return CoverageMatrix(sorted({action for _, action in pairs}), rows)
