"""A store whose reads always end at the same offset inside a block."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from stamphunt.model.content import UNREADABLE, make_stamp
from stamphunt.stamp.blocks import generate_block, identify_bytes, is_mix_of
from stamphunt.stamp.pieces import pad_invalid_piece
from stamphunt.targets import control
from stamphunt.targets.block_call import select_read_bytes
from stamphunt.targets.control_protocol import PROBE_WRITER, Probe
from stamphunt.targets.protocol import BlockStatus, IoBatch, allocate_buffer
from stamphunt.targets.threaded import ThreadedSession
from stamphunt.targets.wrong_reads import load_wrong_reads
from tests.support.ordering_logs import LAYOUT

OLD, NEW = (generate_block(LAYOUT, 0, make_stamp(2, sequence)) for sequence in (1, 2))


class SplittingClient:
    def __init__(self, boundary, contents):
        """`contents` has the block at the time of each call."""
        self._boundary, self._contents = boundary, iter(contents)

    def read_into(self, path, offset, buffer):
        if offset >= LAYOUT.file_size:  # the size check
            return 0
        data = next(self._contents)[offset : self._boundary if offset < self._boundary else None]
        buffer[: len(data)] = data
        return len(data)

    def close(self):
        pass


async def submit_read(client):
    batch = IoBatch(
        addresses=np.zeros(1, np.int64),
        offsets=np.arange(2),
        is_write=np.zeros(1, np.bool_),
        sequences=np.ones(1, np.int64),
        buffer=allocate_buffer(LAYOUT.block_size),
        statuses=np.zeros(1, np.uint8),
        served_by=np.full(1, -1),
    )
    session, is_complete = ThreadedSession(client, LAYOUT), asyncio.Event()
    session.submit(batch, lambda _: is_complete.set())
    await is_complete.wait()
    session.close()
    return batch


async def read_block(client):
    """Return None if the read has failed."""
    batch = await submit_read(client)
    return batch.buffer.tobytes() if batch.statuses[0] == BlockStatus.OK else None


@pytest.mark.parametrize("boundary", [16, 28, 512, 700, 1016, 1020])
@pytest.mark.parametrize("old", [OLD, bytes(len(OLD))], ids=["written", "zeros"])
@pytest.mark.parametrize("old_call_count", range(5))
async def test_write_between_two_calls_gives_no_mix(boundary, old, old_call_count):
    contents = itertools.chain([old] * old_call_count, itertools.repeat(NEW))
    assert await read_block(SplittingClient(boundary, contents)) in (old, NEW)


@pytest.mark.parametrize("later", ["intact", "corrupt"])
async def test_corrupt_piece_is_returned(later):
    corrupt = OLD[:-1] + bytes([OLD[-1] ^ 1])
    contents = [OLD, OLD, corrupt, *[OLD if later == "intact" else corrupt] * 2]
    assert await read_block(SplittingClient(700, contents)) == corrupt


async def test_block_that_changes_during_every_call_has_the_versions_of_both_pieces():
    contents = [generate_block(LAYOUT, 0, make_stamp(2, index)) for index in range(1, 9)]
    batch = await submit_read(SplittingClient(700, contents))
    assert batch.buffer.tobytes() == contents[1]
    assert batch.further_contents == {0: {0: make_stamp(2, 3)}}


@pytest.mark.parametrize("sector", [b"x" * 512, bytes(512), NEW[:512]], ids=range(3))
async def test_piece_with_a_wrong_stamp_is_returned(sector):
    corrupt = OLD[:512] + sector
    assert await read_block(SplittingClient(300, [OLD, OLD, corrupt, OLD, OLD])) == corrupt


@pytest.mark.parametrize("boundary", [32, 512, 700, 1008])
@pytest.mark.parametrize("call_index", [1, 2])
@pytest.mark.parametrize("other", [OLD, bytes(len(OLD))], ids=["stale", "zeros"])
async def test_version_that_the_next_read_does_not_confirm_is_judged(boundary, call_index, other):
    contents = [other if index == call_index else NEW for index in range(5)]
    assert await read_block(SplittingClient(boundary, contents)) == other


async def test_corrupt_header_in_a_piece_without_a_stamp_is_returned():
    corrupt = b"x" + OLD[1:]
    assert await read_block(SplittingClient(16, [OLD, corrupt, OLD, OLD, OLD])) == corrupt


async def test_stored_mix_is_returned():
    mix = NEW[:512] + OLD[512:]
    assert await read_block(SplittingClient(512, itertools.repeat(mix))) == mix


@pytest.mark.parametrize("offset", [100, 900], ids=["first_piece", "second_piece"])
@pytest.mark.parametrize("repetition_count", [0, 2])
async def test_corrupt_piece_of_a_repeated_read_is_returned(offset, repetition_count):
    corrupt = NEW[:offset] + bytes([NEW[offset] ^ 1]) + NEW[offset + 1 :]
    contents = [OLD, *[OLD, NEW] * (1 + repetition_count), corrupt, corrupt]
    assert await read_block(SplittingClient(700, contents)) == corrupt


async def test_corrupt_piece_of_a_failed_repeated_read_is_returned():
    corrupt = b"x" * 700 + NEW[700:]
    assert await read_block(SplittingClient(700, [OLD, OLD, NEW, corrupt])) == corrupt


@pytest.mark.parametrize(("expected_sequence", "expected"), [(1, NEW), (2, OLD)], ids=range(2))
async def test_probe_gets_the_piece_that_it_does_not_expect(expected_sequence, expected):
    batch = await submit_read(SplittingClient(700, [NEW, NEW, OLD, OLD, OLD]))
    assert select_read_bytes(LAYOUT, batch, [make_stamp(2, expected_sequence)]) == expected


@pytest.mark.parametrize(
    ("first", "expected"), [(OLD, {0: {0: make_stamp(2, 1)}}), (NEW, {})], ids=["stale", "equal"]
)
async def test_version_of_a_piece_that_is_read_again_is_judged(first, expected):
    batch = await submit_read(SplittingClient(700, [first, NEW, NEW]))
    assert (batch.buffer.tobytes(), batch.further_contents) == (NEW, expected)


FLIPPED = NEW[:100] + bytes([NEW[100] ^ 1]) + NEW[101:]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        pytest.param(NEW, None, id="valid"),
        pytest.param(FLIPPED, FLIPPED, id="flipped_bit"),
        pytest.param(b"x" * 700, (b"x" * 700).ljust(len(NEW), b"\0"), id="wrong_header"),
        pytest.param(NEW[:301] + OLD[301:], NEW[:301] + OLD[301:], id="mix"),
        pytest.param(NEW[:691] + OLD[691:], None, id="mix_in_the_tail"),
    ],
)
async def test_invalid_piece_before_a_failed_call_is_padded(content, expected):
    def generate_contents():
        yield content
        raise OSError("the repeated read fails")

    assert await read_block(SplittingClient(700, generate_contents())) == expected


def mark_open_defect(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def fail_after(*contents):
    yield from contents
    raise OSError("the next call fails")


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def list_judged_contents(batch):
    contents = list(batch.further_contents.get(0, {}).values())
    if batch.statuses[0] == BlockStatus.OK:
        contents.append(identify_bytes(LAYOUT, 0, batch.buffer.tobytes()))
    return contents


@pytest.mark.parametrize("reply_count", [1, 2])
async def test_version_of_a_piece_before_a_failed_call_is_judged(reply_count):
    batch = await submit_read(SplittingClient(700, fail_after(*[OLD] * reply_count)))
    assert batch.statuses[0] == BlockStatus.UNKNOWN
    assert list_judged_contents(batch) == [make_stamp(2, 1)]
    assert select_read_bytes(LAYOUT, batch, [make_stamp(2, 2)]) == OLD


@pytest.mark.parametrize(("expected_sequence", "is_wrong"), [(1, False), (2, True)])
async def test_probe_saves_a_stale_piece_before_a_failed_call(
    tmp_path, expected_sequence, is_wrong
):
    context = SimpleNamespace(
        spec=SimpleNamespace(layout=LAYOUT, continuation_index=0),
        disk=SimpleNamespace(directory=tmp_path),
    )
    stamps = [make_stamp(PROBE_WRITER, sequence) for sequence in (1, expected_sequence)]
    client = SplittingClient(700, fail_after(generate_block(LAYOUT, 0, stamps[0])))
    probe = Probe(client_index=0, address=0, stamp=None, expected=stamps[1:])
    with contextlib.closing(ThreadedSession(client, LAYOUT)) as session:
        assert (await control._access_block(context, session, probe, 1)).content == UNREADABLE
    contents = [read.found.content for read in load_wrong_reads(context, should_delete=False)]
    assert contents == stamps[:is_wrong]


@pytest.mark.parametrize("offset", [640, 660, 687])
async def test_flipped_bit_near_the_end_of_a_piece_before_a_failed_call_is_judged(offset):
    corrupt = flip_bit(NEW, offset)
    assert await read_block(SplittingClient(700, fail_after(corrupt))) == corrupt


@mark_open_defect("the bytes may be the start of another version")
async def test_flipped_bit_in_the_last_word_of_a_piece_before_a_failed_call_is_judged():
    assert await read_block(SplittingClient(700, fail_after(flip_bit(NEW, 690)))) is not None


@mark_open_defect("a read has two records per block")
async def test_three_versions_in_the_replies_of_one_read_are_judged():
    stamps = [make_stamp(2, sequence) for sequence in (1, 2, 3)]
    stale, *contents = (generate_block(LAYOUT, 0, stamp) for stamp in stamps)
    batch = await submit_read(SplittingClient(700, [stale, *contents, *[contents[-1]] * 2]))
    assert sorted(list_judged_contents(batch)) == stamps


@pytest.mark.parametrize("length", [40, 100, 512, 530, 541, 544, 550, 700])
@pytest.mark.parametrize(
    ("first", "second"), itertools.permutations([0, make_stamp(2, 1), make_stamp(2, 2)], 2)
)
def test_padding_keeps_a_legal_mix_legal(length, first, second):
    blocks = [generate_block(LAYOUT, 0, stamp) for stamp in (first, second)]
    for offset in range(length):
        piece = (blocks[0][:offset] + blocks[1][offset:])[:length]
        padded = pad_invalid_piece(LAYOUT, 0, piece)
        assert padded is None or is_mix_of(LAYOUT, 0, padded, [first, second]), offset
