"""Collects what the replicas and the history say about a wrong block, for its finding."""
