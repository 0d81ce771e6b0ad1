"""The replica audit: scanners, hash trees, the generation fence and findings. See docs/audit.md."""
