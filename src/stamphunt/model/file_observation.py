"""Replies of the store that contradict the existence or the size of a file of the run."""

from enum import IntEnum

from msgspec import Struct


class FileObservationKind(IntEnum):
    END_OF_FILE = 1  # a read inside the file returned no bytes: the file has at most `size` bytes
    WRONG_SIZE = 2  # the file has exactly `size` bytes, which is not `Layout.file_size`
    MISSING_FILE = 3  # the store answered that the file does not exist


class FileObservation(Struct, frozen=True):
    """Files are created at full size before the load, so each observation is a violation."""

    kind: FileObservationKind
    size: int = 0  # bytes; unused for MISSING_FILE
