import io
import json
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stamphunt.archive import export_kernels
from stamphunt.archive import jsonl_events as columns
from stamphunt.archive.jsonl import check_history_file
from stamphunt.archive.jsonl_reader import MAX_LINE_BYTES, EventReader
from stamphunt.model.content import END_OF_FILE, FILE_NOT_FOUND
from stamphunt.model.errors import ConfigurationError
from tests.support.judge_histories import LAYOUT


def make_event(kind, function, process, value, file="f0", block=12):
    return {
        "type": kind,
        "f": function,
        "process": process,
        "file": file,
        "block": block,
        "value": value,
    }


def make_write(value, outcome="ok", process=1, **location):
    return [make_event(kind, "write", process, value, **location) for kind in ("invoke", outcome)]


def make_read(value, process=2, **location):
    return [
        make_event("invoke", "read", process, None, **location),
        make_event("ok", "read", process, value, **location),
    ]


def encode_events(events, **options):
    return "".join(json.dumps(event, **options) + "\n" for event in events).encode()


@pytest.fixture
def check(tmp_path):
    def check_content(content, consistency="regular"):
        path = tmp_path / "history.jsonl"
        path.write_bytes(content if isinstance(content, bytes) else encode_events(content))
        return check_history_file(path, consistency)

    return check_content


FENCE = [make_event("fence", "write", 1, 1)]
LATE_FAILURE = [make_event("fail", "write", 1, 1)]
LATE_SUCCESS = [make_event("ok", "write", 1, 1)]


@pytest.mark.parametrize(
    ("parts", "expected_kinds"),
    [
        ([make_read(0), make_write(1), make_read(1)], []),
        ([make_write(1), make_read(0)], ["lost_write"]),
        ([make_write(1), make_write(2), make_read(1), make_read(1)], ["lost_write"]),
        ([make_write(1), make_read(0, block=13), make_read(0, file="f1")], []),
        ([make_write(1, "info"), make_read(0), make_write(2), make_read(1)], []),
        ([make_write(1, "info"), FENCE, make_write(2), make_read(1)], ["late_write"]),
        ([make_write(1, "info"), FENCE, make_read(1)], []),
        (
            [make_write(1, "info")[:1], FENCE, make_write(2, process=3), make_read(1)],
            ["late_write"],
        ),
        ([make_write(1, "fail"), make_read(0)], []),
        ([make_write(1, "fail"), make_read(1)], ["refused_write_applied"]),
        ([make_write(1, "info"), make_read(1), LATE_FAILURE], ["refused_write_applied"]),
        ([make_write(1, "info"), LATE_SUCCESS, make_read(0)], ["lost_write"]),
        ([make_read(1), make_write(1), make_read(1)], ["foreign_block"]),
        ([make_write(1), make_read("1")], ["foreign_block"]),
        ([make_write("0"), make_read(0)], ["lost_write"]),
        ([make_write(2**64 + 1), make_read(1)], ["foreign_block"]),
        ([make_write(10**30), make_write(10**30 + 1), make_read(10**30)], ["lost_write"]),
        ([make_write(1, file=7), make_read(0, file="7")], []),
    ],
)
def test_histories_get_their_findings(check, parts, expected_kinds):
    result = check([event for part in parts for event in part])
    assert [finding.kind for finding in result.findings] == expected_kinds
    assert result.finding_count == len(expected_kinds)
    assert result.verdict == ("fail" if expected_kinds else "pass")


def test_consistency_decides_whether_an_unknown_write_may_disappear(check):
    events = [*make_write(1, "info"), *make_read(1), *make_read(0)]
    assert check(events, "regular").verdict == "pass"
    assert [finding.kind for finding in check(events, "linearizable").findings] == [
        "reverted_write"
    ]


def test_finding_shows_the_names_values_and_lines_of_the_file(check):
    location = {"file": "données/名前", "block": 10**17}
    events = [
        *make_write("old", process="a", **location),
        *make_write(10**25, process="b", **location),
        *make_read("old", process="c", **location),
    ]
    result = check(b"\n" + encode_events(events))
    [finding] = result.findings
    assert (finding.file, finding.block, finding.line) == ("données/名前", 10**17, 7)
    assert (finding.found_value, finding.expected_values) == ("old", [10**25])
    assert [
        (item.process, item.invoke_line, item.completion_line) for item in finding.operations
    ] == [
        ("a", 2, 3),
        ("b", 4, 5),
        ("c", 6, 7),
    ]
    assert result.operation_count == 3


STALE_HISTORY = [
    *make_write("é😀", file="é"),
    *make_write(2, file="é"),
    *make_read("é😀", file="é"),
]
CLEAN = encode_events(STALE_HISTORY, ensure_ascii=False)


@pytest.mark.parametrize(
    "content",
    [
        CLEAN.replace(b"\n", b"\r\n"),
        b"\xef\xbb\xbf" + CLEAN,
        CLEAN.rstrip(),
        CLEAN.replace(b"null", b"[12, null]"),
        CLEAN + b"\n \t\r\n\n",
        encode_events(STALE_HISTORY, sort_keys=True, separators=(" ,\t", " : ")),
        encode_events(STALE_HISTORY[:3]) + encode_events(STALE_HISTORY[3:], ensure_ascii=False),
        encode_events({"time": 1.5e9, "a": {"type": ["x", {}]}} | e for e in STALE_HISTORY),
        CLEAN.replace(b'"type": "ok"', b'"type": 5, "\\u0074ype": "\\u006fk"'),
    ],
)
def test_other_spellings_give_the_same_result(check, content):
    assert check(content) == check(CLEAN)
    assert check(content).finding_count == 1


@pytest.mark.parametrize("content", [b"", b"\n\n", encode_events(make_write(1) + make_read(1)[:1])])
def test_history_without_a_judged_read_is_inconclusive(check, content):
    assert check(content).verdict == "inconclusive"


WRITE_LINE = encode_events(make_write(1)[:1])


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (WRITE_LINE + WRITE_LINE[:-9], "line 2: invalid JSON"),
        (WRITE_LINE[:-1] + b" x", "line 1: invalid JSON"),
        (b"[1]", r"line 1: expected a JSON object, found \[1\]"),
        (b"{}", 'line 1: key "type" is missing'),
        (CLEAN.decode().encode("utf-16"), "line 1: the file is UTF-16"),
        (CLEAN.decode().encode("utf-16-le"), "line 1: the file is UTF-16"),
        (b"\n" + WRITE_LINE.replace(b"f0", b"\xe9"), "line 2: byte 0xe9 is not valid UTF-8"),
        (b"\n\n" + b" " * 2 * MAX_LINE_BYTES, "line 3: the line is longer than"),
        (
            WRITE_LINE.replace(b"{", b'{"a":' + b"[" * 99_999 + b"]" * 99_999 + b","),
            "line 1: invalid JSON",
        ),
        ([make_read(0)[1] | {"defect": "bent"}], 'key "defect" is "bent"; expected one of torn'),
        ([make_event("okay", "read", 1, 0)], 'key "type" is "okay"'),
        ([make_event("invoke", "cas", 1, 0)], 'key "f" is "cas"'),
        ([make_event("invoke", "read", True, 0)], 'key "process" is true'),
        (make_write(1, block=-1), 'key "block" is -1'),
        (make_write(1, block="12"), 'key "block" is "12"'),
        (make_write(1, block=10**18), 'key "block" is 1000000000000000000'),
        (make_write(1.0), 'key "value" is 1.0'),
        (make_write(0), 'line 1: key "value" is 0'),
        (make_read(None), 'line 2: key "value" is null'),
        (make_write(1) + make_write(1), 'line 3: key "value" is 1, which line 1 already'),
        (make_read(0)[1:], 'line 1: key "type" is "ok", but process 2 has no open read'),
        (make_write(1) + LATE_FAILURE, 'line 3: key "type" is "fail"'),
        (make_read(0)[:1] * 2, 'line 2: key "process" is 2, which already has an open'),
        (make_write(1)[:1] + make_write(2)[1:], "line 2: .* do not match .* at line 1"),
        (make_write(1)[:1] + make_read(1, process=1)[1:], "line 2: .* do not match"),
        (FENCE, 'line 1: key "value" is 1, but no write'),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_input_names_file_line_and_cause(check, content, message):
    with pytest.raises(ConfigurationError, match=message) as error:
        check(content)
    assert "history.jsonl, line" in str(error.value)


def test_large_history_is_counted_exactly_across_chunks(check):
    count = 12_000
    locations = [{"file": f"file {index % 97}", "block": index} for index in range(count)]
    events = [e for location in locations for e in make_write("a", **location)[:1]]
    events += [e for location in locations for e in make_write("a", **location)[1:]]
    events += [e for location in locations for e in make_read(0, **location)]
    result = check(events)
    assert (result.finding_count, len(result.findings)) == (count, 10_000)
    assert result.findings[-1].line == 2 * count + 20_000
    assert result.findings[-1].block == 9_999


TOKENS = st.integers() | st.integers(-(10**20), 10**20) | st.text()
JSON_VALUES = st.recursive(
    st.none() | st.booleans() | st.floats(allow_nan=False, allow_infinity=False) | TOKENS,
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(st.text(), inner, max_size=3),
    max_leaves=8,
)


@settings(max_examples=300)
@given(process=TOKENS, value=TOKENS, extra=JSON_VALUES)
def test_tokens_equal_the_json_values(process, value, extra):
    event = {"extra": extra} | make_event("ok", "read", process, value)
    content = encode_events([event]) + encode_events([event], ensure_ascii=False)
    reader = EventReader(io.BytesIO(content), "history")
    first, second = next(reader.read_events()).tolist()
    assert first[: columns.LINE] == second[: columns.LINE]
    assert reader.tokens.get_value(first[columns.PROCESS]) == process
    assert reader.tokens.get_value(first[columns.VALUE]) == value
    assert (first[columns.PROCESS] == first[columns.VALUE]) == (process == value)


@pytest.mark.parametrize(
    ("content", "kind"), [(END_OF_FILE, "wrong_size"), (FILE_NOT_FOUND, "missing_file")]
)
def test_exported_file_defect_keeps_its_kind(check, content, kind):
    events = np.array([[5, 7, 12, columns.NULL], [6, 7, 12, content]])  # a read's invoke and ok
    output = np.empty(2 * export_kernels.MAX_LINE_BYTES, np.uint8)
    size = export_kernels.format_events(events, export_kernels.create_texts(LAYOUT), output)
    assert [finding.kind for finding in check(output[:size].tobytes()).findings] == [kind]


def test_nemesis_events_are_skipped_but_count_as_lines(check):
    nemesis = [
        {"type": "info", "f": "start-partition", "process": "nemesis", "value": value}
        for value in (None, ["isolated", {"n1": ["n2"]}])
    ]
    result = check([*make_write(1), *nemesis, *make_read(0)])
    assert (result.operation_count, [finding.line for finding in result.findings]) == (2, [6])


@pytest.mark.parametrize(
    ("content", "exit_code", "text"),
    [(CLEAN, 1, b"at line 6"), (b"\n{", 2, b"standard input, line 2: invalid JSON")],
    ids=["valid", "invalid"],
)
def test_command_reads_standard_input(content, exit_code, text):
    command = [sys.executable, "-m", "stamphunt", "check", "-"]
    result = subprocess.run(command, input=content, capture_output=True, check=False)
    assert result.returncode == exit_code
    assert text in result.stdout + result.stderr
