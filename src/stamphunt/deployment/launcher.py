"""`stamphunt launch`: starts `stamphunt node` on every machine through the cluster's launcher."""

import contextlib
import itertools
import os
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Collection
from pathlib import Path
from typing import NoReturn

from stamphunt.deployment.cluster_file import Cluster, Machine, load_cluster
from stamphunt.deployment.launch_link import STOP_IF_IDLE_REQUEST, STOP_REQUEST
from stamphunt.model.errors import ConfigurationError

_RESTART_INTERVAL_SECONDS = 5.0
_STARTUP_ROUND_COUNT = 12  # later, all nodes may exit together in a power failure
_STOP_TIMEOUT_SECONDS = 60.0
_IDLE_STOP_TIMEOUT_SECONDS = 10.0


class _TerminatedError(Exception):
    """SIGTERM has arrived, as at the shutdown of this machine."""


def _raise_terminated(*_: object) -> NoReturn:
    raise _TerminatedError


def build_launch_command(cluster: Cluster, cluster_file: Path, machine: Machine) -> list[str]:
    """Return the launcher's arguments, followed by the node's.

    A launcher such as ssh hands its arguments to a shell, and one such as `ip netns exec` does
    not. Only arguments that mean the same to both are accepted.
    """
    arguments = ["node", str(cluster_file.absolute()), machine.name, "--launched"]
    if machine.host_config:
        arguments += ["--host-config", machine.host_config]
    for argument in arguments:
        if shlex.quote(argument) != argument:
            raise ConfigurationError(f"cannot launch with {argument!r}: it has shell characters")
    launcher = [part.replace("{host}", machine.name) for part in shlex.split(cluster.launcher)]
    return [*launcher, *shlex.split(cluster.command), *arguments]


def launch_nodes(cluster_file: Path) -> None:
    """Run until interrupted, and start a node again when it exits, as after a reboot.

    SIGINT stops all nodes, and SIGTERM those that have no running run. No other end of this
    process stops any.
    """
    cluster = load_cluster(cluster_file)
    commands = {
        machine.name: build_launch_command(cluster, cluster_file, machine)
        for machine in cluster.machines
    }
    nodes: dict[str, subprocess.Popen[bytes]] = {}
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job has it ignored
    signal.signal(signal.SIGTERM, _raise_terminated)
    try:
        for name, command in commands.items():
            nodes[name] = _start_node(command)
        for round_index in itertools.count():
            time.sleep(_RESTART_INTERVAL_SECONDS)
            is_starting = round_index < _STARTUP_ROUND_COUNT
            if is_starting and all(node.poll() is not None for node in nodes.values()):
                raise ConfigurationError("every node has exited; their messages are above")
            for name, node in nodes.items():
                if node.poll() is None:
                    # An idle TCP connection outlives a reboot of its peer. Data gets a reset.
                    _send_request(node, b"\n")
                else:
                    node.communicate()
                    with contextlib.suppress(OSError):  # the terminal may be closed
                        text = f"{name} exited with code {node.returncode}; restarting"
                        print(text, file=sys.stderr)
                    nodes[name] = _start_node(commands[name])
    except KeyboardInterrupt:
        for node in _stop_nodes(nodes.values(), STOP_REQUEST, _STOP_TIMEOUT_SECONDS):
            node.kill()
    except (_TerminatedError, ConfigurationError) as error:
        _stop_nodes(nodes.values(), STOP_IF_IDLE_REQUEST, _IDLE_STOP_TIMEOUT_SECONDS)
        if isinstance(error, ConfigurationError):
            raise


def _start_node(command: list[str]) -> subprocess.Popen[bytes]:
    try:
        return subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)
    except OSError as error:
        raise ConfigurationError(f"cannot run launcher {command[0]!r}: {error.strerror}") from error


def _send_request(node: subprocess.Popen[bytes], request: bytes) -> None:
    assert node.stdin is not None
    if not node.stdin.closed:
        os.set_blocking(node.stdin.fileno(), False)
        with contextlib.suppress(BlockingIOError, BrokenPipeError):
            os.write(node.stdin.fileno(), request)


def _stop_nodes(
    nodes: Collection[subprocess.Popen[bytes]], request: bytes, timeout_seconds: float
) -> list[subprocess.Popen[bytes]]:
    """Return those that have not exited. A signal would reach only the local end of ssh."""
    for node in nodes:
        assert node.stdin is not None
        _send_request(node, request)
        node.stdin.close()
    deadline = time.monotonic() + timeout_seconds
    for node in nodes:
        with contextlib.suppress(subprocess.TimeoutExpired):
            node.wait(max(0.0, deadline - time.monotonic()))
    return [node for node in nodes if node.returncode is None]
