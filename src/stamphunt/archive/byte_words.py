"""Subroutines that handle eight bytes of text at a time, as one little-endian uint64.

Each may touch up to seven bytes after the text, so the arrays need that much padding.
"""

from collections.abc import Callable
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from stamphunt.judge.jit import subroutine
from stamphunt.model.arrays import ByteArray

_U = np.uint64
_ONES = _U(0x0101010101010101)
_HIGH_BITS = _ONES * _U(0x80)
_ZERO_DIGITS = _ONES * _U(ord("0"))
_POWERS_OF_TEN = 10 ** np.arange(9)
_intrinsic = cast(Callable[[Any], Any], intrinsic)


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]]), ir.IntType(64).as_pointer())


@_intrinsic
def load_word(_context: Any, data: Any, _index: Any) -> Any:
    """Return the eight bytes at any offset of a contiguous byte array."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, arguments), align=1)

    return types.uint64(data, types.int64), generate


@_intrinsic
def store_word(_context: Any, data: Any, _index: Any, _word: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[2], _get_pointer(context, builder, signature, arguments), align=1)

    return types.void(data, types.int64, types.uint64), generate


@_intrinsic
def _count_zero_bytes(_context: Any, _word: Any) -> Any:
    """Return the index of the first byte that is not 0, or 8."""

    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.lshr(builder.cttz(arguments[0], ir.IntType(1)(0)), ir.IntType(64)(3))

    return types.int64(types.uint64), generate


@subroutine
def load_prefix(data: ByteArray, index: int, length: int) -> np.uint64:
    """Return the first `length` bytes, at least 1 and at most 8, in the high end of a word."""
    word: np.uint64 = load_word(data, index) << _U(64 - 8 * min(length, 8))
    return word


@subroutine
def _mark_less(word: np.uint64, limit: int) -> np.uint64:
    """Set the high bit of the first byte below `limit`, and of no earlier byte."""
    return (word - _ONES * _U(limit)) & ~word & _HIGH_BITS


@subroutine
def skip_plain_text(data: ByteArray, index: int) -> int:
    """Return the index of the first quote, backslash or control character from `index` on."""
    while True:
        word = load_word(data, index)
        marks = _mark_less(word ^ _ONES * _U(ord('"')), 1) | _mark_less(word, 32)
        marks |= _mark_less(word ^ _ONES * _U(ord("\\")), 1)
        if marks:
            return int(index + _count_zero_bytes(marks))
        index += 8


@subroutine
def skip_digits(data: ByteArray, index: int) -> int:
    while True:
        word = load_word(data, index) ^ _ZERO_DIGITS
        marks = (word + _ONES * _U(0x80 - 10) | word) & _HIGH_BITS
        if marks:
            return int(index + _count_zero_bytes(marks))
        index += 8


@subroutine
def parse_digits(data: ByteArray, start: int, end: int) -> int:
    """Return the value of up to 18 decimal digits."""
    value = 0
    while start < end:
        word = load_prefix(data, start, end - start) & _ONES * _U(0x0F)
        word = (word * _U(10) + (word >> _U(8))) & _U(0x00FF00FF00FF00FF)
        word = (word * _U(100) + (word >> _U(16))) & _U(0x0000FFFF0000FFFF)
        word = (word * _U(10_000) + (word >> _U(32))) & _U(0xFFFFFFFF)
        value = value * _POWERS_OF_TEN[min(end - start, 8)] + int(np.int64(word))
        start += 8
    return value


@subroutine
def _split_digits(value: np.uint64) -> np.uint64:
    """Return the eight digits of a `value` below 10**8, one per byte."""
    high = value // _U(10_000)
    word = high | (value - high * _U(10_000)) << _U(32)
    high = word * _U(10_486) >> _U(20) & _U(0x0000007F0000007F)  # each half, divided by 100
    word = high | (word - high * _U(100)) << _U(16)
    high = word * _U(103) >> _U(10) & _U(0x000F000F000F000F)  # each quarter, divided by 10
    return high | (word - high * _U(10)) << _U(8)


@subroutine
def write_digits(output: ByteArray, end: int, value: int) -> int:
    """Write a non-negative `value` in decimal at `end`, and return the new end."""
    base = _U(10**8)
    high, low = _U(value) // base, _U(value) % base
    group_count = 1 + (high > 0) + (high >= base)
    word = _split_digits(low if high == 0 else high if high < base else high // base)
    skipped = min(_count_zero_bytes(word), 7)
    store_word(output, end, (word | _ZERO_DIGITS) >> _U(8 * skipped))
    end += 8 - skipped
    if group_count == 3:
        store_word(output, end, _split_digits(high % base) | _ZERO_DIGITS)
        end += 8
    if group_count > 1:
        store_word(output, end, _split_digits(low) | _ZERO_DIGITS)
        end += 8
    return end
