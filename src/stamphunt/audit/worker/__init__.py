"""The audit on a history node: compares one batch of blocks at a time."""
