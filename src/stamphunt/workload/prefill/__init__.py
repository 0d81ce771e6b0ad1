"""Writes the first part of each file before the load."""
