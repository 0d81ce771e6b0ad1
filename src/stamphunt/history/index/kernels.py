"""Search and merge rows of int64 columns that are sorted by their first column, the key."""

from stamphunt.history.jit import Words, get_words, hash_word, kernel, subroutine
from stamphunt.model.arrays import Int64Array

PAGE_ROWS = 128
_NO_KEY = (1 << 63) - 1


@subroutine
def _get_filter_bits(hashed: int) -> int:
    return (
        1 << (hashed >> 32 & 63)
        | 1 << (hashed >> 38 & 63)
        | 1 << (hashed >> 44 & 63)
        | 1 << (hashed >> 50 & 63)
    )


@subroutine
def _get_filter_index(hashed: int, word_count: int) -> int:
    return (hashed & 0xFFFFFFFF) * word_count >> 32


@subroutine
def _find_lower_bound(words: Words, stride: int, low: int, high: int, key: int) -> int:
    while low < high:
        middle = (low + high) >> 1
        if words[middle * stride] < key:
            low = middle + 1
        else:
            high = middle
    return low


@subroutine
def _search_together(
    words: Words, stride: int, size: int, span: int, keys: Words, lows: Words, count: int
) -> None:
    """Advance each `lows[i]` by less than `span`, to the last entry below `keys[i]`.

    All searches take each step together, so that their cache misses overlap.
    """
    while span > 1:
        half = span >> 1
        for index in range(count):
            probe = lows[index] + half
            probe = probe if probe < size else size - 1
            lows[index] += (probe - lows[index]) * (words[probe * stride] < keys[index])
        span -= half


@kernel
def summarize_rows(row_array: Int64Array, summary_array: Int64Array) -> None:
    """Fill the zeroed summary: each page's first key, its largest last column, a Bloom filter."""
    rows, summary = get_words(row_array), get_words(summary_array)
    row_count, width = row_array.shape
    page_count = (row_count + PAGE_ROWS - 1) // PAGE_ROWS
    filter_size = len(summary_array) - 2 * page_count
    for index in range(row_count):
        key, last = rows[index * width], rows[index * width + width - 1]
        page = index // PAGE_ROWS
        if index % PAGE_ROWS == 0:
            summary[page] = key
        if last > summary[page_count + page]:
            summary[page_count + page] = last
        hashed = hash_word(key)
        summary[2 * page_count + _get_filter_index(hashed, filter_size)] |= _get_filter_bits(hashed)


@kernel
def find_rows(
    row_array: Int64Array,
    summary_array: Int64Array,
    key_array: Int64Array,
    found_array: Int64Array,
    scratch: Int64Array,
    output_array: Int64Array,
) -> int:
    """Copy the rows of each key whose entry in `found_array` is 0, and set it to 1 if it has any.

    Return the row count. If that exceeds `len(output_array)`, nothing was changed. `scratch` has
    three rows that are at least as long as `key_array`.
    """
    rows, summary, output = get_words(row_array), get_words(summary_array), get_words(output_array)
    keys, found = get_words(key_array), get_words(found_array)
    candidates, lows, sources = get_words(scratch[0]), get_words(scratch[1]), get_words(scratch[2])
    row_count, width = row_array.shape
    page_count = (row_count + PAGE_ROWS - 1) // PAGE_ROWS
    filter_size = len(summary_array) - 2 * page_count
    count = 0
    for index in range(len(key_array)):
        hashed = hash_word(keys[index])
        word = summary[2 * page_count + _get_filter_index(hashed, filter_size)]
        candidates[count], lows[count], sources[count] = keys[index], 0, index
        count += (_get_filter_bits(hashed) & ~word | found[index]) == 0
    _search_together(summary, 1, page_count, page_count, candidates, lows, count)
    for index in range(count):
        lows[index] *= PAGE_ROWS
    _search_together(rows, width, row_count, PAGE_ROWS, candidates, lows, count)

    total = 0
    for index in range(count):
        row = lows[index] + (rows[lows[index] * width] < candidates[index])
        lows[index] = 0
        while row < row_count and rows[row * width] == candidates[index]:
            if total < len(output_array):
                for column in range(width):
                    output[total * width + column] = rows[row * width + column]
            lows[index] = 1
            total += 1
            row += 1
    if total <= len(output_array):
        for index in range(count):
            found[sources[index]] = lows[index]
    return total


@kernel
def scan_keys(
    row_array: Int64Array,
    summary_array: Int64Array,
    start_array: Int64Array,
    end_array: Int64Array,
    minimum: int,
    output_array: Int64Array,
) -> int:
    """Store the first distinct keys in the extents whose last column is at least `minimum`."""
    rows, summary, output = get_words(row_array), get_words(summary_array), get_words(output_array)
    starts, ends = get_words(start_array), get_words(end_array)
    row_count, width = row_array.shape
    page_count = (row_count + PAGE_ROWS - 1) // PAGE_ROWS
    count = 0
    for extent in range(len(start_array)):
        page = _find_lower_bound(summary, 1, 1, page_count, starts[extent]) - 1
        while page < page_count and summary[page] < ends[extent]:
            if summary[page_count + page] >= minimum:
                high = (page + 1) * PAGE_ROWS if page + 1 < page_count else row_count
                row = _find_lower_bound(rows, width, page * PAGE_ROWS, high, starts[extent])
                while row < high and rows[row * width] < ends[extent]:
                    key = rows[row * width]
                    is_new = count == 0 or output[count - 1] != key
                    if is_new and rows[row * width + width - 1] >= minimum:
                        if count == len(output_array):
                            return count
                        output[count] = key
                        count += 1
                    row += 1
            page += 1
    return count


@kernel
def merge_rows(newer_array: Int64Array, older_array: Int64Array, output_array: Int64Array) -> int:
    """Merge two sorted inputs, and return the row count. A key in both keeps its newer rows."""
    newer, older, output = get_words(newer_array), get_words(older_array), get_words(output_array)
    width = output_array.shape[1]
    newer_end, older_end = len(newer_array) * width, len(older_array) * width
    left = right = total = 0
    while left < newer_end or right < older_end:
        newer_key = newer[left] if left < newer_end else _NO_KEY
        older_key = older[right] if right < older_end else _NO_KEY
        if newer_key == older_key and left < newer_end and right < older_end:
            right += width
            continue
        is_newer = (newer_key < older_key) | (right == older_end)
        source = newer if is_newer else older
        offset = left if is_newer else right
        for column in range(width):
            output[total + column] = source[offset + column]
        total += width
        left += width * is_newer
        right += width - width * is_newer
    return int(total // width)
