"""Commands that talk to a run from outside: `fault`, `update` and a cluster's `status`."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from stamphunt.agent import protocol
from stamphunt.coordinator.shared_status import load_shared_status
from stamphunt.deployment.announcement import is_run_announced, read_current_run, run_requests
from stamphunt.deployment.cluster_file import load_cluster
from stamphunt.deployment.machine import MachineRun, get_run_prefix, open_etcd
from stamphunt.deployment.stopped_run import mark_as_silent, mark_as_stopped
from stamphunt.faults.environment import join_network_namespace
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.output_files import CAMPAIGN_FILE, CLUSTER_LINK
from stamphunt.model.scenario import Scenario
from stamphunt.model.scenario_update import ScenarioUpdate
from stamphunt.model.timeline import FaultEvent
from stamphunt.model.verdict import Verdict
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.runtime.election import find_coordinator, find_silent_term
from stamphunt.runtime.run_directory import get_running_pid, list_campaign_runs, read_spec
from stamphunt.runtime.terms import get_holder_name
from stamphunt.transport.credentials import TOKEN_FILE, Credentials
from stamphunt.transport.method import Method, RemoteError, Request, RpcError, UnknownMethodError

T = TypeVar("T")

_TIMEOUT_SECONDS = 60.0
_TAKEOVER_POLL_SECONDS = 1.0


def read_cluster_status(cluster_file: Path) -> Verdict:
    return read_run_status(locate_announced_run(cluster_file)[0])[0]


def read_run_status(run: MachineRun) -> tuple[Verdict, bool]:
    """Return the status of a cluster's run, and whether it is still running."""
    assert run.cluster is not None
    with (
        closing(open_etcd(run.cluster)) as cluster_store,
        closing(open_etcd(run.cluster, get_run_prefix(run.spec))) as store,
    ):

        async def read_status() -> tuple[Verdict, bool]:
            is_running = await is_run_announced(cluster_store, run.spec, is_verify=False)
            silent_term = await find_silent_term(store) if is_running else None
            if (status := await load_shared_status(store)) is None:
                raise ConfigurationError("the cluster's run has not published a status yet")
            if silent_term is not None:
                holder = run.spec.endpoints[get_holder_name(run.spec, silent_term)]
                mark_as_silent(status, holder.host)
            return status if is_running else mark_as_stopped(status), is_running

        return run_requests(run.cluster, read_status, _TIMEOUT_SECONDS)


def read_standby_status(directory: Path) -> Verdict | None:
    """Return the status of the directory's run, if the cluster has gone on without its command."""
    if located := _locate_linked_run(directory):
        with suppress(ConfigurationError):
            status = read_run_status(located[0])[0]
            return status if located[1] or status.phase == "done" else None
    return None


def _locate_linked_run(directory: Path) -> tuple[MachineRun, bool] | None:
    """Like `locate_announced_run`, if that is the directory's run and its cluster answers."""
    spec, link = read_spec(directory), directory / CLUSTER_LINK
    if link.is_symlink():
        with suppress(ConfigurationError):
            run, is_running = locate_announced_run(link.readlink())
            found = run.spec.layout, run.spec.continuation_index
            if found == (spec.layout, spec.continuation_index):
                return run, is_running
    return None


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
            name = await find_coordinator(context)
            call = asyncio.ensure_future(context.network.call(name, method, request, None))
            while not call.done() and name == await find_coordinator(context):
                await asyncio.wait([call], timeout=_TAKEOVER_POLL_SECONDS)
            if not call.cancel():  # otherwise another candidate has taken over
                return call.result()
        except UnknownMethodError:
            await asyncio.sleep(0.2)  # it does not coordinate yet
        except RemoteError as error:
            raise ConfigurationError(str(error).partition(": ")[2]) from error
        except RpcError:
            await asyncio.sleep(0.2)  # the coordinator may be restarting


def _send_request(location: Path, method: Method[Request, T], request: Request) -> T:
    return query_run(_require_running_run(location), partial(call_until_answered, method, request))


def _require_running_run(location: Path) -> MachineRun:
    if location.is_file():
        announced_run, is_running = locate_announced_run(location)
        if not is_running:
            raise ConfigurationError(f"the last run of the cluster in {location} is not running")
        return announced_run
    if (location / CAMPAIGN_FILE).exists():
        paths = [str(path) for path in list_campaign_runs(location) if get_running_pid(path)]
        raise ConfigurationError(
            f"{location} is a campaign's directory; name the directory of a running run: "
            f"{', '.join(paths) or 'none is running'}"
        )
    if run := locate_live_run(location):
        return run
    run, is_running = _locate_linked_run(location) or (None, False)  # a standby may coordinate it
    if not (run and is_running):
        raise ConfigurationError(f"the run in {location} is not running")
    return run


def locate_announced_run(cluster_file: Path) -> tuple[MachineRun, bool]:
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
        return locate_announced_run(location)[0]
    pid = get_running_pid(location)
    if pid is None:
        return None
    if (location / CLUSTER_LINK).is_symlink():
        return locate_announced_run((location / CLUSTER_LINK).readlink())[0]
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
