"""The sharded, replicated log of records, and replicated files. See docs/internals/journal.md."""
