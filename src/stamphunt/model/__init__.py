"""Data types shared by all layers."""
