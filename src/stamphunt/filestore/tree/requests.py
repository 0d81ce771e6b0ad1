"""Evaluates file requests on a primary's replica, without changing it. Errors are as in POSIX."""

import errno
import os
from typing import NoReturn

from msgspec import structs

from stamphunt.filestore.tree.file_tree import FileTree
from stamphunt.filestore.tree.messages import EntryType, FileReply, FileRequest, FileUpdate

_MAX_FILE_SIZE = 8 << 40  # below the limit of ext4, so that no replica fails to apply an update


class FileRequestError(OSError):
    """The request is invalid in the current state. An I/O error of the server is not one."""


def answer_query(tree: FileTree, request: FileRequest) -> FileReply:
    if request.action == "list_directory":
        _check_type(tree, request.path, EntryType.DIRECTORY)
        return FileReply(names=tree.list_directory(request.path))
    size = _check_type(tree, request.path, EntryType.FILE)
    if request.action == "stat":
        return FileReply(size=size)
    return FileReply(size=size, data=tree.read_bytes(request.path, request.offset, request.length))


def plan_updates(tree: FileTree, request: FileRequest) -> list[FileUpdate]:
    """Return the updates that carry out `request` atomically."""
    path = request.path
    is_file = request.action == "create" or tree.read_attributes(path).entry_type is EntryType.FILE
    if is_file and 1 in (path.count("/"), request.new_path.count("/")):
        _raise_error(errno.EPERM)  # only the shared files are directly in the run's directory
    match request.action:
        case "create" | "make_directory":
            _check_type(tree, os.path.dirname(path), EntryType.DIRECTORY)
            if tree.read_attributes(path).entry_type is not EntryType.ABSENT:
                _raise_error(errno.EEXIST)
            if request.action == "create":
                return [FileUpdate(path, EntryType.FILE, is_complete=True)]
            return [FileUpdate(path, EntryType.DIRECTORY)]
        case "unlink":
            _check_type(tree, path, EntryType.FILE)
            return [FileUpdate(path, EntryType.ABSENT)]
        case "remove_directory":
            _check_empty_directory(tree, path)
            return [FileUpdate(path, EntryType.ABSENT)]
        case "rename":
            return _plan_rename(tree, path, request.new_path)
    return [_plan_content_update(request, _check_type(tree, path, EntryType.FILE))]


def _plan_content_update(request: FileRequest, size: int) -> FileUpdate:
    holes = []
    if request.action == "truncate":
        size = request.size
    elif request.action == "write":
        size = max([size, *(offset + len(data) for offset, data in request.writes if data)])
    elif (length := min(request.length, size - request.offset)) > 0:
        holes = [(request.offset, length)]
    if size > _MAX_FILE_SIZE:
        _raise_error(errno.EFBIG)
    if min([size, request.offset, *(offset for offset, _ in request.writes)]) < 0:
        _raise_error(errno.EINVAL)
    return FileUpdate(request.path, EntryType.FILE, size, request.writes, holes)


def _plan_rename(tree: FileTree, path: str, new_path: str) -> list[FileUpdate]:
    source_type = tree.read_attributes(path).entry_type
    if source_type is EntryType.ABSENT:
        _raise_error(errno.ENOENT)
    _check_type(tree, os.path.dirname(new_path), EntryType.DIRECTORY)
    if new_path == path:
        return []
    if new_path.startswith(f"{path}/"):
        _raise_error(errno.EINVAL)
    if tree.read_attributes(new_path).entry_type is not EntryType.ABSENT:
        if source_type is EntryType.DIRECTORY:
            _check_empty_directory(tree, new_path)
        else:
            _check_type(tree, new_path, EntryType.FILE)
    sources = tree.list_subtree(path)
    targets = [
        structs.replace(
            tree.read_entry(source), path=new_path + source[len(path) :], is_rename_target=True
        )
        for source in sources
    ]
    # Each source is named, because a heal compares only the paths that updates have named.
    return targets + [FileUpdate(source, EntryType.ABSENT) for source in reversed(sources)]


def _check_empty_directory(tree: FileTree, path: str) -> None:
    _check_type(tree, path, EntryType.DIRECTORY)
    if tree.list_directory(path):
        _raise_error(errno.ENOTEMPTY)


def _check_type(tree: FileTree, path: str, expected_type: EntryType) -> int:
    """Return the size of `path`."""
    entry = tree.read_attributes(path)
    if entry.entry_type is EntryType.ABSENT:
        _raise_error(errno.ENOENT)
    if entry.entry_type is not expected_type:
        _raise_error(errno.EISDIR if expected_type is EntryType.FILE else errno.ENOTDIR)
    return entry.size


def _raise_error(number: int) -> NoReturn:
    raise FileRequestError(number, os.strerror(number))
