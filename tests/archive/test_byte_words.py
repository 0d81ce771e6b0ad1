"""The eight-byte text subroutines against Python's own conversions."""

import random

import numpy as np
from numba import njit

from stamphunt.archive import byte_words

PADDING = b"\n" * 16


@njit
def write_and_parse(output, value):
    end = byte_words.write_digits(output, 3, value)
    return end, byte_words.skip_digits(output, 3), byte_words.parse_digits(output, 3, min(end, 21))


@njit
def skip_text_and_digits(data):
    return byte_words.skip_plain_text(data, 0), byte_words.skip_digits(data, 0)


def test_integers_of_every_length_are_written_and_parsed():
    rng = random.Random(1)
    values = [*range(20_000), (1 << 63) - 1]
    values += [10**exponent + offset for exponent in range(19) for offset in (-1, 0, 1)]
    values += [rng.getrandbits(rng.randint(1, 63)) for _ in range(20_000)]
    for value in values:
        output, text = np.full(48, ord(" "), np.uint8), str(value).encode()
        end, digits_end, parsed = write_and_parse(output, value)
        assert output[:end].tobytes() == b"   " + text
        assert digits_end >= end
        assert parsed == int(text[:18])


def test_scans_stop_at_the_right_byte_at_every_offset():
    for length in range(18):
        for byte in range(256):
            data = np.frombuffer(b"7" * length + bytes([byte]) + PADDING, np.uint8)
            is_plain = byte >= 32 and byte not in b'"\\'
            expected = length + is_plain, length + (byte in b"0123456789")
            assert skip_text_and_digits(data) == expected
