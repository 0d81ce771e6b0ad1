"""Chooses the addresses and the mix of requests."""
