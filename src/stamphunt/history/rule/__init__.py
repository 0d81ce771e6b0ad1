"""The consistency rule and its in-memory state. `history.judge` is the interface."""
