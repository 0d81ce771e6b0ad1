"""Where a run's owner token is: in the store, or for a cluster in etcd, beside the run's state.

The coordinator's machine of a cluster has no route to the store, and the nodes do nothing to a
run's files that was not announced through etcd.
"""

import asyncio
import contextlib
import os
import signal
from collections.abc import Awaitable, Callable, Container
from functools import partial
from multiprocessing import Pipe
from pathlib import Path

from stamphunt.agent.spawner import set_parent_death_signal
from stamphunt.deployment.announcement import Announcer
from stamphunt.deployment.cluster_file import Cluster
from stamphunt.deployment.machine import MachineRun
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import RunSpec
from stamphunt.runtime.disk import Disk
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.targets.owner_blocks import exchange_token
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.credentials import Credentials


class TokenUnavailableError(Exception):
    """The adapter raised an exception, or the store did not answer."""


def exchange_stored_token(
    directory: Path,
    spec: RunSpec,
    cluster: Cluster | None,
    known: Container[int],
    new_token: int | None,
    timeout_seconds: float,
) -> list[int]:
    """Return the stored tokens, after writing `new_token` if all of them are `known`. It blocks."""
    if cluster is not None:
        with contextlib.closing(Announcer(cluster)) as announcer:
            return announcer.exchange_owner_token(spec.layout.run_id, known, new_token)
    exchange = partial(exchange_token, known=known, new_token=new_token)
    return query_tokens(directory, spec, exchange, timeout_seconds)


def query_tokens(
    directory: Path,
    spec: RunSpec,
    query: Callable[[Target], Awaitable[list[int]]],
    timeout_seconds: float,
) -> list[int]:
    """The adapter runs in a child process: its calls may hang, and this process must start no
    thread before it forks the nodes.
    """
    adapter = load_adapter(spec.scenario.target.adapter)
    run = MachineRun(
        spec=spec, index=0, directory=directory, credentials=Credentials(b""), cluster=None
    )
    # Loading kernels must not count for `timeout_seconds`.
    adapter.load_kernels()
    identify_bytes(spec.layout, 0, generate_block(spec.layout, 0, 0))

    async def call_adapter() -> None:
        context = run.create_context(ProcessKind.BULK.get_name(0), Disk(directory), None)
        try:
            sender.send(await query(adapter(context)))
        except Exception as error:
            sender.send(str(error) or repr(error))

    receiver, sender = Pipe(duplex=False)
    if not (pid := os.fork()):
        try:
            set_parent_death_signal(signal.SIGKILL)
            asyncio.run(call_adapter())
        finally:
            os._exit(0)
    sender.close()
    try:
        if not receiver.poll(timeout_seconds):
            raise TokenUnavailableError(f"no reply within {timeout_seconds:g} s")
        reply: list[int] | str = receiver.recv()
    except EOFError:
        raise TokenUnavailableError("the adapter's process died") from None
    finally:
        os.kill(pid, signal.SIGKILL)
        # A process that hangs in the kernel does not end, and so does not close `sender`.
        os.waitpid(pid, 0 if receiver.poll(1.0) else os.WNOHANG)
        receiver.close()
    if isinstance(reply, str):
        raise TokenUnavailableError(reply)
    return reply
