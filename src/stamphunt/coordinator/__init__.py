"""Takes a run through its phases, collects the evidence, and decides the verdict."""
