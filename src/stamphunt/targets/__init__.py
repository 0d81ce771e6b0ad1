"""The adapter protocol and the built-in adapters."""
