"""The RPC methods through which scripted files are observed."""

from msgspec import Struct

from stamphunt.judge.files.entries import FileAnswer, FileQuery
from stamphunt.judge.files.identity import ScriptId
from stamphunt.model.scripted_files import FileLocation
from stamphunt.transport.method import Method, RemoteError


class FileQueryError(RemoteError):
    """The store answered with an error, or not in time. That says nothing about the file."""


class ClientQueries(Struct, array_like=True):
    script_id: ScriptId
    client_index: int
    queries: list[FileQuery]
    timeout: float


class CopyQueries(Struct, array_like=True):
    script_id: ScriptId
    server_index: int
    queries: list[FileQuery]
    extent_keys: dict[str, str]  # by name, for the copies that are extents


# Served by `files-N`.
QUERY_FILES: Method[ClientQueries, list[FileAnswer]] = Method(
    "files.query", ClientQueries, list[FileAnswer]
)
LOCATE_FILES: Method[list[str], list[FileLocation | None]] = Method(
    "files.locate", list[str], list[FileLocation | None]
)
# Served by `scanner-N`.
QUERY_COPIES: Method[CopyQueries, list[FileAnswer]] = Method(
    "files.query_copies", CopyQueries, list[FileAnswer]
)
