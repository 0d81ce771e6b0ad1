"""Commands that talk to a run from outside: `fault`, `update` and a cluster's `status`."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec import msgpack

from stamphunt.agent import protocol
from stamphunt.deployment.announcement import read_current_run
from stamphunt.deployment.cluster_file import load_cluster
from stamphunt.deployment.machine import MachineRun
from stamphunt.deployment.stopped_run import mark_as_stopped
from stamphunt.faults.environment import join_network_namespace
from stamphunt.metadata.retry import retry_until_available
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import CAMPAIGN_FILE, CLUSTER_LINK
from stamphunt.model.run import COORDINATOR
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.run_directory import get_running_pid, list_campaign_runs, read_spec
from stamphunt.transport.credentials import TOKEN_FILE, Credentials
from stamphunt.transport.method import Method, RemoteError, Request, RpcError

T = TypeVar("T")

_TIMEOUT_SECONDS = 60.0


def read_cluster_status(cluster_file: Path) -> Verdict:
    run, is_running = _locate_announced_run(cluster_file)

    async def read_entry(context: NodeContext) -> Verdict:
        entry = await retry_until_available(lambda: context.metadata.get(protocol.STATUS_KEY))
        if entry is None:
            raise ConfigurationError(f"the run on {cluster_file} has not published a status yet")
        return msgpack.decode(entry.value, type=Verdict)

    status = query_run(run, read_entry)
    return status if is_running else mark_as_stopped(status)


def record_fault(location: Path, begin: bool, server: str) -> FaultEvent:
    request = protocol.FaultRequest(secrets.token_hex(6), begin, server)
    return _send_request(location, protocol.RECORD_FAULT, request)


def request_update(location: Path, scenario: Scenario) -> ScenarioUpdate | None:
    """Return once the update is durable and in effect, or None if `scenario` changes nothing."""
    request = protocol.UpdateRequest(secrets.token_hex(6), scenario)
    return _send_request(location, protocol.UPDATE_SCENARIO, request)


async def call_until_answered(
    method: Method[Request, T], request: Request, context: NodeContext
) -> T:
    """Repeat `request` until a coordinator answers. Raises ConfigurationError if it refuses."""
    while True:
        try:
            return await context.network.call(COORDINATOR, method, request, None)
        except RemoteError as error:
            raise ConfigurationError(str(error).partition(": ")[2]) from error
        except RpcError:
            await asyncio.sleep(0.2)  # the coordinator may be restarting


def _send_request(location: Path, method: Method[Request, T], request: Request) -> T:
    return query_run(_require_running_run(location), partial(call_until_answered, method, request))


def _require_running_run(location: Path) -> MachineRun:
    if location.is_file():
        announced_run, is_running = _locate_announced_run(location)
        if not is_running:
            raise ConfigurationError(f"the last run of the cluster in {location} is not running")
        return announced_run
    if (location / CAMPAIGN_FILE).exists():
        paths = [str(path) for path in list_campaign_runs(location) if get_running_pid(path)]
        raise ConfigurationError(
            f"{location} is a campaign's directory; name the directory of a running run: "
            f"{', '.join(paths) or 'none is running'}"
        )
    run = locate_live_run(location)
    if run is None:
        read_spec(location)
        raise ConfigurationError(f"the run in {location} is not running")
    return run


def _locate_announced_run(cluster_file: Path) -> tuple[MachineRun, bool]:
    cluster = load_cluster(cluster_file)
    credentials = cluster.load_credentials()
    current = read_current_run(cluster)
    if current is None:
        raise ConfigurationError(f"no run has been started on the cluster in {cluster_file}")
    spec, is_running = current
    run = MachineRun(spec=spec, index=0, directory=Path(), credentials=credentials, cluster=cluster)
    return run, is_running


def locate_live_run(location: Path) -> MachineRun | None:
    if location.is_file():
        return _locate_announced_run(location)[0]
    pid = get_running_pid(location)
    if pid is None:
        return None
    if (location / CLUSTER_LINK).is_symlink():
        return _locate_announced_run((location / CLUSTER_LINK).readlink())[0]
    try:
        credentials = Credentials((location / TOKEN_FILE).read_bytes())
    except OSError as error:
        raise ConfigurationError(f"cannot read {error.filename}: {error.strerror}") from error
    join_network_namespace(pid)
    return MachineRun(
        spec=read_spec(location), index=0, directory=location, credentials=credentials, cluster=None
    )


def query_run(run: MachineRun, query: Callable[[NodeContext], Awaitable[T]]) -> T:
    async def run_query() -> T:
        context = run.create_context("query-0", Disk(run.directory), None)
        try:
            return await asyncio.wait_for(query(context), _TIMEOUT_SECONDS)
        except TimeoutError:
            raise ConfigurationError(
                f"the run's nodes did not answer within {_TIMEOUT_SECONDS:g} s"
            ) from None
        finally:
            context.network.close()

    return asyncio.run(run_query())
