"""The judge's on-disk state: immutable sorted runs."""
