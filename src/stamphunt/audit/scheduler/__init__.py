"""The audit in the coordinator: hands batches to the workers, and merges their results."""
