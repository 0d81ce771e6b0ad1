"""Self-verifying block content."""
