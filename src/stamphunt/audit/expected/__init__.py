"""The history's side of a comparison, in each judge process."""
