import pytest

from stamphunt.archive.pipeline import map_in_thread


def generate_then_fail(count):
    yield from range(count)
    raise OSError("input")


def double_below_five(item):
    if item >= 5:
        raise ValueError(f"item={item}")
    return 2 * item


@pytest.mark.parametrize("count", [0, 1, 50])
def test_results_keep_their_order(count):
    assert list(map_in_thread(str, range(count))) == list(map(str, range(count)))


@pytest.mark.parametrize("count", range(12))
def test_first_error_follows_all_earlier_results(count):
    results = []
    with pytest.raises((OSError, ValueError), match="input" if count <= 5 else "item=5"):
        results.extend(map_in_thread(double_below_five, generate_then_fail(count)))
    assert results == [0, 2, 4, 6, 8][:count]
