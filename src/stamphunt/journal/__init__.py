"""The sharded, replicated record log."""
