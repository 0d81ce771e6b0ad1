"""Orders the operations of all hosts by their measured times, in front of the judge."""
