"""Records a Python process's system calls on the mounts of a real store. See ../calls.py.

It is loaded through PYTHONPATH, before the program, and knows only the run's file names. Each call
gives one pickle before it and one after it, in the file of its subject.
"""

import ctypes
import itertools
import os
import pickle
import re
import sys
import time

BLOCK_SIZE = 4096
# The mount, and the path on it. A subject is a data file, a script or a shared directory.
STORE_PATH = re.compile(r"(.*/[ABC])(?:/(stamphunt-\w+/.+))?")
SUBJECT = re.compile(r"stamphunt-\w+/(?:f\d+$|probe$|s\d+-\d+(?:/\d+(?=\.)|$))")

_originals = dict(vars(os))
_handles = {}  # by descriptor: the ID of its `open`, the mount and the path
_call_numbers = itertools.count()


def get_subject(path):
    return (match := SUBJECT.match(path or "")) and match[0].replace("/", "_")


def is_data_file(path):
    return bool(re.fullmatch(r"[^/]+/(f\d+|probe)", path))


def compute_digests(data):
    """Return the sum of the words of each whole block, which is 0 for zeros."""
    import numpy as np

    words = np.frombuffer(data, np.uint64, len(data) // BLOCK_SIZE * BLOCK_SIZE // 8)
    return words.reshape(-1, BLOCK_SIZE // 8).sum(axis=1)


def _encode_data(path, data):
    return compute_digests(data) if is_data_file(path) else bytes(data)


def _append_event(path, event):
    log_path = f"{os.environ['STORE_ORACLE_DIRECTORY']}/{get_subject(path)}"
    descriptor = _originals["open"](log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    _originals["write"](descriptor, pickle.dumps(event))
    _originals["close"](descriptor)


def _resolve_target(target, dir_fd):
    if isinstance(target, int):
        return _handles.get(target)
    path = os.fsdecode(target)
    if dir_fd in _handles:
        path = "/".join(filter(None, (*_handles[dir_fd][1:], path)))
    return (match := STORE_PATH.fullmatch(path)) and (None, match[1], match[2])


def _resolve_file_object(descriptor):
    """Resolve the descriptor of a data file that `io.open` has opened, as for its creation."""
    try:
        resolved = _resolve_target(os.readlink(f"/proc/self/fd/{descriptor}"), None)
    except OSError:  # `descriptor` is not open
        return None
    return resolved if resolved and is_data_file(resolved[2] or "") else None


def _describe_arguments(name, path, arguments):
    match name, arguments:
        case "pwrite" | "write", (data, *offset):
            return {"data": _encode_data(path, data), "offset": next(iter(offset), None)}
        case "pread", (length, offset):
            return {"offset": offset, "length": length}
        case "preadv", ([buffer], offset):
            return {"offset": offset, "length": len(buffer)}
        case "truncate" | "ftruncate", (size,):
            return {"offset": size}
        case "rename", (new_path,):
            return {"new_path": _resolve_target(new_path, None)[2]}
        case "open", (flags, *_):
            return {"flags": flags}
        case "fallocate", (mode, offset, length):
            return {"flags": mode, "offset": offset.value, "length": length.value}
        case "copy_file_range", (offset, source, source_offset):
            return {"offset": offset, "source": (_handles[source][0], source_offset)}
    return {}


def _describe_result(name, path, arguments, result):
    if name == "stat":
        return {"result": result.st_size}
    if name in ("pread", "preadv"):
        data = result if name == "pread" else arguments[0][0][:result]
        return {"result": len(data), "data": _encode_data(path, data)}
    return {"result": result}


def _record_call(name, target, arguments, dir_fd, call):
    resolved = _resolve_target(target, dir_fd)
    if not resolved and name == "fsync":
        resolved = _resolve_file_object(target)
    if not resolved:
        return call()
    handle, mount, path = resolved
    call_id = os.getpid(), time.monotonic_ns(), next(_call_numbers)
    if is_recorded := get_subject(path):
        event = {"id": call_id, "name": name, "handle": handle, "mount": mount, "path": path}
        event |= _describe_arguments(name, path, arguments)
        _append_event(path, event | {"begin": time.monotonic()})
    try:
        result = call()
    except OSError as error:
        if is_recorded:
            _append_event(path, {"id": call_id, "end": time.monotonic(), "error": error.errno})
        raise
    if is_recorded:
        event = {"id": call_id, "end": time.monotonic()}
        if isinstance(result, int) and result == -1:
            event["error"] = ctypes.get_errno()
        _append_event(path, event | _describe_result(name, path, arguments, result))
    if name == "open":
        _handles[result] = call_id, mount, path
    return result


def _wrap_os_function(name):
    def call_function(*arguments, **keywords):
        def call():
            return _originals[name](*arguments, **keywords)

        if not arguments or arguments[0] is None:
            return call()
        return _record_call(name, arguments[0], arguments[1:], keywords.get("dir_fd"), call)

    return call_function


def _close_descriptor(descriptor):
    _handles.pop(descriptor, None)
    _originals["close"](descriptor)


def _get_c_function(library, name, get_function=ctypes.CDLL.__getattr__):
    function = get_function(library, name)

    def call_function(*arguments):
        target, *rest = arguments
        if name == "copy_file_range":
            source, source_offset, target, offset = arguments[:4]
            rest = offset._obj.value, source, source_offset._obj.value
        return _record_call(name, target, rest, None, lambda: function(*arguments))

    if name in ("fallocate", "copy_file_range"):
        setattr(library, name, call_function)
    return getattr(library, name)


def install_wrappers():
    names = "open stat listdir pread preadv pwrite write fsync fdatasync truncate ftruncate"
    for name in [*names.split(), "rename", "unlink", "mkdir", "rmdir"]:
        setattr(os, name, _wrap_os_function(name))
        for functions in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks:
            if _originals[name] in functions:
                functions.add(getattr(os, name))
    os.close = _close_descriptor
    ctypes.CDLL.__getattr__ = _get_c_function


# A store's own tools, such as `ceph`, run in another Python.
if __name__ == "sitecustomize" and sys.prefix == os.environ["STORE_ORACLE_PREFIX"]:
    install_wrappers()
