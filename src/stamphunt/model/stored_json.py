"""Reading the versioned JSON files of a run's output directory."""

from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, TypeVar

from msgspec import DecodeError, Struct, json

from stamphunt.model.errors import ConfigurationError
from stamphunt.model.run import HISTORY_FORMAT_VERSION

T = TypeVar("T")


class _Versioned(Struct):
    format_version: int


def read_json(path: Path, value_type: type[T]) -> T:
    try:
        data = path.read_bytes()
        version = json.decode(data, type=_Versioned).format_version
        if version > HISTORY_FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format_version {version}; "
                f"this release reads up to {HISTORY_FORMAT_VERSION}"
            )
        return json.decode(data, type=value_type)
    except OSError as error:
        raise ConfigurationError(
            f"{path.parent} is not the output directory of a run: {path.name}: {error.strerror}"
        ) from error
    except (DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConfigurationError(f"{path} is damaged: {error}") from error


def read_json_lines(path: Path, value_type: type[T]) -> Iterator[tuple[int, T]]:
    """A missing file has no lines."""
    if path.exists():
        with path.open("rb", buffering=1 << 20) as stream:
            yield from decode_json_lines(stream, value_type)


def decode_json_lines(stream: BinaryIO, value_type: type[T]) -> Iterator[tuple[int, T]]:
    """Yield (byte offset, value). A line that a crash left incomplete is skipped."""
    decoder, offset = json.Decoder(value_type), 0
    for line in stream:
        try:
            yield offset, decoder.decode(line)
        except DecodeError:
            pass
        finally:
            offset += len(line)
