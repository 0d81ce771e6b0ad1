"""Plans a run, and starts it on one machine or on a cluster."""
