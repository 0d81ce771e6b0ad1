"""Reads a TOML file into a msgspec Struct, with errors that name the file, key and value."""

import contextlib
import difflib
import functools
import json
import math
import re
import tomllib
from collections.abc import Iterable, Iterator
from enum import Enum
from pathlib import Path
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, TypeVar, Union, get_args, get_origin

import msgspec
from msgspec import Meta, Struct, structs

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.units import parse_duration, parse_size

T = TypeVar("T")

MAX_FILE_SIZE = 64 << 20  # the replay.toml of a long run has a table per fault
_MAX_INTEGER = (1 << 63) - 1
_MAX_SHOWN_LENGTH = 120
_MAX_KEY_PARTS = 100  # tomllib needs quadratic time and memory for a dotted key
_KEY_PART = r"""[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+"""
_OVERSIZED_KEY = re.compile(rf"(?m)(?:^|[\[{{,])(?:{_KEY_PART}\.){{{_MAX_KEY_PARTS}}}")
_UNIT_PARSERS = {"size": parse_size, "duration": parse_duration}


class InvalidValueError(ConfigurationError):
    def __init__(self, key: str, value: object, problem: str) -> None:
        super().__init__(f"{key} = {format_value(value)}: {problem}" if key else problem)
        self.problem = problem


def load_toml(path: Path, struct_type: type[T]) -> T:
    with prefix_errors(path):
        return convert_table(read_toml(path), struct_type)


@contextlib.contextmanager
def prefix_errors(source: object) -> Iterator[None]:
    try:
        yield
    except ConfigurationError as error:
        raise ConfigurationError(f"{source}: {error}") from error


def reject_pipes(*paths: Path | None) -> None:
    """For files that are read several times. A drained pipe would be valid, empty TOML."""
    for path in paths:
        with contextlib.suppress(OSError):  # `read_toml` reports it
            if path and (path.is_fifo() or path.is_socket()):
                raise ConfigurationError(
                    f"{path} is a pipe, but this command reads it several times; name a file"
                )


def read_toml(path: Path) -> dict[str, Any]:
    """Errors do not name `path`: call this inside `prefix_errors`."""
    try:
        with path.open("rb") as stream:
            data = stream.read(MAX_FILE_SIZE + 1)
    except OSError as error:
        raise ConfigurationError(f"cannot read the file: {error.strerror}") from error
    if len(data) > MAX_FILE_SIZE:
        raise ConfigurationError(f"the file is larger than the limit of {MAX_FILE_SIZE} bytes")
    try:
        text = data.decode("utf-8-sig")
        if key := _OVERSIZED_KEY.search(text):
            line = text.count("\n", 0, key.start()) + 1
            raise ValueError(f"line {line} has a key of more than {_MAX_KEY_PARTS} parts")
        return tomllib.loads(text + "\n")  # so that errors have a line
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise ConfigurationError(
            f"line {line} has the byte 0x{error.object[error.start]:02x}; save the file as UTF-8"
        ) from error
    except (ValueError, RecursionError) as error:
        raise ConfigurationError(f"invalid TOML: {error}") from error


def convert_table(
    table: object, struct_type: type[T], key: str = "", other_keys: Iterable[str] = ()
) -> T:
    """Validate `table`, which is at `key` of its file, and resolve sizes and durations.

    `other_keys` are valid keys that the caller has removed. They are only used as suggestions.
    """
    if other_keys and isinstance(table, dict) and issubclass(struct_type, Struct):
        _check_keys(table, [*other_keys, *_get_fields(struct_type)], f"{key}.")
    result: T = _convert_value(table, struct_type, key)
    return result


def convert_argument(option: str, text: str, annotation: Any) -> Any:
    """Convert a command-line value as if it were in a file, but needed no quotes."""
    value: object = text
    with contextlib.suppress(ValueError):
        value = float(text)
        value = int(text)
    return _convert_value(value, annotation, option)


def format_value(value: object) -> str:
    try:
        text = json.dumps(value, ensure_ascii=False, default=str)
    except (ValueError, RecursionError):
        return "..."
    return text if len(text) <= _MAX_SHOWN_LENGTH else text[:_MAX_SHOWN_LENGTH] + "..."


def suggest_name(name: object, choices: Iterable[object]) -> str:
    names = [str(choice) for choice in choices]
    if nearest := difflib.get_close_matches(str(name)[:_MAX_SHOWN_LENGTH].lower(), names, n=1):
        return f"did you mean {nearest[0]!r}?"
    return f"expected one of: {', '.join(names)}" if names else "none is expected"


def _convert_value(value: Any, annotation: Any, key: str) -> Any:
    if get_origin(annotation) in (Union, UnionType):
        return _convert_union(value, annotation, key)
    try:
        resolved = _resolve_value(value, annotation, key)
        if isinstance(resolved, float) and not math.isfinite(resolved):
            raise ValueError("expected a finite number")
        if isinstance(resolved, int) and abs(resolved) > _MAX_INTEGER:
            raise ValueError(f"the magnitude exceeds {_MAX_INTEGER}")
        if isinstance(resolved, str) and "\0" in resolved:
            raise ValueError("a string must not contain NUL")
        return msgspec.convert(resolved, annotation)
    except (ValueError, msgspec.ValidationError) as error:
        problem = str(error).replace("`object`", "`table`").replace("`", "")
        raise InvalidValueError(key, value, problem.replace("Expected", "expected")) from error


def _convert_union(value: Any, annotation: Any, key: str) -> Any:
    errors = []
    for member in get_args(annotation):
        if member is NoneType:
            if value is None:
                return None
            continue
        try:
            return _convert_value(value, member, key)
        except InvalidValueError as error:
            errors.append(error)
    if len(errors) == 1:
        raise errors[0]
    raise InvalidValueError(key, value, "; or ".join(error.problem for error in errors))


def _resolve_value(value: Any, annotation: Any, key: str) -> Any:
    """Parse units, and convert the members of containers, so that an error names its own key."""
    origin, arguments = get_origin(annotation), get_args(annotation)
    if origin is Annotated:
        for meta in arguments[1:]:
            if isinstance(meta, Meta) and isinstance(value, str) and "unit" in (meta.extra or {}):
                return _UNIT_PARSERS[(meta.extra or {})["unit"]](value)
        return _resolve_value(value, arguments[0], key)
    is_class = origin is None and isinstance(annotation, type)
    if origin is Literal or (is_class and issubclass(annotation, Enum)):
        choices = arguments or [member.value for member in annotation]
        if value not in choices:
            raise ValueError(suggest_name(value, choices))
    elif isinstance(value, dict) and is_class and issubclass(annotation, Struct):
        return _resolve_struct(value, annotation, key)
    elif isinstance(value, dict) and origin is dict:
        return {
            _convert_name(name, arguments[0], key, item): _convert_value(
                item, arguments[1], f"{key}.{name}"
            )
            for name, item in value.items()
        }
    elif isinstance(value, list) and origin in (list, tuple):
        is_uniform = origin is list or arguments[-1] is Ellipsis
        item_types = arguments[:1] * len(value) if is_uniform else arguments
        if len(item_types) == len(value):
            return [
                _convert_value(item, item_type, f"{key}[{index}]")
                for index, (item, item_type) in enumerate(zip(value, item_types, strict=True))
            ]
    return value


def _convert_name(name: str, annotation: Any, key: str, value: object) -> Any:
    try:
        return _convert_value(name, annotation, key)
    except InvalidValueError as error:
        raise InvalidValueError(f"{key}.{name}", value, f"unknown key; {error.problem}") from error


@functools.cache
def _get_fields(struct_type: type[Struct]) -> dict[str, structs.FieldInfo]:
    return {field.encode_name: field for field in structs.fields(struct_type)}


def _resolve_struct(table: dict[str, Any], struct_type: type[Struct], key: str) -> dict[str, Any]:
    fields = _get_fields(struct_type)
    prefix = f"{key}." if key else ""
    _check_keys(table, list(fields), prefix)
    for name, field in fields.items():
        if field.required and name not in table:
            raise ConfigurationError(f"{prefix}{name} is required")
    return {
        name: _convert_value(value, fields[name].type, prefix + name)
        for name, value in table.items()
    }


def _check_keys(table: dict[str, Any], names: list[str], prefix: str) -> None:
    for name, value in table.items():
        if name not in names:
            problem = f"unknown key; {suggest_name(name, names)}"
            raise InvalidValueError(prefix + name[:_MAX_SHOWN_LENGTH], value, problem)
