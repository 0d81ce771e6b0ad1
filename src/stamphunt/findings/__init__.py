"""Collects, classifies and counts findings."""
