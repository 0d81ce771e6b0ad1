"""Scripts, the encoding of read bytes, the log's frames, and what faults and caches excuse."""

import random

import pytest
from msgspec import msgpack, structs
from xxhash import xxh3_64_hexdigest

from stamphunt.deployment.plan import plan_run
from stamphunt.judge.files.bounds import (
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
from stamphunt.judge.files.fault_scope import compute_fault_spans, has_outage
from stamphunt.judge.files.final_state import count_checked_steps
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.log import FORMAT_MAGIC, FrameDecoder, ScriptCursor, encode_frame
from stamphunt.judge.files.protocol import ClientAnswers
from stamphunt.judge.files.rule import StepBounds, judge_answer
from stamphunt.judge.files.script import Script, ScriptStep, StepKind
from stamphunt.model.fault_event import CHECKER_PROCESS_DETAIL, FaultEvent
from stamphunt.model.scenario import Contract
from stamphunt.model.scenario_file import convert_scenario
from stamphunt.model.scripted_files import FILE_OPERATIONS
from stamphunt.targets.registry import load_adapter

CONTRACT = Contract(heal_window=1)
HOLDERS = 0, 1, 2
SPEC = plan_run(
    convert_scenario(
        {"target": {"server_count": 6}, "workload": {"client_count": 3, "host_count": 3}},
        lambda name: load_adapter(name).options_type,
    ),
    None,
)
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


def create_events(action, indexes, begin=20.5, end=30, role="server", planned=True):
    return [
        FaultEvent(
            id="",
            action=action,
            role=role,
            index=index,
            node="",
            begin_seconds=begin,
            applied_seconds=begin if planned else None,
            end_seconds=end,
            heal_window_seconds=1,
            planned=planned,
        )
        for index in indexes
    ]


def create_spans(events):
    return compute_fault_spans(SPEC, lambda: events, 3.5)


def test_scripts_of_saved_logs_do_not_change():
    scripts = [generate_script(7, ScriptId(1, number, 255)).steps for number in range(500)]
    scripts = [[step[:6] for step in steps] for steps in scripts]  # the fields of version 1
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
    ("events", "replica_sets", "is_excused"),
    [
        (create_events("power_loss", HOLDERS), [HOLDERS], True),
        (create_events("power_loss", HOLDERS, 21.1), [HOLDERS], False),
        (create_events("power_loss", HOLDERS, 10), [HOLDERS], False),
        (create_events("power_loss", [0, 1]), [HOLDERS], False),
        (create_events("power_loss", [1, 2, 3, 4]), [HOLDERS], False),
        (create_events("power_loss", [3, 4, 5]), [HOLDERS, (3, 4, 5)], True),
        (create_events("power_loss", [3, 4, 5]), [], True),
        (create_events("power_loss", [0, 1]), [], False),
        (create_events("kill", [0], 10) + create_events("kill", [1, 2]), [HOLDERS], True),
        (create_events("command", [0], 10) + create_events("kill", [1, 2]), [HOLDERS], False),
        (create_events("pause", HOLDERS), [], False),
        (create_events("partition", HOLDERS), [], False),
        (create_events("command", HOLDERS), [], False),
        (create_events("external", HOLDERS, 10, None), [], True),
        (create_events("crash", HOLDERS, 23, planned=False), [], True),
        (create_events("kill", [0], role="metadata"), [HOLDERS], True),
        (create_events("kill", [0], role="client"), [HOLDERS], True),
        (create_events("partition", [0], role="client"), [], False),
        (create_events("unreachable", [1], 5, None, "client", planned=False), [], False),
        (create_events("kill", [0], role="checker"), [], False),
        (create_events("kill", [0], 19, 19, "coordinator"), [], False),
        (create_events("crash", HOLDERS, 19, 19.5, planned=False), [], False),
        # These crashes had ended before the run clock stopped.
        (
            create_events("kill", [0], 22, 22, "coordinator")
            + create_events("power_loss", HOLDERS, 18, 19),
            [],
            False,
        ),
        (
            create_events("crash", [0], 19, 19.1, "coordinator", planned=False)
            + create_events("power_loss", HOLDERS, 18, 19),
            [],
            False,
        ),
        # The run clock stood still, so the window may be earlier than its bounds say.
        (
            create_events("crash", [0], 18.9, 19.1, "coordinator", planned=False)
            + create_events("power_loss", HOLDERS, 18, 19),
            [],
            True,
        ),
        (
            create_events("kill", [0], 19, 19, "coordinator")
            + create_events("crash", HOLDERS, 19, 19.5, planned=False),
            [],
            True,
        ),
    ],
)
def test_only_a_crash_on_its_path_before_its_sync_excuses_a_lost_step(
    events, replica_sets, is_excused
):
    window = structs.replace(ENTRY.sync_windows[0], replica_sets=tuple(replica_sets))
    entry = structs.replace(ENTRY, sync_windows=[window])
    for sync_reports_loss in (False, True):
        contract = structs.replace(CONTRACT, sync_reports_loss=sync_reports_loss)
        bounds = get_final_bounds(CONTENT.script, entry, contract, create_spans(events))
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
    span, spans = TimeSpan(20, 21), create_spans(create_events("fill_disk", [0], fault_begin, 100))
    item = ScriptObservation(query, answer, 0, cached_count, completed_count, 5, False, span)
    bounds = get_observation_bounds(CONTENT.script, ENTRY, item, CONTRACT, spans)
    violation = judge_answer(CONTENT, bounds, query, answer)
    assert (violation and violation.kind) == expected


@pytest.mark.parametrize("kind", [StepKind.TRUNCATE, StepKind.TRUNCATE_PATH])
@pytest.mark.parametrize(
    ("events", "completed_count", "size", "is_legal"),
    [
        (create_events("power_loss", [0], 25), 6, 4096, True),
        (create_events("power_loss", [0], 25, role="client"), 6, 4096, True),
        (create_events("power_loss", [0], 25), 6, 699, False),  # below the synced size
        (create_events("power_loss", [0], 25), 6, 55297, False),  # above the issued size
        (create_events("power_loss", [0], 25), 7, 4096, False),  # the truncation was synced
        (create_events("power_loss", [0], 10), 6, 4096, False),  # before the truncation
        (create_events("power_loss", [1], 25, role="client"), 6, 4096, False),
        (create_events("partition", [0], 25), 6, 4096, False),
        ([], 6, 4096, False),
    ],
)
def test_only_a_crash_leaves_a_part_of_an_unsynced_extension(
    kind, events, completed_count, size, is_legal
):
    steps = [ScriptStep(kind, "a", size=55296), ScriptStep(StepKind.SYNC, "a")]
    script = Script([*CONTENT.script.steps, *steps, ScriptStep(StepKind.CLOSE, "a")])
    entry = structs.replace(ENTRY, outcome=ScriptOutcome.FAILED, completed_count=completed_count)
    query, answer, count = FileQuery(QueryKind.STAT, "a"), FileAnswer(size=size), completed_count
    item = ScriptObservation(query, answer, 1, count, count, count, True, TimeSpan(22, 31))
    for bounds in (
        get_final_bounds(script, entry, CONTRACT, create_spans(events)),
        get_observation_bounds(script, entry, item, CONTRACT, create_spans(events), HOLDERS),
    ):
        violation = judge_answer(ScriptContent(7, CONTENT.script_id, script), bounds, query, answer)
        assert (violation and violation.kind) == (None if is_legal else "size")


def test_crash_of_a_checker_process_does_not_concern_the_hosts_mount():
    (event,) = create_events("crash", [0], role="client", planned=False)
    assert create_spans([event]) != create_spans([])
    assert create_spans([structs.replace(event, detail=CHECKER_PROCESS_DETAIL)]) == create_spans([])


def test_outage_concerns_only_its_own_hosts_and_servers():
    events = create_events("kill", [1], 5, None, "client") + create_events("partition", [5])
    spans, span = create_spans(events), TimeSpan(20, 21)
    assert not has_outage(spans, span, [0, 2], HOLDERS)
    assert has_outage(spans, span, [0, 4], HOLDERS)
    assert has_outage(spans, span, [0], [3, 4, 5])
    assert has_outage(spans, span, [0], None)
    assert not has_outage(spans, TimeSpan(40, 41), [0], None)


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


@pytest.mark.parametrize(("is_corrupt", "expected_count"), [(False, 5), (True, 0)])
def test_content_that_only_a_lost_step_excuses_is_not_counted_as_checked(
    is_corrupt, expected_count
):
    steps = [*CONTENT.script.steps, ScriptStep(StepKind.PEER_APPEND, "a", 700, 9)]
    content = ScriptContent(7, CONTENT.script_id, Script(steps))
    entry = structs.replace(ENTRY, outcome=ScriptOutcome.FAILED, seconds=30)
    contract = structs.replace(CONTRACT, sync_reports_loss=False)
    spans = create_spans(create_events("power_loss", HOLDERS, 25))  # after the last sync
    data = content.generate_step_bytes(3) + b"?" * 9 * is_corrupt
    reply = ClientAnswers([content.encode_read(0, data)])
    assert count_checked_steps(content, entry, contract, spans, reply) == expected_count


def test_incomplete_listing_just_before_a_coordinator_crash_is_illegal():
    """No server has a fault."""
    spec = structs.replace(SPEC, machine_names=("first", "second"))
    events = create_events("crash", [0], 24, 24.1, "coordinator", planned=False)
    query, answer = FileQuery(QueryKind.LIST, ""), FileAnswer(names=[])
    observation = ScriptObservation(query, answer, 1, 5, 5, 5, False, TimeSpan(22, 22.1))
    spans = compute_fault_spans(spec, lambda: events, 3.5)
    bounds = get_observation_bounds(CONTENT.script, ENTRY, observation, CONTRACT, spans, HOLDERS)
    assert judge_answer(CONTENT, bounds, query, answer)
