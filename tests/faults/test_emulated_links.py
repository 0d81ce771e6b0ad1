"""Link and metadata faults inside the reference store's processes, over real sockets."""

import asyncio
import contextlib

import pytest
from msgspec import structs

from stamphunt.faults.links.emulated import install_link_filter
from stamphunt.faults.links.rules import list_order_machines
from stamphunt.faults.protocol import FaultOrder
from stamphunt.model.errors import ConfigurationError
from stamphunt.model.fault_settings import FaultSettings, validate_faults
from stamphunt.model.run import Endpoint
from stamphunt.model.sides import resolve_sides
from stamphunt.transport.method import Method
from tests.support.faults import create_fault_spec, start_fault_harness
from tests.support.nodes import create_context, wait_until

RECORD = Method("test.record", str, None)
STORE_PROCESSES = ["server-0", "server-1", "server-2", "gateway-0"]
LINK = {"at": 1, "duration": "forever", "sides": [["server-0"], ["server-1"]]}


def create_link_spec(*faults):
    spec = create_fault_spec(*faults)
    return structs.replace(
        spec,
        metadata_names=["metadata-0"],
        machine_indexes=spec.machine_indexes | {"metadata": [0]},
        endpoints=spec.endpoints | {"gateway-0": Endpoint(spec.endpoints["relay-0"].host, 7200)},
    )


@pytest.mark.parametrize(("has_services", "expected"), [(True, [2]), (False, [0, 2])])
def test_emulated_link_to_the_metadata_service_needs_no_agent_of_the_coordinator(
    has_services, expected
):
    spec = create_link_spec(LINK | {"action": "partition", "sides": [["server-1"], ["metadata-0"]]})
    spec = structs.replace(spec, machine_indexes=spec.machine_indexes | {"server": [1, 2, 3]})
    order = FaultOrder(id="f0", settings=spec.scenario.faults[0], index=0)
    assert list_order_machines(spec, order, has_services) == expected


class Peers:
    def __init__(self, harness):
        self.harness, self.received, self.contexts = harness, [], {}
        for name in [*STORE_PROCESSES, "relay-0"]:
            context = self.contexts[name] = create_context(harness.spec, name, harness.directory)
            install_link_filter(context)
            context.network.register(RECORD, lambda text, _: self.received.append(text))
            context.network.listen(name)

    def call(self, source, destination, text=""):
        network = self.contexts[source].network
        return asyncio.create_task(network.call(destination, RECORD, text, None))

    async def begin_fault(self):
        self.harness.elapsed_seconds = 1
        await self.harness.wait_for_event(0)

    async def exchange_unaffected_calls(self):
        for name in STORE_PROCESSES * 10:
            await self.call("relay-0", name)


@contextlib.asynccontextmanager
async def start_peers(directory, fault):
    async with start_fault_harness(create_link_spec(fault), directory) as harness:
        peers = Peers(harness)
        try:
            yield peers
        finally:
            for context in peers.contexts.values():
                context.network.close()


async def test_partition_cuts_exactly_the_links_between_its_sides(tmp_path):
    sides = [["server-0", "client-0"], ["server-1", "metadata"]]
    async with start_peers(tmp_path, LINK | {"action": "partition", "sides": sides}) as peers:
        await peers.call("server-0", "server-1")
        await peers.begin_fault()
        calls = {(a, b): peers.call(a, b) for a in STORE_PROCESSES for b in STORE_PROCESSES}
        for name, context in peers.contexts.items():
            calls[name, "metadata"] = asyncio.create_task(context.metadata.get("key"))
        cut = {(a, b) for a in ("server-0", "gateway-0") for b in ("server-1", "metadata")}
        cut |= {("server-1", "server-0"), ("server-1", "gateway-0")}
        await asyncio.gather(*(task for link, task in calls.items() if link not in cut))
        await peers.exchange_unaffected_calls()
        assert not any(calls[link].done() for link in cut)
        events = peers.harness.timeline.get_events()
        assert [event.node for event in events] == ["server-0", "server-1", "client-0"]
        await peers.harness.executor.close()
        await asyncio.gather(*calls.values(), return_exceptions=True)
        assert not any(calls[link].exception() for link in cut if "metadata" not in link)


async def test_delayed_messages_arrive_in_order_after_their_sender_has_closed(tmp_path):
    fault = LINK | {"action": "delay_link", "min_packet_size": 1000}
    async with start_peers(tmp_path, fault) as peers:
        await peers.begin_fault()
        await peers.call("server-0", "server-1")
        await peers.call("server-1", "server-0", "y" * 1000)
        connection = await peers.contexts["server-0"].network.get_connection("server-1")
        connection.notify(RECORD, "x" * 1000)
        await peers.harness.wait_for_event(0, lambda event: event.triggered_seconds)
        connection.notify(RECORD, "later")
        connection.close()
        await peers.exchange_unaffected_calls()
        assert set(peers.received) == {"", "y" * 1000}
        await peers.harness.executor.close()
        await wait_until(lambda: peers.received[-2:] == ["x" * 1000, "later"])


@pytest.mark.parametrize(("action", "is_applied"), [("pause", True), ("kill", False)])
async def test_metadata_fault_spares_the_checker(tmp_path, action, is_applied):
    fault = {"at": 1, "duration": "forever", "action": action, "role": "metadata"}
    async with start_peers(tmp_path, fault) as peers:
        await peers.begin_fault()
        write = asyncio.create_task(peers.contexts["server-2"].metadata.put("store", b"1"))
        await peers.exchange_unaffected_calls()
        checker = peers.contexts["relay-0"].metadata
        await checker.put("checker", b"1")
        assert await checker.get("store") is None
        await peers.harness.executor.close()
        await asyncio.gather(write, return_exceptions=True)
        assert bool(await checker.get("store")) == is_applied


async def test_lost_machine_does_not_keep_the_other_side_faulty(tmp_path):
    fault = {"at": 0, "duration": 0, "action": "partition", "sides": [["client-1"], ["server-0"]]}
    spec = create_link_spec(fault)
    spec.machine_indexes["client"][1] = 1
    spec.endpoints["agent-1"] = Endpoint(spec.endpoints["agent-0"].host, 7300)
    async with start_fault_harness(spec, tmp_path) as harness:
        event = await harness.wait_for_event(0, lambda _: True)
        assert event.end_seconds is None
        await harness.timeline.begin_event(
            action="unreachable", role="client", index=1, planned=False
        )
        assert (await harness.wait_for_end(0)).node == "server-0"


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"sides": [["server-0"]]}, "two or more sides"),
        ({"sides": [["server-0"], ["server-3"]]}, "the run has 3 server"),
        ({"sides": [["metadata"], ["metadata-0"]]}, "more than once"),
        ({"action": "delay_link", "sides": []}, "expected two sides"),
        ({"nodes": [1]}, "conflicts with"),
        ({"action": "kill"}, "needs action"),
    ],
)
def test_wrong_sides_are_refused(keys, expected):
    fault = FaultSettings(**LINK | {"action": "partition"} | keys)
    with pytest.raises(ConfigurationError, match=expected):
        validate_faults([fault], 10, {"server": 3})
        resolve_sides(create_link_spec(), fault)
