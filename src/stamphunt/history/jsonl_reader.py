"""Reads a JSON Lines history as arrays of events, and says what is wrong with an invalid line."""

import codecs
import json
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NoReturn

import numpy as np

from stamphunt.history import jsonl_parser as parser
from stamphunt.history.pair_map import create_map, reserve_entries
from stamphunt.model.arrays import Int64Array
from stamphunt.model.check_result import HistoryValue
from stamphunt.model.errors import ConfigurationError

MAX_LINE_BYTES = 1 << 20
_MIN_EVENT_BYTES = 32
_MAX_SHOWN_CHARACTERS = 80
_MAX_INTEGER_DIGITS = 4000  # Python refuses to convert much longer ones


def format_value(value: object) -> str:
    text = json.dumps(value, ensure_ascii=False).encode(errors="backslashreplace").decode()
    return text if len(text) <= _MAX_SHOWN_CHARACTERS else text[:_MAX_SHOWN_CHARACTERS] + "..."


def _reject_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a JSON value")


def _describe_invalid_line(line: bytes) -> str:
    try:
        text = line.decode("utf-8-sig").rstrip("\r")
        event = json.loads(text, parse_constant=_reject_constant)
    except UnicodeDecodeError as error:
        return f"byte {line[error.start]:#04x} is not valid UTF-8; save the file as UTF-8"
    except json.JSONDecodeError as error:
        return (
            f"invalid JSON at column {error.colno} ({error.msg}) in {format_value(text)}; "
            "each line must be one JSON object"
        )
    except (ValueError, RecursionError) as error:
        return f"invalid JSON: {error}"
    if not isinstance(event, dict):
        return f"expected a JSON object, found {format_value(event)}"
    kind, function, block = event.get("type"), event.get("f"), event.get("block")
    is_fence = kind == "fence"
    needs_value = is_fence or kind == ("ok" if function == "read" else "invoke")

    def is_token(key: str, is_required: bool = True) -> bool:
        return type(event.get(key)) in (int, str) or not (is_required or event.get(key) is not None)

    token = "an integer or a string"
    rules = [
        ("type", kind in parser.TYPE_NAMES, "one of " + ", ".join(parser.TYPE_NAMES)),
        ("f", not is_fence or function in ("write", None), "write in a fence"),
        ("f", is_fence or function in ("read", "write"), "read or write"),
        ("process", is_token("process", not is_fence), token),
        ("file", is_token("file"), "a string or an integer"),
        (
            "block",
            type(block) is int and 0 <= block <= parser.MAX_BLOCK,
            f"an integer from 0 to {parser.MAX_BLOCK}",
        ),
        (
            "value",
            is_token("value", needs_value) or (function == "read" and not needs_value),
            token + (" (0 for never-written content)" if function == "read" else ""),
        ),
    ]
    for key, is_valid, expected in rules:
        if not is_valid:
            found = f"is {format_value(event[key])}" if key in event else "is missing"
            return f'key "{key}" {found}; expected {expected}'
    return f"a value is nested deeper than {parser.MAX_DEPTH} levels"


class EventReader:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._texts = create_map()
        self._heap = np.empty(0, np.uint8)

    def create_error(self, line: int, problem: str) -> ConfigurationError:
        return ConfigurationError(f"{self._path}, line {line}: {problem}")

    def get_value(self, token: int) -> HistoryValue:
        if not token & 1:
            return token >> 1
        length = 64
        while parser.TERMINATOR not in (data := self._heap[token >> 1 :][:length].tobytes()):
            length *= 16
        text = data[: data.index(parser.TERMINATOR)].decode(errors="backslashreplace")
        if text.startswith('"'):
            return text[1:]
        return int(text) if len(text) <= _MAX_INTEGER_DIGITS else text

    def read_events(self) -> Iterator[Int64Array]:
        """Yield arrays with one row per event. Raises ConfigurationError at an invalid line."""
        try:
            with self._path.open("rb") as stream:
                yield from self._parse_stream(stream)
        except OSError as error:
            raise ConfigurationError(f"cannot read {self._path}: {error.strerror}") from error

    def _parse_stream(self, stream: BinaryIO) -> Iterator[Int64Array]:
        line, remainder = 1, b""
        data = stream.read(MAX_LINE_BYTES)
        if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) or b"\0" in data[:2]:
            raise self.create_error(1, "the file is UTF-16 or binary; save it as UTF-8")
        while data:
            if len(remainder) + (data.find(b"\n") + 1 or len(data)) > MAX_LINE_BYTES:
                raise self.create_error(line, f"the line is longer than {MAX_LINE_BYTES} bytes")
            end = data.rfind(b"\n") + 1
            if end:
                buffer = bytearray().join((remainder, memoryview(data)[:end], parser.PADDING))
                line_count = data.count(b"\n")
                events, invalid_line = self._parse_buffer(buffer, line, line_count)
                yield events
                if invalid_line:
                    text = (remainder + data).split(b"\n")[invalid_line - line]
                    raise self.create_error(invalid_line, _describe_invalid_line(text))
                line, remainder = line + line_count, b""
            remainder += data[end:]
            data = stream.read(MAX_LINE_BYTES) or (b"\n" if remainder else b"")

    def _parse_buffer(
        self, buffer: bytearray, line: int, line_count: int
    ) -> tuple[Int64Array, int]:
        undecodable_line = 0
        if not buffer.isascii():
            try:
                buffer.decode()
            except UnicodeDecodeError as error:
                undecodable_line = line + buffer.count(b"\n", 0, error.start)
                buffer[buffer.rfind(b"\n", 0, error.start) + 1 :] = parser.PADDING
        # Repeated keys can make more texts than four per line, but a member has at least 8 bytes.
        self._texts = reserve_entries(self._texts, len(buffer) // 8)
        heap_size = int(self._texts[-1, 1])
        if heap_size + len(buffer) > len(self._heap):
            heap = np.empty(2 * (heap_size + len(buffer)), np.uint8)
            heap[:heap_size] = self._heap[:heap_size]
            self._heap = heap
        row_count = min(line_count, len(buffer) // _MIN_EVENT_BYTES) + 1
        events = np.empty((row_count, parser.COLUMN_COUNT), np.int64)
        count, invalid_line = parser.parse_lines(
            np.frombuffer(buffer, np.uint8), line, events, self._texts, self._heap
        )
        return events[:count], invalid_line or undecodable_line
