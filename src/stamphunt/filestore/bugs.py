"""The switchable bugs. `docs/reference-store.md` says what is eligible for each."""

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
    "size_before_data",
    "lost_truncation",
    "resurrected_file",
    "lost_rename",
    "stale_merge",
]

# Per eligible block.
BLOCK_BUG_PROBABILITIES: dict[str, float] = {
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
# Per eligible file operation.
FILE_BUG_PROBABILITIES: dict[str, float] = {
    "size_before_data": 0.2,
    "lost_truncation": 1.0,
    "resurrected_file": 1.0,
    "lost_rename": 1.0,
    "stale_merge": 0.2,
}
DEFAULT_PROBABILITIES = BLOCK_BUG_PROBABILITIES | FILE_BUG_PROBABILITIES
