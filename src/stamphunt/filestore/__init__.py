"""The reference store: a 3-way replicated file server with switchable bugs."""
