"""A strict parser of JSON Lines events, as a kernel. It accepts exactly the valid lines.

Integers and strings become tokens that are equal exactly if the JSON values are: `2 * n` for an
integer of up to 18 digits, and otherwise `2 * offset + 1`, where the value is stored once in a
heap: its first character (a quote for a string), its unescaped UTF-8 bytes, and 0xFF.
"""

import numpy as np

from stamphunt.archive import byte_words, pair_map
from stamphunt.archive.pair_map import EMPTY
from stamphunt.judge.jit import concurrent_kernel, hash_word, subroutine
from stamphunt.model.arrays import ByteArray, Int64Array
from stamphunt.model.content import Defect

# Columns of an event. A key that is absent or null is NULL.
TYPE, FUNCTION, PROCESS, FILE, BLOCK, VALUE, DEFECT, LINE = range(8)
COLUMN_COUNT = 8
NULL = -(1 << 63)
_INVALID = NULL + 1

MAX_DEPTH = 60
MAX_BLOCK = 10**18 - 1
PADDING = b"\n" * 16  # follows the input, so that no scan needs a bounds check
TERMINATOR = 0xFF


def pack_word(word: str) -> int:
    """Return the code of up to 12 lowercase letters."""
    return sum((ord(letter) - 96) << 5 * index for index, letter in enumerate(reversed(word)))


TYPE_NAMES = ("invoke", "ok", "fail", "info", "fence")
DEFECT_NAMES = {defect.name.lower(): defect for defect in Defect if defect <= Defect.UNREADABLE}
INVOKE, OK, FAIL, INFO, FENCE = map(pack_word, TYPE_NAMES)
READ, WRITE = map(pack_word, ("read", "write"))
_KEYS = tuple(map(pack_word, ("type", "f", "process", "file", "block", "value", "defect")))
_DEFECTS = tuple(map(pack_word, DEFECT_NAMES))

_QUOTE, _BACKSLASH, _COMMA, _COLON, _MINUS, _PLUS, _DOT, _ZERO, _NEWLINE = b'"\\,:-+.0\n'
_OPEN_BRACE, _CLOSE_BRACE, _OPEN_BRACKET, _CLOSE_BRACKET = b"{}[]"
_TRUE, _FALSE, _NULL = map(pack_word, ("true", "false", "null"))
_UNESCAPED = np.zeros(256, np.uint8)
_UNESCAPED[list(b'"\\/bfnrt')] = list(b'"\\/\b\f\n\r\t')
_HEX_DIGITS = np.full(256, -(1 << 20), np.int64)
_HEX_DIGITS[list(b"0123456789abcdefABCDEF")] = [*range(16), *range(10, 16)]


@subroutine
def _get_byte(data: ByteArray, index: int) -> int:
    return int(data[np.uint64(index)])  # an unsigned index needs no test for wraparound


@subroutine
def _skip_spaces(data: ByteArray, index: int) -> int:
    byte = _get_byte(data, index)
    while byte <= 32 and (byte == 32 or byte == 9 or byte == 13):
        index += 1
        byte = _get_byte(data, index)
    return index


@subroutine
def _read_code_unit(data: ByteArray, index: int) -> int:
    """Return the value of the escape `\\uXXXX` at `index`, or a negative number."""
    if data[index] != _BACKSLASH or data[index + 1] != ord("u"):
        return -1
    unit = 0
    for offset in range(2, 6):
        unit = unit * 16 + _HEX_DIGITS[data[index + offset]]
    return unit


@subroutine
def _unescape_string(data: ByteArray, index: int) -> tuple[int, int]:
    end = index
    while data[index] != _QUOTE:
        if data[index] < 32:
            return -1, -1
        if data[index] != _BACKSLASH:
            data[end] = data[index]
            index += 1
        elif _UNESCAPED[data[index + 1]]:
            data[end] = _UNESCAPED[data[index + 1]]
            index += 2
        else:
            code = _read_code_unit(data, index)
            if code < 0:
                return -1, -1
            index += 6
            low = _read_code_unit(data, index)
            if code >> 10 == 0xD800 >> 10 and low >> 10 == 0xDC00 >> 10:
                code = 0x10000 + ((code & 0x3FF) << 10 | low & 0x3FF)
                index += 6
            extra_count = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000)
            data[end] = code >> 6 * extra_count | (0xFF80 >> extra_count if extra_count else 0)
            for remaining in range(extra_count - 1, -1, -1):
                end += 1
                data[end] = 0x80 | code >> 6 * remaining & 0x3F
        end += 1
    return index + 1, end


@subroutine
def _scan_string(data: ByteArray, index: int) -> tuple[int, int]:
    """Unescape the string at `index` in place. Return the index after it (or -1), and its end."""
    if _get_byte(data, index) != _QUOTE:
        return -1, -1
    index = byte_words.skip_plain_text(data, index + 1)
    if _get_byte(data, index) == _QUOTE:
        return index + 1, index
    return _unescape_string(data, index)


@subroutine
def _pack_letters(data: ByteArray, start: int, end: int) -> int:
    if end - start > 12:
        return _INVALID
    word = 0
    for index in range(start, end):
        letter = _get_byte(data, index) - 96
        if not 1 <= letter <= 26:
            return _INVALID
        word = word << 5 | letter
    return word


@subroutine
def _scan_word(data: ByteArray, index: int) -> tuple[int, int]:
    """Return the index after the string at `index` (or -1), and its code."""
    end, word = index + 1, 0
    while 97 <= _get_byte(data, end) <= 122:
        word = (word & (1 << 55) - 1) << 5 | _get_byte(data, end) - 96
        end += 1
    if _get_byte(data, index) == _QUOTE and _get_byte(data, end) == _QUOTE and end - index <= 13:
        return end + 1, word
    after, end = _scan_string(data, index)
    return after, _pack_letters(data, index + 1, end)


@subroutine
def _scan_number(data: ByteArray, index: int) -> tuple[int, bool]:
    """Return the index after the number (or -1), and whether it is an integer."""
    start = index + (_get_byte(data, index) == _MINUS)
    index = integer_end = byte_words.skip_digits(data, start)
    if index == start or (_get_byte(data, start) == _ZERO and index > start + 1):
        return -1, False
    if _get_byte(data, index) == _DOT:
        start, index = index + 1, byte_words.skip_digits(data, index + 1)
        if index == start:
            return -1, False
    if _get_byte(data, index) | 32 == ord("e"):
        start = index + 1 + (data[index + 1] == _MINUS or data[index + 1] == _PLUS)
        index = byte_words.skip_digits(data, start)
        if index == start:
            return -1, False
    return index, index == integer_end


@subroutine
def _scan_key(data: ByteArray, index: int) -> tuple[int, int]:
    """Return the index of the member's value (or -1), and the code of its key."""
    after, word = _scan_word(data, index)
    if after < 0:
        return -1, 0
    after = _skip_spaces(data, after)
    if _get_byte(data, after) != _COLON:
        return -1, 0
    return _skip_spaces(data, after + 1), word


@subroutine
def _skip_value(data: ByteArray, index: int) -> int:
    """Validate any JSON value, and return the index after it, or -1."""
    stack = 1  # under a sentinel bit, one bit per open container: 1 for an object
    while True:
        byte = _get_byte(data, index)
        is_opened = False
        if byte in (_OPEN_BRACE, _OPEN_BRACKET):
            if stack >> MAX_DEPTH:
                return -1
            index = _skip_spaces(data, index + 1)
            is_opened = _get_byte(data, index) != byte + 2  # the matching bracket
            if is_opened:
                stack = stack << 1 | (byte == _OPEN_BRACE)
            else:
                index += 1
        elif byte == _QUOTE:
            index = _scan_string(data, index)[0]
        elif byte > 96:
            end = index + 4 + (byte == ord("f"))
            word = _pack_letters(data, index, end)
            index = end if word in (_TRUE, _FALSE, _NULL) else -1
        else:
            index = _scan_number(data, index)[0]
        while not is_opened:
            if index < 0 or stack == 1:
                return index
            index = _skip_spaces(data, index)
            if _get_byte(data, index) == _COMMA:
                index = _skip_spaces(data, index + 1)
                break
            if _get_byte(data, index) != (_CLOSE_BRACE if stack & 1 else _CLOSE_BRACKET):
                return -1
            stack >>= 1
            index += 1
        if stack & 1:
            index = _scan_key(data, index)[0]
            if index < 0:
                return -1


@subroutine
def _intern_text(data: ByteArray, start: int, end: int, texts: Int64Array, heap: ByteArray) -> int:
    """`texts` maps (hash, collision number) to a heap offset. Its spare cell is the heap size."""
    digest = 0
    for index in range(start, end, 8):
        digest = hash_word(digest ^ int(np.int64(byte_words.load_prefix(data, index, end - index))))
    collision_count = 0
    while True:
        slot = pair_map.find_slot(texts, digest, collision_count)
        offset = int(texts[slot, 2])
        if offset == EMPTY:
            offset = texts[-1, 1]
            for index in range(start, end):
                heap[offset + index - start] = data[index]
            heap[offset + end - start] = TERMINATOR
            texts[-1, 1] += end - start + 1
            pair_map.insert_pair(texts, slot, digest, collision_count, offset)
        length = 0
        while start + length < end:
            word = byte_words.load_prefix(data, start + length, end - start - length)
            if word != byte_words.load_prefix(heap, offset + length, end - start - length):
                break
            length += 8
        if start + length >= end and heap[offset + end - start] == TERMINATOR:
            return offset << 1 | 1
        collision_count += 1


@subroutine
def _convert_integer(data: ByteArray, start: int, end: int) -> int:
    """Return the token of a short integer, or _INVALID."""
    is_negative = _get_byte(data, start) == _MINUS
    if end - start - is_negative > 18:
        return _INVALID
    value = byte_words.parse_digits(data, start + is_negative, end)
    return -2 * value if is_negative else 2 * value


@subroutine
def _validate_event(events: Int64Array, row: int) -> bool:
    """Also turn the block into a number, and the defect into a Defect or 0."""
    kind, function, block = events[row, TYPE], events[row, FUNCTION], events[row, BLOCK]
    defect = 0
    for index in range(len(_DEFECTS)):
        if events[row, DEFECT] == _DEFECTS[index]:
            defect = index + 1
    events[row, DEFECT], events[row, BLOCK] = defect, block >> 1
    if kind == FENCE:
        if (function != WRITE and function != NULL) or events[row, PROCESS] == _INVALID:
            return False
        events[row, FUNCTION] = function = WRITE
    elif kind not in (INVOKE, OK, FAIL, INFO) or (events[row, PROCESS] <= _INVALID):
        return False
    if function == WRITE:
        needs_value = kind in (INVOKE, FENCE)
        is_value_valid = events[row, VALUE] > _INVALID or (
            events[row, VALUE] == NULL and not needs_value
        )
    else:
        is_value_valid = function == READ and (kind != OK or events[row, VALUE] > _INVALID)
    return bool(is_value_valid and events[row, FILE] > _INVALID and block >= 0 and not block & 1)


@concurrent_kernel
def parse_lines(
    data: ByteArray, line: int, events: Int64Array, texts: Int64Array, heap: ByteArray
) -> tuple[int, int, bool]:
    """Parse whole lines, numbered from `line` and followed by PADDING. `data` is overwritten.

    Return the number of events, the number of the next line, and whether that line is invalid.
    """
    index, row = 0, 0
    while index < len(data) - len(PADDING):
        if data[index] == 0xEF and data[index + 1] == 0xBB and data[index + 2] == 0xBF:
            index += 3  # a byte order mark, also of a concatenated file
        index = _skip_spaces(data, index)
        if _get_byte(data, index) != _NEWLINE:
            for column in range(COLUMN_COUNT):
                events[row, column] = NULL
            events[row, LINE] = line
            separator = _OPEN_BRACE
            while _get_byte(data, index) == separator:
                separator = _COMMA
                start, key = _scan_key(data, _skip_spaces(data, index + 1))
                if start < 0:
                    return row, line, True
                column = -1
                for candidate in range(len(_KEYS)):
                    if key == _KEYS[candidate]:
                        column = candidate
                byte = _get_byte(data, start)
                is_token = PROCESS <= column <= VALUE
                token, end = _INVALID, -1
                if byte == _QUOTE and is_token:
                    index, end = _scan_string(data, start)
                elif byte == _QUOTE:
                    index, token = _scan_word(data, start)
                elif byte <= _ZERO + 9:
                    index, is_integer = _scan_number(data, start)
                    if is_integer and is_token:
                        token, end = _convert_integer(data, start, index), index
                else:
                    index = _skip_value(data, start)
                    token = NULL if byte == ord("n") else _INVALID
                if index < 0:
                    return row, line, True
                if is_token and token == _INVALID and end >= 0:
                    token = _intern_text(data, start, end, texts, heap)
                if column >= 0:
                    events[row, column] = token
                index = _skip_spaces(data, index)
            if _get_byte(data, index) != _CLOSE_BRACE or not _validate_event(events, row):
                return row, line, True
            index = _skip_spaces(data, index + 1)
            if _get_byte(data, index) != _NEWLINE:
                return row, line, True
            row += 1
        index += 1
        line += 1
    return row, line, False
