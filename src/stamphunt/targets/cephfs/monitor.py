"""A lasting connection to the monitors. Starting the program `ceph` costs half a CPU-second."""

import argparse
import ctypes
import json
import os
import threading
import weakref
from ctypes import byref, c_char_p, c_size_t, c_uint64, c_void_p

TIMEOUT_SECONDS = 20

_LIBRARY_NAME = "librados.so.2"  # `ceph` itself needs it
_CLUSTER_ID_BUFFER_SIZE = 37
_OPTIONS = {
    b"client_mount_timeout": TIMEOUT_SECONDS,
    b"rados_mon_op_timeout": TIMEOUT_SECONDS,
    b"mon_client_hunt_interval_max_multiple": 1,  # no backoff while the monitors are down
}


class MonitorConnection:
    """Finds the cluster as `ceph` does, and reconnects by itself. Blocks, and raises OSError."""

    def __init__(self, cluster_id: str) -> None:
        """Fails unless it reaches the cluster `cluster_id`."""
        self._library = library = ctypes.CDLL(_LIBRARY_NAME)
        self._handle = handle = c_void_p()
        self._lock = threading.Lock()
        cluster_name, client_name, conf_path = _parse_arguments(os.environ.get("CEPH_ARGS", ""))
        _check_status(library.rados_create2(byref(handle), cluster_name, client_name, c_uint64(0)))
        self._finalizer = weakref.finalize(self, _shut_down, library, handle, self._lock)
        with self._lock:
            library.rados_conf_read_file(handle, conf_path)  # CEPH_ARGS can replace the file
            _check_status(library.rados_conf_parse_env(handle, None))
            for name, value in _OPTIONS.items():
                _check_status(library.rados_conf_set(handle, name, b"%d" % value))
            _check_status(library.rados_connect(handle))
            found_id = ctypes.create_string_buffer(_CLUSTER_ID_BUFFER_SIZE)
            _check_status(library.rados_cluster_fsid(handle, found_id, c_size_t(len(found_id))))
        if found_id.value.decode() != cluster_id:
            raise OSError(f"librados reaches cluster {found_id.value.decode()}, not {cluster_id}")

    def fetch_osd_map(self, epoch: int) -> bytes:
        """Return the encoded map of `epoch`, or for 0 the current one."""
        command = json.dumps({"prefix": "osd getmap"} | ({"epoch": epoch} if epoch else {}))
        output, length = c_void_p(), c_size_t()
        with self._lock:
            if not self._finalizer.alive:
                raise OSError("the process is exiting, and has closed its connection to Ceph")
            status = self._library.rados_mon_command(
                self._handle,
                (c_char_p * 1)(command.encode()),
                c_size_t(1),
                b"",
                c_size_t(0),
                byref(output),
                byref(length),
                None,
                None,
            )
        data = ctypes.string_at(output, length.value)
        self._library.rados_buffer_free(output)
        _check_status(status)
        return data


def _parse_arguments(text: str) -> tuple[bytes | None, bytes, bytes | None]:
    """Return the cluster name, the client name and the file, which librados does not parse."""
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for names in ["--cluster"], ["--name", "-n"], ["--id", "--user"], ["--conf", "-c"]:
        parser.add_argument(*names, type=os.fsencode, nargs="?")
    found = parser.parse_known_args(text.split())[0]
    return found.cluster, found.name or b"client." + (found.id or b"admin"), found.conf


def _check_status(status: int) -> None:
    if status < 0:
        raise OSError(-status, f"a call of librados failed: {os.strerror(-status)}")


def _shut_down(library: ctypes.CDLL, handle: c_void_p, lock: threading.Lock) -> None:
    with lock:
        library.rados_shutdown(handle)
