"""Sizes and durations as text."""

import re
from fractions import Fraction

_SIZE_UNITS = {
    name: 1 << 10 * index for index, name in enumerate(("B", "KiB", "MiB", "GiB", "TiB", "PiB"))
}
_MILLISECONDS = {"ms": 1, "s": 1000, "m": 60_000, "min": 60_000, "h": 3_600_000}
_QUANTITY = re.compile(r"\s*([0-9]{1,30}(?:\.[0-9]{1,30})?)\s*([A-Za-z]+)\s*")


def parse_size(text: str) -> int:
    """Return bytes. Decimal units are refused, because tools disagree on what "4KB" means."""
    match = _QUANTITY.fullmatch(text)
    factors = {name.lower(): factor for name, factor in _SIZE_UNITS.items()}
    if not match or match[2].lower() not in factors:
        raise ValueError(f'expected a size such as "4KiB", in {", ".join(_SIZE_UNITS)}')
    size = Fraction(match[1]) * factors[match[2].lower()]
    if size.denominator != 1:
        raise ValueError("expected a whole number of bytes")
    return int(size)


def parse_duration(text: str) -> float:
    """Return seconds."""
    match = _QUANTITY.fullmatch(text)
    if not match or match[2] not in _MILLISECONDS:
        raise ValueError(f'expected a duration such as "30s", in {", ".join(_MILLISECONDS)}')
    return float(Fraction(match[1]) * _MILLISECONDS[match[2]] / 1000)


def format_size(size: float) -> str:
    for name, factor in reversed(_SIZE_UNITS.items()):
        if size >= factor:
            return f"{round(size / factor, 1):g} {name}"
    return f"{size:.0f} B"


def format_duration(seconds: float) -> str:
    if 0 < seconds < 0.9995:
        return f"{seconds * 1000:.3g} ms"
    if seconds < 120:
        return f"{round(seconds, 1):g} s"
    minutes, whole_seconds = divmod(round(seconds), 60)
    if minutes < 60:
        return f"{minutes} min" + (f" {whole_seconds} s" if whole_seconds else "")
    return f"{minutes // 60} h" + (f" {minutes % 60} min" if minutes % 60 else "")
