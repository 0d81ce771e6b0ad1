"""Scripts, the encoding of read bytes, the log's frames, and what faults and caches excuse."""

import random

import pytest
from msgspec import msgpack, structs
from xxhash import xxh3_64_hexdigest

from stamphunt.judge.files.bounds import (
    compute_fault_spans,
    get_final_bounds,
    get_observation_bounds,
)
from stamphunt.judge.files.content import ScriptContent
from stamphunt.judge.files.entries import (
    EntryBatch,
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    SyncWindow,
    TimeSpan,
)
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.log import FORMAT_MAGIC, FrameDecoder, ScriptCursor, encode_frame
from stamphunt.judge.files.rule import StepBounds, judge_answer
from stamphunt.judge.files.script import Script, ScriptStep, StepKind
from stamphunt.model.fault_event import FaultEvent
from stamphunt.model.scenario import Contract
from stamphunt.model.scripted_files import FILE_OPERATIONS

CONTRACT = Contract(heal_window=1)
CONTENT = ScriptContent(
    7,
    ScriptId(1, 0, 0),
    Script(
        [
            ScriptStep(StepKind.CREATE, "a"),
            ScriptStep(StepKind.SYNC_DIRECTORY),
            ScriptStep(StepKind.APPEND, "a", 0, 700),
            ScriptStep(StepKind.READ, "a", 0, 999),
            ScriptStep(StepKind.SYNC, "a"),
        ]
    ),
)
ENTRY = ScriptEntry(
    CONTENT.script_id, 0, 0, ScriptOutcome.FINISHED, 5, 21, [SyncWindow(3, TimeSpan(20, 21))]
)


def create_spans(action, begin, end, role="server", planned=True):
    event = FaultEvent(
        id="",
        action=action,
        role=role,
        index=0,
        node="",
        begin_seconds=begin,
        applied_seconds=begin if planned else None,
        end_seconds=end,
        heal_window_seconds=1,
        planned=planned,
    )
    return compute_fault_spans(0, [event], 3.5)


def test_scripts_of_saved_logs_do_not_change():
    scripts = [generate_script(7, ScriptId(1, number, 255)).steps for number in range(500)]
    assert (FORMAT_MAGIC, xxh3_64_hexdigest(msgpack.encode(scripts))) == (
        b"SHFILES1",
        "a623b7f961805c53",
    )


def test_scripts_use_exactly_the_selected_operations():
    for mask in range(256):
        ids = [ScriptId(1, number, mask) for number in range(60)]
        kinds = {
            step.kind.removeprefix("make_") for i in ids for step in generate_script(7, i).steps
        }
        assert kinds & set(FILE_OPERATIONS) == set(ids[0].list_operations())


def test_any_changed_byte_survives_the_encoding_and_is_located():
    generator, checked_count = random.Random(1), 0
    for number in range(300):
        content = ScriptContent(7, ScriptId(1, number, 15))
        last = len(content.script.steps)
        bounds = StepBounds(name_step=last, size_step=last, data_step=last, last_step=last)
        if not (image := content.script.states[-1].images[0]).size:
            continue
        offset = generator.randrange(max(0, image.size - 99_999), image.size)
        data = bytearray(b"".join(map(content.generate_bytes, image.runs))[offset:])
        query = FileQuery(QueryKind.READ, f"{number}.a", offset, image.size + 1)
        answer = content.encode_read(offset, bytes(data))
        assert judge_answer(content, bounds, query, answer) is None
        assert len(msgpack.encode(answer)) < 300
        data[index := generator.randrange(len(data))] ^= 1
        answer = content.encode_read(offset, bytes(data))
        assert content.decode_range(offset, answer.pieces, offset, image.size) == data
        violation = judge_answer(content, bounds, query, answer)
        assert (violation.start, violation.end) == (offset + index, offset + index + 1)
        checked_count += 1
    assert checked_count > 250


@pytest.mark.parametrize(
    ("spans", "is_excused"),
    [
        (create_spans("power_loss", 20.5, 30), True),
        (create_spans("power_loss", 21.1, 30), False),
        (create_spans("power_loss", 10, 30), False),
        (create_spans("pause", 20.5, 30), False),
        (create_spans("kill", 20.5, 30, role="checker"), False),
        (create_spans("external", 10, None), True),
        (create_spans("crash", 23, 30, planned=False), True),
        (create_spans("kill", 17, 18, role="coordinator"), True),
    ],
)
def test_only_a_fault_between_a_step_and_its_sync_excuses_its_loss(spans, is_excused):
    for sync_reports_loss in (False, True):
        contract = structs.replace(CONTRACT, sync_reports_loss=sync_reports_loss)
        bounds = get_final_bounds(CONTENT.script, ENTRY, contract, spans)
        violation = judge_answer(CONTENT, bounds, FileQuery(QueryKind.STAT, "a"), FileAnswer())
        assert (violation is None) == (is_excused and not sync_reports_loss)


@pytest.mark.parametrize(
    ("kind", "data", "cached_count", "completed_count", "fault_begin", "expected"),
    [
        ("read", b"", 2, 5, 99, None),  # the old size may be cached
        ("read", b"", 5, 5, 99, "size"),
        ("read", bytes(700), 2, 5, 99, "bytes"),  # bytes are not
        ("read", bytes(700), 3, 3, 99, "bytes"),
        ("read", bytes(700), 3, 3, 10, None),
        ("own_read", b"", 0, 3, 99, "size"),
        ("own_read", b"", 0, 3, 10, None),
    ],
)
def test_bounds_of_an_observation(kind, data, cached_count, completed_count, fault_begin, expected):
    query, answer = FileQuery(QueryKind(kind), "a", 0, 999), CONTENT.encode_read(0, data)
    span, spans = TimeSpan(20, 21), create_spans("fill_disk", fault_begin, 100)
    item = ScriptObservation(query, answer, 0, cached_count, completed_count, 5, False, span)
    bounds = get_observation_bounds(CONTENT.script, ENTRY, item, CONTRACT, spans)
    violation = judge_answer(CONTENT, bounds, query, answer)
    assert (violation and violation.kind) == expected


def test_frames_are_decoded_in_any_parts_and_after_a_gap():
    batches = [EntryBatch(0, 1, count, [ENTRY] * count) for count in (9, 1, 5)]
    frames = list(map(encode_frame, batches))
    decoder = FrameDecoder(2)
    parts = [frame[index : index + 1] for frame in frames for index in range(len(frame))][2:]
    assert [item for part in parts for item in decoder.decode_records(part)] == batches[1:]
    assert (decoder.position, decoder.skipped_count) == (len(parts) + 2, len(frames[0]) - 2)


def test_cursor_ends_each_script_once():
    intents = [ScriptEntry(ScriptId(1, number, 0), 0, 0) for number in range(2)]
    first, second = EntryBatch(0, 1, 1, intents), EntryBatch(0, 1, 2, [ENTRY])
    cursor = ScriptCursor()
    batches = [first, second, first, second, EntryBatch(0, 2, 1, []), first]
    assert list(map(cursor.apply_batch, batches)) == [[], [ENTRY], [], [], intents[1:], []]
    assert cursor.list_running_scripts() == []
