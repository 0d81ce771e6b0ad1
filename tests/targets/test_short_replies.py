"""A store whose reads end at one offset inside a block. The judge gets each reply as a read."""

import contextlib
import itertools
from types import SimpleNamespace

import pytest

from stamphunt.model.content import UNREADABLE, ZEROS, is_piece, make_stamp
from stamphunt.model.findings import FindingKind
from stamphunt.model.records import FLAG_HAS_PAYLOAD, RecordKind, encode_payload
from stamphunt.stamp.blocks import generate_block, identify_bytes
from stamphunt.stamp.pieces import MIN_IDENTIFYING_SIZE, BlockPiece, identify_piece
from stamphunt.targets import control
from stamphunt.targets.block_call import call_block
from stamphunt.targets.control_protocol import PROBE_WRITER, Probe
from stamphunt.targets.protocol import BlockStatus
from stamphunt.targets.threaded import ThreadedSession
from stamphunt.targets.wrong_reads import load_wrong_reads
from tests.support.judge_histories import LAYOUT, MODELS, History

STAMPS = [make_stamp(2, sequence) for sequence in (1, 2, 3)]
OLD, NEW, NEWEST = (generate_block(LAYOUT, 0, stamp) for stamp in STAMPS)
BOUNDARIES = [1, 16, 28, 32, 300, 512, 700, 1008, 1016, 1020]


class SplittingClient:
    def __init__(self, boundary, contents, max_reply_size=None):
        """`contents` has the block at the time of each call. Further calls fail."""
        self._boundary, self._contents = boundary, iter(contents)
        self._max_reply_size = max_reply_size

    def read_into(self, path, offset, buffer):
        if offset >= LAYOUT.file_size:  # the size check
            return 0
        data = next(self._contents)[offset : self._boundary if offset < self._boundary else None]
        data = data[: self._max_reply_size]
        buffer[: len(data)] = data
        return len(data)

    def close(self):
        pass


def create_history(acknowledged_count, open_count=0):
    """The writes have the first of STAMPS."""
    history = History()
    for index in range(acknowledged_count + open_count):
        history.write(*[RecordKind.WRITE_ACKNOWLEDGED] * (index < acknowledged_count))
    return history


def append_read(history, content, payload):
    flags = FLAG_HAS_PAYLOAD if payload else 0
    history.append(RecordKind.READ_RESULT, history.begin_read(), content, flags=flags)
    history.rows += encode_payload(payload).tolist() if payload else []


def append_piece(history, piece):
    content = identify_piece(LAYOUT, 0, piece)
    append_read(history, content, piece.encode_payload() if content < 0 else b"")


async def read_block(history, boundary, contents, max_reply_size=None):
    """Enter the replies and the request in `history`. Return the request's block, or None."""

    async def record_piece(read):
        append_read(history, read.content, read.payload)

    request = history.begin_read()
    session = ThreadedSession(SplittingClient(boundary, contents, max_reply_size), LAYOUT)
    with contextlib.closing(session):
        batch = await call_block(session, LAYOUT, 0, 1, None, record_piece)
    if batch.statuses[0] != BlockStatus.OK:
        history.append(RecordKind.READ_FAILED, request)
        return None
    content = identify_bytes(LAYOUT, 0, data := batch.buffer.tobytes())
    history.end_read(request, data if content < 0 else content)
    return data


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


@pytest.mark.parametrize("boundary", BOUNDARIES)
@pytest.mark.parametrize("is_written", [True, False], ids=["written", "zeros"])
@pytest.mark.parametrize("old_call_count", range(4))
async def test_write_between_two_calls_gives_no_mix(boundary, is_written, old_call_count):
    old, new = (OLD, NEW) if is_written else (bytes(len(OLD)), OLD)
    history, contents = create_history(is_written, 1), [old] * old_call_count + [new] * 3
    assert await read_block(history, boundary, contents) in (old, new)
    assert [history.get_kinds(consistency) for consistency in MODELS] == [[], []]


@pytest.mark.parametrize("reply_size", [7, 32, MIN_IDENTIFYING_SIZE - 1])
@pytest.mark.parametrize("old_call_count", [2, 3, 10, 21])
@pytest.mark.parametrize("is_old_legal", [True, False])
async def test_read_of_unidentifiable_pieces_around_a_write_is_served(
    reply_size, old_call_count, is_old_legal
):
    history = create_history(1, 1) if is_old_legal else create_history(2)
    contents = itertools.chain([OLD] * old_call_count, itertools.repeat(NEW))
    assert await read_block(history, 0, contents, reply_size) in (OLD, NEW)
    has_old_stamp = reply_size * (old_call_count - 1) > 24  # the header's first bytes are equal
    for consistency in MODELS:
        assert bool(history.get_kinds(consistency)) == (has_old_stamp and not is_old_legal)


@pytest.mark.parametrize("boundary", BOUNDARIES)
@pytest.mark.parametrize("call_index", range(3))
@pytest.mark.parametrize("does_next_call_fail", [False, True])
async def test_corrupt_reply_is_reported(boundary, call_index, does_next_call_fail):
    offset = boundary - 1 if call_index < 2 else boundary
    corrupt = flip_bit(NEW, offset)
    contents = [NEW] * call_index + [corrupt] + [NEW] * (0 if does_next_call_fail else 2)
    await read_block(history := create_history(2), boundary, contents)
    for consistency in MODELS:
        [violation] = history.judge(consistency)[1]
        assert (violation.kind, violation.found_bytes) == (FindingKind.CORRUPT_BLOCK, corrupt)


@pytest.mark.parametrize("boundary", [32, 512, 700, 1008])
@pytest.mark.parametrize("call_index", range(3))
@pytest.mark.parametrize("other", [OLD, bytes(len(OLD))], ids=["stale", "zeros"])
@pytest.mark.parametrize("does_next_call_fail", [False, True])
async def test_stale_reply_is_reported(boundary, call_index, other, does_next_call_fail):
    contents = [NEW] * call_index + [other] + [NEW] * (0 if does_next_call_fail else 2)
    await read_block(history := create_history(2), boundary, contents)
    size = boundary if call_index < 2 else len(NEW) - boundary
    kind = FindingKind.LOST_WRITE if size >= MIN_IDENTIFYING_SIZE else FindingKind.CORRUPT_BLOCK
    assert [history.get_kinds(consistency) for consistency in MODELS] == [[kind]] * 2


@pytest.mark.parametrize("sector", [b"x" * 512, bytes(512), OLD[:512]], ids=range(3))
async def test_block_with_an_invalid_piece_is_returned_as_it_is(sector):
    corrupt = OLD[:512] + sector
    assert await read_block(history := create_history(1), 300, [OLD, OLD, corrupt]) == corrupt
    assert [item.found_bytes for item in history.judge("linearizable")[1]] == [corrupt]


async def test_stored_mix_that_is_split_at_its_joint_is_reported():
    await read_block(history := create_history(1, 1), 512, [NEW[:512] + OLD[512:]] * 3)
    assert history.get_kinds("linearizable") == [FindingKind.REVERTED_WRITE]


@pytest.mark.parametrize("offset", [100, 640, 687, 690, 698])
async def test_flipped_bit_in_the_last_word_of_a_piece_before_a_failed_call_is_judged(offset):
    """A write is running, so a mix would be legal."""
    assert await read_block(history := create_history(1, 1), 700, [flip_bit(NEW, offset)]) is None
    assert history.get_kinds("regular") == [FindingKind.CORRUPT_BLOCK]


@pytest.mark.parametrize("acknowledged_count", [1, 2, 3])
async def test_three_versions_in_the_replies_of_one_read_are_judged(acknowledged_count):
    history = create_history(acknowledged_count, 3 - acknowledged_count)
    await read_block(history, 700, [OLD, NEW, NEWEST])
    violations = history.judge("linearizable")[1]
    assert [item.content for item in violations] == STAMPS[: acknowledged_count - 1]


@pytest.mark.parametrize("start", [0, 13, 490])
@pytest.mark.parametrize("length", [5, 40, 100, 512, 530])
@pytest.mark.parametrize(("first", "second"), list(itertools.permutations([ZEROS, *STAMPS[:2]], 2)))
def test_piece_of_a_mix_is_legal_only_under_regular(start, length, first, second):
    blocks = [generate_block(LAYOUT, 0, stamp)[start:][:length] for stamp in (first, second)]
    mixes = {blocks[0][:offset] + blocks[1][offset:] for offset in range(length)}
    versions = {generate_block(LAYOUT, 0, item)[start:][:length] for item in (ZEROS, *STAMPS[:2])}
    history = create_history(0, 2)
    for data in sorted(mixes - versions):
        append_piece(history, BlockPiece(start, data))
    assert history.get_kinds("regular") == []
    assert len(history.get_kinds("linearizable")) == len(mixes - versions)


@pytest.mark.parametrize(("offset", "is_observed"), [(600, True), (699, False)])
def test_only_returned_words_show_a_refused_write(offset, is_observed):
    append_piece(history := create_history(1, 1), BlockPiece(0, OLD[:offset] + NEW[offset:700]))
    history.append(RecordKind.WRITE_REFUSED, STAMPS[1])
    assert history.get_kinds("regular") == [FindingKind.REFUSED_WRITE_APPLIED] * is_observed


def test_piece_without_its_payload_is_counted_and_not_reported():
    content = identify_piece(LAYOUT, 0, BlockPiece(0, OLD[:16]))
    assert is_piece(content)
    append_read(history := create_history(1), content, b"")
    judge, violations = history.judge("linearizable")
    assert (violations, judge.counts.reads_assumed_mixed) == ([], 1)


PROBE_STAMPS = [make_stamp(PROBE_WRITER, sequence) for sequence in (1, 2)]
STALE_PROBE, PROBE = (generate_block(LAYOUT, 0, stamp) for stamp in PROBE_STAMPS)
CORRUPT_PROBE = flip_bit(PROBE, 690)


@pytest.mark.parametrize(
    ("contents", "returned", "saved"),
    [
        pytest.param([PROBE] * 3, PROBE, None, id="correct"),
        pytest.param([PROBE], None, None, id="correct_before_an_error"),
        pytest.param([STALE_PROBE], None, STALE_PROBE, id="stale_before_an_error"),
        pytest.param([CORRUPT_PROBE], None, CORRUPT_PROBE, id="corrupt_before_an_error"),
        pytest.param([STALE_PROBE, PROBE, PROBE], STALE_PROBE, STALE_PROBE, id="stale_first"),
        pytest.param([PROBE, PROBE, STALE_PROBE], STALE_PROBE, STALE_PROBE, id="stale_last"),
    ],
)
async def test_probe_saves_and_returns_a_wrong_piece(tmp_path, contents, returned, saved):
    context = SimpleNamespace(
        spec=SimpleNamespace(layout=LAYOUT, continuation_index=0),
        disk=SimpleNamespace(directory=tmp_path),
    )
    probe = Probe(client_index=0, address=0, stamp=None, expected=PROBE_STAMPS[1:])
    with contextlib.closing(ThreadedSession(SplittingClient(700, contents), LAYOUT)) as session:
        found = await control._access_block(context, session, probe, 1)
    assert found.content == (identify_bytes(LAYOUT, 0, returned) if returned else UNREADABLE)
    contents = [read.found.content for read in load_wrong_reads(context, should_delete=False)]
    assert contents == ([identify_bytes(LAYOUT, 0, saved)] if saved else [])
