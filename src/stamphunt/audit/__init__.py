"""The replica audit: compares stored bytes with the history. See docs/internals/audit.md."""
