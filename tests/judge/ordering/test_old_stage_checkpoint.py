"""Checkpoints and baselines from before the stage counted the outcomes in the log."""

from msgspec import msgpack, structs

from stamphunt.coordinator.accounting import count_journaled_outcomes
from stamphunt.coordinator.baseline import _subtract_baseline
from stamphunt.judge.ordering.stage_state import TOTALS_DTYPE
from stamphunt.judge.protocol import ShardStatus
from stamphunt.model.evidence import OutcomeCounts
from stamphunt.model.histogram import create_histogram
from tests.support.ordering_logs import LogJudge, ScriptedLog


def create_log():
    """Return a log, and a length at which some of its outcomes wait for a watermark."""
    log = ScriptedLog()
    writer, reader = log.hosts
    for seconds in (0.1, 0.4, 0.7):
        stamp = writer.add_write(0, seconds, seconds + 0.01, count=3)
        reader.add_read(0, stamp, seconds + 0.08, seconds + 0.09, count=2)
        log.ship_records(seconds + 0.1)
        if seconds == 0.4:
            record_count = sum(map(len, log.appends))
    return log.finish_log(1), record_count


def get_status(judge):
    ordered = judge.ordered
    return ShardStatus(
        position=0,
        log_position=0,
        lag_seconds=0,
        lag_histogram=create_histogram(),
        counts=ordered.counts,
        history_lost=False,
        unsettled_writers=ordered.get_unsettled_writers(),
        ordering=ordered.stage.get_status(),
    )


async def test_totals_include_the_outcomes_before_an_old_checkpoint(tmp_path, monkeypatch):
    records, record_count = create_log()
    judge = LogJudge(records, tmp_path)
    await judge.apply_records(record_count)
    assert judge.ordered.counts.reads_judged == 2
    saved = msgpack.decode(judge.ordered.stage.encode_checkpoint())
    saved["totals"] = saved["totals"][: TOTALS_DTYPE.fields["acknowledged_count"][1]]
    data = msgpack.encode(saved)
    monkeypatch.setattr(judge.ordered.stage, "encode_checkpoint", lambda: data)
    judge.restore_checkpoint()
    await judge.apply_records()
    totals = count_journaled_outcomes([get_status(judge)])
    assert totals == OutcomeCounts(writes_acknowledged=9, reads_served=6)


async def test_old_baseline_is_subtracted_from_the_totals(tmp_path):
    judge = LogJudge(create_log()[0], tmp_path)
    await judge.apply_records()
    status = get_status(judge)
    ordering = structs.replace(status.ordering, load_writes_acknowledged=0, load_reads_returned=0)
    difference = _subtract_baseline(status, structs.replace(status, ordering=ordering))
    assert count_journaled_outcomes([difference]) == OutcomeCounts()
