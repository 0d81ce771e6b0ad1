"""Saved runs, and histories in JSON Lines."""
