"""Framing, authentication and RPC."""
