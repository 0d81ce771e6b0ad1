"""Reads replicas for the heal rule, in the judge's process. See docs/internals/heal-rule.md."""
