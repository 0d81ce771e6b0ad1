"""Decides which faults happen, when and where. No I/O."""
