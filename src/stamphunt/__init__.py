"""A distributed checker for data corruption and replica mismatches in replicated file stores."""
