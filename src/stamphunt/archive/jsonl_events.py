"""The events of a JSON Lines history: as msgspec decodes them, and as rows for the kernels."""

from array import array
from collections.abc import Iterable
from typing import Annotated, Any, Literal, get_args

import numpy as np
from msgspec import Meta, Struct

from stamphunt.model.arrays import Int64Array
from stamphunt.model.check_result import HistoryValue
from stamphunt.model.findings import FindingKind

# Columns of a row. TYPE, FUNCTION and DEFECT are indexes of names. PROCESS, FILE and VALUE are
# tokens. A key that is absent or null is NULL.
TYPE, FUNCTION, PROCESS, FILE, BLOCK, VALUE, DEFECT, LINE = range(8)
COLUMN_COUNT = 8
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

_NAME_INDEXES = {None: NULL} | {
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
        rows = np.empty((len(events), COLUMN_COUNT), np.int64)
        names = _NAME_INDEXES
        rows[:, TYPE] = _pack_integers([names[event.type] for event in events])
        rows[:, FUNCTION] = _pack_integers([names[event.f] for event in events])
        rows[:, PROCESS] = self._encode_values([event.process for event in events])
        rows[:, FILE] = self._encode_values([event.file for event in events])
        rows[:, BLOCK] = _pack_integers([event.block for event in events])
        values = [event.value for event in events]
        rows[:, VALUE] = self._encode_values([0 if value is None else value for value in values])
        rows[np.frombuffer(bytes([value is None for value in values]), np.bool_), VALUE] = NULL
        defects = [event.defect for event in events]
        rows[:, DEFECT] = _pack_integers(map(names.__getitem__, defects)) if any(defects) else NULL
        return rows

    def _encode_values(self, values: list[HistoryValue | None]) -> Int64Array:
        try:
            tokens = _pack_integers(values)
            if not (tokens & -_FIRST_INTERNED_TOKEN).any():
                return tokens
        except (TypeError, OverflowError):
            pass
        return _pack_integers(list(map(self.__getitem__, values)))


def _pack_integers(values: Iterable[Any]) -> Int64Array:
    """Unlike `np.array`, this does not convert a string of digits."""
    return np.frombuffer(array("q", values), np.int64)
