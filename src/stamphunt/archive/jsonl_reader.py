"""Reads a JSON Lines history as arrays of events, and says what is wrong with an invalid line."""

import codecs
import json
from collections.abc import Iterator
from pathlib import Path
from typing import NoReturn

import numpy as np

from stamphunt.archive import jsonl_parser as parser
from stamphunt.archive.pair_map import create_map, reserve_entries
from stamphunt.archive.pipeline import map_in_thread
from stamphunt.model.arrays import Int64Array
from stamphunt.model.check_result import HistoryValue
from stamphunt.model.errors import ConfigurationError

MAX_LINE_BYTES = 1 << 20
_MIN_EVENT_BYTES = 32
_MIN_MEMBER_BYTES = 8
_UTF16_MARKS = codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE
_MAX_SHOWN_CHARACTERS = 80
_MAX_INTEGER_DIGITS = 4000  # Python refuses to convert much longer ones


def format_value(value: object) -> str:
    text = json.dumps(value, ensure_ascii=False).encode(errors="backslashreplace").decode()
    return text if len(text) <= _MAX_SHOWN_CHARACTERS else text[:_MAX_SHOWN_CHARACTERS] + "..."


def _reject_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a JSON value")


def _describe_invalid_line(line: bytes) -> str:
    if len(line) >= MAX_LINE_BYTES:
        return f"the line is longer than {MAX_LINE_BYTES} bytes"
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


def _find_parsable_end(chunk: bytes) -> int:
    """Return the offset of the first line that is oversized or not UTF-8, or else the length."""
    if len(chunk) > MAX_LINE_BYTES and b"\n" not in chunk[:MAX_LINE_BYTES]:
        return 0
    try:
        if not chunk.isascii():
            chunk.decode()
    except UnicodeDecodeError as error:
        return chunk.rfind(b"\n", 0, error.start) + 1
    return len(chunk)


class EventReader:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._line = 1  # the next one to parse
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
        """Yield arrays with one row per event. Raises ConfigurationError at an invalid line.

        While the caller works on one array, another thread parses the next chunks.
        """
        for events, error in map_in_thread(self._parse_chunk, self._read_chunks()):
            yield events
            if error:
                raise error

    def _parse_chunk(self, chunk: bytes) -> tuple[Int64Array, ConfigurationError | None]:
        """Return the events before the first invalid line, and that line's error."""
        end = _find_parsable_end(chunk)
        buffer = np.frombuffer(bytearray().join((chunk[:end], parser.PADDING)), np.uint8)
        rows, first_line = self._reserve_memory(len(buffer)), self._line
        count, self._line, is_invalid = parser.parse_lines(
            buffer, first_line, rows, self._texts, self._heap
        )
        if not is_invalid and end == len(chunk):
            return rows[:count], None
        text = chunk.split(b"\n")[self._line - first_line]
        return rows[:count], self.create_error(self._line, _describe_invalid_line(text))

    def _read_chunks(self) -> Iterator[bytes]:
        """Yield whole lines, each with its newline. An oversized line is cut and yielded alone."""
        try:
            with self._path.open("rb") as stream:
                if (start := stream.peek(2)[:2]) in _UTF16_MARKS or b"\0" in start:
                    raise self.create_error(1, "the file is UTF-16 or binary; save it as UTF-8")
                while chunk := stream.read(MAX_LINE_BYTES):
                    start_of_last = chunk.rfind(b"\n") + 1
                    last = chunk[start_of_last:] + stream.readline(MAX_LINE_BYTES + 1)
                    if len(last) > MAX_LINE_BYTES:
                        yield chunk[:start_of_last]
                        yield last[: MAX_LINE_BYTES + 1]
                        return
                    ending = b"" if last.endswith(b"\n") else b"\n"
                    yield b"".join((memoryview(chunk)[:start_of_last], last, ending))
        except OSError as error:
            raise ConfigurationError(f"cannot read {self._path}: {error.strerror}") from error

    def _reserve_memory(self, byte_count: int) -> Int64Array:
        """Make room for the texts of a chunk, and return an array with room for its events."""
        self._texts = reserve_entries(self._texts, byte_count // _MIN_MEMBER_BYTES)
        heap_size = int(self._texts[-1, 1])
        if heap_size + byte_count > len(self._heap):
            heap = np.empty(2 * (heap_size + byte_count), np.uint8)
            heap[:heap_size] = self._heap[:heap_size]
            self._heap = heap
        return np.empty((byte_count // _MIN_EVENT_BYTES + 1, parser.COLUMN_COUNT), np.int64)
