"""A scenario's `[[randomize]]` tables: settings that the seed draws (swarm testing)."""

import random
from collections.abc import Sequence
from typing import Annotated, Any

from msgspec import Meta

from stamphunt.model.settings import Section

Table = dict[str, Any]


class ChoiceGroup(Section, frozen=True, kw_only=True):
    # Each choice has the shape of a scenario file, and overrides the keys that it has.
    choices: Annotated[list[Table], Meta(min_length=1, max_length=100)]


def draw_choices(table: Table, groups: Sequence[ChoiceGroup], seed: int) -> Table:
    """Return `table` with one choice of each group applied.

    Each run of `len(choices)` seeds, counted from seed 1, uses every choice once, in a random
    order. Independent draws would leave some choices out of a short campaign. Seed 1, the default,
    has the first choice of every group.
    """
    for index, group in enumerate(groups):
        cycle, position = divmod(seed - 1, len(group.choices))
        order = random.Random(f"{index}/{cycle}").sample(group.choices, len(group.choices))
        if not cycle:
            order.insert(0, order.pop(order.index(group.choices[0])))
        table = merge_tables(table, order[position])
    return table


def merge_tables(table: Table, overrides: Table) -> Table:
    """Merge nested tables key by key. Any other value of `overrides` replaces that of `table`."""
    merged = table | overrides
    for key in table.keys() & overrides.keys():
        if isinstance(table[key], dict) and isinstance(overrides[key], dict):
            merged[key] = merge_tables(table[key], overrides[key])
    return merged
