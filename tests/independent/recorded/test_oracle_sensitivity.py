"""Each check fails when one item of a real, passing run is falsified."""

import copy
import dataclasses
import math
import random

from tests.independent import oracle
from tests.independent.harness import RecordedRun
from tests.independent.stamps import PREFILL, ZEROS
from tests.independent.store import DirectoryStore


def test_each_check_detects_one_falsified_item(tmp_path):
    with DirectoryStore(tmp_path / "store") as store, RecordedRun(tmp_path, store) as run:
        run.start_scenario({"duration": "4s", "workload": {"operation_timeout": "20s"}})
        run.check_passing_run()
    record, history = run.record, run.history
    operations = {item.key: item for item in record.list_client_operations()}
    events = oracle.index_events(history)
    # A read of an acknowledged client write that precedes it in the journal.
    line_indexes = {id(event): index for index, event in enumerate(history)}
    read, write = next(
        (read, write)
        for key, read in events.items()
        if read["invoke"]["f"] == "read" and "ok" in read
        if "ok" in (write := events.get((*key[:2], read["ok"]["value"]), {}))
        if line_indexes[id(write["ok"])] < line_indexes[id(read["invoke"])]
    )

    def replace_event(old_event, *new_events):
        index = line_indexes[id(old_event)]
        return [*history[:index], *new_events, *history[index + 1 :]]

    without_intent = replace_event(write["invoke"])
    assert oracle.find_missing_intents(record, without_intent)
    assert oracle.find_unjournaled_store_writes(store.received_writes, record, without_intent)
    assert oracle.find_missing_outcomes(record, replace_event(write["ok"]))
    without_read = [event for event in history if event not in read.values()]
    assert oracle.find_missing_outcomes(record, without_read)
    for writers in (set(), set(record.client_indexes)):
        killed = oracle.Record(operations=record.operations, writers_without_spool=writers)
        assert oracle.find_missing_outcomes(killed, without_read)
    assert oracle.find_reused_stamps(record, [*history, write["invoke"]])
    wrong_value = replace_event(read["ok"], {**read["ok"], "value": PREFILL})
    assert oracle.find_false_outcomes(record, wrong_value)
    wrong_outcome = replace_event(write["ok"], {**write["ok"], "type": "fail"})
    assert oracle.find_false_outcomes(record, wrong_outcome)
    assert oracle.find_order_contradictions(record, [read["ok"], write["invoke"]])
    assert oracle.find_unconfirmed_fences(record, [{**write["ok"], "type": "fence"}])

    stale_read = copy.copy(operations[oracle.get_key(read["ok"])])
    stale_read.stamp = 0
    falsified = oracle.Record(operations=[*record.operations, stale_read])
    assert oracle.find_illegal_reads(falsified) == [stale_read]
    rewrite = dataclasses.replace(stale_read, is_write=True, writer=2**32, begin=math.inf)
    assert oracle.find_unplanned_writes(oracle.Record(operations=[*record.operations, rewrite]))
    without_read_back = oracle.Record(operations=record.list_client_operations())
    assert oracle.find_unread_blocks(without_read_back)
    store.write_replicas(stale_read.file, stale_read.block, b"x", ["replica-1"])
    assert run.find_wrong_stored_blocks() == {(stale_read.file, stale_read.block)}


def generate_linearizable_record(generator):
    """Operation `index` takes effect at time `index`. An unknown write may end before that."""
    record, stamp = oracle.Record(), ZEROS
    for index in range(1, 9):
        begin, end = index - generator.uniform(1, 3), index + generator.uniform(0, 2)
        is_write, status = generator.random() < 0.5, "OK"
        if is_write:
            stamp = index
            if generator.random() < 0.2:
                end, status = begin + 0.1, "UNKNOWN"
        record.operations.append(
            oracle.Operation("f0", 0, 1, index, is_write, begin, stamp, 0, end, status)
        )
    return record


def test_linearizable_record_proves_no_finding():
    generator = random.Random(1)
    findings = [
        {"file": "f0", "block": 0, "content": stamp, "source": "read", "summary": ""}
        for stamp in range(9)
    ]
    for _ in range(20_000):
        record = generate_linearizable_record(generator)
        assert len(oracle.find_unproven_findings(record, findings)) == len(findings), record
