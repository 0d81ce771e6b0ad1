"""Which faults reach a reply about a scripted file, and what an excused reply counts as."""

import itertools

import pytest
from msgspec import structs

from stamphunt.judge.files.bounds import get_observation_bounds
from stamphunt.judge.files.entries import (
    FileAnswer,
    FileQuery,
    QueryKind,
    ScriptEntry,
    ScriptObservation,
    ScriptOutcome,
    TimeSpan,
)
from stamphunt.judge.files.excuses import count_excused_reply
from stamphunt.judge.files.generator import generate_script
from stamphunt.judge.files.identity import ScriptId
from stamphunt.judge.files.observations import SHARED_LISTING, is_suspect, judge_observations
from stamphunt.judge.files.rule import judge_answer
from stamphunt.model.obligations import ObligationAccount
from tests.judge.files.test_file_log import (
    CONTENT,
    CONTRACT,
    ENTRY,
    HOLDERS,
    SPEC,
    create_events,
    create_spans,
)

OTHER_SET = 3, 4, 5


def create_healing_events(action, role="server", end=10):
    events = create_events(action, [0], 5, end, role)
    return [structs.replace(item, heal_window_seconds=60) for item in events]


@pytest.mark.parametrize("symbol", ["ENOENT", "ESTALE"])
@pytest.mark.parametrize(
    ("events", "opened_seconds", "unsynced_seconds", "is_legal"),
    [
        (create_healing_events("kill"), 19, 20, False),
        (create_healing_events("kill"), 9, 20, True),
        (create_healing_events("kill"), 10.5, 20, True),  # the hook may have returned early
        (create_healing_events("kill"), 19, 9, True),  # an unsynced creation may be lost
        (create_healing_events("kill", end=None), 19, 20, True),
        (create_healing_events("slow_disk"), 19, 20, False),
        (create_healing_events("slow_disk"), 9, 20, True),
        (create_healing_events("command"), 19, 20, True),
        (create_healing_events("pause", "client"), 19, 20, True),
        (create_healing_events("kill", "metadata"), 19, 20, True),
        (create_events("kill", OTHER_SET, 5, None), 9, 20, False),
        (create_healing_events("kill"), None, 20, True),  # an older log lacks the time
    ],
)
def test_server_fault_invalidates_no_file_that_is_opened_after_it(
    events, opened_seconds, unsynced_seconds, is_legal, symbol
):
    query, answer = FileQuery(QueryKind.STEP, "a"), FileAnswer(error=symbol)
    span, spans = TimeSpan(unsynced_seconds, 21), create_spans(events)
    item = ScriptObservation(query, answer, 0, 3, 3, 4, False, span, opened_seconds=opened_seconds)
    bounds = get_observation_bounds(CONTENT.script, ENTRY, item, CONTRACT, spans, HOLDERS)
    assert (judge_answer(CONTENT, bounds, query, answer) is None) == is_legal


def create_empty_listing(span):
    """Return the entry of a finished script whose names a listing omits."""

    def create_entry(number):
        script_id = ScriptId(1, number, 1)
        count = len(generate_script(SPEC.layout.run_id, script_id).steps)
        item = ScriptObservation(SHARED_LISTING, FileAnswer(), 0, count, count, count, False, span)
        return ScriptEntry(script_id, 0, 0, ScriptOutcome.FINISHED, count, observations=[item])

    return next(item for item in map(create_entry, itertools.count()) if is_suspect(SPEC, item))


@pytest.mark.parametrize(
    ("events", "own_sets", "directory_sets", "expected"),
    [
        (create_events("kill", HOLDERS), [HOLDERS], [], None),
        (create_events("kill", OTHER_SET), [], [HOLDERS, OTHER_SET], None),
        (create_events("unreachable", HOLDERS, planned=False), [HOLDERS], [], "fault_on_path"),
        (create_events("kill", [0, 1]), [HOLDERS], [(0, 1)], "fault_on_path"),
        (create_healing_events("kill"), [HOLDERS], [], "fault_on_path"),
        (create_events("kill", [1, 2, 3]), [HOLDERS], [OTHER_SET], "fault_on_path"),
        (create_events("kill", OTHER_SET), [HOLDERS], [], "moved"),
        (create_events("kill", OTHER_SET), [], [], "unknown_location"),
    ],
)
def test_excused_reply_is_unobserved_unless_a_whole_replica_set_had_a_fault(
    events, own_sets, directory_sets, expected
):
    entry, spans = create_empty_listing(TimeSpan(20, 21)), create_spans(events)
    assert not any(judge_observations(SPEC, entry, spans))
    replies = count_excused_reply(SPEC, entry, spans, own_sets, directory_sets).replies
    unobserved = {expected: 1} if expected else {}
    assert replies == ObligationAccount(superseded=int(not expected), unobserved=unobserved)


def test_excused_listing_is_one_obligation_for_all_of_its_scripts():
    entry, spans = create_empty_listing(TimeSpan(20, 21)), create_spans(create_events("kill", [0]))
    entry.observations[0].is_duplicate = True
    counts = count_excused_reply(SPEC, entry, spans, [HOLDERS])
    assert (counts.replies, counts.accounting.reads.unchecked_count) == (ObligationAccount(), 1)


@pytest.mark.parametrize(("servers", "is_legal"), [((), True), (OTHER_SET, True), (HOLDERS, False)])
def test_recorded_servers_decide_a_reply_of_a_saved_log(servers, is_legal):
    entry = create_empty_listing(TimeSpan(20, 21))
    entry.observations[0].servers = servers
    spans = create_spans(create_events("kill", [5]))
    assert any(judge_observations(SPEC, entry, spans)) != is_legal
