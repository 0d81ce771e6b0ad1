"""File operations, and the updates that replicate them. Paths are relative to the store's root."""

from enum import IntEnum
from typing import Literal

from msgspec import Struct

FileAction = Literal[
    "stat",
    "read",
    "list_directory",
    "create",
    "write",
    "truncate",
    "punch_hole",
    "rename",
    "unlink",
    "make_directory",
    "remove_directory",
]
QUERY_ACTIONS = "stat", "read", "list_directory"

ByteWrite = tuple[int, bytes]  # offset, data


class FileRequest(Struct, array_like=True):
    action: FileAction
    path: str
    new_path: str = ""  # of a rename
    offset: int = 0  # of a read or a hole
    length: int = 0
    size: int = 0  # after a truncation
    writes: list[ByteWrite] = []


class FileReply(Struct, array_like=True):
    error_number: int = 0
    size: int = 0
    data: bytes = b""
    names: list[str] = []


class EntryType(IntEnum):
    ABSENT = 0
    FILE = 1
    DIRECTORY = 2


class FileUpdate(Struct, array_like=True):
    """States the result of an operation and never refers to another path, so replay is safe."""

    path: str
    entry_type: EntryType
    size: int = 0
    writes: list[ByteWrite] = []
    holes: list[tuple[int, int]] = []  # offset, length
    is_complete: bool = False  # all bytes outside `writes` are zeros
    is_rename_target: bool = False

    @property
    def needs_space(self) -> bool:
        return bool(self.writes) or self.is_complete or self.entry_type is EntryType.DIRECTORY
