"""The building blocks of a scenario's tables: units, the base class and range checks."""

from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from stamphunt.model.toml_file import InvalidValueError

KIB = 1 << 10
MIB = 1 << 20
MAX_SECONDS = 30 * 24 * 3600.0

Size = Annotated[int, Meta(ge=0, extra={"unit": "size"})]
Duration = Annotated[float, Meta(ge=0, extra={"unit": "duration"})]
Fraction = Annotated[float, Meta(ge=0, le=1)]


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A table of the scenario file."""


def get_changed_keys(section: Section) -> dict[str, Any]:
    """Return the keys of `section` whose values differ from the defaults."""
    defaults = structs.asdict(type(section)())
    return {key: value for key, value in structs.asdict(section).items() if value != defaults[key]}


def check_range(
    key: str, value: float | None, minimum: float, maximum: float, unit: str = ""
) -> None:
    if value is not None and not minimum <= value <= maximum:
        bound = f"at least {minimum:.15g}" if value < minimum else f"at most {maximum:.15g}"
        raise InvalidValueError(key, value, f"expected {bound}{unit}")


def check_before_end(key: str, seconds: float, load_duration: float) -> None:
    if seconds >= load_duration:
        raise InvalidValueError(
            key, seconds, f"is not before the end of the load at duration = {load_duration:g} s"
        )
