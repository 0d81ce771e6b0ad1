"""The process `server-N`."""

import asyncio

from stamphunt.filestore import messages
from stamphunt.filestore.failure_detector import FailureDetector
from stamphunt.filestore.group import Group
from stamphunt.filestore.injector import Injector
from stamphunt.filestore.server_context import ServerContext
from stamphunt.filestore.storage import Storage, compute_segment_bytes
from stamphunt.filestore.topology import GroupTopology
from stamphunt.runtime.context import NodeContext
from stamphunt.transport.network import Network


async def run_server(context: NodeContext) -> None:
    topology = GroupTopology(context.spec)
    memberships = [members for members in topology.compute_groups() if context.index in members]
    segment_bytes = compute_segment_bytes(context.spec.scenario, topology.group_count)
    storage = Storage(
        context.disk, topology, [members[0] for members in memberships], segment_bytes
    )
    server = ServerContext(
        node=context,
        topology=topology,
        storage=storage,
        detector=FailureDetector(),
        injector=Injector(context),
    )
    groups = {members[0]: Group(server, members) for members in memberships}
    _register_handlers(context.network, groups)
    context.metrics.add_counter(
        "filestore_log_commits", "Group commits of the log", lambda: storage.commit_count
    )
    context.metrics.add_counter(
        "filestore_healed_blocks", "Blocks changed by heals", lambda: server.healed_block_count
    )
    context.metrics.add_gauge(
        "filestore_primary_groups",
        "Groups that this server leads",
        lambda: sum(group.claimed_epoch > 0 for group in groups.values()),
    )
    await storage.open()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(storage.run())
        for group in groups.values():
            tasks.create_task(group.run())


def _register_handlers(network: Network, groups: dict[int, Group]) -> None:
    register = network.register
    register(messages.PING, lambda _, __: None)
    register(messages.PROBE, lambda index, _: groups[index].get_claimed_epoch())
    register(messages.EXECUTE, lambda request, _: groups[request[0].group_index].execute(request))
    register(messages.LOCATE, lambda request, _: groups[request[0]].locate_leader(*request[1:]))
    register(messages.SEAL, lambda request, peer: groups[request[0]].seal(request[1], peer))
    register(
        messages.RESERVE, lambda request, peer: groups[request[0]].reserve_space(request[1], peer)
    )
    register(
        messages.REPLICATE,
        lambda request, peer: groups[request.change.group_index].replicate(request, peer),
    )
    register(messages.LIST_EXTENTS, lambda index, peer: groups[index].list_extents(peer))
