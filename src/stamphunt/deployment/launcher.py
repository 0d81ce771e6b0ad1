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

from stamphunt.deployment.cluster_file import Cluster, Machine, load_cluster
from stamphunt.model.errors import ConfigurationError

_RESTART_INTERVAL_SECONDS = 5.0
_STARTUP_ROUND_COUNT = 12  # later, all nodes may exit together in a power failure
_STOP_TIMEOUT_SECONDS = 60.0


def build_launch_command(cluster: Cluster, cluster_file: Path, machine: Machine) -> list[str]:
    """Return the launcher's arguments, followed by the node's.

    A launcher such as ssh hands its arguments to a shell, and one such as `ip netns exec` does
    not. Only arguments that mean the same to both are accepted.
    """
    arguments = ["node", str(cluster_file.absolute()), machine.name, "--stop-on-end-of-input"]
    if machine.host_config:
        arguments += ["--host-config", machine.host_config]
    for argument in arguments:
        if shlex.quote(argument) != argument:
            raise ConfigurationError(f"cannot launch with {argument!r}: it has shell characters")
    launcher = [part.replace("{host}", machine.name) for part in shlex.split(cluster.launcher)]
    return [*launcher, *shlex.split(cluster.command), *arguments]


def launch_nodes(cluster_file: Path) -> None:
    """Run until interrupted, and start a node again when it exits, as after a reboot."""
    cluster = load_cluster(cluster_file)
    commands = {
        machine.name: build_launch_command(cluster, cluster_file, machine)
        for machine in cluster.machines
    }
    nodes: dict[str, subprocess.Popen[bytes]] = {}
    for number in (signal.SIGINT, signal.SIGTERM):  # a background job inherits SIGINT as ignored
        signal.signal(number, signal.default_int_handler)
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
                    _send_heartbeat(node)
                else:
                    node.communicate()
                    print(f"{name} exited with code {node.returncode}; restarting", file=sys.stderr)
                    nodes[name] = _start_node(commands[name])
    except KeyboardInterrupt:
        pass
    finally:
        _stop_nodes(nodes.values())


def _start_node(command: list[str]) -> subprocess.Popen[bytes]:
    try:
        return subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)
    except OSError as error:
        raise ConfigurationError(f"cannot run launcher {command[0]!r}: {error.strerror}") from error


def _send_heartbeat(node: subprocess.Popen[bytes]) -> None:
    """An idle TCP connection outlives a reboot of its peer. With data to send, it gets a reset."""
    assert node.stdin is not None
    os.set_blocking(node.stdin.fileno(), False)
    with contextlib.suppress(BlockingIOError, BrokenPipeError):
        os.write(node.stdin.fileno(), b"\n")


def _stop_nodes(nodes: Collection[subprocess.Popen[bytes]]) -> None:
    """A signal would reach only the local end of ssh, so nodes stop when their input closes."""
    for node in nodes:
        assert node.stdin is not None
        node.stdin.close()
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    for node in nodes:
        try:
            node.wait(max(0.0, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            node.kill()
