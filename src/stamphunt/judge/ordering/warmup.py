"""Compile or load the kernels of the encoder and of the ordering stage."""

import numpy as np

from stamphunt.clock.client import Exchange
from stamphunt.judge.ordering import operations
from stamphunt.judge.ordering.entries import decode_entries
from stamphunt.judge.ordering.host_timeline import HostTimeline
from stamphunt.judge.ordering.stage import OrderingStage
from stamphunt.judge.ordering.stage_state import OPERATION_DTYPE
from stamphunt.model.content import FIRST_CLIENT_WRITER, make_stamp
from stamphunt.model.layout import Layout
from stamphunt.model.records import TIMED_RECORD_DTYPE, RecordKind


def load_kernels(layout: Layout) -> None:
    timeline = HostTimeline(layout, host_index=0, clock_id=1, spool_id=1)
    timeline.add_exchange(Exchange(sent_at=1, reference_time=1, received_at=2, epoch=1))
    records = np.zeros(1, TIMED_RECORD_DTYPE)
    records["kind"], records["operation"] = (
        RecordKind.READ_RESULT,
        make_stamp(FIRST_CLIENT_WRITER, 1),
    )
    records["number"] = records["count"] = 1
    batch = timeline.encode_records(records, unix_offset=0)[0]
    stage = OrderingStage(layout)
    stage.order_records(batch)
    stage.order_records(timeline.encode_watermark(scanned_at=0, is_last=True))
    operations.find_unreported_writes(np.zeros(1, OPERATION_DTYPE), np.ones(1, np.bool_))
    decode_entries(batch, 0)
