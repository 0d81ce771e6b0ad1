"""The consistency rule and its in-memory state. `judge.judge` is the interface."""
