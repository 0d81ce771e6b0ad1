"""The events of a JSON Lines history: as msgspec decodes them, and as rows for the kernels."""

import contextlib
import struct
from collections.abc import Sequence
from typing import Annotated, Literal, get_args

import numpy as np
from msgspec import Meta, Struct

from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.check_result import HistoryValue
from stamphunt.model.findings import FindingKind

# Columns of a row. TYPE, FUNCTION and DEFECT are indexes of names, or NO_NAME if the key is absent
# or null. PROCESS, FILE and VALUE are tokens, or NULL.
TYPE, FUNCTION, PROCESS, FILE, BLOCK, VALUE, DEFECT, LINE = range(8)
COLUMN_COUNT = 8
NO_NAME = 255
NULL = -(1 << 63)
MAX_BLOCK = 10**18 - 1

_TypeName = Literal["invoke", "ok", "fail", "info", "fence"]
_FunctionName = Literal["write", "read"]
_DefectName = Literal[
    "torn", "corrupt", "misdirected", "foreign", "unreadable", "wrong_size", "missing_file"
]
TYPE_NAMES = get_args(_TypeName)
INVOKE, OK, FAIL, INFO, FENCE = range(len(TYPE_NAMES))
FUNCTION_NAMES = get_args(_FunctionName)
WRITE, READ = range(len(FUNCTION_NAMES))
DEFECT_NAMES = get_args(_DefectName)

_NAME_INDEXES = {None: NO_NAME} | {
    name: index
    for names in (TYPE_NAMES, FUNCTION_NAMES, DEFECT_NAMES)
    for index, name in enumerate(names)
}
_FIRST_INTERNED_TOKEN = 1 << 62


def get_defect_name(kind: FindingKind) -> str:
    return kind.removesuffix("_block")


def get_defect_kind(defect: int) -> FindingKind:
    """`defect` is a value of the column DEFECT."""
    return next(kind for kind in FindingKind if get_defect_name(kind) == DEFECT_NAMES[defect])


class HistoryEvent(Struct, gc=False):
    type: _TypeName
    file: int | str
    block: Annotated[int, Meta(ge=0, le=MAX_BLOCK)]
    f: _FunctionName | None = None
    process: int | str | None = None
    value: int | str | None = None
    defect: _DefectName | None = None


class TokenTable(dict[HistoryValue | None, int]):
    """Maps JSON values to int64 tokens that are equal exactly if the values are.

    A non-negative integer below 2**62 is its own token, and is not stored.
    """

    def __init__(self) -> None:
        super().__init__({None: NULL})
        self._values: list[HistoryValue] = []

    def __missing__(self, value: HistoryValue) -> int:
        if isinstance(value, int) and 0 <= value < _FIRST_INTERNED_TOKEN:
            return value
        token = self[value] = _FIRST_INTERNED_TOKEN + len(self._values)
        self._values.append(value)
        return token

    def get_value(self, token: int) -> HistoryValue:
        is_interned = token >= _FIRST_INTERNED_TOKEN
        return self._values[token - _FIRST_INTERNED_TOKEN] if is_interned else token

    def encode_events(self, events: list[HistoryEvent]) -> Int64Array:
        """Return one row per event, without its LINE."""
        columns = np.full((COLUMN_COUNT, len(events)), NULL)
        indexes = _NAME_INDEXES
        columns[TYPE] = _pack_bytes([indexes[event.type] for event in events])
        columns[FUNCTION] = _pack_bytes([indexes[event.f] for event in events])
        columns[DEFECT] = _pack_bytes([indexes[event.defect] for event in events])
        columns[PROCESS] = self._encode_values([event.process for event in events])
        columns[FILE] = self._encode_values([event.file for event in events])
        columns[BLOCK] = _pack_integers([event.block for event in events])
        has_value = _pack_bytes([event.value is not None for event in events]).view(np.bool_)
        values = [event.value for event in events if event.value is not None]
        columns[VALUE][has_value] = self._encode_values(values)
        return np.ascontiguousarray(columns.T)

    def _encode_values(self, values: Sequence[HistoryValue | None]) -> Int64Array:
        with contextlib.suppress(struct.error):
            tokens = _pack_integers(values)
            if not (tokens & -_FIRST_INTERNED_TOKEN).any():
                return tokens
        return np.fromiter(map(self.__getitem__, values), np.int64, len(values))


def _pack_bytes(values: list[int]) -> ByteArray:
    return np.frombuffer(bytes(values), np.uint8)


def _pack_integers(values: Sequence[object]) -> Int64Array:
    """Raises struct.error for any other value. NumPy would convert a string of digits."""
    return np.frombuffer(struct.Struct(f"{len(values)}q").pack(*values), np.int64)
