"""The stage answers status queries from counters, which must equal a scan of its operations."""

import random
from collections import Counter

from stamphunt.judge.ordering import hash_table
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.ordering.stage_state import UNREPORTED_STATES, OperationState
from stamphunt.model.content import split_stamp
from stamphunt.model.records import RecordKind
from tests.support.ordering_logs import LAYOUT, ScriptedLog


def create_log(generator):
    """Hosts are dropped and writers closed, and there are enough writers to resize their table."""
    log, planned = ScriptedLog(host_count=4), []
    for step in range(1, 1200):
        host, now = generator.choice(log.hosts), step / 100
        host.writer += len(log.hosts) * (generator.random() < 0.7)
        address, count = generator.randrange(400), generator.randint(1, 3)
        planned.append((host, address, host.plan_write(address, count), count))
        host.add_record(RecordKind.READ_ABANDONED, address, host.create_operation(), now, now)
        if generator.random() < 0.9:
            owner, address, stamp, count = planned.pop(generator.randrange(len(planned)))
            names = "ACKNOWLEDGED", "UNKNOWN", "STARTED", "NOT_ISSUED"
            kind = RecordKind[f"WRITE_{generator.choice(names)}"]
            owner.add_record(kind, address, stamp, now, now, count=count)
        if step % 10 == 0:
            log.ship_records(now + 0.005)
        elif step % 97 == 0:
            log.add_control(RecordKind.HOST_DROPPED, now, generator.randrange(len(log.hosts)))
        elif step % 31 == 0:
            log.add_control(RecordKind.WRITER_CLOSED, now, host.writer)
    return log.finish_log(13.0)


def test_counters_equal_a_scan_after_every_chunk_and_checkpoint():
    generator = random.Random(1)
    records, stage = create_log(generator), OrderingStage(LAYOUT)
    states, table_sizes = set(), set()
    while stage.log_position < len(records):
        stage.order_records(records[stage.log_position :][: generator.randrange(1, 100)])
        if stage.log_position > 0.9 * len(records):
            stage = OrderingStage.decode_checkpoint(LAYOUT, stage.encode_checkpoint())
        else:
            table_sizes.add(len(stage._arrays.writers))
        writers, counts = set(), Counter()
        for row in hash_table.get_rows(stage._arrays.operations):
            states.add(int(row["state"]))
            if row["state"] in (OperationState.PLANNED, OperationState.WRITING):
                writers.add(split_stamp(int(row["key"]))[0])
            elif row["state"] in UNREPORTED_STATES:
                counts[int(row["host"])] += int(row["count"])
        assert stage.get_open_writers().tolist() == sorted(writers)
        assert stage.get_status().without_outcome_by_host == counts
    assert states >= {OperationState.PLANNED, OperationState.WRITING, *UNREPORTED_STATES}
    assert len(table_sizes) > 1
