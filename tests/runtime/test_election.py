"""One candidate at a time coordinates a cluster, and nothing accepts an earlier term."""

import asyncio
from functools import partial

import pytest
from msgspec import structs

from stamphunt.metadata.store import MetadataUnavailableError
from stamphunt.model.errors import ConfigurationError
from stamphunt.runtime import election
from stamphunt.runtime.election import LEASE_SECONDS, SESSION_KEY, LeaseCandidate, renew_lease
from stamphunt.runtime.terms import TermGate, call_coordinator, get_holder_index
from stamphunt.transport.method import Method, RpcError, StaleTermError
from tests.support.memory_store import MemoryStore
from tests.support.nodes import create_context, create_spec
from tests.support.simulation.loop import SimulatedLoop

NAMES = ["agent-1", "relay-0", *(f"coordinator-{index}" for index in range(4))]
ORDER = Method("test.order", str, str)


def create_cluster_spec():
    return structs.replace(create_spec(NAMES), machine_names=("coordinator", "h1", "h2", "h3"))


class UnreliableStore(MemoryStore):
    is_down = False

    async def get_prefix(self, prefix):
        if self.is_down:
            raise MetadataUnavailableError
        entries = await super().get_prefix(prefix)
        await asyncio.sleep(0.01)  # so that all standbys claim the same version
        return entries


class Election:
    async def start(self):
        self.spec, self.store = create_cluster_spec(), UnreliableStore()
        await self.store.put(SESSION_KEY, b"first")
        self.first_claim = await self.create_candidate(0).preempt_lease(b"first")
        self.renewal = asyncio.create_task(renew_lease(self.store))
        waits = (self.create_candidate(index).wait_for_lease() for index in (1, 2, 3))
        self.standbys = list(map(asyncio.create_task, waits))
        return self

    def create_candidate(self, index):
        return LeaseCandidate(self.spec, self.store, index)

    def list_claims(self):
        return [task.result() for task in self.standbys if task.done()]


def run_on_virtual_time(test):
    async def run_test():
        await test(await Election().start())
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(0)

    return lambda: SimulatedLoop().run_until_complete(run_test())


@run_on_virtual_time
async def test_one_standby_claims_a_later_term_once_the_renewals_stop(cluster):
    await asyncio.sleep(100)
    assert await election.find_silent_term(cluster.store) is None
    cluster.renewal.cancel()
    assert await election.find_silent_term(cluster.store) == cluster.first_claim.term
    assert cluster.list_claims() == []
    await asyncio.sleep(LEASE_SECONDS - 2)
    (claim,) = cluster.list_claims()
    assert claim.is_takeover and claim.term > cluster.first_claim.term

    restarted = cluster.create_candidate(get_holder_index(cluster.spec, claim.term))
    later = await asyncio.wait_for(restarted.wait_for_lease(), 1)
    assert not later.is_takeover and later.term > claim.term
    returned = await asyncio.wait_for(cluster.create_candidate(0).preempt_lease(b"first"), 1)
    assert returned.is_takeover and returned.term > later.term


@run_on_virtual_time
async def test_outage_of_etcd_does_not_count_against_the_lease(cluster):
    cluster.renewal.cancel()
    await asyncio.sleep(LEASE_SECONDS - 1)
    cluster.store.is_down = True
    await asyncio.sleep(100)
    cluster.store.is_down = False
    await asyncio.sleep(LEASE_SECONDS - 1)
    assert cluster.list_claims() == []


@run_on_virtual_time
async def test_command_that_a_later_one_has_replaced_gets_no_term(cluster):
    await cluster.store.put(SESSION_KEY, b"second")
    with pytest.raises(ConfigurationError, match="taken over"):
        await cluster.create_candidate(0).preempt_lease(b"first")


def start_process(spec, directory, name, handler=lambda text, _: text):
    context = create_context(spec, name, directory)
    context.network.admit_term = TermGate(directory, name == "agent-1").admit_term
    context.network.register(ORDER, handler)
    context.network.listen(name)
    return context


async def test_machine_refuses_an_old_term_on_an_open_connection_and_after_a_restart(tmp_path):
    spec, orders = create_cluster_spec(), []
    start = partial(
        start_process, spec, tmp_path, handler=lambda text, _: orders.append(text) or ""
    )
    agent, relay = start("agent-1").network, start("relay-0").network
    old, new = (create_context(spec, name, tmp_path).network for name in NAMES[2:4])
    old.term, new.term = 4, 9
    for name in "agent-1", "relay-0":
        await old.call(name, ORDER, "early", None)
    await new.call("agent-1", ORDER, "new", None)
    for name in "agent-1", "relay-0":
        with pytest.raises(StaleTermError):
            await old.call(name, ORDER, "wipe", None)
    assert orders == ["early", "early", "new"]
    assert not TermGate(tmp_path, is_agent=True).admit_term(old.term)
    for network in agent, relay, old, new:
        network.close()


async def test_reply_of_a_coordinator_whose_term_has_ended_is_discarded(tmp_path):
    def reply_after_takeover(*_):
        TermGate(tmp_path, is_agent=True).admit_term(10)
        return "old"

    spec = create_cluster_spec()
    old = start_process(spec, tmp_path, "coordinator-0", reply_after_takeover)
    new = start_process(spec, tmp_path, "coordinator-2", lambda *_: "new")
    relay = create_context(spec, "relay-0", tmp_path)
    with pytest.raises(RpcError, match="ended before the reply"):
        await call_coordinator(relay, ORDER, "", None)
    assert await call_coordinator(relay, ORDER, "", None) == "new"
    for context in old, new, relay:
        context.network.close()
