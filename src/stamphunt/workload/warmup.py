"""Compiles or loads the workload's kernels before client processes are forked."""

import numpy as np

from stamphunt.model.layout import Layout
from stamphunt.model.placement import Placement
from stamphunt.model.records import RecordKind
from stamphunt.model.scenario import Scenario
from stamphunt.targets.protocol import allocate_buffer
from stamphunt.workload.messages import LoadControl
from stamphunt.workload.outbox import Outbox
from stamphunt.workload.planner.hints import HintQueue
from stamphunt.workload.planner.mix import compute_mix
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.record_kernels import append_outcomes, fill_writes
from stamphunt.workload.relay_kernels import group_by_shard
from stamphunt.workload.statistics import RelayStatistics


def load_kernels() -> None:
    scenario = Scenario()
    layout = Layout(
        run_id=1,
        block_size=512,
        file_count=1,
        file_blocks=8,
        prefill_blocks=0,
        region_blocks=8,
        shard_count=1,
    )
    placement = Placement([[0]], 8, 1, np.zeros(1, np.int64))
    planner = Planner(scenario, layout, writer=2)
    planner.apply_control(LoadControl(), placement)
    table = planner.plan_requests(1, 0.0, 1, 1).table
    planner.preview_writes(0, 1)

    outbox = Outbox(layout, writer=2)
    outbox.add_begins(table, 0, 1)
    outbox.add_range(RecordKind.WRITE_FENCED, 0, 1, 1)
    state, records, buffer = outbox.writer_state, outbox.get_scratch(1)[:0], allocate_buffer(4096)
    fill_writes(state, table, 0, buffer)
    indexes, follow_ups = np.zeros(0, np.int64), planner.follow_ups.rows
    append_outcomes(state, records, table, indexes, buffer, buffer, False, 0, follow_ups, 0)

    group_by_shard(records, 1, records, np.zeros(1, np.int64))
    statistics = RelayStatistics()
    statistics.set_active_faults(placement, {"": [0]})
    statistics.add_records(records)
    HintQueue(compute_mix(scenario.workload)).observe_records(records, 0.0)
