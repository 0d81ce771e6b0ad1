"""Compares the replicas of a replica set with the history."""
