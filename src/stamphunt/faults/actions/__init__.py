"""Applies and undoes faults on one machine."""
