"""A scanner's plan, against the sets of blocks that it must cover."""

import itertools
import random

import numpy as np
import pytest

from stamphunt.audit.scanner.spans import ScopeSpans, pack_chunks
from stamphunt.audit.scope import Geometry, Ranges, Scope
from stamphunt.model.layout import make_address

FILE_BLOCKS = 100


def list_addresses(spans):
    return [address for start, end in spans for address in range(start, end)]


@pytest.mark.parametrize("seed", range(20))
def test_spans_have_exactly_the_blocks_of_the_scope(seed):
    generator = random.Random(seed)
    extent_blocks, period = generator.choice([1, 7, FILE_BLOCKS]), generator.randint(1, 9)
    numbers = sorted(generator.sample(range(period), generator.randint(1, period)))
    geometry = Geometry(extent_blocks, -(-FILE_BLOCKS // extent_blocks), period)
    blocks = itertools.product(range(4), range(FILE_BLOCKS))
    addresses = np.array([make_address(*block) for block in blocks if generator.random() < 0.9])
    scope = Scope(Ranges.from_addresses(addresses), geometry.create_extent_group(np.array(numbers)))
    spans = ScopeSpans(scope)
    for file_index in list(range(5)) * 10:
        start, end = (make_address(file_index, generator.randint(0, FILE_BLOCKS)) for _ in range(2))
        candidates = np.arange(start, end)
        found = list_addresses(spans.select_extents(spans.clip_ranges(start, end)))
        assert found == candidates[scope.contains(candidates)].tolist()


@pytest.mark.parametrize("max_gap", [0, 3])
def test_chunks_cover_each_block_once_within_their_limits(max_gap):
    generator = random.Random(1)
    starts = sorted(generator.sample(range(3000), 300))
    spans = [(start, start + generator.choice([1, 1, 2, 25])) for start in starts]
    expected = set(list_addresses(spans))
    for first, second in itertools.pairwise(sorted(expected)):
        expected.update(range(first, second) if second - first - 1 <= max_gap else ())
    chunks = list(pack_chunks(spans, max_gap, buffer_blocks=16, max_count=3))
    found = list_addresses((start, start + count) for chunk in chunks for start, count in chunk)
    assert found == sorted(expected)
    sizes = [(len(chunk), sum(count for _, count in chunk)) for chunk in chunks]
    assert all(length <= 3 and block_count <= 16 for length, block_count in sizes)
    assert all(length == 3 or block_count == 16 for length, block_count in sizes[:-1])


def test_first_chunk_does_not_wait_for_the_end_of_a_joined_range():
    spans = ((start, start + 1) for start in itertools.count(0, 2))
    assert next(pack_chunks(spans, 1, buffer_blocks=16, max_count=3)) == [(0, 16)]
