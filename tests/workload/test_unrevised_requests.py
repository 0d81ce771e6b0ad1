"""Which requests a client starts if its relay has not revised them. Times are arguments."""

import numpy as np
import pytest

from stamphunt.clock.machine import read_raw_time
from stamphunt.model.content import make_stamp
from stamphunt.model.load_override import LoadOverride
from stamphunt.model.scenario import Contract
from stamphunt.stamp.blocks import identify_bytes
from stamphunt.stamp.pieces import BlockPiece, identify_piece
from stamphunt.workload import requests
from stamphunt.workload.dispatcher import Dispatcher
from stamphunt.workload.messages import LoadControl, Steering
from stamphunt.workload.requests import NEVER, create_requests
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool import layout, revision
from stamphunt.workload.spool.client_kernels import ADDRESS, IS_WRITE
from stamphunt.workload.spool.host import HostSpools
from stamphunt.workload.spool.writer import SpoolWriter
from tests.support.nodes import create_spec
from tests.support.workload import PLACEMENT, create_scenario

WRITER = 2
SPEC = create_spec(
    [],
    create_scenario(block_writes_per_second=400),
    Contract(consistency="regular", heal_window=1.0, late_write_window=1.0),
    server_count=6,
)


class ClientHost:
    def __init__(self, directory):
        self.writer = SpoolWriter(SPEC, directory, WRITER)
        self.spools = HostSpools(SPEC, directory, pytest.fail)
        self.spools.open_spool(WRITER)
        self.dispatcher = Dispatcher(SPEC, 0, 0, self.spools, interval=0.25)
        self.dispatcher.set_load(LoadControl(rate_multiplier=1.0, files=(0, 3)), 0.0)
        self._table = ServerTable(PLACEMENT, 3)
        self.set_steering()

    def set_steering(self, overrides=(), held=()):
        steering, addresses = Steering(overrides=list(overrides)), np.array(held, np.int64)
        self.dispatcher.set_steering(steering, addresses, self._table, is_journal_slow=False)

    def start_calls(self, now):
        """Confirm the planned requests, and return (address, is_write) of those due by `now`."""
        self.spools.confirm_journal_batch(self.spools.take_intents(), NEVER, now)
        table, _, _ = self.writer.start_calls(now, now, NEVER, NEVER)
        return [] if table is None else list(map(tuple, table[[ADDRESS, IS_WRITE], :-1].T.tolist()))


@pytest.fixture
def host(tmp_path, monkeypatch):
    monkeypatch.setattr(revision, "SHARED_MEMORY_DIRECTORY", tmp_path)
    host = ClientHost(tmp_path)
    yield host
    host.spools.close()
    host.writer.close()


def test_unidentified_pieces_are_not_read_again_and_do_not_hide_a_mix(host):
    events, now = np.zeros(200, layout.EVENT_DTYPE), read_raw_time()
    events["address"], events["operation"] = 8, make_stamp(WRITER, 17)
    events["content"] = [
        identify_piece(SPEC.layout, 8, BlockPiece(start, b"x")) for start in range(len(events))
    ]
    events["address"][-1] = 9
    events["content"][-1] = identify_bytes(SPEC.layout, 9, b"x" * SPEC.layout.block_size)
    host.dispatcher.repeat_mixed_reads(events, now)
    assert host.start_calls(now) == [(9, False)]


@pytest.mark.parametrize("mode", ["idle", "reads"])
def test_steering_change_during_an_override_keeps_the_repetition_of_a_mixed_read(host, mode):
    overrides, now = [LoadOverride((4,), (), mode)], read_raw_time()
    host.set_steering(overrides)
    events = np.zeros(1, layout.EVENT_DTYPE)
    events["address"], events["operation"] = 9, make_stamp(WRITER, 16)
    events["content"] = identify_bytes(SPEC.layout, 9, b"x" * SPEC.layout.block_size)
    host.dispatcher.repeat_mixed_reads(events, now)
    scheduled = create_requests(1, address=10, count=1, due_at=now, writer=WRITER)
    host.spools.add_requests(scheduled, is_ordered=True)
    inserted = create_requests(1, address=11, count=1, writer=WRITER, pattern=requests.WRITE)
    host.spools.add_requests(inserted, is_ordered=False)
    host.set_steering(overrides, held=[9])
    assert host.start_calls(now) == [(9, False)]
