"""Private namespaces for a local run: the kernel removes its mounts and rules when it dies."""

import ctypes
import fcntl
import os
import socket
import struct

from stamphunt.faults.actions.partition import can_isolate_network, cuts_off_node
from stamphunt.faults.validation import has_real_disk
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.roles import ROLES
from stamphunt.model.run import RunSpec
from stamphunt.model.scenario import Scenario
from stamphunt.runtime.libc import call_libc
from stamphunt.targets.registry import list_store_services

_CLONE_NEWNS = 0x00020000
_CLONE_NEWNET = 0x40000000
_MS_REC = 1 << 14
_MS_SLAVE = 1 << 19
_SIOCSIFFLAGS = 0x8914
_IFF_UP = 1


def enter_fault_namespaces(spec: RunSpec) -> None:
    """Call it on the main thread, before forking.

    A run against a store that stamphunt does not run stays in the user's namespaces, because its
    clients and hooks need the user's network and mounts.
    """
    if not list_store_services(spec.scenario):
        return
    try:
        if any(has_real_disk(spec, role, has_services=True) for role in ROLES):
            call_libc("unshare", _CLONE_NEWNS)
            call_libc("mount", None, b"/", None, ctypes.c_ulong(_MS_REC | _MS_SLAVE), None)
        if needs_private_network(spec.scenario):
            call_libc("unshare", _CLONE_NEWNET)
            with socket.socket() as control:
                fcntl.ioctl(control, _SIOCSIFFLAGS, struct.pack("16sh22x", b"lo", _IFF_UP))
    except OSError as error:
        raise ConfigurationError(
            f"the run's faults need private namespaces, which need root: {error}"
        ) from error


def join_network_namespace(pid: int) -> None:
    """Make the run of process `pid` reachable from the calling thread."""
    path = f"/proc/{pid}/ns/net"
    try:
        if not os.path.samefile(path, "/proc/thread-self/ns/net"):
            with open(path, "rb") as namespace:
                call_libc("setns", namespace.fileno(), _CLONE_NEWNET)
    except OSError as error:
        raise ConfigurationError(
            f"cannot enter the network namespace of the run's process {pid}: {error.strerror}"
        ) from error


def needs_private_network(scenario: Scenario) -> bool:
    if any(map(cuts_off_node, scenario.faults)):
        return True
    generator = scenario.fault_generator
    is_generated = generator is not None and "partition" in (generator.actions or ["partition"])
    return is_generated and can_isolate_network()
