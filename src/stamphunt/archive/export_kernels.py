"""Kernels that turn journal records into JSON Lines events, one per block."""

import numpy as np

from stamphunt.archive import byte_words, pair_map
from stamphunt.archive.jsonl_parser import DEFECT_NAMES, NULL, TYPE_NAMES
from stamphunt.archive.pair_map import EMPTY
from stamphunt.judge.jit import concurrent_kernel, kernel, subroutine
from stamphunt.model.arrays import BoolArray, ByteArray, Int64Array, RecordArray
from stamphunt.model.content import PREFILL_STAMP, SEQUENCE_BITS
from stamphunt.model.layout import BLOCK_MASK, FILE_SHIFT, Layout
from stamphunt.model.records import RecordKind

# Values of the map from (operation, address).
OPEN_READ, OPEN_WRITE, UNKNOWN_WRITE = range(3)

EVENT_COLUMN_COUNT = 4  # text of its type and function, operation, address, value
MAX_EVENTS_PER_BLOCK = 4
MAX_LINE_BYTES = 256  # with the bytes that are written past its end

# Rows of the table of texts. An event's first text is `function + type`.
_INVOKE, _OK, _FAIL, _INFO, _FENCE = range(5)
_WRITE, _READ = 0, 5
_FILE_TEXT, _BLOCK_TEXT, _VALUE_TEXT, _NULL_TEXT, _END_TEXT = range(10, 15)
_TEXT_ROW_BYTES = 64
_TEXT_WORDS = 6  # of the longest text


def create_texts(layout: Layout) -> ByteArray:
    """Return the constant parts of a line. Each row starts with its length."""
    texts = [
        *(
            f'{{"type": "{t}", "f": "{f}", "process": '
            for f in ("write", "read")
            for t in TYPE_NAMES
        ),
        f', "file": "{layout.directory}/f',
        '", "block": ',
        ', "value": ',
        "null",
        "}\n",
        *(f', "defect": "{name}"}}\n' for name in DEFECT_NAMES),
    ]
    rows = b"".join((bytes([len(text)]) + text.encode()).ljust(_TEXT_ROW_BYTES) for text in texts)
    return np.frombuffer(bytearray(rows), np.uint8).reshape(len(texts), -1)


@kernel
def select_first_occurrences(records: RecordArray, numbers: Int64Array, mask: BoolArray) -> int:
    """Mark the records that are not resent duplicates. `numbers` has each writer's last number.

    Return the index of the first record after a gap in a writer's numbers, or `len(records)`.
    """
    for index in range(len(records)):
        record = records[index]
        mask[index] = record["kind"] < RecordKind.GENERATION.value
        if record["operation"]:
            writer = record["operation"] >> SEQUENCE_BITS
            step = np.int64(record["number"]) - numbers[writer] & 0xFFFFFFFF
            if 1 < step < 1 << 31:
                return index
            mask[index] = step == 1
            numbers[writer] += step == 1
    return len(records)


@subroutine
def _add_event(
    events: Int64Array, count: int, text: int, operation: int, address: int, value: int
) -> int:
    events[count, 0], events[count, 1] = text, operation
    events[count, 2], events[count, 3] = address, value
    return count + 1


@subroutine
def _is_covered(bounds: Int64Array, address: int) -> bool:
    """`bounds` holds the starts and ends of disjoint extents, alternating and ascending."""
    low, high = 0, len(bounds)
    while low < high:
        middle = (low + high) // 2
        low, high = (middle + 1, high) if bounds[middle] <= address else (low, middle)
    return low % 2 == 1


@subroutine
def _mark_block(touched: Int64Array, address: int) -> bool:
    """Return whether the block was unmarked. One entry holds the bits of 32 blocks."""
    slot = pair_map.find_slot(touched, address >> 5, 0)
    bits, bit = max(touched[slot, 2], 0), 1 << (address & 31)
    pair_map.insert_pair(touched, slot, address >> 5, 0, bits | bit)
    return not bits & bit


@concurrent_kernel
def expand_records(
    records: RecordArray,
    operations: Int64Array,
    touched: Int64Array,
    prefill_begun: Int64Array,
    prefill_saved: Int64Array,
    events: Int64Array,
) -> int:
    """Fill `events` from client records, and return their number.

    A block's prefill becomes a write just before the block's first operation.
    """
    count = 0
    for index in range(len(records)):
        record = records[index]
        kind, operation, content = record["kind"], record["operation"], record["content"]
        for address in range(record["address"], record["address"] + record["count"]):
            slot = pair_map.find_slot(operations, operation, address)
            state = operations[slot, 2]
            first, second, value = -1, -1, operation
            if kind == RecordKind.WRITE_INTENT.value or kind == RecordKind.READ_BEGIN.value:
                if _is_covered(prefill_begun, address) and _mark_block(touched, address):
                    for text in range(_INVOKE, _INVOKE + 1 + _is_covered(prefill_saved, address)):
                        count = _add_event(
                            events, count, text, PREFILL_STAMP, address, PREFILL_STAMP
                        )
                is_read = kind == RecordKind.READ_BEGIN.value
                first, value = (_READ + _INVOKE, NULL) if is_read else (_WRITE + _INVOKE, value)
                pair_map.insert_pair(
                    operations, slot, operation, address, OPEN_READ if is_read else OPEN_WRITE
                )
            elif kind == RecordKind.WRITE_UNKNOWN.value:
                if state == OPEN_WRITE:
                    first, operations[slot, 2] = _WRITE + _INFO, UNKNOWN_WRITE
            else:
                if state != EMPTY:
                    pair_map.delete_slot(operations, slot)
                if kind == RecordKind.WRITE_ACKNOWLEDGED.value:
                    first = _WRITE + _OK
                elif kind == RecordKind.WRITE_REFUSED.value:
                    first = _WRITE + _FAIL
                elif kind == RecordKind.WRITE_FENCED.value:
                    first = _WRITE + _INFO if state == OPEN_WRITE else -1
                    second = _WRITE + _FENCE if state != EMPTY else -1
                elif kind == RecordKind.READ_RESULT.value or kind == RecordKind.READ_LATE.value:
                    # Invalid bytes count even if the read has been abandoned.
                    if state == EMPTY and content < 0:
                        count = _add_event(events, count, _READ + _INVOKE, operation, address, NULL)
                    if state != EMPTY or content < 0:
                        first, value = _READ + _OK, content
                elif state != EMPTY:
                    is_failed = kind == RecordKind.READ_FAILED.value
                    first, value = _READ + (_FAIL if is_failed else _INFO), NULL
            for text in (first, second):
                if text >= 0:
                    count = _add_event(events, count, text, operation, address, value)
    return count


@subroutine
def _write_text(output: ByteArray, end: int, texts: ByteArray, row: int) -> int:
    length = int(texts[row, 0])
    for index in range(_TEXT_WORDS):  # a constant count is faster than the exact one
        word = byte_words.load_word(texts, row * _TEXT_ROW_BYTES + 1 + 8 * index)
        byte_words.store_word(output, end + 8 * index, word)
    return end + length


@subroutine
def _write_integer(output: ByteArray, end: int, value: int) -> int:
    if value < 0:
        output[end] = ord("-")
        end, value = end + 1, -value
    return byte_words.write_digits(output, end, value)


@concurrent_kernel
def format_events(events: Int64Array, texts: ByteArray, output: ByteArray) -> int:
    """Return the number of bytes written to `output`."""
    end = 0
    for index in range(len(events)):
        address, value = events[index, 2], events[index, 3]
        end = _write_text(output, end, texts, events[index, 0])
        end = _write_integer(output, end, events[index, 1])
        end = _write_text(output, end, texts, _FILE_TEXT)
        end = _write_integer(output, end, address >> FILE_SHIFT)
        end = _write_text(output, end, texts, _BLOCK_TEXT)
        end = _write_integer(output, end, address & BLOCK_MASK)
        end = _write_text(output, end, texts, _VALUE_TEXT)
        if value == NULL:
            end = _write_text(output, end, texts, _NULL_TEXT)
        else:
            end = _write_integer(output, end, value)
        end = _write_text(output, end, texts, _END_TEXT + (-value & 7 if value < 0 else 0))
    return end
