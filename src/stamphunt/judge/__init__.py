"""Decides from a shard's log what each block may hold, and which reads contradict that."""
