"""Client processes, the relay and the prefill."""
