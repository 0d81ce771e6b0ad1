"""An adapter with its services, client hosts and scanners, all on the running event loop."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from stamphunt.agent.processes import list_processes
from stamphunt.metadata.sqlite import SqliteStore
from stamphunt.model.process_names import ProcessKind
from stamphunt.model.run import COORDINATOR, RunSpec
from stamphunt.runtime.context import NodeContext
from stamphunt.runtime.disk import Disk
from stamphunt.targets.control import TargetControl, serve_replica_probe, serve_target_control
from stamphunt.targets.protocol import Target
from stamphunt.targets.registry import load_adapter
from stamphunt.transport.credentials import Credentials
from stamphunt.transport.network import Network


@dataclass(frozen=True)
class AdapterHarness:
    spec: RunSpec
    coordinator: NodeContext
    control: TargetControl
    client_targets: list[Target]  # by client host
    server_targets: list[Target]  # by server


@contextlib.asynccontextmanager
async def start_harness(spec: RunSpec, directory: Path) -> AsyncIterator[AdapterHarness]:
    adapter = load_adapter(spec.scenario.target.adapter)
    services = {service.name: service for service in adapter.services}
    credentials = Credentials(secrets.token_bytes())
    metadata = SqliteStore(directory / f"metadata-{spec.layout.run_id}.sqlite")
    client_targets: list[Target] = []
    server_targets: list[Target] = []
    with contextlib.ExitStack() as stack:

        def create_context(name: str, index: int, node_name: str) -> NodeContext:
            (data_directory := directory / "nodes" / node_name).mkdir(parents=True, exist_ok=True)
            network = Network(spec.endpoints, credentials)
            stack.callback(network.close)
            return NodeContext(
                spec=spec,
                name=name,
                index=index,
                network=network,
                metadata=metadata,
                disk=Disk(data_directory, False),
                machine_directory=directory,
            )

        for process in list_processes(spec):
            if process.kind not in (ProcessKind.BULK, ProcessKind.SCANNER, *services):
                continue
            context = create_context(process.name, process.number, process.node_name)
            if process.kind == ProcessKind.BULK:
                client_targets.append(adapter(context))
                serve_target_control(context, client_targets[-1])
            elif process.kind == ProcessKind.SCANNER:
                server_targets.append(adapter(context))
                serve_replica_probe(context, server_targets[-1])
            else:
                stack.callback(asyncio.ensure_future(services[process.kind].run(context)).cancel)
                await asyncio.sleep(0)  # the service registers its handlers
            context.network.listen(process.name)
        coordinator = create_context(COORDINATOR, 0, COORDINATOR)
        yield AdapterHarness(
            spec, coordinator, TargetControl(coordinator), client_targets, server_targets
        )
