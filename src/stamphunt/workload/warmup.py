"""Compiles or loads the workload's kernels before client processes are forked."""

import numpy as np

from stamphunt.model.layout import Layout
from stamphunt.model.placement import Placement
from stamphunt.model.records import TIMED_RECORD_DTYPE
from stamphunt.model.scenario import Scenario
from stamphunt.workload.messages import Steering
from stamphunt.workload.planner.planner import Planner
from stamphunt.workload.server_table import ServerTable
from stamphunt.workload.spool import client_kernels, layout, relay_kernels
from stamphunt.workload.spool.records import copy_until_invalid
from stamphunt.workload.statistics import RelayStatistics


def load_kernels() -> None:
    run_layout = Layout(
        run_id=1,
        block_size=512,
        file_count=1,
        file_blocks=8,
        prefill_blocks=0,
        region_blocks=8,
        shard_count=1,
    )
    planner = Planner(Scenario(), run_layout, host_index=0, start_id=0)
    planner.set_files(0, 0)
    planner.set_placement(ServerTable(Placement([[0]], 8, 1, np.zeros(1, np.int64)), 1))
    planner.set_steering(Steering(full_servers=[0]))
    planned = planner.aim_writes(planner.plan_requests(1), np.zeros(1, np.int64))
    planner.steer_requests(planned)

    header, integers = np.zeros(layout.HEADER_WORDS, np.int64), np.zeros(1, np.int64)
    events, records = np.zeros(1, layout.EVENT_DTYPE), np.zeros(1, TIMED_RECORD_DTYPE)
    arrays = layout.SpoolArrays(header, integers, integers, integers, integers, planned, events)
    spool = layout.create_handle(arrays)
    relay_kernels.add_requests(spool, planned[:0], True, records, 0)
    relay_kernels.cancel_requests(spool)
    relay_kernels.mark_held_writes(spool, integers, integers, False)
    relay_kernels.scan_slots(
        spool, integers, relay_kernels.ScanTimes(0, 0, 0, 0, 0), 0, records, 0, planned, 0
    )
    relay_kernels.collect_upcoming(spool, integers, planned, 0)
    relay_kernels.collect_events(spool, 0, events, 0)
    relay_kernels.end_interrupted_calls(spool, 0)
    relay_kernels.publish_slots(header, 0, 0)
    copy_until_invalid(events, records)
    RelayStatistics(0, 0.0).add_events(events, 0.0)

    cursor, columns = client_kernels.create_cursor(arrays), integers[:0]
    table = np.zeros((client_kernels.FIELD_COUNT, 1), np.int64)
    words, statuses = np.zeros(0, np.uint64), np.zeros(0, np.uint8)
    client_kernels.start_calls(spool, cursor, 0, 0, 0, 0, table)
    client_kernels.fill_writes(header, table, words)
    client_kernels.verify_reads(header, table, columns, words, statuses, integers)
    client_kernels.record_outcomes(spool, cursor, table, columns, statuses, integers, False, 0)
    client_kernels.record_timeouts(spool, cursor, table, 0)
    client_kernels.record_event(spool, layout.CallDetails(0, 0, 0, 0, False), 0, 0, 0, 0)
