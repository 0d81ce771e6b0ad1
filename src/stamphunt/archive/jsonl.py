"""Judges a history in JSON Lines with the judge of a run."""

import bisect
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from stamphunt.archive import jsonl_converter as converter
from stamphunt.archive import jsonl_events as columns
from stamphunt.archive.jsonl_converter import Problem
from stamphunt.archive.jsonl_reader import EventReader, format_value
from stamphunt.archive.pair_map import create_map, reserve_entries
from stamphunt.archive.pipeline import map_in_thread
from stamphunt.findings.pair_set import PairSet
from stamphunt.findings.sample import MAX_DETAILED_FINDINGS
from stamphunt.findings.violations import list_violation_pairs, summarize_violation
from stamphunt.judge.judge import Judge
from stamphunt.judge.results import Violation
from stamphunt.model.arrays import Int64Array, RecordArray
from stamphunt.model.check_result import CheckResult, HistoryFinding, HistoryOperation, HistoryValue
from stamphunt.model.content import SECTOR_SIZE, SEQUENCE_MASK
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.findings import FindingKind
from stamphunt.model.layout import Layout
from stamphunt.model.records import RECORD_DTYPE
from stamphunt.model.scenario import Consistency
from stamphunt.model.verdict import Outcome

_LAYOUT = Layout(
    run_id=0,
    block_size=SECTOR_SIZE,
    file_count=1,
    file_blocks=1 << 32,
    prefill_blocks=0,
    region_blocks=1 << 14,
    shard_count=1,
)
_MAX_LISTED_WRITES = 8
_OUTCOME_NAMES: dict[int, Any] = dict(enumerate(columns.TYPE_NAMES)) | {columns.INVOKE: "open"}

_PROBLEM_MESSAGES = {
    Problem.ALREADY_OPEN: (
        'key "process" is {process}, which already has an open operation on {block}, '
        "invoked at line {line}"
    ),
    Problem.DUPLICATE_VALUE: (
        'key "value" is {value}, which line {line} already writes to {block}; '
        "the values of a block's writes must be unique"
    ),
    Problem.ZERO_VALUE: 'key "value" is 0, which means never-written content; write another value',
    Problem.NOT_INVOKED: (
        'key "type" is "{type}", but process {process} has no open {f} on {block} to complete'
    ),
    Problem.OTHER_OPERATION: (
        'keys "f" and "value" are "{f}" and {value}, which do not match the operation that '
        "process {process} invoked on {block} at line {line}"
    ),
    Problem.UNKNOWN_FENCE: 'key "value" is {value}, but no write of it to {block} comes earlier',
}


def check_history_file(path: Path, consistency: Consistency = "regular") -> CheckResult:
    """Raises ConfigurationError for an invalid file."""
    try:
        with path.open("rb") as stream:
            return check_history_stream(stream, str(path), consistency)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error


def check_history_stream(stream: BinaryIO, name: str, consistency: Consistency) -> CheckResult:
    """This thread decodes `stream`, a second one pairs the events, and a third one judges."""
    reader = EventReader(stream, name)
    checker = _HistoryChecker(reader, consistency)
    batches = map_in_thread(checker.convert_events, reader.read_events())
    for _ in map_in_thread(lambda batch: checker.judge_records(*batch), batches):
        pass
    return checker.get_result()


class _HistoryChecker:
    def __init__(self, reader: EventReader, consistency: Consistency) -> None:
        self._reader = reader
        self._consistency = consistency
        self._judge = Judge(_LAYOUT, consistency, None)
        self._blocks = create_map()
        self._maps = [create_map(), create_map()]  # open operations, and value rows
        self._values = np.empty((0, converter.VALUE_COLUMN_COUNT), np.int64)
        self._cursor = np.zeros(converter.CURSOR_SIZE, np.int64)
        self._operation_count = 0
        self._keys: dict[FindingKind, PairSet] = defaultdict(PairSet)
        self._counts: Counter[FindingKind] = Counter()
        self._details: list[tuple[Violation, list[int]]] = []  # with the event of the violation

    def convert_events(self, events: Int64Array) -> tuple[Int64Array, RecordArray, Int64Array]:
        """It shares no state with `judge_records`, which runs meanwhile."""
        self._blocks = reserve_entries(self._blocks, len(events))
        addresses = np.empty(len(events), np.int64)
        converter.assign_addresses(events, self._blocks, addresses)
        self._maps = [reserve_entries(table, len(events)) for table in self._maps]
        value_count = self._cursor[converter.VALUE_COUNT]
        if value_count + len(events) > len(self._values):
            values = np.empty((4 * (value_count + len(events)), self._values.shape[1]), np.int64)
            values[:value_count] = self._values[:value_count]
            self._values = values
        records = np.empty(2 * len(events), RECORD_DTYPE)
        sources = np.empty(len(records), np.int64)
        open_operations, value_rows = self._maps
        count = converter.convert_events(
            events,
            addresses,
            open_operations,
            value_rows,
            self._values,
            self._cursor,
            records,
            sources,
        )
        if self._cursor[converter.PROBLEM]:
            raise self._create_error(events[self._cursor[converter.PROBLEM_EVENT]].tolist())
        self._operation_count += int(np.count_nonzero(events[:, columns.TYPE] == columns.INVOKE))
        return events, records[:count], sources

    def judge_records(self, events: Int64Array, records: RecordArray, sources: Int64Array) -> None:
        """`sources` has the index of each record's event."""
        start = self._judge.position
        by_kind: dict[FindingKind, list[Violation]] = defaultdict(list)
        for violation in self._judge.apply(records):
            if not isinstance(violation, Violation):
                continue  # a file has no heal window, after which content must stop changing
            if violation.content < 0:
                defect = events[sources[violation.position - start], columns.DEFECT]
                violation.kind = columns.get_defect_kind(defect)
            by_kind[violation.kind].append(violation)
        for kind, violations in by_kind.items():
            indexes = np.flatnonzero(self._keys[kind].add(*list_violation_pairs(violations)))
            self._counts[kind] += len(indexes)
            for index in indexes[: MAX_DETAILED_FINDINGS - len(self._details)].tolist():
                event = events[sources[violations[index].position - start]]
                self._details.append((violations[index], event.tolist()))

    def get_result(self) -> CheckResult:
        assert not self._judge.history_lost, "the records of one writer are numbered without gaps"
        read_count = self._judge.counts.reads_judged
        verdict: Outcome
        if self._counts.total():
            verdict = "fail"
            reasons = [f"{count:,} {kind}" for kind, count in self._counts.most_common()]
        elif read_count:
            verdict, reasons = "pass", [f"all {read_count:,} judged reads returned legal values"]
        elif self._operation_count:
            verdict, reasons = "inconclusive", ['no read has an "ok" event, so nothing was judged']
        else:
            verdict, reasons = "inconclusive", ["the history has no operations"]
        self._details.sort(key=lambda detail: detail[0].position)
        return CheckResult(
            verdict=verdict,
            reasons=reasons,
            consistency=self._consistency,
            finding_count=self._counts.total(),
            operation_count=self._operation_count,
            findings=[self._build_finding(*detail) for detail in self._details],
        )

    def _create_error(self, event: list[int]) -> ConfigurationError:
        def format_column(column: int) -> str:
            token = event[column]
            return format_value(
                self._reader.tokens.get_value(token) if token != columns.NULL else None
            )

        message = _PROBLEM_MESSAGES[Problem(self._cursor[converter.PROBLEM])].format(
            type=columns.TYPE_NAMES[event[columns.TYPE]],
            f="write" if event[columns.FUNCTION] == columns.WRITE else "read",
            process=format_column(columns.PROCESS),
            value=format_column(columns.VALUE),
            block=f"block {event[columns.BLOCK]} of file {format_column(columns.FILE)}",
            line=self._cursor[converter.OTHER_LINE],
        )
        return self._reader.create_error(event[columns.LINE], message)

    def _find_value_row(self, stamp: int) -> list[int]:
        lines = self._values[: self._cursor[converter.VALUE_COUNT], converter.INVOKE_LINE]
        row: list[int] = self._values[bisect.bisect_left(lines, stamp & SEQUENCE_MASK)].tolist()
        return row

    def _get_stamp_value(self, stamp: int) -> HistoryValue:
        return (
            self._reader.tokens.get_value(self._find_value_row(stamp)[converter.TOKEN])
            if stamp
            else 0
        )

    def _build_finding(self, violation: Violation, event: list[int]) -> HistoryFinding:
        get_value = self._reader.tokens.get_value
        content, line = violation.content, event[columns.LINE]
        found = get_value(event[columns.VALUE]) if content < 0 else self._get_stamp_value(content)
        stamps = {content, violation.witness, *violation.expected[:_MAX_LISTED_WRITES]}
        operations = [
            HistoryOperation(
                f="write",
                process=get_value(row[converter.WRITER_PROCESS]),
                value=get_value(row[converter.TOKEN]),
                outcome=_OUTCOME_NAMES[row[converter.OUTCOME]],
                invoke_line=row[converter.INVOKE_LINE],
                completion_line=row[converter.COMPLETION_LINE] or None,
                fence_line=row[converter.FENCE_LINE] or None,
            )
            for row in (self._find_value_row(stamp) for stamp in stamps if stamp > 0)
            if row[converter.OUTCOME] != converter.NEVER_WRITTEN
        ]
        if violation.reader:
            operations.append(
                HistoryOperation(
                    f="read",
                    process=get_value(event[columns.PROCESS]),
                    value=found,
                    outcome="ok",
                    invoke_line=violation.reader & SEQUENCE_MASK,
                    completion_line=line,
                )
            )
        witness = None
        if violation.witness:
            witness = f"the write of {format_value(self._get_stamp_value(violation.witness))}"
        return HistoryFinding(
            kind=violation.kind,
            file=get_value(event[columns.FILE]),
            block=event[columns.BLOCK],
            line=line,
            found_value=found,
            expected_values=list(map(self._get_stamp_value, violation.expected)),
            summary=summarize_violation(violation, format_value(found), witness),
            operations=sorted(operations, key=lambda item: item.invoke_line),
        )
