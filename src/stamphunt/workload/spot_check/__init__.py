"""Compares the replicas of a range before a write erases the evidence."""
