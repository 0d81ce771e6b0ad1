"""Finds the records of a block, a stamp or a writer in a shard's log."""
