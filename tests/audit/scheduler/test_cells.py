"""Cells partition the blocks, and a row covers only what was read under its digest."""

import numpy as np
import pytest

from stamphunt.audit.scheduler import cells as cells_module
from stamphunt.audit.scheduler.cells import Cells
from stamphunt.audit.scheduler.verified_ranges import _sample_prefill, iterate_verified_ranges
from stamphunt.audit.scope import NO_ADDRESSES, Geometry, Ranges, Scope
from stamphunt.model.layout import Layout, make_address

LAYOUT = Layout(1, 4096, 5, 38, 30, 8, 1)
FILES = Ranges.from_files(LAYOUT, LAYOUT.file_blocks)
GEOMETRIES = [Geometry(4, 10, period) for period in (1, 3, 10, 13, 50)] + [Geometry(38, 1, 2)]


def create_cells(geometry, digest=7):
    group = geometry.create_extent_group(np.arange(geometry.period))
    cells = Cells.from_ranges(LAYOUT, group, FILES)
    cells.digests[:] = digest
    return cells, group


def record_batch(cells, start, end, wrong=NO_ADDRESSES):
    counts = np.zeros(cells.geometry.period, np.int64)
    cells.record_batch(start, end, np.array(wrong, np.int64), counts, 1)


def list_skipped(cells, group):
    skipped = iterate_verified_ranges(cells, len(group.numbers), FILES, False, False)
    scopes = (Scope(FILES.clip(0, x.end), group.select_extents(x.extent_mask)) for x in skipped)
    return {address for scope in scopes for address in scope.get_addresses().tolist()}


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
@pytest.mark.parametrize("window_cells", [2, 1024])
def test_each_block_is_in_one_cell_with_tight_bounds(monkeypatch, geometry, window_cells):
    monkeypatch.setattr(cells_module, "PAGE_CELLS", window_cells)
    group, ranges, numbers = geometry.create_extent_group(np.arange(geometry.period)), FILES, []
    while len(ranges):
        cells = Cells.from_ranges(LAYOUT, group, ranges)
        addresses = ranges.clip(0, cells.limit).get_addresses()
        indexes = cells.locate_addresses(addresses)
        assert (cells.extent_indexes[indexes] == geometry.get_extents(addresses)).all()
        for index in range(len(cells.numbers)):
            own = addresses[indexes == index]
            assert (cells.starts[index], cells.ends[index]) == (own[0], own[-1] + 1)
        numbers += cells.numbers.tolist()
        ranges = ranges.clip(cells.limit, 1 << 62)
    assert sorted(numbers) == list(range(len(numbers)))


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
def test_only_contiguous_matches_under_one_digest_are_skipped(geometry):
    cells, group = create_cells(geometry)
    middle, end, wrong = make_address(1, 18), make_address(3, 9), make_address(2, 5)
    record_batch(cells, 0, middle)
    assert list_skipped(cells, group) == set(FILES.clip(0, middle).get_addresses().tolist())
    record_batch(cells, middle + 1, end)
    assert middle not in list_skipped(cells, group)
    record_batch(cells, middle, end, [wrong])
    skipped = list_skipped(cells, group)
    assert middle in skipped and wrong not in skipped and max(skipped) < end
    assert not cells.rows[cells.locate_addresses(np.array([wrong]))]["compared_offset"].any()
    cells.digests[cells.locate_addresses(np.array([middle]))] = 9
    record_batch(cells, middle, end)
    assert middle - 1 not in list_skipped(cells, group)


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
def test_cells_without_a_digest_are_never_skipped(geometry):
    cells, group = create_cells(geometry, digest=cells_module.NO_DIGEST)
    record_batch(cells, 0, 1 << 62)
    assert list_skipped(cells, group) == set()


@pytest.mark.parametrize("geometry", GEOMETRIES, ids=str)
def test_sample_has_one_prefilled_block_of_each_extent(geometry):
    scope = Scope(FILES, geometry.create_extent_group(np.arange(0, geometry.period, 2)))
    prefilled = scope.select_prefilled(LAYOUT).get_addresses()
    firsts = prefilled[geometry.select_extent_firsts(prefilled)]
    sample = _sample_prefill(LAYOUT, scope, geometry.extent_blocks)
    assert np.isin(sample, prefilled).all()
    assert (firsts.searchsorted(sample, "right") == np.arange(len(firsts)) + 1).all()
