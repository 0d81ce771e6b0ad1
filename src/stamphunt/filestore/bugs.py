"""The switchable bugs. `docs/reference-store.md` says which blocks are eligible for each."""

from typing import Literal

BugName = Literal[
    "lost_heal",
    "torn_write",
    "stale_replica",
    "early_ack",
    "misdirected_write",
    "bit_rot",
    "refused_write_applied",
    "late_write",
    "reverse_heal",
    "dropped_overwrite",
    "lost_move",
]

# Per eligible block. Each gives a few dozen injections in the default scenario.
DEFAULT_PROBABILITIES: dict[str, float] = {
    "lost_heal": 0.03,
    "torn_write": 0.001,
    "stale_replica": 0.005,
    "early_ack": 0.006,
    "misdirected_write": 0.0006,
    "bit_rot": 0.0006,
    "refused_write_applied": 0.1,
    "late_write": 0.008,
    "reverse_heal": 0.03,
    "dropped_overwrite": 0.03,
    "lost_move": 0.3,
}
