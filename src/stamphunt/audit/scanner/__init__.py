"""Reads and verifies stored blocks: on a server, or through a client."""
