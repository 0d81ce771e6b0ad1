"""Held blocks and load overrides, from the coordinator to the clients' calls."""

import time
from collections import Counter
from unittest import mock

import numpy as np
import pytest

from stamphunt.model.layout import split_address
from stamphunt.model.load_override import LoadOverride
from stamphunt.transport.codec import ENCODER
from stamphunt.workload import relay, requests
from stamphunt.workload.held_blocks import HeldBlocks
from stamphunt.workload.messages import PeerRequest
from stamphunt.workload.spool import layout
from tests.support.workload import assert_history_is_complete, run_load


def count_written_blocks(calls):
    return Counter(address for call in calls if call.is_write for address in call.addresses)


def get_unrevised_requests(harness):
    """Return the writer and the index of each request that has begun, or that no scan has seen."""
    return {
        (writer, state >> layout.INDEX_SHIFT)
        for item in harness.relays.values()
        for writer, spool in item._spools.by_writer.items()
        for state in spool.file.arrays.states.tolist()
        if state & layout.STATUS_MASK == layout.STARTED
        or (state & layout.STATUS_MASK == layout.PLANNED and state not in spool.seen_states)
    }


async def list_calls_after(harness, is_known):
    """Return calls that began after `is_known` held for the control link of every relay."""
    await harness.wait_until(lambda: all(is_known(item._link) for item in harness.relays.values()))
    earlier = get_unrevised_requests(harness)
    await harness.wait_until(lambda: earlier.isdisjoint(get_unrevised_requests(harness)))
    start = len(harness.store.calls)
    await harness.wait_for_calls(600)
    return harness.store.calls[start:]


@pytest.fixture(params=["fast_journal", "slow_journal"])
def journal_speed(request, monkeypatch):
    if request.param == "slow_journal":
        monkeypatch.setattr(relay, "_SLOW_JOURNAL_SECONDS", -1.0)


async def test_no_host_writes_a_block_while_it_is_held(tmp_path, journal_speed):
    async with run_load(tmp_path, rotation_fraction=0.5) as harness:
        await harness.wait_for_calls(600)
        held = sorted(dict(count_written_blocks(harness.store.calls).most_common(20)))
        harness.held = np.array(held)
        calls = await list_calls_after(harness, lambda link: link.held.addresses.tolist() == held)
        assert count_written_blocks(calls).keys().isdisjoint(held)
        start = len(harness.store.calls)
        harness.relays["relay-0"]._accept_offer(
            [], [PeerRequest(requests.PEER_WRITE, held[0], 0, 0.0)]
        )
        time.sleep(1.2)
        await list_calls_after(harness, lambda link: True)
        assert count_written_blocks(harness.store.calls[start:]).keys().isdisjoint(held)
        harness.held = harness.held[:0]
        calls = await list_calls_after(harness, lambda link: not len(link.held.addresses))
        assert not count_written_blocks(calls).keys().isdisjoint(held)
        await harness.drain()
    assert_history_is_complete(harness)


async def test_holds_are_published_without_a_pass_over_the_replica_sets(tmp_path):
    async with run_load(tmp_path) as harness:
        controller, index = harness.controller, harness.controller._placement.index
        harness.timeline.begin_fault(4, heal_window=600.0)
        await harness.wait_for_calls(100)
        controller._refresh_control()
        version, harness.held = controller._control.version, np.array([3, 7])
        tables = dict.fromkeys(["locations", "set_counts", "_server_extents", "_table"], object())
        with mock.patch.multiple(index, **tables):  # a lookup or an iteration raises an error
            controller._refresh_control()
        assert controller._held.addresses.tolist() == [3, 7]
        assert controller._control.version == version  # the relays get only the delta


@pytest.mark.parametrize("others", [[], [LoadOverride((0, 1, 2), (), "burst")]])
async def test_idle_override_cancels_the_requests_to_its_servers(tmp_path, journal_speed, others):
    async with run_load(tmp_path) as harness:
        harness.controller.set_overrides([LoadOverride((4,), (), "idle"), *others])
        calls = await list_calls_after(harness, lambda link: link.control.steering.overrides)
        start = len(harness.store.calls)
        time.sleep(0.8)  # stalls the relays
        await harness.wait_for_calls(600)
        calls += harness.store.calls[start:]
        await harness.drain()
    assert {split_address(call.addresses[0])[0] for call in calls} == {0, 2}
    assert_history_is_complete(harness)


def test_delta_has_only_the_changes_unless_the_version_is_unknown():
    original, copy = HeldBlocks(), HeldBlocks()
    original.set_addresses(np.arange(10_000))
    copy.apply_delta(original.get_delta(copy.version))
    for start in range(1, 4):
        original.set_addresses(np.arange(start, start + 10_000))
    delta = original.get_delta(copy.version)
    assert len(ENCODER.encode(delta)) < 100
    copy.apply_delta(delta)
    assert np.array_equal(copy.addresses, original.addresses)
    assert original.get_delta(copy.version) is None
    restarted = HeldBlocks()
    restarted.set_addresses(np.array([5]))
    copy.apply_delta(restarted.get_delta(copy.version))
    assert copy.addresses.tolist() == [5]
