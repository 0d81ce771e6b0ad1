"""Fault schedule, timeline and executors."""
