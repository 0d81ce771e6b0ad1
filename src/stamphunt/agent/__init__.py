"""Starts and supervises the processes of one machine."""
