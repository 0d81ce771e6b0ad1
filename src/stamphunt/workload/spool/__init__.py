"""The memory-mapped files through which a relay and its clients exchange plans and outcomes."""
