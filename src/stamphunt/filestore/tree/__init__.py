"""Files that grow, shrink and move. Each directory in the run's directory belongs to one group."""
